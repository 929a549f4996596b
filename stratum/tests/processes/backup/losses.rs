//! A backup that cannot be restored must not pass for one that can.

use std::ffi::OsStr;
use std::fs;

use stratum_lab::scratch_cluster::{ScratchCluster, comes_true};
use tempfile::TempDir;

use super::s3::{ENVIRONMENT, KEY, S3};
use super::{launch, wait, words};
use crate::printed;

fn is_late(cluster: &ScratchCluster) -> bool {
    let shards = cluster.status().into_iter().flat_map(|status| status.shards);
    shards.into_iter().any(|shard| shard.status.backup_delay_seconds >= 5)
}

#[test]
fn a_moment_that_is_waited_for_can_be_restored_though_the_archive_has_lost_rows() {
    let (scratch, cluster) = (TempDir::new().unwrap(), launch("up --shards 1", 1));
    let place = scratch.path().display();
    printed(&cluster, &words(&format!("backup start {place} --ship-every 200ms")));
    wait(&cluster);
    fs::remove_dir_all(scratch.path().join("s1/rows")).unwrap();
    printed(&cluster, &words(&format!("backup verify {place} --at {}", wait(&cluster))));
}

#[test]
fn a_map_that_cannot_be_saved_shows_as_a_delay() {
    let (scratch, cluster) = (TempDir::new().unwrap(), launch("up --shards 1", 1));
    let place = scratch.path().display();
    fs::write(scratch.path().join("maps"), "in the way of the folder").unwrap();
    printed(&cluster, &words(&format!("backup start {place} --ship-every 200ms")));
    assert!(comes_true(|| is_late(&cluster)));
    fs::remove_file(scratch.path().join("maps")).unwrap();
    assert!(comes_true(|| !is_late(&cluster)));
}

#[test]
fn a_leader_that_cannot_open_the_archive_tells_of_the_delay() {
    let (s3, mut cluster) = (S3::with_bucket("backups"), launch("up --shards 1", 1));
    let place = format!("s3://backups/kestrel --endpoint {}", s3.endpoint);
    printed(&cluster, &words(&format!("backup start {place} --ship-every 200ms")));
    let node = cluster.ids()[0];
    cluster.terminate(node).unwrap();
    let half = ENVIRONMENT.into_iter().filter(|&(_, value)| value == KEY);
    let half = Vec::from_iter(half.map(|(name, value)| (name, OsStr::new(value))));
    cluster.restart_with(node, &half).unwrap();
    assert!(comes_true(|| is_late(&cluster)));
}
