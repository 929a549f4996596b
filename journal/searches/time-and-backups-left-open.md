# What is left open of time and backups

These were read and reasoned about. No fix was built.

| what | why it is open |
| --- | --- |
| An upgrade from a142a9c6 leaves a hole in a backup: `an_upgrade_of_all_at_once_leaves_no_hole`, `a_quick_rolling_upgrade_leaves_no_hole`. | The entry that would show one history was trimmed by the old release, and a store that has flushed since no longer knows its time there. What is left is to rebuild the shard from the archive, and compare its rows with the store's. Upgrades from a3b352b3 have marks, and no hole. |
| `instance restore` is refused after about 6,000 uses: `instance_restores_run_out`. | A copy needs a floor above its source's only. But a backup records the cluster's floor alone, which each copy raises. It would take a floor in each shard's record. |
| The drop of an instance costs the moments between two looks at the map: `instance_drop_costs_moments`. | The instance's last writes were never shipped, so to refuse those moments is right. The drop would have to close the shard, and wait for its last shipment. |
| A row that was written beside a slow clock names too early an end, so an exported copy expires early: `export_in_doubt_shortens_life`. | If it named the latest end, a clock a year ahead would make it name a year too much, and it would be deleted long before the time that it names. It would have to name both, which changes the stored row and the API. |
| An earlier release gave a large cluster's default key-value store its own shard, so it is restored to another moment than the namespace: `old_large_cluster_restores_two_moments`. | Nothing merges shards, and [the other ways](../bugs/backup/restored-namespace-and-kv-disagreed.md#options-not-taken) tie the two shards' writes together. |
| With two of five down and a third's wall clock standing still, the shard's time stops: `stopped_wall_clock_stops_the_shard_time`. It ran on at 19faeba8. | Two clocks that race beside a right one look the same. To count on by them [lost rows](../bugs/replica/fast-clocks-dragged-the-time.md), which is worse. |
| A token that is issued beside a slow clock ends early, by as much as the shard's time was behind: `token_in_doubt_ends_early`. It did not at 19faeba8. | Its client logs in again, while the [old bug](../bugs/security/token-by-own-clock-in-doubt.md) gave tokens of a year. A token would have to bear both bounds. |
| A feed drops changes early that were made beside a slow clock: `feed_in_doubt_is_trimmed_early`. | A feed is trimmed in order. If it counted from the latest, one change beside a clock a year ahead would hold all later ones for a year. It needs a second look, as rows have. |
| Beside a slow clock `backup wait` waits for as long as a shard had been quiet: `backup_wait_in_doubt_waits_for_quiet_shard`. | The likely cause is that each shard counts on from its own last write. |
| Before format 5, a doubt of under a second shortens a life by that much: `upgrade_with_small_doubt_ends_rows_early`. | Right clocks that are far away, or slow to answer, leave such a doubt too. A lower limit would refuse their writes. |
| `stratum-sim backups --seed 310001530` finds a hole of 6 s at 19faeba8. | It was not traced. |

Two leads are closed. A restore whose builder dies [was already mended](../bugs/backup/restore-needs-its-builder.md).
Two leaders that both ship a backup do no harm that we could find by reading, since an object's name decides its contents, and only equal marks join.
