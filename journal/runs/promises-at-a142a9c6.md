# The list of promises

What the customer's brief and these documents promised at e51ed8b, the first release, and each promise's latest check.
The list is frozen: a document that is weakened later does not remove a row, and a broken promise is a bug even where a document admits it.
‡ marks a promise that a document narrows. [The known issues](../../docs/known-issues.md) describe what is broken.

**Of 128 promises, 95 hold and 33 are broken.** *Holds* means that every check in its row passed at the commit beside it, and no more than that.
**BROKEN** names what fails: each known issue counts against every promise that it breaks, however rare it is. At e51ed8b 67 were broken.
A lost write or a stale read counts in R2, R3, G4 and G16, and not again in the rows that say the same of one database, such as L1 and K2.

| a check | is |
| --- | --- |
| a plain name | a part of the customer's recorded check, on real processes under load and faults. It is not in this repository |
| `power†`, `mayhem†` | the same, but **the part as a whole gives no verdict**: its `-bulk` scenario wants a multi rejected that is now served. This says that its other scenarios passed, and that no check failed in that one, which [`p:power_in_bulk` replaces](../replaced-checks/power-in-bulk.md) |
| `audit:x` | a check or a scenario of [the audit](../../testing/audit/README.md) |
| `d:x` | the script of one defect, on real processes. Those that still fail are in [testing/defects](../../testing/defects/README.md) |
| `p:x` | a script in [testing/promises](../../testing/promises/README.md), on real processes |
| `t:x` | a test of `make test` |

## The customer's brief

| | promise | checks | result | commit |
| --- | --- | --- | --- | --- |
| R1‡ | An acknowledged write survives the crash of any minority of log replicas. | audit:saved, audit:rows, lost-disks, power†, unsynced, mayhem†, p:power_in_bulk | holds | f97c6a9 |
| R2‡ | An acknowledged write is never rolled back. | audit:forgetful, audit:restarts, power†, d:healed_log_reuses_failed_file, d:healed_log_rewrites_in_vain, d:two_rollbacks_on_running_machines, d:grown_first_node_starts_first, d:bare_log_on_etcd_drained, d:etcd_log_trimmed_on_two, d:init_founds_second_cluster, d:grown_first_node_loses_its_whole_machine, t:three_disks_that_their_machines_saw_go_back_wait_for_an_operator, t:a_core_that_an_operator_went_on_without_does_not_go_on_when_it_returns, t:a_core_that_was_given_up_does_not_go_on_when_its_disks_return, p:power_in_bulk, t:two_disks_that_go_back_as_their_machines_reboot_lose_no_entry, t:former_members_do_not_bring_back_the_store_that_they_had, t:a_core_that_an_operator_went_on_without_does_not_go_on_if_a_machine_saw_that, t:members_of_an_earlier_rebuilding_do_not_undo_a_later_one_that_knew_nothing_of_it, t:an_earlier_rebuilding_whose_clock_was_ahead_does_not_undo_a_later_one, t:a_rebuilding_that_was_cut_short_does_not_undo_what_the_old_store_did_since, t:a_former_member_does_not_stand_with_a_membership_that_was_never_committed, t:former_members_elect_no_old_log_that_ends_with_a_membership, t:former_members_that_are_enlisted_and_then_cut_off_elect_no_old_log, t:former_members_that_had_outlasted_a_history_elect_no_old_log, t:former_members_of_a_store_that_has_shrunk_to_one_elect_no_old_log, t:an_old_core_does_not_go_on_when_its_last_member_comes_back_on_another_machine, t:an_old_core_does_not_go_on_when_its_last_member_had_applied_nothing_of_the_new_store, t:an_old_core_does_not_go_on_when_a_member_went_back_as_it_applied_its_log_again, t:an_old_core_does_not_go_on_when_two_leaders_had_one_term, t:a_third_recovery_does_not_go_on_from_a_store_of_the_first, t:two_rebuildings_in_quick_succession_do_not_undo_a_later_one | **BROKEN**: d:grown_first_node_loses_its_whole_machine, t:a_core_that_an_operator_went_on_without_does_not_go_on_when_it_returns, t:a_core_that_was_given_up_does_not_go_on_when_its_disks_return, t:two_disks_that_go_back_as_their_machines_reboot_lose_no_entry, t:an_earlier_rebuilding_whose_clock_was_ahead_does_not_undo_a_later_one, t:a_rebuilding_that_was_cut_short_does_not_undo_what_the_old_store_did_since, t:a_former_member_does_not_stand_with_a_membership_that_was_never_committed, t:former_members_elect_no_old_log_that_ends_with_a_membership, t:former_members_that_are_enlisted_and_then_cut_off_elect_no_old_log, t:former_members_that_had_outlasted_a_history_elect_no_old_log, t:former_members_of_a_store_that_has_shrunk_to_one_elect_no_old_log, t:an_old_core_does_not_go_on_when_its_last_member_comes_back_on_another_machine, t:an_old_core_does_not_go_on_when_its_last_member_had_applied_nothing_of_the_new_store, t:an_old_core_does_not_go_on_when_a_member_went_back_as_it_applied_its_log_again, t:an_old_core_does_not_go_on_when_two_leaders_had_one_term, t:two_rebuildings_in_quick_succession_do_not_undo_a_later_one | f97c6a9 |
| R3‡ | Reads are linearizable. When freshness is uncertain a read waits or is refused, and is never stale. | audit:one-order, audit:rows, referee, flushes, catalog, frozen_clock, d:bare_log_stale_bounds, d:grown_first_node_old_folder, d:frozen_clock, d:grown_first_node_loses_its_whole_machine, t:a_store_of_an_earlier_recovery_does_not_play_on_after_a_later_one, t:a_child_of_an_earlier_recovery_does_not_play_on_after_a_later_one, t:a_store_of_an_earlier_recovery_with_the_same_gap_does_not_play_on | **BROKEN**: d:frozen_clock, d:grown_first_node_loses_its_whole_machine, t:a_store_of_an_earlier_recovery_with_the_same_gap_does_not_play_on | f97c6a9 |
| R4 | Every replica applies the same entries in the same order. | audit:replicas-agree, referee, flushes, power†, p:power_in_bulk | holds | f97c6a9 |
| R5 | A retry with the same session and request ID takes effect at most once. | audit:at-most-once, seal-storm, retries, forgetting | holds | f97c6a9 |
| R6 | Without a majority, writes are refused. | audit:majority, majority-loss | holds | f97c6a9 |
| R7‡ | Losing a majority, or being cut off from it, loses no acknowledged data. | audit:majority, majority-loss, power†, p:power_in_bulk | holds | f97c6a9 |
| R8‡ | A leaseholder that is paused for 10 s never serves stale data. | lease-pause, audit:pauses, drift, frozen_clock, d:frozen_clock | **BROKEN**: d:frozen_clock | f97c6a9 |
| R9 | Sealing or reconfiguring with 50,000 appends a second in flight loses and repeats nothing, also with retries. | seal-storm, audit:seals | holds | f97c6a9 |
| R10‡ | A replica that restarts behind the trim point catches up from a snapshot while the log grows at 150 MB/s, and stalls no healthy one. | audit:disks, flushes, d:catch_up_under_flood, d:catch_up_at_saturation | **BROKEN** on a machine that is short of CPU: d:catch_up_at_saturation | afba054, f97c6a9 |
| R11 | A new database needs no consensus or recovery code of its own, and layers compose. | t:every_job_is_finished_once_though_nodes_die_and_workers_give_up, t:the_examples_are_as_short_as_the_documents_say, t:compressed_entries_survive_a_split_a_lost_disk_and_a_restore, t:a_tenant_has_one_quota_in_all_three_databases_and_keeps_it_through_a_restart | holds | d7ee1a9 |
| R12‡ | It works as 1,000 small nodes, and for 400 servers. | d:collapse_after_client_cut, d:start_storm, d:many_tables_outgrow_a_message | holds | afba054 |

