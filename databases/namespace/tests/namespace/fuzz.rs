//! Seeded fuzzing: of the decoder alone, and of everything behind it.

use std::time::Duration;

use rand::Rng;
use stratum_namespace::Namespace;
use stratum_namespace::protocol::Tagged;
use stratum_namespace::protocol::handshake::Hello;
use stratum_namespace::protocol::jute::{Encode, Input};
use stratum_namespace::protocol::opcode::*;
use stratum_namespace::testing::Node;
use stratum_stack::View;

use crate::support::calls::*;
use crate::support::client::{Client, say};
use crate::support::cluster::{Cluster, NODES, address, simulate};
use crate::support::workload::{Watching, Workload};

const EXTREMES: &[i32] = &[0, 1, -1, -2, 4, 255, i32::MAX, i32::MIN];

fn any_call(workload: &mut Workload) -> Call {
    let watching = workload.pick(&[Watching::Once, Watching::Persistently, Watching::Recursively]);
    workload.call(watching)
}

/// Damages a sound request, since random bytes alone would seldom get past its first field.
fn mutate(workload: &mut Workload, Call { opcode, body }: &mut Call) {
    for _ in 0..=workload.below(3) {
        let at = workload.below(body.len() + 1);
        match workload.below(6) {
            0 => *opcode = workload.random.random_range(1..23),
            1 => body.truncate(at),
            2 => body.insert(at, workload.random.random()),
            3 => body.extend(any_call(workload).body),
            4 => body.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 1 << workload.below(8)),
            _ => {
                let extreme = workload.pick(EXTREMES).to_be_bytes();
                body.iter_mut().skip(at).zip(extreme).for_each(|(byte, new)| *byte = new);
            }
        }
    }
}

#[test]
fn the_decoder_answers_any_frame_that_has_a_header() {
    let mut workload = Workload::new(0);
    for _ in 0..500_000 {
        let (mut call, mut frame) = (any_call(&mut workload), Vec::new());
        mutate(&mut workload, &mut call);
        (1, &call).encode(&mut frame);
        Tagged::decode(&frame, true).unwrap_or_else(|_| panic!("no answer to {call:?}"));
        let _ = Input(&frame).read::<Hello>();
    }
}

#[test]
fn whatever_clients_send_the_tree_stays_whole_and_the_replicas_agree() {
    simulate(async |cluster| {
        let mut workload = Workload { with_reaping: true, ..Workload::new(cluster.sim.seed()) };
        let mut client = cluster.client(1).await;
        for _ in 0..10_000 {
            let mut call = any_call(&mut workload);
            if workload.one_in(3) {
                mutate(&mut workload, &mut call);
            }
            if call.opcode == PING
                || (call.opcode == SET_ACL && call.body.starts_with(b"\0\0\0\x01/"))
            {
                continue;
            }
            client.send([call]).await;
            if client.reply().await.is_none() || workload.one_in(200) {
                client = cluster.connect(workload.pick(&[1, 2, 3]), &client.session).await.unwrap();
            } else if workload.one_in(200) {
                client.send([self::call(CLOSE_SESSION, ())]).await;
                client = cluster.client(workload.pick(&[1, 2, 3])).await;
            }
        }
        client.send([self::call(CLOSE_SESSION, ())]).await;
        // Long enough for sessions to expire, and then for a container and its parent to go.
        cluster.sim.sleep(client.session.timeout * 2 + Duration::from_secs(120)).await;
        check_tree(cluster).await;
        for node in 2..=NODES {
            assert!(cluster.shard.contents(node).await == cluster.shard.contents(1).await);
        }
    });
}

async fn check_tree(cluster: &Cluster) {
    let status = say(&cluster.sim.host(), &address(1), b"mntr").await;
    assert!(
        status.contains("watch_count\t0\nzk_ephemerals_count\t0\nzk_global_sessions\t0\n"),
        "{status}"
    );
    let mut client = cluster.client(1).await;
    client.ok(log_in("ada:secret")).await;
    let view = cluster.shard.database::<Namespace>(1).read().await.unwrap();
    assert!(
        check_subtree(&mut client, &view, "/").await > 20,
        "the workload built next to nothing"
    );
}

/// Checks that listings, `Stat`s and counts agree, as far as ACLs let it. Returns the count.
/// Only `view` has the `Stat` of a node that the client may not read.
async fn check_subtree(client: &mut Client, view: &View, path: &str) -> i32 {
    let listing = client.ok(call(GET_CHILDREN2, (path, false))).await;
    assert_eq!(listing.names.len() as i32, listing.stat.unwrap().num_children, "{path}");
    assert!(listing.names.is_sorted_by(|a, b| a < b), "{path} lists a child twice");
    let (mut below, mut is_exact) = (0, true);
    for name in listing.names {
        let child = format!("{}/{name}", path.trim_end_matches('/'));
        let stat = Node::load(view, &child).unwrap().unwrap().stat();
        let found = client.ask(exists(&child)).await.map(|it| it.stat);
        assert_eq!(stat.ephemeral_owner, 0, "{child} outlived its session");
        below += 1;
        match client.ask(get(&child)).await {
            Ok(node) => {
                assert_eq!(found, Ok(Some(stat)));
                assert_eq!(node.data.unwrap_or_default().len() as i32, stat.data_length);
                below += Box::pin(check_subtree(client, view, &child)).await;
            }
            Err(code) => {
                assert_eq!(found, Err(code));
                is_exact &= stat.num_children == 0;
            }
        }
    }
    let count = client.ok(call(GET_ALL_CHILDREN_NUMBER, path)).await.number;
    assert!(count == below || (count > below && !is_exact), "{path}: {count}, but found {below}");
    count
}
