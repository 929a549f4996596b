# A relay that restarted while the MetaStore was down kept its ports shut

Found by an independent tester (a model): `restarted_relay_needs_meta_store`.

## How it showed
The home shard served, and so did every relay until it was restarted. Its clients could then keep their sessions only through another node.

## Cause
A node learns the map from the MetaStore alone, and a relay needs to know the shard, its replicas and their addresses. With TLS it also waited for the grants.

## Fix
A node that has no map after 2 s borrows those few registers from its seeds and its callers. Only its gateways go by them, and the cluster's format, which only rises.
A relay that does not know the grants passes a client on without them. The frontend checks its rights in any case.

## Options not taken
- *Feed the node's watches from other nodes.* Tables would be served too. But a node would then open and discard stores, and give rights, on the word of one that may long have been cut off.
- *Use the saved map.* A node with no shard saves none.

## Cost
One new message. Until it knows the grants, a relay does not hold a client without rights to 64 connections; the frontend does. It fails `/healthz`, and serves no tables.
If all its first seeds are down and no node calls it, its ports stay shut. [That was mended later](restarted-relay-found-no-lender.md).

## Test
The script, which now uses TLS and a client other than root.
