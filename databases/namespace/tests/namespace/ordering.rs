//! A session's requests take effect in the order sent, and every read is linearizable.

use std::time::Duration;

use futures::future::{join, join_all};
use stratum_host::sim::Sim;
use stratum_namespace::model::acl::{Grant, permission};
use stratum_namespace::model::{Change, Code, Stat};
use stratum_namespace::protocol::opcode::*;
use stratum_stack::FailureKind;
use stratum_store::MemoryStore;
use stratum_types::NodeId;

use crate::support::calls::*;
use crate::support::client::{Answer, Client, Message, event, refused};
use crate::support::cluster::{Cluster, NODES, Route, simulate, simulate_only, simulate_within};
use crate::support::workload::Workload;

/// Each succeeds only if just the ones before it have.
fn counting_writes(versions: std::ops::Range<i32>) -> impl Iterator<Item = Call> {
    versions.map(|version| call(SET_DATA, ("/n", "", version)))
}

async fn next_version(client: &mut Client) -> i32 {
    client.reply().await.expect("an open connection").expect("success").version()
}

#[test]
fn a_pipelined_read_sees_the_writes_before_it_and_none_after() {
    simulate(async |cluster| {
        let mut client = cluster.client(2).await;
        client.ok(create("/n", PERSISTENT)).await;
        let writes: Vec<bool> = (0..3000).map(|_| cluster.sim.chance(0.7)).collect();
        client
            .send(writes.iter().map(|&write| if write { set("/n", "") } else { get("/n") }))
            .await;
        let mut version = 0;
        for write in writes {
            version += i32::from(write);
            assert_eq!(next_version(&mut client).await, version);
        }
    });
}

#[test]
fn writes_stream_while_the_log_stalls_and_pings_overtake_them() {
    simulate(async |cluster| {
        let (mut client, log) = (cluster.client(2).await, &cluster.shard.log);
        client.ok(create("/n", PERSISTENT)).await;
        log.delay_appends(NodeId(2));
        client.send(counting_writes(0..100).chain([get("/n")])).await;
        cluster.sim.sleep(Duration::from_millis(900)).await;
        assert!(client.ping().await);

        // Had the writes waited for each other, all but the first would now be held back again.
        log.land_appends(NodeId(2));
        log.delay_appends(NodeId(2));
        for version in (1..=100).chain([100]) {
            assert_eq!(next_version(&mut client).await, version);
        }
    });
}

#[test]
fn writes_stream_past_the_reads_between_them() {
    simulate(async |cluster| {
        let (mut client, log) = (cluster.client(2).await, &cluster.shard.log);
        client.ok(create("/n", PERSISTENT)).await;
        log.delay_appends(NodeId(2));
        client.send(counting_writes(0..100).flat_map(|write| [write, get("/n")])).await;
        cluster.sim.sleep(Duration::from_millis(900)).await;

        // A write that had waited for the read before it would now be held back again.
        log.land_appends(NodeId(2));
        log.delay_appends(NodeId(2));
        for version in (1..=100).flat_map(|version| [version; 2]) {
            assert_eq!(next_version(&mut client).await, version);
        }
    });
}

/// Every kind of change to `top` and to one child, with large and small data, and reads of both.
fn calls_below(top: &str, seed: u64) -> Vec<Call> {
    let mut dice = Workload::new(seed);
    let unreadable = vec![Grant::to_anyone(permission::ALL & !permission::READ)];
    let one_call = |number: usize| {
        let path = format!("{top}{}", dice.pick(&["", "/child"]));
        let data = number.to_string().repeat(dice.pick(&[0, 1, 3000]));
        match dice.below(16) {
            0 | 1 => call(CREATE2, (path, data, open_acl(), PERSISTENT)),
            2 => delete(&path),
            3 | 4 => set(&path, &data),
            5 => call(SET_ACL, (path, open_acl(), ANY_VERSION)),
            6 if dice.one_in(3) => call(SET_ACL, (path, unreadable.clone(), ANY_VERSION)),
            7 => multi(MULTI, [set(&path, "never seen"), set(&path, &data)]),
            8 | 9 => exists(&path),
            _ => get(&path),
        }
    };
    (0..600).map(one_call).collect()
}

/// All but the zxids and the times, which differ between two runs.
fn comparable(answer: Answer) -> impl Eq + std::fmt::Debug {
    let counts = |it: Stat| [it.version, it.cversion, it.aversion, it.data_length, it.num_children];
    answer.map(|body| (body.stat.map(counts), body.data))
}

