//! One read barrier for all of a replica's readers, whichever database and thread they are of.
//!
//! The replica's own task finds the tail and waits for the player to reach it. So a reader sets no
//! timer, and is woken once, together with all who asked in the same round.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use parking_lot::Mutex;
use stratum_host::FutureSet;
use stratum_types::Position;
use tokio::sync::oneshot;

use super::{Replica, Shared};
use crate::{Failure, FailureKind, Members, View};

/// Every round is a question to the leader. Each busy follower spaces its rounds by this much for each
/// replica, so that together they ask about 20,000 times a second at most.
const GAP_PER_REPLICA: Duration = Duration::from_micros(50);
/// A timer would overshoot a shorter gap. So few replicas are paced well enough by the log.
const GAP_MIN: Duration = Duration::from_millis(1);
const MEMBERS_CHECK: Duration = Duration::from_millis(500);

/// A position, since a view would be kept for as long as any reader of the round is not polled.
type Announce = oneshot::Sender<Result<Position, Failure>>;

/// The rounds that know their tails and wait for the player, oldest first. Whichever thread applies
/// answers them, since a control task might hear of the new view only in the next turn.
#[derive(Default)]
pub(super) struct Behind(Mutex<VecDeque<Weak<Round>>>);

struct Round {
    tail: Position,
    t: u64,
    announce: Mutex<Option<Announce>>,
}

impl Round {
    /// Only the first answer counts.
    fn answer(&self, answer: Result<Position, Failure>) {
        let announce = self.announce.lock().take();
        if announce.is_some() { stratum_host::trial::span("stage", "4 wait for apply", 0, self.t); }
        let _ = announce.map(|announce| announce.send(answer));
    }
}

impl Shared {
    /// Answers the rounds whose tails the view that is shown has reached.
    pub(super) fn pass_barriers(&self) {
        let Ok(view) = self.view() else { return };
        let waiting = Vec::from_iter(self.behind.0.lock().iter().filter_map(Weak::upgrade));
        for round in waiting.iter().filter(|round| round.tail <= view.position()) {
            round.answer(Ok(view.position()));
        }
    }

    /// It answers in time whatever the player does, unless the player has answered first.
    async fn answer_at(&self, tail: Position, announce: Announce) {
        let round = Arc::new(Round { tail, t: stratum_host::trial::stamp(), announce: Mutex::new(Some(announce)) });
        {
            let mut behind = self.behind.0.lock();
            while behind.pop_front_if(|round| round.strong_count() == 0).is_some() {}
            behind.push_back(Arc::downgrade(&round));
        }
        round.answer(self.catch_up_to(tail).await.map(|view| view.position()));
    }
}

impl Replica {
    /// A view with every write that anyone was told of, or saw, before this call.
    pub(crate) async fn fresh_view(&self) -> Result<View, Failure> {
        // It joins first, since the replica is halted before its last round is abandoned.
        let round = self.shared.barriers.join();
        self.shared.view()?;
        let stopped =
            || Err(FailureKind::Unavailable.because("this replica has stopped; try another"));
        let t = stratum_host::trial::stamp();
        let answer = round.await;
        stratum_host::trial::span("stage", "1 reader joins to resumes", 0, t);
        self.shared.view_from(answer.unwrap_or_else(stopped)?)
    }

    /// A round asks for its tail while earlier ones still wait for the log, or for the player. The log
    /// limits how many of its own are in flight.
    pub(super) async fn keep_passing_barriers(self) {
        let (host, mut rounds) = (self.shared.peers.host(), FutureSet::default());
        let (mut gap, mut members_check_due) = (None, host.now());
        let mut pause: Option<BoxFuture<()>> = None;
        loop {
            tokio::select! {
                biased;
                Some(()) = rounds.next() => {}
                Some(()) = OptionFuture::from(pause.as_mut()) => pause = None,
                (announce, readers) = self.shared.barriers.begin_counted(), if pause.is_none() => {
                    let now = host.now();
                    if now >= members_check_due {
                        (gap, members_check_due) = (self.gap_between_rounds(), now + MEMBERS_CHECK);
                    }
                    // A lone reader, who waits for each answer, is never delayed.
                    let is_busy = readers > 1 || rounds.count() > 0;
                    pause = gap.filter(|_| is_busy).map(|gap| host.sleep(gap));
                    rounds.push(self.clone().pass_barrier(announce));
                }
            }
        }
    }

    fn gap_between_rounds(&self) -> Option<Duration> {
        let Members { replicas, leader, .. } = self.members();
        let gap = GAP_PER_REPLICA * replicas.len() as u32;
        (gap >= GAP_MIN && leader != self.shared.peers.me()).then_some(gap)
    }

    async fn pass_barrier(self, mut announce: Announce) {
        let t = stratum_host::trial::stamp();
        let tail = tokio::select! {
            biased;
            tail = self.shared.checked_tail(self.barrier()) => tail,
            () = announce.closed() => return,
        };
        stratum_host::trial::span("stage", "2 replica asks to has tail", 0, t);
        match tail {
            Ok(tail) => self.shared.answer_at(tail, announce).await,
            Err(failure) => _ = announce.send(Err(failure)),
        }
    }
}
