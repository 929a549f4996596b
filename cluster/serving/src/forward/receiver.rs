//! The end with the replicas: one task does a batch's jobs, and sends their outcomes as they come.
//!
//! The node that sent the batch counts as one client for memory and for threads. Each job keeps its
//! own client for the turns at a replica. Outcomes are made only as fast as the network takes them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use stratum_access::Charge;
use stratum_host::{FutureSet, yield_now};
use stratum_net::{Handler, Lane, Peers, Responder};
use stratum_stack::{ClientId, Database, Failure, FailureKind};
use stratum_types::{NodeId, wire};

use super::messages::{Batch, Jobs, Outcomes, lane};
use super::{has_room, until_room};
use crate::Served;
use crate::job::{Job, Target};
use crate::limits::{CALL_OVERHEAD, TURN_BYTES_MAX, over_budget};

/// A job is held as it was decoded, and again as a proposal or as a copy for another thread.
const COPIES: usize = 2;

type Running<T> = FutureSet<(u32, Result<T, Failure>)>;

struct WayBack {
    peers: Peers,
    lane: Lane,
    /// Batches run on many threads, which must not all count on the same room.
    posting: Mutex<()>,
}

impl WayBack {
    async fn post(&self, to: NodeId, bytes: usize, post: impl FnOnce()) {
        loop {
            until_room(&self.peers, (to, self.lane), bytes).await;
            let _alone = self.posting.lock();
            if has_room(&self.peers, (to, self.lane), bytes) {
                return post();
            }
        }
    }
}

pub(super) fn serve<D: Database, J: Job<D>, const IS_LARGE: bool>(
    served: &Served<D>,
    peers: &Peers,
) -> Handler {
    let served = served.clone();
    let way_back =
        Arc::new(WayBack { peers: peers.clone(), lane: lane(IS_LARGE), posting: Mutex::default() });
    peers.serve(move |from, Batch::<IS_LARGE>(jobs), responder| {
        let account = served.shared.budget.open_account(&format!("forwarded by {from}"));
        let bytes = COPIES * jobs.encoded.len() + CALL_OVERHEAD * jobs.count as usize;
        let charge = served.admit().and_then(|()| account.try_hold(bytes).map_err(over_budget));
        let charge = match charge {
            Ok(charge) => charge,
            Err(why) => return responder.reply(&refuse_all::<J::Output>(&jobs, why)),
        };
        let (host, served, way_back) = (served.host(), served.by(&account), way_back.clone());
        let deadline = host.now() + Duration::from_millis(jobs.patience_ms);
        // A turn has limits of its own. Under tokio's, most jobs would be polled in vain.
        let working = tokio::task::unconstrained(async move {
            let doing =
                do_batch::<D, J, IS_LARGE>(&served, (&way_back, from), jobs, charge, responder);
            // The sender finds the jobs that have no outcome by then to be lost.
            tokio::select! {
                biased;
                _ = served.until(deadline, doing) => {}
                () = served.account.until_evicted() => {}
            }
        });
        host.spawn(account.schedule(host, working)).detach();
    })
}

async fn do_batch<D: Database, J: Job<D>, const IS_LARGE: bool>(
    served: &Served<D>,
    (way_back, from): (&WayBack, NodeId),
    jobs: Jobs,
    mut charge: Charge,
    responder: Responder<Batch<IS_LARGE>>,
) {
    let (batch, mut left, held) = (jobs.batch, jobs.count, charge.bytes());
    served.shared.counters.calls.inc_by(left.into());
    let mut running = begin::<D, J>(served, from, jobs);
    loop {
        let (mut encoded, mut next) = (Vec::new(), running.next().await);
        while let Some(outcome) = next {
            wire::encode_into(&outcome, &mut encoded);
            left -= 1;
            let is_small = encoded.len() < TURN_BYTES_MAX;
            next = is_small.then(|| running.next().now_or_never()).flatten().flatten();
        }
        charge.set(held + encoded.len());
        let (bytes, encoded) = (encoded.len(), Bytes::from(encoded));
        if left == 0 {
            return way_back.post(from, bytes, || responder.reply(&encoded)).await;
        }
        let outcomes = Outcomes::<IS_LARGE> { batch, encoded };
        way_back.post(from, bytes, || _ = way_back.peers.send(from, &outcomes)).await;
        yield_now().await;
    }
}

fn begin<D: Database, J: Job<D>>(
    served: &Served<D>,
    from: NodeId,
    jobs: Jobs,
) -> Running<J::Output> {
    let (mut running, mut replicas, mut rest) =
        (Running::default(), BTreeMap::new(), &*jobs.encoded);
    for index in 0..jobs.count {
        let Ok(((client, target, job), after)) =
            wire::decode_message_prefix::<(u64, Target, J)>(rest)
        else {
            let why = "two nodes do not understand each other; finish upgrading them";
            for index in index..jobs.count {
                running.push(async move { (index, Err(FailureKind::Unavailable.because(why))) });
            }
            break;
        };
        rest = after;
        let Target { shard, place } = target;
        let replica =
            replicas.entry(shard).or_insert_with(|| served.fit_replica(shard).map(Arc::new));
        let replica = replica.clone();
        let served = Served { client: client_from(from, client), ..served.clone() };
        running.push(async move {
            let Some(replica) = replica else {
                let why = format!("a node's replica of {shard} is down or behind; retry shortly");
                return (index, Err(FailureKind::Unavailable.because(why)));
            };
            (index, served.perform_here(&replica, place, &job).await)
        });
    }
    running
}

/// Each node numbers its own clients from one, so the node's number keeps them apart.
fn client_from(node: NodeId, client: u64) -> ClientId {
    ClientId((u64::from(node.0) + 1).reverse_bits() ^ client)
}

fn refuse_all<T: wire::Wire>(jobs: &Jobs, why: Failure) -> Bytes {
    let (mut encoded, refusal) = (Vec::new(), Err::<T, _>(why));
    (0..jobs.count).for_each(|index| wire::encode_into(&(index, &refusal), &mut encoded));
    encoded.into()
}
