# A restore lacked an instance that came and went between two looks

Found by an independent tester (a model).

## How it showed
An instance was made, written and dropped within one `--ship-every`. A restore to a moment in between succeeded without it.

## Cause
Two copies of the map with the same shards were taken to have had no others between them.

## Fix
From format 6 each copy counts the shards that were ever dropped. The moments between two copies whose counts differ are refused, as around any drop of an instance.

## Cost
An `instance create` or `instance restore` that fails half-way costs those moments too, since a dropped shard's record does not say whether it was ever open.

## Test
`unseen_instance_missing_from_restore`.