## README.md and the seven promises of docs/guarantees.md

| | promise | checks | result | commit |
| --- | --- | --- | --- | --- |
| G1 | 1: A write survives the loss of any two of five servers with their disks. `/healthz` says when a third may go. | audit:disks, audit:rolling, lost-disks, bare_logs, d:two_lost_disks_after_sealing_out, d:etcd_log_trimmed_on_two | holds | f97c6a9 |
| G2 | 1: It survives a loss of power everywhere, also in splits and moves, and on a lone node. | power†, unsynced, d:power_and_faults, d:healed_log_reuses_failed_file, d:healed_log_rewrites_in_vain, p:power_in_bulk | holds | f97c6a9 |
| G3 | 1: A log is trimmed only to what three stores have flushed. | power†, audit:rolling, audit:replicas, d:etcd_log_trimmed_on_two, p:power_in_bulk | holds | f97c6a9 |
| G4 | 2: Reads are linearizable on any node, in all three databases and between them, with no `sync`. A watch event counts as a read. | audit:one-order, referee, d:grown_first_node_loses_its_whole_machine, d:frozen_clock, t:a_child_of_an_earlier_recovery_does_not_play_on_after_a_later_one, t:a_store_of_an_earlier_recovery_with_the_same_gap_does_not_play_on | **BROKEN**: d:grown_first_node_loses_its_whole_machine, d:frozen_clock, t:a_store_of_an_earlier_recovery_with_the_same_gap_does_not_play_on | f97c6a9 |
| G5 | 2: A page of a scan is from one instant, and a transaction is seen whole. | audit:rows, audit:bulk, flushes | holds | f97c6a9 |
| G6 | 2: Leases are safe while steady clocks differ in rate by under 2%. | drift | holds | f97c6a9 |
| G7 | 2: After `stratum layer disable lease`, reads need no clock. | frozen-no-lease, audit:switches, d:new_shard_has_leases | holds | f97c6a9 |
| G8 | 3: A replica that diverges notices in about two seconds, stops and rebuilds. `/v1/verify` finds damage to rows that nobody writes. | p:flipped_bit, p:flipped_bit_young | holds | f97c6a9 |
| G9 | 3: A snapshot does not spread damage, unless its donor is the only one left. | audit:bits, p:flipped_bit, t:recover_replaces_neither_of_two_stores_that_await_an_audit_and_differ, t:recover_does_not_silently_choose_between_two_stores_that_differ | holds | f97c6a9 |
| G10 | 4: A retry through any node gets the first answer. | audit:same-answer, referee, retries, d:full_disk_denies_retry_after_split, d:fencing_off_denies_retry | holds | f97c6a9 |
| G11 | 4: A retry whose answer was forgotten is refused as expired, and never applied again. | forgetting, d:calendar_ahead | holds | f97c6a9 |
| G12 | 4: A write with no ID is applied at most once for each sending, and never after a refusal. | audit:receipts | holds | f97c6a9 |
| G13 | 4: Answers are kept for six idle hours and 4 MiB a session. A flood of sessions costs only its sender, and no new session is refused. | forgetting, d:session_flood, d:slow_calendar_issues_dead_sessions, d:session_folds_stall, t:a_session_outlasts_an_upgrade_from_the_first_release | **BROKEN**: t:a_session_outlasts_an_upgrade_from_the_first_release | afba054, f97c6a9 |
| G14 | 5: Service returns unaided once any four of five are up with their disks. | audit:majority, power†, mayhem†, d:power_loss_three_return, p:power_in_bulk, t:former_members_that_ran_while_a_history_was_given_up_vote_after_a_restart, t:nodes_that_ran_while_a_history_was_given_up_lead_without_a_restart, t:the_store_serves_after_a_rebuilding_that_arrived_late | **BROKEN**: t:former_members_that_ran_while_a_history_was_given_up_vote_after_a_restart, t:nodes_that_ran_while_a_history_was_given_up_lead_without_a_restart, t:the_store_serves_after_a_rebuilding_that_arrived_late | f97c6a9 |
| G15‡ | 5: Three are enough if only their processes stopped, or if they had served without the others for ten seconds. Status names whom it awaits. | audit:restarts, d:two_dead_one_restart, d:one_dead_one_restart, d:killed_member_missed_a_change, d:killed_member_missed_a_reboot, d:many_restarts_forget_the_proof, d:sealed_out_member_returns, t:a_proof_outlasts_the_replacement_of_another_members_disk, t:two_that_were_cut_off_for_seconds_can_stand_in_for_two_others, t:with_two_rollbacks_tolerated_a_reboot_does_not_wait_for_two_long_dead, t:the_last_of_the_core_may_be_killed_as_the_others_lose_their_disks, t:a_proof_outlasts_the_widening_of_its_own_core, t:a_proof_outlasts_changes_that_were_compacted_away_before_the_others_restarted, t:a_proof_outlasts_a_kill_of_another_member_between_its_reboot_and_its_poll, t:a_reboot_does_not_wait_for_a_new_member_whose_disk_went_back, t:two_of_three_that_have_just_started_take_writes_though_one_wall_clock_is_wrong, t:former_members_that_ran_while_a_history_was_given_up_vote_after_a_restart, t:nodes_that_ran_while_a_history_was_given_up_lead_without_a_restart, t:the_store_serves_after_a_rebuilding_that_arrived_late | **BROKEN**: t:a_proof_outlasts_the_replacement_of_another_members_disk, t:two_that_were_cut_off_for_seconds_can_stand_in_for_two_others, t:with_two_rollbacks_tolerated_a_reboot_does_not_wait_for_two_long_dead, t:the_last_of_the_core_may_be_killed_as_the_others_lose_their_disks, t:a_proof_outlasts_the_widening_of_its_own_core, t:a_proof_outlasts_changes_that_were_compacted_away_before_the_others_restarted, t:a_proof_outlasts_a_kill_of_another_member_between_its_reboot_and_its_poll, t:a_reboot_does_not_wait_for_a_new_member_whose_disk_went_back, t:two_of_three_that_have_just_started_take_writes_though_one_wall_clock_is_wrong, t:former_members_that_ran_while_a_history_was_given_up_vote_after_a_restart, t:nodes_that_ran_while_a_history_was_given_up_lead_without_a_restart, t:the_store_serves_after_a_rebuilding_that_arrived_late | f97c6a9 |
| G16‡ | 6: A node with an old or an empty disk catches up before it votes or answers. | audit:forgetful, audit:disks, lost-disks, d:grown_first_node_old_folder, d:grown_first_node_starts_first, d:two_rollbacks_on_running_machines, d:grown_first_node_loses_its_whole_machine, t:three_disks_that_their_machines_saw_go_back_wait_for_an_operator, t:a_core_that_an_operator_went_on_without_does_not_go_on_when_it_returns, t:a_core_that_was_given_up_does_not_go_on_when_its_disks_return, t:two_disks_that_go_back_as_their_machines_reboot_lose_no_entry, t:a_store_of_an_earlier_recovery_does_not_play_on_after_a_later_one, t:former_members_do_not_bring_back_the_store_that_they_had, t:a_core_that_an_operator_went_on_without_does_not_go_on_if_a_machine_saw_that, t:members_of_an_earlier_rebuilding_do_not_undo_a_later_one_that_knew_nothing_of_it, t:an_earlier_rebuilding_whose_clock_was_ahead_does_not_undo_a_later_one, t:a_former_member_does_not_stand_with_a_membership_that_was_never_committed, t:former_members_elect_no_old_log_that_ends_with_a_membership, t:former_members_that_are_enlisted_and_then_cut_off_elect_no_old_log, t:former_members_that_had_outlasted_a_history_elect_no_old_log, t:former_members_of_a_store_that_has_shrunk_to_one_elect_no_old_log, t:an_old_core_does_not_go_on_when_its_last_member_comes_back_on_another_machine, t:an_old_core_does_not_go_on_when_its_last_member_had_applied_nothing_of_the_new_store, t:an_old_core_does_not_go_on_when_a_member_went_back_as_it_applied_its_log_again, t:an_old_core_does_not_go_on_when_two_leaders_had_one_term, t:a_child_of_an_earlier_recovery_does_not_play_on_after_a_later_one, t:a_store_of_an_earlier_recovery_with_the_same_gap_does_not_play_on, t:two_rebuildings_in_quick_succession_do_not_undo_a_later_one | **BROKEN**: d:grown_first_node_loses_its_whole_machine, t:a_core_that_an_operator_went_on_without_does_not_go_on_when_it_returns, t:a_core_that_was_given_up_does_not_go_on_when_its_disks_return, t:two_disks_that_go_back_as_their_machines_reboot_lose_no_entry, t:an_earlier_rebuilding_whose_clock_was_ahead_does_not_undo_a_later_one, t:a_former_member_does_not_stand_with_a_membership_that_was_never_committed, t:former_members_elect_no_old_log_that_ends_with_a_membership, t:former_members_that_are_enlisted_and_then_cut_off_elect_no_old_log, t:former_members_that_had_outlasted_a_history_elect_no_old_log, t:former_members_of_a_store_that_has_shrunk_to_one_elect_no_old_log, t:an_old_core_does_not_go_on_when_its_last_member_comes_back_on_another_machine, t:an_old_core_does_not_go_on_when_its_last_member_had_applied_nothing_of_the_new_store, t:an_old_core_does_not_go_on_when_a_member_went_back_as_it_applied_its_log_again, t:an_old_core_does_not_go_on_when_two_leaders_had_one_term, t:a_store_of_an_earlier_recovery_with_the_same_gap_does_not_play_on, t:two_rebuildings_in_quick_succession_do_not_undo_a_later_one | f97c6a9 |
| G17 | 6: A node that returns with writes which the cluster has lost raises a lasting alarm. | d:two_rollbacks | holds | f97c6a9 |
| G18‡ | 7: No one request stops a shard that has a healthy majority, or crashes a node. Work is metered, and what is too much is rejected whole. | audit:bulk, d:etcd_poison_txn, d:zk_multi_oom, d:table_small_updates_oom, d:etcd_small_txns_oom, d:retries_of_large_answer_oom, d:table_expiry_passes_tombstones, d:etcd_malformed_txn_swells, d:etcd_write_passes_tombstones, d:ranges_among_long_keys, d:deletions_among_long_paths, d:index_among_deleted_rows, d:many_txns_among_long_keys, t:a_stack_overflow_halts_only_its_shard, t:a_multi_of_thousands_of_deletions_reads_the_nodes_that_it_moves_in_order | **BROKEN**: d:ranges_among_long_keys, d:deletions_among_long_paths, d:index_among_deleted_rows, d:many_txns_among_long_keys, t:a_stack_overflow_halts_only_its_shard | afba054, f97c6a9 |
| G19 | 7: What cannot be refused, such as a session's end, takes effect at once and is cleaned up in steps. | audit:crowds, d:zk_ephemeral_flood, d:etcd_deletion_never_ends, d:etcd_lease_id_stops_deletion, mayhem†, p:power_in_bulk, t:it_ends_though_more_new_keys_come_between_two_steps_than_a_step_passes, t:it_ends_soon_though_its_keys_are_long, t:it_ends_soon_though_it_has_thousands_more_long_keys_than_a_step_reads | **BROKEN**: t:it_ends_soon_though_it_has_thousands_more_long_keys_than_a_step_reads | f97c6a9 |
| G20‡ | 7: No one client stops a shard or holds the others up. It has a share of queues, threads and sessions. | d:table_updates_stall_other_shards, d:zk_reader_freezes_cluster, d:etcd_reader_pins_long_reads, d:session_folds_stall, d:etcd_deletion_stalls_other_watches, d:no_rights_takes_all_connections, d:floods_to_many_logs, d:long_writes_to_many_shards, d:ranges_among_long_keys, t:it_ends_though_more_new_keys_come_between_two_steps_than_a_step_passes, t:it_ends_soon_though_its_keys_are_long, d:index_among_deleted_rows, t:a_timer_does_not_wait_for_a_crowd_that_was_due_just_before, d:many_txns_among_long_keys, t:it_ends_soon_though_it_has_thousands_more_long_keys_than_a_step_reads, d:deletions_among_long_paths | **BROKEN**: d:long_writes_to_many_shards, d:ranges_among_long_keys, d:index_among_deleted_rows, t:a_timer_does_not_wait_for_a_crowd_that_was_due_just_before, d:many_txns_among_long_keys, t:it_ends_soon_though_it_has_thousands_more_long_keys_than_a_step_reads, d:deletions_among_long_paths | afba054, f97c6a9 |
| G21 | 7: A disk that hangs or fills costs its node the lead, and the node comes back unaided. | audit:hang-fill, d:hung_sequencer, d:passing_enospc, d:hung_reads, d:two_dead_one_full_disk, d:slow_disks_no_leader, t:an_election_among_disks_that_were_slow_does_not_wait_for_a_vote_that_hangs, t:a_failover_ends_however_slow_the_disks_are, t:a_get_or_a_scan_whose_read_hangs_is_failed_though_the_disk_has_been_quick | holds | f97c6a9 |
| G22‡ | 7: No short outage or overload outlasts its cause. | d:collapse_after_client_cut, d:abandoned_wide_writes, d:etcd_resumed_watches_starve, d:zk_recursive_watch_storm, t:a_slow_clients_new_calls_do_not_wait_for_the_replies_to_those_that_timed_out, t:a_few_patient_calls_in_a_surge_do_not_keep_a_slow_clients_new_ones_waiting, t:many_patient_calls_in_a_surge_do_not_keep_a_slow_clients_new_ones_waiting, t:a_replica_whose_donor_is_moved_away_is_healthy_in_time, t:a_replica_that_is_moved_away_and_straight_back_is_healthy_in_time | **BROKEN**: t:many_patient_calls_in_a_surge_do_not_keep_a_slow_clients_new_ones_waiting, t:a_replica_whose_donor_is_moved_away_is_healthy_in_time, t:a_replica_that_is_moved_away_and_straight_back_is_healthy_in_time | afba054, f97c6a9 |
| G23 | 7: A database's bug halts only its shard, and loses nothing. Status names the entry. | p:skipped_command, t:a_mended_build_revives_a_shard_whose_command_misread_a_row, t:a_mended_build_revives_a_shard_whose_query_misread_a_row, t:a_stack_overflow_halts_only_its_shard | **BROKEN**: t:a_stack_overflow_halts_only_its_shard | f97c6a9 |

