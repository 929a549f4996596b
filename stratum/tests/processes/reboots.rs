//! Machines that reboot: when the cluster goes on by itself, and when it waits for `stratum resume`.

use stratum::node::config::Config;
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true};
use stratum_types::NodeId;

use crate::{complaint, config, printed, start, stratum};

/// A cluster, and how many rows it has acknowledged.
struct Site {
    cluster: ScratchCluster,
    rows: usize,
}

impl Site {
    fn start(nodes: u32, options: &[&str]) -> Self {
        let mut site = Self { cluster: start(nodes, options), rows: 0 };
        site.table("create t");
        site.expect_service();
        site
    }

    fn table(&self, line: &str) -> String {
        let words = ["table", "--timeout", "60"].into_iter().chain(line.split(' '));
        printed(&self.cluster, &Vec::from_iter(words))
    }

    /// Every row is there, the shards take more, and so does the MetaStore, which a new table needs.
    fn expect_service(&mut self) {
        for row in self.rows..self.rows + 4 {
            self.table(&format!("put t p{row} s value=row-{row}"));
        }
        self.rows += 4;
        self.table(&format!("create t{}", self.rows));
        for row in 0..self.rows {
            assert!(self.table(&format!("get t p{row} s")).contains(&format!("row-{row}")));
        }
    }

    fn cut_power(&mut self, nodes: &[NodeId]) {
        nodes.iter().for_each(|&node| self.cluster.pause(node));
        nodes.iter().for_each(|&node| self.cluster.reboot(node).unwrap());
    }

    fn boot(&mut self, nodes: &[NodeId]) {
        nodes.iter().for_each(|&node| self.cluster.restart(node).unwrap());
    }

    fn await_in_status(&self, words: &str) {
        let status = || stratum(&self.cluster, &["status"]).output().unwrap().stdout;
        let status = || String::from_utf8(status()).unwrap();
        assert!(comes_true(|| status().contains(words)), "{words:?} is not in:\n{}", status());
    }

    fn expect_full_health(&mut self) {
        self.cluster.await_healthy().unwrap();
        self.expect_service();
        self.cluster.verify().unwrap();
    }

    fn zone(&self, name: &str) -> Vec<NodeId> {
        self.cluster
            .ids()
            .into_iter()
            .filter(|&it| config(&self.cluster, it).zone == name)
            .collect()
    }
}

#[test]
fn a_reboot_of_all_needs_no_operator() {
    for nodes in [1, 3, 5] {
        let mut site = Site::start(nodes, &[]);
        let all = site.cluster.ids();
        for _ in 0..2 {
            site.cut_power(&all);
            site.boot(&all);
            site.expect_full_health();
        }
    }
}

/// While each is down, the others must make a table. So the one before it has to be a voter again.
#[test]
fn a_rolling_reboot_need_wait_only_for_healthz() {
    for nodes in [3, 5] {
        let mut site = Site::start(nodes, &[]);
        for node in site.cluster.ids().repeat(2) {
            site.cut_power(&[node]);
            site.expect_service();
            site.boot(&[node]);
            assert!(comes_true(|| site.cluster.admin_at(node).get_text("/healthz").is_ok()));
        }
        site.expect_full_health();
    }
}

#[test]
fn one_of_three_zones_loses_power_and_needs_no_operator() {
    let mut site = Site::start(6, &["--zones", "3", "--shards", "3"]);
    for zone in ["z1", "z2", "z3"].map(|name| site.zone(name)) {
        site.cut_power(&zone);
        site.expect_service();
        site.boot(&zone);
        site.expect_full_health();
    }
}

/// Shards wait thirty times `replace_after` for a zone, which is longer than this test would. The last member
/// stays there, since another zone would else have a majority.
#[test]
fn the_meta_store_keeps_one_member_in_a_silent_zone_so_that_a_reboot_does_not_stop_it() {
    let mut site =
        Site::start(9, &["--zones", "3", "--shards", "2", "--tune", "replace_after='12s'"]);
    let zone = site.zone("z2");
    let members = |site: &Site| site.cluster.status().unwrap().meta_store.members;
    let in_zone = |site: &Site| members(site).iter().filter(|it| zone.contains(it)).count();
    assert_eq!(in_zone(&site), 2);
    site.cut_power(&zone);
    assert!(comes_true(|| in_zone(&site) == 1));
    let member = members(&site).into_iter().find(|it| !zone.contains(it)).unwrap();
    site.cut_power(&[member]);
    site.boot(&[member]);
    site.expect_service();
    // Time for the last one to be replaced too, if it wrongly may.
    std::thread::sleep(std::time::Duration::from_secs(30));
    let settled = members(&site);
    let counts = ["z1", "z2", "z3"]
        .map(|name| site.zone(name).iter().filter(|it| settled.contains(it)).count());
    assert_eq!(counts, [2, 1, 2]);
}

