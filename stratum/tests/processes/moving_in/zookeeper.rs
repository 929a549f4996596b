use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use stratum_host::Host;
use stratum_host::real::unused_address;
use stratum_lab::scratch_cluster::{ScratchCluster, eventually};
use stratum_namespace::model::acl::{Grant, permission};
use stratum_namespace::model::{Code, Data, path};
use stratum_namespace::protocol::opcode::*;
use stratum_namespace::testing::calls::*;
use stratum_namespace::testing::client::{Client, Refusal, Session, refused, say};
use stratum_types::NodeId;

use super::{Halfway, assert_refused, import};
use crate::kv::Running;
use crate::start;

const LOGIN: &str = "app:secret";
/// No session expires in the midst of a test, however busy the machine.
const TIMEOUT: Duration = Duration::from_secs(3600);

/// It begins a snapshot every few hundred transactions, while the next are applied.
struct ZooKeeper {
    address: String,
    folder: PathBuf,
    running: Option<Running>,
    host: Host,
}

impl ZooKeeper {
    async fn start(cluster: &ScratchCluster) -> Self {
        let (address, folder) = (unused_address(), cluster.folder().join("zookeeper"));
        let (ip, port) = address.split_once(':').unwrap();
        let config = cluster.folder().join("zoo.cfg");
        // No log outgrows its first padding. A batch can overrun that, and leave a log with no zeros at its end.
        let settings = format!(
            "dataDir={}\nclientPortAddress={ip}\nclientPort={port}\nmaxSessionTimeout={}\n\
             forceSync=no\npreAllocSize=4096\nsnapCount=600\nadmin.enableServer=false\n\
             extendedTypesEnabled=true\n",
            folder.display(),
            TIMEOUT.as_millis()
        );
        fs::write(&config, settings).unwrap();
        let mut java = Command::new("java");
        java.args(["-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]);
        java.args([
            "-Dznode.container.checkIntervalMs=3600000",
            "-cp",
            "/usr/share/java/zookeeper.jar",
        ]);
        java.arg("org.apache.zookeeper.server.ZooKeeperServerMain").arg(config);
        let running = Some(Running::start(&mut java));
        let host = stratum_host::real::host(&cluster.folder().join("client"), None).unwrap();
        let starting = async {
            let status = || host.timeout(Duration::from_secs(1), say(&host, &address, b"srvr"));
            while !status().await.is_ok_and(|status| status.contains("Mode: standalone")) {
                host.sleep(Duration::from_millis(100)).await;
            }
        };
        host.timeout(Duration::from_secs(120), starting).await.expect("ZooKeeper starts");
        Self { address, folder, running, host }
    }

    async fn client(&self) -> Client {
        logged_in(&self.host, &self.address, Session::new(TIMEOUT)).await
    }

    /// Oldest first.
    fn files(&self, kind: &str) -> Vec<PathBuf> {
        let all = fs::read_dir(self.folder.join("version-2")).unwrap().map(|it| it.unwrap().path());
        let mut files = Vec::from_iter(all.filter(|it| it.file_stem().unwrap() == kind));
        files.sort_by_key(|it| {
            u64::from_str_radix(it.extension().unwrap().to_str().unwrap(), 16).unwrap()
        });
        files
    }

    /// Writes at random, and returns the client that holds `/lock`.
    async fn fill(&self) -> Client {
        let (mut holder, mut random) = (self.client().await, StdRng::seed_from_u64(1));
        let own = |permissions| Grant { permissions, scheme: "auth".into(), id: String::new() };
        for step in [
            call(CREATE, ("/secret", "hidden", vec![own(permission::ALL)], PERSISTENT)),
            call(CREATE, ("/null", Data::None, open_acl(), PERSISTENT)),
            call(CREATE, ("/large", "x".repeat(900_000), open_acl(), PERSISTENT)),
            set("/", "the root's"),
            create("/queue", PERSISTENT),
            create("/lock", EPHEMERAL),
            multi(MULTI, (0..1500).map(|_| create("/queue/job-", SEQUENTIAL))),
            delete("/queue/job-0000001499"),
        ] {
            holder.ok(step).await;
        }
        let mut step = || {
            let depth = random.random_range(1..=3);
            let path =
                String::from_iter((0..depth).map(|_| format!("/n{}", random.random_range(0..4))));
            let acl = vec![own(permission::ALL), Grant::to_anyone(random.random_range(1..32))];
            match random.random_range(0..10) {
                0..3 => create(&path, PERSISTENT),
                3 => create(&path, EPHEMERAL),
                4 => call(CREATE2, (path, "two", acl, PERSISTENT)),
                5 => set(&path, &"d".repeat(random.random_range(0..3000))),
                6 => call(SET_ACL, (path, acl, ANY_VERSION)),
                7 => multi(MULTI, [delete(&path), create(&path, PERSISTENT), set("/queue", &path)]),
                _ => delete(&path),
            }
        };
        // A snapshot is whole once the next has begun.
        while self.files("snapshot").len() < 6 {
            let mut writer = self.client().await;
            writer.send((0..400).map(|_| step()).chain([call(CLOSE_SESSION, ())])).await;
            while writer.reply().await.is_some() {}
        }
        holder
    }

    /// A snapshot that it was still writing is removed, since ZooKeeper too would pass over that.
    fn kill(&mut self) {
        self.running = None;
        let newest = self.files("snapshot").pop().unwrap();
        if !fs::read(&newest).unwrap().ends_with(b"\0\0\0\x01/") {
            fs::remove_file(newest).unwrap();
        }
    }
}

async fn logged_in(host: &Host, address: &str, session: Session) -> Client {
    let mut client = Client::connect(host, address, session).await.expect("a session");
    // ZooKeeper answers a login out of turn, so it must be alone.
    client.ok(log_in(LOGIN)).await;
    client
}

fn address(cluster: &ScratchCluster) -> &str {
    cluster.node(NodeId(1)).zookeeper.as_ref().unwrap()
}

/// All that a client can learn of each node.
async fn tree(client: &mut Client) -> BTreeMap<String, [Body; 3]> {
    let (mut tree, mut unread) = (BTreeMap::new(), vec![path::ROOT.to_owned()]);
    while let Some(path) = unread.pop() {
        client.send([get(&path), call(GET_ACL, &path), call(GET_CHILDREN, (&path, false))]).await;
        let mut answers = <[Body; 3]>::default();
        for answer in &mut answers {
            *answer = client.reply().await.unwrap().unwrap();
        }
        let children = answers[2].names.iter().map(|name| path::join(&path, name));
        unread.extend(children.filter(|it| it != "/zookeeper"));
        tree.insert(path, answers);
    }
    tree
}

async fn assert_has(client: &mut Client, expected: &BTreeMap<String, [Body; 3]>) {
    let found = tree(client).await;
    assert!(found.keys().eq(expected.keys()));
    for (path, node) in &found {
        assert_eq!(node, &expected[path], "{path}");
    }
}

/// The holder of `/lock` comes back with its session, and finds all as it left it.
async fn assert_carries_on(
    host: &Host,
    cluster: &ScratchCluster,
    holder: &Session,
    expected: &BTreeMap<String, [Body; 3]>,
) -> Client {
    let mut moved = logged_in(host, address(cluster), holder.clone()).await;
    assert_has(&mut moved, expected).await;
    let mut other = Client::open(host, address(cluster)).await;
    assert_eq!(other.ask(get("/secret")).await, refused(Code::NoAuth));
    assert_eq!(other.ask(create("/lock", EPHEMERAL)).await, refused(Code::NodeExists));
    assert_eq!(other.ok(create("/queue/job-", SEQUENTIAL)).await.path, "/queue/job-0000001500");
    moved.ok(call(CLOSE_SESSION, ())).await;
    let next = other.ok(call(CREATE2, ("/lock", "", open_acl(), EPHEMERAL))).await;
    assert!(next.stat.unwrap().czxid > holder.last_seen);
    eventually(|| cluster.verify()).unwrap();
    other
}

#[tokio::test]
async fn a_running_zookeeper_moves_in_with_its_stats_acls_counters_and_sessions() {
    let cluster = start(1, &[]);
    let source = ZooKeeper::start(&cluster).await;
    let mut holder = source.fill().await;
    let command = format!("zookeeper --from {}", source.address);
    assert_refused(&cluster, &command, "--without-ttls");
    let command = format!("{command} --without-ttls");
    assert_refused(&cluster, &command, "is the password right?");
    assert_refused(&cluster, &format!("{command} --login app:wrong"), "is the password right?");
    let command = format!("{command} --login {LOGIN}");

    let visit = async |request| {
        let mut visitor = Client::open(&source.host, address(&cluster)).await;
        let answer = visitor.ok(request).await;
        visitor.ok(call(CLOSE_SESSION, ())).await;
        answer
    };
    visit(set("/", "the former root's")).await;
    let halfway = Halfway::start(&cluster, &command);
    let early = Client::connect(&source.host, address(&cluster), Session::new(TIMEOUT)).await;
    assert_eq!(early.err(), Some(Refusal::Closed));
    holder.ok(set("/null", "late")).await;
    let why = halfway.finish().unwrap_err();
    assert!(why.contains("nothing was imported: the source has changed"), "{why}");
    assert_eq!(visit(get("/")).await.text(), "the former root's");
    assert_eq!(visit(call(GET_CHILDREN, ("/", false))).await.names, ["zookeeper"]);
    assert_eq!(visit(call(GET_ALL_CHILDREN_NUMBER, "/")).await.number, 3);

    holder.ok(call(SET_DATA, ("/null", Data::None, ANY_VERSION))).await;
    let expected = tree(&mut holder).await;
    Halfway::start(&cluster, &command).kill();
    import(&cluster, &command);
    assert_carries_on(&source.host, &cluster, &holder.session, &expected).await;
}

#[tokio::test]
async fn any_snapshot_with_the_logs_that_follow_gives_the_tree_that_zookeeper_had() {
    let cluster = start(1, &[]);
    let mut source = ZooKeeper::start(&cluster).await;
    let mut holder = source.fill().await;
    for step in [
        create("/box", CONTAINER),
        create("/box/item", PERSISTENT),
        create_with_ttl("/brief", 1),
        create("/brief/item", PERSISTENT),
    ] {
        holder.ok(step).await;
    }
    let expected = tree(&mut holder).await;
    source.kill();

    let command = format!("zookeeper --last-zxid {:#x} --snapshot", holder.session.last_seen.0);
    import(&cluster, &format!("{command} {}", source.folder.display()));
    let mut client = assert_carries_on(&source.host, &cluster, &holder.session, &expected).await;
    client.ok(multi(MULTI, [delete("/box/item"), delete("/brief/item")])).await;
    let reaping = async {
        while client.ask(exists("/box")).await.is_ok() || client.ask(exists("/brief")).await.is_ok()
        {
            source.host.sleep(Duration::from_millis(100)).await;
        }
    };
    source.host.timeout(Duration::from_secs(120), reaping).await.expect("both go by themselves");

    // An import is known by all that it holds.
    for snapshot in source.files("snapshot") {
        let said = import(&cluster, &format!("{command} {}", snapshot.display()));
        assert!(said.contains("imported before"), "{snapshot:?}: {said}");
    }
}

#[tokio::test]
async fn files_of_zookeepers_that_are_damaged_missing_or_still_written_are_refused() {
    let cluster = start(1, &[]);
    let mut source = ZooKeeper::start(&cluster).await;
    let mut holder = source.fill().await;
    let (snapshot, logs) = (source.files("snapshot").remove(1), source.files("log"));
    let command = format!("zookeeper --without-last-zxid --snapshot {}", snapshot.display());
    let halfway = Halfway::start(&cluster, &command);
    holder.ok(set("/null", "late")).await;
    let why = halfway.finish().unwrap_err();
    assert!(why.contains("nothing was imported: the source has changed"), "{why}");
    let live = format!("zookeeper --from {} --login {LOGIN} --without-ttls", source.address);
    let halfway = Halfway::start(&cluster, &live);
    source.kill();
    let why = halfway.finish().unwrap_err();
    assert!(why.contains("the import is unfinished") && why.contains(&source.address), "{why}");
    import(&cluster, "zookeeper --discard");

    let log = &logs[logs.len() - 2];
    for file in [&snapshot, log] {
        let whole = fs::read(file).unwrap();
        let (mut flipped, middle) =
            (whole.clone(), whole.iter().rposition(|&it| it == b'/').unwrap() / 2);
        flipped[middle] ^= 1;
        for bytes in [&whole[..middle], &flipped] {
            fs::write(file, bytes).unwrap();
            assert_refused(&cluster, &command, "nothing was imported");
        }
        fs::write(file, whole).unwrap();
    }
    assert_refused(
        &cluster,
        &format!("etcd --snapshot {}", snapshot.display()),
        "no etcd snapshot",
    );
    fs::remove_file(log).unwrap();
    assert_refused(&cluster, &command, "no file has the transactions");
    source.files("log").iter().for_each(|log| fs::remove_file(log).unwrap());
    assert_refused(&cluster, &command, "--without-logs");

    let command =
        format!("zookeeper --snapshot {} --without-logs", source.files("snapshot")[0].display());
    let mut visitor = Client::open(&source.host, address(&cluster)).await;
    assert_refused(&cluster, &command, "it has open sessions");
    visitor.ok(create("/mine", PERSISTENT)).await;
    assert_refused(&cluster, &command, "not empty: it has the node \"/mine\"");
    visitor.ok(delete("/mine")).await;
    visitor.ok(call(CLOSE_SESSION, ())).await;
    assert!(import(&cluster, &command).starts_with("imported and verified 1 node and 0 sessions"));
}
