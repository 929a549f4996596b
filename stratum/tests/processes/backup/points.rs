//! Choosing a restore point.

use std::time::{Duration, SystemTime};

use humantime_serde::re::humantime::{format_rfc3339_millis, parse_rfc3339};
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true};
use tempfile::TempDir;

use super::{launch, wait, words};
use crate::{complaint, printed};

/// Waits until the only node has found that its last point has all that is written. It asks for none.
pub fn await_points(cluster: &ScratchCluster) {
    let counts = || {
        let metrics = cluster.admin().get_text("/metrics").unwrap();
        let sum = |name: &str| {
            let lines = metrics.lines().filter(|line| line.starts_with(name));
            lines.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum::<u64>()
        };
        (sum("stratum_restore_point_seconds_count"), sum("stratum_restore_points_total"))
    };
    let mut since = counts();
    assert!(comes_true(|| {
        let (alerts, points) = counts();
        if points != since.1 {
            since = (alerts, points);
        }
        alerts >= since.0 + 3
    }));
}

#[test]
fn a_time_between_two_points_gets_the_earlier_one_only_with_consent() {
    let (scratch, cluster) = (TempDir::new().unwrap(), launch("up --shards 1", 1));
    let (place, run) = (scratch.path().display(), |line: &str| printed(&cluster, &words(line)));
    run(&format!("backup start {place} --ship-every 1m"));
    run("ns set /state early");
    let label = wait(&cluster);
    // The next point is stored only if something has changed, or it is asked for.
    let between = parse_rfc3339(&label).unwrap() + Duration::from_millis(1);
    assert!(comes_true(|| SystemTime::now() > between + Duration::from_millis(1)));
    run("ns set /state late");
    wait(&cluster);

    let points = run(&format!("backup list {place} --points"));
    let number =
        points.lines().find(|line| line.ends_with(&label)).unwrap().split(' ').next().unwrap();
    let (at, new) = (format_rfc3339_millis(between), scratch.path().join("new"));
    let refusal = complaint(
        &cluster,
        &words(&format!("restore {place} --at {at} --nodes 1 --dir {}", new.display())),
    );
    let nearest = format!("point {number}, of {label}, is 0.001 s earlier");
    assert!(refusal.contains(&nearest) && refusal.contains("--yes") && !new.exists(), "{refusal}");
    assert!(run(&format!("backup verify {place} --at {at}")).contains(&nearest));
    assert!(
        complaint(&cluster, &words(&format!("backup verify {place} --point 999999")))
            .contains("no point")
    );
    let later = format_rfc3339_millis(SystemTime::now() + Duration::from_secs(600));
    assert!(
        complaint(&cluster, &words(&format!("backup verify {place} --at {later}")))
            .contains("Restorable from")
    );

    for choice in [format!("--at {at} --yes"), format!("--at {label}"), format!("--point {number}")]
    {
        let restored = launch(&format!("restore {place} {choice}"), 1);
        assert_eq!(printed(&restored, &words("ns get /state")).trim(), "early", "{choice}");
    }
}

/// Nothing else takes a point in time, or ships the log.
#[test]
fn the_last_writes_before_a_drop_are_in_the_backup() {
    let (scratch, cluster) = (TempDir::new().unwrap(), launch("up --shards 1", 1));
    let (place, run) = (scratch.path().display(), |line: &str| printed(&cluster, &words(line)));
    run(&format!("backup start {place} --ship-every 1m"));
    wait(&cluster);
    let port = 19_160;
    run(&format!("instance create namespace doomed --port {port}"));
    assert!(comes_true(|| crate::stratum(
        &cluster,
        &words("ns set /last words --instance doomed")
    )
    .status()
    .unwrap()
    .success()));
    run("instance drop doomed --yes");
    run(&format!("instance restore doomed {place} --port {port}"));
    assert_eq!(run("ns get /last --instance doomed").trim(), "words");
}
