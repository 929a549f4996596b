//! Decides when a native loglet needs replacing, and whose turn it is to do it.

use std::time::Duration;

use futures::future::join_all;
use stratum_log::{Condition, Unavailable};
use stratum_net::Health;
use stratum_types::NodeId;

use super::blockage::Blockage;
use super::handle::Native;
use super::survey::{Outlooks, is_passed_by};
use crate::copies::Phase;
use crate::wording::list;

/// Between one node's turn and the next: longer than a failover usually takes.
const TURN: Duration = Duration::from_millis(50);
/// How long the node that began a seal is given to finish it.
const GRACE: Duration = Duration::from_millis(200);
/// How long a node that has returned is given to start, and to open a segment that takes it back.
/// Nothing waits for that, and when a zone returns, all other nodes would call the MetaStore at once.
const RETURN_GRACE: Duration = Duration::from_secs(3);
/// In a large cluster, returning nodes are taken into one log in each such time. They often come by
/// the hundred, and each log stands still from its seal until the MetaStore has taken its new chain.
const RETURN_GAP: Duration = Duration::from_millis(25);
/// No log waits behind more than so many others.
const RETURN_QUEUE_MAX: usize = 128;
/// Before the first, a node is given this long to finish starting, or it would be slow to finish its seal.
const RETURN_PAUSE: Duration = Duration::from_millis(500);
/// How often a node that has doubts asks the others again.
const RESURVEY_PERIOD: Duration = Duration::from_millis(200);
/// The others find a dead sequencer within a moment of this node, so at first they are asked sooner.
const RESURVEY_PERIOD_MIN: Duration = Duration::from_millis(2);
/// A server that returns calls on the other servers, and on nobody else. Any other node has to find
/// out by dialling, which may first have to time out, so it is slower to believe in an outage.
const OUTSIDERS_DOUBT: Duration = Duration::from_millis(1500);
/// How long a server waits that alone cannot reach the sequencer. One of them may only be busy, and
/// a seal would add to their work. If the sequencer has stopped, a second server soon finds so too.
const LONE_DOUBT: Duration = Duration::from_secs(1);
/// A stall is counted in ticks, so that a node that was itself paused does not see one.
const STALL_TICK: Duration = Duration::from_millis(250);
const TICKS_TO_STALL: u32 = 8;
/// Until a server hears that what it has stored is committed.
const ROUND_TRIPS_TO_COMMIT: u32 = 2;
/// For a server whose own disk crawls. If the others' do too, a commit takes that long anyway, and
/// a seal would stop even the reads for several syncs. If theirs do not, they will act.
const TICKS_TO_STALL_IN_A_CRAWL: u32 = 120;

/// What the handle's other work has run into.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Symptoms {
    stopped: bool,
    stalled: bool,
    /// A server has long been down, or had a bad disk, and reboots of the others would wait for it.
    short_handed: bool,
    /// This node is the sequencer, and the others' large packets do not get to it.
    deaf: bool,
}

impl Native {
    /// Says that the loglet was found sealed, or its sequencer stopped.
    pub fn note_stopped(&self) {
        self.symptoms.send_if_modified(|it| !std::mem::replace(&mut it.stopped, true));
    }

    /// Catches whatever keeps a sequencer that answers from committing.
    pub async fn watch_for_stalls(&self) {
        loop {
            self.copy.until_uncommitted().await;
            let (committed, mut ticks) = (self.copy.committed(), 0);
            while self.copy.committed() == committed {
                self.host().sleep(STALL_TICK).await;
                let excused = matches!(*self.condition.borrow(), Condition::OutOfReach(_));
                ticks = if excused || self.copy.committed() > committed { 0 } else { ticks + 1 };
                let travel = self.peers().usual_round_trip() * ROUND_TRIPS_TO_COMMIT;
                let stalled = match self.host().is_disk_crawling() {
                    true => ticks >= TICKS_TO_STALL_IN_A_CRAWL,
                    false => ticks >= TICKS_TO_STALL + travel.div_duration_f32(STALL_TICK) as u32,
                };
                self.symptoms
                    .send_if_modified(|it| std::mem::replace(&mut it.stalled, stalled) != stalled);
            }
        }
    }

