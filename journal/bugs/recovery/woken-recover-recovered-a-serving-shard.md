# A `recover` that woke from a pause recovered a shard that served again

Found by an independent tester (a model).

## How it showed
`woken_recover_recovers_serving_shard`, which is its test. A node freezes while its `recover` probes, and a second command succeeds. The first then wakes: revisions leap, and cursors are void.

## Cause
An attempt finds its losses before it announces itself. So the earlier counted as the later, with probes from before the pause.

## Fix
Once it has announced itself, it probes again each shard that was sealed, or whose recovery began or ended, since it first looked. A later pause ends it as before.
To announce first was not taken: a command that finds nothing to do would end a running one, and the MetaStore may be down.

## Cost
One more probe of a shard that has changed and is still down.
