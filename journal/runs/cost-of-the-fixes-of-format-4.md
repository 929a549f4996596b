# What the fixes of format 4 cost

`kestrel.json` on five nodes at 200,000 calls a second for 60 s, on 32 cores that did nothing else. a3b352b3 and 722c20d8 ran in turn. All six runs held the rate, with every answer right.

```sh
testing/referee/run load testing/referee/workloads/kestrel.json --up 5 --own-cores 13 --rate 200000 --seconds 60 --promises-only
```

| | a3b352b3 | 722c20d8 |
| --- | --- | --- |
| servers' cores | 4.30, 4.30, 4.42 | 4.12, 4.47, 4.19 |
| p99 of reads, ms | 3.6, 3.5, 3.6 | 3.5, 3.6, 3.5 |
| p99 of writes, ms | 13.7, 12.8, 13.3 | 12.7, 14.2, 13.2 |
| longest stall of writes, ms | 33, 12, 17 | 36, 41, 30 |

The longest stall was worse in each pair. Three runs cannot tell that from noise.
