# A script of 1,300 restores, which now runs to its end

`instance_restores_use_up_the_tokens` restores and drops an instance until that is refused, or 1,300 times. The whole cluster must then still be restorable.
It was quick only because of the known issue `instance_restores_run_out`, which refused about the seventh. [With that mended](../decisions/cluster/restoring-one-table.md#instances) it does all 1,300,
and each drop waits for a restore point. So it was stopped at the runner's 300 s.

The script is unchanged. It has moved to the long suite, where it may take 2,400 s.

In CI, `instance_restores_run_out` takes its place. It begins at the same floor, demands that eleven restores are all taken, and now also restores the whole cluster to a point from before them.
Five steps of 10<sup>12</sup> would have the rest refused, so it fails if restores use up tokens again. No test in CI reaches that refusal any more.

## Checked independently
A model that wrote neither script compared them. The new one is stricter than it was, and the long one is unchanged.
Neither now reaches the refusal, so no test shows that a cluster at that limit can still be restored.
