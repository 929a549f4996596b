# Overlapping faults at 06c95cc3

Two rounds of checks on release 0.8.0, each by an independent tester (a model). The first wrote a recorder of its own.
The second merged that into [the witness](../../testing/witness/README.md), and ran its storms. Both shared a busy machine, so no figure here is a benchmark.

**Within the promises, no acknowledged write was lost, and no read was stale.**

## The first round
It had 37 runs on 3 to 66 nodes, with 11.7 million recorded calls and tries, and 42.9 million more offered by the referee.
There were 1,931 faults, which mostly overlapped, and 815 orders of an operator.

It found two new bugs. A node that gets SIGTERM drops the answers to writes that it has forwarded. And a sequencer that loses large packets stalls its shard for 11 s.
It also saw the known issue that another write under a used ID takes effect.

## The second round
The fifteen runs of storms below all held, with 1,019,166 recorded calls, 664 faults and 236 orders. Mostly two ran at once on six cores.

| storm | runs | calls recorded | faults |
| --- | --- | --- | --- |
| `storm` | 3 | 142,239 | 146 |
| `storm-clients` | 3 | 191,703 | 150 |
| `storm-disks` | 2 | 177,087 | 54 |
| `storm-clocks` | 2 | 117,774 | 133 |
| `storm-damage` | 2 | 110,677 | 110 |
| `storm-ambush` | 2 | 205,179 | 46 |
| `storm-next-disk` | 1 | 74,507 | 25 |

- Beside `storm` the referee did 29,000 to 50,000 of the 100,000 calls a second that it was to offer. The first run of `storm-clients` had no TLS and no restores.
- `short`, `gateways`, `upgrade` and `outages` held. `known-issues` failed on the used ID, as it should.
- `heavy` ended without a verdict, since its referee lacked cores. Its record of 53,471 calls held. `everything` and the referee's own three scenes were not run.
- **`disks` found a new bug.** If a log is on etcd and most replicas are dead, the others take writes, which all bear the time of the deaths. No TTL ended early in the one trial of that.
- One run of the first round's recorder froze a leaseholder with its clocks, and got stale reads from all three databases. [The guarantees](../../docs/guarantees.md) exclude that, so no storm has both.

## Two leads that are no bugs

- **Events without previous values.** A watcher that had stopped reading during a compaction got all 100 events, 97 of them without `prev_kv`, and no notice.
  etcd 3.4.23 did the same with 95, and its API allows that. Without a compaction neither left any out. A gateway sent 55 whole events, and then cancelled the watch as compacted.
- **A second "created" event after a reconnect.** It came only in the two cases that [the guide](../../docs/namespace.md#what-a-watch-hears-after-a-reconnect) lists:
  to a client that had only listened since its last reply (159 times of 159), and to one with a one-time watch on the same node (95 of 181). In 1,350 other races of a creation with a reconnect the event came once.

## What the merge changed in the checks

- The two recorders' clients of busy tables became one set, and so did their owners of many rows, which are now `bulk`.
- It left out the first round's clients that only timed outages and listed errors, with their troubles of 10 s, and its random delays of threads and syncs that took seconds.
- A transaction that was under way at a restore point ends after the restore, so its rows have new versions and later ends of their TTLs. The check of restores now finds such rows by their columns.
- Of a write that goes to two nodes at once, a quota may refuse the try that comes first. The check of retries raised a false alarm at that, and now leaves that try out.

The last two changes went too far, and [were narrowed](../replaced-checks/two-checks-of-the-witness-that-were-too-loose.md).
