//! Sessions pipeline reads and writes of a few nodes through faults, and move when they are dropped.
//! All that they hear is compared with what one replica applied.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::join_all;
use stratum_namespace::Namespace;
use stratum_namespace::machine::Event;
use stratum_namespace::model::{Change, Code, Data, Stat, Zxid};
use stratum_namespace::protocol::opcode::*;
use stratum_stack::FailureKind;
use stratum_store::MemoryStore;
use stratum_types::NodeId;

use crate::support::calls::*;
use crate::support::client::{Answer, Client, Message, Refusal, event, refused};
use crate::support::cluster::{Cluster, NODES, simulate};
use crate::support::workload::Workload;

const TOP: &str = "/top";
const PATHS: &[&str] = &[TOP, "/top/a", "/top/b"];
const SESSIONS: u32 = 6;
const FAULTS: usize = 25;

/// One change to one node, and what a deletion does not leave.
struct Applied {
    zxid: Zxid,
    change: Change,
    path: String,
    stat: Option<Stat>,
    data: Option<Data>,
}

struct Exchange {
    opcode: i32,
    path: &'static str,
    /// The highest zxid that any client had been told of when this was sent.
    known: Zxid,
    /// The session's last before this reply.
    previous: Zxid,
    zxid: Zxid,
    answer: Answer,
    /// Those that came since the connection's previous reply.
    events: Vec<(Zxid, (i32, String))>,
}

#[derive(Default)]
struct History {
    applied: RefCell<Vec<Applied>>,
    exchanges: RefCell<Vec<Exchange>>,
    known: Cell<Zxid>,
    is_over: Cell<bool>,
}

fn draw_call(dice: &mut Workload) -> (&'static str, Call) {
    let path = dice.pick(PATHS);
    let data = dice.below(1 << 30).to_string().repeat(dice.pick(&[1, 1, 1, 400]));
    let call = match dice.below(20) {
        0 | 1 => call(CREATE2, (path, data, open_acl(), PERSISTENT)),
        2 if path != TOP => delete(path),
        2..6 => set(path, &data),
        6 | 7 => exists(path),
        8 => call(GET_CHILDREN2, (path, false)),
        9 => get_and_watch(path),
        _ => get(path),
    };
    (path, call)
}

impl History {
    async fn keep_moving(&self, cluster: &Cluster, mut client: Client) {
        let mut dice = Workload::new(cluster.sim.host().random());
        while self.converse(cluster, &mut client, &mut dice).await.is_none() {
            cluster.sim.host().mark("test.moved");
            client = loop {
                let node = 1 + dice.below(NODES as usize) as u32;
                let connecting = cluster.connect(node, &client.session);
                match cluster.sim.host().timeout(Duration::from_secs(1), connecting).await {
                    Ok(Ok(moved)) => break moved,
                    refusal => assert!(!matches!(refusal, Ok(Err(Refusal::Expired)))),
                }
            };
        }
    }

    /// Returns `None` if the connection is lost before the test is over.
    async fn converse(
        &self,
        cluster: &Cluster,
        client: &mut Client,
        dice: &mut Workload,
    ) -> Option<()> {
        client.send([watch_recursively(TOP)]).await;
        client.reply().await?.unwrap();
        while !self.is_over.get() {
            let mut sent = Vec::new();
            for _ in 0..dice.pick(&[1, 1, 3, 30]) {
                let (path, call) = draw_call(dice);
                sent.push((call.opcode, path, self.known.get()));
                client.send([call]).await;
                if dice.one_in(4) {
                    cluster.sim.sleep(Duration::from_micros(dice.below(2000) as u64)).await;
                }
            }
            for (opcode, path, known) in sent {
                let (previous, mut events) = (client.session.last_seen, Vec::new());
                let answer = loop {
                    match client.next().await? {
                        Message::Reply(answer) => break *answer,
                        Message::Event(event) => events.push((client.last_event_zxid, event)),
                        Message::Pong => {}
                    }
                    self.known.set(self.known.get().max(client.last_event_zxid));
                };
                let zxid = client.session.last_seen;
                self.known.set(self.known.get().max(zxid));
                let exchange = Exchange { opcode, path, known, previous, zxid, answer, events };
                self.exchanges.borrow_mut().push(exchange);
            }
            cluster.sim.sleep(Duration::from_millis(dice.below(20) as u64)).await;
        }
        Some(())
    }

