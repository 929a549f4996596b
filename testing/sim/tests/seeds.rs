//! A few seeds of each simulation. The `stratum-sim` program runs many more.

use std::ops::Range;

use stratum_host::sim::Sim;
use stratum_sim::runner::{self, Report, Simulation};

const FAULTS: &str = "kill power_loss power_loss_of_all crash_while_writing pause clock_change \
    partition one_way_cuts slow_links slow_disk hung_disk full_disk failing_sync empty_disk \
    failing_reads old_disk bit_flips ambush disk_recovered lasting_loss disk_replaced";

/// So many seeds of each simulation run twice, and must do exactly the same.
const REPLAYED_SEEDS: u64 = 8;

fn run(simulation: Simulation, seeds: u64) -> Report {
    // A run has one of four endings, and `seeds` were chosen for three. Each keeps its share.
    run_range(simulation, 0..(4 * seeds).div_ceil(3))
}

fn run_range(simulation: Simulation, seeds: Range<u64>) -> Report {
    let simulation = |sim: &Sim| match sim.seed() < REPLAYED_SEEDS {
        true => runner::replay(simulation, sim),
        false => simulation(sim),
    };
    let report = runner::run(simulation, seeds, 4, |_, _| {});
    assert!(report.failures.is_empty(), "{:#?}", report.failures);
    assert!(report.leaks.is_empty(), "these seeds leaked: {:?}", report.leaks);
    report
}

fn assert_reached(report: &Report, area: &str, paths: &str) {
    for path in paths.split_whitespace().map(|path| format!("{area}.{path}")) {
        assert!(report.marks.contains_key(path.as_str()), "no seed reached {path}");
    }
}

#[test]
fn the_log_keeps_its_promises() {
    let report = run(stratum_sim::log::simulate, 96);
    assert_reached(&report, "fault", FAULTS);
    assert_reached(&report, "operator", "sealed moved abandoned trimmed");
    assert_reached(&report, "log", "failover appends_sent_again barrier_started_over swap_lost");
    assert_reached(&report, "native", "sequencer_vouched tail_repaired store_for_another_life");
    assert_reached(&report, "native", "server_skipped forward_relayed sealing_out round_hedged");
    assert_reached(&report, "fault", "kill_beside_the_newly_dead old_disk_beside_the_long_dead");
    assert_reached(&report, "fault", "double_ambush absence");
    assert_reached(&report, "operator", "resumed_without_the_long_dead");
    assert_reached(&report, "copies", "backfilled read_from_peer released");
    assert_reached(&report, "storage", "failed file_recycled hole_recovered records_relocated");
    assert_reached(&report, "storage", "reopened");
}

#[test]
fn a_recovery_loses_only_what_no_running_disk_has() {
    let simulation = stratum_sim::stack::simulate_disasters;
    let mut report = run(simulation, 24);
    // Which seeds reach the rare paths changes with timing. So more are run, and must pass, until some have.
    let rare = ["recover.child_replaced", "recover.superseded"];
    for first in (32..160).step_by(8) {
        if !rare.iter().all(|path| report.marks.contains_key(path)) {
            report.marks.extend(run_range(simulation, first..first + 8).marks);
        }
    }
    assert_reached(&report, "disaster", "writes_lost");
    assert_reached(&report, "recover", "child_replaced superseded");
    assert_reached(&report, "stack", "trimmed_entries_played");
    assert_reached(&report, "cluster", "trim_deferred");
}

/// Any change of timing may take a seed elsewhere. Then search `disasters` for another.
#[test]
fn a_sequencer_that_wakes_during_a_recovery_acknowledges_no_lost_write() {
    run(
        stratum_sim::stack::a_sequencer_that_wakes_during_a_recovery_acknowledges_no_lost_write,
        12,
    );
}

#[test]
fn errors_on_every_disk_at_once_lose_nothing() {
    let report = run(stratum_sim::log::simulate_disk_errors, 32);
    assert_reached(&report, "storage", "reopened file_replaced chunk_restored");
}

