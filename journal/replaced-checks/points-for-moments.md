# Checks that changed when backups went from moments to points

[Points](../decisions/cluster/restore-points.md) change what `--at` promises. Nobody else has checked these yet.

| check | what changed | why it is as strict |
| --- | --- | --- |
| `old_large_cluster_restores_two_moments` | It needed the program of e48733ea, and so was seldom run. It now restores `apart-3.tar.gz` on 20 nodes, which gives the same layout. | 97c10ed1 fails it, with 401 steps in one store and 390 in the other. It also checks that the two shards go by other clocks. |
| `restored_namespace_and_kv_disagree` | It gives `--yes`, and writes 800 steps for 200, so that a point falls among them. | A refusal used to pass, and now fails. |
| `lib/backups.py`, `restore_after_clocks_were_ahead` | They give `--yes`, and a quiet moment has 5 s before it, for 1 s. | Without `--yes` they would pass by a refusal. A write must still be restored, after the longest wait for a point. |
| `late_put_takes_back_moment`, `recover_empties_instance_restore` | They delay or throttle `points-head` and `end`. | Those have the parts of `map/` and `head`. |
| `a_damaged_or_incomplete_backup_is_refused_before_anything_is_written` | It damages `points` and `maps`, for `head` and `map`. | It is still every kind of object that the restore needs. |
| `a_map_that_cannot_be_saved_shows_as_a_delay`, `a_true_time_that_a_wrong_clock_has_jumped_over_is_refused` | a folder's name, and a refusal's words | |
| `no_shard_is_restored_to_after_a_split_with_a_map_from_before_it` | 97c10ed1 made its archive, which is `split-moments-7.tar.gz`. | The same forgery, and the same refusals. |
| `tables_come_back_as_they_were_between_two_rounds_of_shipping` | It waits for a point before each time that it notes, where it slept 0.2 s. | The same tables, rows and indexes are wanted. |
| `the_loss_of_any_object_that_the_latest_moment_needs_is_noticed` | It passes over `end`, which no moment needs. | |
| the simulation's stories of the map's copies | Their clusters stay in format 7. | They are otherwise the same. |
| the simulation `backups` | Two in three begin in format 8. A point must have all that was acknowledged before any call that it has was sent, a printed one all from before its wait, and with right clocks all from 2 s before its label. | That allows no error, where moments have 0.1 s. A printed time must now also lead to itself. **Looser:** with points, `NoHole` is not asked after an outage or with wrong clocks, since an outage is now a gap. It is asked after a split. |
| its check `Latest` | It is not asked of a cluster that ends waiting for `stratum resume`. | Seed 168 did, after two recoveries that missed each other and a power cut. No backup can go on then, and it was not asked of other clusters that are down. |
| the Go audit's restores | They restore the label that `verify` names. | **Looser:** a write may be lacking if it ended within 2 s of the label, for 25 ms. `testing/promises/restore_points.py` compares the writes with each other, and allows nothing. |
