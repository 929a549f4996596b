# Tokens leap to a floor that follows the clock

## The problem
Zxids, revisions and rows' versions are counters in a store, and applications fence with them. `recover` made them leap to the log's new position. A second recovery that
knew nothing of the first [could leap less far](../../bugs/recovery/store-of-an-earlier-recovery.md): 1 in 29 for each day between them, and always if the first history had two recoveries.
A restore did not leap at all, so it gave out every token from after its moment again.

## Options
They were settled by argument and arithmetic. None was timed, since a floor is chosen once for each disaster.

| floor | verdict |
| --- | --- |
| the log's position, with a gap that never starts over | Tried earlier. It takes a parent past its child's log. Tokens must not depend on positions. |
| the highest token in the backup, plus a step | The writes after the last shipment are unknown, and two restores of one backup get the same floor. |
| the time in microseconds | It needs no trace of the past, but falls with a clock that is behind. |
| the greater of that time and the last floor plus 10<sup>12</sup> | The first design. It has a hole, below. |
| the same, plus half the time since the last floor | Chosen. |

**The hole.** For 11.6 days after a floor, the step is above the clock, and so the next floor is a constant. Restore a cluster, back it up, and restore that backup twice in the same week, as after
choosing a wrong moment: both get the same floor, and the second repeats the tokens of the first. Adding the whole elapsed time mends that, but then the floors stay ahead of the clock for good, and a
recovery that has lost all trace of them would always fall short. With half, the later of two siblings is higher by 500,000 a second, and the clock catches up with each step in 23 days.

**One floor for the cluster**, and not one for each shard. A lost child has no register of its own, and a step for each of 400 shards would use a twentieth of the room below 2<sup>53</sup>.
It is kept in a register, in each store that leapt, and in a backup's copies of the map. A restore takes the highest of all copies, since its moment may be from before a recovery.
A shard still leaps to its position if that is higher, which covers the recoveries of earlier releases.

**`--floor` stops at 8 × 10<sup>15</sup>**, and not at 2<sup>53</sup>. At that limit the very next token would be inexact in JSON, and every later recovery would be refused.

## What a restore's leap broke
Both were found by reading, before the first run.
- A restore leaves out a table that was made after its moment only if no shard has written to it, and it asked whether the last version was zero. After the leap it never is. A table's head now keeps the version that it began at.
- The leap made every earlier etcd revision count as compacted, so a restored backup would have lost its history. Each leap now has a row, and only the revisions that it passed over are refused.
  A watch from before a leap is still refused, since [its client may have seen lost writes](../../bugs/recovery/etcd-watch-crossed-a-loss.md).

## A leap at the first write was rejected
`old_data_opens` expected a restored store to show the revision of its moment, and failed. To leap only at the first write would have passed it unchanged. But the revision in the header of a *read* is a token too.
By its source, the Go client's `Mutex.Lock` writes nothing if the session's key exists, and `Mutex.Header` then gives that revision. Say A holds a lock at revision 13, releases it, and B fences with 20.
After a restore to 13, A's session and key are back, and its next `Lock` would give it the token 13, after 20. Any linearizable read would show the revision going back too.
So the leap is immediate, and [the check changed](../../replaced-checks/tokens-and-marks-in-backups.md).

## Tests
`a_restore_gives_out_no_token_again_however_often_it_is_repeated` uses real processes and all three databases. `a_later_recovery_leaps_past_an_earlier_one_that_it_knew_nothing_of` now compares versions.

## What is left
Only a clock can order events that no survivor saw. Tokens can fall after wrong clocks, or if a recovery misses two or more recent ones: each one beyond the first puts the floor 12 days ahead of the clock.
An attempt that was cut short counts as one. `--floor` is for those cases.

## Since
The step is now [taken only when the clock cannot do](../../bugs/recovery/tokens-fell-after-two-missed-recoveries.md), so missed recoveries no longer matter.
