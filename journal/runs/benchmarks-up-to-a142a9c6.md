# Benchmarks

## The main figure

`REFEREE_DIR/run seek REFEREE_DIR/workloads/kestrel.json --up 5 --own-cores 13`: the highest rate of `kestrel.json` that five nodes hold for 10 s within a p99 of 5 ms for reads and 20 ms for
writes. The referee has 13 cores of an otherwise idle 32-core virtual machine. The two builds took turns. **The floors are
700,000 ops/s and 85,000 a core, and both are missed.**

| | ops/s | a server core |
| --- | --- | --- |
| AMD EPYC: 0656bc1 | 320,000, 302,000, 374,000 | 44,500, 34,900, 43,300 |
| AMD EPYC: 8a05cc4 | 147,000, 220,000, 221,000 | 36,800, 42,500, 47,500 |
| Another EPYC: 406b9b9, while the host withheld 131, 302 and 1 CPU-seconds | **536, 127,000**, 415,000 | **499, 22,100**, 47,100 |
| The same: 8a05cc4, with 36, 100 and 3 withheld | no result in 200 s, 178,000, 157,000 | none, 42,500, 40,400 |
| Intel Xeon, one run: just before the packed buffer | 587,000 | 61,000 |
| Intel Xeon, one run: 8a05cc4 | 194,000 | 37,200 |

These are one run each, on the Intel machine, within a few commits of 0656bc1. [The journal](../decisions/speed/the-tail-at-half-a-million.md) says where the time goes.

| | now | 8a05cc4 |
| --- | --- | --- |
| the longest stall at 400,000 ops/s, for a kill and for a pause of the leader | 208 and 575 ms | |
| offered 1,200,000 ops/s for 6 s | 950,000 done each second; normal 2 to 3 s after | |
| `write-heavy`: p99 of reads and writes; cores | 30 and 121 ms; 8.9 | overloaded |
| `large-among-small` | 4.6 and 14 ms; **4.8** | 3.3 and 16 ms; 4.0 |
| `uniform-keys` | 17 and 64 ms; **5.5** | 20 and 83 ms; 4.4 |
| a lone read and a lone write, p50 | 0.26 and **1.46** ms | 0.31 and 1.22 ms |

## What the last round's fixes cost

