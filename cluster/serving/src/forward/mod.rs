//! Having a node with a replica do a job.
//!
//! A job goes straight to a replica of its shard, which never passes it on. A client's jobs of one
//! type for one node travel in batches: `sender` makes those, and `receiver` does them. They
//! have lanes of their own on the network, so the log's messages never wait behind them.

mod messages;
mod outages;
mod receiver;
mod referrals;
mod sender;

use std::any::{Any, type_name};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use stratum_host::Instant;
use stratum_net::{Handler, Lane, Peers};
use stratum_stack::{Database, Failure, FailureKind};
use stratum_types::{LogId, NodeId, wire};

pub(crate) use self::outages::Outages;
use self::referrals::Passage;
pub(crate) use self::referrals::Referrals;
use self::sender::{Delivery, Sender};
use crate::job::{Job, Target};
use crate::limits::{SMALL_BYTES_MAX, late, unconfirmed};
use crate::{Hosts, Served};

/// With this much queued for a node, a batch or its outcomes wait here, where they are charged to
/// somebody. The network drops messages at eight times this.
const QUEUED_BYTES_MAX: usize = 2 << 20;
const ROOM_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// The types of job that this node sends and receives, by name.
#[derive(Default)]
pub(crate) struct Channels(RwLock<BTreeMap<&'static str, Channel>>);

struct Channel {
    job_type: &'static str,
    /// A [`Sender`] for the job's output.
    sender: Arc<dyn Any + Send + Sync>,
    _handlers: [Handler; 4],
}

/// The other nodes with a replica of one shard, in the order to try them.
pub(crate) struct Detour {
    readers: Vec<NodeId>,
    writers: Vec<NodeId>,
}

impl Detour {
    fn nodes<D: Database, J: Job<D>>(&self) -> &[NodeId] {
        if J::IS_WRITE { &self.writers } else { &self.readers }
    }

    fn without_further_strangers(&self, peers: &Peers) -> Self {
        let narrow = |nodes: &[NodeId]| {
            let known = nodes.iter().skip(1).filter(|&&node| !peers.is_stranger(node));
            nodes.first().into_iter().chain(known).copied().collect()
        };
        Self { readers: narrow(&self.readers), writers: narrow(&self.writers) }
    }
}

impl<D: Database> Served<D> {
    /// Lets jobs of this type go to other nodes, and come from them.
    pub(crate) fn accept<J: Job<D>>(&self) {
        let mut channels = self.shared.channels.0.write();
        let channel = channels.entry(J::NAME).or_insert_with(|| {
            let peers = self.shared.peers.about_name(&format!("{}/{}", D::NAME, J::NAME));
            let batches = self.shared.counters.forwarded_batches.clone();
            let sender =
                Arc::new(Sender::<J::Output>::new(self.host(), &peers, batches, J::IS_WRITE));
            let handlers = [
                sender.hear_outcomes::<false>(),
                sender.hear_outcomes::<true>(),
                receiver::serve::<D, J, false>(self, &peers),
                receiver::serve::<D, J, true>(self, &peers),
            ];
            Channel { job_type: type_name::<J>(), sender, _handlers: handlers }
        });
        assert_eq!(channel.job_type, type_name::<J>(), "two queries are named {:?}", J::NAME);
    }

    pub(crate) fn channel<J: Job<D>>(&self) -> Result<Arc<Sender<J::Output>>, Failure> {
        let sender = self.shared.channels.0.read().get(J::NAME).map(|it| it.sender.clone());
        sender.and_then(|sender| sender.downcast().ok()).ok_or_else(|| {
            let (name, cure) = (J::NAME, "name its type in `Served::answering` as the node starts");
            FailureKind::Invalid.because(format!("this node does not answer {name:?}; {cure}"))
        })
    }

    pub(crate) fn detour(&self, shard: LogId) -> Detour {
        let Hosts { mut readers, mut writers } = self.shared.directory.hosts(shard);
        let first_reader = self.host().random() as usize % readers.len().max(1);
        readers.rotate_left(first_reader);
        let fallbacks = Vec::from_iter(writers.iter().filter(|it| !readers.contains(it)).copied());
        readers.extend(fallbacks);
        let peers = &self.shared.peers;
        for nodes in [&mut readers, &mut writers] {
            nodes.retain(|&node| node != peers.me());
            if peers.is_cluster_large() {
                nodes.sort_by_cached_key(|&node| peers.is_late(node));
            }
        }
        Detour { readers, writers }
    }

    /// For a client that has routes and retries. See [`referrals`].
    pub(crate) async fn forward_or_refer<J: Job<D>>(
        &self,
        detour: &Detour,
        target: Target,
        job: &J,
        deadline: Instant,
    ) -> Result<J::Output, Failure> {
        let (peers, referrals, shard) = (&self.shared.peers, &self.shared.referrals, target.shard);
        if !peers.is_cluster_large() {
            return self.forward(detour, target, job, deadline).await;
        }
        let is_stranger = detour.nodes::<D, J>().first().is_some_and(|&it| peers.is_stranger(it));
        let narrowed = match referrals.admit(shard, is_stranger, self.host().now()) {
            Passage::Free => None,
            Passage::Narrow => Some(detour.without_further_strangers(peers)),
            Passage::Refused => {
                self.host().mark("serving.referred");
                let why =
                    format!("this node passes few calls on just now; call a replica of {shard}");
                return Err(FailureKind::Unavailable.because(why));
            }
        };
        let detour = narrowed.as_ref().unwrap_or(detour);
        let outcome = self.forward(detour, target, job, deadline).await;
        let kind = outcome.as_ref().err().map(|why| &why.kind);
        if !matches!(kind, Some(FailureKind::Unavailable | FailureKind::OutcomeUnknown)) {
            referrals.note_answer(shard, self.host().now());
        }
        outcome
    }

    /// Tries each node in turn, for as long as it is certain that nothing has changed.
    pub(crate) async fn forward<J: Job<D>>(
        &self,
        detour: &Detour,
        target: Target,
        job: &J,
        deadline: Instant,
    ) -> Result<J::Output, Failure> {
        let sender = self.channel::<J>()?;
        let encoded = wire::encode(&(self.client.0, target, job));
        let is_large = job.is_large() || encoded.len() > SMALL_BYTES_MAX;
        let (outages, mut refusal) = (&self.shared.outages, None);
        let is_trial = outages.admit(target.shard, self.host().now())?;
        self.shared.counters.forwarded.inc();
        self.host().mark("serving.forwarded");
        let nodes = detour.nodes::<D, J>();
        // There this node may share no shard with the leader, and so not hear that it is lost.
        let may_hedge = !J::IS_WRITE && nodes.len() > 1 && self.shared.peers.is_cluster_large();
        for (place, &node) in nodes.iter().enumerate() {
            if self.host().now() >= deadline {
                return Err(late());
            }
            let sending = sender.send((node, is_large), encoded.clone(), &self.account, deadline);
            let sending = async {
                tokio::select! {
                    biased;
                    delivery = sending => delivery,
                    // Only once, or an overload would bring each read to every replica.
                    () = self.shared.peers.until_late(node), if may_hedge && place == 0 => Delivery::Lost,
                }
            };
            refusal = Some(match self.until(deadline, sending).await {
                Some(Delivery::Answered(Err(why), _)) if why.kind == FailureKind::Unavailable => {
                    why
                }
                Some(Delivery::Answered(outcome, _)) => {
                    if is_trial {
                        outages.end(target.shard);
                    }
                    return outcome;
                }
                Some(Delivery::Lost) | None if J::IS_WRITE => return Err(unconfirmed()),
                Some(Delivery::Lost | Delivery::NotTaken) => FailureKind::Unavailable
                    .because(format!("cannot reach a replica of {}; retry shortly", target.shard)),
                None => return Err(late()),
            });
            self.host().mark("serving.tried_next_replica");
        }
        let why = || format!("no replica of {} can serve just now; retry shortly", target.shard);
        let why = refusal.unwrap_or_else(|| FailureKind::Unavailable.because(why()));
        if self.shared.peers.is_cluster_large() {
            outages.note(target.shard, &why, self.host().now());
        }
        Err(why)
    }
}

/// Whether about `bytes` may be sent now. A small message does not wait for the room that large
/// ones keep taking.
fn has_room(peers: &Peers, (node, lane): (NodeId, Lane), bytes: usize) -> bool {
    let queued_max = if bytes <= SMALL_BYTES_MAX { 4 * QUEUED_BYTES_MAX } else { QUEUED_BYTES_MAX };
    peers.queued_bytes(node, lane) <= queued_max
}

/// The network tells nobody when a queue empties, since it is rarely full.
async fn until_room(peers: &Peers, way: (NodeId, Lane), bytes: usize) {
    while !has_room(peers, way, bytes) {
        peers.host().mark("serving.waited_for_network");
        peers.host().sleep(ROOM_POLL_INTERVAL).await;
    }
}
