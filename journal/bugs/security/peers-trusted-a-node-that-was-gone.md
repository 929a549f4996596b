# Peers did a revoked client's work for a drained or removed node

Found by an independent tester (a model), in [the fix for drained nodes](drained-node-kept-a-revoked-right.md), before its release.

## Cause
Only the node that a client calls checks its rights. A drained or removed one need not confirm a change, and may never hear of it. Every rule so far was one that this node had to follow itself.

## Fix
The rule is now with the node that does the work, which has confirmed the change. It takes nothing for clients from a removed node. From a drained one it does so only once that has confirmed all of its own grants, and it asks again at each change.
That covers forwarded calls, gateways' streams and relays, and a log's appends and fetches. All else is taken as before, so such a node can still report, be surveyed by `recover`, and join again.

| option | why not |
| --- | --- |
| Refuse drained nodes outright. | One that hears the MetaStore serves its clients rightly, until the operator stops it. |
| Tell the node of its drain when it calls. | Its first write would already be in. |
| Distrust a node when a removal excuses it. | That would have to be stored, for peers that restart or join later. |

## Cost
At each change of rights, each node makes one call to each drained node that it still trusts. One that takes over 250 ms to confirm loses its streams, and has calls refused until it has. So does its first call to a node that has just started.
Each forwarded batch tests one flag. A cluster in which nobody was ever given a right is not affected.

## What is left
For drained nodes it needs format 9, since those of 0.8.0 cannot answer. Such a node still reaches a log that is on etcd, and may read which tables there are from its own map.

## Tests
`unheard_drain_outlives_revoke` and `removed_node_outlives_revoke`.

## A gap in the fix
An independent tester (a model) cancelled the drain of a node that had never heard of a revoke. Its peers trusted it again at once, and the revoked client wrote through it. Now only the node's own answer ends the distrust.
A peer keeps that in memory, so one that restarts after the cancellation trusts the node again. `cancelled_drain_revives_revoked_right` shows the mended case.
