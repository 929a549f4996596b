# The cluster's format fell when an old node returned

Found by the customer's list.

## How it showed
A node was dead during an upgrade, and later booted with its old program.
- `old_node_ends_fencing`: writes of a lock's former holder landed.
- `old_node_ends_all_relays`: no node relayed clients, and status was healthy.
- `log_repaired_onto_old_node`: a repair went to that node, and never ended.

And in `repair_among_old_spares` (K50), a shard raised its format before any spare could read it, and stayed a copy short.

## Cause
The cluster's format was the lowest among the nodes that were not lost, so it could fall, and fencing then switched itself off. Each shard
had a second rule, by which its replicas asked each other, and placement had to guess the result.

## Fix
One register holds the format, and only rises. Shards follow it, so the asking and the guessing are deleted. A node below it counts as lost,
and status names it. Before format 3, a fenced write is refused.

`Format::PREVIOUS` stays the second. As the third, a single upgraded node would stop the replicas of a142a9c6 with its first entry.

## Cost
A shard gets a new format's fixes only when the whole cluster does. A dead old node delays that by `replace_after`, where it was ten seconds.

## What is left
An outdated node still answers the clients that call it, by its own program's rules. One of a142a9c6 sends no fencing token round.

## Tests
The four scripts, and those in `cluster/cluster/src/format/mod.rs`.
