# A store of an earlier recovery played on after a later one

## How it showed
On five real processes, in the attack on [a second recovery](bug-new-second-recovery-undone.md) that knew nothing of the first. A node of the first returned with its store, but without its log files.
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
- Only read: it is a matter of odds, and no proof. The old store must not stand among the entries that the new log keeps when it returns. With a million of those, and unrelated clocks, that is 4 in a million.
- Only read: the later recovery must be given on this build.
- Shards that were made after each recovery may share an ID, and begin at the same position. No gap parts those. Their log files and the checksum layer are all that stops such a store.
  With no log files it gave rows that had been given up, on 16 of 16 seeds, and with them on none. `a_child_of_an_earlier_recovery_does_not_play_on_after_a_later_one` is expected to fail.
- **If the later gap is the narrower, a third `recover` goes on from the store that stopped**, since that is the furthest. All that the second history wrote is lost, though a running node has it, and nothing says so.
  That was on 16 of 16 seeds, and on none with a wider gap. If that node has kept its log files, `recover` fails instead. `a_third_recovery_does_not_go_on_from_a_store_of_the_first` is expected to fail.
  By reading, the fix moved this risk: it took a first history that was the longer, and now it takes a cycle that starts over between the two, which for each day between them is 1 in 29.

No fix was tried for the last two. They were reproduced after the round's code was frozen.

## Attacked
By a helper who wrote none of it, in the simulator only. It found the last case above, and reproduced the one before. Also run, in scenes that are not kept:
- The stores of the first recovery survive, and its members do not (8 seeds). No row was lost. With no saved map and a narrower gap, `recover` failed with "did not answer in time", and a repeat succeeded.
- A backup runs through both. With a wider gap it went on. With a narrower one it no longer offered new moments. By reading, it says that the shard has lost entries, and must be started in an empty place.
- Thirteen attempts in a row (32 seeds). No row was lost, but [an unfinished split may no longer fit](bug-new-split-during-recovery.md#what-is-left).

Only read: the two other uses of `GAP` take it as a lower bound, and zxids and revisions are far from overflowing. After a narrower gap they are below those that clients of the first history saw, and stay so.
