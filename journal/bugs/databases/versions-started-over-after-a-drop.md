# A table's versions started over after a drop

## How it showed
A table was dropped, made again and imported. A client's `if_version` from the old table then held, and overwrote a row that it had never read.

## Cause
Each shard counts a table's versions from 0, under the table's ID.

## Fix
A drop leaves the table's last version in one row of each shard, and collects the highest into the map's record of drops. A table whose name was used before has each of its shards
begin above that, before it is on the map. After a restore or a recovery the map may know nothing of a namesake, so every new table then begins above the token floor.
It needs format 8.

The first fix knew nothing of tables that were dropped before that format, and a tester overwrote a row across an upgrade. Nothing says when a namesake went, or whether it had an older one.
So in a cluster that was founded earlier, every successor begins above all that such a table can have reached. Without a token floor that is 10<sup>12</sup>, which is more than a shard gives out, and needs no clock.
With one, it is the floor that a recovery would choose now. A fixed step above the last floor would be wrong: a recovery in the next 11 days would stay below it, and give out lost versions again.

## Options not taken
- *Begin every table at the time in microseconds.* It takes three lines. But a shard whose time is behind reuses versions, and every row would carry a version of eight bytes.
- *Begin at the table's ID times 10<sup>12</sup>, or raise the token floor.* Versions must stay below 2<sup>53</sup>, which some thousands of drops would pass.
- *Tell the shards after the table is on the map.* A client that polls for the table would get version 1 meanwhile.

## Cost
Such a table can be made only while its shards serve.

## Instances
A dropped instance's successor started its revisions or zxids over too. Clients choose an instance by its port, so one with another name on that port is a successor as well.
It now begins from an empty store that has leapt to a new token floor. That needs no command in any database, and an etcd watch from an old revision is told that it is compacted.

At first the command had one replica build that store, as a restore does (30156004). A simulation then killed the maker, and the shard's replicas waited for a store for ever, so no move of it could end.
The floor is now in the shard's record, and each empty replica makes the same store of it.

The tables' way does not fit. A drop must work while the instance's shard is lost, and clients may write until every node has heard of it, so no highest revision can be collected.
The price is that the cluster has a token floor from then on, so new tables' versions take eight bytes.

Before format 8 neither can be done, so an upgraded node refuses to make a successor until then.

## Test
`stale_version_holds_after_drop`, `versions_start_over_after_old_drop` and `versions_start_over_after_old_restore`; `remade_instance_reuses_revisions` and `remade_in_upgrade_reuses_versions`.
