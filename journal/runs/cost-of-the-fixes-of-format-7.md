# What the fixes of format 7 cost

The method is [that of format 4](cost-of-the-fixes-of-format-4.md). All six runs held 200,000 calls a second, and passed the referee with no failed call.

| | a3b352b3 | bc2af011 |
| --- | --- | --- |
| CPU seconds, with the load's own | 543, 553, 520 | 570, 570, 562 |
| p99 of reads, ms | 3.5, 3.7, 3.5 | 3.6, 3.6, 5.2 |
| median write, ms | 5.8, 6.0, 5.8 | 6.9, 6.9, 7.1 |
| p99 of writes, ms | 13.3, 13.2, 12.7 | 15.2, 15.2, 177.2 |

In the last run writes stalled for 121 ms, and 5,331 calls were retried as overloaded. Its virtual CPUs waited 2.4 s for their host, against 0.4 to 0.6 s in the others. That may be the cause, but it was not shown.

This is the cost of all fixes from a3b352b3 to bc2af011. None of format 7 was timed alone. Two later changes touch the hot path and were not timed: a match on each command's outcome, and the count of a ZooKeeper write's ephemeral nodes.
