# A node that was cut off served a removed client without limit

Found by the customer's list: `cut_off_node_keeps_grants`.

## How it showed
A minute after `access remove`, the client still made serializable reads at the node that had not confirmed it.

## Cause
The node cannot hear of the change, and etcd's serializable reads need nobody else. No other database has such reads.

## Fix
Once a node has been cut off from kv's shard for 30 s, a call by a token or with limited rights first needs a read barrier.

## What is left, and why
A part of the cluster that has a working shard and no MetaStore still goes by its old grants. It cannot tell that from a MetaStore that is down, when healthy shards are promised to serve.
Letting the whole gate lapse would also shut out monitoring, and every administrator but root, during an outage.

## Cost
Clients with names lose serializable reads 30 s into the loss of a majority.

## Tests
The script.
