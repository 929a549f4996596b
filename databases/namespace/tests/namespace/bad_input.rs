//! Bad input gets ZooKeeper's answer or a closed connection. Nothing changes, and nobody else
//! notices.

use std::time::Duration;

use stratum_host::Host;
use stratum_namespace::frontend::Settings;
use stratum_namespace::model::acl::{Grant, permission};
use stratum_namespace::model::{Code, Zxid, path};
use stratum_namespace::protocol::jute::Encode;
use stratum_namespace::protocol::opcode::*;
use stratum_namespace::protocol::{FRAME_BYTES_MAX, Request, Tagged};
use tokio::io::AsyncReadExt;

use crate::support::calls::*;
use crate::support::client::{Client, Refusal, Session, TIMEOUT, refused, say};
use crate::support::cluster::{Cluster, address, simulate, simulate_with, simulate_within};
use crate::support::real::Stratum;

/// Runs `abuse` on a connection of its own, while another client watches everything.
fn harmlessly(settings: Settings, abuse: impl AsyncFn(&Cluster, Client)) {
    simulate_with(settings, async |cluster| {
        let mut bystander = cluster.client(1).await;
        bystander.ok(watch_recursively("/")).await;
        abuse(cluster, cluster.client(1).await).await;
        assert_eq!(bystander.take_events().await, []);
    });
}

#[test]
fn a_bad_request_in_a_whole_frame_is_answered_and_the_connection_goes_on() {
    harmlessly(Settings::default(), async |_, mut client| {
        for path in ["", "a", "/zookeeper/", "/.", "/..", "//zookeeper", "/\0", "/\n", "/😀"] {
            assert_eq!(client.ask(create(path, PERSISTENT)).await, refused(Code::BadArguments));
        }
        let whole = multi(MULTI, [create("/a", PERSISTENT), set("/a", "data")]);
        for length in 0..whole.body.len() {
            let cut = Call { opcode: MULTI, body: whole.body[..length].to_vec() };
            assert_eq!(client.ask(cut).await, refused(Code::MarshallingError));
        }
        assert_eq!(client.ask(call(RECONFIG, "")).await, refused(Code::Unimplemented));
    });
}

#[test]
fn a_bad_answer_to_a_sasl_challenge_is_refused_and_ends_the_connection() {
    for answer in ["", "=\"\\", "username=root,cnonce=1,digest-uri=a,response="] {
        harmlessly(Settings::default(), async |_, mut client| {
            assert!(client.ok(call(SASL, "")).await.path.contains("nonce="));
            assert_eq!(client.ask(call(SASL, answer)).await, refused(Code::AuthFailed));
            assert_eq!(client.next().await, None);
        });
    }
}

#[test]
fn a_frame_that_is_too_long_or_too_short_closes_the_connection() {
    for length in [FRAME_BYTES_MAX as i32 + 1, i32::MAX, -1, 0, 7] {
        harmlessly(Settings::default(), async |cluster, mut client| {
            client.write(&[&length.to_be_bytes()[..], &[0; 7]].concat()).await;
            assert_eq!(client.next().await, None);
            cluster.assert_ran("namespace.bad_input");
        });
    }
}

#[test]
fn a_frame_of_just_the_limit_is_served() {
    simulate(async |cluster| {
        let mut client = cluster.client(1).await;
        let data = "x".repeat(FRAME_BYTES_MAX - 8 - set("/", "").body.len());
        client.ok(set("/", &data)).await;
        assert_eq!(client.ok(get("/")).await.text(), data);
        let greedy = multi(MULTI_READ, vec![get("/"); 10_000]);
        assert_eq!(client.ask(greedy).await, refused(Code::MarshallingError));
    });
}

#[test]
fn a_wrong_password_is_told_expired_and_the_owner_keeps_the_session() {
    harmlessly(Settings::default(), async |cluster, mut owner| {
        for password in [Some(vec![7; 16].into()), Some(vec![7; 3].into()), None] {
            let guess = Session { password, ..owner.session.clone() };
            assert_eq!(cluster.connect(1, &guess).await.err(), Some(Refusal::Expired));
        }
        owner.ok(get("/")).await;
    });
}