    /// A new segment does not await the servers that were down, or had bad disks, when it opened.
    pub async fn watch_for_deaths(&self, patience: Duration, patience_for_two: Duration) {
        let until_short = async |wanted: bool| {
            let mut health = self.peers().health_changes();
            let is_lost = |node| self.is_down(node) || self.peers().has_bad_disk(node);
            while self.is_short_without(is_lost) != wanted {
                let _ = health.changed().await;
            }
        };
        let lasts = async |time| self.host().timeout(time, until_short(false)).await.is_err();
        let down = || self.membership.members().filter(|(node, _)| self.is_down(*node)).count();
        loop {
            until_short(true).await;
            if lasts(patience_for_two).await
                && (down() >= 2 || lasts(patience - patience_for_two).await)
            {
                self.symptoms.send_modify(|it| it.short_handed = true);
                until_short(false).await;
                self.symptoms.send_modify(|it| it.short_handed = false);
            }
        }
    }

    pub async fn watch_for_deafness(&self, blockage: &Blockage) {
        let mut complaints = blockage.complaints.subscribe();
        loop {
            let deaf = blockage.is_deaf_to(self.membership.nodes());
            self.symptoms.send_if_modified(|it| std::mem::replace(&mut it.deaf, deaf) != deaf);
            match deaf {
                true => self.host().sleep(STALL_TICK).await,
                false => _ = complaints.changed().await,
            }
        }
    }

    /// Begins halfway to a stall, so that the finding is there when a failover is planned.
    pub async fn watch_for_lost_packets(&self, blockage: &Blockage) {
        loop {
            self.copy.until_uncommitted().await;
            let committed = self.copy.committed();
            self.host().sleep(STALL_TICK * TICKS_TO_STALL / 2).await;
            if self.copy.committed() == committed {
                join_all(self.membership.nodes().map(|node| blockage.compare_sizes_to(node))).await;
            }
        }
    }

    fn is_short_without(&self, silent: impl Fn(NodeId) -> bool) -> bool {
        !self.membership.can_do_without(silent)
    }

    pub async fn monitor(&self) {
        let _following = self.peers().follow(self.membership.sequencer, self.membership.nodes());
        let (mut health, mut symptoms) = (self.peers().health_changes(), self.symptoms.subscribe());
        let mut brief_pause = RESURVEY_PERIOD_MIN;
        loop {
            health.mark_unchanged();
            symptoms.mark_unchanged();
            let open = self.copy.phase() == Phase::Open;
            let failed = self.copies.storage.has_failed();
            tokio::select! {
                biased;
                _ = health.changed() => {}
                _ = symptoms.changed() => {}
                () = self.copy.until(Phase::Sealed), if open => {}
                _ = self.copies.storage.until_failed(), if !failed => {}
                () = self.report(&mut brief_pause) => {}
            }
        }
    }

    /// Publishes the condition, and returns when it may be out of date for no visible reason.
    async fn report(&self, brief_pause: &mut Duration) {
        let found = self.diagnose().await;
        let mut pause = RESURVEY_PERIOD;
        let is_gone = self.peers().health(self.membership.sequencer) == Health::Gone;
        if is_gone && matches!(found, Condition::Sound | Condition::Impaired { .. }) {
            pause = std::mem::replace(brief_pause, pause.min(*brief_pause * 2));
        }
        self.condition.send_if_modified(|known| std::mem::replace(known, found) != *known);
        if !self.needs_survey() {
            std::future::pending().await
        }
        self.host().sleep(pause).await;
    }

    async fn diagnose(&self) -> Condition {
        let down: Vec<NodeId> =
            self.membership.nodes().filter(|node| self.is_down(*node)).collect();
        if self.membership.servers.len() - down.len() < self.membership.majority() {
            if !self.membership.contains(self.peers().me()) {
                // Any news of health starts the diagnosis over.
                self.host().sleep(OUTSIDERS_DOUBT).await;
            }
            let why = format!("no majority of the log servers answers: awaiting {}", list(down));
            return Condition::OutOfReach(Unavailable(why));
        }
        let turn = self.turn();
        if self.membership.recorded(self.membership.sequencer).is_none() {
            return Condition::Halted { why: "the log is new".into(), turn };
        }
        let sealed = Condition::Halted { why: "a seal is unfinished".into(), turn: GRACE + turn };
        if self.copy.phase() != Phase::Open {
            return sealed;
        }
        let surveyed = if self.needs_survey() { self.diagnose_by_survey(turn).await } else { None };
        match surveyed {
            Some(halted @ Condition::Halted { .. }) => halted,
            _ if self.symptoms.borrow().stopped => sealed,
            _ => surveyed.or_else(|| self.diagnose_returns(turn)).unwrap_or(Condition::Sound),
        }
    }