#[test]
fn three_that_return_wait_for_the_command_that_status_names() {
    let mut site = Site::start(5, &["--shards", "2"]);
    let all = site.cluster.ids();
    assert_eq!(printed(&site.cluster, &["resume", "--without", "n2"]), "Nothing waits.\n");
    site.cut_power(&all);
    site.boot(&all[..3]);
    site.await_in_status("The cluster waits for n4, n5\n");
    site.await_in_status("run `stratum resume --without n4,n5`.");

    assert!(complaint(&site.cluster, &["resume"]).contains("--without n4,n5"));
    assert!(complaint(&site.cluster, &["resume", "--without", "n4"]).contains("--without n4,n5"));
    assert!(complaint(&site.cluster, &["resume", "--without", "n4,n55"]).contains("no node n55"));
    assert_eq!(
        printed(&site.cluster, &["resume", "--without", "n4,n5"]),
        "The MetaStore has resumed.\nThese shards have resumed: s1 s2.\nNothing waits.\n"
    );
    site.expect_service();
    site.boot(&all[3..]);
    site.expect_full_health();
}

#[test]
fn a_node_that_runs_on_an_empty_disk_is_lost_but_not_awaited() {
    let mut site = Site::start(5, &[]);
    let all = site.cluster.ids();
    site.cut_power(&all);
    site.cluster.wipe(all[2]).unwrap();
    site.boot(&all[..3]);
    site.await_in_status("more of n4, n5");
    assert!(complaint(&site.cluster, &["resume", "--without", "n4,n5"]).contains("more of n4, n5"));
    site.boot(&all[3..4]);
    site.await_in_status("The cluster waits for n5\n");
    printed(&site.cluster, &["resume", "--without", "n5"]);
    site.expect_service();
}

#[test]
fn resume_lists_the_shards_that_wait_for_other_nodes() {
    let mut site = Site::start(6, &["--shards", "1"]);
    let all = site.cluster.ids();
    printed(&site.cluster, &["shard", "move", "s1", "n2", "n3", "n4", "n5", "n6"]);
    site.expect_full_health();
    site.cut_power(&all);
    site.boot(&all[..4]);
    site.await_in_status("run `stratum resume --without n5,n6`.");

    let output = stratum(&site.cluster, &["resume", "--without", "n5"]).output().unwrap();
    let said = String::from_utf8(output.stdout).unwrap();
    let errors = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && said.contains("s1 still waits"), "{said}{errors}");
    assert!(said.contains("`stratum resume --without n5,n6`"), "{said}");
    printed(&site.cluster, &["resume", "--without", "n5,n6"]);
    site.expect_service();
}

#[test]
fn resume_after_needs_no_operator() {
    let mut site = Site::start(5, &["--tune", "resume_after='1s'"]);
    let all = site.cluster.ids();
    site.cut_power(&all);
    site.boot(&all[..3]);
    site.expect_service();
}

#[test]
fn rollbacks_tolerated_is_refused_unless_the_last_release_wrote_it() {
    let folder = tempfile::tempdir().unwrap();
    let read = |value: u32| {
        let setting = format!("[tuning]\nrollbacks_tolerated = {value}\n");
        let text = include_str!("../../../deploy/stratum.toml").replace("[tuning]\n", &setting);
        std::fs::write(
            folder.path().join("n1.toml"),
            text.replace("change me", "a long enough secret"),
        )
        .unwrap();
        Config::read(&folder.path().join("n1.toml")).map_err(|why| format!("{why:#}")).err()
    };
    assert_eq!(read(1), None);
    assert!(read(0).unwrap().contains("`resume_after`") && read(2) == read(0));
}
