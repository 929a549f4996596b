# A notice was judged by the watches of a later time

## What was seen
A tester once saw a watch that was added just after a gateway's change of replica let through an older deletion. The ACL of an ancestor had hidden that from the client's wider recursive watch.

## The cause
A recursive watch hears of a node below an ancestor that its client may not list only if the client has another recursive watch below that ancestor. A notice has the ACLs of its own time.
But the connection looked for that other watch when it *told* the notice, among the watches that it had by then.

The change of replica was not needed. A notice waits whenever its connection has calls under way, and the hub adds a watch as soon as it hears of that.
So a client that sent a delete and then `addWatch`, without waiting between, heard of its own hidden deletion every time. A replica's own clients had the same gap, between an apply batch and the hub's wake-up.
It also worked the other way: a change that came just before `removeWatches` was hidden from the watch that should have heard it.

## The fix
Each subscription has the number of the last notice before it began, and counts only for later ones. A watch that is being removed counts until the notices before its removal have been told.
Checking and removing watches is now one function for both routes.

| option | why not |
| --- | --- |
| Judge when the notice is published | The hub posts one list for each topic, and spares a subscriber the lists that its own wider watch includes. To judge there is work for each subscriber and notice, under the lock. |
| Tell all that waits before a watch is added | At a gateway the stream adds it, and cannot wait for a client. |

The rest of what judges a notice was read again. The node's ACL, its ancestors' and the gateway's topics are all as of the change. The client's *logins* are as of the telling, as in ZooKeeper, whose
follower checks them when it gets to apply the change. They only grow, so nobody is told what they may not know by then.

## A client that was dropped for nothing
When a watch was set, the gateway took *every* request that it had sent for the one that might have set it. So a change of replica dropped a client that had only plain reads left.
It now counts only the reads that ask for a watch.

Four tests in `databases/namespace/tests/namespace/gateways.rs` failed before these fixes.
