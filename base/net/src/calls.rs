//! Requests that await their replies.

use std::collections::{BTreeMap, BTreeSet};
use std::marker::PhantomData;
use std::time::Duration;

use bytes::BytesMut;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_types::NodeId;
use tokio::sync::oneshot;

use crate::frame::Envelope;
use crate::reply_room::ReplyCharge;
use crate::strand::Strand;
use crate::{Lane, Peers, Request};

/// Why a call got no reply. Unless it was `Unhandled`, it may have been carried out, or may yet be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    #[error("{0} cannot be reached")]
    Unreachable(NodeId),
    #[error("{0} did not answer in time")]
    TimedOut(NodeId),
    #[error("{0} gave that request no answer")]
    Unanswered(NodeId),
    #[error("{0} is not serving that request")]
    Unhandled(NodeId),
}

/// Never used twice, even across restarts, so a late reply cannot pass for a fresh one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct CallId(pub u64);

type Answer = Result<BytesMut, CallError>;

pub(crate) struct Calls(Mutex<Waiting>);

struct Waiting {
    last: u64,
    calls: BTreeMap<CallId, (NodeId, Strand, oneshot::Sender<Answer>)>,
}

impl Calls {
    pub fn new(random: u64) -> Self {
        Self(Mutex::new(Waiting { last: random / 2, calls: BTreeMap::new() }))
    }

    pub fn begin(&self, to: NodeId, lane: Lane) -> (CallId, oneshot::Receiver<Answer>) {
        let (answer, answered) = oneshot::channel();
        let mut waiting = self.0.lock();
        waiting.last += 1;
        let id = CallId(waiting.last);
        waiting.calls.insert(id, (to, Strand::of_call(lane, id), answer));
        (id, answered)
    }

    pub fn finish(&self, id: CallId, answer: Answer) {
        let call = self.0.lock().calls.remove(&id);
        if let Some((_, _, caller)) = call {
            let _ = caller.send(answer);
        }
    }

    pub fn forget(&self, id: CallId) {
        self.0.lock().calls.remove(&id);
    }

    /// The nodes that owe a reply.
    pub fn callees(&self) -> BTreeSet<NodeId> {
        self.0.lock().calls.values().map(|&(to, ..)| to).collect()
    }

    /// Fails the calls that went out on a connection that is gone.
    pub fn abandon(&self, node: NodeId, strand: Strand) {
        self.0.lock().calls.retain(|_, (to, by, _)| (*to, *by) != (node, strand));
    }

    /// Fails the calls up to `last`, whose replies the callee may have lost.
    pub fn abandon_up_to(&self, node: NodeId, strand: Strand, last: CallId) {
        let mut waiting = self.0.lock();
        // Otherwise it is a call of an earlier incarnation.
        if last.0 <= waiting.last {
            waiting
                .calls
                .extract_if(..=last, |_, (to, by, _)| (*to, *by) == (node, strand))
                .count();
        }
    }
}

/// What a callee knows of one caller's requests on one strand.
///
/// Replies travel on the callee's connection, which can break without the caller noticing, above
/// all just after the caller restarts. So each pong says how far replies are in doubt.
#[derive(Clone, Copy, Default)]
pub(crate) struct Callee {
    pub last_heard: Option<CallId>,
    /// What `last_heard` was when the way back last broke.
    pub last_in_doubt: Option<CallId>,
}

/// The way back to a caller. Dropping it tells the caller that no reply will come.
pub struct Responder<R: Request> {
    peers: Peers,
    caller: NodeId,
    unanswered: Option<CallId>,
    charge: Option<ReplyCharge>,
    request: PhantomData<fn(R)>,
}

impl<R: Request> Responder<R> {
    pub(crate) fn new(peers: Peers, caller: NodeId, id: CallId) -> Self {
        Self { peers, caller, unanswered: Some(id), charge: None, request: PhantomData }
    }

    pub fn caller(&self) -> NodeId {
        self.caller
    }

    /// Waits for memory for a reply of about `bytes`, which is held until that is written. Gives
    /// nothing if the caller no longer waits: its `limit` is over, or the way back has broken.
    pub async fn with_room(mut self, bytes: usize, limit: Duration) -> Option<Self> {
        let (host, link) = (self.peers.host(), self.peers.link(self.caller));
        let strand = Strand::of_call(R::LANE, self.unanswered?);
        let last_in_doubt = || link.callee.lock()[strand.index()].last_in_doubt;
        let before = last_in_doubt();
        let taking = link.reply_room(R::LANE).take(host.catch_up_budget(), bytes);
        self.charge = Some(host.timeout(limit, taking).await.ok()?);
        (last_in_doubt() == before).then_some(self)
    }

    pub fn reply(mut self, reply: &R::Reply) {
        if let Some(id) = self.unanswered.take() {
            self.peers.post::<R>(
                self.caller,
                Strand::of_call(R::LANE, id),
                Envelope::Reply(id),
                reply,
                self.charge.take(),
            );
        }
    }
}

impl<R: Request> Drop for Responder<R> {
    fn drop(&mut self) {
        if let Some(id) = self.unanswered {
            self.peers.post::<R>(
                self.caller,
                Strand::of_call(R::LANE, id),
                Envelope::Unanswered(id),
                &(),
                None,
            );
        }
    }
}
