Replaced by [marks](../../decisions/log/marks.md). What is called open below was so at the time: [the known issues](../../../docs/known-issues.md) have what is open today.

# A store of an earlier recovery played on after a later one

## How it showed
On five real processes, in the attack on [a second recovery](../meta-store/second-recovery-undone.md) that knew nothing of the first. A node of the first returned with its store, but without its log files.
For 5 s it gave rows that had been given up, until the checksum layer noticed.

## Cause
Both recoveries leapt by 10<sup>12</sup> from the same place. So the old store stood inside the new log, and played on there.

## Fix
A gap is wider by 100 for each millisecond of the wall clock, which is faster than a log grows. The old store is then behind the trim point, and is replaced.
The widening starts over every 29 days, so that a gap stays below 1.25 × 10<sup>12</sup>: a child's log begins only 5 × 10<sup>12</sup> or more past its parent's.
If the later gap is the narrower, the old store is far past the log's end, and its replica stops at its first read, as before.

A chain has always held its gap as a number, so no format, message or entry changed.

## Tests
`a_store_of_an_earlier_recovery_does_not_play_on_after_a_later_one` failed without the fix. On odd seeds 28 days lie between the recoveries. The script that first showed it passes, and is gone.

## Cost
Versions, revisions and zxids leap by up to a quarter more, and no longer to a round number. A replica that stops needs its store moved away.

## What is left
Still empty the nodes that a second recovery left out before you start them.
- **It is a matter of odds, and no proof.** The old store must not stand among the entries that the new log keeps when it returns. With a million of those, and unrelated clocks, that is 4 in a million. And the later recovery must be given on this build.
  `a_store_of_an_earlier_recovery_with_the_same_gap_does_not_play_on` stops the clock for both recoveries, and is expected to fail. The store knows its era, but nothing in the log or its chain names one, and to put it there would change the protocol.
- **The later gap may be the narrower.** That takes a cycle that starts over between the two, which for each day between them is 1 in 29, or a first history with two recoveries.
  Zxids, revisions and rows' versions are then below those that clients of the first history saw. `a_later_recovery_leaps_past_an_earlier_one_that_it_knew_nothing_of` is expected to fail.
  And a backup that ran through the first offers no new moments, since its archive is ahead of the shard. `a_backup_goes_on_after_two_recoveries_that_miss_each_other` is expected to fail.

A gap that never starts over was tried for the last. That test then passed, but one such gap takes a parent past the log of its child, and three tests of unfinished splits failed on every seed.
Nor could any gap be sure. The second recovery's nodes hold the same whether the first history was recovered once or ten times, and each recovery must leap whatever the clocks say.

Tokens now have [a floor of their own](../../decisions/cluster/token-floors.md), and a backup [goes by marks](../../decisions/cluster/marks-in-backups.md), which mends both.

Two more cases were found here, and are mended: [a third recovery](third-recovery-chose-the-first.md) and [shards that shared an ID](two-recoveries-one-id.md).

## Attacked
By a reviewer who wrote none of it, in the simulator only. It found the third recovery's loss, and reproduced the shared ID. Also run, in scenes that are not kept:
- The stores of the first recovery survive, and its members do not (8 seeds). No row was lost. With no saved map and a narrower gap, `recover` failed with "did not answer in time", and a repeat succeeded. That is [mended](third-recovery-chose-the-first.md#fix).
- A backup runs through both. With a wider gap it went on. With a narrower one it no longer offered new moments. By reading, it says that the shard has lost entries, and must be started in an empty place.
- Thirteen attempts in a row (32 seeds). No row was lost, but [an unfinished split no longer fitted](split-during-recovery.md#repeated-attempts).

Only read: the two other uses of `GAP` take it as a lower bound, and zxids and revisions are far from overflowing. After a narrower gap they are below those that clients of the first history saw, and stay so.

## Since
The code that this describes was replaced when [`recover` came to plan, and then apply](../../decisions/cluster/recover-plans-and-applies.md). That entry says what is left now.
