//! What a backup offers is right, and stays on offer.

use stratum_sim::runner;

macro_rules! stories {
    ($module:ident: $($name:ident),+ $(,)?) => {$(
        #[test]
        fn $name() {
            let report = runner::run(stratum_sim::stack::backups::$module::$name, 0..6, 2, |_, _| {});
            assert!(report.failures.is_empty(), "{:#?}", report.failures);
        }
    )+};
}

stories!(points:
    every_point_through_two_splits_is_whole_and_has_no_inverted_writes,
    a_point_of_a_cluster_with_several_groups_has_no_inverted_writes,
    points_go_on_while_a_shard_is_down_and_say_that_it_is_behind,
    pruning_keeps_every_point_that_is_young_and_the_last_whole_one,
    an_idle_cluster_gets_no_entry_and_one_batch_of_points_a_round,
    an_upgrade_leaves_no_hole_and_the_moments_expire_after_it,
    a_moment_has_nothing_that_was_shipped_only_for_points,
    a_child_is_built_from_the_history_in_which_it_forked,
    a_backup_goes_on_after_two_recoveries_that_miss_each_other,
);

stories!(transactions: no_restore_tears_a_transaction);

stories!(legacy:
    a_lost_split_refuses_its_own_moments_and_no_later_one,
    no_moment_is_promised_between_a_lost_split_and_the_next_copy_of_the_map,
    a_lost_child_does_not_hide_the_latest_moment,
    a_former_leader_replaces_no_copy_of_the_map,
    a_former_leaders_copy_of_the_map_may_land_late,
    a_former_leaders_note_of_a_split_refuses_no_more_moments,
    a_moment_between_two_copies_of_the_map_is_kept_as_long_as_any,
);
