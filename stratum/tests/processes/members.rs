//! Nodes that join, die and are drained. The scenario `self-repair` does the like under load.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::ensure;
use stratum::node::config::Config;
use stratum_cluster::{Member, MemberState};
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true, eventually};
use stratum_types::NodeId;

use super::{complaint, printed, start, stratum};

pub struct Joined(Child);

impl Drop for Joined {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub const MAY_GROW: &str = "--may-grow";

fn first_config(cluster: &ScratchCluster) -> Config {
    Config::read(&cluster.folder().join("n1.toml")).unwrap()
}

/// The cluster's addresses end in the nodes' numbers, and the rest of that subnet is its own too.
pub fn spare_host(cluster: &ScratchCluster, machine: u8) -> String {
    let host = first_config(cluster).host;
    format!("{}.{}", host.rsplit_once('.').unwrap().0, 100 + machine)
}

pub fn join_command(cluster: &ScratchCluster, machine: u8, options: &[&str]) -> Command {
    let seed = &cluster.node(NodeId(1)).http;
    let mut command =
        stratum(cluster, &["node", "join", seed, "--host", &spare_host(cluster, machine)]);
    command.args(["--port", &first_config(cluster).port.to_string()]).args(options);
    command.arg("--data").arg(cluster.folder().join(format!("m{machine}")));
    command
}

pub fn join(cluster: &ScratchCluster, machine: u8, options: &[&str]) -> Joined {
    let log = File::create(cluster.folder().join(format!("m{machine}.log"))).unwrap();
    let mut command = join_command(cluster, machine, options);
    Joined(command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap())
}

fn members(cluster: &ScratchCluster) -> anyhow::Result<Vec<Member>> {
    cluster.admin().get("/v1/nodes")
}

/// Waits until the MetaStore and every shard have this many members, all of them well.
pub fn await_copies(cluster: &ScratchCluster, servers: usize, replicas: usize) {
    eventually(|| {
        let status = cluster.status()?;
        ensure!(status.meta_store.members.len() == servers, "{status:?}");
        for shard in status.shards.into_iter().map(|shard| shard.status) {
            ensure!(shard.moving.is_none() && shard.problems.is_empty(), "{shard:?}");
            ensure!(
                (shard.log_servers.len(), shard.replicas.len()) == (servers, replicas),
                "{shard:?}"
            );
        }
        Ok(())
    })
    .unwrap();
}

#[test]
fn one_node_grows_to_five_copies_and_can_then_leave() {
    let mut cluster = start(1, &[MAY_GROW, "--shards", "2", "--tune", "flush_every='200ms'"]);
    printed(&cluster, &["table", "create", "t"]);
    (0..8)
        .for_each(|n| _ = printed(&cluster, &["table", "put", "t", &format!("p{n}"), "s", "n=7"]));
    let mut joined = Vec::from_iter((2..=5).map(|machine| join(&cluster, machine, &[])));
    await_copies(&cluster, 5, 5);
    assert!(complaint(&cluster, &["node", "drain", "n1"]).contains("needs 5 nodes"));
    assert!(complaint(&cluster, &["node", "drain", "n9"]).contains("there is no n9"));

    joined.push(join(&cluster, 6, &["--zone", "east"]));
    assert!(comes_true(|| members(&cluster).is_ok_and(|members| members.len() == 6)));
    printed(&cluster, &["node", "drain", "n1"]);
    assert_eq!(members(&cluster).unwrap()[0].state, MemberState::Drained);
    assert!(printed(&cluster, &["node", "list"]).contains("east"));
    assert!(
        complaint(&cluster, &["shard", "move", "s1", "n1,n2,n3,n4,n5"]).contains("n1 is drained")
    );
    let stores = cluster.node(NodeId(1)).data.join("stores");
    assert!(comes_true(|| fs::read_dir(&stores).unwrap().count() == 0));

    cluster.kill(NodeId(1));
    let frontend = format!("{}:{}", spare_host(&cluster, 6), first_config(&cluster).port + 1);
    for n in 0..8 {
        let row =
            printed(&cluster, &["table", "--node", &frontend, "get", "t", &format!("p{n}"), "s"]);
        assert!(row.contains('7'), "{row}");
    }
}

#[test]
fn the_first_node_of_a_grown_cluster_knows_an_old_a_foreign_and_an_empty_folder() {
    let (mut cluster, mut theirs, first) =
        (start(1, &[MAY_GROW]), start(1, &[MAY_GROW]), NodeId(1));
    let (data, old) = (cluster.node(first).data.clone(), cluster.folder().join("old"));
    let copy = |from: &Path, to: &Path| {
        let _ = fs::remove_dir_all(to);
        assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
    };
    printed(&cluster, &["table", "create", "t"]);
    theirs.kill(first);
    cluster.kill(first);
    copy(&data, &old);
    cluster.restart(first).and_then(|()| cluster.await_healthy()).unwrap();
    let joined = join(&cluster, 2, &[]);
    await_copies(&cluster, 2, 2);
    printed(&cluster, &["table", "put", "t", "p", "s", "n=7"]);
    drop(joined);

    cluster.wipe(first).and_then(|()| cluster.restart(first)).unwrap();
    eventually(|| cluster.status()).unwrap();
    let init = ["init", "--nodes", "1", "--node", &cluster.node(first).http];
    assert!(complaint(&cluster, &init).contains("n1.toml.members"));

    cluster.kill(first);
    copy(&theirs.node(first).data, &data);
    cluster.restart(first).unwrap();
    crate::await_in_log(&cluster, first, "the data folder is another cluster's");

    cluster.kill(first);
    copy(&old, &data);
    cluster.restart(first).unwrap();
    let health = || format!("{:?}", cluster.admin().get_text("/healthz"));
    assert!(comes_true(|| health().contains("before the cluster grew")), "{}", health());
    let _joined = join(&cluster, 2, &[]);
    assert!(printed(&cluster, &["table", "--timeout", "60", "get", "t", "p", "s"]).contains('7'));
}

#[test]
fn a_cluster_of_one_stops_when_another_cluster_takes_its_node_for_its_own() {
    let (mut cluster, first) = (start(1, &[MAY_GROW]), NodeId(1));
    let joined = join(&cluster, 2, &[]);
    await_copies(&cluster, 2, 2);
    drop(joined);
    cluster.wipe(first).unwrap();
    fs::remove_file(cluster.folder().join("n1.toml.members")).unwrap();
    cluster.restart(first).unwrap();
    eventually(|| cluster.status()).unwrap();
    printed(&cluster, &["init", "--nodes", "1", "--node", &cluster.node(first).http]);

    let _second = Joined(join_command(&cluster, 2, &[]).spawn().unwrap());
    crate::await_in_log(&cluster, first, "takes this node for one of its own");
    assert!(comes_true(|| !cluster.node(first).is_running()));
}

/// A cluster of one, whose second machine has a folder that another cluster left.
fn start_beside_a_used_folder() -> ScratchCluster {
    let earlier = start(1, &[MAY_GROW]);
    let joined = join(&earlier, 2, &[]);
    await_copies(&earlier, 2, 2);
    drop(joined);

    let cluster = start(1, &[MAY_GROW]);
    fs::rename(earlier.folder().join("m2"), cluster.folder().join("m2")).unwrap();
    cluster
}

#[test]
fn a_cluster_of_one_starts_again_while_a_node_with_a_used_folder_calls_on_it() {
    let mut cluster = start_beside_a_used_folder();
    let _stray = join(&cluster, 2, &[]);
    assert!(comes_true(|| members(&cluster).is_ok_and(|it| it.len() == 2)));
    let log = cluster.folder().join("m2.log");
    assert!(comes_true(|| fs::read_to_string(&log).unwrap().contains("has the data folder of")));
    cluster.restart(NodeId(1)).unwrap();
    eventually(|| members(&cluster)).unwrap();
    printed(&cluster, &["ns", "set", "/still", "here"]);
}

#[test]
fn a_cluster_of_one_outlives_a_node_that_joins_it_with_a_used_folder() {
    let cluster = start_beside_a_used_folder();
    let (mut stray, first) = (join(&cluster, 2, &[]), cluster.node(NodeId(1)));
    assert!(comes_true(|| !first.is_running() || stray.0.try_wait().unwrap().is_some()));
    assert!(first.is_running());
    let said = fs::read_to_string(cluster.folder().join("m2.log")).unwrap();
    assert!(said.contains("has the data folder of cluster"), "{said}");
    cluster.status().unwrap();
}

#[test]
fn a_node_that_could_not_note_its_clusters_growth_is_not_joined() {
    let mut cluster = start(1, &[MAY_GROW]);
    let members_file = Some(cluster.folder().join("missing/members"));
    let config = Config { members_file, ..first_config(&cluster) };
    config.write(&cluster.folder().join("n1.toml")).unwrap();
    cluster.restart(NodeId(1)).and_then(|()| cluster.await_healthy()).unwrap();
    let mut joining =
        Joined(join_command(&cluster, 2, &[]).stderr(Stdio::piped()).spawn().unwrap());
    let said = BufReader::new(joining.0.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(said.contains("set `members_file`"), "{said}");
    cluster.await_healthy().unwrap();
}

#[test]
fn one_node_grows_under_load_and_its_clients_lose_nothing() {
    let cluster = start(1, &[MAY_GROW]);
    let record = cluster.folder().join("record").display().to_string();
    let options = "chaos load --run grow --seconds 10 --rate 1000 --namespace-rate 200 --keys 200";
    let mut load = crate::lab(&cluster, &Vec::from_iter(options.split(' ')));
    let mut load = load.args(["--record", &record]).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(load.stderr.take().unwrap()).lines();
    assert!(progress.any(|line| line.unwrap() == "the load has started"));

    let _joined = Vec::from_iter((2..=5).map(|machine| join(&cluster, machine, &[])));
    await_copies(&cluster, 5, 5);
    assert!(load.wait().unwrap().success());
    println!("{}", crate::printed_by(crate::lab(&cluster, &["chaos", "check", &record])));
    eventually(|| cluster.verify()).unwrap();
}

#[test]
fn a_second_node_of_one_id_is_refused_and_a_replacement_is_not() {
    let mut cluster = start(5, &[]);
    let refusal = |cluster: &ScratchCluster| {
        let output = join_command(cluster, 1, &["--id", "n5"]).output().unwrap();
        assert!(!output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(refusal(&cluster).contains("n5"));

    let (data, path) =
        (cluster.folder().join("duplicate"), cluster.folder().join("duplicate.toml"));
    let duplicate =
        Config { node: NodeId(5), host: spare_host(&cluster, 2), data, ..first_config(&cluster) };
    duplicate.write(&path).unwrap();
    let refused = complaint(&cluster, &["node", "--config", path.to_str().unwrap()]);
    assert!(refused.contains("give each node an ID of its own"), "{refused}");
    assert!(members(&cluster).unwrap()[4].address.starts_with(&cluster.node(NodeId(5)).host));
    cluster.await_healthy().unwrap();

    cluster.kill(NodeId(5));
    assert!(refusal(&cluster).contains("pass --replace"));
    let _replacement = join(&cluster, 1, &["--id", "n5", "--replace"]);
    await_copies(&cluster, 5, 5);
    eventually(|| cluster.verify()).unwrap();
}

#[test]
fn a_node_joins_a_cluster_with_tls_by_its_own_certificate() {
    let cluster = start(1, &[MAY_GROW, "--tls"]);
    let certs = cluster.folder().join("certs").display().to_string();
    printed(&cluster, &["certs", "node", "n2", &spare_host(&cluster, 2), "--certs", &certs]);
    let _joined = join(&cluster, 2, &["--id", "n2", "--certs", &certs]);
    await_copies(&cluster, 2, 2);
}

#[test]
fn a_shard_has_more_or_fewer_replicas_and_no_placement_that_cannot_be_met() {
    let cluster = start(9, &["--shards", "1", "--zones", "3"]);
    assert!(complaint(&cluster, &["shard", "replicas", "s1", "10"]).contains("only 9 nodes"));
    assert!(complaint(&cluster, &["shard", "replicas", "s1", "2"]).contains("needs 3 or more"));
    assert!(complaint(&cluster, &["shard", "move", "s1", "n1,n4,n7,n2,n3"]).contains("one zone"));

    printed(&cluster, &["shard", "replicas", "s1", "9"]);
    await_copies(&cluster, 5, 9);
    let frontend = format!("{}:{}", cluster.node(NodeId(9)).host, first_config(&cluster).port + 2);
    printed(&cluster, &["ns", "--node", &frontend, "set", "/far", "out"]);

    printed(&cluster, &["shard", "replicas", "s1", "3"]);
    await_copies(&cluster, 5, 3);
    assert_eq!(printed(&cluster, &["ns", "get", "/far"]).trim(), "out");
    eventually(|| cluster.verify()).unwrap();
}

#[test]
fn a_shard_that_outgrows_its_limit_is_split_and_the_halves_part() {
    let tuning = "split_above_mib=1,balance_after='1s',flush_every='200ms'";
    let cluster = start(10, &["--shards", "1", "--tune", tuning]);
    let noise = || String::from_iter((0..64).map(|_| format!("{:016x}", rand::random::<u64>())));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(async {
        printed(&cluster, &["table", "create", "t"]);
        let table = stratum_client::Client::new([cluster.node(NodeId(1)).table.clone()])
            .unwrap()
            .table("t");
        let put = async |n: u32| {
            while table.put((format!("p{n}"), "s"), [("v", noise())]).await.is_err() {}
        };
        futures::future::join_all((0..2500).map(put)).await;
    });
    eventually(|| {
        let (shards, members) = (cluster.status()?.shards, members(&cluster)?);
        ensure!(shards.len() >= 2, "it has not split: {shards:?}");
        ensure!(members.iter().all(|member| !member.shards.is_empty()), "{members:?}");
        Ok(())
    })
    .unwrap();
    assert!(printed(&cluster, &["table", "get", "t", "p7", "s"]).contains("v"));
}

/// Two members missed all of that, and the folders are as those of a build that saved no map.
#[test]
fn recover_finds_a_shard_that_moved_to_nodes_that_no_map_knows_of() {
    let tuning = ["replace_after='1h'", "balance_after='1h'"];
    let mut cluster = start(5, &Vec::from_iter(tuning.into_iter().flat_map(|it| ["--tune", it])));
    printed(&cluster, &["table", "create", "t"]);
    [4, 5].into_iter().for_each(|node| cluster.kill(NodeId(node)));
    printed(&cluster, &["table", "--timeout", "60", "put", "t", "p", "new", "a=b"]);
    let joined = [1, 2].map(|machine| join(&cluster, machine, &[]));
    assert!(comes_true(|| cluster.status().is_ok_and(|it| it.nodes.len() == 7)));
    let moving = ["shard", "move", "s1", "n1,n2,n3,n6,n7"];
    assert!(comes_true(|| stratum(&cluster, &moving).output().unwrap().status.success()));

    drop(joined);
    cluster.ids().into_iter().for_each(|node| cluster.kill(node));
    (1..=3).for_each(|node| cluster.wipe(NodeId(node)).unwrap());
    let joiners = ["m1", "m2"].map(|it| cluster.folder().join(it));
    for data in [4, 5].map(|it| cluster.node(NodeId(it)).data.clone()).iter().chain(&joiners) {
        let _may_have_none = fs::remove_file(data.join("map"));
    }
    let _joined = [1, 2].map(|machine| join(&cluster, machine, &[]));
    cluster.ids().into_iter().for_each(|node| cluster.restart(node).unwrap());
    // To say this, a node must have called every member.
    for host in [first_config(&cluster).host, spare_host(&cluster, 1), spare_host(&cluster, 2)] {
        let node = format!("{host}:{}", first_config(&cluster).port);
        let status = || stratum(&cluster, &["status", "--node", &node]).output().unwrap().stdout;
        let is_down = |it: &str| it.contains("MetaStore awaits the disks that n1, n2, n3 had");
        assert!(comes_true(|| is_down(&String::from_utf8_lossy(&status()))));
    }
    printed(&cluster, &["recover", "--accept-loss"]);
    assert!(
        printed(&cluster, &["table", "--timeout", "60", "get", "t", "p", "new"]).contains("a=b")
    );
}

#[test]
fn leaders_go_to_the_preferred_zone_and_return_after_its_nodes_do() {
    let tuning = "leader_zone='z2',balance_after='250ms',replace_after='1h'";
    let mut cluster = start(5, &["--shards", "4", "--zones", "3", "--tune", tuning]);
    let await_leaders = |cluster: &ScratchCluster, expected: [u32; 4]| {
        eventually(|| {
            let shards = cluster.status()?.shards;
            let mut leaders = Vec::from_iter(shards.iter().filter_map(|it| it.status.sequencer));
            leaders.sort();
            ensure!(leaders == expected.map(NodeId), "the leaders are {leaders:?}");
            Ok(())
        })
        .unwrap();
    };
    await_leaders(&cluster, [2, 2, 5, 5]);
    cluster.terminate(NodeId(5)).unwrap();
    cluster.restart(NodeId(5)).unwrap();
    await_leaders(&cluster, [2, 2, 5, 5]);
}
