//! Replaces a loglet that asks for it. Every node does this for itself: there is no controller,
//! and if several act at once, the MetaStore picks the winner.

use std::sync::Arc;
use std::time::Duration;

use stratum_host::Instant;
use tokio::sync::watch;

use super::reconfigure::CHAIN_BYTES_MAX;
use super::shared::{Shared, changed};
use super::view::View;
use crate::{Change, Condition, SegmentNumber, Unavailable};

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// For a loglet that works meanwhile.
const LEISURELY_RETRY_PAUSE: Duration = Duration::from_millis(500);
/// How long a halted loglet may resist replacing before callers are refused instead of delayed.
const PATIENCE: Duration = Duration::from_secs(1);

/// A plan that has waited longer for the MetaStore is made again, since more servers may have gone.
const PLAN_AGE_MAX: Duration = Duration::from_millis(250);

/// Why this node has not managed to replace a segment.
pub(super) struct Obstacle {
    segment: SegmentNumber,
    since: Instant,
    why: Unavailable,
}

impl Shared {
    pub async fn fail_over(self: Arc<Self>, resume_after: Option<Duration>) {
        let mut damper = Damper::default();
        loop {
            let view = self.view();
            let tending = self.tend(&view, &mut damper, resume_after);
            self.while_live(view.chain.live().number, tending).await;
        }
    }

    /// Watches the live loglet of `view`, and tries to replace it for as long as it asks.
    async fn tend(&self, view: &View, damper: &mut Damper, resume_after: Option<Duration>) {
        let mut condition = view.condition.clone();
        let mut resumable_since = None;
        loop {
            let current = condition.borrow_and_update().clone();
            let halted = matches!(current, Condition::Halted { .. });
            resumable_since = resumable_since.filter(|_| halted);
            let (Condition::Impaired { why, turn } | Condition::Halted { why, turn }) = &current
            else {
                *self.obstacle.lock() = None;
                if matches!(current, Condition::OutOfReach(_)) {
                    self.sit_out_of_reach(view, &mut condition).await;
                } else {
                    changed(&mut condition).await;
                }
                continue;
            };
            let turn = *turn + damper.delay(self.host.now());
            if self.host.timeout(turn, changed(&mut condition)).await.is_ok() {
                continue;
            }
            let (began, mut change) = (self.host.now(), Change::because(why));
            if let Some(patience) = resume_after.filter(|_| halted && self.obstacle(view).is_some())
            {
                // Time without a majority does not count, or the first to boot would not wait at all.
                let (awaited, now) = (view.live().1.awaited().await, self.host.now());
                resumable_since = awaited.can_resume.then(|| resumable_since.unwrap_or(now));
                if resumable_since.is_some_and(|since| now - since >= patience) {
                    self.host.mark("log.resuming_unaided");
                    change = Change::resuming(awaited.silent, "resume_after has passed");
                }
            }
            if let Err(why) = self.try_replacing(view, &change, halted, damper).await {
                self.note_obstacle(view.chain.live().number, began, why);
            }
            let pause = if halted { RETRY_PAUSE } else { LEISURELY_RETRY_PAUSE };
            let _ = self.host.timeout(self.host.jitter(pause), changed(&mut condition)).await;
        }
    }

    /// Servers that come back may still be too few to replace the loglet, and finding that out
    /// takes seconds. So the time out of reach counts against the callers' patience.
    async fn sit_out_of_reach(&self, view: &View, condition: &mut watch::Receiver<Condition>) {
        let since = self.host.now();
        while matches!(*condition.borrow_and_update(), Condition::OutOfReach(_)) {
            changed(condition).await;
        }
        if matches!(*condition.borrow(), Condition::Halted { .. }) {
            let why = Unavailable("a majority has only just come back".into());
            *self.obstacle.lock() =
                Some(Obstacle { segment: view.chain.live().number, since, why });
        }
    }

    async fn try_replacing(
        &self,
        view: &View,
        change: &Change,
        halted: bool,
        damper: &mut Damper,
    ) -> Result<(), Unavailable> {
        // No seal comes before the MetaStore's answer: without a sequencer a segment still serves
        // reads, and one that is sealed in vain does not. But nothing else need wait for an election.
        let (live, began) = (view.chain.live(), self.host.now());
        let refreshing = async { (self.refresh().await, self.host.now() - began) };
        let ((newest, took), successor) = futures::join!(refreshing, self.prepare(view, change));
        if newest?.chain.live().number != live.number {
            return Ok(());
        }
        let successor =
            if took < PLAN_AGE_MAX { successor? } else { self.prepare(view, change).await? };
        if !halted && successor.live == live.config {
            return Ok(());
        }
        if !halted {
            self.check_fits(&view.chain, &successor, change, CHAIN_BYTES_MAX)?;
        }
        self.host.mark("log.failover");
        damper.count_seal(live.number, self.host.now());
        self.replace(view, successor, change).await
    }

    fn note_obstacle(&self, segment: SegmentNumber, began: Instant, why: Unavailable) {
        let mut obstacle = self.obstacle.lock();
        let earlier = obstacle.take().filter(|earlier| earlier.segment == segment);
        if earlier.as_ref().is_none_or(|earlier| earlier.why != why) {
            tracing::warn!("cannot replace segment {segment} of {} yet: {why}", self.id);
        }
        let since = earlier.map_or(began, |earlier| earlier.since);
        *obstacle = Some(Obstacle { segment, since, why });
    }

    /// What stands in the way of replacing the live segment, and for how long it has.
    pub fn obstacle(&self, view: &View) -> Option<(Unavailable, Duration)> {
        let obstacle = self.obstacle.lock();
        let obstacle = obstacle.as_ref().filter(|it| it.segment == view.chain.live().number)?;
        Some((obstacle.why.clone(), self.host.now() - obstacle.since))
    }

    /// Why nothing can be committed through this node, if that is not about to change.
    pub fn outage(&self) -> Option<Unavailable> {
        let view = self.view();
        match &*view.condition.borrow() {
            Condition::Sound | Condition::Impaired { .. } => None,
            Condition::OutOfReach(why) => Some(why.clone()),
            Condition::Halted { why, .. } => {
                let (obstacle, lasted) = self.obstacle(&view)?;
                (lasted >= PATIENCE).then(|| Unavailable(format!("{why}, and {obstacle}")))
            }
        }
    }
}

/// Slows down a node that keeps replacing segments, since that is evidently not helping.
#[derive(Default)]
struct Damper {
    streak: u32,
    latest: Option<(SegmentNumber, Instant)>,
}

impl Damper {
    const FREE_SEALS: u32 = 3;
    const STEP: Duration = Duration::from_millis(200);
    const DELAY_MAX: Duration = Duration::from_secs(2);
    /// A streak ends after this long without a seal.
    const CALM: Duration = Duration::from_secs(3);

    fn count_seal(&mut self, segment: SegmentNumber, now: Instant) {
        let again = self.latest.is_some_and(|(latest, _)| latest == segment);
        self.streak = self.streak_at(now) + u32::from(!again);
        self.latest = Some((segment, now));
    }

    fn streak_at(&self, now: Instant) -> u32 {
        if self.latest.is_some_and(|(_, then)| now - then < Self::CALM) { self.streak } else { 0 }
    }

    fn delay(&self, now: Instant) -> Duration {
        (Self::STEP * self.streak_at(now).saturating_sub(Self::FREE_SEALS)).min(Self::DELAY_MAX)
    }
}
