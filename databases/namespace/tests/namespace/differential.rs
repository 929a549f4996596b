//! The same requests go to Debian's ZooKeeper and to us, and must get the same answers and events.

use std::collections::BTreeSet;
use std::time::Duration;

use stratum_host::Host;
use stratum_namespace::model::acl::Grant;
use stratum_namespace::model::{Code, Stat, Zxid, path};
use stratum_namespace::protocol::opcode::*;

use crate::support::calls::*;
use crate::support::client::{Answer, Client, Event, refused};
use crate::support::real::{Stratum, ZooKeeper};
use crate::support::workload::{Watching, Workload};

const CALLS_PER_SEED: usize = 2500;
const WATCHING: [Watching; 4] =
    [Watching::Once, Watching::Once, Watching::Persistently, Watching::Recursively];

/// The same clients on both servers.
struct Twins {
    host: Host,
    sides: [Side; 2],
    _servers: (Stratum, ZooKeeper),
}

struct Side {
    address: String,
    clients: Vec<Client>,
    /// Zxids and session IDs differ between servers, so each is known by when it was first seen.
    zxids: Vec<i64>,
    sessions: Vec<i64>,
}

impl Twins {
    async fn start() -> Self {
        let stratum = Stratum::start().await;
        let (host, zookeeper) = (stratum.host.clone(), ZooKeeper::start(&stratum.host).await);
        let mut sides = [&stratum.address, &zookeeper.address].map(|address| Side {
            address: address.clone(),
            clients: Vec::new(),
            zxids: vec![0],
            sessions: vec![0],
        });
        for side in &mut sides {
            for _ in WATCHING {
                side.clients.push(Client::open(&host, &side.address).await);
            }
        }
        Self { host, sides, _servers: (stratum, zookeeper) }
    }

    async fn ask(&mut self, client: usize, call: Call) -> Answer {
        let [ours, theirs] = &mut self.sides;
        let (ours, theirs) = tokio::join!(ours.ask(client, &call), theirs.ask(client, &call));
        assert_eq!(ours, theirs, "we (left) and ZooKeeper differ on {call:?}");
        ours
    }

    /// ZooKeeper 3.8's checkWatches says yes if any client at all has such a watch. So ours is held
    /// to what a removal then finds.
    async fn check_then_remove(&mut self, client: usize, remove: Call) -> Answer {
        let check = Call { opcode: CHECK_WATCHES, ..remove.clone() };
        let checked = self.sides[0].ask(client, &check).await;
        assert_eq!(checked, self.ask(client, remove).await, "on {check:?}");
        checked
    }

    /// Debian's ZooKeeper answers `exists` of a node that its client may not read. We must refuse it,
    /// as Apache's 3.8.4 does, just when ZooKeeper refuses to read the node.
    async fn ask_existence(&mut self, client: usize, exists: Call) -> Answer {
        let [ours, theirs] = &mut self.sides;
        let mut read = Call { opcode: GET_DATA, ..exists.clone() };
        read.body.pop();
        read.body.push(0);
        let refusal = refused(Code::NoAuth);
        if theirs.clients[client].ask(read).await != refusal {
            return self.ask(client, exists).await;
        }
        assert_eq!(ours.ask(client, &exists).await, refusal, "on {exists:?}");
        refusal
    }

    /// A session's end deletes its nodes in no promised order, so then `is_ordered` is false.
    async fn compare_events(&mut self, is_ordered: bool, after: &Call) -> Vec<Event> {
        let [ours, theirs] = &mut self.sides;
        let (mut ours, mut theirs) = tokio::join!(ours.take_events(), theirs.take_events());
        for (client, (ours, theirs)) in ours.iter().zip(&mut theirs).enumerate() {
            for extra in Vec::from_iter(theirs.iter().filter(|it| !ours.contains(it)).cloned()) {
                if self.is_hidden_from(client, &extra.1).await {
                    theirs.retain(|event| *event != extra);
                }
            }
        }
        if !is_ordered {
            ours.iter_mut().chain(&mut theirs).for_each(|events| events.sort());
        }
        assert_eq!(ours, theirs, "we (left) and ZooKeeper tell different events after {after:?}");
        ours.concat()
    }

    /// ZooKeeper tells a recursive watch of nodes below one that its client may not list. We do not.
    async fn is_hidden_from(&mut self, client: usize, node: &str) -> bool {
        for above in path::lineage(node).skip(1) {
            let listed =
                self.sides[1].clients[client].ask(call(GET_CHILDREN, (above, false))).await;
            if listed == refused(Code::NoAuth) {
                return WATCHING[client] == Watching::Recursively;
            }
        }
        false
    }

    /// Replaces a client's connection, and its session too unless it `resumes`.
    async fn reconnect(&mut self, index: usize, resumes: bool) {
        for Side { address, clients, .. } in &mut self.sides {
            clients[index] = if resumes {
                Client::connect(&self.host, address, clients[index].session.clone()).await.unwrap()
            } else {
                clients[index].ok(call(CLOSE_SESSION, ())).await;
                Client::open(&self.host, address).await
            };
        }
        self.compare_events(false, &call(CLOSE_SESSION, ())).await;
    }

    async fn until_gone(&mut self, path: &str) {
        let mut is_there = true;
        while std::mem::take(&mut is_there) {
            self.host.sleep(Duration::from_millis(10)).await;
            // All ask, so that no session expires meanwhile.
            for client in self.sides.iter_mut().flat_map(|side| &mut side.clients) {
                is_there |= client.ask(exists(path)).await.is_ok();
            }
        }
    }
}