## The other promises of docs/guarantees.md

| | promise | checks | result | commit |
| --- | --- | --- | --- | --- |
| F1‡ | A shard goes on with any two of five killed, paused or cut off, also one way or from some peers only. | audit:serves, audit:cuts, failover, d:sequencer_loses_large_packets, d:idle_connections_dropped, d:two_dead_one_reboots_at_once, d:silent_dns_starves_the_disk, t:a_sequencer_that_gets_no_large_packets_is_replaced, t:three_slow_peers_among_forty_do_not_put_off_the_finding_of_a_pause, d:wrong_mtu_stalls_shard | **BROKEN**: d:wrong_mtu_stalls_shard | f97c6a9 |
| F2 | A seal gives callers a delay, and no error. | seal-storm, audit:seals, p:seals | holds | f97c6a9 |
| F3 | Healthy shards serve while the MetaStore is down. | audit:meta-down, t:a_healthy_log_gives_its_bounds_while_the_meta_store_is_down | **BROKEN**: t:a_healthy_log_gives_its_bounds_while_the_meta_store_is_down | f97c6a9 |
| F4 | A replica behind the trim point catches up by itself, also if it or its donor dies. Any number can at once. | audit:disks, power†, d:stranded_replicas, p:power_in_bulk | holds | f97c6a9 |
| F5 | A shard moves while it serves. A move that a rival overtook does not report success. | audit:moves, audit:split-move, power†, d:move_on_etcd_never_ends, d:rival_move, p:power_in_bulk | holds | f97c6a9 |
| F6 | No zone or rack holds a majority of a log where that can be avoided. A duplicate ID, a drain that leaves too few copies and an impossible placement are refused. | p:placement, t:a_second_node_of_one_id_is_refused_and_a_replacement_is_not, t:one_node_grows_to_five_copies_and_can_then_leave | holds | f97c6a9 |
| F7 | Dead and drained nodes are replaced everywhere, whenever the controller dies. A drain returns once its node holds nothing. | audit:repair, audit:drains, unsynced, d:bare_log_on_etcd_drained, d:repair_starved_by_down_shards, d:broken_stores_never_replaced, d:new_shard_on_dead_nodes, d:repair_among_old_spares | **BROKEN** during an upgrade from e51ed8b: d:repair_among_old_spares | f97c6a9 |
| F8 | Repair is throttled, an outage sets off no moves, and when a tenth of a large cluster dies each shard with a majority serves and regains five copies. | p:repair, t:every_shard_that_keeps_a_majority_serves_and_is_repaired_when_a_tenth_of_the_nodes_die | holds | f97c6a9 |
| F9 | Shards split by size and load, and move to even them out. | audit:everything, d:many_tables_cannot_split | holds | f97c6a9 |
| F10 | Writes cannot fill a quorum's disks. Tables are refused first and coordination later, while reads, sessions, deletes and drops go on. Writes resume with no restart. | audit:room, d:full_disk, d:fences_fill_disks_for_good, d:slow_follower_fills_disks, d:small_disks_drop_out, d:one_full_disk_refuses_namespace, d:all_disks_full_no_reads, t:full_disks_take_a_delete_under_a_lock_that_is_new_to_the_shard | **BROKEN**: d:all_disks_full_no_reads, t:full_disks_take_a_delete_under_a_lock_that_is_new_to_the_shard | f97c6a9 |
| F11 | On full disks a retry still gets its first answer. No split, move or snapshot begins without room. | audit:hang-fill, d:full_disk_denies_retry_after_split, p:room | holds | f97c6a9 |
| F12 | A corrupt record or store is fetched from a peer, and is never served or taken for absent. | audit:bits, d:one_read_error_deletes_entries, d:bad_sector_never_mended, d:one_bad_read_ends_lone_store, d:damaged_store_set_aside_twice, t:a_row_that_changes_in_the_block_that_is_being_built_is_not_flushed, t:a_row_that_changes_between_two_checks_of_a_compaction_is_not_kept, t:recover_replaces_neither_of_two_stores_that_await_an_audit_and_differ, t:recover_does_not_silently_choose_between_two_stores_that_differ | **BROKEN**: t:a_row_that_changes_between_two_checks_of_a_compaction_is_not_kept | f97c6a9 |
| F13 | A full disk or a failed sync acknowledges nothing. Once the disk works, the node recovers from its files with no restart. | audit:hang-fill, d:passing_enospc, d:healed_log_reuses_failed_file, d:healed_log_rewrites_in_vain, d:failed_sync_left_by_old_build | **BROKEN**: d:failed_sync_left_by_old_build | f97c6a9 |
| F14 | No write bears a time from before an outage, and one wrong wall clock fires no timer early. | audit:blackouts, audit:expiry, containers, calendars, d:one_slow_calendar_expires_rows | holds | f97c6a9 |
| F15 | A relayed log costs only time. | relays | holds | f97c6a9 |
| F16 | A switch of a layer or a loglet loses and repeats nothing, and one to an engine that does not answer seals nothing. | audit:switches, audit:loglets, unsynced | holds | f97c6a9 |
| F17 | A log on etcd is as safe as that etcd. An etcd that comes back empty stops the shard. | audit:loglets, d:etcd_log_trimmed_on_two, d:bare_log_on_etcd_drained, d:etcd_log_backlog_never_read, d:etcd_log_starves_far_node | holds | f97c6a9 |
| F18 | One node grows to five copies while it serves. | audit:growth, power†, p:power_in_bulk | holds | f97c6a9 |
| F19 | On SIGTERM a node hands over and answers the writes that it took, and sessions survive. | audit:graceful, audit:sessions-live, t:rolling_restart | holds | f97c6a9 |
| F20 | A node on another cluster's, node's or shard's files is refused, and so is one with another `secret`, a second process, and garbage. | audit:foreign, d:foreign_folder, d:foreign_folder_no_meta, d:mistyped_secret, d:grown_first_node_foreign_folder, d:foreign_folder_status, d:up_founds_on_another_cluster | holds | f97c6a9 |
| F21 | Nodes with empty disks never found a cluster by themselves. | audit:rolling, audit:growth | holds | f97c6a9 |
| F22 | Under lasting overload the excess is refused and changes nothing, and that costs no session and no failover. | audit:receipts, t:overload_is_shed_and_costs_no_session_no_failover_and_no_answer | holds | f97c6a9 |
| F23 | Queues are bounded, a slow client holds nobody up, and an unread stream is ended. A flood of connections leaves a node its files and its status. | d:peer_port_takes_last_files, d:no_rights_takes_all_connections, d:slow_reader_pins_all_writes | holds | f97c6a9 |
| F24 | Control work waits for no client, apply or disk, and a stalled shard holds up no other. | audit:no-anomaly, d:table_updates_stall_other_shards, d:silent_dns_starves_the_disk | holds | f97c6a9 |

