# `recover` left out writes in silence, beside servers of e51ed8b

## How it showed
On ten real processes, in a check of mixed builds. The members missed a seal, and no node had a saved map. `recover` ran on this build, and the shard's five servers on e51ed8b. 96 of 106 acknowledged rows were gone,
and the command gave no warning.

## Cause
A node of e51ed8b [cannot list its segments](bug-new-recover-loses-a-moved-log.md#cost), and was passed over like one that has none. So was one that answered too late.

## Fix
The command names those nodes, and says what may be left out. **The rows are still lost**, as they are with e51ed8b's own `recover`. Only a newer build on those nodes can find them.

It could refuse to go on instead. That was not done: it would keep a whole cluster down until its upgrade is finished, for a seal that most likely was not missed.

## Tests
`recover_names_the_nodes_that_do_not_list_their_segments` failed without the fix on each of 32 seeds, and passes on those.
`recover_finds_the_unflushed_rows_on_servers_of_an_old_build` is the same scene, but demands the rows too. It fails on each of eight seeds, and is expected to.

## Cost
In a cluster of mixed builds, a `recover` that rebuilds the MetaStore gives that warning even if nothing is left out.

## Attacked
By a helper who wrote none of it. **Broken, and mended:** servers that were down or paused were still passed over, and [a repeat did not look again](bug-new-recover-looked-only-once.md).
On ten real processes, with the five servers on e51ed8b, the command named them. Their stores were this build's, so it then failed on those, and the loss was not seen again.
