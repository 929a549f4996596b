# Catching up, measured

It goes on from [catching up without a throttle](catching-up-without-a-throttle.md), whose floors had not been measured.

Code: `replica/layers/src/checksum/{mod,comparison}.rs`, `replica/services/src/snapshot/{receiver,room}.rs` and `cluster/serving/src/warming.rs`.

## The first figures
A plain release build of 753d9c29 on an idle machine of 32 virtual cores, with all nodes' data in memory. Each row is one run, and no answer was wrong. e8aa3f7a has the driver.

| `scripts/benchmark catch_up`, 250,000 puts a second offered | thousands a second: before; while it was down; while it returned | healthy after | nodes' peaks, MiB |
| --- | --- | --- | --- |
| five nodes, two million rows, by the referee | 159; 180; 149, and 108 to 116 during the audit | 25.7 s | 2,610 to 2,954 |
| the same, by `stratum bench` | 183; 216; 175, and 125 to 136 during the audit | 33.0 s | 2,616 to 3,236 |
| three nodes, ten million rows, the donor killed | 195; 207; 130 to 230 for 66 s, and then none | 115.8 s | 3,149 to 4,239 |

- **A healthy shard does not take 250,000 a second on this machine.** Five nodes and the load used 18 to 20 of its cores, and 25 in the audit. On a busy machine the leader held writes back mostly for apply,
  which took 2.8 µs a put on one thread, with a flat profile.
- **The dip is the audit.** It begins and ends with it. Every replica read its whole store on four threads, for about 15 s of CPU each, and the leader did so beside its apply.
- **The third row is spoiled.** The 100 GB of memory that held all three disks filled, with the receiver's old store, two checkpoints and the kept log. The donor's store had 18 GB for 6.5 GB of rows.
  And the load ended early, since the driver took a fill's commands for its rows, which are ten times as many.
- `replay` played 381,000, 405,000 and 359,000 puts a second on 16 cores. It printed about 200,000, by the same mistake.
- `verify` took 2.7 and 3.1 s for 2.6 GB, but 14.2 s the first time, just after the fill and beside another cluster's. That was not traced.
- `other-mixes.json` passed with the default budget, at a worst p99 of 8.5 ms for reads and 13.8 for writes. At 1.5 times its rates, the phase of conditional writes queued for 400 ms.

## What changed
| change | why | its own gain |
| --- | --- | --- |
| Only the donor and one other follower audit for a snapshot. If those differ, or one falls silent, all do as before | A copy needs two digests. The other three only slowed the shard, and the leader's most | below |
| A replica that plays fetches a snapshot only if its backlog is a quarter of its store | In a bulk load on 400 servers, 36 followers that lagged took one. Copies of 0.4 GB took 20 to 35 s on those full machines, and so ended further behind | **not measured** at scale |
| That replica takes at most half of the room for writes, and none of the reserve | It can do without, and those snapshots filled disks | the same |
| An old store goes if the snapshot would leave no room for writes, or before a later round once there is less room than it takes | It went only if the snapshot would not fit at all, reserve included | the same |
| Cold reads have two threads a core at most while the cores idle for under a tenth of their time | They took waiting for a core for a disk, and grew to 32 | **not measured** |

A snapshot no longer finds a third replica that has diverged. The rolling digest and the audit every 6 to 12 hours still do.

## The second figures
4f5a5b8a, on a machine of the same kind. One run each, and ba83eb32 has the driver.

| | before | now |
| --- | --- | --- |
| `catch_up`: healthy after | 25.7 s | **16.3 s** |
| thousands of puts a second: before; while it was down; while it returned | 159; 180; 149 | 154; 196; 167 |
| the same during the audit | 108 to 116 | 165 to 187 |
| the audit, with a store of 3.3 and of 2.6 GB | 9.2 s | 5.7 s |

Only the audit by a pair bears on those. The leader held writes back for 51 s of about 60 for apply, and for 8 to make batches. So apply is the flood's limit on an idle machine too.
`catch_up_at_saturation` passed in 31 s, on 16 cores beside a fill, and now counts as mended. It was not run on the earlier build, which may have passed too. `replay` played 335,000 a second on those cores.

**One shard at its real size** had 37 million rows, 24.5 GB on each of three nodes, and a budget of 4,096 MiB. The disk had room for two stores, so the followers' were in memory. It filled at 152,000 rows a second.
The nodes were then restarted, and had 45 s to warm their caches. Their memory was not capped: instead their files left the page cache each second.

| 28,125 calls a second, none refused | reads' p99, ms | writes' | the three nodes' cores |
| --- | --- | --- | --- |
| a control of 50,000 rows | 2.8 to 3.6 | 7.2 to 8.2 | 0.59 to 0.69 |
| each 24 s of four minutes | 5.0, 5.4, 5.2, 4.7, 4.6, 4.7, 4.8, 4.2, 4.3, 4.0 | 7.5 to 8.4 | 2.17, 2.69, 1.83, and falling to 1.30 |
| each 18 s of a rebuild from nothing | 7.1, 17.9, 13.9, 13.4, 4.6 | 9.8, 42.9, 20.7, 44.4, 8.2 | |
| the 90 s after it | 3.6 to 4.1 | 7.4 to 7.8 | |

The copy and its check took 82 s, of which the audit took 57. With three replicas the leader is the donor's partner, so it read its whole store from the disk that its cold gets, all three logs and the new copy used.
That is the likely cause of the slow calls, and with five replicas it would not audit. Ten minutes, five replicas and the ten million rows were not run.

## What lost
- **A saturated shard yields a tenth to a replica that is far behind** (9615dbb4). It was built to pass [the old check](../../replaced-checks/catching-up-without-a-throttle.md), which wants the replica back during the flood.
  With it the replica was back at 30 and 34 s, and the shard kept 92 to 95% in one scene. Without it, it was back at 32 and 33 s, and the shard kept 97%. A follower plays about twice as fast as a leader can take writes, so it is not needed.
- *Discarding the old store while the first copy runs.* A discard that is cancelled goes on in its thread, and could empty the new store.

## Wrong guesses
- That only a throttle could pass the old check.
- That the drain was the flood's limit. It has a thread of its own, and apply never waited for it in the one run that counted.

## What is left
- **250,000 puts a second on one shard** needs a cheaper apply on the leader, or one on two threads.
- A disk that is short starts a rewrite of the whole store, even if little was deleted. Nodes that share a disk do that at once, and each counts all of its free space.
- A snapshot of up to 4 GiB still needs twice its size, so that it can compact. A replica without that waits until the controller moves it.
- A cold read still puts a thread to sleep. Reads by io_uring were not tried.
- Nothing enforces a bound on memory in a flood. Each audit's view keeps up to two write buffers.
