//! The native loglets' part of the read barrier, for all of a node's logs together.
//!
//! A majority of trusted, unsealed servers shares a server with every finished seal, so there is
//! none, and only the sequencer has committed anything. If the sequencer is one of them, its commit
//! point is the answer, and the read waits for no disk. If not, their highest tail is: they also
//! share a server with every commit.
//!
//! [`Rounds`] decides whom to ask and when a check has passed, and does no I/O. This file gives it
//! the messages and the time. `testing/models/src/read_rounds.rs` models which answers count.

mod check;
mod legacy;
mod round_trips;
mod rounds;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::{BoxFuture, OptionFuture};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_host::{Instant, Task};
use stratum_log::{LogletId, Offset, Unavailable};
use stratum_net::{Handler, Message};
use stratum_types::{Incarnation, NodeId};
use tokio::sync::{Notify, oneshot};

use self::check::{Check, Refusal};
pub(super) use self::legacy::LastConfirmers;
use self::rounds::Rounds;
use super::handle::Native;
use crate::copies::{Copies, Progress};
use crate::wording::list;

/// A node numbers its rounds upward from a random start, so no answer that was meant for an earlier
/// process passes for a new one.
type RoundNumber = u64;

/// Asks a server where it stands in each of these loglets.
#[derive(Serialize, Deserialize)]
struct Questions {
    round: RoundNumber,
    loglets: Vec<LogletId>,
}

impl Message for Questions {
    const NAME: &'static str = "native.questions";
}

/// What the server found once that round's questions had arrived. A sealed loglet has no progress.
#[derive(Serialize, Deserialize)]
struct Answers {
    round: RoundNumber,
    incarnation: Incarnation,
    loglets: Vec<(LogletId, Option<Progress>)>,
}

impl Message for Answers {
    const NAME: &'static str = "native.answers";
    const IS_REPLY: bool = true;
}

pub(crate) struct ReadRounds {
    copies: Arc<Copies>,
    rounds: Mutex<Rounds>,
    /// There is something to send, or the timer is out of date.
    changed: Notify,
    is_started: AtomicBool,
}

impl ReadRounds {
    pub(super) fn new(copies: Arc<Copies>) -> Arc<Self> {
        let rounds = Mutex::new(Rounds::new(copies.host().random() / 2));
        Arc::new(Self { copies, rounds, changed: Notify::new(), is_started: false.into() })
    }

    /// Until this is called the node answers such rounds, but its own are [`legacy`] ones.
    pub fn start(&self) {
        self.is_started.store(true, Relaxed);
    }

    pub fn serve(self: &Arc<Self>) -> ([Handler; 3], Task) {
        let (peers, answering, hearing) = (&self.copies.peers, self.clone(), self.clone());
        let handlers = [
            peers.on(move |asker, questions| answering.answer(asker, questions)),
            peers.on(move |server, answers| hearing.hear(server, answers)),
            legacy::serve(self.copies.clone()),
        ];
        (handlers, peers.host().spawn(self.clone().keep_asking()))
    }

    /// See [`Loglet::check_tail`](stratum_log::Loglet::check_tail).
    pub(super) async fn check_tail(&self, native: &Native) -> Result<Offset, Unavailable> {
        if !self.is_started.load(Relaxed) {
            return native.check_tail_by_calls().await;
        }
        let (peers, loglet, (tell, told)) = (native.peers(), native.copy.id, oneshot::channel());
        let mut check = Check::new(&native.membership, peers.host().now(), tell);
        // Storage is reopened by a control task too, so no new incarnation begins between these.
        check.hear(peers.me(), peers.identity().incarnation, native.copy.progress_if_open());
        self.rounds.lock().add(loglet, check);
        self.changed.notify_one();
        told.await.map_err(|_| Unavailable("the node is stopping".into()))?.map_err(|refusal| {
            Unavailable(match refusal {
                Refusal::Sealed => {
                    native.note_stopped();
                    format!("segment {} is sealed", loglet.segment)
                }
                Refusal::Unconfirmed(nodes) => {
                    let nodes = list(nodes);
                    format!("no majority confirms the tail: {nodes} cannot, or do not answer")
                }
            })
        })
    }

    fn answer(&self, asker: NodeId, Questions { round, loglets }: Questions) {
        let peers = &self.copies.peers;
        let incarnation = peers.identity().incarnation;
        let look = |loglet| (loglet, self.copies.of(loglet).progress_if_open());
        let loglets = loglets.into_iter().map(look).collect();
        peers.send(asker, &Answers { round, incarnation, loglets });
    }

    fn hear(&self, server: NodeId, answers: Answers) {
        if self.rounds.lock().hear(server, answers, self.copies.host().now()) {
            self.changed.notify_one();
        }
    }

    async fn keep_asking(self: Arc<Self>) {
        let (peers, host) = (&self.copies.peers, self.copies.host());
        let mut health = peers.health_changes();
        let mut timer: Option<(Instant, BoxFuture<()>)> = None;
        loop {
            let mut rang_at = None;
            tokio::select! {
                biased;
                () = self.changed.notified() => {}
                Ok(()) = health.changed(), if timer.is_some() => {}
                Some(()) = OptionFuture::from(timer.as_mut().map(|it| &mut it.1)) => {
                    rang_at = timer.take().map(|it| it.0);
                }
            }
            // So it hedges and gives up even on a machine whose steady clock stands still.
            let now = host.now().max(rang_at.unwrap_or_default());
            let is_down = |node| peers.health(node).is_down();
            let step = self.rounds.lock().step(now, is_down);
            for (server, loglets) in step.questions {
                host.mark("native.questions_sent");
                stratum_host::stat!("r.questions");
                peers.send(server, &Questions { round: step.round, loglets });
            }
            (0..step.hedges).for_each(|_| host.mark("native.tail_hedged"));
            if step.due != timer.as_ref().map(|it| it.0) {
                timer = step.due.map(|due| (due, host.sleep_until(due)));
            }
        }
    }
}
