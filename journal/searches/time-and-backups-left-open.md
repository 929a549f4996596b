# What is left open of time and backups

These were read and reasoned about. No fix was built.

| what | why it is open |
| --- | --- |
| An upgrade from a142a9c6 leaves a hole in a backup: `an_upgrade_of_all_at_once_leaves_no_hole`, `a_quick_rolling_upgrade_leaves_no_hole`. | The entry that would show one history was trimmed by the old release, and a store that has flushed since no longer knows its time there. What is left is to rebuild the shard from the archive, and compare its rows with the store's. Upgrades from a3b352b3 have marks, and no hole. |
| `instance restore` is refused after about 6,000 uses: `instance_restores_run_out`. | A copy needs a floor above its source's only. But a backup records the cluster's floor alone, which each copy raises. It would take a floor in each shard's record. |
| The drop of an instance costs the moments between two looks at the map: `instance_drop_costs_moments`. | The instance's last writes were never shipped, so to refuse those moments is right. The drop would have to close the shard, and wait for its last shipment. |
| An earlier release gave a large cluster's default key-value store its own shard, so it is restored to another moment than the namespace: `old_large_cluster_restores_two_moments`. | Nothing merges shards, and [the other ways](../bugs/backup/restored-namespace-and-kv-disagreed.md#options-not-taken) tie the two shards' writes together. |
| With two of five down and a third's wall clock standing still, the shard's time stops: `stopped_wall_clock_stops_the_shard_time`. It ran on at 19faeba8. | Two clocks that race beside a right one look the same. To count on by them [lost rows](../bugs/replica/fast-clocks-dragged-the-time.md), which is worse. |
| Beside a slow clock `backup wait` waits for as long as a shard had been quiet: `backup_wait_in_doubt_waits_for_quiet_shard`. | The likely cause is that each shard counts on from its own last write. |
| `stratum-sim backups --seed 310001530` finds a hole of 6 s at 19faeba8. | It was not traced. |

Feeds, exports, tokens and small doubts in an upgrade were [mended later](../bugs/replica/lives-counted-from-the-earliest.md).

Two leads are closed. A restore whose builder dies [was already mended](../bugs/backup/restore-needs-its-builder.md).
Two leaders that both ship a backup do no harm that we could find by reading, since an object's name decides its contents, and only equal marks join.
