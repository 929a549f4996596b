# A node that restarts while the MetaStore is down forwards no table calls

**Open.** It was left by [the fix for relays](restarted-relay-needed-the-meta-store.md), whose author noted it. `restarted_relay_serves_no_tables` shows it.
The node fails `/healthz`, and answers nothing wrongly.

## Cause
A relay passes on bytes, and the replica's frontend checks the client's rights. A table call is checked by the node that takes it, which needs the grants and the tables. Both come only from the MetaStore.

## What was weighed
Nothing was built.
- *Borrow the tables and the grants from another node.* That node may have missed a revocation which this one had heard of, so a restart could give a right back.
- *Borrow only the tables.* That helps only a cluster without TLS.
- *Relay table connections too.* That is sound, but needs tunnels for the table and HTTP ports, which are tied to no shard. It is the fix to try.