#[test]
fn pipelined_requests_get_the_same_answers_as_one_at_a_time_even_under_overload() {
    simulate(async |cluster| {
        let (mut patient, mut hasty) = (cluster.client(1).await, cluster.client(2).await);
        for seed in 0..4 {
            let calls = calls_below(&format!("/hasty{seed}"), seed);
            let mut same = calls_below(&format!("/patient{seed}"), seed).into_iter();
            for burst in calls.chunks(100) {
                hasty.send(burst.to_vec()).await;
                for call in same.by_ref().take(burst.len()) {
                    let expected = comparable(patient.ask(call.clone()).await);
                    assert_eq!(comparable(hasty.reply().await.unwrap()), expected, "{call:?}");
                }
            }
            if seed == 1 {
                cluster.saboteur(2).fail_every(37, FailureKind::Overloaded);
            }
        }
        cluster.assert_ran("namespace.read_parked");
        cluster.assert_ran("namespace.overloaded");
    });
}

#[test]
fn parked_reads_of_a_node_that_has_grown_large_are_answered_as_the_client_takes_them() {
    simulate_within(32 << 20, async |cluster| {
        let (mut reader, mut writer) = (cluster.client(2).await, cluster.client(1).await);
        writer.ok(create("/n", PERSISTENT)).await;
        cluster.shard.log.delay_appends(NodeId(2));
        let reads = vec![get("/n"); 100];
        reader.send([vec![create("/m", PERSISTENT)], reads, vec![delete("/n")]].concat()).await;
        cluster.sim.sleep(Duration::from_millis(100)).await;
        writer.ok(set("/n", &"x".repeat(1_000_000))).await;
        cluster.shard.log.land_appends(NodeId(2));
        cluster.sim.sleep(Duration::from_secs(1)).await;

        reader.reply().await.unwrap().unwrap();
        for _ in 0..100 {
            assert_eq!(reader.reply().await.unwrap().unwrap().data.unwrap().len(), 1_000_000);
        }
        reader.reply().await.unwrap().unwrap();
        assert_eq!(cluster.sim.marked("namespace.read_parked"), 100);
    });
}

#[test]
fn a_read_behind_an_unanswered_write_sees_what_others_wrote_after_that() {
    simulate(async |cluster| {
        let (mut writer, mut reader) = (cluster.client(1).await, cluster.client(3).await);
        writer.ok(create("/n", PERSISTENT)).await;
        cluster.shard.log.delay_appends(NodeId(3));
        reader.send([set("/n", "own")]).await;
        cluster.sim.sleep(Duration::from_millis(10)).await;
        cluster.shard.isolate(3);
        cluster.shard.log.land_appends(NodeId(3));
        writer.ok(set("/n", "later")).await;
        reader.send([get("/n")]).await;
        cluster.sim.sleep(Duration::from_millis(100)).await;
        cluster.shard.heal();
        assert_eq!([next_version(&mut reader).await, next_version(&mut reader).await], [1, 2]);
    });
}

#[test]
fn a_read_behind_a_refused_write_is_no_older_than_an_event_that_came_meanwhile() {
    simulate(async |cluster| {
        let (mut writer, mut reader) = (cluster.client(1).await, cluster.client(2).await);
        writer.ok(create("/n", PERSISTENT)).await;
        reader.ok(get_and_watch("/n")).await;
        cluster.saboteur(2).fail_every(1, FailureKind::Overloaded);
        reader.send([create("/m", PERSISTENT), get("/n")]).await;
        cluster.sim.sleep(Duration::from_millis(100)).await;
        writer.ok(set("/n", "")).await;
        assert_eq!(reader.next().await, Some(Message::Event(event(Change::Data, "/n"))));
        cluster.saboteur(2).fail_every(1, FailureKind::DiskFull);
        assert_eq!(reader.reply().await, Some(refused(Code::QuotaExceeded)));
        assert_eq!(next_version(&mut reader).await, 1);
        cluster.assert_ran("namespace.read_parked");
    });
}

#[test]
fn overload_delays_writes_but_neither_drops_nor_reorders_them() {
    simulate(async |cluster| {
        let mut client = cluster.client(2).await;
        client.ok(create("/n", PERSISTENT)).await;
        cluster.saboteur(2).fail_every(37, FailureKind::Overloaded);
        client.send(counting_writes(0..300)).await;
        for version in 1..=300 {
            assert_eq!(next_version(&mut client).await, version);
        }
        cluster.assert_ran("namespace.overloaded");
    });
}

#[test]
fn no_write_takes_effect_after_one_that_was_lost() {
    simulate(async |cluster| {
        let mut client = cluster.client(2).await;
        client.ok(create("/n", PERSISTENT)).await;
        cluster.saboteur(2).fail_every(5, FailureKind::OutcomeUnknown);
        client.send((0..9).map(|_| set("/n", ""))).await;
        while let Some(answer) = client.reply().await {
            assert!(answer.unwrap().version() < 5);
        }
        let mut resumed = cluster.connect(3, &client.session).await.unwrap();
        assert_eq!(resumed.ok(get("/n")).await.version(), 4);
    });
}

