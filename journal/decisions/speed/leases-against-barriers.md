Replaced in part by [leases that are off by default](../replica/leases-off-by-default.md).

# One leaseholder, several, or none

One holder stays. It makes reads cheapest and costs steady writes nothing that we could measure. It
pays for that when the holder dies.

## The three designs
- **One holder** ([how it works](../replica/leases-and-follower-reads.md)). Table reads are routed to it. A read
  at a follower asks it how far it has applied.
- **Barriers alone.** Every read asks a quorum of the log, and table reads are spread over the
  replicas. It stays as a switch (`stratum layer disable lease`), for machines whose clocks stop.
- **Several holders.** Every busy replica holds a lease, and table reads are spread over them. A holder
  that learns of committed entries makes its reads wait for them and says so; a replica applies an
  entry once every other holder has said so, or has been waited out. Added in `0549794` (tuning
  `several_holders`), removed in `8402286`.

With several holders switched on, 1,500 of 1,500 seeds of `stratum-sim stack` passed; 1,229 read under
a lease and 1,250 waited one out. With an off-by-one planted in its rule, 41 of 100 failed. It has no
model. It has no release either: a holder's word that it expects its own release would let the others
pass entries that its reads do not wait for.

## How we measured
Five real processes, on `81b6782` with the design added, and data in memory-backed files, so a sync is
free. **The machine was very busy** (load 13 to 106 on 32 cores): believe the medians and the large
differences, and no tail under about 50 ms. Round trips come from a delaying TCP proxy between the
peers; clients have no delay. Designs ran alternately, and each figure is the median of three runs
unless it says otherwise. No `stratum bench` run had a failed or wrong answer, and no referee run a
broken promise.

## Latency
Table: `stratum bench --rate 5000 --keys 10000`, 89% reads, 4 s. Namespace: the referee, 1,000 ops/s
from 200 sessions, which read at whichever node they are connected to. Medians in ms, read / write.

| round trip | one holder | barriers | several holders |
| --- | --- | --- | --- |
| table, loopback | 1.2 / 5.1 | 1.9 / 4.4 | 1.4 / 6.9 |
| table, 2 ms | **1.0** / 7.4 | 8.2 / 6.8 | 3.0 / 12.4 |
| table, 50 ms | **0.7** / 59 | 110 / 60 | 119 / 122; with a 600 ms term, 25 / 124 |
| namespace, 2 ms | 5.7 / 10.2 | 6.6 / 9.0 | **1.5** / 9.9 |
| namespace, 50 ms | 88 / 106 | 191 / 116 | 158 / 139; with a 600 ms term, **40** / 130 |

Several holders do not make reads free: while writes flow, a holder nearly always expects an entry that
it may not apply yet. To wait only for writes to the same keys would cure that, but every database
would have to declare its keys. Their one gain is for reads that cannot be routed, and each table
write pays a second round trip for it.

## CPU
The referee's `kestrel.json` at `--scale 0.3` (67,500 ops/s), on loopback. Server µs an operation, in
five rounds. A starved node makes larger batches, so the figure *falls* as the machine gets busier.

| | runs | median |
| --- | --- | --- |
| one holder | 24, 26, 33, 46, 34 | **33** |
| barriers | 24 (falling behind: median read 105 ms), 48, 67, 81, 45 | 48 |
| several holders | 35, 39, 48, 56, 42 | 42 |

## Faults
The table load again. The victim is the sequencer, which is the one holder, or a follower. A pause
lasts 2 s, and a slow follower is stopped for 20 ms in every 40. In ms: the longest stall of writes /
the p99 of reads over the 4 s.

| fault | round trip | one holder | barriers | several holders |
| --- | --- | --- | --- | --- |
| holder killed | loopback | 185 / 155 | **38 / 19** | 205 / 127 |
| | 2 ms | 189 / 148 | **105 / 58** | 201 / 108 |
| | 50 ms | 590 / 539 | 482 / 412 | 572 / 471 |
| holder paused | loopback | 829 / 822 | 824 / 620 | 860 / 647 |
| | 2 ms | 933 / 850 | 881 / 675 | 821 / 625 |
| | 50 ms | 1,193 / 1,124 | 1,179 / 1,123 | 1,130 / 1,164 |
| follower paused | loopback | 51 / **20** | 49 / 616 | 232 / 688 |
| | 2 ms | 25 / **15** | 19 / 641 | 186 / 679 |
| | 50 ms | 31 / **9** | 32 / 771 | 145 / 749 |
| follower slow | loopback | 28 / 15 | 28 / 31 | 36 / 28 |
| | 2 ms | 32 / 10 | 26 / 37 | 40 / 31 |
| | 50 ms | 34 / 9 | 33 / 168 | 92 / 194 |

- **A lease costs 80 to 150 ms when its holder is killed.** Under a pause it costs writes nothing more,
  since the term runs out while the pause is still being noticed. But all table reads stall with the
  holder, where otherwise some go on at other replicas.
- With several holders, *any* paused replica stalls all writes for up to a term (488 ms with the
  600 ms term that they need at 50 ms).
- Reads that are spread meet every sick follower. A client that reads at one holder never does.
- At 50 ms no design meets our limits of 250 ms for a kill and 1 s for a pause. Barriers miss them
  too, so the time goes in replacing the sequencer.

## How long a term must be
We feared that 180 ms was too short at a 50 ms round trip. For one holder it is enough. A claim is
sent only once the last one is applied, so a lease has no gaps while the term exceeds two commits.
Table reads, median / p99 in ms:

| round trip | 180 ms term | 600 ms term |
| --- | --- | --- |
| 80 ms | 0.6 / 8 | 0.6 / 9 |
| 100 ms | 2.1 / 203 | 0.6 / 6 |
| 150 ms | 223 / 316 | 0.6 / 7 |

A term that is too short is safe: reads fall back to barriers. We kept the default, and
`docs/operations.md` says when to raise it.
