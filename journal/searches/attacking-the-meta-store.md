# Random scenes against the MetaStore and the log

A reviewer who had written none of the latest changes to them ran these shortly before a release. The scenes were temporary, and are not in the repository.

## In the simulation
The usual faults pass within seconds, and seldom line up. These stayed in place, and were aimed: members were sealed out, the sides were swapped in mid-change, and a disk that went back was left with those who knew least.
They mixed kills, reboots, moves between machines, cuts, empty, late, old and foreign disks, failed syncs, changes of members, growth from one node and `recover`, with the simulation's own load, operators and checkers.

| system | seeds | bugs that were planted, and how many seeds caught each |
| --- | ---: | --- |
| the MetaStore, on 3 to 9 nodes | 1,000 | of 100: tokens not compared (19), a narrowing that counts before it is settled (1), a poller that gives up the core (4), no members file (8) |
| the log with it | 300 | of 50: no extra witness for a restart (6), every restart taken for intact (5) |
| whole nodes, with splits and moves | 280 | no extra witness for a restart, on the fifteenth seed |

No seed lost a write or gave a wrong answer. The last 500 ran with the fixes below, and with most of the session's others. About a fifth ended in a wait after lost disks, and so had no last reading.
A run of whole nodes also ended if `recover` failed or warned, as 18 of 58 did. Those are [below](#why-recover-failed). A first version with no aim caught one planted bug of seven, and is not counted.

## Why `recover` failed
The words of those 18 were not kept, so the scenes were run again, with up to three attempts. That build also had [a mend that was left out](../bugs/meta-store/former-members-elected-an-old-log.md#a-mend-that-was-built-and-left-out). No `recover` warned or hung.

| scenes | seeds | with a `recover` | it failed on |
| --- | ---: | ---: | --- |
| as before: a disaster takes only the MetaStore's files | 140 | 78 | none |
| the same, and `recover` is also given in the midst of faults | 80 | 47 | one where [a split began meanwhile](../bugs/recovery/split-during-recovery.md#attacked), which is mended; one where all five members had lost their files, which needs a backup |
| a disaster takes whole disks | 100 | 54 | two where [an empty node knew nobody](../bugs/recovery/recover-on-a-node-that-knew-nobody.md), which is mended |

In the last row 19 seeds missed acknowledged writes, each after a `recover`, which accepts a loss. The checkers know nothing of that, so it was looked into apart.

## What `recover` lost
The scenes that take whole disks were run again on a later build, with an oracle. So these are not the same 19 runs. After each `recover` it listed the acknowledged writes that were missing, and searched every node's raw files
and open stores for them, as they were when the faults stopped and when `recover` began. As a control, it searched for some that were kept. The run then went on, with only those writes excused.

Of 500 seeds, 252 had a `recover`, and 90 missed writes:

| seeds | where the missing writes were | verdict |
| ---: | --- | --- |
| 63 | on no node | The loss that was accepted. |
| 16 | in a log, but written there only after the faults had stopped | The same. In the four that were read, they were first tries that a paused sequencer had stored too late, and never committed. |
| 4 | in log files, but trimmed there, or after entries that no node had | The same, since a shard loses the whole end of its log. |
| 1 | in two nodes' logs, and acknowledged as those were killed | Not settled. Its two writes took as long as two tries, so those copies were probably tries at the wrong half of a split. |
| 5 | in the parent's store, while nothing was left of the child | **A bug**, which was silent: [the child came back empty](../bugs/recovery/lost-child-came-back-empty.md). |
| 1 | in a log, just after its node's store, but below the chain's trim point | **A bug**: [trimmed entries are left out](../bugs/recovery/recover-skips-trimmed-entries.md). |

Three seeds got [the warning that a segment cannot be placed](../bugs/recovery/recover-loses-a-moved-log.md#what-is-left). No write was lost later, apart from a `recover`.
Four runs ended early at the check of the rows that nobody touches: three had an empty shard, and in one a parent had kept its child's old rows.
In two, `recover` failed three times, after six or more of the seven disks were wiped. In one it failed once, on a store that was still open, and then succeeded.
The oracle follows only the table's writes, and not the namespace's or etcd's.

## On real processes
Five or six nodes, of which up to three ran e51ed8b, took much the same faults under writes, new tables, splits and moves. With `rollbacks_tolerated = 0` the checks found lost tables in the first run.
Otherwise no read was wrong in seven runs of 100 to 330 s. Four ended with every acknowledged write read back. The other three ended unhealthy after `recover`, and were not read back:

- In two, the replicas of e51ed8b stopped at [a field that a recovery writes](../bugs/recovery/etcd-watch-crossed-a-loss.md#cost), and `recover` had not ended after 120 s. It now [refuses to begin beside them](../bugs/recovery/recover-beside-an-earlier-build.md).
- In one, [a split began meanwhile](../bugs/recovery/split-during-recovery.md).

## What reading found
The three ways to lose a write were all found by reading, and no random scene had shown them: [an old core](../bugs/meta-store/old-core-on-a-running-machine.md), [former members](../bugs/meta-store/former-members-elected-an-old-log.md), and
[a second recovery](../bugs/meta-store/second-recovery-undone.md).
