Replaced in part by [read rounds of the node](read-rounds-of-the-node.md) and [the write round](the-write-round.md).

# Fewer rounds, and one write to a peer in a turn

*2027-01-08.* Code: `base/host/src/pace.rs`, `base/net/src/link.rs`, `log/log/src/virtual_log/barrier.rs`, `replica/stack/src/replica/barriers.rs`.
Every design below is behind a switch in 336c9ce1.

## How we measured
Five nodes on ten cores under the referee, which checked every answer. Each row is one run, counted over 3 s. Segments are the kernel's count of data
segments between nodes. Switches and CPU are from `schedstat`. **The other cores were compiling, and the same build's CPU varied by a quarter.**
So believe the counts, and the CPU only where runs alternate. Kestrel's mix ran on a fifth of its rows, with data in memory. The puts ran on a disk.

## The count, before
| a second | segments | switches | cores |
| --- | --- | --- | --- |
| 2,000 puts: the sequencer | 2,500 | 5,200, of which 2,800 on the disk's threads | 0.70 |
| each of the quorum's other two | 480 to 590 | 3,700, of which 2,100 | 0.33 |
| each of the rest | 310 to 360 | 2,500, of which 1,300 | 0.23 |
| the same over five shards, in all | 12,100 | 38,900 | 2.97 |
| Kestrel's mix at 200,000: the sequencer | 12,600 on the control lane, 2,900 on the data lane | 6,000 | 2.27 |
| each follower | 6,500 and 390 | 2,600 | 0.82 |

So there were about 580 rounds of writes a second, at close to 3 ms of CPU each, since every part of a round finds its caches cold.
And **nine tenths of Kestrel's segments were read rounds**, about 3,000 a second each way between the sequencer and each follower. That is more than one a turn.

## Rounds of writes
The leader's proposer stretches its gap by 0.5 ms after a round during which a command arrived, and shrinks it by 0.25 ms otherwise. The most is 3.5 ms,
or the time in which 128 commands arrive. Writers who wait for their answers come to share one round, after which nothing arrives during it.

| 2,000 puts a second | segments | switches | cores | writes' p50, ms | p99 |
| --- | --- | --- | --- | --- | --- |
| before, twice | 4,270, 4,230 | 18,500, 17,900 | 1.39, 1.49 | 2.4, 2.7 | 6.7, 8.2 |
| stretched | 2,300 | 12,900 | 1.02 | 3.9 | 6.9 |
| and news of commits goes with a round if it is due within 4 ms, twice | 2,240, 2,200 | 10,200, 9,800 | 1.01, 1.09 | 4.0, 4.3 | 8.6, 8.7 |
| five shards, before | 12,100 | 31,000 | 3.04 | 3.2 | 12.1 |
| five shards, after | 8,950 | 27,500 | 2.53 | 3.5 | 7.8 |

**It costs a steady stream's writes 1.5 ms at the median.**

We reasoned out, and did not build:
- Stretching by the time of the last arrival, as [before](rounds-of-the-node.md). It needs a margin in order to grow, and waiting writers pay that margin.
- Stretching at followers, or at the sequencer as well. A write would wait twice, and a lock is three writes in a row.

## Rounds of reads
Kestrel's mix at 200,000. Each row adds to the one above, unless it says otherwise. The last four ran later, while the machine was much busier.

| | segments | cores | reads' p50, ms | p99 | writes' p99 |
| --- | --- | --- | --- | --- | --- |
| one timer for a round, not one for each call and each wait | 38,900 | 4.79 | 2.1 | 5.0 | 10.4 |
| **kept:** overlapping rounds begin 0.8 ms apart | 32,600 | 4.20 | 2.0 | 3.8 | |
| **kept:** stretched rounds of writes | 29,800 | 3.57 | 2.1 | 5.7 | 13.3 |
| asking the others after 2.5 ms, not 1 | 30,900 | 3.51 | 2.0 | 3.5 | 11.5 |
| **kept:** a write first lets ready control tasks run, four times | 23,300 | 3.84 | 2.1 | 4.6 | 12.9 |
| followers ask each other in fixed pairs | 20,800 | 4.33 | 2.3 | 4.5 | 13.1 |
| no pairs, and all rounds 0.8 ms apart, even if the last has ended | 19,100 | 5.10 | 2.8 | 9.1 (tables) | 16.5 |
| pairs, and all rounds 0.6 ms apart | 20,300 | 4.76 | 2.6 | 18.2 | 29.7 |
| no pairs, 0.6 ms apart, and the others asked after 1 ms | 21,200 | 5.43 | 2.8 | 11.4 | 20.1 |

- A gap after a round that has ended saves a sixth of the segments, and the median read was 0.5 ms or more longer in each such run. Reads' tail is what limits the rate.
- Pairs save a tenth, and need a rule for a partner that is slow. The later hedge saved nothing.
- [An earlier trial](one-loop.md) of one write in a turn "did not show". It saves a quarter of the segments, which is about 3% of the CPU, and so below this machine's noise.

With forty replicas, a follower that has several readers spaces its rounds by 50 µs for each replica. That is tested in the simulator only, and was not timed.

## As merged
This build also has the new run queue, and that day's first changes to the store. It ran in turn with a142a9c6.

| 2,000 puts a second | segments | cores | writes' p50, ms | p99 |
| --- | --- | --- | --- | --- |
| a142a9c6 | 12,000, 11,900, 12,300 | 2.22, 2.57, 2.57 | 2.3, 2.5, 2.4 | 7.2, 5.9, 5.5 |
| merged | 2,210, 2,190, 2,180 | 0.77, 0.99, 0.89 | 3.6, 4.2, 3.9 | 7.4, 7.4, 7.2 |
| merged, five shards | 10,200 | 1.94 | 1.9 | 6.3 |

Kestrel's mix at 200,000, once each, took 4.0 cores with one shard and 5.3 with five. The first had stalls: its reads' p99 was 12 ms, and its writes' 21.
**The stretch spends some of the writes' margin:** their p99 was 12 to 14 ms in quiet runs, against 10 before.

`scripts/benchmark barriers` counted 3,290 rounds a second at 200,000 reads, and 2,480 at 2,000,000. The cores were full at that rate, with a p99 of 163 ms.

Several writers who wait for their answers were tried only against the rule itself, in `base/host/tests/host/pace.rs`. They lose about 15 ms once, while the gap settles.

## Counted, and not built
- **One connection for entries and read rounds.** After the stretch the data lane has about 3,300 segments a second, and at most half could share a write.
  That is 0.03 cores, and reads would wait behind floods.
- **A read round with no task or table entry.** The network, the loglets, the log, the barriers and all timers and channels were together 5% of the profile.
  It needs a new message, with the old one beside it for a142a9c6.
- **Fewer copies of an entry.** In a flood of 120,000 puts a second, all copying was 8% of the CPU and all hashing 3%, the store's included. Sharing the frame's buffer would
  spare 4 of about 17 copies.
- **Five shards for 15% more than one is missed, and the gap grew**, to 120 to 140% at 2,000 puts a second. Each shard has a fifth of the stream, so it gathers one or two commands
  in a round, and its own sequencer makes its own three syncs. Only rounds of 17 ms, or sequencers on one node, would close that.
