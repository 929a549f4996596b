//! Empty containers and expired TTL nodes go on time, and never early.

use std::time::Duration;

use stratum_namespace::frontend::Settings;
use stratum_namespace::model::{Change, Code};
use stratum_namespace::protocol::opcode::{CREATE_TTL, MULTI, PING};
use stratum_stack::Format;

use crate::support::calls::*;
use crate::support::client::{Client, Message, Session, event, refused};
use crate::support::cluster::{Cluster, address, simulate, simulate_with};

const PROMPT: Duration = Duration::from_millis(100);
const SECOND: Duration = Duration::from_secs(1);

async fn time_until_gone(cluster: &Cluster, client: &mut Client, path: &str) -> Duration {
    let began = cluster.sim.elapsed();
    client.ok(get_and_watch(path)).await;
    let heard = loop {
        match cluster.sim.host().timeout(2 * SECOND, client.next()).await {
            Ok(Some(Message::Pong)) => {}
            Ok(heard) => break heard,
            Err(_) => client.send([call(PING, ())]).await,
        }
    };
    assert_eq!(heard, Some(Message::Event(event(Change::Deleted, path))));
    cluster.sim.elapsed() - began
}

#[test]
fn a_container_goes_once_its_last_child_has() {
    assert_container_lasts(Format::Seventh, 5, 15);
    assert_container_lasts(Format::NEWEST, 45, 60);
}

fn assert_container_lasts(format: Format, seconds_min: u32, seconds_max: u32) {
    simulate(async |cluster| {
        cluster.shard.log.set_cluster_format(format);
        let mut client = cluster.client(2).await;
        client.ok(create("/box", CONTAINER)).await;
        cluster.sim.sleep(SECOND).await;
        for call in [create("/box/a", PERSISTENT), delete("/box/a"), create("/box/b", PERSISTENT)] {
            client.ok(call).await;
        }
        cluster.sim.sleep(SECOND).await;
        client.ok(delete("/box/b")).await;
        let lasted = time_until_gone(cluster, &mut client, "/box").await;
        let expected = seconds_min * SECOND - PROMPT..seconds_max * SECOND + PROMPT;
        assert!(expected.contains(&lasted), "{lasted:?}");
    });
}

#[test]
fn a_ttl_counts_from_the_last_write() {
    simulate(async |cluster| {
        let mut client = cluster.client(2).await;
        client.ok(create_with_ttl("/lease", 1000)).await;
        for _ in 0..4 {
            cluster.sim.sleep(SECOND * 3 / 4).await;
            client.ok(set("/lease", "")).await;
        }
        let lasted = time_until_gone(cluster, &mut client, "/lease").await;
        assert!((SECOND - PROMPT / 20..SECOND + PROMPT).contains(&lasted), "{lasted:?}");
    });
}

#[test]
fn a_parents_ttl_counts_from_a_write_through_a_node_that_was_frozen() {
    simulate(async |cluster| {
        let mut client = cluster.client(2).await;
        for call in [create_with_ttl("/lease", 5000), create("/lease/a", PERSISTENT)] {
            client.ok(call).await;
        }
        cluster.shard.machine(2).freeze();
        cluster.sim.sleep(SECOND * 3).await;
        cluster.shard.machine(2).resume();
        for call in [set("/lease", ""), delete("/lease/a")] {
            client.ok(call).await;
        }
        let lasted = time_until_gone(cluster, &mut client, "/lease").await;
        assert!((5 * SECOND - PROMPT / 5..6 * SECOND).contains(&lasted), "{lasted:?}");
    });
}

#[test]
fn a_parent_that_has_had_its_ttl_goes_with_its_last_child_also_across_an_upgrade() {
    for (format, wait) in
        [Format::Seventh, Format::NEWEST].into_iter().flat_map(|it| [(it, 1), (it, 3)])
    {
        simulate(async |cluster| {
            cluster.shard.log.set_cluster_format(format);
            let mut client = cluster.client(2).await;
            for call in [create_with_ttl("/n", 2000), create("/n/a", PERSISTENT), set("/n", "")] {
                client.ok(call).await;
            }
            cluster.shard.log.set_cluster_format(Format::NEWEST);
            cluster.sim.sleep(SECOND * wait).await;
            client.ok(get_and_watch("/n")).await;
            let began = cluster.sim.elapsed();
            client.ok(delete("/n/a")).await;
            assert_eq!(client.next().await, Some(Message::Event(event(Change::Deleted, "/n"))));
            let (lasted, left) =
                (cluster.sim.elapsed() - began, SECOND * 2u32.saturating_sub(wait));
            assert!(lasted + PROMPT / 5 >= left && lasted < left + PROMPT * 2, "{lasted:?}");
        });
    }
}