## Tables: docs/tables.md, http.md, splits.md, table.proto and the clients

| | promise | checks | result | commit |
| --- | --- | --- | --- | --- |
| T1 | A write is all or nothing. A key's version grows and is never used again, even after a delete or a split. | audit:rows, flushes, t:a_later_recovery_leaps_past_an_earlier_one_that_it_knew_nothing_of | **BROKEN**: t:a_later_recovery_leaps_past_an_earlier_one_that_it_knew_nothing_of | f97c6a9 |
| T2 | Every node answers every call. A forwarded write goes to a second node only if the first certainly did not take it. A stale route costs a hop, and never a wrong answer. | audit:forwards, audit:receipts, audit:stale-maps | holds | f97c6a9 |
| T3 | A failure other than "outcome unknown" means that this try changed nothing, over gRPC and HTTP. | audit:receipts, retries | holds | f97c6a9 |
| T4 | An acknowledged `CreateTable` lasts, a refused one has no effect, and listings and "there is no table" are fresh. | catalog, audit:drops, t:a_core_that_an_operator_went_on_without_does_not_go_on_when_it_returns, t:a_core_that_was_given_up_does_not_go_on_when_its_disks_return, t:an_earlier_rebuilding_whose_clock_was_ahead_does_not_undo_a_later_one, t:a_former_member_does_not_stand_with_a_membership_that_was_never_committed, t:former_members_elect_no_old_log_that_ends_with_a_membership, t:former_members_that_are_enlisted_and_then_cut_off_elect_no_old_log, t:former_members_that_had_outlasted_a_history_elect_no_old_log, t:former_members_of_a_store_that_has_shrunk_to_one_elect_no_old_log, t:an_old_core_does_not_go_on_when_its_last_member_comes_back_on_another_machine, t:an_old_core_does_not_go_on_when_its_last_member_had_applied_nothing_of_the_new_store, t:an_old_core_does_not_go_on_when_a_member_went_back_as_it_applied_its_log_again, t:an_old_core_does_not_go_on_when_two_leaders_had_one_term, t:two_rebuildings_in_quick_succession_do_not_undo_a_later_one, t:a_rebuilding_that_was_cut_short_does_not_undo_what_the_old_store_did_since | **BROKEN**: t:a_core_that_an_operator_went_on_without_does_not_go_on_when_it_returns, t:a_core_that_was_given_up_does_not_go_on_when_its_disks_return, t:an_earlier_rebuilding_whose_clock_was_ahead_does_not_undo_a_later_one, t:a_former_member_does_not_stand_with_a_membership_that_was_never_committed, t:former_members_elect_no_old_log_that_ends_with_a_membership, t:former_members_that_are_enlisted_and_then_cut_off_elect_no_old_log, t:former_members_that_had_outlasted_a_history_elect_no_old_log, t:former_members_of_a_store_that_has_shrunk_to_one_elect_no_old_log, t:an_old_core_does_not_go_on_when_its_last_member_comes_back_on_another_machine, t:an_old_core_does_not_go_on_when_its_last_member_had_applied_nothing_of_the_new_store, t:an_old_core_does_not_go_on_when_a_member_went_back_as_it_applied_its_log_again, t:an_old_core_does_not_go_on_when_two_leaders_had_one_term, t:two_rebuildings_in_quick_succession_do_not_undo_a_later_one, t:a_rebuilding_that_was_cut_short_does_not_undo_what_the_old_store_did_since | f97c6a9 |
| T5 | Once a drop is answered no node reads or writes the table. A drop or a change of settings reaches every shard or none. | audit:drops, audit:settings, catalog | holds | f97c6a9 |
| T6 | A dropped table's space comes back. | d:full_disk, dropped_space | holds | f97c6a9 |
| T7 | A retry does not land in a new table of the same name. | audit:drops | holds | f97c6a9 |
| T8 | An index shows exactly the rows, also while it is built and after faults and splits. | audit:queries, flushes, d:index_ranges_match_nan | holds | f97c6a9 |
| T9 | A scan of a whole table gives each lasting row exactly once, across splits and moves. | audit:queries, retries, d:export_across_drop | holds | f97c6a9 |
| T10 | A watch has no gap and no repeat from its first rows on, on any node, across failovers and splits, or says that its cursor is too old. | audit:feeds, retries, d:table_cursor_of_another_cluster, d:http_cursor_too_long, t:cursors_of_the_first_release_are_refused_since_they_name_no_cluster | holds | f97c6a9 |
| T11 | A cursor lasts until a change after it has outlived the retention, and a running watch stays young. After a restore or `recover` it is too old. | d:running_watch_too_old, t:a_cursor_outlasts_an_upgrade_from_the_first_release | **BROKEN**: t:a_cursor_outlasts_an_upgrade_from_the_first_release | f97c6a9 |
| T12 | A row expires in the log, and never early. | audit:expiry | holds | f97c6a9 |
| T13 | Within a partition an earlier holder of a lock cannot write after a later one, also across a split (docs/write-a-layer.md). | audit:fencing | holds | f97c6a9 |
| T14 | Promises 1 to 6, versions, answers, tokens and timers hold across a split. One that is cut short is finished unaided. | audit:splits, audit:repair, power†, unsynced, p:power_in_bulk, t:recover_finishes_a_split_however_often_it_was_cut_short | holds | f97c6a9 |
| T15 | Reads of a hot shard that are spread over its replicas stay linearizable. | audit:everything, flushes | holds | f97c6a9 |
| T16 | A row may have 1 MiB, and a write 4 MiB and 10,000 mutations. | d:import_write_too_much_work, t:a_write_of_ten_thousand_rows_is_taken_with_any_number_of_indexes_from_the_second_format_on, t:a_write_may_replace_many_large_rows_that_an_index_has_to_read | **BROKEN**: t:a_write_may_replace_many_large_rows_that_an_index_has_to_read | f97c6a9 |
| T17 | An import saves every line before a malformed one, resumes after a crash, and does not resume into another table, cluster or file. It reads what `scan --json` prints. | d:import_resumes_into_new_table, d:import_deletes_lasting_rows, d:export_cannot_be_imported, d:import_write_too_much_work | holds | f97c6a9 |
| T18 | Over HTTP, a write with a session and a request takes effect at most once, through any node. | retries, forgetting | holds | f97c6a9 |
| T19 | The clients never apply a retry twice, and their watches move to another node with no gap and no repeat. | retries, d:rust_client_keeps_dead_connection, d:rust_client_after_new_secret, t:eight_unread_watchers_do_not_stop_their_clients_other_calls | holds | f97c6a9 |
| T20 | From a client, any error but `OutcomeUnknown` means that nothing changed. | retries, d:python_close_denies_writes, d:client_denies_write_after_drop | holds | f97c6a9 |

