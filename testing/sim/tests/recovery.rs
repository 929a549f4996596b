//! `recover` loses nothing that a running node holds, and says that it is done only when it is.

use stratum_sim::runner;

macro_rules! stories {
    ($($name:ident),+ $(,)?) => {$(
        #[test]
        fn $name() {
            let report = runner::run(stratum_sim::stack::recovery::$name, 0..4, 2, |_, _| {});
            assert!(report.failures.is_empty(), "{:#?}", report.failures);
        }
    )+};
}

stories!(
    tokens_rise_though_most_survivors_clocks_are_behind,
    recover_finds_a_shard_that_moved_unknown_to_the_members,
    recover_finds_a_shard_that_split_unknown_to_the_members,
    recover_does_not_choose_an_empty_store_over_one_that_is_out_of_order,
    recover_prefers_a_sound_store_to_one_that_awaits_an_audit,
    recover_plays_a_sound_store_as_far_as_a_damaged_one,
    recover_says_what_only_a_damaged_store_had,
    recover_passes_over_a_damaged_store_that_is_further,
    recover_says_that_it_took_a_damaged_store_over_an_old_one,
    recover_does_not_replace_an_old_store_by_a_damaged_one,
    recover_replaces_neither_of_two_stores_that_await_an_audit_and_differ,
    recover_finds_the_two_that_agree_of_three_stores_that_await_an_audit,
    recover_takes_no_store_for_sound_whose_report_is_late,
    recover_takes_no_store_for_sound_whose_replica_has_started_over,
    recover_does_not_pass_over_a_store_that_gives_no_digest,
    recover_goes_on_from_a_damaged_store_that_is_further_than_its_log,
    recover_goes_on_from_a_damaged_store_that_is_further_than_a_sound_one,
    recover_compares_stores_that_are_behind_the_trim_point,
    recover_reads_a_store_that_is_behind_the_trim_point_whole,
    recover_adopts_no_store_that_has_met_damage_since_it_was_chosen,
    recover_names_the_node_that_it_went_on_without,
    recover_gives_up_no_node_that_goes_down_after_it_has_begun,
    recover_seals_no_log_without_a_server_that_answered_its_survey,
    recover_soon_names_a_replica_that_has_halted,
    recover_soon_names_a_replica_that_has_no_room,
    recover_names_a_hole_though_it_fails_for_a_replica,
    recover_does_not_take_its_own_seal_for_one_that_was_cut_short,
    recover_soon_says_that_a_block_has_gone_bad_since_it_was_read,
    recover_does_not_replace_the_store_that_was_kept_by_an_emptied_one,
    recover_prefers_a_sound_store_though_the_log_is_trimmed_past_all,
    recover_passes_over_a_store_with_a_bad_block,
    recover_soon_says_that_the_last_store_has_a_bad_block,
    a_split_is_refused_until_its_shard_is_recovered,
    recover_brings_up_the_child_of_a_split_though_its_watches_lag,
    a_store_of_an_earlier_recovery_does_not_play_on_after_a_later_one,
    a_child_of_an_earlier_recovery_does_not_play_on_after_a_later_one,
    two_recoveries_that_miss_each_other_give_out_other_table_ids,
    one_clock_that_is_ahead_does_not_put_a_rebuilding_after_a_later_one,
    a_third_recovery_does_not_go_on_from_a_store_of_the_first,
    a_third_recovery_does_not_wait_for_a_stopped_store_of_the_first,
    a_third_recovery_asks_before_it_goes_back_to_the_first,
    a_third_recovery_goes_on_from_the_history_that_its_map_lacks_if_told_to,
    a_store_made_under_another_rebuilding_does_not_pass_for_a_shard_of_the_same_id,
    a_third_recovery_does_not_guess_which_of_two_was_the_later,
    recover_does_not_go_back_to_a_store_that_an_earlier_recovery_left_out,
    a_later_recovery_leaps_past_an_earlier_one_that_it_knew_nothing_of,
    a_repeat_leaps_past_an_earlier_one_that_was_undone,
    a_third_recovery_that_is_cut_short_after_its_trim_does_not_go_back_to_the_first,
    a_third_recovery_says_what_to_do_with_a_replica_in_quarantine,
    recover_goes_past_a_store_that_skipped_a_gap_which_no_map_knows_of,
    recover_finishes_a_split_however_often_it_was_cut_short,
    recover_fails_on_a_bare_log_with_a_hole_and_says_how_to_pass_it,
    recover_leaves_no_reader_waiting_for_an_entry_that_a_seal_cut_off,
    recover_repeats_a_trim_that_no_map_knows_of,
    recover_repeats_no_trim_of_another_history,
    recover_finds_the_stores_that_no_map_knows_of,
    recover_finds_the_entries_of_a_log_that_moved_unknown_to_any_map,
    recover_finds_the_unflushed_rows_of_shards_that_no_map_knows_of,
    recover_finds_the_splits_that_no_map_knows_of,
    recover_finishes_a_split_that_no_map_knows_of,
    recover_keeps_a_table_that_was_made_on_a_child_and_its_parent,
    recover_lets_a_child_serve_a_table_that_its_store_never_admitted,
    a_parent_takes_no_write_that_its_unfinished_child_would_lack,
    a_parent_takes_no_write_that_a_late_store_of_its_child_would_lack,
    recover_finds_the_entries_of_a_log_that_was_sealed_unknown_to_any_map,
    recover_finds_the_unflushed_rows_of_a_shard_that_was_sealed_unknown_to_any_map,
    recover_finds_the_children_that_nothing_of_their_parent_tells_of,
    recover_finds_the_unflushed_rows_after_a_trimmed_seal_that_no_map_knows_of,
    recover_finds_the_unflushed_rows_after_a_restart_and_a_trimmed_seal_that_no_map_knows_of,
    recover_finds_the_unflushed_rows_after_two_reboots_and_a_trimmed_seal_that_no_map_knows_of,
    recover_places_a_segment_however_often_its_servers_have_rebooted,
    recover_places_a_segment_by_the_boots_that_its_servers_remember,
    recover_places_a_segment_by_the_time_of_a_store,
    recover_places_a_trimmed_segment_rightly,
    recover_takes_a_segments_end_from_the_fingerprint_of_an_empty_one,
    recover_is_sure_of_a_segment_that_stayed_empty,
    recover_does_not_take_a_segment_for_empty_on_a_disk_that_went_back,
    recover_does_not_take_a_segments_end_from_a_disk_that_went_back,
    recover_takes_a_segments_end_from_three_servers_that_are_intact,
    recover_does_not_take_a_segments_end_from_a_newcomer_that_fell_behind,
    recover_does_not_take_a_segments_end_from_disks_that_are_known_to_have_gone_back,
    recover_does_not_take_a_segments_end_from_a_server_that_was_repaired_elsewhere,
    recover_does_not_take_a_segments_end_from_servers_that_are_still_copying_it,
    recover_does_not_take_a_lost_server_for_empty_because_it_was_left_out,
    recover_does_not_take_two_servers_for_a_majority_of_a_log_that_grew,
    recover_takes_a_segments_end_from_three_servers_that_have_rebooted,
    recover_takes_a_segments_end_from_three_servers_that_have_rebooted_twice,
    recover_takes_a_segments_end_from_two_of_three_servers,
    recover_takes_a_local_segments_end_from_its_one_server,
    recover_does_not_take_a_local_segments_end_from_a_disk_that_went_back,
    recover_does_not_believe_a_lone_server_that_went_back_and_copied_on,
    recover_finds_a_child_whose_elder_is_lost,
    recover_finds_two_children_whose_elders_are_lost,
    recover_finds_two_children_whose_elders_are_lost_in_an_unfinished_split,
    recover_finds_two_children_whose_elders_are_lost_at_a_second_try,
    recover_finds_the_child_of_a_lost_elder,
    recover_forks_a_lost_child_again_from_a_parent_that_goes_back,
    recover_forks_a_lost_child_again_at_a_second_try,
    recover_forks_no_lost_child_over_a_grandchild_that_is_left,
    recover_takes_a_lost_grandchilds_rows_from_the_first_parent,
    a_second_recover_keeps_the_child_that_stands_in_for_a_lost_one,
    recover_takes_an_adopted_store_across_an_unfinished_split,
    recover_finds_the_unflushed_rows_of_a_child_that_was_only_planned,
    recover_finishes_a_split_that_was_only_planned,
    recover_ends_after_any_changes,
    a_shard_whose_chain_is_full_is_trimmed_without_its_sequencer,
    a_shard_whose_chain_fills_during_a_split_comes_back,
    recover_keeps_positions_after_a_segment_whose_end_is_trimmed,
    recover_names_the_nodes_that_do_not_list_their_segments,
    recover_names_the_nodes_that_were_down_when_it_searched,
    recover_does_not_take_servers_that_are_still_starting_for_empty,
    recover_finds_the_rows_on_servers_that_were_away_at_its_first_try,
    recover_takes_no_map_from_a_recovery_that_was_soon_given_up,
    recover_names_a_stray_store_that_cannot_be_opened,
    recover_does_not_wait_for_a_store_in_quarantine,
    recover_passes_over_no_node_that_is_slow_to_list_its_stores,
    recover_revives_no_revoked_right_and_no_dropped_table,
    recover_gives_no_shard_id_out_again,
    recover_gives_no_table_id_out_again,
    a_parent_that_goes_back_still_refuses_its_childs_rows,
    recover_does_not_wait_for_a_replica_that_has_left,
    recover_places_a_segment_whose_boots_an_old_build_has_forgotten,
    recover_takes_a_segments_end_from_three_servers_that_an_old_build_has_started,
    recover_takes_a_lost_childs_rows_from_an_older_store_of_its_parent,
    recover_takes_a_segments_end_from_two_of_three_servers_with_no_fingerprint,
    a_store_of_an_earlier_recovery_with_the_same_gap_does_not_play_on,
    recover_plays_what_a_server_kept_of_a_log_that_was_trimmed_without_it,
    recover_plays_what_a_former_replica_kept_of_a_trimmed_log,
    recover_plays_what_a_running_server_kept_of_a_trimmed_log,
    recover_plays_what_a_full_disk_kept_of_a_trimmed_log,
    recover_ends_though_only_one_disk_of_seven_is_left,
    recover_plays_trimmed_entries_from_another_nodes_disk,
    recover_keeps_a_parents_old_store_until_the_childs_is_copied,
    recover_takes_a_lost_childs_rows_from_a_serving_parents_old_store,
    recover_takes_a_lost_childs_rows_from_a_former_replica_of_a_serving_parent,
    recover_takes_a_lost_childs_rows_from_a_serving_parents_replica_at_the_fork,
    recover_takes_a_lost_grandchilds_rows_from_a_replica_at_the_fork,
    recover_takes_a_lost_childs_rows_from_a_store_that_has_no_files_yet,
    tokens_rise_after_a_recovery_that_missed_two_recent_ones,
    recover_ends_though_no_members_disk_is_left,
    a_paused_recovery_does_not_make_the_map_forget_a_later_ones_era,
    recover_forks_over_no_store_that_will_not_open,
    recover_keeps_trimmed_entries_until_the_chosen_store_is_copied,
    recover_plays_trimmed_entries_that_a_replica_had_given_up_on,
    an_unfinished_recovery_is_named_by_status_and_by_resume,
    a_split_outlasts_replicas_that_are_slow,
    a_repair_does_not_wait_for_a_disk_that_hangs,
    a_new_shard_keeps_off_nodes_that_are_silent,
    a_store_that_cannot_be_opened_is_replaced,
    a_replica_with_no_room_for_its_store_is_replaced,
);

