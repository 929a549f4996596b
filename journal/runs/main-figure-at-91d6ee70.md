# The main figure at 91d6ee70

*2027-01-08.* The method was [as before](main-figure-at-7116dfb4.md). Every answer was right.

| build | a second | cores | a core | CPU-seconds that the host withheld |
| --- | --- | --- | --- | --- |
| a142a9c6 | 160,332 | 5.01 | 31,986 | 32 |
| 91d6ee70 | 554,944 | 9.30 | 59,696 | 1.8 |
| a142a9c6 | 330,515 | 8.44 | 39,155 | 1.9 |
| 91d6ee70 | 530,979 | 9.04 | 58,723 | 1.2 |
| a142a9c6 | 330,515 | 7.92 | 41,720 | 1.5 |
| 91d6ee70 | 605,170 | 9.37 | 64,608 | 1.0 |

By medians that is 1.68 times the rate, and 1.52 times for each core, where the floors are 1.5 and 2. No rate was confirmed for 60 s.

The reads' p99 ends each search, and it is nearly flat: 4.3 ms at 417,000, and 5.1 ms at 659,000. So half a millisecond off a read may be worth more than a tenth of the CPU.
