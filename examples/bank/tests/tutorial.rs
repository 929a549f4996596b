//! The bank on real processes.

use stratum_lab::scratch_cluster::{ScratchCluster, eventually};

#[test]
fn the_banks_tutorial_prints_what_it_shows() {
    let cluster = ScratchCluster::start(env!("CARGO_BIN_EXE_bank"), 5, &["--shards", "4"]).unwrap();
    for id in cluster.ids() {
        eventually(|| cluster.frontend(id).get_text("/balance/ada")).unwrap();
    }
    cluster.check_transcript(include_str!("../../../docs/write-a-database.md")).unwrap();
}
