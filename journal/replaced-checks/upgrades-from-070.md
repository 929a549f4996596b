# Scripts that upgraded 0.7.0 node by node

This build does not run beside 0.7.0, and `OLD` is now 0.8.0. Most scripts of upgrades are about any two releases, and go on as they are. These were about 0.7.0, and would have passed idly or failed to set their scene. They now name it in `OLD_RELEASE`, which CI builds too.

| script | what else changed |
| --- | --- |
| `node_admitted_earlier_joins_undeclared`, `failed_join_lets_one_grow_undeclared`, `upgraded_cluster_of_one_grows`, `versions_start_over_after_old_restore` | nothing |
| `versions_start_over_after_old_drop` | All nodes are stopped, and then started with this build. |
| `conditions_are_ignored_in_upgrade`, `remade_in_upgrade_reuses_versions`, `five_replicas_in_upgrade` | The same, but for a dead node, which keeps the cluster in format 7 as the hold did. A live node of 0.7.0 beside this build is no longer tried, since this build then serves nothing: `runs_beside_an_early_release` shows that. |
| `runs_beside_an_early_release` | Two releases back is now 0.7.0, so it has moved from the long suite into CI. |
| `release_opens_whole` | It runs `access unseal` after its restore, as the guide says for a backup of 0.8.0. Its comparison is unchanged. |

The five scripts `*_doubt_*` upgrade three nodes of five while two are dead. They now do so in format 8, so the rules of time in format 7 have only their simulations.

## The second reader
An independent tester (a model) found those as strict, and four others weaker, since `OLD` had changed under them or their scene had moved to 0.8.0. Its edits were made:

- `early_release_opens_whole` and `early_release_upgraded_backup` run those two scripts on 0.7.0, with all nodes stopped for the upgrade.
- `held_upgrade` no longer allows the hole around a split that only format 7 needed.
- `own_slow_clock_snapshot_enters_old_moment` has this build take the snapshot, and not only read it.
