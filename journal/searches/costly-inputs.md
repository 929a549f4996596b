# The search for costly inputs

*2027-01-01.* Two testers who wrote none of the code read it, and then tried to hurt a cluster of five nodes with TLS, as one client with a
certificate of its own. A finding is a bystander's call that waits over 250 ms, or a node that grows by over 256 MB.

## The problem

At db85ba0 all of the reported defects were mended, and we believed that [the meter](../decisions/replica/bounded-work.md) and [the budget](../decisions/speed/admission.md)
covered everything. The testers found nineteen more kinds of input within the hour. None changed an answer. They fall into five causes:

| cause | examples | at worst | the cure |
| --- | --- | --- | --- |
| Work in apply that was not counted, since it touched no store | sorting 800,000 column names; splitting a key at each zero byte | 3.3 s | [limits on columns](../decisions/replica/wide-rows-and-bare-logs.md), and 32 KiB on keys and paths |
| Memory that grew with a key's length | 300 keys of 1 MB, in RocksDB's indexes; long paths, in timers | 1 GB | the same limit |
| Decoding swells a message before it is charged | a reader's ACL of 74,000 entries; rows of 90,000 columns | 700 MB | rows stay encoded, and requests are decoded when served |
| A thread was shared by task, and a client can have any number | 4,000 watch streams; 1,000 sessions that pipeline | 3 s | [a run queue for each client](../decisions/speed/fair-threads.md), [also for ZooKeeper](../decisions/speed/zookeeper-on-fair-threads.md) |
| Work that had no client, on the protocols' thread | handshakes, HTTP routes, finding watchers; a log's unread followers | 2 s, 2 GB | [threads of their own](../decisions/speed/handshakes.md), and reserving before reading |

## What we got wrong

We first paced clients by estimates of each step's cost. Every finding was a step with no estimate. What held was a rule that needs no
list: time by the clock on the frontends, and counts at the store in apply, where replicas must agree.

## What is left

A third tester searched again after the frontends moved to the serving path. [Most of those findings were mended](costs-on-the-serving-path.md),
and [a congestion window](bytes-in-flight.md) cured the floods of 60 KB writes and of a bare log's largest entries.

The rest were measured again later, and scaled up. That was **on a loaded machine** (a load average of 60 to 130), with three nodes, TLS,
18 cores and a build that was less optimized. The scripts were new, so the figures do not compare with the earlier ones. Each is one run, and the
bystander is served if any node takes its write. One input could end a node, and [is mended](../bugs/overload/evicted-calls-piled-up.md). None held the
bystander up for 2 s.

| the client | a node grew by | the bystander waited |
| --- | --- | --- |
| floods ZooKeeper multis that are over the budget, on up to 40, 400 and 2,000 sessions | 456, 418 and 470 MB | 0.4 s |
| makes 1,000 writes at once on each of 200, 800 and 3,000 connections, before the fix | 875 MB, 1.1 GB and over 3 GB | 0.3 s |
| the same on up to 3,000 and 8,000, after it | 652 and 732 MB | 0.2 s |
| leaves up to 4,000 and 14,000 large answers in JSON unread | 799 and 749 MB | 0.3 s |
| follows a bare log of tiny entries 20,000 and 100,000 times | 274 and 285 MB | 0.2 s |
| revokes an etcd lease of 600,000 keys, and of 1.5 million, 4,000 times at once | 627 and 392 MB | 0.5 s |
| lets some 230,000 and 1.26 million rows with 16 indexes expire at once | 366 and 191 MB | 0.9 s |
| lists 5,000 tables 20,000 times | 216 MB | 0.1 s |

Most of these are still well over a client's budget of 160 MB, for reasons that were not traced. Granting leases was not measured again: it now has
[a quota](../bugs/databases/c11-leases-filled-memory.md).

## Measured again, and a new search

Later a reviewer with no hand in the fixes measured these again, with three nodes and TLS. The nodes and the client had eight cores that nothing else
used. **The disk was shared with eight builds**, so the machine was not wholly quiet. Each is one run, and the bystander writes ten times a second.

