//! Replies that are too large to be made before there is room for them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_host::CatchUpBudget;
use stratum_net::{Handler, Lane, Message, Request};

use crate::node::{N1, N3, Node, ms, pair_for};

const REPLY_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
struct Read;

impl Message for Read {
    const NAME: &'static str = "test.read";
    const LANE: Lane = Lane::Data;
}

impl Request for Read {
    type Reply = Bytes;
}

/// It counts the replies that it has made.
fn serve_reads(node: &Node) -> (Arc<AtomicUsize>, Handler) {
    let (made, host) = (Arc::<AtomicUsize>::default(), node.peers.host().clone());
    let count = made.clone();
    let handler = node.peers.serve(move |_, Read, responder| {
        let count = count.clone();
        let answering = async move {
            if let Some(responder) = responder.with_room(REPLY_BYTES, ms(60_000)).await {
                count.fetch_add(1, Relaxed);
                responder.reply(&vec![0; REPLY_BYTES].into());
            }
        };
        host.spawn(answering).detach();
    });
    (made, handler)
}

async fn read_at_once(node: &Node, reads: usize) {
    let replies = join_all((0..reads).map(|_| node.peers.call(N1, &Read, ms(60_000)))).await;
    assert!(replies.into_iter().all(|reply| reply.is_ok_and(|it| it.len() == REPLY_BYTES)));
}

#[test]
fn none_is_dropped_for_a_full_queue_or_waits_for_a_spent_budget() {
    pair_for(0..3, async |_, n1, n2| {
        let _serving = serve_reads(&n1);
        read_at_once(&n2, 40).await;
        let _all = n1.peers.host().catch_up_budget().reserve(CatchUpBudget::BYTES).await;
        read_at_once(&n2, 40).await;
    });
}

#[test]
fn few_are_made_for_a_peer_that_does_not_read_and_it_holds_up_no_other() {
    pair_for(0..3, async |sim, n1, n2| {
        let (n3, (made, _handler)) = (Node::boot(sim, N3).await, serve_reads(&n1));
        read_at_once(&n2, 1).await;
        sim.cut("n1", "n2");
        let _unanswered = Vec::from_iter((0..200).map(|_| n2.peers.call(N1, &Read, ms(60_000))));
        sim.sleep(ms(100)).await;
        read_at_once(&n3, 10).await;
        sim.sleep(ms(20_000)).await;
        assert!(made.load(Relaxed) < 30, "{made:?}");
        assert!(n1.peers.host().catch_up_budget().try_reserve(CatchUpBudget::BYTES).is_some());
    });
}
