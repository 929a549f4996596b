//! `stratum import backup`.

use stratum_lab::scratch_cluster::{ScratchCluster, comes_true};
use tempfile::TempDir;

use super::tokens::{assert_above, next_tokens};
use super::{etcdctl, launch, wait, words};
use crate::golden::run;
use crate::{complaint, stratum};

fn contents(cluster: &ScratchCluster) -> String {
    let keys = etcdctl(cluster, &words("get --prefix k -w json"))["kvs"].to_string();
    keys + &run(cluster, "ns get /node --stat") + &run(cluster, "ns get /node/child --stat")
}

#[test]
fn the_default_instances_are_restored_in_place_and_give_out_no_token_again() {
    let (scratch, cluster) = (TempDir::new().unwrap(), launch("up", 1));
    let place = scratch.path().display();
    run(&cluster, "table --timeout 120 create t");
    run(&cluster, &format!("backup start {place} --ship-every 200ms"));
    next_tokens(&cluster);
    wait(&cluster);
    let lease = etcdctl(&cluster, &words("lease grant 3600 -w json"))["ID"].as_i64().unwrap();
    etcdctl(&cluster, &words(&format!("put kept leased --lease {lease:x}")));
    run(&cluster, "ns set /node/child value");
    let (held, moment) = (contents(&cluster), wait(&cluster));
    let restoring = |database| format!("import backup {database} {place} --at {moment}");
    for (line, why) in [
        (restoring("kv"), "not empty"),
        (restoring("namespace"), "not empty"),
        (format!("instance restore default {place} --to old --port 1"), "stratum import backup"),
    ] {
        let said = complaint(&cluster, &words(&line));
        assert!(said.contains(why), "{line}: {said}");
    }

    for _ in 0..2 {
        let lost = next_tokens(&cluster);
        etcdctl(&cluster, &words(&format!("lease revoke {lease:x}")));
        let partly_lost = complaint(&cluster, &words(&restoring("kv")));
        assert!(partly_lost.contains("not empty"), "{partly_lost}");
        etcdctl(&cluster, &words("del --prefix k"));
        run(&cluster, "ns rm /node/child");
        run(&cluster, "ns rm /node");
        run(&cluster, "table --timeout 120 drop t");
        let unknown = complaint(&cluster, &words(&format!("{} --of other", restoring("kv"))));
        assert!(unknown.contains("no kv instance \"other\""), "{unknown}");

        run(&cluster, &restoring("kv"));
        // The last command's session may have yet to expire.
        let mut restore = stratum(&cluster, &words(&restoring("namespace")));
        let mut output = None;
        assert!(
            comes_true(|| output.insert(restore.output().unwrap()).status.success()),
            "{output:?}"
        );
        run(&cluster, &format!("table restore t {place} --at {moment}"));
        assert_eq!(contents(&cluster), held);
        assert_above(next_tokens(&cluster), lost);
    }
}
