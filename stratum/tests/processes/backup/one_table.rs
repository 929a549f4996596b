//! `stratum table restore`.

use std::io;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Child, Stdio};
use std::sync::mpsc;

use serde_json::json;
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true};
use stratum_types::NodeId;
use tempfile::TempDir;

use super::{PATIENCE, launch, wait, words};
use crate::golden::run;
use crate::json::Curl;
use crate::recover::{await_down, await_durable_trim, copy};
use crate::{complaint, stratum};

/// Enough for a dozen batches.
const ROWS: usize = 6000;

/// The table `t`, with an index and a feed, in a cluster that is being backed up.
fn backed_up(nodes: u32) -> (ScratchCluster, TempDir, String) {
    let (scratch, cluster) = (TempDir::new().unwrap(), launch("up --shards 2", nodes));
    let file = scratch.path().join("rows.csv");
    let lines = (0..ROWS).map(|n| format!("p{},{n},team-{}\n", n % 1000, n % 7));
    std::fs::write(&file, "partition,sort,owner\n".to_owned() + &String::from_iter(lines)).unwrap();
    let import = format!("import t {} --partition partition --sort sort", file.display());
    for line in ["create t", "index t owner", "feed t", &import] {
        table(&cluster, line);
    }
    let place = scratch.path().join("backup").display().to_string();
    run(&cluster, &format!("backup start {place} --ship-every 200ms"));
    (cluster, scratch, place)
}

fn table(cluster: &ScratchCluster, line: &str) -> String {
    run(cluster, &format!("table --timeout 120 {line}"))
}

/// Every row with its version, as a scan and as the index give them.
fn contents(cluster: &ScratchCluster, name: &str) -> [String; 2] {
    [format!("--json scan {name}"), format!("--json query {name} owner")]
        .map(|it| table(cluster, &it))
}

#[track_caller]
fn assert_refused(cluster: &ScratchCluster, line: &str, why: &str) {
    let said = complaint(cluster, &words(&format!("table --timeout 120 {line}")));
    assert!(said.contains(why), "{line}: {said}");
}

fn next_version(cluster: &ScratchCluster, name: &str, partition: u32) -> u64 {
    let said = table(cluster, &format!("put {name} {partition} new owner=new"));
    said.split_whitespace().last().unwrap().parse().unwrap()
}

/// A restore whose calls go through a relay, which has let only the first few batches pass.
struct Halfway {
    command: Child,
    release: mpsc::Sender<()>,
}

impl Halfway {
    /// If `node` dies, the command calls the others.
    fn start(cluster: &ScratchCluster, node: NodeId, arguments: &str) -> Self {
        let (listener, far) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), cluster.node(node).http.clone());
        let relayed = cluster.folder().join("relayed.json");
        let mut file = cluster.file.clone();
        file.nodes.sort_by_key(|it| it.id != node);
        file.nodes[0].http = listener.local_addr().unwrap().to_string();
        std::fs::write(&relayed, serde_json::to_vec(&file).unwrap()).unwrap();
        let ((tell, held), (release, released)) = (mpsc::channel(), mpsc::channel::<()>());
        std::thread::spawn(move || {
            for (call, near) in listener.incoming().flatten().enumerate() {
                if call == 8 {
                    let _ = (tell.send(()), released.recv());
                }
                let Ok(far) = TcpStream::connect(&far) else { continue };
                for (from, to) in [(&near, &far), (&far, &near)] {
                    let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                    std::thread::spawn(move || {
                        (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both))
                    });
                }
            }
        });
        let mut command = stratum(cluster, &words(&format!("table restore {arguments}")));
        command.env("STRATUM_CLUSTER", relayed).env("TMPDIR", cluster.folder());
        let command = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        let halfway = Self { command, release };
        if held.recv_timeout(PATIENCE).is_err() {
            panic!("it ended early: {:?}", halfway.finish());
        }
        halfway
    }

    fn finish(self) -> Result<(), String> {
        drop(self.release);
        let output = self.command.wait_with_output().unwrap();
        output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
    }
}

#[test]
fn a_table_is_restored_beside_itself_or_in_its_place_from_either_side_of_a_split() {
    let (cluster, _scratch, place) = backed_up(1);
    let curl = Curl::new(&cluster, "root");
    table(&cluster, "put t p1 lasting owner=ada --ttl 1h --fence job --token 7");
    let before_split = (contents(&cluster, "t"), wait(&cluster));
    run(&cluster, "shard split s1");
    wait(&cluster);
    table(&cluster, "delete t p2 2");
    table(&cluster, "put t p3 3 owner=grace");
    let (held, moment) = (contents(&cluster, "t"), wait(&cluster));
    assert_eq!(held.each_ref().map(|it| it.lines().count()), [ROWS; 2]);
    let mut highest = next_version(&cluster, "t", 0);
    let old_cursor = curl.token("GET tables/t/watch?once&partition=0", "cursor");

    table(&cluster, &format!("restore t {place} --at {} --to early --shards 5", before_split.1));
    assert!(contents(&cluster, "early") == before_split.0);
    assert_refused(&cluster, &format!("restore t {place}"), "there is already a table \"t\"");
    assert_refused(&cluster, &format!("restore u {place}"), "the backup has no table \"u\"");
    let long_ago = format!("restore t {place} --to u --at 2001-01-01T00:00:00Z");
    assert_refused(&cluster, &long_ago, "Restorable from");
    table(&cluster, "drop t");
    wait(&cluster);
    assert_refused(&cluster, &format!("restore t {place}"), "the backup last saw it at");
    assert_eq!(table(&cluster, "list"), "early\n");

    for _ in 0..2 {
        table(&cluster, &format!("restore t {place} --at {moment}"));
        assert_eq!(curl.ok("GET tables/t")["indexes"], json!([{"column": "owner", "ready": true}]));
        assert!(contents(&cluster, "t") == held);
        assert_refused(&cluster, "put t p s a=b --fence job --token 6", "token 7");
        let cursor = curl.token("GET tables/t/watch?once&partition=0", "cursor");
        let versions =
            Vec::from_iter((0..20).map(|partition| next_version(&cluster, "t", partition)));
        assert!(versions.iter().all(|&version| version > highest), "{versions:?} after {highest}");
        highest = versions.into_iter().max().unwrap();
        let watch = |cursor| format!("GET tables/t/watch?once&partition=0&cursor={cursor}");
        assert!(curl.lines(&watch(&cursor)).iter().any(|it| it["change"] == "written"));
        assert_ne!(curl.send(&watch(&old_cursor)).0, 200);
        table(&cluster, "drop t");
    }
}

