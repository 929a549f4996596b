# Checks that changed when large clusters kept both defaults on one shard

| check | change | why |
| --- | --- | --- |
| `a_large_new_cluster_gives_each_default_instance_a_shard` | Now `a_large_new_cluster_keeps_both_default_instances_on_one_shard`, with the same steps. `a_default_store_that_had_a_shard_of_its_own_is_restored` runs the old layout, from a backup that a3b352b3 wrote. | It demanded the cause of [a wrong restore](../bugs/backup/restored-namespace-and-kv-disagreed.md). |
| `restored_namespace_and_kv_disagree` | Its backup ships every second, and not every ten. It still fails on e48733ea. | It spent a minute in `backup wait`. |