#[test]
fn a_bad_hello_or_none_closes_the_connection() {
    harmlessly(Settings::default(), async |cluster, _| {
        for bytes in [&b"GET / HTTP/1.1\r\n\r\n"[..], b"\0\0\0\x02hi", b"\0\0\0\x2d", b""] {
            assert_eq!(say(&cluster.sim.host(), &address(1), bytes).await, "");
        }
        cluster.assert_ran("namespace.silent");
    });
}

#[test]
fn a_flood_of_connections_is_bounded_and_does_not_lock_clients_out() {
    let settings = Settings { connections_max: 20, ..Settings::default() };
    harmlessly(settings, async |cluster, _client| {
        let (host, mut flood, mut clients) = (cluster.sim.host(), Vec::new(), Vec::new());
        for _ in 0..200 {
            flood.push(host.network().connect(&cluster.address(1)).await.unwrap());
        }
        while let Ok(client) = cluster.connect(1, &Session::new(TIMEOUT)).await {
            clients.push(client);
        }
        assert_eq!(clients.len(), 18);
        for mut stream in flood {
            assert!(host.timeout(Duration::from_secs(1), stream.read_u8()).await.unwrap().is_err());
        }
        cluster.assert_ran("frontend.full");
    });
}

#[test]
fn one_client_cannot_fill_memory_with_logins_or_acls() {
    harmlessly(Settings::default(), async |_, mut client| {
        let grants: Vec<_> = (0..2000).map(Grant::to_anyone).collect();
        let huge = call(CREATE, ("/a", "", grants, PERSISTENT));
        assert_eq!(client.ask(huge).await, refused(Code::InvalidAcl));
        assert_eq!(client.ask(log_in(&"x".repeat(5000))).await, refused(Code::AuthFailed));
    });
}

#[test]
fn one_client_cannot_fill_memory_with_watches_on_however_many_connections() {
    const BYTES_MAX: usize = 1 << 20;
    simulate_within(BYTES_MAX, async |cluster| {
        let (mut modest, mut hoarders) = (cluster.client(1).await, Vec::new());
        modest.ok(watch_recursively("/a")).await;
        for connection in 0..30 {
            let mut hoarder = cluster.client(1).await;
            let watch = |number| watch_recursively(&format!("/{connection}-{number:x>10000}"));
            for number in 0..20 {
                hoarder.send([watch(number)]).await;
                if hoarder.reply().await.is_none() {
                    break;
                }
            }
            hoarders.push(hoarder);
        }
        modest.ok(create("/a", PERSISTENT)).await;
        assert_eq!(modest.take_events().await.len(), 1);
        assert!(watch_count(&cluster.sim.host(), &cluster.address(1)).await * 10_000 < BYTES_MAX);
        cluster.assert_ran("namespace.too_many_watches");

        drop(hoarders);
        cluster.sim.sleep(Duration::from_millis(100)).await;
        assert_eq!(cluster.budgets[0].bytes(), 0);
    });
}

#[test]
fn a_path_that_is_too_deep_can_be_neither_made_nor_watched() {
    simulate(async |cluster| {
        let mut client = cluster.client(1).await;
        for depth in 1..=path::DEPTH_MAX {
            client.ok(create(&"/a".repeat(depth), PERSISTENT)).await;
        }
        let deep = &"/a".repeat(path::DEPTH_MAX + 1);
        assert_eq!(client.ask(create(deep, PERSISTENT)).await, refused(Code::BadArguments));
        assert_eq!(client.ask(watch_recursively(deep)).await, refused(Code::BadArguments));
        client.ok(set_lasting_watches(Zxid(-1), &[deep], &[deep])).await;
        assert_eq!(client.take_events().await, []);
    });
}

/// On a real thread, since turns are measured, and a simulated poll takes no time.
#[tokio::test]
async fn restoring_very_many_watches_leaves_the_thread_to_others_in_between() {
    // A busy machine may not run the writer during some restore. With long turns, none has room for
    // ten.
    for _ in 0..20 {
        if writes_during_a_restore().await >= 10 {
            return;
        }
    }
    panic!("no restore let ten writes through");
}

