# Checks that changed when CI came to upgrade from the real last release

None of these scripts ran in CI before, since it set no `OLD`. All now start from 97c10ed1, the only release from which this build upgrades node by node.

| check | the change | why |
| --- | --- | --- |
| `upgrade` | It keeps its steps and verdicts. It gains a backup, a load whose answers are judged, every kind of command through each build, a look for rebuilds in the logs, and a restore. | Plain puts would not show that two builds apply an entry differently, and a replica that diverged rebuilds itself before the last comparison. |
| `newer_build` | `replace_after` is 20 s, and was an hour. It waits until the log says that the format has risen, where it slept for 20 s. | It failed to set its scene, on a build that had no fault. Since format 4, a dead node holds the format back until it is lost. |
| `old_large_cluster_restores_two_moments` | It stops all nodes of e48733ea before it starts them with this build. It is in the long suite. | This build does not run beside that one. |
| `tokens_fall_after_old_releases_restore` | It is in the long suite, which builds 19faeba8. | It needs that program. |
| `a_log_is_sealed_once_when_the_last_node_is_upgraded` | It no longer expects health after each node's upgrade, but only after the last. Until then it expects the first node to wait, and to name the step. | Its old nodes stand for format 1, beside which a node now waits. |
| the scripts of open bugs | CI runs all but the two of the long suite. It began those that fitted in a minute. | "Not run" may no longer pass. |

`catch_up_at_saturation` is in the long suite. It needs 80 GB and the whole machine, and CI's minute was always over before its turn.

## Checked
Not yet, by anyone but the author.
