# A drained node went on serving a client whose rights were removed

Found by the customer's list: `drained_node_outlives_revoke`. Its author's second script, `cut_off_node_is_drained_with_old_rights`, has two more scenes.

## Cause
A drained node may be switched off, so a removal counted as confirmed without it. But one that still runs passes calls to any shard that it reaches, by the grants that it last knew.

## Fix
The first plan was a lease alone: a drained node serves named clients only while it hears the MetaStore. That misses the manual's own steps, in which a node is cut off first and drained afterwards, and so never learns of it.
So a silent drained node is excused only if no other node reaches it. The lease stays too, for a node that is wholly cut off during the removal, and later gets back only some links.

To excuse only removed nodes would be simpler. But every `etcdctl user delete` would then fail while a drained machine is off.

## Cost
With a silent drained node on the map, a removal takes 0.3 to 2.3 s longer, and each node makes one call to it. A node that is being drained drops its named clients if the MetaStore is out of its reach for 5 s.

## What was left
A node that was cut off from all, was drained unknown to it, and later reached a shard but not the MetaStore, served by its old grants. [Its peers now refuse it.](peers-trusted-a-node-that-was-gone.md)
