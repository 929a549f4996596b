# A cluster's restore overwrote a quota that was set meanwhile

From a lead on the customer's list. `quota set` succeeded while a restore was unfinished, and the restore then wrote the saved quotas over it.

## Fix
Quotas are refused until then, [like all else that a restore brings back](changes-during-a-restore.md).

## Test
`unfinished_restore_takes_changes`.