/// In the first scene a missing digest gives it away too.
#[test]
fn recover_takes_no_store_for_sound_whose_node_has_started_again() {
    use stratum_sim::stack::recovery as stories;
    for story in [
        stories::recover_takes_no_store_for_sound_whose_node_has_started_again,
        stories::recover_takes_no_trimmed_store_for_sound_whose_node_has_started_again,
    ] {
        let report = runner::run(story, 0..4, 2, |_, _| {});
        assert!(report.failures.is_empty(), "{:#?}", report.failures);
    }
}

#[test]
fn recover_forks_a_lost_child_again_while_a_replica_stays_down() {
    use stratum_sim::stack::recovery::recover_forks_a_lost_child_again_while_a_replica_stays_down as story;
    let report = runner::run(story, 0..8, 2, |_, _| {});
    assert!(report.failures.is_empty(), "{:#?}", report.failures);
}

#[test]
fn recover_does_not_silently_choose_between_two_stores_that_differ() {
    use stratum_sim::stack::recovery::recover_does_not_silently_choose_between_two_stores_that_differ as story;
    let report = runner::run(story, 0..4, 2, |_, _| {});
    assert!(report.failures.is_empty(), "{:#?}", report.failures);
}

#[test]
fn recover_passes_over_a_store_that_the_others_outvote() {
    use stratum_sim::stack::recovery::recover_passes_over_a_store_that_the_others_outvote as story;
    let report = runner::run(story, 0..4, 2, |_, _| {});
    assert!(report.failures.is_empty(), "{:#?}", report.failures);
}

#[test]
fn recover_keeps_the_writes_that_were_acknowledged_as_a_split_was_cut_off() {
    use stratum_sim::stack::recovery::recover_keeps_the_writes_that_were_acknowledged_as_a_split_was_cut_off as story;
    let report = runner::run(story, 0..20, 2, |_, _| {});
    assert!(report.failures.is_empty(), "{:#?}", report.failures);
}
