//! What a backup offers is right, and stays on offer.

use stratum_sim::runner;

macro_rules! stories {
    ($($name:ident),+ $(,)?) => {$(
        #[test]
        fn $name() {
            let report = runner::run(stratum_sim::stack::backups::$name, 0..6, 2, |_, _| {});
            assert!(report.failures.is_empty(), "{:#?}", report.failures);
        }
    )+};
}

stories!(
    a_bare_log_is_restored_with_all_that_was_acknowledged,
    a_backup_goes_on_after_two_recoveries_that_miss_each_other,
    a_lost_split_refuses_its_own_moments_and_no_later_one,
    no_moment_is_promised_between_a_lost_split_and_the_next_copy_of_the_map,
    a_lost_child_does_not_hide_the_latest_moment,
    a_former_leader_replaces_no_copy_of_the_map,
    a_former_leaders_copy_of_the_map_may_land_late,
    a_former_leaders_note_of_a_split_refuses_no_more_moments,
    a_moment_between_two_copies_of_the_map_is_kept_as_long_as_any,
);
