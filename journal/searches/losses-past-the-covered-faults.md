# Losses and waits that take more than the covered faults, and stay

Each was looked at again, for a rule that would mend it. A test in the last column is expected to fail.

| what happens | why it stays | test |
| --- | --- | --- |
| The first node of a grown cluster goes back with its whole machine, and serves alone. | [The argument](../bugs/meta-store/a2-grown-first-node.md) holds. The node could wait for `resume` after every reboot, but so would every cluster of one, for good. | `grown_first_node_serves_alone` |
| A majority that `recover` left out is resumed, after one of its disks went back unseen. | Those three disks are exactly what they were before the recovery, when that `resume` was right. Only the silent nodes know better. | `a_core_that_an_operator_went_on_without_is_not_resumed_after_an_unseen_rollback` |
| A serving parent's old store is replaced, though it has the last rows of a lost child. | Its replica would have to ask about every descendant before each snapshot, and stay behind while one is down. `recover` would have to copy from a shard that serves. That was not built. | `recover_takes_a_lost_childs_rows_from_a_serving_parents_old_store` |
| Tokens fall after a recovery that missed two recent ones. | A smaller [step](../decisions/cluster/token-floors.md) would shorten the 12 days, but the step is what covers a clock that is behind. | `tokens_rise_after_a_recovery_that_missed_two_recent_ones` |
| `recover` fails if no member of the MetaStore has its disk. | One member's disk of seven nodes' is enough, and now has a test. With none, the store would have to be founded anew from the saved maps. That was not built. | `recover_ends_though_no_members_disk_is_left` |
| A member [drops a seed](../decisions/cluster/quick-for-the-dead.md#why-a-seed-may-be-dropped) with a write's last copy, and raises no alarm. | A seed does not say how much of it was committed. The member would have to keep that from before, and see the leader's snapshot first. That was not built. | none |
| An outdated node stays controller. | It runs the older build, which no change to this one reaches. The others would have to depose it. That was not tried. | none |
| `recover` cannot place some segments of a142a9c6, an unsalted store of a lost history plays on, and an upgrade from that release waits beside two dead nodes. | That release did not store what would tell: headers, salts, and whether a member may have forgotten. | `upgrade_beside_two_dead`, for the last |
