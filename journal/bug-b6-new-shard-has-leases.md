# A new shard had leases, though they were switched off

## How it showed
`new_shard_has_leases`: after `stratum layer disable lease`, a new table's shards had leases on.

## Cause
The command switched the shards that there were, and nothing kept the operator's wish.

## Fix
Without `--shard` the command calls the new `POST /v1/layers/{layer}`. That switches every shard, keeps the switch in the map as
`map/switches`, and looks again for shards that were made or split off meanwhile. Whoever creates a dataset first gives those
switches to each of its shards that holds nothing yet. A split's child has its parent's, as before.

Switching on a layer that is on already no longer needs every replica to answer, so a dead node does not stop a table's creation.

## Tests
`a_layer_that_is_switched_off_everywhere_is_off_in_a_later_shard_too`. It failed without the fix.

## Cost
Creating a table reads one more record. Once a layer has been switched, it also waits for its new shards to start. A node of e51ed8b
ignores the record and lacks the route, so give the command once more after the upgrade. A backup does not hold the record: restored
shards keep their switches, but give the command again for later ones.
