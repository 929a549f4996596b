# A layer counted transactions that had failed

Found by an independent tester (a model). Tested by `layer_counts_transactions_that_failed`.

`apply_if` showed a Prepare's trial as a write, and no layer saw the Finish. So the example's quota was used up by transactions that wrote nothing.

`Effect::is_trial` now marks a trial. `Entry::review` keeps the layer's header in the intent, and a commit passes through the layer again, which can no longer object. Both need format 9.

To take back a layer's own writes after a trial would have mended layers with no change to them. It was not built, since a layer that keeps its rows in memory too would then differ from its store.
So a layer that still called `apply_if` counted as before, with no sign of it.

A second try was to show such a layer each trial as a failure, and to pass the commit through it as `review` does. But a layer of 0.8.0 may refuse a command by itself, or hold a lock while it passes one on, and either would stop the shard at a commit.
No layer can be made right without its author. So `apply_if` is deleted: such a layer no longer compiles, and the changelog has the step. One that only objects must make that change too, and gains nothing by it.

Cost: a header in each such intent. Parts are checked against what has committed, so those under way can together pass a quota.
