//! Bare logs in backups.

use std::fs;

use stratum_lab::scratch_cluster::{ScratchCluster, comes_true};
use tempfile::TempDir;

use super::{files_in, launch, wait, words};
use crate::golden::run;
use crate::{complaint, stratum};

/// Just after a start or a failover, a log may refuse a call. An append that is repeated does no harm here.
fn log(cluster: &ScratchCluster, line: &str) -> String {
    let (mut command, mut output) = (stratum(cluster, &words(&format!("log {line}"))), None);
    let has_worked = comes_true(|| output.insert(command.output().unwrap()).status.success());
    let output = output.unwrap();
    assert!(has_worked, "{line}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn entries(cluster: &ScratchCluster) -> [String; 3] {
    ["events", "empty", "drained"].map(|name| log(cluster, &format!("follow {name} --to-tail")))
}

#[test]
fn bare_logs_come_back_at_their_positions_across_a_trim_and_the_death_of_their_leader() {
    let (scratch, mut cluster) = (TempDir::new().unwrap(), launch("up", 3));
    let place = scratch.path().display();
    for line in ["create events", "create empty", "append events a b c d", "trim events 1"] {
        log(&cluster, line);
    }
    run(&cluster, &format!("backup start {place} --ship-every 200ms"));
    wait(&cluster);
    for line in ["create drained", "append drained x y", "trim drained 2", "append events e"] {
        log(&cluster, line);
    }
    let early = (entries(&cluster), wait(&cluster));
    let shards = cluster.status().unwrap().shards;
    let is_events = stratum_cluster::Purpose::Bare("events".into());
    let events = shards.iter().find(|it| it.status.purpose == is_events).unwrap();
    log(&cluster, "append events f");
    cluster.kill(events.status.sequencer.unwrap());
    for line in ["append events g h", "trim events 3"] {
        log(&cluster, line);
    }
    let late = (entries(&cluster), wait(&cluster));
    assert!(early.0[0].starts_with("1\t") && late.0[0].starts_with("3\t"), "{early:?} {late:?}");
    log(&cluster, "append events later");
    wait(&cluster);
    drop(cluster);

    for (nodes, (held, moment)) in [(1, early), (3, late)] {
        let mut restored = launch(&format!("restore {place} --at {moment}"), nodes);
        assert_eq!(entries(&restored), held);
        assert!(log(&restored, "append drained z").trim().parse::<u64>().unwrap() >= 2);
        let held = entries(&restored);
        restored.ids().into_iter().for_each(|node| restored.kill(node));
        restored.ids().into_iter().for_each(|node| restored.restart(node).unwrap());
        restored.await_healthy().unwrap();
        assert_eq!(entries(&restored), held);
    }
}

#[test]
fn a_bare_logs_backup_mends_a_loss_and_deletes_what_has_expired_and_is_refused_if_damaged() {
    let (scratch, cluster) = (TempDir::new().unwrap(), launch("up", 1));
    let place = scratch.path().display();
    let holding = |text: &str| {
        let mut files = files_in(scratch.path()).into_iter();
        files.find(|(path, bytes)| {
            !path.to_string_lossy().contains('#')
                && memchr::memmem::find(bytes, text.as_bytes()).is_some()
        })
    };
    run(&cluster, &format!("backup start {place} --ship-every 100ms"));
    for line in ["create events", "append events first-entry"] {
        log(&cluster, line);
    }
    wait(&cluster);
    log(&cluster, "append events second-entry");
    wait(&cluster);
    fs::remove_file(holding("second-entry").unwrap().0).unwrap();
    assert!(comes_true(|| holding("second-entry").is_some()));
    log(&cluster, "trim events 1");
    run(&cluster, &format!("backup start {place} --ship-every 100ms --keep 1s"));
    assert!(comes_true(|| holding("first-entry").is_none()));
    run(&cluster, &format!("backup start {place} --ship-every 100ms"));
    wait(&cluster);
    drop(cluster);

    let restored = launch(&format!("restore {place}"), 1);
    assert_eq!(log(&restored, "follow events --to-tail"), "1\tsecond-entry\n");
    let refusal = || complaint(&restored, &words(&format!("backup verify {place}")));
    let (path, bytes) = holding("second-entry").unwrap();
    fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
    assert!(refusal().contains("damaged"), "{}", refusal());
    fs::remove_file(path).unwrap();
    assert!(refusal().contains("incomplete"), "{}", refusal());
    let without = launch(&format!("restore {place} --without-logs"), 1);
    assert!(complaint(&without, &words("log follow events --to-tail")).contains("no log"));
}
