# `recover` counted a lost server as a witness, because a segment had left it out

## How it showed
By reading, while [a store's time](bug-new-recover-loses-a-moved-log.md#a-stores-time) was put back, and then in the simulation. The map's last segment had left out two servers that were down. They returned, and a seal that no map
had repaired the segment's only entry there. Those two, and the one that had had it, lost their disks. `recover` was sure that the segment was empty, moved the later entries down, and said nothing.

## Cause
A server that a segment leaves out takes no appends, so a seal counts it as a witness without asking it. `recover` did the same. But it must find what an earlier seal kept, and any server may take a repair.
That is the cause of [another bug](bug-new-recover-missed-a-repair-elsewhere.md) too.

## Fix
Such a server counts only as any other does: if it has records of the segment, or its fingerprint. The lost entry cannot be brought back, but `recover` now says that it is not sure.

## Tests
`recover_does_not_take_a_lost_server_for_empty_because_it_was_left_out` failed without the fix on each of 32 seeds, and passes on those.

## Cost
A server that was left out and stays dead is no longer the fourth witness beside [three that are not believed](bug-new-recover-loses-a-moved-log.md#three-of-five). Unless a fingerprint shows the end, a shard then loses
its later unflushed writes, and `recover` says so.

## Attacked
By no other helper.