#[test]
fn a_node_does_not_inherit_the_end_of_an_earlier_one_with_its_name() {
    simulate(async |cluster| {
        let mut client = cluster.client(2).await;
        for call in [create_with_ttl("/n", 500), delete("/n"), create("/n", PERSISTENT)] {
            client.ok(call).await;
        }
        cluster.sim.sleep(SECOND).await;
        client.ok(exists("/n")).await;
    });
}

#[test]
fn ttl_nodes_have_a_quota_and_their_end_gives_it_back() {
    simulate_with(Settings { ttl_nodes_max: 8, ..Settings::default() }, async |cluster| {
        let mut client = cluster.client(2).await;
        client.ok(create_with_ttl("/brief", 1000)).await;
        client.ok(create_with_ttl("/a", 600_000)).await;
        assert_eq!(client.ask(create_with_ttl("/b", 600_000)).await, refused(Code::QuotaExceeded));
        client.ok(create("/plain", PERSISTENT)).await;
        time_until_gone(cluster, &mut client, "/brief").await;
        client.ok(create_with_ttl("/b", 600_000)).await;
        client.ok(delete("/a")).await;
        client.ok(create_with_ttl("/c", 600_000)).await;
    });
}

#[test]
fn a_client_has_a_quarter_of_the_ttl_nodes_and_gets_back_what_anyone_deletes() {
    simulate_with(Settings { ttl_nodes_max: 4, ..Settings::default() }, async |cluster| {
        let (full, mut clients) = (refused(Code::QuotaExceeded), Vec::new());
        for name in ["a", "b", "c", "d", "e"] {
            let (host, session) = (cluster.sim.machine(name).boot(), Duration::from_secs(10));
            let mut client =
                Client::connect(&host, &address(2), Session::new(session)).await.unwrap();
            let first = client.ask(create_with_ttl(&format!("/{name}"), 600_000)).await;
            assert_eq!(first == full, name == "e");
            assert_eq!(client.ask(create_with_ttl("/more", 600_000)).await, full);
            clients.push(client);
        }
        clients[1].ok(delete("/a")).await;
        assert_eq!(clients[1].ask(create_with_ttl("/more", 600_000)).await, full);
        clients[0].ok(create_with_ttl("/more", 600_000)).await;
    });
}

#[test]
fn failed_multis_and_numbered_ttl_nodes_leave_a_clients_share_whole() {
    simulate_with(Settings { ttl_nodes_max: 8, ..Settings::default() }, async |cluster| {
        let mut client = cluster.client(2).await;
        let lasting = |path: &str| create_with_ttl(path, 600_000);
        let (full, fine) = (Code::QuotaExceeded as i32, 0);
        for (steps, codes) in [
            (["/a", "/b", "/c"].map(lasting), [fine, fine, full]),
            ([lasting("/a"), lasting("/b"), delete("/c")], [fine, fine, Code::NoNode as i32]),
            ([lasting("/a"), delete("/a"), create("/a", PERSISTENT)], [fine; 3]),
        ] {
            let parts = client.ok(multi(MULTI, steps)).await.parts;
            assert_eq!(Vec::from_iter(parts.iter().map(|(_, code, _)| *code)), codes);
        }
        // Only with its number does its path count for two.
        let name = format!("/a/{}", "n".repeat(250));
        client.ok(call(CREATE_TTL, (name.as_str(), "", open_acl(), TTL + 1, 1000_i64))).await;
        assert_eq!(client.ask(lasting("/b")).await, refused(Code::QuotaExceeded));
        time_until_gone(cluster, &mut client, &format!("{name}0000000000")).await;
        client.ok(lasting("/b")).await;
        client.ok(lasting("/c")).await;
        assert_eq!(client.ask(lasting("/d")).await, refused(Code::QuotaExceeded));
    });
}

/// A timer keeps its node's path in memory.
#[test]
fn a_ttl_node_with_a_long_path_counts_for_many() {
    simulate_with(Settings { ttl_nodes_max: 800, ..Settings::default() }, async |cluster| {
        let mut client = cluster.client(2).await;
        let [a, b] = ["a", "b"].map(|letter| format!("/{}", letter.repeat(32_000)));
        client.ok(create_with_ttl(&a, 600_000)).await;
        assert_eq!(client.ask(create_with_ttl(&b, 600_000)).await, refused(Code::QuotaExceeded));
        client.ok(delete(&a)).await;
        client.ok(create_with_ttl(&b, 600_000)).await;
    });
}