#[test]
fn a_restored_table_takes_no_locks_from_another_cluster_and_its_rows_still_expire() {
    let ((source, _scratch, place), other) = (backed_up(1), launch("up", 1));
    wait(&source);
    table(&source, "put t p soon owner=ada --ttl 10s --fence job --token 7");
    wait(&source);
    drop(source);
    table(&other, &format!("restore t {place}"));
    assert!(comes_true(|| table(&other, "query t owner ada").is_empty()));
    assert_eq!(table(&other, "--json scan t").lines().count(), ROWS);
    table(&other, "put t p s a=b --fence job --token 1");
}

#[test]
fn a_table_is_restored_whole_through_a_split_and_the_death_of_a_leader() {
    let (mut cluster, _scratch, place) = backed_up(3);
    let (held, moment) = (contents(&cluster, "t"), wait(&cluster));
    let leader = cluster.status().unwrap().shards[1].status.sequencer.unwrap();
    let restore = Halfway::start(&cluster, leader, &format!("t {place} --at {moment} --to copy"));
    run(&cluster, "shard split s1");
    run(&cluster, "shard split s2");
    cluster.kill(leader);
    restore.finish().unwrap();
    assert!(contents(&cluster, "copy") == held);
    cluster.restart(leader).unwrap();
    cluster.await_healthy().unwrap();
    cluster.verify().unwrap();
}

#[test]
fn an_unfinished_table_shows_nothing_even_in_a_backup_and_gives_way_to_the_next_restore() {
    let (cluster, _scratch, place) = backed_up(1);
    let earlier = format!("t {place} --at {} --to copy", wait(&cluster));
    (0..20).for_each(|n| _ = table(&cluster, &format!("delete t p{n} {n}")));
    let (held, later) =
        (contents(&cluster, "t"), format!("t {place} --at {} --to copy", wait(&cluster)));
    let assert_closed = |cluster: &ScratchCluster| {
        let reads =
            ["get copy p1 1", "scan copy", "scan copy p1", "query copy owner", "watch copy"];
        for line in reads.into_iter().chain(["put copy p s a=b", "create copy", "index copy a"]) {
            assert_refused(cluster, line, "is being restored");
        }
    };

    let mut killed = Halfway::start(&cluster, NodeId(1), &earlier);
    killed.command.kill().unwrap();
    killed.finish().unwrap_err();
    assert_closed(&cluster);
    let meanwhile = wait(&cluster);
    assert_closed(&launch(&format!("restore {place} --at {meanwhile}"), 1));
    assert_refused(
        &cluster,
        &format!("restore copy {place} --at {meanwhile}"),
        "there was no table",
    );
    table(&cluster, "drop copy");
    assert_eq!(table(&cluster, "list"), "t\n");

    let overtaken = Halfway::start(&cluster, NodeId(1), &earlier);
    table(&cluster, &format!("restore {later}"));
    let why = overtaken.finish().unwrap_err();
    assert!(why.contains("another restore has taken its name"), "{why}");
    assert!(contents(&cluster, "copy") == held);
}

#[test]
fn a_table_whose_shard_is_recovered_during_its_restore_does_not_open() {
    let (mut cluster, scratch, place) = backed_up(1);
    let (node, kept) = (NodeId(1), scratch.path().join("kept"));
    let (held, arguments) =
        (contents(&cluster, "t"), format!("t {place} --at {} --to copy", wait(&cluster)));
    let store = cluster.node(node).data.join("stores/s1");
    run(&cluster, "backup stop");
    cluster.kill(node);
    copy(&store, &kept);
    cluster.restart(node).unwrap();
    cluster.await_healthy().unwrap();

    let restore = Halfway::start(&cluster, node, &arguments);
    await_durable_trim(&cluster);
    cluster.kill(node);
    std::fs::remove_dir_all(&store).and_then(|()| std::fs::rename(kept, &store)).unwrap();
    cluster.restart(node).unwrap();
    await_down(&cluster, node, "replica");
    run(&cluster, "recover --accept-loss");
    let why = restore.finish().unwrap_err();
    assert!(why.contains("recovered meanwhile"), "{why}");
    table(&cluster, &format!("restore {arguments}"));
    assert!(contents(&cluster, "copy") == held);
}
