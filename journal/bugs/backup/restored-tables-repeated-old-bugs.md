# A table's restore repeated four bugs of imports and other restores

All are from the customer's list. Each rule existed already, and `table restore` had not used it.

| what happened | cause | now | test |
| --- | --- | --- | --- |
| Rows with an hour to live went at once. | A load brought only the row's end, and the shard's time was ahead. | It also brings what is left by the clocks, as an import does. | `table_restore_into_shard_ahead_loses_rows` |
| A stale `if_version` held in another cluster. | Versions began above this cluster's own drops only. | A backup of another cluster raises the token floor, by the function that an instance's restore uses. | `table_restored_elsewhere_reuses_versions` |
| A unique index took duplicates. | It was defined as new, though it had been ready. | `Stage::begun_anew` decides, here as after a recovery. The command names the two rows. | `table_restored_behind_takes_duplicates` |
| A restored cluster opened a table with 1,800 of 4,000 rows. | Only an attempt at `recover` counted as a loss. | A cluster's restore counts as its first attempt. | `restored_cluster_opens_half_restored_table` |

For the last, comparing token floors was suggested. But each restore of an instance raises the floor, and now some of tables do, so one restore would have failed another.

I first meant to give the table a floor without recording it. A later recovery's floor could then have been below its versions.
