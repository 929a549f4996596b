# Catching up, a table's restore and a flood's neighbour at 9a19a819

A plain build, on an otherwise idle machine of 32 cores. [The benchmarks](../../docs/benchmarks.md#catching-up) have the verdicts. None ran in turn with 97c10ed1.

**`catch_up patience=35`, once.** The puts of each second while the follower returned, in thousands: 257, 201, 176, 177, 192, 231, 238, 196, 192, 231, 204, 224. The leader held writes back
for apply for 24 s, for entries in flight for 11, and for batching for 9. The snapshot's audit took 7.7 s, and its rounds 7.2. The longest stall was 1.1 s, and the referee was itself at its limit.
So the released code, with its stricter pace for followers and its short apply batches, does about what [the trial](../decisions/replica/what-bounds-a-flood.md) did.

**`table_restore`, once.** The median second's p99 went from 3.6 to 5.7 ms for reads, and from 12.0 to 15.6 for writes.

**`neighbour`, three times.** Pairs are p50/p99 in ms.

| | reads | writes | servers' cores |
| --- | --- | --- | --- |
| alone | 0.59/0.9, 0.63/1.0, 0.62/0.9 | 1.15/2.8, 1.16/1.9, 1.16/1.8 | 1.1 |
| flooded | 0.84/2.3, 0.90/2.8, 0.95/4.1 | 2.58/5.3, 2.75/6.6, 3.64/29.5 | 2.4 |
| the flood has a quota | 0.66/1.4, 0.64/1.2, 0.67/1.3 | 3.15/6.7, 2.64/6.6, 3.56/6.7 | 1.0 |

The quota gives the cores back, but not the writes' latency. Twenty large puts a second still share the shard. We guess that they make its writes wait for spaced rounds, where a lone writer's go at once. That was not traced.
[On a crowded machine](../decisions/cluster/quotas.md) the ratio had looked better, since the neighbour was slow alone too.