async fn writes_during_a_restore() -> usize {
    const WATCHES: usize = 60_000;
    let server = Stratum::on_threads(1).await;
    let open = async || Client::open(&server.host, &server.address).await;
    let (mut greedy, mut other) = (open().await, open().await);
    let paths = Vec::from_iter((0..WATCHES).map(|number| format!("/{number}")));
    let paths = Vec::from_iter(paths.iter().map(String::as_str));
    greedy.send([set_lasting_watches(Zxid(i64::MAX), &[], &paths)]).await;
    let mut writes_in_between = 0;
    let (mut before, began) = (0, std::time::Instant::now());
    while let count @ ..WATCHES = watch_count(&server.host, &server.address).await {
        // The last write both began and ended while only some were restored.
        writes_in_between += usize::from(before > 0);
        before = count;
        other.ok(set("/", "")).await;
        assert!(began.elapsed().as_secs() < 300, "the watches are never restored");
    }
    assert!(greedy.reply().await.is_some());
    writes_in_between
}

async fn watch_count(host: &Host, address: &str) -> usize {
    let counts = say(host, address, b"mntr").await;
    let watches = counts.lines().find_map(|line| line.strip_prefix("zk_watch_count\t"));
    watches.unwrap().parse().unwrap()
}

#[test]
fn a_write_that_would_swell_beyond_the_budget_is_not_kept_decoded() {
    simulate_within(4 << 20, async |cluster| {
        let (mut client, grants) = (cluster.client(1).await, vec![Grant::to_anyone(31); 40_000]);
        client.ok(call(CREATE, ("/a", "", grants, PERSISTENT))).await;
    });
}

#[test]
fn a_readers_write_is_refused_by_its_header() {
    let mut header = Vec::new();
    (7, CREATE).encode(&mut header);
    let answer = |may_write| Tagged::decode(&header, may_write).unwrap().request;
    assert!(matches!(answer(false), Request::Refused(Code::NoAuth)));
    assert!(matches!(answer(true), Request::Refused(Code::MarshallingError)));
}

#[test]
fn many_clients_together_cannot_fill_memory_and_those_that_hold_most_go_first() {
    simulate_within(8 << 20, async |cluster| {
        let (mut modest, data) = (cluster.client(1).await, "x".repeat(1_000_000));
        modest.ok(set("/", &data)).await;
        let mut unfinished = (FRAME_BYTES_MAX as u32).to_be_bytes().to_vec();
        unfinished.extend(data.as_bytes());
        let mut hoarders = Vec::new();
        for number in 0..60 {
            let mut hoarder = cluster.client(1).await;
            match number % 2 {
                0 => hoarder.write(&unfinished).await,
                _ => hoarder.send(vec![get("/"); 100]).await,
            }
            hoarders.push(hoarder);
            cluster.sim.sleep(Duration::from_millis(50)).await;
            modest.ok(set("/zookeeper/quota", &data[..100_000])).await;
        }
        assert!(cluster.sim.marked("namespace.no_room") >= 52, "over 8 MB are still held");

        drop(hoarders);
        cluster.sim.sleep(Duration::from_millis(100)).await;
        for _ in 0..20 {
            assert_eq!(modest.ok(get("/")).await.text(), data);
        }
    });
}

#[test]
fn a_burst_that_outruns_the_dismissals_is_cut_off_at_the_limit() {
    simulate_within(1 << 20, async |cluster| {
        let mut client = cluster.client(1).await;
        client.ok(set("/", &"x".repeat(100_000))).await;
        client.send([multi(MULTI_READ, vec![get("/"); 30])]).await;
        assert_eq!(client.next().await, None);
        cluster.assert_ran("namespace.no_room");
    });
}

#[test]
fn a_watch_that_could_never_fire_is_refused() {
    simulate(async |cluster| {
        let mut client = cluster.client(2).await;
        let unreadable = vec![Grant::to_anyone(permission::WRITE)];
        client.ok(call(CREATE, ("/shut", "", unreadable, PERSISTENT))).await;
        assert_eq!(client.ask(call(EXISTS, ("/shut", true))).await, refused(Code::NoAuth));
        assert_eq!(client.ask(call(CHECK_WATCHES, ("/shut", 3))).await, refused(Code::NoWatcher));
        assert_eq!(client.ask(exists("/shut")).await, refused(Code::NoAuth));
    });
}

#[test]
fn a_quota_that_nothing_would_enforce_is_refused() {
    simulate(async |cluster| {
        let mut client = cluster.client(2).await;
        let setting = client.ask(create("/zookeeper/quota/app", PERSISTENT)).await;
        assert_eq!(setting, refused(Code::Unimplemented));
        client.ok(create("/zookeeper/quotations", PERSISTENT)).await;
    });
}