`REFEREE_DIR/run load REFEREE_DIR/workloads/kestrel.json --up 5 --own-cores 8 --rate 200000 --seconds 20`, on an otherwise idle AMD EPYC of 32 cores.
The stalls are those of `scripts/benchmark REFEREE_DIR fault kill 112000`, and of `pause`. The two builds took turns, and both held the rate.
No cost shows here beyond the noise, though all three commands together, with their preloading, took 7.5% more CPU and time.
Cold reads were not measured.
Each [bug's file](../README.md) has what its fix costs in availability, formats and protocols, and the last are [listed below](#the-last-fixes).

| | server cores | p99 of reads, in ms | of writes | the longest stall | after a kill | after a pause |
| --- | --- | --- | --- | --- | --- | --- |
| e51ed8b | 5.75, 6.40, 5.87 | 6.1, 5.2, 3.6 | 22.7, 18.9, 15.1 | 24, 20, 15 | 217, 237, 233 | 631, 635, 608 |
| e6bd3b3 | 6.11, 6.26, 5.78 | 3.6, 3.6, 3.3 | 15.5, 15.9, 14.8 | 18, 15, 18 | 233, 207, 216 | 548, 626, 531 |

That load and [the main figure](#the-main-figure) were taken again at 78b2e16, in turn, on another idle EPYC. The median rate is the same, and each build had one poor run.
The new build's was the worse, and the host withheld 7 CPU-seconds in it. Three runs this uneven cannot rule out a cost of a tenth or so.

| | the highest rate | a server core | at 200,000 ops/s: p99 of reads, in ms | of writes | the longest stall |
| --- | --- | --- | --- | --- | --- |
| e51ed8b | **274,000**, 381,000, 415,000 | 38,600, 44,300, 47,900 | 6.2, 3.2, 3.4 | 28.0, 13.8, 15.2 | 34, 11, 15 |
| 78b2e16 | 387,000, **212,000**, 381,000 | 45,000, 32,900, 43,500 | 3.2, 3.9, 3.4 | 13.7, 16.9, 14.9 | 21, 18, 17 |

**Near the release there is a cost: a tenth more CPU.** Both were taken once more, in turn, at 1ffecd7b. What changed after that is not on this load's path. At 200,000 ops/s the median was 6.9 cores against 6.2.
The likely cause is that [cold scans now leave their thread](../bugs/databases/table-read-hung.md#cost), which was not measured alone. The highest rates have the same median, and are too uneven to say more:
the host withheld 28, 44 and 36 CPU-seconds from the old build's runs, and 349, 150 and 8 from the new one's.

| | the highest rate | a server core | at 200,000 ops/s: cores | p99 of reads, in ms | of writes | the longest stall |
| --- | --- | --- | --- | --- | --- | --- |
| e51ed8b | 311,000, 146,000, 231,000 | 42,200, 27,800, 32,800 | 6.38, 6.14, 6.22 | 5.8, 4.3, 3.9 | 23.8, 19.2, 16.6 | 36, 21, 14 |
| 1ffecd7b | 154,000, 232,000, 381,000 | 26,700, 30,700, 40,700 | **6.61, 6.94, 6.91** | 3.8, 4.2, 4.6 | 15.8, 17.7, 18.7 | 14, 17, 17 |

### The last fixes

These came after e6bd3b3. Those [after 0554a2cf](#the-fixes-after-0554a2cf) and [after 6a16fc57](#the-fixes-after-6a16fc57) have tables of their own.

| fix | cost | format or protocol |
| --- | --- | --- |
| [Sorted files are read back](../bugs/replica/flipped-bit-in-a-flush.md#cost) | A compaction of 200 MB takes 0.5 s more of CPU, which is 40 to 100% more. A flush takes no more. Throughput was not measured. | |
| [A backup's snapshot is audited](../bugs/backup/backup-kept-the-leaders-damage.md#cost) | Every replica reads its whole store for each, without rests. Not measured. | |
| [A candidate asks all its supporters](../bugs/meta-store/election-waited-for-a-hung-disk.md#cost) | A MetaStore election takes up to 20 ms longer. | |
| [A lost core hides no move](../bugs/meta-store/lost-core-hid-a-move.md#cost) | After two lost disks, a kill of the last of the core can make the MetaStore wait for `stratum recover`. | |
| [A few slow peers are no overload](../bugs/overload/few-slow-peers-pass-for-an-overload.md#cost) | A mild overload is recognised some seconds later. Trouble at just under a quarter of the peers is not damped, and brought up to eight times the pings. | |
| [The rest after long writes goes by name](../bugs/overload/costly-rest-escaped.md#cost) | Without TLS, programs at one address wait for each other's rests. | |
| [A client ends a stream of replies that nobody awaits](../bugs/clients/replies-that-nobody-awaited.md#cost) | It then connects anew, at most once in 3 s for each stream, and sends its waiting calls again. Throughput was not measured. | |
| A pause is no part of [the wait for other stores](../bugs/replica/pause-passed-for-an-audit.md#cost), or of [the trimmer's](../bugs/backup/backup-hole-after-a-pause.md#cost) | On a starved machine a last store waits somewhat over 30 s, and the log is kept longer. | |
| [The bare log's client passes unreachable nodes at once](../bugs/clients/bare-log-client-and-unreachable-nodes.md#cost) | While it reaches none it dials 110 times a second, against 80 at e51ed8b. | |
| [A parent with a full chain is trimmed](../bugs/log/full-chain-of-a-shard.md#fix) | While its log is down in a split, each of its replicas asks the child's stores whether they are durable. | |
| [An etcd watch ends at a recovery](../bugs/recovery/etcd-watch-crossed-a-loss.md#cost) | Every etcd client then lists its keys again, and past revisions cannot be read. | The key-value store's totals have a new field, which only a recovery writes. e51ed8b cannot read the store after that. |
| [`recover` places lost segments](../bugs/recovery/recover-loses-a-moved-log.md#cost) | It does not believe three of five servers if one [restarted with nothing of a later segment](../bugs/recovery/recover-missed-a-repair-elsewhere.md#cost), and may then leave out unflushed writes. So may a cluster of under five nodes [that once had more](../bugs/recovery/recover-sure-of-a-wrong-end.md#cost). A start may write one more small file, with two syncs. Not measured. A search matches a fingerprint by accident at most once in 16,000. | Two new requests between nodes, which e51ed8b fails. A new file, `log/boots`, which it ignores. |
| [`recover` makes up for lost children](../bugs/recovery/recover-loses-a-younger-child.md#cost) | One that is cut short may leave a store that no shard uses. | A new order between nodes. |

### The fixes after 0554a2cf

These came up to 6a16fc57. No entry of the log changed its meaning. The load above was run in turn on 0554a2cf and on afba0541, three times each, on a machine of its own.
**The highest rate was not sought again.** The first run of 0554a2cf missed both limits on latency.

| at 200,000 calls/s | 0554a2cf | afba0541 |
| --- | --- | --- |
| cores | 5.93, 5.51, 5.65 | 5.76, 5.88, 5.78 |
| read p99, ms | 6.3, 3.4, 3.3 | 3.7, 3.4, 3.4 |
| write p99, ms | 21.4, 14.3, 13.7 | 15.5, 15.2, 16.0 |

| fix | cost | format, file, message or rule |
| --- | --- | --- |
| [An old core does not go on](../bugs/meta-store/old-core-on-a-running-machine.md#cost) | Two stores to memory for each entry of the MetaStore. | **The restart rule is tighter**, with no new message. Two more watermarks in `/dev/shm`, which older builds ignore. |
| [Former members elect no old log](../bugs/meta-store/former-members-elected-an-old-log.md#cost) | One more call in some elections. If all members are put back while former ones run on, a store that is moved to those [has no leader](../bugs/meta-store/former-members-elected-an-old-log.md#what-is-left), even after a restart. | **The rule of elections is tighter**, with no new message. The note `grown` names only a committed membership, and may be emptied. |
| [A rebuilt MetaStore leaps to the clock](../bugs/meta-store/second-recovery-undone.md#cost) | Its term then has 16 digits. Most clocks being wrong at a recovery is [a known issue](../../docs/known-issues.md). | The leap was a billion. No format changed. |
| [A recovered shard's gap follows the clock](../bugs/recovery/store-of-an-earlier-recovery.md#cost) | Versions, revisions and zxids leap by up to a quarter more. The later of two recoveries that know nothing of each other [may leap less far](../bugs/recovery/store-of-an-earlier-recovery.md#what-is-left). | The gap was 10<sup>12</sup>. No format changed. |
| [`recover` asks for a store's time](../bugs/recovery/recover-loses-a-moved-log.md#a-stores-time) | Stores on nodes of older builds do not help. | **A new request between nodes, `cluster.store_time`**, which only `recover` sends. Older builds answer that they do not serve it. |
| [`recover` believes three of five after any number of starts](../bugs/recovery/recover-loses-a-moved-log.md#three-of-five) | A start may do two more syncs. | A new file, `log/outlasted`, of about 15 bytes a segment. Older builds ignore it. |
| `recover` does not believe [a server that was left out](../bugs/recovery/recover-counted-a-lost-server.md#cost), or [a lone one that may have gone back](../bugs/recovery/recover-believed-a-lone-server.md#cost) | It may leave out unflushed writes that it used to place, and says so. | |
| [`recover` reads the stores whole](../bugs/recovery/recover-chose-a-bad-block.md#cost) | A shard is down for one more read of its store. Not measured. | |
| [`recover` compares sound stores](../bugs/recovery/recover-did-not-compare-stores.md#cost) | It waits for the slowest digest. If the last two differ, the shard stays down until an operator chooses. | |
| [`recover` compares damaged stores](../bugs/recovery/recover-spread-a-damaged-store.md#cost) | Each is read whole. If nothing shows which is right, the shard stays down until an operator moves the others away. | |
| [`recover` looks for holes in bare logs](../bugs/recovery/recover-left-a-hole.md#cost) | It reads a log whole if no server has all of it within 5 s. Not measured. | |
| [A repeated seal takes no sync, and a disk that crawls stays at work](../bugs/log/seal-never-ended-on-slow-disks.md#cost) | If such a disk then hangs, the MetaStore's writes and watches through its node were up to 6 s late. While all disks crawl, a stalled sequencer is replaced after 30 s, and not 2. | |
| [A candidate waits 250 ms for better support](../bugs/meta-store/election-waited-for-a-hung-disk.md#a-vote-that-still-hangs) | A sound member that is later than that is not asked for its vote. | |
| [A backup confirms an idle note](../bugs/backup/note-of-a-lost-history.md#cost) | An idle shard's new leader waits up to a minute for most replicas, and otherwise leaves a hole. | The note `idle-s1` is deleted when its store goes back. Two new [roles](../../docs/write-a-layer.md#roles-and-services). |
| [A backup keeps idle moments before a hole](../bugs/backup/hole-took-idle-moments.md#cost) | One small object for each hole. A busy shard [keeps one more entry](../bugs/backup/entry-later-than-its-shipment.md#cost). | A new object: a segment with no entries. Older builds read it rightly. |
| [A backup keeps the note of a lost split](../bugs/backup/lost-split-in-a-backup.md#cost) | One more listing for each read of a shard's catalog. | A new object, `forks/CHILD-TIME-UNTIL`. Older builds ignore it. |
| [A former leader replaces no copy of the map](../bugs/backup/late-writes-to-the-archive.md#cost) | Two more copies at each change of the home shard's leader, and each is [kept a round longer](../bugs/backup/map-copy-expired-early.md#cost). | |
| [A split waits for the clocks](../bugs/backup/split-with-an-old-time.md#cost) | It waits after a start, as writes do. | |
| [A store of long keys has larger index parts, and reads ahead](../bugs/databases/ranges-among-long-keys.md#cost) | There a read that misses the index or the filter reads up to 1 MiB. A batch may hold some hundreds of megabytes. | Its new files have parts of 1 MiB, and not 128 KiB, in the same format. |
| [A large deletion is rushed](../bugs/databases/deletion-outrun-by-writers.md#cost) | Its steps take up to half of the apply thread, and up to 1,000 entries a second. Others waited up to 1.1 s. | `Timer::Rush` is new, and stores the same row as `Timer::Set`. |
| [A writer is paced by the drain](../bugs/overload/small-rows-outran-the-drain.md#cost) | A shard that fills over half a buffer during one drain has its large batches wait up to 100 ms each. | |
| [A client ends a stream that is mostly unawaited](../bugs/clients/replies-that-nobody-awaited.md#a-few-patient-calls) | Its few patient calls are sent again, and a write is in doubt until then. | |

### The fixes after 6a16fc57

No message, no rule of quorums, elections or restarts, and no entry of the log changed. The main load was [measured with them](#what-the-last-rounds-fixes-cost) at 1ffecd7b.

| fix | cost | format or file |
| --- | --- | --- |
| [A cold scan always leaves its client's thread](../bugs/databases/table-read-hung.md#cost) | By an earlier measurement, 0.4 core more at 500,000 ops/s, and a worse p99 of reads. It is the likely cause of [a tenth more CPU](#what-the-last-rounds-fixes-cost). A cold read that takes over 3 s fails. | |
| [A multi's deletions are read ahead](../bugs/databases/ranges-among-long-keys.md#a-multis-deletions) | In a store of long keys, a large multi may hold some hundreds of megabytes more, by arithmetic. | |
| [A store of long keys from e51ed8b is rewritten](../bugs/databases/long-keys-after-an-upgrade.md#cost) | It is compacted once, in the background. So is a store of e51ed8b with short keys and a hundred times the size of the cache. | |
| [A shard is kept off nodes that cannot read it](../bugs/cluster/repair-onto-an-old-build.md#fix) | In an upgrade, `shard move` to such a node is refused, and so is a drain with no other spare. A repair waits for an upgraded spare. | |
| [A member of a lost history stops](../bugs/meta-store/member-of-a-lost-history.md#cost) | It needs an operator, even where it would have caught up. A few comparisons for each request. | |
| [A disk that crawls becomes a member](../bugs/meta-store/crawling-newcomer.md#cost) | Such a spare gets a vote in the MetaStore. | |
| [`recover` refuses beside an earlier build](../bugs/recovery/recover-beside-an-earlier-build.md#cost) | A cluster that loses its MetaStore in an upgrade stays down until the upgrade is finished, or the old nodes are stopped. | |
| [`recover` rebuilds the MetaStore only once it has heard the log servers](../bugs/recovery/recover-looked-only-once.md#cost) | Nothing is recovered until most servers of every shard that is down run, if only empty. | |
| [`recover` waits for every sound node's segments](../bugs/recovery/recover-took-a-starting-node-for-empty.md#cost) | A slow node makes it fail, until that answers or is stopped. Beside a node that is down it warns, even if nothing is left out. | |
| [`recover` goes by most nodes' clocks](../bugs/meta-store/second-recovery-undone.md#a-clock-that-is-wrong) | It does not rebuild the MetaStore unless most running nodes' clocks agree within a minute. It waits up to a second for silent ones. | |
| [`recover` passes over no store that gives no digest](../bugs/recovery/recover-passed-over-a-silent-store.md#cost) | If one of the last two stores has a bad sector or a full disk, the shard stays down until an operator acts. Such a store is [waited for 3 s longer](../bugs/recovery/recover-missed-a-restart.md#cost). | |
| [`recover` replaces no further store by an emptied one](../bugs/recovery/recover-chose-an-emptied-node.md#cost) | If that store is damaged and the log was never trimmed, the shard stays down until an operator acts. | |
| [`recover` compares the stores of different recoveries](../bugs/recovery/third-recovery-chose-the-first.md#cost) | Two more questions to each replica. Where it cannot tell, the shard stays down until an operator chooses. | |
| [`recover` believes no lone server that is not proven intact](../bugs/recovery/recover-believed-a-lone-server.md#cost) | After a local segment a shard may lose its later unflushed writes, though no disk went back. It says so. | |
| [`recover` takes no map of a recent recovery](../bugs/recovery/map-of-a-recent-recovery.md#cost) | A saved map that has missed a million writes of one register is left out. | |
| [`recover` ends where it would wait](../bugs/recovery/recover-waited-for-an-hour.md#cost) | It fails beside a replica that has halted or has no room. Copies that take an hour cost seven more reads of the chosen store. | |
| [`recover` reads the chains afresh](../bugs/recovery/recover-doubted-its-own-seal.md#cost) | One more read of the MetaStore. | |
| [`recover` splits a lost child off again](../bugs/recovery/lost-child-came-back-empty.md#fix) | One more gap for the child. If the child's log cannot be sealed, the parent stays down too. | |
| [Two recoveries give out other IDs](../bugs/recovery/two-recoveries-one-id.md#cost) | The IDs of new shards and tables leap by up to ten million more, so shards have names such as `s5046712`. | The leap was fixed. No format changed. |
| [A backup believes only a quorum of notes](../bugs/backup/note-of-a-lost-history.md#where-nothing-told-the-histories-apart) | An upgrade from e51ed8b of all nodes at once may leave a hole. So may a new leader that finds too few notes for a minute. | |
| [A quick rolling upgrade leaves no hole](../bugs/backup/note-of-a-lost-history.md#a-quick-rolling-upgrade) | One read of the head. While some replicas run e51ed8b, a rare loss is [joined to the backup](../../docs/known-issues.md). | |
| [A backup keeps a copy of an idle shard's head](../bugs/backup/late-writes-to-the-archive.md#the-head) | One more write and a delete for each round of an idle shard. | A new object, `heads/NUMBER-UNTIL-TIME`. Older builds ignore it. |
| [`backup wait` reads the map's copies](../bugs/backup/wait-between-two-maps.md#cost) | A few more reads for each. | |

## Older figures

**All that follows predates the bounds on requests and the serving path**, and has not been taken again.

These figures are from five nodes with default settings on one otherwise idle virtual machine: 32 cores of an
"AMD EPYC" (it gives no model), one shared ext4 disk, loopback. The limits are a p99 of 5 ms for reads and 20 ms for
writes. No run found a wrong answer. A row is one run at commit ebb7133 unless it says otherwise. Each command follows
`scripts/benchmark REFEREE_DIR`.

| Target | Figure | | Command |
| --- | --- | --- | --- |
| ≥ 60,000 ops/s a server core | 41,300, 38,600, 39,400 | **missed** | `seek` |
| ≥ 40 times ZooKeeper, a core | 41, 39, 44; 40.2 between the medians. Held for 60 s, 41; for 150 s, 37 | on the line | `seek zookeeper` |
| ≥ 1,000,000 ops/s in all | 170,000, 155,000, 160,000 | **missed** | `seek` |
| A rate held for 60 s | 150,000: p99 3.8 and 13.0 ms on 3.7 cores. 180,000: **7.8** and 18.9 ms | **missed** at the target rate; holds at 150,000 | `hold 150000`, `hold 180000` |
| And for 150 s | 150,000: p99 4.4 and 14.7 ms on 4.1 cores; longest stall 38 ms | holds | `hold 150000`, with its 60 changed to 150 |
| Table alone, 89% reads, 2 s steps | **No step within both limits.** 300,000 at p99 1.8 and 24 ms (56,000 a core); 998,000 at 11 and 17 ms (87,000 a core) | | `table 89 2 300000 450000 600000 800000 1000000 1300000` |
| Reads alone, 2 s steps | 1,398,000 within the limit (118,000 a core); 1,990,000 at p99 7.9 ms (159,000 a core) | | `table 100 2 400000 700000 1000000 1400000 2000000` |
| Writes alone, 2 s steps | 139,700 within the limit (28,000 a core), though 40,000 and 70,000 had a p99 of 40 and 42 ms; offered 200,000, it did 115,000 | | `table 0 2 40000 70000 100000 140000 200000` |
| A hot key: 1,000,000 reads/s, 1,000 writes/s | p99 3.1 and 4.8 ms on 9.1 cores, for 60 s | met | `hot_key 1000000 60` |
| Namespace: 300,000 reads/s, 50,000 writes/s | 28,900 and 4,800 within the limits; 80,000 in all at p99 7.5 to 8.2 and 11 to 12 ms | **missed** | `namespace 80000` |
| A lone read: p50 ≤ 0.25 ms | 0.22 ms | met | `lone` |
| A lone write: p50 ≤ 1 ms | 1.44 ms | **missed** | `lone` |
| Idle: < 0.05 core | 0.010 | met | `lone` |
| Kill at 70%: stall ≤ 250 ms; normal 2 s later | 216 ms; normal in the next second | met | `fault kill 112000` |
| Pause, cut at 70%: stall ≤ 1 s | 584 ms, 549 ms | met | `fault pause 112000`, `fault cut 112000` |
| Pause, cut: normal 2 s later | 3 s for the cut; all 6 s of the pause, and one more | **missed** | the same |

These were **not taken again**, and are from the older commit aaf66fb. [Overload](#overload) and
[other traffic](#other-traffic) are older still.

| Target | Figure | | Command |
| --- | --- | --- | --- |
| A slow follower does not move p99 | Reads 1.4 to 2.1 ms, writes 6.2 to 7.5 ms (table alone) | within the limits, but it moved | `slow_follower 77000` |
| The log: 250,000 appends/s, p99 ≤ 20 ms | 8.8, 7.2, 7.8 ms on 3.4 cores; p50 4.8 to 4.9 ms | met | `log` |
| Barrier rounds do not grow with reads | 2,700/s at 30,000 reads/s and 12,200/s at 300,000; 4,500/s at 100,000 and 2,100/s at 935,000, overloaded | **missed**: they grow until each node always has a round in flight | `barriers 30000 300000` |
| A layer ≤ 200 ns; the stack ≥ 90% of batching alone | Sessions 457 to 716 ns, and the others within noise; 54% to 86% | **missed** | `cargo bench -p stratum-layers` |
| Seals under fire: 50,000 writes/s, a planned seal ≤ 50 ms | Longest 27, 23, 18 ms (53 ms once, on a busy machine) | met | `stratum-lab chaos seals-under-fire` |

- **Some figures are worse than at aaf66fb.** A million reads a second took 3.5 cores
  then and take 11.1 now, though their p99 fell from 6.1 to 2.8 ms. The hot key took 3.8 cores. The table's mix met its
  limits at 450,000 (87,000 a core), and the namespace at twice today's rate. Each is one run against one, on different
  machines of one kind. Two causes were found afterwards, and changed in f864346: reads were spread over followers too
  early, and beats began too early ([figures](../decisions/speed/beats-and-gentle-compaction.md#what-failed), from a busy
  machine). At that commit, on a quiet machine, `seek` gave 120,000, 170,000 and 180,000 ops/s (33,200, 41,500 and 43,400
  a core; the host stole 17, 11 and 7 CPU-seconds), the hot key took 3.9 cores for 15 s, and the namespace reached
  50,000. [Every step](steps.txt) is kept.
- **The limits hold over a run, not in each second.** At 150,000 ops/s most seconds have a read p99 of 3 to 4 ms, and
  about every third has 5 to 14 ms. That is the pace of [the referee's own garbage collections](../decisions/speed/beats-and-gentle-compaction.md).
- **The referee is part of the limit, but not most of the miss.** An altered copy, whose only change is to collect far
  less often (`SetGCPercent(3000)` and a limit of 40 GiB, for 300 and 8), found 190,000 ops/s in both of two seeks:
  45,600 and 43,600 a core. **That is not the official figure.** At 200,000 it saw a read p99 of 4.7 to 5.2 ms, where the
  real referee sees 6.2 to 12.2. What stopped it there was a write p99 of 23 to 35 ms.
- `stratum bench` gets much further, but it sends only gets and puts: no scans, transactions, watches or namespace sessions.
- **Half of the CPU is a fixed cost.** 10,000 ops/s take 2.1 to 2.7 cores, 160,000 take 4.0, and 320,000 take 5.2 to 5.6
  (at a p99 of 14 to 18 and 24 to 28 ms).
- **After a pause or a cut** the shard serves again in 0.6 s, but p99 stays in seconds. The only operations that
  failed were on ZooKeeper connections that closed (3,543 and 538), so the likely cause is namespace clients waiting
  on the struck node.
- **The layers' cost** is from three runs at 20aeff1. A command that does nothing takes 554 to 909 ns with batching
  alone. Sessions adds 668, 457 and 716 ns; no other layer adds over 162 ns, and runs differ by as much. The full stack
  keeps 82–86% of batching's writes with 1,024 commands an entry, 77–78% with 128, 59–62% with 16, and 54–59% with
  60,000 sessions. On a faster machine, and on the slower store of `v0.1.0`, sessions took 213 to 266 ns and the stack
  kept 70% to 92% ([what was tried](../decisions/replica/sessions.md)).
- At ebb7133 the host stole 50 CPU-seconds during the hold at 180,000, 14 during that of 150 s, 18 during the hot key,
  10 during reads alone, 2 and 29 during the altered referee's seeks, and under 3 during each other run but the seeks below.

## Against v0.1.0, ZooKeeper and etcd

`v0.1.0` is e05a1f459ec84f3181981d913f95b6619727957a. The first three took turns, three times; these are all the runs.
**etcd was not run again**: its figures are from an earlier machine of the same kind, where it took turns with d4f62df.

| | Highest ops/s | Server cores | Ops/s a core | Time stolen by the host, CPU-s |
| --- | --- | --- | --- | --- |
| Stratum, ebb7133 | 170,000, 155,000, 160,000 | 4.11, 4.02, 4.06 | 41,340, 38,601, 39,386 | 2.1, 1.3, 9.3 |
| Stratum `v0.1.0` | 38,750, 19,375, 36,250 | 3.85, 3.75, 3.81 | 10,057, 5,168, 9,516 | 0.3, 4.8, 0.4 |
| ZooKeeper 3.8.0 | 5,938, 4,844, 5,312 | 5.94, 4.95, 5.93 | 999, 979, 897 | 49, 33, 9.0 |
| etcd 3.7.5, earlier | 1,484, 1,641, 1,562 | 5.27, 5.23, 5.27 | 282, 314, 297 | 6.2, 5.2, 5.7 |

![p99 latency against load](latency-against-load.svg)

That earlier machine was slower: `v0.1.0` made 6,400 a core on it, ZooKeeper 800, and d4f62df 24,900. So the gain since
d4f62df is better read from the ratios, which were 3.9 times `v0.1.0` and 31 times ZooKeeper, and are now 4.1 and 40.

The 5 ms limit is hard on the peers here. Their reads go through a quorum or a leader and sit near it at any rate, and
the host stole more time from them. Both serve 10,000 ops/s at a p99 of 7 to 14 ms once warm, at 800 to 1,100 a core.
On yet another machine, both reached 10,000 to 17,000 ops/s within the limits, at 1,100 to 1,500 a core. Against
that, our ratio would be 26 to 36. [Every step](seek.txt) is kept, with the referee's lateness.

```sh
scripts/benchmark REFEREE_DIR seek
STRATUM=../v0.1.0/target/release/stratum scripts/benchmark REFEREE_DIR seek
scripts/benchmark REFEREE_DIR seek zookeeper        # Debian's package; sync before each read
ETCD=./etcd.sh scripts/benchmark REFEREE_DIR seek etcd  # a wrapper that sets GOMAXPROCS=4 GOGC=400
scripts/benchmark-chart docs/results/seek.txt > docs/results/latency-against-load.svg
```

## The referee's scenarios

`scripts/benchmark REFEREE_DIR scenario NAME [NODES]`, once each at ebb7133. All pass, with their limits.

| Scenario | Longest stall, ms | Worst p99 of reads and writes, ms |
| --- | --- | --- |
| `kestrel-small` | 9 | 1.5, 5.2 |
| `failover` | 152 | 7.6, 11.3 |
| `failover`, nine nodes, at aaf66fb | 179 | 2.2, 8.6 |
| `lease-pause` | 581 | 3,555, over 1% failed |
| `seal-storm` | 353 (171 at aaf66fb) | no reads, 338 |
| `lost-disks` | 173 | 70, 69 |
| `majority-loss` | 5,129, with no majority | 5,341, over 1% failed |

## The log

```sh
stratum-lab log --scratch --rate 250000
stratum-lab log --scratch --rate 250000 --seals 20
stratum-lab log --scratch --rate 250000 --fault kill-sequencer
stratum-lab log --scratch --rate 250000 --fault pause-sequencer
stratum-lab log --scratch --rate 250000 --fault pause-server --seconds 30
stratum-lab log --scratch --rate 375000 --seconds 5
```

Each starts five nodes of its own under `$TMPDIR`, and appends entries of 600 B to one five-way log,
for 10 s unless it says otherwise. Every entry is one append, synced on a majority before it is
acknowledged, and timed from when it was due. Three readers on three nodes check every entry, and
what they have read is trimmed twice a second. A pause lasts a third of the run.

These are three runs of each at commit 234c2a4, on an otherwise idle virtual machine with 32 AMD EPYC
cores. All five nodes share its one ext4 disk, and talk over loopback. Every run kept up with its
rate, and no append failed or was read back wrong.

| Run | Goal | p50, ms | p99, ms | Longest stall, ms | Peak RSS of a node, MiB |
| --- | --- | --- | --- | --- | --- |
| 250,000/s | p99 ≤ 20 ms | 2.8, 2.8, 2.8 | **53.8**, 5.0, 5.3 | 39, 5, 9 | 237, 198, 175 |
| 20 seals | stall ≤ 50 ms | 2.5, 2.6, 2.5 | 6.6, 8.0, 6.5 | 11, 13, 12 | 183, 192, 187 |
| Killed sequencer | stall ≤ 500 ms | 2.5, 2.5, 2.3 | 5.7, 5.4, 4.2 | 32, 21, 11 | 191, 204, 161 |
| Paused sequencer | stall ≤ 1.5 s | 2.9, 2.9, 2.9 | 608, 539, 590 | 610, 542, 610 | 287, 256, 265 |
| Other server paused for 10 s | no stall, bounded queues | 2.4, 2.4, 2.4 | 4.7, 6.7, 4.5 | 11, 10, 5 | 209, 217, 188 |
| 375,000/s | | 3.4, 3.8, 3.9 | 6.3, 9.2, 9.0 | 4, 6, 9 | 176, 188, 184 |

At 250,000/s the five nodes use 4.0 cores together.

- **One run missed its goal**, with a p99 of 53.8 ms. It began as the build ended, so the disk may
  have been writing that back, but we did not confirm it. Three earlier runs of 6 s, just before,
  gave 3.9, 4.4 and 3.8 ms.
- A killed process is noticed at once, because its machine closes its sockets. A machine that dies
  says nothing, so expect the figures of a paused sequencer.
- The writers are connected to nodes that are not struck. A client whose own node is paused waits
  for its pings to time out (3 to 4 s, by its settings), and its unanswered appends have unknown outcomes.
- The paused server misses 1.5 GB, and no node's memory grows by anything like that.
- It needs idle cores. With a load average of 25 to 50 from other work on the same kind of machine,
  the plain run had a p99 of 0.3 to 2.6 s, and often fell short of its rate.

## The namespace

```sh
make up
stratum-lab sessions
stratum-lab sessions --node ONE_ZOOKEEPER_ADDRESS --sessions 10000 --per-process 1250 --seconds 1 --timeout 4 --changes 5
```

60,000 sessions connect to five nodes from eight processes. Each has an ephemeral node and a watch, and
pings every 3.3 s. They idle for 10 s. Then a node that 10,000 of them watch is set ten times, and each
of those reads it again as soon as it is told. Last, 20,000 drop their connections at once and resume at
another node. The run fails if a session expires, or an event is missing, wrong or repeated.

These are three runs on an otherwise idle virtual machine with 32 AMD EPYC cores, over loopback. A change
is timed from before its write is sent.

| | Goal | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- |
| Cores when idle, all five nodes together | < 1 | 0.84 | 0.85 | 0.77 |
| KB a session, all five together | < 20 | **23.9** | **23.6** | **24.0** |
| Until the last of 10,000 is told, ms | ≤ 100 | 73–99 | 56–90 | 57–77 |
| Until the last has read the change, ms | | 134–210 | 124–177 | 102–154 |
| A third reconnect, ms | none expires | 802 | 745 | 656 |
| Until the last is told, with all 10,000 on one node, ms | | 199–250 | 162–190 | 166–214 |

No session expired, and no connection was lost.

- **Memory misses its goal** when all five replicas are counted. It is 4.8 KB on each server. The figure is
  the growth of resident memory from an empty cluster, so it includes the log's and the store's caches as they
  fill. One run on a busy Intel machine gave 18.7 KB. We have not broken it down. The kernel's memory for sockets is not in it.
- **One node cannot tell 10,000 watchers in 100 ms** here. That was with one thread for all connections, most of whose time was in `send`.
- Three earlier runs, which woke 64 watchers a turn and not 1,024, took 71 to 136 ms to tell the last, and missed
  the goal for 11 changes of 30.
- In one run of each three, a node was briefly taken for silent by a peer, which takes 0.6 s without an answer.
  No connection was lost over it. We have not found the cause.

## Overload

```sh
scripts/overload 400000 --threads 20
```

It starts five nodes, steps `stratum bench` up (one shard, 100,000 rows of 600 B, Zipf 0.99, 89% reads,
every answer checked), and then offers surges with `--then RATE:SECONDS`, between stretches at half the
highest rate. These are three runs on an otherwise idle 32-core machine with one disk, **just before
commit d4f62df**. That commit stopped about one call in 1,000 from being refused for nothing, and the
next changed how writes are shed; nothing here was measured again. Steps last 2 s and surges 4 and 6 s,
too short to take in compaction.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Highest step within 5 and 20 ms, ops/s (the next was 729,000) | 540,000 | 540,000 | 540,000 |
| **Offered twice that**: done, ops/s | 940,000 | 957,000 | 954,000 |
| p50 of a read, and of a refusal, ms | 36, 48 | 36, 45 | 36, 43 |
| The most done at any step, whatever the latency | 1,007,000 | 1,060,000 | 1,327,000 |
| **Offered twice that**: done | 860,000 (85%) | 885,000 (83%) | 794,000 (**60%**) |
| p50 of a read, and of a refusal, ms | 63, 63 | 64, 60 | **414, 431** |
| A node's peak memory before the surges and after, MiB | 572, 751 | 548, 785 | 548, 818 |
| p99 of reads and writes in the fifth second after, ms | 2.4, 7.7 | 1.8, 7.6 | 1.7, 7.9 |
| Failovers; sessions lost, of one with a 6 s timeout | 0; 0 | 0; 0 | 0; 0 |

- The goal, 80% of the highest rate when offered twice it, is met with room over, because the cluster
  can do nearly twice that rate if it may be slow. The second surge is the harder test.
- In run 3 the benchmark took 19 cores and still fell behind its 2,653,000 a second, and its own
  lateness is in those latencies.
- A refusal takes tens of milliseconds, which is not the goal's "at once".
- Writes alone (`--reads 0 --keys 20000 --rate 125000 --then 800000:3`) kept up 140,000, 142,000 and
  141,000 a second, with a p50 of 244, 235 and 218 ms, in under 500 MiB a node.

## Other traffic

The referee's workloads in [`workloads/`](../../testing/referee/workloads), at 225,000 ops/s for 5 s (bursts: twice 1.5 s), on
the same machine and commit. The goal is a p99 of 10 ms for reads and 40 ms for writes. No answer was
wrong. **Reads miss their goal in all but two runs.** The referee was itself late by about half of the
figure, which counts in it, so these runs cannot say how much of the miss is Stratum's.

| Workload | Read p99, ms | Write p99, ms | The referee's own lateness at p99, ms |
| --- | --- | --- | --- |
| `moving-hot-set` | **17.5, 20.1, 14.9** | **100.9**, 28.0, 20.9 | 9.5, 12.5, 8.2 |
| `bursts-after-silence`, the worse burst | **15.7, 18.3, 14.6** | 20.7, 31.6, 29.7 | 8.3, 10.0, 7.8 |
| `uniform-keys` | **15.1, 14.9, 11.3** | 21.2, 23.4, 18.0 | 7.6, 6.5, 3.8 |
| `contended-counters` | **10.6**, 9.7, 7.8 | 18.9, 17.9, 16.8 | 3.4, 3.0, 1.7 |
| `large-among-small` | **14.1, 18.9, 18.3** | 26.6, 25.7, 30.3 | 5.8, 10.3, 7.3 |
| `write-heavy` | **overloaded** | **overloaded** | over 1,000 |

`write-heavy` asks for 150,000 writes a second, and one shard on this machine took about 140,000.

One hot key, written 1,000 times a second (`stratum bench --keys 1 --reads 99.9 --rate 1001000`, for
2 s), served 996,000, 1,000,000 and 997,000 reads a second on 4.0 to 4.4 cores, with a p99 of **21.7**,
3.7 and **5.5** ms. Asked for four million from 22 threads, the benchmark sent 3.0 to 3.1 million a
second, of which 1.75, 1.91 and 1.81 million were served and the rest refused.

## A thousand nodes on one machine

```sh
stratum-lab fleet --seconds 5 --rate 4000
```

This starts 1,000 processes, measures them idle after 30 s, and kills 100 under load, the MetaStore's leader
among them. Dead nodes are replaced after 10 s, not the default 60. These are single runs on a 32-core virtual
machine with one disk, of two builds from just before the command was committed. The second had a rule for
leases that was [taken out again](../decisions/cluster/a-thousand-nodes.md), and its host was short of CPU.

| | target | 20,000 calls/s offered | 4,000 offered |
| --- | --- | --- | --- |
| Ready, with 201 shards | ≤ 60 s | 5.4 s | 9.5 s |
| Idle cores in all | ≤ 3 | 1.4 | 1.7 |
| Idle threads, most on a node | ≤ 16 | 10 | 10 |
| Idle resident memory, median node | ≤ 40 MB | 34 MB | 36 MB |
| The same, on the MetaStore's leader | ≤ 40 MB | **57 MB** | **54 MB** |
| Failovers before the kill | 0 | 0 | 0 |
| Longest stall of a shard that kept a majority, to the second | ≤ 5 s | 1 s | 2 s |
| Five copies of all 82 that lost one, and of the MetaStore | unaided | 22 s | 16 s |
| Slowest `/v1/status` meanwhile | ≤ 1 s | **about 1 s** | 0.33 s |
| Calls answered a second, none wrongly | | 8,725 | 3,893 |

About 29 MB of a node's resident memory is the program itself, which all share. The MetaStore's other members
had 46 to 48 MB in a third run.

**The referee's limits are missed at this size.** The nodes take 22 to 25 cores, and the generator falls behind.

| | limit | three runs |
| --- | --- | --- |
| `kestrel-small.json`, read p99 | 5 ms | **447 ms**, **367 ms**, and one in which **most calls failed** |
| `kestrel-small.json`, write p99 | 20 ms | **1,188 ms**, **676 ms**, and likewise |
| `failover.json`, longest stall | 500 ms | **867**, **1,373** and **1,232 ms** |

The first run of `kestrel-small.json` also ended in a `/v1/verify` that never answered, which has been mended.
No run had a wrong answer or a lost write.

Later single runs, of builds from just before b8ed472, are better, and **still miss those limits**:

- `kestrel-small.json` had a read p99 of **281 ms** before quiet shards renewed their leases less often. Afterwards one
  run had **20 ms** (writes **98 ms**, on 20 cores) and another **332 ms**. The host stole 25 CPU-seconds or more in both slow runs.
- At 0.3 of its rate it met its limits, with 4.0 and 12.3 ms on 13 cores.
- `failover.json` stalled for **579** and **515 ms**, against its 500.
- `stratum-lab fleet --nodes 1000 --rate 2000 --seconds 1 --settle-seconds 0` was ready in 7.1 s, with 35 MB on the
  median node and **75 MB** on n1. After 100 kills its worst stall was 201 ms, and it had five copies again in 11.8 s.

Since [retries and pings back off](../bugs/overload/d1-collapse-after-a-cut.md), the referee has made these single runs on 1,000 nodes, with
`--promises-only` and the data in memory. Other work took about a third of the machine, and the nodes were up in 10 to 13 s.

| load | outcome |
| --- | --- |
| `failover.json` at 4,000 calls/s | Every promise held, and no call failed. The longest stall was 312 ms, and every second had the full rate. |
| The same, with a kill, a pause and a cut † | Every promise held. 22 ZooKeeper writes lost their connection. The longest stall was 795 ms, and the rate was back a second after each fault. |
| The same at 10,000 † | In one run the namespace stalled for 7 s after the kill, and the rate was back after 12 s. In another, whose generator was starved, most calls failed from the 28th second on. |
| 100,000 for 8 s, then 4,000 | Most calls failed, and an eighth still did 45 s later, when the load ended. The namespace was the last to return. All was read back 13 s after that. |

† Before the limit on new peers.

## Kestrel's size on separate machines

**100 and 400 servers were not measured**: we could get no more than 42 machines. [Capacity](../../docs/capacity.md) says what
follows from the rest. These are virtual machines whose traffic goes through tunnels, on hosts that were short of CPU:
under load each lost 10% to 50% of its time to its host. A bare HTTP request took 4 ms, and 11 ms at p99.
So **latencies here are partly the machines'**, and every row is one run. The load is Zipf 0.99 with 89% reads, and
writes of 600 B. `stratum bench` checks each answer against what its own machine has seen, and none was wrong.
With several clients, a p99 is the worst client's. The limits are 15 ms for reads and 40 ms for writes.

### Five and twenty-five servers

Two cores a server and `threads = 2`, at commit ebb7133 with the change of befe28b. There is a shard, 37.5 million
rows and an 8-core client for each five servers: 187.5 million rows at most, loaded with values of 16 B in 231 s.

```sh
stratum bench --node $TABLES --keys 187500000 --value-bytes 16 --fill 1/5         # and 2/5 to 5/5 elsewhere
stratum bench --node $TABLES --keys 187500000 --no-load --filled --threads 4 --tick 1000 --warm-up 15 \
  --rate 28125 --seconds 30 --then 56250:15 --then 112500:15 --then 225000:15     # on each client
stratum-lab sessions --node $ZOOKEEPERS --sessions 3750 --watchers 750 --seconds 160   # 750 for five servers
```

Each cell is operations done a second, and the p99 of reads and of writes in ms. Kestrel's load is 5,625 a server.
The runs with spread reads (`spread_reads_above = 5000`) came after a restart, and had no sessions.

| Offered, a server | 5 servers | 25 servers | 5, reads spread | 25, reads spread |
| --- | --- | --- | --- | --- |
| 5,625 | 28,124: 34, 41 | 140,607: 189, 237 | 28,129: 33, 20 | 140,567: 137, 144 |
| 11,250 | 56,240: 103, 109 | 279,591: 575, 363 | 56,236: 104, 75 | 280,678: 174, 187 |
| 22,500 | 109,438: 413, 422 | 450,614: 1,087, 1,003 | 112,376: 53, 56 | 559,425: 639, 1,048 |
| 45,000 | 133,664: 572, 517 | 495,479: 1,031, 1,980 | 221,336: 566, 192 | 988,234: 1,107, 1,420 |

**Every row misses the limits.** At 25 servers the most done for each is 74% of that at five, and 89% with reads spread.
The bottleneck is the leaseholders' CPU. At the lowest rate each had almost no idle time, with 85,000 packets a second, while
followers were under a third busy. Stratum had 0.7 of its two cores. The tunnel, the kernel and the host took the rest.

**Power loss.** At 140,625 a second, the sequencers of all five shards of tables were cut off at once, lost power, and were
started 29 s later. All that was offered was done, none of it failed, and the longest stall was 526 ms for reads and
934 ms for writes. The p99 was 558 ms before, 1,325 ms in those 10 s, and 942 ms in the next 30. Two more clients ran
`stratum-lab chaos load --rate 2000 --namespace-rate 200 --seconds 65`: all nine promises that were tried were kept, and 153
operations were refused or unanswered. The crowd of sessions **failed**, because one expired. Its clients never leave
a server that falls silent, as ZooKeeper's do, so that says nothing of the servers.

### Kestrel's whole load on five 8-core servers

Commit c6add37, `threads = 5`, five shards, and a million rows, which fit in memory. Three clients each ran a third of:

```sh
stratum bench --node $TABLES --keys 1000000 --no-load --filled --value-bytes 600 --threads 5 --tick 1000 --seconds 15 --rate RATE
```

| Offered | Done, 600 B | p99 of reads and writes, ms | Done, 16 B | p99, ms |
| --- | --- | --- | --- | --- |
| 112,500 | 112,537 | 66, 99 | 112,486 | 32, 45 |
| 225,000 | 224,798 | 55, 68 | 224,965 | 20, 36 |
| 450,000 | 449,912 | 45, 84 | 449,823 | 18, 41 |
| 750,000 | 749,491 | 48, 74 | 749,800 | 35, 57 |
| 1,200,000 | 1,197,495 | 474, 491 | 1,199,436 | 63, 72 |
| 2,250,000 | **2,040,069** (91%) | 1,707, 1,636 | **2,244,127** | 236, 252 |

**No step met the limits.** At the top, Stratum took 3.4 cores of each server with 600 B, and 2.7 with 16 B. With 600 B
each server had to send about 350 MB/s, TCP began to resend, and the clients could not send 1.5% of their calls. That points to
the tunnels. The small rows had no resends, and we did not find what delayed them.

### One shard at true size

37 million rows and 22.2 GB, on three 8-core servers with 5.5 GB of memory each, page cache included. The client shared
one of them. The disks held 25.7 GB, so the last quarter of the rows have values of 400 B. The load is one of Kestrel's
shards', 28,125 a second, timed for 30 s from 30 s after a restart with nothing cached.

```sh
stratum bench --node $TABLES --keys 37000000 --no-load --filled --rate 28125 --threads 16 --tick 2000 --warm-up 25 --seconds 30
```

| | Reads: p50, p99, ms | Writes: p50, p99, ms |
| --- | --- | --- |
| Before [cold reads left the frontend's threads](../decisions/speed/cold-reads.md), two runs | 12, **1,358**; 11, **390** | 18, **1,599**; 17, **425** |
| The same with `threads = 32`, two runs | 7, **33**; 7, **20** | 14, **44**; 14, 30 |
| After, with the default four, a fourth replica, and half of the leaseholder's time taken by its host | 15, **77** | 30, **91** |

| At 10,000 operations a second | Took | Clients' longest stall (goal 250 ms) |
| --- | --- | --- |
| A restart of all three, until `/healthz`, with no load (four times) | 0.8 to 2.0 s | |
| A move that gave a fourth server a replica (22.5 GB), with `threads = 32` | 305 s | 153 ms |
| `stratum shard split s1` | 1.4 s | 126 ms. The worst second's p99 was 204 ms. |

**The sweep after the split filled the disks**, which had under 3.5 GB free. Two minutes on, replicas began to stop, and
after four the shard was down. No answer was wrong. We did not try to bring it back.

### 300,000 sessions

Thirty replicas of the namespace on five 8-core servers, and three 8-core clients that each ran a part:

```sh
stratum shard replicas s1 30
stratum-lab sessions --node $ZOOKEEPERS --sessions 100000 --watchers 20000 --per-process 12500 --timeout 30 --run b --part 1/3
```

| | Goal | Figure |
| --- | --- | --- |
| 300,000 join, each with a node and a watch | | 23 s |
| Six changes, until the last of 60,000 watchers is told | ≤ 250 ms | **2,411, 2,722, 2,945, 2,281, 1,601, 1,599 ms** |
| 100,000 reconnect at once | none expires | **some expired**, in both of two runs |

The tunnels queue 1,000 packets and drop the rest. In that run each of two servers had dropped 13,000 and 22,000 by the
last change, and TCP waits 200 ms or more to send one again. In the first run each client dropped over 600,000. Stratum used
under one core of each server during the changes, and no queue of connections overflowed on the two that we looked at.
So the network is the likely cause of both misses, but we have not shown that Stratum would meet the goals without it.

## Faults on separate machines

Five servers set up as in [operations](../../docs/operations.md), with default tuning, and clients on other machines.
All are AMD EPYC virtual machines whose traffic goes through tunnels, with round trips of 1 to 3 ms. Speeds
differ between machines and between runs. `$TABLES` and `$ZOOKEEPERS` list the servers' frontends, and
`faults` is a file of the times at which they were harmed ([chaos](../../testing/lab/README.md)).

### Power loss

```sh
stratum-lab chaos load --run a --node $TABLES --zookeeper $ZOOKEEPERS --record ONE.rec \
  --rate 8000 --namespace-rate 1000 --reads 40 --seconds 170       # on each of two clients
stratum-lab chaos check ONE.rec OTHER.rec --skew 100 --faults faults
```

The servers have one core each. Two lose power four times, three of them just after one was made the
sequencer. Then all five lose it at once, six times, and are started 3 s later. A power loss kills the
process and drops every write that was not synced.

| Commit | Operations a second | Refused or unanswered | Longest stall | Promises | Replicas afterwards |
| --- | --- | --- | --- | --- | --- |
| 5272f4a, with 62d48cf | 16,900 | 6,684 | 4.7 s | all ten kept | agree |
| aaf66fb | 16,400 | 53,530 | 4.7 s | all ten kept | agree |

We have not found out why the later build refused more. Shedding of overload was added between them.

**The check can fail.** With `fsync` and `fdatasync` made to do nothing (by `LD_PRELOAD`), one power loss
of all five broke three promises, with 4,762 cases of an acknowledged write that was not kept.

### Thirty minutes of random faults

The same machines, at commit de0c591, with `--rate 3000 --namespace-rate 500 --reads 60 --seconds 1850`.
Two independent streams of faults ran at once, so that at times no majority was left:

- About 140 faults of 3 to 10 s, one at a time, some 6 s apart: power loss of one (17) or of all (13), a
  pause, two cut off from three, one-way cuts, a disk of 30 operations a second, a wall clock stepped by
  an hour either way, and an emptied disk (21, each only while all five were healthy).
- 56 kills and 54 pauses of up to 6 s.

**No promise was broken** in the 13 million operations of the load. Nine were tried: the times without
a majority were not marked, so the tenth was not. No node panicked or logged an error, the log reached
segment 175, and the replicas agreed at the end. The longest stall was 7.4 s, and 35,047 operations were
refused or never answered.

![Throughput and latency under random faults](random-faults.svg)

### One shard at 150 MB/s

**Large rows reached 149 MB/s in the best run, and a replica caught up at 144. Small rows did not come near:
250,000 writes a second of 600 B is still missed, and so is catching up when the donor dies.**

These are other machines than above: five servers and three clients of 8 cores, at commit dec2a6e. Their hosts
often withheld one to three cores from each. From one server, a connection carried 69 to 88 MB/s to three of the others
and over 200 to the fourth. Four connections to a slow one carried 166, and the server sent 468 in all.

Each client offered a third of the load to a table of its own, all on one shard. Each figure is one run of 8 s on a
new cluster, with [relays](../decisions/speed/relaying-a-flood.md) as by default, and then switched off.

```sh
stratum bench --node $TABLES --table $MINE --shards 1 --reads 0 --zipf 0 --no-load --warm-up 2 --seconds 8 \
  --threads 3 --keys 44000 --value-bytes 16384 --rate 3100      # or: --keys 1200000 --rate 83334
```

| Sequencer | 9,300 of 16 KiB (152 MB/s): MB/s taken | without relays | 250,000 of 600 B: taken | without relays |
| --- | --- | --- | --- | --- |
| n1, whose links were timed | 145 | 78 | 116,564 | 97,077 |
| n2, for 10 s; with relays, on a fuller store | 121 | 119 | 72,483 | 101,926 |
| n4 | 136 | 145 | 105,114 | 116,067 |
| n5 | 149 | 142 | 128,062 | 146,623 |

Relays help a sequencer whose links are slow. Elsewhere they changed little for large rows, and cost small ones a
tenth or more. All these runs were at the limit, with a p99 of 0.3 s or more. Small rows were not held back by the
links, which carried under 20 MB/s each: the busiest thread of every server was at 100%. One client machine alone got
90 to 107 MB/s through, and 98 when it offered 311, so overload no longer costs much throughput.

Catch-up was run three times, with n5 as the sequencer, and three loads on each client:

```sh
stratum-lab chaos load --run b --node $TABLES --zookeeper $ZOOKEEPERS --record ONE.rec --shards 1 \
  --reads 10 --namespace-rate 50 --keys 150000 --value-bytes 16384 --rate 1550 --seconds 112
```

The figures are from the 22 s that a follower was down, and then from its catching up.

| Rows, snapshot | What else | Log, MB/s | Caught up in (goal 60 s) | Writes a second (goal 95%) | p99, ms (goal 2×) |
| --- | --- | --- | --- | --- | --- |
| about 2 GB, 3.4 GB | | 140, 144 | 34 s | 11,992, 12,489 | 2,194, 2,097 |
| about 4 GB, 5.3 GB | | 145, 134 | **never: its 24 GB disk filled after 75 s** | 12,486, **11,128** | 408, **4,862** |
| about 2 GB, 3.7 to 4.6 GB | the donor killed after 8 s for good, the receiver after 24 | 138, **90** | **only once the load ended, 65 s from its restart** | 11,809, **8,289** | 3,290, **7,239** |

No run broke a promise. The first run's p99 was 194 ms once all five were back, so it meets its goal only against
a shard that was already overloaded with four. In both misses the receiver was waiting for its disk when it replayed the log.
No lower rate was tried on these machines.

Relays were developed at a quarter of the size, on one busy machine whose loopback gave each pair of nodes 20 MB/s.
There 38 MB/s stands for 150. Each row is two runs, taken alternately.

```sh
TUNING='relay_above_mib_per_second = 10' scripts/narrow-network stratum bench --node 127.0.1.1:7001 \
  --reads 0 --zipf 0 --keys 20000 --no-load --warm-up 2 --seconds 8 --value-bytes 16384 --rate 2300 --threads 6
```

| Offered, writes a second | Relays | Taken | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 62,500 of 600 B | no | 29,426, 28,693 | 425, 389 | 1,931, 1,992 |
| | yes | 62,625, 57,102 | 57, 95 | 140, 413 |
| 2,300 of 16 KiB | no, and the client as it was | 238, 227 | 1,347, 1,295 | 9,929, 9,904 |
| | no | 1,187, 1,193 | 2,585, 2,587 | 9,699, 9,757 |
| | yes | 2,250, 2,216 | 287, 99 | 478, 450 |
| 8,000 of 16 KiB | yes | 3,291, 3,902 | 1,188, 1,080 | 8,102, 7,627 |

### Catching up past the trim point

**These runs were made before relays, and far below the goal's rate.** The servers have 8 cores and 32 GiB,
but one TCP connection between most pairs carries only 63 to 88 MB/s, and a server sends 430 to 550 MB/s
in all. The sequencer would need 150 MB/s to each of four. This is what one shard took there:

```sh
stratum bench --node $TABLES --reads 0 --zipf 0 --keys 3500000 --no-load --seconds 12 --rate 100000
```

| Offered, writes a second | Taken | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 100,000 of 600 B | 100,012 | 16 | 78 |
| 130,000 of 600 B | 129,137 (77 MB/s) | 41 | 250 |
| 250,000 of 600 B | **143,222** (86 MB/s) | 551 | 2,230 |
| 4,000 of 16 KiB, on an earlier build | 4,023 (66 MB/s) | 15 | 195 |
| 9,500 of 16 KiB | **2,432** (40 MB/s), and 25,026 failed | 4,907 | 10,428 |

So with large values, overload of the network costs throughput as well as latency. That has since been fixed.

Catch-up was measured below that limit, over 2.1 GB of rows, whose snapshots are 2.8 to 4.3 GB:

```sh
stratum-lab chaos load --run b --node $TABLES --zookeeper $ZOOKEEPERS --record b.rec --fill \
  --reads 10 --namespace-rate 500 --seconds 265 --keys 131072 --value-bytes 16384 --rate 5000
# or, for small rows:                           --keys 3500000 --value-bytes 600 --rate 60000
stratum-lab chaos check b.rec --faults faults --by-fault
```

A follower is killed, and started again after 15 s, when the log has been trimmed past it. It has caught
up when its `/healthz` answers. The figures are of table writes, while it was down and then while it
caught up. These are all the runs, in order; [the journal](../decisions/speed/catching-up-on-separate-machines.md)
says what was changed between them. The last four have all the changes of commit aaf66fb.

| Rows written | What else | Caught up in (goal 60 s) | Writes a second (goal 95%) | p99, ms (goal 2×) |
| --- | --- | --- | --- | --- |
| 16 KiB, 52 MB/s | | 30 s | 4,503, 4,401 | 67, **1,217** |
| | the load ended 14 s too soon | 57 s | not comparable | 166, 79 |
| | | 51 s | 4,498, 4,498 | 57, 95 |
| | two donors killed in turn | **89 s** | 4,502, **4,263** | 132, **1,673** |
| | the receiver killed | 29 s from its restart | 4,519, 4,495 | 164, 99 |
| 600 B, 23 MB/s | | **66 s** | 54,007, 53,981 | 38, 53 |
| 16 KiB, 52 MB/s | | 26 s | 4,493, 4,503 | 122, 92 |
| | the donor killed after 12 s | 41 s | 4,503, 4,499 | 35, 62 |
| | the receiver killed after 10 s | 28 s from its restart | 4,501, 4,497 | 118, 122 |
| 600 B, 23 MB/s | | 49 s | 53,982, 53,998 | 68, 67 |

No run broke a promise. In the last four, no node took more than 2.8 GiB of memory, 2.1 GiB of log or
9.5 GiB of disk in all. The p99 before a return ranges from 35 to 166 ms, so one run says little about
that goal.

![Throughput and latency during the last three catch-ups with large rows](catch-up.svg)