## Bare logs: log.proto

| | promise | checks | result | commit |
| --- | --- | --- | --- | --- |
| L1 | An acknowledged entry is durable at its position. | bare_logs, d:bare_log_on_etcd_drained, d:one_read_error_deletes_entries | holds | f97c6a9 |
| L2 | Each entry gets one outcome, those of a stream keep their order, and a refused one never enters. Followers see the same entries with no gap. | bare_logs | holds | f97c6a9 |
| L3 | `GetBounds` is linearizable, and what is trimmed is given up for good. | bare_logs, d:bare_log_stale_bounds | holds | f97c6a9 |
| L4 | A bare log fails over as a shard does. | bare_logs, d:bare_log_client_stays_on_cut_off_node, d:untrimmed_log_fills_its_chain, d:long_chains_outgrow_a_message | holds | f97c6a9 |

## The namespace: docs/namespace.md

| | promise | checks | result | commit |
| --- | --- | --- | --- | --- |
| N1 | A session's requests run in the order sent, also when pipelined, across seals and connections. | audit:session-order, audit:one-order | holds | f97c6a9 |
| N2 | An event comes before any reply that shows its change. | audit:watches, audit:listeners | holds | f97c6a9 |
| N3 | A client that moves never goes back in time, and its one-time watches miss no change. | audit:watches, referee | holds | f97c6a9 |
| N4 | Persistent and recursive watches are told what they missed, or to list again. No change goes by in silence. | audit:listeners, d:zk_forgotten_deletion_untold | holds | f97c6a9 |
| N5 | No failover or outage expires a client that keeps in touch. A cut-off node sends its clients away. | audit:sessions-live, d:zk_busy_session_expires, d:zk_cut_off_keeps_client | holds | f97c6a9 |
| N6 | A session's end removes its ephemeral nodes for good, and a close is answered after the last. | audit:ephemerals-go, audit:crowds, d:dead_lock_outlives_slow_disks, d:dead_lock_outlives_crash_loop, mayhem†, p:power_in_bulk, d:slow_commits_stop_expiry | **BROKEN**: d:slow_commits_stop_expiry | f97c6a9 |
| N7 | A lock never has two holders with live sessions, and `stratum ns lock` stops its command when it loses one. | referee, d:zk_cut_off_keeps_client, d:ns_lock_leaves_children, d:ns_lock_timeout_ignored | holds | f97c6a9 |
| N8 | Results, errors and events are ZooKeeper's, but for the listed differences. A failed multi fires nothing. | d:zk_exists_watch_never_fires, d:zk_quota_ignored, t:random_requests_get_zookeepers_answers_and_events | holds | f97c6a9 |
| N9 | Empty containers and expired TTL nodes go, and none goes early. | containers | holds | f97c6a9 |

