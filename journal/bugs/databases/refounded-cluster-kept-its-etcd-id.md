# A cluster that was wiped and founded again kept its etcd ID

## How it showed
The revision fell from 11 to 1 under one `cluster_id`. Cilium and Calico watch that ID to learn that their history is gone.

## Cause
The ID was a hash of the cluster's name. A named instance's added its shard's number, which a new cluster gives out again too.

## Fix
A founding or a restore in format 8 sets a flag in the cluster's record before it makes a shard. With that flag the hash includes the cluster's random ID.

## Options not taken
- *Always hash the random ID.* An upgrade would change every cluster's ID, node by node, and those same clients would start over for nothing.
- *Put the flag in the founding's own registers.* The format is not known then, and a node of 97c10ed1 refuses a record with a field that it lacks.

## Test
`refounded_cluster_keeps_etcd_id`.
