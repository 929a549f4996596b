//! The ordering rules on real threads, where the player shows a run while connections are at work.
//! A simulation cannot get between two statements of one task. These can.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering::SeqCst};

use futures::future::try_join_all;
use stratum_namespace::model::Change::{Created, Data};
use stratum_namespace::protocol::opcode::*;

use crate::support::calls::*;
use crate::support::client::{Client, Message, event};
use crate::support::real::Stratum;

const CLIENTS: usize = 8;

/// Runs each client on a task of its own, while others keep changing `/n`. They get the highest
/// version of it that any client has been told of.
async fn race<F>(client: impl Fn(Arc<Stratum>, Client, Arc<AtomicI32>) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    let server = Arc::new(Stratum::start().await);
    let open = async || Client::open(&server.host, &server.address).await;
    let (known, is_over) = (Arc::new(AtomicI32::new(0)), Arc::new(AtomicBool::new(false)));
    open().await.ok(create("/n", PERSISTENT)).await;
    let (mut writers, mut clients) = (Vec::new(), Vec::new());
    for _ in 0..2 {
        let (mut writer, known, is_over) = (open().await, known.clone(), is_over.clone());
        writers.push(tokio::spawn(async move {
            while !is_over.load(SeqCst) {
                known.fetch_max(writer.ok(set("/n", "")).await.version(), SeqCst);
            }
        }));
    }
    for _ in 0..CLIENTS {
        clients.push(tokio::spawn(client(server.clone(), open().await, known.clone())));
    }
    try_join_all(clients).await.unwrap();
    is_over.store(true, SeqCst);
    try_join_all(writers).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_watch_fires_once_after_its_reply_and_before_any_that_shows_its_change() {
    race(async |_, mut client, known| {
        for _ in 0..1000 {
            let floor = known.load(SeqCst);
            let watched = client.ok(get_and_watch("/n")).await.version();
            assert!(watched >= floor, "it read {watched} after {floor} was known");
            assert_eq!(client.events, [], "an event came early, or twice");
            known.fetch_max(watched, SeqCst);
            while client.ok(get("/n")).await.version() == watched {
                assert_eq!(client.events, [], "an event came with no change");
            }
            assert_eq!(std::mem::take(&mut client.events), [event(Data, "/n")]);
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn each_reply_follows_the_events_of_just_the_changes_that_it_shows() {
    race(async |_, mut client, _| {
        client.ok(watch_recursively("/n")).await;
        let mut told = client.ok(get("/n")).await.version();
        client.events.clear();
        for round in 0..200 {
            let calls =
                (0..20).map(|n| if n % (round % 7 + 2) == 0 { get("/n") } else { set("/n", "") });
            client.send(calls).await;
            for _ in 0..20 {
                let shown = client.reply().await.unwrap().unwrap().version();
                told += client.events.drain(..).count() as i32;
                assert_eq!(told, shown, "events (left) and a reply disagree on the version");
            }
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn the_events_of_pipelined_writes_alternate_with_their_replies() {
    race(async |_, mut client, _| {
        let own = format!("/{}", client.session.id);
        client.ok(create(&own, PERSISTENT)).await;
        client.ok(watch_recursively(&own)).await;
        for round in 0..100 {
            let paths: Vec<_> = (0..30).map(|number| format!("{own}/{round}-{number}")).collect();
            client.send(paths.iter().map(|path| create(path, EPHEMERAL))).await;
            for path in paths {
                assert_eq!(client.next().await, Some(Message::Event(event(Created, &path))));
                assert!(matches!(client.next().await, Some(Message::Reply(_))));
            }
        }
        client.ok(call(CLOSE_SESSION, ())).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_session_that_keeps_moving_keeps_its_watch_and_leaves_no_write_behind() {
    race(async |server, mut client, _| {
        let own = format!("/{}", client.session.id);
        client.ok(create(&own, EPHEMERAL)).await;
        for _ in 0..150 {
            let watched = client.ok(get_and_watch("/n")).await.version();
            client.send(vec![set(&own, ""); 10]).await;
            let session = client.session.clone();
            let mut moved = Client::connect(&server.host, &server.address, session).await.unwrap();
            moved.ok(set_watches(client.session.last_seen, &["/n"], &[], &[])).await;
            let settled = moved.ok(get(&own)).await.version();
            while moved.ok(get("/n")).await.version() == watched {}
            assert_eq!(std::mem::take(&mut moved.events), [event(Data, "/n")]);
            while client.reply().await.is_some() {}
            assert_eq!(moved.ok(get(&own)).await.version(), settled);
            client = moved;
        }
    })
    .await;
}