## The key-value store: docs/kv.md

| | promise | checks | result | commit |
| --- | --- | --- | --- | --- |
| K1 | Answers, revisions, errors and events are etcd's, but for the listed differences, and its clients work unchanged. | audit:revisions, d:etcd_revoke_wrong_revision, d:etcd_stream_limit_hangs, t:random_calls_get_the_same_answers_and_events_as_from_etcd, t:etcdctl_works, t:the_concurrency_package_works | holds | f97c6a9 |
| K2 | Histories are linearizable, and past revisions read as they were. | audit:one-order, audit:ledgers, flushes, power†, p:power_in_bulk | holds | f97c6a9 |
| K3 | "No leader", "too many requests" and an exceeded limit mean that nothing changed. A revocation or a lock that has begun is never called refused. | audit:at-most-once, audit:bulk | holds | f97c6a9 |
| K4 | A watch that resumes has no gap and no repeat, and one from "now" begins after every answered write. | audit:feeds, audit:bulk | holds | f97c6a9 |
| K5 | A slow watcher gets every event, or is told why not. | audit:feeds, d:etcd_watch_stuck_at_large_revision, d:etcd_resumed_watches_starve, d:etcd_deletion_never_ends, t:it_ends_though_more_new_keys_come_between_two_steps_than_a_step_passes, t:it_ends_soon_though_its_keys_are_long, t:it_ends_soon_though_it_has_thousands_more_long_keys_than_a_step_reads | **BROKEN**: t:it_ends_soon_though_it_has_thousands_more_long_keys_than_a_step_reads | f97c6a9 |
| K6 | A lease lasts its TTL from each confirmed renewal. An abandoned one ends, and its keys go. | audit:leases, elections, d:etcd_lease_id_stops_deletion, d:dead_lock_outlives_slow_disks, d:slow_commits_stop_expiry | **BROKEN**: d:slow_commits_stop_expiry | f97c6a9 |
| K7 | A lock has one holder, and a call that was given up never takes it from its retry. | audit:locks, audit:late-locks | holds | f97c6a9 |
| K8 | An election has one leader. `Leader` and `Observe` show it in order, and only it can proclaim. | elections | holds | f97c6a9 |
| K9 | Compaction holds at once, and frees all that it should. | d:kv_lease_takes_deletions_timer | holds | f97c6a9 |

## Operating: docs/operations.md, runbook.md, backup.md and formats.md

| | promise | checks | result | commit |
| --- | --- | --- | --- | --- |
| O1 | `/healthz` is 200 only on a node that is caught up and serving. A shard that cannot commit is reported as down within seconds. | audit:majority, status, d:hung_reads, d:status_misses_idle_replica, d:foreign_folder_status | holds | f97c6a9 |
| O2 | `/v1/status` answers within a second during faults. | status, d:status_rests_after_pause | holds | f97c6a9 |
| O3 | `/v1/verify` tells a replica that is being filled from one that is missing or has diverged. | audit:replicas-agree, p:flipped_bit | holds | f97c6a9 |
| O4 | `stratum recover` changes nothing without `--accept-loss`. With it, a shard loses only the end of its log, and shards that serve are left alone. | d:recover_map_before_move, d:recover_map_before_split, d:recover_parent_before_split, d:recover_reuses_shard_id, d:recover_fences_out_holders, t:recover_finds_the_entries_of_a_log_that_was_sealed_unknown_to_any_map, t:recover_finds_the_unflushed_rows_after_a_trimmed_seal_that_no_map_knows_of, t:recover_finds_two_children_whose_elders_are_lost, t:recover_forks_a_lost_child_again_from_a_parent_that_goes_back, t:recover_takes_a_lost_childs_rows_from_an_older_store_of_its_parent, t:recover_plays_what_a_server_kept_of_a_log_that_was_trimmed_without_it, t:recover_replaces_neither_of_two_stores_that_await_an_audit_and_differ, t:recover_places_a_segment_by_the_time_of_a_store, t:recover_places_a_segment_whose_boots_an_old_build_has_forgotten, t:recover_takes_a_segments_end_from_three_servers_that_have_rebooted_twice, t:recover_takes_a_segments_end_from_three_servers_that_an_old_build_has_started, t:recover_takes_a_segments_end_from_two_of_three_servers_with_no_fingerprint, t:recover_repeats_no_trim_of_another_history, t:recover_finds_the_unflushed_rows_on_servers_of_an_old_build, t:a_third_recovery_does_not_go_on_from_a_store_of_the_first, t:recover_does_not_silently_choose_between_two_stores_that_differ, t:a_later_recovery_leaps_past_an_earlier_one_that_it_knew_nothing_of, t:recover_forks_a_lost_child_again_while_a_replica_stays_down | **BROKEN**: t:recover_takes_a_lost_childs_rows_from_an_older_store_of_its_parent, t:recover_plays_what_a_server_kept_of_a_log_that_was_trimmed_without_it, t:recover_places_a_segment_whose_boots_an_old_build_has_forgotten, t:recover_takes_a_segments_end_from_three_servers_that_an_old_build_has_started, t:recover_takes_a_segments_end_from_two_of_three_servers_with_no_fingerprint, t:a_later_recovery_leaps_past_an_earlier_one_that_it_knew_nothing_of, t:recover_forks_a_lost_child_again_while_a_replica_stays_down | f97c6a9 |
| O5 | `recover` is the way on when too many disks are gone, and succeeds only once every shard has taken a write. | d:recover_leaves_shards_dead, d:recover_local_log, d:local_log_cannot_be_recovered, d:recover_waits_for_leaver, t:a_store_that_takes_most_of_a_message_is_rebuilt, t:a_store_that_is_larger_than_a_message_is_rebuilt, t:recover_fails_on_a_bare_log_with_a_hole_and_says_how_to_pass_it, t:recover_repeats_a_trim_that_no_map_knows_of, t:recover_passes_over_a_store_with_a_bad_block, t:recover_soon_says_that_the_last_store_has_a_bad_block, t:recover_brings_up_the_child_of_a_split_that_begins_meanwhile, t:recover_passes_over_a_store_that_the_others_outvote, t:recover_finishes_a_split_however_often_it_was_cut_short | holds | f97c6a9 |
| O6 | A skipped command has no effect on any replica or in a restore. A skip is refused if a replica may have applied it. | p:skipped_command, t:a_panic_halts_one_shard_until_it_is_skipped_everywhere_and_in_the_backup, t:an_entry_that_one_replica_has_acknowledged_is_not_skipped | holds | f97c6a9 |
| O7 | After wrong calendars are corrected, reads, writes, sessions and leases go on. | d:calendar_ahead, forgetting | holds | f97c6a9 |
| O8 | A restore gives each shard exactly as it was at the chosen moment, across failovers and splits. | audit:restores, unsynced, d:backup_splices_histories, d:restore_ignores_offset, d:restore_split_with_skew, d:restore_again_does_nothing, t:a_moment_between_such_a_rollback_and_the_next_snapshot_is_refused, t:a_note_of_a_lost_history_does_not_join_a_backup_to_it, t:a_backup_restores_what_it_offers, t:a_backup_that_the_first_release_shipped_last_is_not_joined_to_another_history, t:a_lost_store_is_not_put_in_a_backup_while_the_checksum_layer_is_off, t:an_upgrade_does_not_join_a_backup_to_a_history_that_began_within_a_round | **BROKEN**: t:a_lost_store_is_not_put_in_a_backup_while_the_checksum_layer_is_off, t:an_upgrade_does_not_join_a_backup_to_a_history_that_began_within_a_round | f97c6a9 |
| O9 | A restored cluster has the tables, indexes and feeds of that moment, and the newest rights. | d:restore_misses_table, d:restore_phantom_index, p:restored_rights | holds | f97c6a9 |
| O10 | A damaged or incomplete backup is refused before anything is written. A restore that is cut short can be given again. | d:restore_cannot_resume, t:a_damaged_or_incomplete_backup_is_refused_before_anything_is_written | holds | f97c6a9 |
| O11 | A backup has no hole after a failover. `backup wait` returns once all is in it. If it falls behind, status warns, and it holds the log back only within a bound. | audit:backup, audit:everything, d:backup_place_emptied, d:backup_stops_unnoticed, t:an_idle_shard_loses_no_moment_while_most_of_its_replicas_are_down, t:an_epoch_that_was_begun_by_clocks_that_were_ahead_has_the_moments_after_their_correction, t:a_backup_goes_on_after_two_recoveries_that_miss_each_other | **BROKEN**: t:an_idle_shard_loses_no_moment_while_most_of_its_replicas_are_down, t:an_epoch_that_was_begun_by_clocks_that_were_ahead_has_the_moments_after_their_correction, t:a_backup_goes_on_after_two_recoveries_that_miss_each_other | f97c6a9 |
| O12 | Any moment within `--keep` stays restorable, and only what has expired is deleted. | d:backup_without_delete, t:a_hole_costs_no_moment_at_which_the_shard_was_idle_before_it, t:a_head_that_lands_late_takes_no_moment_back, t:an_upgrade_of_all_at_once_leaves_no_hole, t:an_epoch_that_was_begun_by_clocks_that_were_ahead_has_the_moments_after_their_correction, t:a_backup_goes_on_after_two_recoveries_that_miss_each_other | **BROKEN**: t:an_upgrade_of_all_at_once_leaves_no_hole, t:an_epoch_that_was_begun_by_clocks_that_were_ahead_has_the_moments_after_their_correction, t:a_backup_goes_on_after_two_recoveries_that_miss_each_other | f97c6a9 |
| O13 | An entry, a store, a backup or a peer of a newer or an incompatible build is refused, and never misread, skipped or discarded. A layer goes on only if every replica has it. | p:newer_build, p:newer_backup, p:upgraded_backup, t:a_folder_in_a_newer_format_is_refused_and_left_alone, t:a_folder_and_a_backup_from_before_formats_could_grow_are_refused_and_left_alone | holds (a build that lacks a layer is tried only in the simulator) | f97c6a9 |
| O14 | Nodes can be restarted or upgraded one at a time, and an upgrade can be taken back until new features are used. | audit:graceful, p:upgrade, p:upgraded_backup, p:downgrade, d:upgrade_taken_back | **BROKEN**: p:downgrade, d:upgrade_taken_back | f97c6a9 |

