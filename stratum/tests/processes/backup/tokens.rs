//! Versions, revisions and zxids across a restore.

use stratum_lab::scratch_cluster::ScratchCluster;
use tempfile::TempDir;

use super::{etcdctl, launch, wait, words};
use crate::json::Curl;
use crate::{complaint, printed};

/// Writes to each database, and returns the row's version, the revision and the zxid.
pub(super) fn next_tokens(cluster: &ScratchCluster) -> [u64; 3] {
    let number = |value: &serde_json::Value| value.to_string().trim_matches('"').parse().unwrap();
    let written = Curl::new(cluster, "root").ok(r#"PUT tables/t/rows/p/s {"a": 1}"#);
    let put = etcdctl(cluster, &words("put key value -w json"));
    printed(cluster, &words("ns set /node value"));
    let stat = printed(cluster, &words("ns get /node --stat"));
    let zxid = stat.lines().find(|line| line.to_lowercase().contains("mzxid")).expect(&stat);
    let zxid = zxid.split_whitespace().last().unwrap().parse().unwrap();
    [number(&written["version"]), number(&put["header"]["revision"]), zxid]
}

pub(super) fn assert_above(later: [u64; 3], earlier: [u64; 3]) {
    assert!(later.iter().zip(earlier).all(|(&new, old)| new > old), "{later:?} after {earlier:?}");
}

/// Returns a moment, the tokens given out last before it, and some from after the backup's end.
fn back_up(cluster: &ScratchCluster, place: &TempDir) -> (String, [u64; 3], [u64; 3]) {
    let starting = format!("backup start {} --ship-every 200ms", place.path().display());
    printed(cluster, &words(&starting));
    let (kept, moment) = (next_tokens(cluster), wait(cluster));
    printed(cluster, &words("backup stop"));
    (moment, kept, next_tokens(cluster))
}

#[test]
fn a_restore_gives_out_no_token_again_however_often_it_is_repeated() {
    let places = [(); 2].map(|()| TempDir::new().unwrap());
    let mut cluster = launch("up --shards 2", 1);
    Curl::new(&cluster, "root").ok("PUT tables/t");
    let (mut restoring, mut revisions) = (String::new(), Vec::new());
    for place in &places {
        let (moment, kept, lost) = back_up(&cluster, place);
        restoring = format!("restore {} --at {moment}", place.path().display());
        cluster = launch(&restoring, 1);
        assert_above(next_tokens(&cluster), lost);
        revisions.push((kept[1], lost[1]));
    }
    for (kept, lost) in revisions {
        let read = etcdctl(&cluster, &words(&format!("get key --rev {kept} -w json")));
        assert_eq!(read["kvs"][0]["mod_revision"], kept);
        let mut read = crate::etcdctl(cluster.file.nodes[0].etcd.as_ref().unwrap());
        let refusal = read.args(words(&format!("get key --rev {lost}"))).output().unwrap().stderr;
        assert!(String::from_utf8_lossy(&refusal).contains("has been compacted"));
    }

    // The backup has no trace of the cluster that was just restored from it.
    let seen = next_tokens(&cluster);
    assert_above(next_tokens(&launch(&restoring, 1)), seen);

    let floor = 1 << 52;
    assert_above(next_tokens(&launch(&format!("{restoring} --floor {floor}"), 1)), [floor; 3]);
    let too_high = format!("{restoring} --floor {}", 1u64 << 53);
    assert!(complaint(&cluster, &words(&too_high)).contains("stay exact in JSON"));
}
