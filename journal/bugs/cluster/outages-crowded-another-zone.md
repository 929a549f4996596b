# One zone's outage gave another zone a majority

Found by the customer's list.

## How it showed
- A zone was down for 70 s. Ten seconds after its return another was lost, and the MetaStore stopped.
- A repair was turned aside by a cut of 15 s, and ended with three of five copies in one zone.
- A crowded shard was never spread, since the lightest node of the third zone had no room for it.

## Cause
Each choice took the best nodes that answered just then. It was made again only after `balance_after` of calm, never for a move that was under way, and with no look at the disks.

## Fix
[One test](../../../cluster/cluster/src/placement/zones.rs) serves repairs, redirections, new shards and the MetaStore.

- A node that is down is *awaited* for as long as an outage is waited out, unless it is drained. A member stays if its successor would crowd a zone and awaited nodes could prevent that.
  So with two members in a dead zone, the MetaStore replaces one, and still outlives a reboot.
- A group that depends on one zone is spread as soon as nodes with room can end that. That comes after repairs, and waits for no calm. A move that is under way is turned.
- A redirected move now takes its room from the disk that it goes to.

We also considered only spreading sooner. That is enough for the MetaStore, but a shard's copy takes minutes, and all shards would need one after each outage.

## Cost
A shard may stay at four live copies for 30 times `replace_after`, if its dead node's zone has no other that fits and both other zones have two. Draining that node replaces it at once.
The drain of a live node waits as long, if the others of its zone are down.

## What is left
After a longer outage, or a drain of the dead, groups depend on one zone until they are copied. No shard is moved merely to make room for another's spreading.

## Tests
The scripts `zones_in_turn_stop_meta_store`, `redirected_repair_crowds_a_zone` and `full_spare_keeps_majority_in_one_zone`.
[The planner's property test](../../../cluster/cluster/src/controller/plan/properties.rs) runs 3,000 seeded clusters, and two planted faults fail it. It tells the planner what a bare log weighs.
