# Checks of the time that changed when plain writes ceased to poll

See [the decision](../decisions/replica/lifetimes.md). All are in `replica/layers/tests/time.rs`, but for the last two.

| check | change | why |
| --- | --- | --- |
| `error`, the helper of about ten tests | It reads the log's time by a command that needs a poll. The limits, steps and seeds are the same. | A plain write may now bear a poll that is a second old. `a_plain_write_waits_for_no_poll_and_its_time_is_near_the_truth` holds it to that. |
| `the_time_runs_on_beside_a_replica_that_starts_with_a_wrong_wall_clock` | Its first command polls too. | Its limit is the 40 s since the log's time was last exact. A plain write made that 41. |
| `a_node_that_was_frozen_just_after_a_poll_backdates_no_command` | It has the poll before every write switched on, as a backup does. The command and the limit are the same. | Without a backup such a write is backdated, by design. Three new tests show that its TTL, its parent's TTL and its feed are whole all the same. |
| `no_command_is_backdated_before_the_log_can_tell_of_doubt`, `a_small_doubt_is_waited_out_…`, `writes_are_taken_in_doubt_during_an_upgrade` | Deleted. | No node proposes in a format before 7 any more. |
| the rig of `replica/layers/tests/backup` | It switches that poll on with each job, as the cluster does. | |
| kv's `compaction_frees_every_row_in_steps_…` | It expects exactly three more rows in the store, and not two. | It counts the layers' rows too, and the time layer now has one of dates. |
