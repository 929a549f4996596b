# On a saturated shard, snapshots might never close the gap

**Found by** the customer's list: `catch_up_at_saturation`. It is the brief's third failure.

## Cause
[Rounds](../../decisions/replica/catching-up-in-rounds.md) shrink only while they outrun the writes, and the log must be played after the last. A saturated shard takes all that
a warm replica can play, so a cold one does not gain. It then fetched another snapshot, and nothing ever made the writers wait.

## Fix
A replica that is still behind 10 s after its checkpoint's files have come throttles its shard. Proposers already give a player work for 90% of its time at most. That share now
falls by five points a second, to 25% at the least, and holds until the replica has kept up for 5 s. A shard that needs less is not slowed.

A throttle lapses 3 s after the replica's last word. The replica stops after 90 s, or if it gains nothing in 10 s at the least share, and then waits four times as long.

## Options not taken
- *[Slack](d2-catch-up-at-saturation.md) again.* It had a pacer of its own that counted bytes, and halved the rate at once.
- *Throttle during the first copy too.* That copy ends whatever the load, and a large one takes hours.

## Cost
A shard whose players are the limit takes as little as 28% of its writes meanwhile, and refuses the rest as overload. There is one new message, which earlier releases ignore.
Each proposal batch reads one more deadline. Bulky and costly commands are not throttled.

## Tests
`a_shard_that_outruns_both_copy_and_player_is_throttled_until_its_replica_has_caught_up` fails without the throttle, in the simulator. The two tests after it guard its end.

That file's older tests wrote the same bytes to each row again and again. So their rounds were empty, and they could not show this bug. Each write now differs, and they still pass.

## What is left
**The gain does not show on starved cores.** The bug also stays open since a returning replica was promised not to slow its shard. These runs had three nodes on seven cores,
at a load average of over 100, with 250,000 writes of 600 B offered each second. The machine's other work decided more than the build did.

| rows | before: healthy after | after |
| --- | --- | --- |
| 400,000 | 23 s, 45 s | 32 s, 70 s |
| 700,000 | | 98 s, with no wait of 10 s |
| two million | not in 100 s, but its 22 GB filled | |

Of the 98 s, 16 passed before the transfer, 17 in the first copy, 15 in checking its files, and 24 more before the next round, probably in the donor's audit. The rounds took 21 s.
So on starved cores most of the time grows with the store, and a throttle can only lend it CPU.

## At full size
`catch_up_at_saturation` ran three times on each build, in turn, on an idle machine of 32 cores. At 19faeba8 the replica was still behind after 100 s each time. At e694e485 it caught up in 39, 32 and 36 s.