    async fn cause_faults(&self, cluster: &Cluster) {
        let (log, mut dice) = (&cluster.shard.log, Workload::new(cluster.sim.host().random()));
        // At every node, since all gateways may send their calls to one.
        let overload_every = |nth| {
            (1..=NODES).for_each(|it| cluster.saboteur(it).fail_every(nth, FailureKind::Overloaded))
        };
        for fault in 0..FAULTS {
            let node = 1 + dice.below(NODES as usize) as u32;
            match fault % 5 {
                0 => cluster.shard.isolate(node),
                1 => log.delay_appends(NodeId(node)),
                2 => log.hold_barriers(true),
                3 => overload_every(7),
                _ => cluster.saboteur(node).fail_every(11, FailureKind::OutcomeUnknown),
            }
            cluster.sim.sleep(Duration::from_millis(dice.pick(&[20, 200, 700]))).await;
            cluster.shard.heal();
            log.land_appends(NodeId(node));
            log.hold_barriers(false);
            overload_every(u32::MAX);
            cluster.sim.sleep(Duration::from_millis(100)).await;
        }
        self.is_over.set(true);
    }

    fn record(&self, events: &[Event]) {
        for event in events {
            if let Event::Node(notice, image) = event {
                self.applied.borrow_mut().push(Applied {
                    zxid: notice.zxid,
                    change: notice.change,
                    path: notice.path.clone(),
                    stat: image.as_ref().map(|it| it.stat),
                    data: image.as_ref().and_then(|it| it.data.clone()),
                });
            }
        }
    }

    fn check(&self, exchange: &Exchange) {
        let Exchange { opcode, path, known, previous, zxid, answer, events } = exchange;
        let (all, what) = (self.applied.borrow(), format!("opcode {opcode} of {path} at {zxid:?}"));
        let until = |zxid| all.partition_point(|it| it.zxid <= zxid);
        let of_node =
            |path: &'static str| all[..until(*zxid)].iter().rev().filter(move |it| it.path == path);

        assert!(zxid >= known, "{what} is older than {known:?}, which a client had been told of");
        let is_watched = |it: &&Applied| it.change != Change::Children && it.path.starts_with(TOP);
        let due = all[until(*previous)..until(*zxid)].iter().filter(is_watched);
        let due = Vec::from_iter(due.map(|it| (it.zxid, event(it.change, &it.path))));
        assert_eq!(*events, due, "{what} must follow the events of just what it shows");

        let stat = of_node(path).next().and_then(|it| it.stat);
        match (*opcode, answer) {
            (CREATE2 | DELETE | SET_DATA, Ok(body)) => {
                assert!(zxid > known && zxid > previous, "{what} was seen before it was sent");
                assert_eq!(body.stat, stat, "{what}");
            }
            (CREATE2, _) => assert!(*answer == refused(Code::NodeExists) && stat.is_some()),
            (_, Err(_)) => assert!(*answer == refused(Code::NoNode) && stat.is_none(), "{what}"),
            (_, Ok(body)) => {
                assert_eq!(body.stat, stat, "{what}");
                if *opcode == GET_DATA {
                    assert_eq!(Some(&body.data), of_node(path).find_map(|it| it.data.as_ref()));
                } else if *opcode == GET_CHILDREN2 {
                    let exists =
                        |it: &&&'static str| of_node(it).next().is_some_and(|it| it.stat.is_some());
                    let below = PATHS.iter().filter(exists).filter_map(|it| it.strip_prefix(path));
                    let names = Vec::from_iter(below.filter_map(|it| it.strip_prefix('/')));
                    assert_eq!(body.names, names, "{what}");
                }
            }
        }
    }
}

#[test]
fn pipelined_sessions_see_one_history_in_order_through_faults() {
    simulate(async |cluster| {
        let (history, feed) = (History::default(), cluster.shard.database::<Namespace>(1).feed());
        // At two nodes, since the first fault may drive the gateways from one for the rest of the test.
        for node in [2, 3] {
            let store: &dyn std::any::Any = cluster.shard.store(node);
            store.downcast_ref::<MemoryStore>().unwrap().make_cold();
        }
        cluster.client(1).await.ok(create(TOP, PERSISTENT)).await;
        let recording = async {
            loop {
                feed.ready().await;
                history.record(&feed.try_next().unwrap().events);
            }
        };
        let running = async {
            let clients = join_all((0..SESSIONS).map(|it| cluster.client(1 + it % NODES))).await;
            let sessions = clients.into_iter().map(|client| history.keep_moving(cluster, client));
            futures::join!(join_all(sessions), history.cause_faults(cluster));
            cluster.client(1).await.ok(get(TOP)).await;
        };
        tokio::select! {
            biased;
            () = recording => {}
            () = running => {}
        }
        let exchanges = history.exchanges.borrow();
        exchanges.iter().for_each(|exchange| history.check(exchange));
        assert!(exchanges.len() > 1000, "only {} requests were answered", exchanges.len());
        for path in ["read_parked", "cold_read", "overloaded"] {
            cluster.assert_ran(&format!("namespace.{path}"));
        }
        cluster.assert_ran("test.moved");
    });
}
