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
All of this is only read. Still empty the nodes that a second recovery left out before you start them.
- It is a matter of odds, and no proof. The old store must not stand among the entries that the new log keeps when it returns. With a million of those, and unrelated clocks, that is 4 in a million.
- The later recovery must be given on this build.
- Shards that were made after each recovery may share an ID, and begin at the same position. No gap parts those. Their log files and the checksum layer are all that stops such a store.

## Attacked
By no other helper.
