# The simulated operator could not choose between two histories

*2027-01-08.* Seed 550000114 of `disasters` failed at 151918b8, since `recover` kept asking for `--from`. We had listed that as a needless refusal,
and advised naming the further store. **Both were wrong.**

The one node that still had stores was paused. A second `recover` went on without it, and gave a shard an empty store in a new era, which knew nothing
of the paused node's. When both ran again, the further store was the empty one. The refusal is [what was decided](../decisions/cluster/histories-that-diverge.md),
and [scripted scenes demand it](diverged-histories.md).

So the check was wrong: its operator only ever repeated the command. It now gives `--from`, but only after that refusal, and only if one of the stores
named is on a node that was paused in this disaster. It names the other. The number of attempts and every check of rows are as before, and any other refusal still fails the seed.
With that alone the seed has the same trace up to the choice, and passes. The test that pinned it is gone.