#[test]
fn a_write_left_on_an_old_connection_cannot_follow_a_read_on_the_new_one() {
    simulate(async |cluster| {
        let (mut old, log) = (cluster.client(2).await, &cluster.shard.log);
        log.delay_appends(NodeId(2));
        old.send([create("/late", PERSISTENT)]).await;
        cluster.sim.sleep(Duration::from_millis(10)).await;

        let mut new = cluster.connect(3, &old.session).await.unwrap();
        assert_eq!(new.ask(exists("/late")).await, refused(Code::NoNode));
        log.land_appends(NodeId(2));
        assert_eq!(new.ask(exists("/late")).await, refused(Code::NoNode));
        assert_eq!(old.next().await, None);
    });
}

#[test]
fn a_node_that_is_behind_holds_reads_back_and_drops_nobody_for_a_short_outage() {
    simulate_only(Route::Direct, async |cluster| {
        let (mut writer, mut reader) = (cluster.client(1).await, cluster.client(3).await);
        cluster.shard.isolate(3);
        writer.ok(create("/new", PERSISTENT)).await;
        reader.send([exists("/new")]).await;
        cluster.sim.sleep(Duration::from_millis(900)).await;
        cluster.shard.heal();
        assert!(matches!(reader.next().await, Some(Message::Reply(answer)) if answer.is_ok()));
        cluster.assert_ran("serving.barrier_retried");
    });
}

#[test]
fn no_read_on_any_node_is_older_than_what_another_client_was_told() {
    simulate(async |cluster| {
        let (mut writer, told) = (cluster.client(1).await, &std::cell::Cell::new(0));
        writer.ok(create("/n", PERSISTENT)).await;
        let writing = async {
            while told.get() < 300 {
                told.set(writer.ok(set("/n", "")).await.version().max(told.get()));
            }
        };
        let reading = (1..=NODES).map(async |node| {
            let mut reader = cluster.client(node).await;
            while let floor @ ..300 = told.get() {
                let version = reader.ok(get("/n")).await.version();
                assert!(version >= floor, "n{node} showed {version} after {floor} was known");
                told.set(version.max(told.get()));
            }
        });
        join(writing, join_all(reading)).await;
    });
}

#[test]
fn reads_that_wait_together_share_a_barrier() {
    simulate_only(Route::Direct, async |cluster| {
        let mut clients = join_all((0..100).map(|_| cluster.client(3))).await;
        cluster.shard.log.set_cut_off(NodeId(3), true);
        join_all(clients.iter_mut().map(|client| client.send(vec![get("/"); 5]))).await;
        cluster.sim.sleep(Duration::from_millis(10)).await;
        let before = cluster.shard.log.barriers();
        cluster.shard.heal();
        for client in &mut clients {
            for _ in 0..5 {
                client.reply().await.unwrap().unwrap();
            }
        }
        assert!(cluster.shard.log.barriers() - before < 5);
    });
}

#[test]
fn full_disks_refuse_a_write_in_its_turn_while_sessions_reads_and_deletes_go_on() {
    let sim = Sim::new(0);
    sim.run(async {
        let mut cluster = Cluster::start(&sim, Default::default(), Default::default()).await;
        cluster.client(1).await.ok(create("/n", PERSISTENT)).await;
        (1..=NODES).for_each(|node| cluster.shard.machine(node).set_disk_size(0));
        cluster.shard.measure_disks();
        sim.sleep(Duration::from_secs(1)).await;

        let mut client = cluster.client(2).await;
        client.send([set("/n", "x"), create("/m", PERSISTENT), delete("/n"), get("/m")]).await;
        for expected in [Code::QuotaExceeded; 2] {
            assert_eq!(client.reply().await, Some(refused(expected)));
        }
        assert!(client.reply().await.unwrap().is_ok());
        assert_eq!(client.reply().await, Some(refused(Code::NoNode)));

        (1..=NODES).for_each(|node| cluster.shard.machine(node).set_disk_size(1 << 30));
        sim.sleep(Duration::from_secs(2)).await;
        client.ok(create("/m", PERSISTENT)).await;
    });
}

#[test]
fn a_cold_read_leaves_the_thread_and_its_watch_fires_for_just_the_next_change() {
    simulate(async |cluster| {
        let store: &dyn std::any::Any = cluster.shard.store(2);
        store.downcast_ref::<MemoryStore>().unwrap().make_cold();
        let (mut writer, mut reader) = (cluster.client(1).await, cluster.client(2).await);
        writer.ok(create("/n", PERSISTENT)).await;
        let writing = async {
            loop {
                writer.ok(set("/n", "")).await;
            }
        };
        let reading = async {
            for reads in 1..=200 {
                let watched = reader.ok(get_and_watch("/n")).await.version();
                assert!(cluster.sim.marked("namespace.cold_read") >= reads);
                assert_eq!(reader.events, [], "an event came early, or twice");
                while reader.ok(get("/n")).await.version() == watched {
                    assert_eq!(reader.events, [], "an event came with no change");
                }
                assert_eq!(std::mem::take(&mut reader.events), [event(Change::Data, "/n")]);
            }
        };
        tokio::select! {
            biased;
            () = reading => {}
            () = writing => {}
        }
    });
}