impl Side {
    async fn ask(&mut self, client: usize, call: &Call) -> Answer {
        let mut body = self.clients[client].ask(call.clone()).await?;
        // ZooKeeper expands `auth` to a client's digests in the order of a Java hash set.
        let are_alike = |a: &Grant, b: &Grant| {
            a.permissions == b.permissions && a.scheme == "digest" && b.scheme == "digest"
        };
        for digests in body.acl.chunk_by_mut(are_alike) {
            digests.sort();
        }
        let parts = body.parts.iter_mut().map(|(_, _, part)| &mut part.stat);
        parts.chain([&mut body.stat]).flatten().for_each(|stat| self.make_comparable(stat));
        Ok(body)
    }

    fn make_comparable(&mut self, stat: &mut Stat) {
        assert!(stat.czxid <= stat.mzxid && stat.czxid <= stat.pzxid, "{stat:?}");
        (stat.ctime, stat.mtime) = (stat.ctime.signum(), stat.mtime.signum());
        stat.ephemeral_owner = rank(&mut self.sessions, stat.ephemeral_owner);
        for zxid in [&mut stat.czxid, &mut stat.mzxid, &mut stat.pzxid] {
            *zxid = Zxid(rank(&mut self.zxids, zxid.0));
        }
    }

    async fn take_events(&mut self) -> Vec<Vec<Event>> {
        futures::future::join_all(self.clients.iter_mut().map(Client::take_events)).await
    }
}

fn rank(seen: &mut Vec<i64>, value: i64) -> i64 {
    let rank = seen.iter().position(|&earlier| earlier == value).unwrap_or(seen.len());
    seen.extend((rank == seen.len()).then_some(value));
    rank as i64
}

/// Set `SEEDS` to run more than the first two.
#[tokio::test]
async fn random_requests_get_zookeepers_answers_and_events() {
    let (mut codes, mut changes) = (BTreeSet::new(), BTreeSet::new());
    for seed in 0..std::env::var("SEEDS").map_or(2, |seeds| seeds.parse().unwrap()) {
        println!("seed {seed}");
        let (mut twins, mut workload) =
            (Twins::start().await, Workload { is_for_zookeeper: true, ..Workload::new(seed) });
        for _ in 0..CALLS_PER_SEED {
            let client = workload.below(WATCHING.len());
            if workload.one_in(100) {
                twins.reconnect(client, workload.one_in(2)).await;
            }
            let call = workload.call(WATCHING[client]);
            // Nobody could open the root up again, and the rest of the run would test little.
            if call.opcode == SET_ACL && call.body.starts_with(b"\0\0\0\x01/") {
                continue;
            }
            let answer = match call.opcode {
                REMOVE_WATCHES => twins.check_then_remove(client, call.clone()).await,
                EXISTS => twins.ask_existence(client, call.clone()).await,
                _ => twins.ask(client, call.clone()).await,
            };
            codes.extend(answer.err());
            changes.extend(twins.compare_events(true, &call).await.iter().map(|(kind, _)| *kind));
        }
    }
    use Code::*;
    for code in [
        BadArguments,
        NoNode,
        NoAuth,
        BadVersion,
        NodeExists,
        NotEmpty,
        InvalidAcl,
        NoWatcher,
        NoChildrenForEphemerals,
    ] {
        assert!(codes.contains(&(code as i32)), "no request met {code:?}");
    }
    assert_eq!(changes.len(), 4, "some kind of event never fired");
}

#[tokio::test]
async fn containers_and_ttl_nodes_go_as_zookeepers_do() {
    let mut twins = Twins::start().await;
    twins.ask(3, watch_recursively("/")).await.unwrap();
    let containers = ["/unused", "/outer", "/outer/inner"].map(|path| create(path, CONTAINER));
    let kept = [create_with_ttl("/kept", 1), create("/kept/child", PERSISTENT)];
    twins.ask(0, multi(MULTI, containers.into_iter().chain(kept))).await.unwrap();
    twins.ask(0, create("/outer/inner/child", EPHEMERAL)).await.unwrap();

    for (cause, victim) in [
        (delete("/outer/inner/child"), "/outer"),
        (create_with_ttl("/brief", 200), "/brief"),
        (delete("/kept/child"), "/kept"),
    ] {
        twins.ask(0, cause.clone()).await.unwrap();
        twins.until_gone(victim).await;
        twins.compare_events(true, &cause).await;
    }
    let root = twins.ask(0, call(GET_CHILDREN2, ("/", false))).await.unwrap();
    assert_eq!(root.names, ["unused", "zookeeper"]);
}

#[tokio::test]
async fn bad_requests_get_zookeepers_answers() {
    let mut twins = Twins::start().await;
    for call in [
        call(GET_DATA, "/"),
        call(CREATE, ("/a", "")),
        call(SET_DATA, (1 << 30, 0)),
        call(CREATE, ("/a", "", open_acl(), 7)),
        call(CREATE, ("/a", "", open_acl(), TTL)),
        call(CREATE, (&b"/\xff"[..], "", open_acl(), PERSISTENT)),
        call(ADD_WATCH, ("/", 9)),
        call(CHECK_WATCHES, ("/", 9)),
        multi(MULTI_READ, [delete("/a")]),
    ] {
        twins.ask(0, call).await.unwrap_err();
    }
    for (client, last) in [call(999, ()), call(AUTH, (0, "pin", "7"))].into_iter().enumerate() {
        twins.ask(client, last).await.unwrap_err();
        for side in &mut twins.sides {
            assert_eq!(side.clients[client].next().await, None);
        }
    }
}
