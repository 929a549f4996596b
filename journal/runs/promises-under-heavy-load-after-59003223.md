# The promises under heavy load, after 59003223

By an independent tester, a model that wrote none of the code. The program was a build of the merged changes since 59003223: the read rounds, the write cadence, flushes by bytes, and catching up without a throttle.
Its commit was not noted. The sources that were read are 96c32fd4's. **Later fixes are not covered.**

**No acknowledged write was lost, and no answer was wrong.** The referee checked 12.6 million answers. Beside it, the witness recorded 695,000 calls to all three databases and 717,000 watch events, and its checker passed each record.

## The runs
All nodes and clients shared eight cores of a crowded machine, so no time here is a benchmark. Each node had an ext4 of its own, in memory. A power cut shuts that down unflushed, and deletes the node's watermark.

| scene | offered, done a second | witness's calls | faults |
| --- | --- | --- | --- |
| 5 nodes, TLS, 120 MB of rows on 32 MiB of store memory, 140 s | 50,000, 18,400 | 42,385 | 2 power cuts of all, 2 of two, 2 kills (one of all), 2 cuts, a pause, two empty disks at once, an old disk |
| 3 nodes, a store of 1.1 to 1.3 GiB on 128 MiB, 5 MB/s of puts, 180 s | 6,000, all | 197,063 | 5 power cuts of all, 1 of one, a kill of all |
| 3 nodes, a store of 1.1 to 1.2 GiB on 512 MiB, few puts, 150 s. The log's last 30 to 40 s were untrimmed at times | 3,000, all | 227,449 | 2 power cuts of all |
| 5 nodes, three quarters puts, 300 MB on 32 MiB, 150 s | 25,000, 11,000 | 68,892 | 6 empty disks. During their copies the donor was killed twice and paused once, the disk filled twice, and the power failed once. Also two full disks at once |
| 6 nodes, TLS, 3 shards that split into 6, hot keys, 120 s | 40,000, all | 127,678 | 8 cuts (whole, one way, of links, lossy), 5 pauses, 2 each of hung disks, power cuts and kills. Also 2 seals and 3 splits |
| 5 nodes, leases on, hot keys, 70 s | 40,000, 28,600 | 31,530 | 4 pauses, 2 cuts, 2 power cuts of all, 2 wipes, a kill |

Where less was done than offered, the referee itself ran late too. Neither client speaks TLS, so a tunnel on their side wrapped each connection. The donor was taken to be the peer that had sent the most bytes.

## The promises

| promise, from the brief and [the guarantees](../../docs/guarantees.md) | how it was checked | |
| --- | --- | --- |
| 1. An acknowledged write is saved, and a log is trimmed only to what is flushed | both clients read everything back, after 11 power cuts of all nodes | held |
| 2. Reads are linearizable, also under a lease, and a transaction is seen whole | every read, scan and event | held |
| 3. Replicas apply the same entries | `/v1/verify` during the faults, and after each run | no digests differed. Each last call was ok. During faults it named the missing replicas, or its node was killed |
| 4. A retry applies at most once | counters, and 2,376 writes sent again to another node | held |
| 5. Without a majority nothing acknowledged is lost | kills and power cuts of all | held. Refusal by a live minority was not tried |
| 6. An old or empty disk catches up before it answers | clients kept calling such nodes | held |
| 7. Trouble stays where it starts | every node was healthy within 26 s of a fault's end, under the load | see below |
| A replica catches up while the log grows | the fourth run, at about 5 MB/s | held, far below 150 MB/s |
| Seals lose and repeat nothing | 2 by order, and those of each failover | held |
| Watches and feeds have no gap. Sessions keep their order, locks have one holder, tokens fence, and no TTL ends early | the witness | held |

## What else was seen
- **One fill crawled for 85 s with no fault, and that is not traced.** The fourth run's preload took 107 s, where like ones took about 10. Sequencers gave way since a replica "waits for its disk", or for an unfinished seal, and twice status said that most nodes did not answer.
  Another flood had been announced on the same cores, and the disks were loop devices. It recovered unaided, and the run's checks passed.
- **Two more runs could not set their scene.** Disks of 2,400 MB took no puts past 850 MB of rows. The second showed why: `s1 is out of disk space`, since [a node sets as much again aside](../../docs/runbook.md), and a reserve. Disks of 4,000 MB were used instead.
- One more was ended after 10 s by a mistake in the driver, and was run again with the same seed.

## Not tried
Idle cores, on which a lost wake-up would show soonest. Real disks, 150 MB/s, and a large store on five nodes. Backups, upgrades, wrong clocks, failed syncs, damaged files, relayed logs, and transactions across shards.
Nothing counted how often a flush was put off or followed a drain: the scenes only met the conditions for it.
