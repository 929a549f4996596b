# What is left open of time and backups

These were read and reasoned about. No fix was built.

| what | why it is open |
| --- | --- |
| An upgrade from a142a9c6 leaves a hole in a backup: `an_upgrade_of_all_at_once_leaves_no_hole`, `a_quick_rolling_upgrade_leaves_no_hole`. | The entry that would show one history was trimmed by the old release, and a store that has flushed since no longer knows its time there. What is left is to rebuild the shard from the archive, and compare its rows with the store's. Upgrades from a3b352b3 have marks, and no hole. |
| `instance restore` is refused after about 6,000 uses. | A copy needs a floor above its source's only. But a backup records the cluster's floor alone, which each copy raises. It would take a floor in each shard's record. |
| The drop of an instance costs the moments between two looks at the map. | The instance's last writes were never shipped, so to refuse those moments is right. The drop would have to close the shard, and wait for its last shipment. |
| A poll of the time fails if most servers are over a second away, and then writes are refused. | A longer wait would also delay each write after a short cut. Polls would have to overlap. A call has three seconds, so that would gain round trips of up to 1.5 s. It was not reproduced. |

Two leads are closed. A restore whose builder dies [was already mended](../bugs/backup/restore-needs-its-builder.md).
Two leaders that both ship a backup do no harm that we could find by reading, since an object's name decides its contents, and only equal marks join.