| the client | a node grew by | the bystander waited |
| --- | --- | --- |
| floods multis that are over the budget, on up to 2,000 sessions | 365 MB | 0.3 s |
| makes 1,000 writes at once on each of up to 8,000 connections | 524 MB | 0.2 s |
| leaves 3,280 large answers in JSON unread | 457 MB | 0.2 s |
| follows a bare log of tiny entries 100,000 times | 205 MB | 0.1 s |
| floods grants of leases, which then expire | 298 MB | 0.3 s |
| revokes a lease of 1.5 million keys, 4,000 times at once | 300 MB | 0.3 s |
| lets 472,000 rows with 16 indexes expire at once (two replicas still lagged 20 s later) | 193 MB | 0.3 s |
| lists 5,000 tables 20,000 times | 129 MB | 0.1 s |

The same reviewer read the three databases' frontends and state machines, the bare logs' service and the grants, and found no way past a grant, and none to halt a replica.

- Two inputs could end a node, and are mended: [writes to many shards](../bugs/overload/write-buffers-grew-with-shards.md), and [abandoned appends](../bugs/overload/abandoned-appends-uncharged.md).
- Two could hold others up for 2 s, and were mended later: [a write over tombstones](../bugs/databases/write-passes-tombstones.md), and [a flood to many logs](../bugs/overload/floods-to-many-logs.md).
- These did neither, with TLS and without: floods of renewals, of questions about a lease, of calls that are reset, of HTTP/2's control frames, of ZooKeeper sessions
  that are left behind and of waiting locks; noise on every port; request numbers that fall in the middle of a full session; long reads and costly writes on 600 connections.
  The last held a bystander for 1.8 and 2.0 s on the busy cores, just after the locks, and for 0.4 s on the quiet ones.
- Nor did these, with TLS: the largest numbers in many fields; making logs, and making and dropping tables; deep paths under watches at each depth; firing
  120,000 persistent watches again and again; large deletions under 90,000 watches.

The referee's `many-clients.json` passed its promises, on a machine too busy for its rate. No node's counters showed a refusal, an eviction or a session that was cut off.

## The last search

Shortly before the release a reviewer scaled up what is in no budget or share. One node had TLS, four cores that it shared with the client, and its data in memory.
The bystander wrote ten times a second to each database. Each is one run, unless its own file has more.

| the client | the node's peak | the bystander waited |
| --- | --- | --- |
| puts or deletes empty rows, 5,000 in a write | 1.6 GB | **3.5 s**, and 0.2 s since [the fix](../bugs/overload/small-rows-outran-the-drain.md) |
| goes on with that, to 59 million | 2.9 GB, and 0.44 GB with `store_memory_mib = 256` after 34 million | 0.3 s |
| then makes an index on the table that it deleted from | | **3.2 s**, which is [open](../bugs/databases/index-among-deleted-rows.md) |
| scans a table of 17 million deleted rows on 200 connections | 1.5 GB | 0.3 s |
| lets 250,000 TTL nodes expire at once | 0.6 GB | 0.1 s, but **its timer was 4.5 s late**, which is [open](../bugs/replica/timers-share-one-queue.md) |
| empties 511,000 containers | 0.7 GB | 0.3 s |
| makes and deletes 1.3 million ephemeral nodes, and closes that session | 0.6 GB | 0.3 s |
| fires 248,000 persistent watches on 8,000 sessions, with multis of 30,000 changes | 0.3 GB | 0.2 s |
| opens 17,600 connections, each with two watches and an unfinished put | 0.4 GB | 0.1 s |

No node ended, and no replica halted. The 2.9 GB were still rising slowly, and are near the 3 GB at which the scripts end a node. That is probably the stores' memory, since it goes with
`store_memory_mib`. More connections could not be tried, with 20,000 open files. Handshakes were not tried again.

A client with one prefix of a table, one of the key-value store and the right to read the namespace made some 90 calls beyond them: with odd paths, other clients' cursors, fields that
are given twice, ranges at and past its prefix's ends, nested Txns and ZooKeeper's kinds of create. None got past a grant.
