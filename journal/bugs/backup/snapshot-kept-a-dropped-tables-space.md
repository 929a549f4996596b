# A snapshot on its way kept a dropped table's space

Found by an independent tester (a model). The shard's leader still had a quarter of the table's files two minutes after the snapshot was whole.

## Cause
The store is compacted once after a drop. The upload's view kept the rows through that, and nothing asked again.

## Fix
An upload counts itself among the store's long views. If there was one at a compaction, what was freed counts again once the last has gone.

## Test
`drop_during_backup_keeps_space`.
