# What was suspected

One row for each line of the customer's list "Suspected, or seen with no script", in its order. A line with two suspicions has both.

| suspicion | state | where |
| --- | --- | --- |
| The inputs in "What is left", and the known limits with no row | The inputs were measured again, on quiet cores too, and those that scaled up were mended. Most still take more than a client's budget. The known limits are [sorted below](#the-known-limits). | [costly inputs](costly-inputs.md#what-is-left), [evicted calls](../bugs/overload/evicted-calls-piled-up.md) |
| A large ZooKeeper multi gets `BadArguments` | Shown, and mended. | [long writes and multis](../bugs/databases/e2-long-writes-and-multis.md) |
| A flipped bit in a replica's memory is served | Shown, and mended, but for a bit that flips while no checksum covers its row, as in a compaction. | [the flipped bit](../bugs/replica/flipped-bit-in-memory.md), [in a flush](../bugs/replica/flipped-bit-in-a-flush.md) |
| With all five disks filled from outside, reads are refused | Shown. **It is open**, and needs a change of protocol. | [full disks](../bugs/replica/all-disks-full-no-reads.md) |
| A MetaStore member that is killed before it has the others' tokens has no proof | Shown, and mended. | [voided proofs](../bugs/meta-store/d7-proofs-voided.md) |
| An untrimmed bare log gains an open file every 4 s; healing holds every file twice | The first was shown, and mended. The second is still so, with far fewer files. | [open files](../bugs/log/untrimmed-log-open-files.md) |
| A cold ZooKeeper read on a disk that hangs waits for ever | Shown, and mended. | [hung reads](../bugs/replica/d12-hung-reads.md), [the ZooKeeper read](../bugs/databases/zookeeper-read-hung.md) |
| The lease layer reads the store under a lock that the control thread takes | Right, by reading, and mended with no test. | [the frozen leaseholder](../bugs/replica/b6-frozen-leaseholder.md) |
| A move that is stuck for an hour shuns healthy spares; a random run of `recover` hung once | The first was right, and is mended. Several ways for `recover` to hang were mended, and 200 random runs have not hung since. | [shunned spares](../bugs/cluster/stuck-move-shuns-spares.md), [a leaver](../bugs/recovery/d13-recover-waits-for-leaver.md) |
| A queued ZooKeeper `Connect` lands late; one storm of 4,000 sessions expired 2,455 | The first was shown, and mended. A like storm expired no session until its client was starved. | [the late Connect](../bugs/databases/late-connect.md), [the storm](#the-storm) |
| A node's memory rose in a soak; splits were not soaked | It rises, and then stays level. No leak showed in 45 minutes with seven splits. | [the soak](#the-soak) |
| `mayhem` once had a replica behind 40 s after the last fault | Seen again on a starved machine, where ZooKeeper multis saturate apply. **It is open.** | [catching up](../bugs/overload/d2-catch-up-at-saturation.md) |
| 25 of the audit's scenarios have no least number of rounds | Right, and mended. Each now goes on until it has had a round for each story that it tells in turn, and two at least, or the audit is incomplete. `drains`, `split-move` and `growth` were run so with `-seconds 1`, at a load average of 200 to 290, and held. The other 22 were not run again for this. Checked by reading, by a reviewer who did not write it: each number covers the cases that its scenario takes in turn, and no check, fault or wait for service changed. But the limit on a whole scenario is 30 s longer for each such round, as it already was for the other seven. Cases that are drawn at random may still be missed. | [the audit](../../testing/audit/README.md) |
| The table frontend's cache of names, if `recover` gave an ID out again | An ID could be given out again, in one case, which was mended. The cache cannot name a wrong table: what it finds by the name must have the ID that was asked for. | [recover on an old map](../bugs/recovery/a7-recover-on-an-old-map.md) |

From the known limits: a flood's own connections that hold over 64 KB did wait, and that was [mended](../bugs/overload/overdrawn-clients-busy-connections.md).

## The storm
The first storm left no script, so this is a new one. 4,000 sessions, each with an ephemeral node, connected at once to five nodes. Then the
sequencer was killed, two nodes were killed, the sequencer was paused, all were killed, and all were restarted in turn. Last, as a control, the
client itself was stopped for about a timeout. Each row is one run, on 20 cores that other work shared.

| timeout | load average | moves to a new connection | expired by the faults | expired once the client was stopped |
| --- | --- | --- | --- | --- |
| 10 s | 50 to 340 | 18,232 | 0 | 300, by a stop of 9.2 s |
| 4 s | 150 to 290 | 24,668 | 0 | 1,226, by a stop of 4.1 s |

So a starved client is enough to explain the 2,455. That it was the cause then cannot be shown any more.

## The soak
Five nodes with `threads = 2` took about 70 writes a second for 45 minutes, at a load average of 150 to 600, and fewer at its peaks. The writes went to a
table with an index, a feed and times to live, to ZooKeeper sessions that came and went, and to etcd keys with leases. Each had watchers, and the
live data did not grow. Seven splits came in the first 15 minutes. No connection broke, and the replicas agreed at the end.

| a node's resident memory in MB: least, mean and most | minutes 18 to 26 | 27 to 35 | 36 to 45 |
| --- | --- | --- | --- |
| `store_memory_mib = 32` | 286, 348, 417 | 326, 356, 394 | 294, 338, 374 |
| the default of 2048 | 415, 483, 576 | 433, 504, 582 | 447, 489, 538 |

Each began at 50 MB. Open files stayed at about 125. Three more nodes, with one shard, 32 MiB, no huge pages and an allocator that kept nothing free, took
four times that rate. They had 140 MB after 6 to 9 minutes, and then means of 159, 162 and 163 in minutes 18 to 35, over 300,000 writes.

The rise was not traced. It fits the caches filling, [huge pages](../../stratum/node/src/huge_pages.rs) and each shard's own buffers. These runs
could not show a leak of a megabyte in a few minutes.

## The known limits
Each entry of [the list](../../docs/limits.md), judged by reading.

| entries | what they are |
| --- | --- |
| The first node of a grown cluster on a wrong folder | What is left of it is a [limit of any system](../../docs/guarantees.md#what-no-system-can-do). `grown_first_node_loses_its_whole_machine` checks both sides of that limit. |
| An old MetaStore can serve again | It was a bug that lost data, with five known issues. All five were ended by [one life for each voter](../decisions/log/a-voter-is-one-life.md). |
| One recovery can undo a later one, or the old store if it is cut short; `recover` loses more than it must, or leaves a child empty; a backup that was begun by wrong clocks; a copy short in an upgrade; seeks among long keys | **Bugs** that were listed later, each with a known issue. |
| A replica stops when its store cannot be flushed | **A bug** where that takes a shard's reads down, with a known issue: `all_disks_full_no_reads`. |
| Floods to many logs or shards hold others up | **A bug** where that lasts seconds, with a known issue: `long_writes_to_many_shards`. What is left of [the floods to bare logs](../bugs/overload/floods-to-many-logs.md) is under a second, and has none. |
| A paused node is noticed later in an overload; a table client turns slowly | By design: [the price](../bugs/overload/d1-collapse-after-a-cut.md) of an overload that ends. That [a few slow peers](../bugs/overload/few-slow-peers-pass-for-an-overload.md) passed for one was not, and is mended. |
| A client makes a node grow past its budget; deleted rows, timers, a connection's fixed cost and some work are in no budget or share | Each was [scaled up](costly-inputs.md#the-last-search), and none ended a node. Three held a bystander up for over 2 s. [One is mended](../bugs/overload/small-rows-outran-the-drain.md), and two are **bugs** with known issues: `index_among_deleted_rows` and `a_timer_does_not_wait_for_a_crowd_that_was_due_just_before`. The rest stayed under a second, and have a quota or a budget of their own. |
| A thousand nodes on one machine; a store that takes over an hour to copy; a log of thousands of segments; the size of a bare log's entry; dense node IDs | Limits of size, by design or as measured. The log and the entry are refused beforehand. |
| A row that is read twice; a log server's open files; 1.25 times `store_memory_mib`; a client over its budget is not read; a refusal 1.5 s later | Costs, by design, and bounded. |
| Wall clocks that were ahead; a fencing lock is kept; a refusal for want of space is about that try; a parent's old rows after `recover` | By design. The other choice would take time back, let an old holder write, claim what no node knows, or delete a last copy. |
| A sequencer that loses large packets; no expiry while commits take over 5 s | What the fixes of [D3](../bugs/log/d3-sequencer-loses-large-packets.md#cost) and [D4](../bugs/replica/d4-no-expiry-on-a-very-slow-log.md#cost) leave. **Bugs**, with known issues: `wrong_mtu_stalls_shard` and `slow_commits_stop_expiry`. |
| A stack overflow in apply ends the node | **A bug** that cannot be caught, with a known issue: `a_stack_overflow_halts_only_its_shard`. |
| A hung disk is found only by using it; a slow node is never replaced | By design: they cannot be told from a sound node. |
| Tables share the disks; the controller evens out only replicas; an early table stays on the home shard; a log server waits for its shard's split; backups are whole copies | Features that were not built. None loses data or gives a wrong answer. |
| No real upgrade in `make test`; the simulation of backups has only tables; no test against Amazon's S3 | Gaps in the tests, and no known bug. |

## What the promises admit elsewhere
These are in the guarantees' own text, or in a fix's cost. Each breaks a row of [the frozen list](../runs/promises-at-a142a9c6.md), and so has a known issue and a test that is expected to fail.
No fix was tried: each is the price of avoiding a wrong answer or a worse stall, and its file says why.

| what | breaks |
| --- | --- |
| Two disks go back, and both machines reboot ([A6](../bugs/log/a6-known-rollbacks.md)) | R2, G16 |
| Two new replicas with wall clocks that disagree take no writes ([A9](../bugs/replica/a9-two-wall-clocks.md#cost)) | G15 |
| An upgrade ends old cursors ([B5](../bugs/databases/b5-cursors-from-before-an-upgrade.md#cost)) and sessions ([C2](../bugs/security/c2-sessions-from-before-an-upgrade.md#cost)) | T11, G13 |
| `GetBounds` needs the MetaStore ([B7](../bugs/log/b7-stale-bounds.md#cost)) | F3 |
| Full disks refuse a delete under a new lock ([C7](../bugs/replica/c7-fences-fill-disks.md#cost)) | F10 |

These still have no such test: the minute that a thousand nodes on one machine take to get over a flood, a store that takes over an hour to copy,
and the waits of [promise 5](../../docs/guarantees.md#5-without-a-majority-writes-are-refused-and-nothing-acknowledged-is-lost) for a fourth node after a reboot or beside a leader of e51ed8b.

## Admitted, with no test
The files of the fixes after 0554a2cf admit these. None has a test that is expected to fail. Only those marked *seen* were ever run into.

The rows on `recover` that were closed are in [the decision to plan it](../decisions/cluster/recover-plans-and-applies.md#the-suspicions).

**They could lose data, or give a wrong answer**

None is open: [all are closed](#admitted-and-closed-since).

**They cost time, room, or moments of a backup**

| what | it takes |
| --- | --- |
| [`recover` finds no MetaStore](../bugs/recovery/recover-on-a-node-that-knew-nobody.md#what-is-left) | It is given to an empty node that was no member, and whose seeds are empty too. |
| [`recover` fails](attacking-the-meta-store.md#what-recover-lost) (*seen*) | Six or more of seven disks are wiped. Or a store is still open, and then a repeat succeeds. |
| [`recover` blames a full disk that has room again](attacking-ordinary-recoveries.md#after-the-mends) | That replica's next copy is slow. Only the words are wrong. |
| [A node raises its alarm during a recovery](../bugs/recovery/recover-counted-a-lost-server.md#attacked) (*seen*, on 4 of 560 seeds) | In the two that were read, a local log, of which that node knew more entries than the seal kept. |
| [A copy of the head stays in the archive](../bugs/backup/late-writes-to-the-archive.md#attacked) | Its write failed, and landed all the same. It goes when a snapshot first expires. |
| [Small commands among long keys are slow](../bugs/databases/long-keys-after-an-upgrade.md#what-is-left) (*seen*) | A store of e51ed8b that is not rewritten yet. It is not rewritten if its index fits in the cache but not beside others, nor before a restart if it came as a snapshot. |
| [Many small Txns halt the home shard for tens of seconds](../bugs/databases/ranges-among-long-keys.md#what-is-left) | About eight times as many long keys as the known issue's script writes. |
| [Some rows of a multi are not read ahead](../bugs/databases/ranges-among-long-keys.md#what-is-left) | Many long paths. And large nodes, a parent with a long ACL, TTL nodes or sequential ones. |
| [A replica stops for a whole drain](../bugs/overload/small-rows-outran-the-drain.md#what-is-left) (*seen*) | Its disk stalls for many seconds. The others go on. |
| [A shard on etcd takes seconds for each write](five-failures-under-overload.md) (*seen*) | Each of etcd's syncs takes 50 ms more. |
| [New calls wait behind replies that nobody awaits](../bugs/clients/replies-that-nobody-awaited.md#what-is-left) | A program of your own uses `Pipeline`, gives up on calls, and keeps its stream. |

Four slow spells were put down to a starved machine, and that was not shown: [two failed checks](five-failures-under-overload.md), [a stall in an upgrade with TLS](two-stalls.md#an-upgrade-with-tls), and
[a status that missed nodes](last-search-of-operations.md#run).

## Found by reading, while mending the cases from the field
None has a script, and none is mended.

| what | it takes |
| --- | --- |
| The warning of too little room for connections ignores gRPC clients | Many etcd or table connections, which a failure would also move to the surviving nodes. |
| A snapshot begins again | S3 is out for over three minutes while it is shipped. |

## Admitted, and closed since

| what | it took |
| --- | --- |
| [The MetaStore loses a write](../bugs/meta-store/a6-metastore-majority-went-back.md#one-goes-back-while-another-is-rejoining) | One member goes back and rejoins within the one round in which another lowers its floor. **Gone** with [one life for each voter](../decisions/log/a-voter-is-one-life.md): there are no floors, and a member that goes back never votes under its old ID. `two_disks_that_go_back_unnoticed_lose_no_write` is the harder case. |
| [Former members elect an old log](../bugs/meta-store/former-members-elected-an-old-log.md#what-is-left) | They run an older build. **Gone** once they are upgraded, since a member's first start ends its old ID. |
| [An old core goes on](../bugs/meta-store/old-core-on-a-running-machine.md#what-is-left) with no reboot | Its last member ran an older build. **Gone** in the same way, and quorums are no longer narrowed. |
| [A member of a lost history does not stop](../bugs/meta-store/member-of-a-lost-history.md#what-is-left) | More rollbacks than are tolerated. And it has no snapshot of that history, or the leader's has passed it, or one member led both histories in one term. **Ended:** [shown, and now refused](../decisions/cluster/histories-that-diverge.md). |
| [A third recovery goes on from a store of the first](../bugs/recovery/third-recovery-chose-the-first.md#what-is-left), in silence | A second recovery that knew nothing of the first, and a store of the first on a node that can still connect. And no sound store of the second runs, or the first history had more recoveries and the second's stores are behind the trim point. **Ended:** [shown, and now refused](../decisions/cluster/histories-that-diverge.md). |
| [A third recovery passes over the second's store](../bugs/recovery/third-recovery-chose-the-first.md#what-is-left), with a caveat | Such a second recovery, and a third that is given among the first's nodes, to one of which a store of the second was copied. **Ended:** [shown, and now refused](../decisions/cluster/histories-that-diverge.md). |
| [Two recoveries give out the same IDs](../bugs/recovery/two-recoveries-one-id.md#what-is-left) | Such a second recovery. And a chance of 2 in 100,000 for a hundred shards in each, or an older build. **Ended:** [shown, and now refused](../decisions/cluster/histories-that-diverge.md). |
| [A restore mixes two histories](../bugs/backup/note-of-a-lost-history.md#what-is-left) | A shard went back and was trimmed at the archive's very end, with the checksum layer off in both histories. And a replica of the lost one returns among new replicas or those of e51ed8b, or before the others have opened their stores, or three return. **Ended** by [marks](../decisions/cluster/marks-in-backups.md): there are no notes. |
| [A restore lacks writes from before its moment](../bugs/backup/shipment-by-a-wrong-clock.md#attacked) | A shipment by clocks that were ahead. And the error is under a minute, or no later shipment has shown it, or an older build restores. **A stated limit:** a moment is only as exact as [the shard's clock](../../docs/backup.md#what-is-consistent). |
| [An idle shard's backup gets a hole](../bugs/backup/note-of-a-lost-history.md#where-nothing-told-the-histories-apart) | Too few replicas have the note, as when two are down and a third has just lost its disk, or when [too few newcomers get an answer](../bugs/backup/backup-hole-after-a-move.md#cost). **Ended** by [marks](../decisions/cluster/marks-in-backups.md): the leader asks no other replica. |
| [A backup's last idle moments are refused](../bugs/backup/late-writes-to-the-archive.md#the-head) | A former leader's write lands late, and an older build ships or restores. **Ended:** that build is e51ed8b, which no longer runs beside this one. |
| [`recover` goes on from a store with wrong rows](../bugs/recovery/recover-passed-over-a-silent-store.md#what-is-left) | Nothing has noticed them, and the store is alone at its position, or it or its rivals are behind the trim point or in a segment whose headers are lost. **Ended** for stores that cannot play, which are now [read and compared](../decisions/cluster/recover-gives-up-only-what-is-named.md). A row that was wrong before its checksum, in the only store at its position, is a stated limit. |
| [`recover` takes a damaged store for sound](../bugs/recovery/recover-missed-a-restart.md#what-is-left) | It is tried again, and then starts over once more within a round trip. **Ended:** [one answer has both, and the adoption checks again](../decisions/cluster/recover-gives-up-only-what-is-named.md). |
| [`recover` leaves out what only an absent node holds](../bugs/recovery/recover-took-a-starting-node-for-empty.md#what-is-left), with a caveat | It is down during the search, while most of the log's servers run. **Ended** for a node that goes down after the command has begun. One that was down before is [the loss that the operator accepts, and is named before and after](../decisions/cluster/recover-gives-up-only-what-is-named.md). |
| [A damaged store's later entries are given up](../bugs/recovery/recover-chose-an-emptied-node.md#what-is-left) (*seen*) | It is further than a log that was never trimmed. `recover` names it, and cannot go on from it. **Ended:** [`--from` goes on from it](../decisions/cluster/recover-gives-up-only-what-is-named.md). |