    /// Whether something looks wrong from here that may look fine from elsewhere.
    fn needs_survey(&self) -> bool {
        self.is_down(self.membership.sequencer)
            || self.is_in_another_incarnation(self.membership.sequencer)
            || self.symptoms.borrow().stalled
            || self.symptoms.borrow().short_handed
            || self.symptoms.borrow().deaf
            || self.copies.storage.has_failed()
    }

    async fn diagnose_by_survey(&self, turn: Duration) -> Option<Condition> {
        let (me, sequencer) = (self.peers().me(), self.membership.sequencer);
        let enough = |outlooks: &Outlooks| outlooks.count() >= self.membership.majority();
        let outlooks =
            Outlooks::gather(self.peers(), self.membership.nodes().collect(), enough).await;
        let halted = |why| Some(Condition::Halted { why, turn });
        let impaired = |why, turn| Some(Condition::Impaired { why, turn });
        let is_lost = |node| {
            outlooks.incarnation_of(node).is_none()
                || outlooks.should_spare(node, self.membership.servers.len())
        };
        let Some(incarnation) = outlooks.incarnation_of(sequencer) else {
            return halted(format!("the sequencer {sequencer} does not answer"));
        };
        if !self.membership.is_sequencer(sequencer, incarnation) {
            halted(format!("the sequencer {sequencer} restarted"))
        } else if !enough(&outlooks) {
            halted("no majority of the log servers can store anything".into())
        } else if me == sequencer && self.copies.storage.has_failed() {
            // Nobody else knows, so there is no turn to wait for.
            impaired(format!("the disk of {me} failed"), Duration::ZERO)
        } else if self.symptoms.borrow().deaf {
            impaired(format!("{me} gets no large packets; check the MTU"), Duration::ZERO)
        } else if self.symptoms.borrow().stalled {
            // Not halted: if it is merely slow, the same servers in a new segment would be no
            // faster, and would have to begin again.
            impaired(format!("the sequencer {sequencer} is not committing"), turn)
        } else if self.membership.contains(me) && self.is_down(sequencer) && outlooks.has_hub() {
            // Others reach it, and will relay. A change is worth making only if it can suit
            // everybody, or else the next node to be left out would undo it.
            let is_alone = outlooks.doubters_of(sequencer).all(|node| node == me);
            let turn = if is_alone { LONE_DOUBT + turn } else { turn };
            impaired(format!("{me} cannot reach the sequencer {sequencer}"), turn)
        } else if self.symptoms.borrow().short_handed && self.is_short_without(is_lost) {
            self.host().mark("native.sealing_out");
            let dead = list(self.membership.nodes().filter(|node| is_lost(*node)));
            impaired(format!("going on without {dead}"), Duration::ZERO)
        } else {
            None
        }
    }

    /// A server that is back in a new incarnation is of no use to this segment. Taking it into a
    /// new one at once, even on an idle log, keeps suspects from piling up.
    fn diagnose_returns(&self, turn: Duration) -> Option<Condition> {
        let me = self.peers().me();
        let is_back =
            |node| self.is_in_another_incarnation(node) && !self.peers().has_bad_disk(node);
        let (node, turn) = if !self.membership.contains(me) {
            return None;
        } else if is_back(me) {
            (me, Duration::ZERO)
        } else {
            (
                self.membership.nodes().find(|node| is_back(*node))?,
                RETURN_GRACE * self.peers().slowdown() + turn,
            )
        };
        Some(Condition::Impaired { why: format!("{node} is back"), turn: self.admission() + turn })
    }

    /// How long a returning server waits for this log's place among the others. All of a log's
    /// servers find the same, so those that return together share a seal.
    fn admission(&self) -> Duration {
        if !self.peers().is_cluster_large() {
            return Duration::ZERO;
        }
        let logs = (self.peers().cluster_size() / self.membership.servers.len()).max(1);
        RETURN_PAUSE + RETURN_GAP * (self.copy.id.log.0 % logs.min(RETURN_QUEUE_MAX) as u32)
    }

    fn is_in_another_incarnation(&self, node: NodeId) -> bool {
        self.peers().health(node).is_up()
            && self.peers().incarnation(node) != self.membership.recorded(node)
    }

    /// Servers go first, starting with a different one for each log.
    fn turn(&self) -> Duration {
        let start = self.copy.id.log.0 as usize % self.membership.servers.len();
        let order = self.membership.nodes().cycle().skip(start).take(self.membership.servers.len());
        let ahead = order.take_while(|node| *node != self.peers().me());
        let may_act = |&node: &NodeId| !self.is_down(node) && !is_passed_by(self.peers(), node);
        TURN * self.peers().slowdown() * ahead.filter(may_act).count() as u32
    }
}
