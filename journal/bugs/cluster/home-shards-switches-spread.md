# A layer that was off on the home shard alone was off on every new shard

Found by the customer's list: `layer_of_one_shard_spreads_to_new_ones`, which is its test.

## Cause
A backup lacks the map's record of switches. So that a restored cluster would keep them, a new shard took the home shard's wherever the record was silent. But it is silent of every layer that was never switched everywhere.

## Fix
A restore records the layers that are off on all of its shards, and a new shard goes by the record alone. To make a table no longer needs the home shard to serve.

## What is left
In the backup of a cluster with one shard, a switch of that shard cannot be told from a switch of all. A cluster that an earlier release restored has no record, so its new shards have every layer on.