## Security: docs/security.md

| | promise | checks | result | commit |
| --- | --- | --- | --- | --- |
| S1 | With TLS, a missing, expired, revoked or foreign certificate gets no answer from any port, also on an open connection. | audit:rights, d:revoked_key_works_during_rotation, d:emptied_crl_revives_keys | holds | f97c6a9 |
| S2 | A client cannot pass for a node, and so reach logs, snapshots or the MetaStore. | audit:rights | holds | f97c6a9 |
| S3 | A client cannot go beyond its grants, by any node or endpoint. | audit:rights, catalog, d:kv_revoke_deletes_foreign_key, d:kv_lease_takes_deletions_timer, d:session_of_another_client, t:an_unbound_session_is_not_taken_by_a_similar_name_that_writes_first, p:upgraded_sessions | holds | f97c6a9 |
| S4 | Grants last, and reach every node in moments. A revoked right does not come back, and no watch outlives its right. | catalog, audit:tls, t:a_core_that_an_operator_went_on_without_does_not_go_on_when_it_returns, t:a_core_that_was_given_up_does_not_go_on_when_its_disks_return, t:an_earlier_rebuilding_whose_clock_was_ahead_does_not_undo_a_later_one, t:a_former_member_does_not_stand_with_a_membership_that_was_never_committed, t:former_members_elect_no_old_log_that_ends_with_a_membership, t:former_members_that_are_enlisted_and_then_cut_off_elect_no_old_log, t:former_members_that_had_outlasted_a_history_elect_no_old_log, t:former_members_of_a_store_that_has_shrunk_to_one_elect_no_old_log, t:an_old_core_does_not_go_on_when_its_last_member_comes_back_on_another_machine, t:an_old_core_does_not_go_on_when_its_last_member_had_applied_nothing_of_the_new_store, t:an_old_core_does_not_go_on_when_a_member_went_back_as_it_applied_its_log_again, t:an_old_core_does_not_go_on_when_two_leaders_had_one_term, t:two_rebuildings_in_quick_succession_do_not_undo_a_later_one, t:a_rebuilding_that_was_cut_short_does_not_undo_what_the_old_store_did_since | **BROKEN**: t:a_core_that_an_operator_went_on_without_does_not_go_on_when_it_returns, t:a_core_that_was_given_up_does_not_go_on_when_its_disks_return, t:an_earlier_rebuilding_whose_clock_was_ahead_does_not_undo_a_later_one, t:a_former_member_does_not_stand_with_a_membership_that_was_never_committed, t:former_members_elect_no_old_log_that_ends_with_a_membership, t:former_members_that_are_enlisted_and_then_cut_off_elect_no_old_log, t:former_members_that_had_outlasted_a_history_elect_no_old_log, t:former_members_of_a_store_that_has_shrunk_to_one_elect_no_old_log, t:an_old_core_does_not_go_on_when_its_last_member_comes_back_on_another_machine, t:an_old_core_does_not_go_on_when_its_last_member_had_applied_nothing_of_the_new_store, t:an_old_core_does_not_go_on_when_a_member_went_back_as_it_applied_its_log_again, t:an_old_core_does_not_go_on_when_two_leaders_had_one_term, t:two_rebuildings_in_quick_succession_do_not_undo_a_later_one, t:a_rebuilding_that_was_cut_short_does_not_undo_what_the_old_store_did_since | f97c6a9 |
| S5 | A watch does not list what an ACL keeps its client from listing. | d:zk_acl_listing_bypass, d:zk_watch_lists_hidden_deletions, d:zk_trailing_slash_lists_deleted | holds | f97c6a9 |
| S6 | A client cannot fill a node's memory or spend another's share. All that it makes a node hold is charged to it. | d:no_rights_memory, d:zk_watch_memory, d:etcd_watch_memory, d:no_rights_pinned_buffers, d:slow_reader_pins_all_writes, d:zk_paced_reader_pins_all_writes, d:leases_fill_memory, d:long_keys_fill_memory, d:unfinished_frames_fill_memory | holds | f97c6a9 |
| S7 | A stranger cannot fill a node's memory with handshakes, or keep others out. | d:peer_port_takes_last_files | holds | f97c6a9 |
| S8 | Without TLS a node listens only on loopback, unless it is told `--insecure`. Certificates can be renewed while it runs. | audit:tls, p:loopback | holds | f97c6a9 |
| S9 | Another site's page or a stored value cannot call a node, frame the console or run in it. | t:no_other_site_can_have_a_browser_call_a_node, t:it_shows_the_cluster_and_its_data_as_text_and_then_a_lost_node | holds | d7ee1a9 |
| S10 | Logs tell no key, secret, password or stored value, and a backup's credentials are never stored, sent or logged. | p:discretion, t:the_most_talkative_node_tells_no_secret | holds | f97c6a9 |

