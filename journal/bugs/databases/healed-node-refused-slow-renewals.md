# After a cut had healed, a distant node refused renewals

**Found by** an independent tester (a model). [The fix before](cut-off-nodes-held-renewals.md) had made it.

A node that is cut off gives a renewal 250 ms. It counted as cut off for 5 s after the cut, so with 280 ms of round trip it refused all renewals for that long.

A cut that lasts is found again every 250 ms. The node now counts as healed once it has not been for 500 ms. The time for which it keeps its last known rights is counted as before.

The test is `healed_node_refuses_slow_renewals`.
