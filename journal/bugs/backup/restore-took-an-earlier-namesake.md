# A restore took an earlier table or instance of the same name

An independent tester (a model) found two ways, while trying to break [the restore after a drop](../../decisions/cluster/restoring-after-a-drop.md).

| scene | cause | fix | test |
| --- | --- | --- | --- |
| The present instance had no whole point, and a dropped one had. | Nothing compared the chosen point with the last that had the name. | It asks if their IDs differ. | `instance_restore_takes_earlier_namesake` |
| The last table was in no point. | Only the backup's own cluster knew of it, and only for some hundred drops. | The maps show each ID that was given out since. If none has one of those, it asks, unless that cluster says which was the last. | `unseen_namesake_restores_older_table` |

I had considered the second fix, and left it out since it may ask for no reason: the unseen one may have had another name. That was the wrong side to err on.
It still misses a namesake that was made before the earlier table's last map was stored, and then lost with all of its points.