## Your own databases and layers: docs/architecture.md, write-a-database.md and write-a-layer.md

| | promise | checks | result | commit |
| --- | --- | --- | --- | --- |
| Y1 | Any deterministic database gets promises 1 to 6, sharding, listings and watches. The test kit fails one that is not deterministic, or is sharded wrongly. | t:watchers_see_every_event_once_though_shards_split_and_nodes_die, t:every_job_is_finished_once_though_nodes_die_and_workers_give_up, t:a_watch_and_a_listing_miss_nothing_though_shards_split_and_nodes_die, t:an_answer_from_the_machines_clock, t:a_row_in_the_order_of_a_hash_table, t:a_wrong_place_of_is_caught, t:a_command_that_touches_two_partitions_is_caught | holds for the two example databases | d7ee1a9 |
| Y2 | A rejected command takes back all that it did, on every replica alike. | audit:bulk | holds for the three that come with it | f97c6a9 |
| Y3 | A node whose stack breaks a layer's rules does not start. Switching a layer off leaves the log's meaning as it was. | audit:seals, t:a_node_with_a_wrong_stack_says_why_and_ends_before_it_touches_its_disk | holds | f97c6a9 |

## The last check

It ran once at f97c6a9, by a reviewer who wrote none of the code. Nothing that failed was run again. It found no bug that was not known.

- All 32 scenarios of the audit passed, and so did the 145 of the customer's 153 defect scripts that can share a machine.
- The other eight need a machine to themselves, and **were not run on this code**. They passed once each at afba054, so their rows name that commit.
  On that commit 1,000 nodes also kept every promise in one run of `failover.json` at 4,000 calls a second, with the data in memory. The longest stall was 148 ms.
- Of the customer's 31 parts 27 passed, none failed, and four gave no verdict. Those four are [`power` and `mayhem`](../replaced-checks/power-in-bulk.md), in which no check failed, and
  [`divergence` and `divergence-young`](../replaced-checks/divergence-check.md), which can no longer set their scene. Their replacements passed.
- Of the 17 scripts in testing/promises only `downgrade` failed, which is a known issue.
- Thirteen scripts of open bugs were run, and ten showed theirs. `ranges_among_long_keys`, `deletions_among_long_paths` and `long_writes_to_many_shards` passed, and [still count as broken](#results-that-were-judged-by-hand).
- kazoo passed 297 tests, Patroni 5, and kube-apiserver 14 of 15. Its `TestManyLargeSecrets` asks for a page of over 128 MiB, which is refused. `many-clients.json` kept every promise, with no refusal or eviction.

The runs shared 32 cores, at load averages of up to 182. `seal-storm` passed in both sizes, and reached R9's 50,000 appends a second on nine nodes.
**On five it reached only 45,700**, with a stall of 2.9 s, while the disk was busy. It was not measured again on this code. At b0fe8a2 both sizes reached 50,000.

### A run at b0fe8a2 had one new failure

The whole check ran there too, before the last fixes, on 14 cores. **The audit's `hang-fill` failed its check `serves`**, at a load average of about 177: no ZooKeeper write was answered in one spell of 3 s.
Writes took 1.1 to 1.5 s, and the audit's client hangs up after 1 s. No answer was wrong. **[The overload is inferred, and was not shown](../searches/five-failures-under-overload.md#a-sixth-in-a-later-run-hang-fill-not-reproduced).**
To compare, the scenario was run once more on that build and once on 6a16fc57, and both passed. So did it in the last check.

The audit's other 31 scenarios passed. The other parts, scripts and suites ended as in the last check, except that of twelve scripts of open bugs only `ranges_among_long_keys` passed.

### In a run at 10f6ca2 `skips` failed

That was [its known race](../replaced-checks/skips-check.md). One replica got stuck 0.1 s after the others, the skip in between was rightly refused, and then two nodes were emptied.
The script never gives the `--without` that this calls for. Its rows have `p:skipped_command` in its place, which passed. `skips` passed at b0fe8a2 and in the last check.
`seal-storm` reached only 35,654 appends a second on five nodes, with a stall of 2.5 s, while the disk was busy. Measured again after that run, with less beside it, it reached 50,000.

At 10f6ca2, 14 simulations passed 2,000 new seeds each, and `tables` passed 1,999 of 2,000: seed 96001218 failed [in the harness](../replaced-checks/stray-row-on-a-failing-disk.md). `wide` had not ended, and one of its seeds had failed, [by a check that was wrong](../replaced-checks/check-of-wide.md).

### An earlier run that day had five failures

It ran at c328543, beside builds and CI, at load averages of up to 573. None of the five was a lost write or a wrong answer.
`skips` failed by the same race: the power was cut before two replicas were stuck. The other four were too slow:

| scenario | how it failed | load average |
| --- | --- | --- |
| `cuts`, of the audit | no ZooKeeper write was served in one spell of 3 s, though there was a majority | 160 |
| `power-growth`, of `power` | the heavy load got 1,884 writes through, of the 2,000 that it wants | over 500 |
| `power-moves`, of `power` | "a change of settings stays half done". It was whole, but the check drops answers that take over 300 ms | over 500 |
| `p:power_in_bulk` | a node was still catching up 40 s after the faults had ended | over 500 |

[The causes](../searches/five-failures-under-overload.md) of `cuts` and `power-moves` are shown. **For the other two the overload is inferred, and was not shown.** To compare, they were run once more at loads of 150 to 230, on that commit and on 0554a2c.
Neither broke a promise, though `power_in_bulk` gave no verdict on either. None of the four failed at 10f6ca2, or in the last check.
In that earlier run `seal-storm` passed at only 14,237 appends a second on five nodes, with a stall of 4.2 s. In the comparison both commits reached 50,000, twice.

The test `chaos::switches` failed in those same minutes. With the log on an outside etcd and one node paused, no ZooKeeper write was answered for two minutes, so its rows were never read back.
No answer was wrong. The stall began as the disk became saturated, and [slow syncs under etcd bring it about again](../searches/five-failures-under-overload.md). It passed in the next run of CI.

## Results that were judged by hand

- A `t:` test that is expected to fail counts as broken. The check runs no `t:` test. Those of these rows ran in `make test`, which passed at f97c6a9. A row that has no other check keeps its older commit.
- `d:ranges_among_long_keys` counts as broken, though a bystander waited only 0.7 s at f97c6a9. It failed 3 of 8 runs on a loaded machine.
- `d:catch_up_at_saturation` and `d:long_writes_to_many_shards` count as broken, though they pass on an idle machine. So does `d:deletions_among_long_paths`.
  At f97c6a9 the last two passed, and a bystander waited 1.6 and 1.5 s. At b0fe8a2 both failed, with 2.2 and 2.9 s.
- The list had 13 broken at 8e680c1. The others are judged more strictly, or have known issues that were found, or given a test, since.
- `d:etcd_write_passes_tombstones` passed with 3,500,000 deleted keys. The wait has no hard bound.
- `audit`, earlier, at 76c6a63: in its first run `meta-down`, `restarts` and `hang-fill` did not serve or recover in time, and no answer was wrong. Other work saturated the machine's one disk during all three, and each cluster took a minute to reach its first fault. That cause is inferred. A second run, with the disk free, passed all 32.