#[test]
fn relays_cost_only_time() {
    for simulation in [stratum_sim::log::simulate_relayed, stratum_sim::stack::simulate_relayed] {
        let report = run(simulation, 24);
        assert_reached(&report, "native", "store_relayed store_awaited_its_turn relay_disgraced");
    }
}

#[test]
fn the_first_node_of_a_grown_cluster_knows_a_wrong_disk() {
    let report = run(stratum_sim::stack::simulate_growth, 24);
    assert_reached(&report, "growth", "old_disk empty_disk foreign_disk first_node_starts_first");
}

#[test]
fn a_backup_restores_what_it_offers() {
    let report = run(stratum_sim::stack::backups::simulate_backups, 12);
    assert_reached(&report, "backup", "base_shipped");
}

#[test]
fn a_cluster_grows_from_one_node_under_faults() {
    run(stratum_sim::stack::simulate_troubled_growth, 16);
}

#[test]
fn the_meta_store_keeps_its_promises() {
    let report = run(stratum_sim::meta::simulate, 48);
    assert_reached(&report, "fault", FAULTS);
    assert_reached(&report, "meta", "new_life voters_changed rollback_found stepped_aside");
    assert_reached(&report, "meta", "compacted snapshot_received corrupt_file member_failed");
    assert_reached(&report, "meta", "refounded refounding_waits refounding_failed");
    assert_reached(
        &report,
        "fault",
        "sealed_out_node_stands_in two_disks_lost_beside_the_sealed_out",
    );
}

#[test]
fn the_whole_stack_keeps_its_promises() {
    let report = run(stratum_sim::stack::simulate, 96);
    assert_reached(&report, "fault", FAULTS);
    assert_reached(&report, "fault", "freeze divergence donor_died receiver_died");
    assert_reached(&report, "fault", "holder_paused reader_paused foreign_disk");
    assert_reached(&report, "operator", "sealed moved switched verified");
    assert_reached(&report, "client", "lease_read lock_taken notified");
    assert_reached(&report, "client", "session_abandoned write_refused");
    assert_reached(&report, "namespace", "cut_off missed_change session_moved");
    assert_reached(&report, "serving", "barrier_retried");
    assert_reached(&report, "snapshot", "installed resumed");
    assert_reached(&report, "trim", "trimmed");
    assert_reached(&report, "lease", "waited_out");
    assert_reached(&report, "liveness", "gap");
    assert_reached(&report, "checksum", "diverged");
}

#[test]
fn what_looks_like_damage_on_every_replica_loses_nothing() {
    let report = run(stratum_sim::stack::simulate_misreads, 16);
    assert_reached(&report, "stack", "damaged store_retried");
}

#[test]
fn splits_keep_every_promise() {
    let report = run(stratum_sim::stack::simulate_splits, 48);
    assert_reached(&report, "split", "handed_over released taken_over swept");
    assert_reached(&report, "fault", "split_driver_died power_loss_of_all");
    assert_reached(&report, "serving", "followed_split stale_map tried_next_replica");
    assert_reached(&report, "client", "forwarded");
}

#[test]
fn the_key_value_store_keeps_its_promises() {
    let report = run(stratum_sim::stack::simulate_kv, 32);
    assert_reached(&report, "operator", "sealed");
    assert_reached(&report, "serving", "cut_off");
    assert_reached(&report, "client", "lease_renewed watch_progressed");
}

#[test]
fn the_key_value_store_keeps_its_promises_through_gateways() {
    let report = run(stratum_sim::stack::simulate_kv_gateways, 24);
    assert_reached(&report, "serving", "stream_broke stream_abandoned");
    assert_reached(&report, "kv", "asked_again news_replayed gateway_cut_off");
    assert_reached(&report, "client", "lease_renewed watch_progressed");
}

