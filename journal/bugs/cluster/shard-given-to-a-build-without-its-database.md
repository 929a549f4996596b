# A shard was given to a node whose build lacked its database

It was on the customer's list, and had been found by reading.

## How it showed
In a cluster of different builds, a move, a drain or a repair could give a shard to a node without one of its databases. That replica stopped.

## Cause
A database's first command waits until all replicas have it, but nothing looked at the builds of later ones.

## Fix
A node is barred from a shard if it lacks a database that all of that shard's replicas have. The controller passes it over, as it does a full disk. `shard move`, `shard replicas` and `node drain` are refused, and name the node to upgrade.

## Cost
The map does not say whether a database is in use, so an unused one bars a node too. A repair waits if only such nodes are free.
A shard one of whose replicas has gone back to a build without the database bars nobody.

## Test
`a_shard_is_not_moved_to_a_node_whose_build_lacks_its_database`, on seven real nodes.
