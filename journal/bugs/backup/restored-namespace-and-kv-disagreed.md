# A restored namespace and key-value store disagreed

Found by the customer's list (K56): `restored_namespace_and_kv_disagree`.

## How it showed
On 20 nodes, with some clocks 0.2 s ahead, the restored key-value store had writes that came after others which the namespace lacked.

## Cause
From 20 nodes on, the store was founded on a shard of its own. A restore cuts each shard by its own clocks.

## Fix
Every new cluster has both on the home shard. A named instance gives a store its own shard, and the guide never promised that those agree.

## Options not taken
These were reasoned, and not built.
- *One set of clocks for both shards, with each write waiting out their spread.* The store would then fail with the namespace's servers, so its own shard would gain little.
- *Cuts that are taken in both logs at once.* One shard must hold its answers meanwhile, and only those moments could be restored.
- *Refusing a moment unless one of the two shards was idle around it.* A cluster that uses both would have no moment to restore. The archive cannot narrow that, since nothing in it but the stamps orders two shards' writes.

## Cost
On a large new cluster the two defaults share one apply thread and one fate, as on a small one.

## What is left
A cluster that an earlier release founded on 20 nodes keeps two shards, and so does its restore. Nothing merges shards. There the two still agree only as well as their clocks.

## Tests
The script, which now ships every second to save time.
