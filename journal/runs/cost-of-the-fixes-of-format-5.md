# What the fixes of format 5 cost

The method is [that of format 4](cost-of-the-fixes-of-format-4.md). db80ad73 has the poll of the time before each write, and not yet the fixes of relays, watches and the log.
All six runs held 200,000 calls a second, with every answer right.

| | a3b352b3 | db80ad73 |
| --- | --- | --- |
| servers' cores | 4.64, 4.38, 4.56 | 4.95, 4.75, 4.59 |
| p99 of reads, ms | 4.0, 3.6, 3.7 | 3.8, 3.7, 3.7 |
| median write, ms | 6.2, 6.0, 6.1 | 7.2, 7.0, 6.8 |
| p99 of writes, ms | 14.3, 12.9, 13.4 | 15.7, 15.4, 16.1 |
| longest stall of writes, ms | 35, 13, 11 | 14, 10, 46 |

Writes are about 15% slower. The likely cause is [that poll](../decisions/replica/time-between-two-bounds.md), which was not timed alone.
