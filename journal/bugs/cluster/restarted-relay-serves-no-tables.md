# A node that restarts while the MetaStore is down forwarded no table calls

It was left by [the fix for relays](restarted-relay-needed-the-meta-store.md), whose author noted it. `restarted_relay_serves_no_tables` shows it.
The node answered nothing wrongly.

## Cause
A relay passes on bytes, and the replica's frontend checks the client's rights. A table call is checked by the node that takes it, which needs the grants and the tables. Both come only from the MetaStore.

## What was weighed
At first nothing was built.
- *Borrow the tables and the grants from another node.* That node may have missed a revocation which this one had heard of, so a restart could give a right back.
- *Borrow only the tables.* That helps only a cluster without TLS.
- *Relay table connections too.* That is sound, but needs tunnels for the table and HTTP ports, which are tied to no shard. We took it for the fix to try.

## Fix
Gateways have since had to borrow the grants, and wait out any confirmation that the node's last process may have given. That answers the first objection.
So from format 8 the node also borrows the datasets, their shards and their chains, in pages of 256 KB, and once from each lender.
A borrowed map is no worse than that of a node that is cut off: a shard checks the dataset, its settings and the place of every call. The node opens no store by it, and still fails `/healthz`.

A table that the lenders have not heard of is refused as unavailable, and not as missing, since only the MetaStore can say that.
