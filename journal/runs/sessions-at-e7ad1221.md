# The namespace's floors through gateways, at e7ad1221

A plain release build, on a virtual machine of 32 AMD EPYC cores that ran nothing else. Every answer was checked, and none was wrong. These are all the runs, and most figures have one.
That commit still had [the batches of connections](../decisions/speed/connections-in-batches.md) that were then deleted, and did not yet gather pings. Times are p50/p99 in ms.

| `scripts/benchmark` | floor | result | |
| --- | --- | --- | --- |
| `sessions 15000 100000 fault=zone others=12` | under 2,000 fail, and no stall of 1 s | 10 failed, and the stall was 56 ms. Reads 2.8/5.6, writes 6.1/11.0 | met |
| the same with `fault=freeze` | the same | 41 failed, and the stall was 401 ms | met; the aim of 300 ms is not |
| `crowd 150000 12` | join in 10 s, and hear of a change in 0.5 s | joined in 5.0 s; heard in 438, 490, 499 and 484 ms | met, barely |
| `sessions 60000 225000 others=12`, with and without batches | none fail; p99 of 10 and 40 ms | none failed, on 15.1 and 15.8 cores. Reads 26/150 and 24/152, writes 35/168 and 34/193 | **missed** |

In the last, the referees were late. Each of the four made threads for all 32 cores, and they took about as much CPU as the servers. So it says little of the servers' latency. They have since been given cores of their own.

The crowd took 36.5 KB a session over all nodes. Idle, it took 5.25 cores for 45,000 pings a second, each of which went up the stream alone. That is why pings now wait for each other.

## `many-clients.json`
Five nodes, with ten cores for the referee, for 7 s after 2 s. The first measured second has the watchers' arrival, and a read p99 of 11 to 37 ms.

| rate | route | cores | reads | writes | reads' p99 in the later seconds |
| --- | --- | --- | --- | --- | --- |
| 50,000 | direct | 4.77 | 2.8/9.5 | 6.2/18.4 | 7.0 to 10.7 |
| 50,000 | direct | 4.57 | 2.7/7.9 | 6.0/16.5 | 6.0 to 8.5 |
| 50,000 | gateways, without batches | 4.00 | 3.0/8.6 | 6.8/17.5 | 5.6 to 6.4 |
| 50,000 | gateways | 4.04 | 2.6/7.1 | 6.5/16.3 | 5.2 to 6.7 |
| 50,000 | gateways, in a turn for which the host withheld 99 core-seconds | 8.71 | 25.5/222 | 37.1/241 | 62 to 94 |
| 100,000 | direct | 7.41 | 3.5/9.4 | 6.7/18.3 | 7.5 to 9.4 |
| 100,000 | gateways, without batches | 7.71 | 3.3/12.9 | 7.9/21.1 | 6.2 to 7.8 |
| 100,000 | gateways | 6.74 | 4.6/16.2 | 9.4/26.8 | 9.6 to 11.8 |
| 160,000 | gateways | 11.24 | 6.1/20.7 | 10.2/31.4 | 13.0 to 20.6 |

That is 12,400 calls a core at 50,000: about 1.5 times [what 97c10ed1 did](after-the-new-rounds.md) on another day, where the floor is 1.7. No run kept reads within 5 ms, so the floor of 100,000 a second is missed too.
