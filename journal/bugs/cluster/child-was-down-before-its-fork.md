# A split's child counted as down before its fork

Found by the customer's list. While a split waited for a stand-in, status said DOWN and every replica's node failed `/healthz`, though no client was refused.

## Cause
The child is on the map before the fork gives it a store.

## Fix
Status, `/healthz` and the count of shards leave out a child that no dataset names yet. The map hears of a fork late, so status and `/healthz` count it as soon as a replica of it plays.

## Test
`split_makes_status_down_and_nodes_unhealthy`.
