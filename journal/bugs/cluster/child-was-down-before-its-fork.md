# A split's child counted as down before its fork

Found by the customer's list. While a split waited for a stand-in, status said DOWN and every replica's node failed `/healthz`, though no client was refused.

## Cause
The child is on the map before the fork gives it a store.

## Fix, in part
`/healthz` leaves out a child that no dataset names yet. The map hears of a fork late, so it counts the child as soon as a replica of it plays.

## What was undone
In d084a146 status left that child out too. CI then found that `recover` no longer brought back the child of a half-made split, most likely since it goes by status.
We first took that for a fault of the test's scene, and changed its wait in b358bfb9. The next assertion failed, so the test is as it was, and status lists the child again. A right fix must list it without calling it DOWN.

## Test
`split_makes_status_down_and_nodes_unhealthy` is still expected to fail.
