# A layer counted transactions that had failed

Found by an independent tester (a model). Tested by `layer_counts_transactions_that_failed`.

`apply_if` showed a Prepare's trial as a write, and no layer saw the Finish. So the example's quota was used up by transactions that wrote nothing.

`Effect::is_trial` now marks a trial. `Entry::review` keeps the layer's header in the intent, and a commit passes through the layer again, which can no longer object. Both need format 9.

To take back a layer's own writes after a trial would have mended layers with no change to them. It was not built, since a layer that keeps its rows in memory too would then differ from its store.
So a layer that still calls `apply_if` and ignores `is_trial` counts as before.

Cost: a header in each such intent. Parts are checked against what has committed, so those under way can together pass a quota.
