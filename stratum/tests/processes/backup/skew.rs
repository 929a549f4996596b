//! In a backup of format 7, the map's copies go by the home shard's clock, which may not be that of a shard that splits.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use serde_json::Value;
use stratum_lab::scratch_cluster::ScratchCluster;
use stratum_services::backup::{MemoryArchive, Vault};
use tempfile::TempDir;

use super::{empty_node, files_in, words};
use crate::golden::GOLDEN;
use crate::{PROGRAM, complaint, printed};

/// Leaves them as a home shard would whose clock had gone an hour ahead after its first look.
async fn put_copies_ahead(folder: &Path) {
    let archive = Arc::new(MemoryArchive::default());
    for (path, bytes) in files_in(folder) {
        let name = path.strip_prefix(folder).unwrap().display().to_string();
        archive.objects.lock().insert(name, bytes.into());
    }
    let vault = Vault::find(archive.clone()).await.unwrap();
    for [number] in vault.list("map").await.unwrap() {
        let name = Vault::name("map", &[number]);
        let mut copy: Value = vault.get::<String>(&name).await.unwrap().parse().unwrap();
        for time in if number == 0 { &["until"][..] } else { &["from", "until"] } {
            copy[time] = (copy[time].as_u64().unwrap() + 3_600_000).into();
        }
        vault.put(&name, &copy.to_string()).await.unwrap();
        fs::write(folder.join(&name), &archive.objects.lock()[&name]).unwrap();
    }
}

#[test]
fn no_shard_is_restored_to_after_a_split_with_a_map_from_before_it() {
    // 97c10ed1 made it, and `backup wait` printed these before and after the only shard's split.
    let (before, after) = ("2027-01-09T22:51:02.343Z", "2027-01-09T22:51:05.569Z");
    let scratch = TempDir::new().unwrap();
    let (place, archive) = (scratch.path().display(), format!("{GOLDEN}/split-moments-7.tar.gz"));
    assert!(
        Command::new("tar")
            .args(["xzf", &archive])
            .current_dir(&scratch)
            .status()
            .unwrap()
            .success()
    );
    futures::executor::block_on(put_copies_ahead(scratch.path()));

    let new = empty_node();
    let verify = |time| format!("backup verify {place} --at {time}");
    printed(&new, &words(&verify(&before)));
    assert!(complaint(&new, &words(&verify(&after))).contains("not saved for then"));

    // As the first release would have left it.
    fs::remove_dir_all(scratch.path().join("s1/forks")).unwrap();
    let restoring =
        format!("restore {place} --at {after} --nodes 1 --node {}", new.file.nodes[0].http);
    for _twice in 0..2 {
        assert!(complaint(&new, &words(&restoring)).contains("further from that split"));
    }
    // It fails too, and does not keep trying, where it starts the nodes itself.
    let mut restoring = Command::new(PROGRAM);
    restoring.args(words(&format!("restore {place} --at {after}")));
    let why = ScratchCluster::launch(restoring, 1).err().unwrap();
    assert!(format!("{why:#}").contains("the restore was refused"), "{why:#}");
}
