# A former leader took moments out of a backup

## How it showed
The simulation `backups` found a moment that `backup wait` could have printed, and that the note of a later split then refused. The other two were found by reading, and then run.
- A shard's former leader notes a split too, with the time of its own last look. The earliest note counted.
- The home shard's leader was paused after it had listed the map's copies. It woke, and wrote over its successor's copy. If a split had come between, the moments since were refused.
- Its write of a copy landed late, and took back the time for which its successor had seen that map hold.

## Cause
Nobody is fenced, since an object's name decides its contents. That is not so for the map's copies, and a split's note has the writer's own time in its name.

## Fix
Every note of a split is true, so the latest counts. A node looks whether it still leads just before it writes a copy. And a new leader leaves the last copy and the next number to its
predecessor: it writes two copies, and goes on with the second.

## Tests
`a_former_leaders_note_of_a_split_refuses_no_more_moments`, `a_former_leader_replaces_no_copy_of_the_map` and `a_former_leaders_copy_of_the_map_may_land_late` fail without the fix.

## Cost
Two more copies of the map whenever the home shard's leader or the plan changes. No format changed.

## What is left
A shard's `head` has one name, so a write that lands late sets it back. The next round mends that. If there is none, since the cluster is lost or the backup is stopped or gets a hole just then, the idle moments
for which that write was on its way are refused. None is restored wrong. The map's way does not serve, as every build reads that one name, and a folder has no write that depends on what is there.
`a_head_that_lands_late_takes_no_moment_back` is expected to fail.

## Attacked
By a helper who wrote none of it; nothing found. **Run** on real processes: this build and 0554a2cf led in turn, both listed the same moments from the doubled copies, and both restored 13 of them rightly.
**Only read:** two nodes that both believe that they lead add copies each round, for as long as that lasts. Late writes were run only in the author's scenes.
