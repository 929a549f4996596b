# A failed join let a cluster of one grow undeclared

## How it showed
Under 97c10ed1, a `join` failed and left its name on the map. After the upgrade the cluster grew without `allow-growth`. An image of its first node then served old rows, and lost a write.

## Cause
[The check](../../decisions/log/declared-growth.md) took any second name on the map for a cluster that had grown. A starting node likewise took its own name there for leave to join.

## Fix
A cluster has grown if its MetaStore has another member. A node that holds no shard asks the only member, whether or not it is on the map.

## Tests
`failed_join_lets_one_grow_undeclared` and `node_admitted_earlier_joins_undeclared`.
