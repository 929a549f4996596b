# Checks that changed with time between two bounds

A second reader (a model) judged two of these weaker: `the_time_runs_on_…` allows 40 s of lag, so it cannot catch a replica that follows a clock 30 s slow, and `nodes_that_knew_…` went with the vouching that it tested.

`the_time_runs_on_…` has since been tightened. Its lag is now the lesser of the clock's error and the quiet, may grow by only a sixteenth, and is never a lead.
`the_time_of_a_shard_in_use_does_not_follow_…` has the old 0.1 s, and catches a replica that follows a clock 30 s slow.
The old limit cannot hold after a quiet. Two clocks that show 40 s and 10 s since the last stamp may be a right one and one set back, or one that has leapt and a right one. To stamp 40 would end lives early in the second case.

See [the decision](../decisions/replica/time-between-two-bounds.md).

| check | change | why |
| --- | --- | --- |
| "every replica serves" | It is again as it was before 9e3cae73, and aligns no clocks. | Those writes are taken. |
| `no_minority_moves_the_time_by_over_a_second_if_a_right_node_has_known_it` | Now `no_minority_puts_the_true_time_out_of_bounds`, with no exception and no second of slack. | The vote no longer guesses. |
| `two_nodes_outvote_one_that_starts_with_a_slow_wall_clock` | Replaced by the script `slow_calendar_on_quiet_shard`. | It demanded a guess. The same ballots come from two nodes that have leapt and a right one, where it expires rows early. |
| `a_running_clock_decides_between_two_wall_clocks_that_disagree` | Now `the_time_runs_on_beside_a_replica_that_starts_with_a_wrong_wall_clock`. **Weaker for a slow clock:** the time may be behind by the quiet 40 s, and a sixteenth of the rest. Its steps are the same. | The same guess. A new test has the other side, where the running clock has leapt. |
| `two_replicas_that_start_with_wall_clocks_that_disagree_wait_for_a_third` | Merged into `two_of_three_that_have_just_started_take_writes_…`, which is no longer expected to fail, and judges a timer by the true time. | It demanded the refusal that the other called a bug. |
| `nodes_that_knew_the_time_still_do_when_wall_clocks_step` | Deleted, with the votes of running clocks. | Those [ended lives early](../bugs/replica/counted-times-vouched-for-wrong-clocks.md). Writes are still taken in that state, which "every replica serves" demands. |
| `a_sequencer_that_wakes_during_a_recovery_acknowledges_no_lost_write` | The write is made just before the freeze, and the answers to its poll arrive during it. The assertions and seeds are the same. | The scene needs an append in the 20 ms before the network heals. A write that is made then now waits for a poll, so the kill fell in the middle of `recover`. |
