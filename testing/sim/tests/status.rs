//! An operator is told that a shard serves only if it does.

use stratum_sim::runner;

macro_rules! stories {
    ($($name:ident),+ $(,)?) => {$(
        #[test]
        fn $name() {
            let report = runner::run(stratum_sim::stack::status::$name, 0..6, 2, |_, _| {});
            assert!(report.failures.is_empty(), "{:#?}", report.failures);
        }
    )+};
}

stories!(
    an_idle_shard_serves_with_no_entry,
    a_shard_that_cannot_commit_is_down,
    a_shard_is_down_once_every_replica_is_stuck,
    a_shard_is_down_once_every_replica_has_halted,
    recover_revives_an_idle_shard_that_lost_its_majority,
    a_shard_whose_stores_are_all_behind_the_trim_point_never_serves,
    a_replica_that_answers_and_does_not_play_is_a_problem,
    a_confined_shard_refuses_more_replicas,
    a_move_that_is_taken_back_leaves_no_valid_order,
    asking_for_more_replicas_fails_if_it_is_overtaken,
    verify_tells_a_move_from_a_loss_and_from_divergence,
    backup_status_has_every_shard_of_the_saved_map,
    backup_has_no_hole_after_a_move_while_the_archive_is_down,
);

#[test]
fn a_table_is_refused_before_a_split_could_not_list_them_all() {
    use stratum_sim::stack::status::a_table_is_refused_before_a_split_could_not_list_them_all as story;
    let report = runner::run(story, 0..1, 1, |_, _| {});
    assert!(report.failures.is_empty(), "{:#?}", report.failures);
}

#[test]
fn segments_have_salts_once_every_node_can_read_them() {
    use stratum_sim::stack::salts;
    for story in [
        salts::a_new_cluster_is_salted_from_its_first_segment,
        salts::a_log_is_sealed_once_when_the_last_node_is_upgraded,
    ] {
        let report = runner::run(story, 0..4, 2, |_, _| {});
        assert!(report.failures.is_empty(), "{:#?}", report.failures);
    }
}

#[test]
fn resume_waits_for_a_node_that_is_starting() {
    let story = stratum_sim::stack::slow_starts::resume_waits_for_a_node_that_is_starting;
    let report = runner::run(story, 0..6, 2, |_, _| {});
    assert!(report.failures.is_empty(), "{:#?}", report.failures);
}

mod usage {
    use stratum_sim::runner;
    use stratum_sim::stack::usage;

    #[test]
    fn top_names_the_hot_key_and_its_client_within_two_seconds_across_groups() {
        let report = runner::run(usage::find_a_hot_key, 0..1, 1, |_, _| {});
        assert!(report.failures.is_empty(), "{:#?}", report.failures);
    }

    #[test]
    fn a_rate_holds_across_nodes_and_failures_and_spares_a_client_within_it() {
        let report = runner::run(usage::flood_past_a_rate, 0..6, 2, |_, _| {});
        assert!(report.failures.is_empty(), "{:#?}", report.failures);
    }

    #[test]
    fn a_rate_counts_the_bytes_of_requests_and_answers() {
        let report = runner::run(usage::flood_with_large_calls, 0..2, 2, |_, _| {});
        assert!(report.failures.is_empty(), "{:#?}", report.failures);
    }

    #[test]
    fn fast_writers_pass_a_quota_of_space_by_under_a_fifth() {
        let report = runner::run(usage::outrun_the_count, 0..2, 2, |_, _| {});
        assert!(report.failures.is_empty(), "{:#?}", report.failures);
    }

    #[test]
    fn a_full_table_takes_only_deletes_through_a_failover_and_a_split_until_it_has_room() {
        let report = runner::run(usage::fill_a_table, 0..6, 2, |_, _| {});
        assert!(report.failures.is_empty(), "{:#?}", report.failures);
    }
}
