//! Indexes, the change feed, expiry and drops, on real processes.

use std::collections::BTreeMap;
use std::fs::DirEntry;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::TryStreamExt;
use stratum_client::{
    ChangeKind, Client, Error, Key, Mutation, Query, Row, Settings, Table, Value, Watch,
};
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true, eventually};
use stratum_types::{LogId, NodeId};
use tokio::sync::watch;

use crate::{complaint, printed, start};

const WRITERS: u64 = 16;
const PARTITIONS: u64 = 24;
const COUNT: &str = "count";

type Rows = BTreeMap<Key, Row>;

#[test]
fn every_command_in_the_guide_runs() {
    let cluster = start(1, &["--shards", "2"]);
    let run = |line: &str| {
        let mut words = vec!["table", "--timeout", "60"];
        for (index, part) in line.split('\'').enumerate() {
            if index % 2 == 1 { words.push(part) } else { words.extend(part.split_whitespace()) }
        }
        printed(&cluster, &words)
    };
    let guide = include_str!("../../../docs/tables.md");
    let commands = guide.lines().filter_map(|line| line.strip_prefix("stratum table "));
    let output = BTreeMap::from_iter(commands.map(|line| (line, run(line))));
    for (line, lines, words) in [
        ("get-many hosts rack-7 web-1 rack-9 spare", 2, ") cores:=16 owner=ada\nrack-9 spare"),
        ("scan hosts rack-7 --backward --limit 1", 1, "web-2"),
        ("scan hosts", 3, "expires in"),
        ("add hosts rack-8 quota left -1 --if 'left >= 1'", 1, "left:=1"),
        ("query hosts owner ada", 2, "web-1"),
        ("query hosts cores --from :=20", 1, "web-2"),
        ("watch hosts rack-7 --once", 3, "existing rack-7 web-1"),
        ("list", 1, "hosts"),
        ("describe hosts", 5, "an index on owner: ready"),
    ] {
        assert!(
            output[line].lines().count() == lines && output[line].contains(words),
            "{output:#?}"
        );
    }
    assert_eq!(run("list"), "");
    let gone =
        complaint(&cluster, &["table", "--timeout", "60", "get", "hosts", "rack-7", "web-1"]);
    assert!(gone.contains("no table"), "{gone}");

    let guide = include_str!("../../../docs/transactions.md");
    let commands = guide.lines().filter_map(|line| line.strip_prefix("stratum table "));
    let balances = Vec::from_iter(commands.map(run)).pop().unwrap();
    assert!(
        balances.contains("balance:=70\ngrace") && balances.ends_with("balance:=30\n"),
        "{balances}"
    );

    let guide = include_str!("../../../docs/global-indexes.md");
    let commands = guide.lines().filter_map(|line| line.strip_prefix("stratum table "));
    for (line, output) in commands.map(|line| (line, run(line))) {
        assert!(!line.starts_with("lookup") || output.starts_with("ada profile"), "{output}");
    }

    run("create hosts");
    run("feed hosts");
    let nothing = run("watch hosts --once");
    let cursor = nothing.strip_prefix("cursor ").unwrap().trim();
    let written = run("put hosts rack web owner=ada");
    let first: u64 = written.trim().rsplit(' ').next().unwrap().parse().unwrap();
    assert!(first > 1, "the versions have started over");
    run("delete hosts rack web");
    let resumed = run(&format!("watch hosts --once --after {cursor}"));
    let changes = format!(
        "written rack web (version {first}) owner=ada\ndeleted rack web (version {})\n",
        first + 1
    );
    assert!(resumed.starts_with(&changes), "{resumed}");
}

fn bytes_under(folder: &Path) -> u64 {
    let size = |entry: DirEntry| match entry.metadata() {
        Ok(file) if file.is_file() => file.len(),
        _ => bytes_under(&entry.path()),
    };
    folder.read_dir().into_iter().flatten().flatten().map(size).sum()
}

#[test]
fn a_dropped_table_gives_its_disk_space_back() {
    let cluster = start(1, &["--shards", "1"]);
    let run = |line: &[&str]| printed(&cluster, &[&["table", "--timeout", "60"], line].concat());
    let blob = cluster.folder().join("blob");
    std::fs::write(&blob, Vec::from_iter((0..1_000_000).map(|_| rand::random::<u8>()))).unwrap();
    run(&["create", "t"]);
    for row in 0..12 {
        run(&["put", "t", "p", &row.to_string(), &format!("v@{}", blob.display())]);
    }
    let stores = cluster.node(NodeId(1)).data.join("stores");
    assert!(comes_true(|| bytes_under(&stores) > 12_000_000));
    run(&["drop", "t"]);
    assert!(comes_true(|| bytes_under(&stores) < 1_000_000), "{}", bytes_under(&stores));
}

#[derive(Default)]
struct Load {
    writes: AtomicU64,
    is_over: AtomicBool,
}

