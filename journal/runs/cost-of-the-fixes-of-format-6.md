# What the fixes of format 6 cost

The method is [that of format 4](cost-of-the-fixes-of-format-4.md). All six runs held 200,000 calls a second, and passed the referee with no failed call.

| | a3b352b3 | 17e51439 |
| --- | --- | --- |
| CPU seconds, with the load's own | 574, 526, 538 | 579, 528, 525 |
| p99 of reads, ms | 3.7, 3.6, 3.6 | 3.7, 3.4, 3.4 |
| median write, ms | 5.9, 5.9, 5.9 | 7.0, 6.6, 6.5 |
| p99 of writes, ms | 13.6, 12.6, 14.8 | 15.4, 14.5, 14.5 |

This is the cost of all fixes since a3b352b3. None of format 6 was timed alone.