#[test]
fn feeds_and_indexes_agree_with_the_rows() {
    let report = run(stratum_sim::stack::simulate_tables, 32);
    assert_reached(&report, "watch", "followed_split resumed");
    assert_reached(&report, "serving", "forwarded followed_split stale_map");
    assert_reached(&report, "serving", "change_finished_by_another");
    assert_reached(&report, "client", "cursor_too_old saw_expiry index_read table_dropped");
}

#[test]
fn transactions_are_strictly_serializable() {
    let report = run(stratum_sim::stack::simulate_transactions, 24);
    assert_reached(&report, "transaction", "began_again read_waited write_waited");
    assert_reached(&report, "transaction", "resolved_to_commit resolved_to_abort record_driven");
    assert_reached(&report, "client", "transaction_rejected transaction_answered_again");
    assert_reached(&report, "fault", "coordinator_died coordinator_paused");
    assert_reached(&report, "operator", "split");
}

#[test]
fn global_indexes_agree_with_the_rows() {
    let report = run(stratum_sim::stack::simulate_global_indexes, 16);
    assert_reached(&report, "client", "duplicate looked_up looked_up_in_built");
    assert_reached(&report, "global_index", "planned_again");
    assert_reached(&report, "fault", "coordinator_died coordinator_paused");
    assert_reached(&report, "operator", "split");
}

#[test]
fn the_cluster_looks_after_itself() {
    let report = run(stratum_sim::stack::simulate_upkeep, 24);
    assert_reached(&report, "fault", "controller_died controller_paused");
    assert_reached(&report, "controller", "node_lost meta_store_moved");
    assert_reached(&report, "move", "repair balance finished");
    assert_reached(&report, "operator", "drained resized");
    assert_reached(&report, "cluster", "store_discarded");
    assert_reached(&report, "upkeep", "seeds_replaced bad_disk_replaced");
}

#[test]
fn a_node_that_makes_no_progress_gives_up_its_leads_and_heals_by_itself() {
    let report = run(stratum_sim::stack::simulate_stalls, 22);
    assert_reached(&report, "stall", "stepped_down sequencer_handed_over");
    assert_reached(&report, "storage", "reopened");
    assert_reached(&report, "meta", "disk_hung member_healed");
    assert_reached(&report, "cluster", "replica_healed started_on_full_disk");
}

#[test]
fn relayed_clients_keep_every_promise_while_instances_come_and_go() {
    let report = run(stratum_sim::stack::simulate_instances, 24);
    assert_reached(&report, "serving", "relayed upstream_abandoned");
    assert_reached(&report, "instances", "made");
    assert_reached(&report, "cluster", "dropped_store_deleted");
}

#[test]
fn clients_of_gateways_keep_every_promise_while_those_change_replica() {
    let report = run(stratum_sim::stack::simulate_gateways, 24);
    assert_reached(&report, "serving", "stream_broke stream_abandoned stream_parted");
    assert_reached(&report, "namespace", "write_sent_again read_parked");
}

#[test]
fn a_relayed_session_moves_off_a_replica_that_is_cut_off() {
    run(stratum_sim::stack::a_relayed_session_moves_off_a_replica_that_is_cut_off, 24);
}

#[test]
fn shards_of_twenty_replicas_keep_every_promise() {
    let report = run(stratum_sim::stack::simulate_wide, 8);
    assert_reached(&report, "wide", "caught_up");
    assert_reached(&report, "checksum", "passed_by_pair");
    assert_reached(&report, "snapshot", "donor_busy");
}

#[test]
fn a_donor_with_a_stray_row_may_refuse_its_snapshot_before_it_is_outvoted() {
    let report = run(stratum_sim::stack::simulate_stray_donor, 6);
    assert_reached(&report, "wide", "donor_strayed");
    assert_reached(&report, "checksum", "copy_refused");
}

#[test]
fn a_relayed_log_goes_on_after_damage_and_a_loss_of_power() {
    run_range(stratum_sim::log::simulate_relayed, 310_000_336..310_000_337);
}
