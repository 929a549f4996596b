//! The end with the replicas: one task does a batch's jobs, and sends their outcomes as they come.
//!
//! A batch counts against its client's memory and threads here, as one more connection of that
//! client would. Outcomes are made only as fast as the network takes them: however many batches a
//! client has, just a few of them can be making outcomes, or holding some for which there is no room.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::{pending, poll};
use parking_lot::Mutex;
use stratum_access::Charge;
use stratum_host::{FutureSet, yield_now};
use stratum_net::{Handler, Lane, Peers, Responder};
use stratum_stack::{ClientId, Database, Failure, FailureKind, Turns};
use stratum_types::{NodeId, wire};

use super::messages::{Batch, Jobs, Outcomes, lane};
use super::{has_room, until_room};
use crate::job::{Job, Target};
use crate::limits::{TURN_BYTES_MAX, over_budget, stopping};
use crate::{Kind, Served};

/// A job is held as it was decoded, and again as a proposal or as a copy for another thread.
const COPIES: usize = 2;

/// What a batch takes besides its jobs: its task, its account and its timer.
const BATCH_BYTES: usize = 4 << 10;
/// For each client, type of job and lane.
const MAKERS_MAX: usize = 4;

type Running<T> = FutureSet<(u32, Result<T, Failure>)>;

struct WayBack {
    peers: Peers,
    lane: Lane,
    /// Batches run on many threads, which must not all count on the same room.
    posting: Mutex<()>,
    makers: Turns,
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
    let (posting, makers) = (Mutex::default(), Turns::for_each_client(MAKERS_MAX));
    let way_back =
        Arc::new(WayBack { peers: peers.clone(), lane: lane(IS_LARGE), posting, makers });
    peers.serve(move |from, Batch::<IS_LARGE>(jobs), responder| {
        let guard = match J::OWES_ANSWER.then(|| served.shared.shutdown.admit()) {
            Some(None) => return responder.reply(&refuse_all::<J::Output>(jobs.count, stopping())),
            guard => guard,
        };
        let account = match jobs.payer.as_str() {
            "" => served.shared.budget.open_account(&format!("forwarded by {from}")),
            client => served.shared.budget.open_account(client),
        };
        let bytes = BATCH_BYTES + COPIES * jobs.encoded.len();
        let kind = if J::IS_WRITE { Kind::Write } else { Kind::of_read(IS_LARGE) };
        let admitted =
            if J::IS_NEVER_SHED { Ok(()) } else { served.admit_many(kind, jobs.count as usize) };
        let charge = admitted.and_then(|()| account.try_hold(bytes).map_err(over_budget));
        let charge = match charge {
            Ok(charge) => charge,
            Err(why) => return responder.reply(&refuse_all::<J::Output>(jobs.count, why)),
        };
        let (host, patience) = (served.host(), Duration::from_millis(jobs.patience_ms));
        let (served, way_back) = (served.by(&account).with_time_left(patience), way_back.clone());
        let deadline = host.now() + patience;
        // A turn has limits of its own. Under tokio's, most jobs would be polled in vain.
        let working = tokio::task::unconstrained(async move {
            let _guard = guard;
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
    let mut running = begin::<D, J>(served, from, jobs);
    if let Err(why) = charge.try_set(held + running.bytes()) {
        return responder.reply(&refuse_all::<J::Output>(left, over_budget(why)));
    }
    served.shared.counters.calls.inc_by(left.into());
    // A turn lasts while the way back has no room, which must not hold up calls from other nodes.
    let maker = client_from(from, served.account.payer().0);
    loop {
        let (turn, mut encoded) = (way_back.makers.take(maker).await, Vec::new());
        while encoded.len() < TURN_BYTES_MAX
            && let Poll::Ready(Some(outcome)) = poll!(pin!(running.next()))
        {
            wire::encode_into(&outcome, &mut encoded);
            left -= 1;
        }
        if encoded.is_empty() && left > 0 {
            drop(turn);
            // Each job has been polled, so one of them will wake this task.
            pending!();
            continue;
        }
        charge.set(held + running.bytes() + encoded.len());
        let (bytes, encoded) = (encoded.len(), Bytes::from(encoded));
        if left == 0 {
            return way_back.post(from, bytes, || responder.reply(&encoded)).await;
        }
        let outcomes = Outcomes::<IS_LARGE> { batch, encoded };
        way_back.post(from, bytes, || _ = way_back.peers.send(from, &outcomes)).await;
        drop((turn, outcomes));
        charge.set(held + running.bytes());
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

fn refuse_all<T: wire::Wire>(count: u32, why: Failure) -> Bytes {
    let (mut encoded, refusal) = (Vec::new(), Err::<T, _>(why));
    (0..count).for_each(|index| wire::encode_into(&(index, &refusal), &mut encoded));
    encoded.into()
}