/// Each write counts itself in its partition, so that a gap or a repeat in the feed shows.
async fn keep_writing(table: Table, load: Arc<Load>) {
    while !load.is_over.load(Relaxed) {
        let (sort, value) = (rand::random_range(0..100).to_string(), rand::random_range(0..50));
        let change = match rand::random_range(0..5) {
            0 => Mutation::delete(sort),
            1 => Mutation::put(sort, [("v", value)]).ttl(Duration::from_millis(10 * value as u64)),
            2 => Mutation::update(sort, [("other", value)]).removing(["v"]),
            _ => Mutation::update(sort, [("v", value)]),
        };
        let partition = format!("p{}", rand::random_range(0..PARTITIONS));
        table.write(partition, [change, Mutation::add(COUNT, COUNT, 1)]).await.unwrap();
        load.writes.fetch_add(1, Relaxed);
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

fn number(row: &Row, column: &str) -> Option<i64> {
    if let Value::Integer(number) = row.columns.get(column)? { Some(*number) } else { None }
}

async fn keep_copy(table: Table, watch: Watch, copy: watch::Sender<Rows>) {
    let mut watcher = table.watch(watch.with_rows());
    loop {
        for change in watcher.next().await.unwrap().changes {
            copy.send_modify(|copy| {
                let (kind, row, old) = (change.kind, &change.row, copy.remove(&change.row.key));
                assert!(old.as_ref().is_none_or(|old| old.version < row.version), "{change:?}");
                if kind == ChangeKind::Written && row.key.sort == COUNT {
                    let before = old.as_ref().and_then(|old| number(old, COUNT)).unwrap_or(0);
                    assert_eq!(number(row, COUNT), Some(before + 1), "{change:?}");
                }
                if kind == ChangeKind::Expired {
                    assert!(old.unwrap().expires_at.unwrap() <= change.time.unwrap());
                }
                copy.extend((!kind.removes()).then(|| (row.key.clone(), row.clone())));
            });
        }
    }
}

fn split(cluster: &ScratchCluster, shard: LogId) -> LogId {
    eventually(|| cluster.admin().post(&format!("/v1/shards/{shard}/split"), &())).unwrap()
}

#[test]
fn an_index_and_the_feed_agree_with_the_rows_after_faults_and_splits() {
    let mut cluster = start(6, &["--shards", "2"]);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let _entered = runtime.enter();
    let settings = Settings { deadline: Duration::from_secs(180), ..Settings::default() };
    let client_of = |nodes: &[NodeId]| {
        let frontends = nodes.iter().map(|&node| &cluster.node(node).table);
        Client::with_dialer(frontends, settings, cluster.dialer()).unwrap()
    };
    let client = client_of(&cluster.ids());
    // Each watch begins on a node that will be killed or paused.
    let watching = [client_of(&[NodeId(1), NodeId(2)]), client_of(&[NodeId(3), NodeId(4)])];
    runtime.block_on(client.create_table("t", None)).unwrap();
    let table = client.table("t");
    runtime.block_on(table.configure_feed(Duration::from_hours(1))).unwrap();

    let load = Arc::new(Load::default());
    let writers = Vec::from_iter(
        (0..WRITERS).map(|_| runtime.spawn(keep_writing(table.clone(), load.clone()))),
    );
    let let_it_run = || {
        let goal = load.writes.load(Relaxed) + 600;
        assert!(comes_true(|| load.writes.load(Relaxed) >= goal));
    };
    let mut copies = Vec::new();
    let mut copy = |client: &Client, partition: Option<&'static str>| {
        let (sender, copy) = watch::channel(Rows::new());
        let watch = partition.map_or_else(Watch::table, Watch::partition);
        copies.push((partition, copy, runtime.spawn(keep_copy(client.table("t"), watch, sender))));
    };
    for client in &watching {
        copy(client, None);
        copy(client, Some("p1"));
    }
    let_it_run();
    runtime.block_on(table.create_index("v")).unwrap();
    let child = split(&cluster, LogId(2));
    for (first, second) in [(1, 3), (2, 4)].map(|(one, other)| (NodeId(one), NodeId(other))) {
        cluster.kill(first);
        cluster.pause(second);
        copy(&client, None);
        let_it_run();
        cluster.resume(second);
        cluster.restart(first).unwrap();
        cluster.await_healthy().unwrap();
        split(&cluster, if first.0 == 1 { child } else { LogId(1) });
        let_it_run();
    }
    load.is_over.store(true, Relaxed);
    writers.into_iter().for_each(|writer| runtime.block_on(writer).unwrap());

    let rows = eventually(|| {
        let rows: Rows = runtime
            .block_on(table.scan_all().map_ok(|row| (row.key.clone(), row)).try_collect())?;
        anyhow::ensure!(
            rows.values().all(|row| row.expires_at.is_none()),
            "rows have yet to expire"
        );
        Ok(rows)
    });
    let rows = rows.unwrap();
    assert_eq!(
        rows.values().filter_map(|row| number(row, COUNT)).sum::<i64>() as u64,
        load.writes.load(Relaxed)
    );
    for (partition, copy, copying) in copies {
        let wanted = rows
            .clone()
            .into_iter()
            .filter(|(key, _)| partition.is_none_or(|name| key.partition == name));
        let wanted = Rows::from_iter(wanted);
        assert!(comes_true(|| copying.is_finished() || wanted == *copy.borrow()));
        assert!(!copying.is_finished(), "{:?}", runtime.block_on(copying));
        copying.abort();
    }
    let mut found: Vec<_> =
        runtime.block_on(table.query(Query::by("v").page_rows(100)).try_collect()).unwrap();
    assert!(found.is_sorted_by_key(|row| number(row, "v")));
    found.sort_by_key(|row| row.key.clone());
    assert!(found.iter().eq(rows.values().filter(|row| row.columns.contains_key("v"))));
    assert!(runtime.block_on(table.describe()).unwrap().shards >= 5);

    assert_eq!(runtime.block_on(client.drop_table("t")), Ok(true));
    for client in watching {
        let put = || runtime.block_on(client.table("t").put(("p1", "late"), [("v", 1)]));
        // That is what it must say if its first attempt timed out.
        let is_sure = |it: &Result<u64, Error>| !matches!(it, Err(Error::OutcomeUnknown(_)));
        let late = std::iter::repeat_with(put).take(10).find(is_sure).unwrap();
        assert!(matches!(late, Err(Error::NoSuchTable(_))), "{late:?}");
    }
    eventually(|| cluster.verify()).unwrap();
}
