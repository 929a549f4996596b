//! Trims the log to what the replicas' stores have made durable.
//!
//! Once an entry is trimmed, stores are its only copies. So the log is cut only where a quorum of
//! replicas, asked just now, have flushed since they last started: a report from before a restart
//! may be about a disk that is gone. Beyond that quorum a replica is waited for, to spare it a
//! snapshot, but not for ever, and not with more of the log than the disks have room left. For one
//! that is away, the log is kept for as long as to play it is the cheaper way back.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_host::Instant;
use stratum_net::{Message, Request};
use stratum_stack::{Context, Position, Priority, ReplicaState, Rule, Service, View};
use stratum_types::NodeId;
use tokio::sync::watch;

use crate::flush_timing::FlushTiming;
use crate::snapshot::Snapshot;

const PLAY_CHECK: Duration = Duration::from_millis(100);
const REPORT_WAIT: Duration = Duration::from_millis(500);
/// Disks that refuse new data still keep this fraction of their room for replicas that are behind.
/// Else one whose snapshot takes a while could never return.
const RESERVE_SHARE: u64 = 16;

/// A replica that has not answered for this long is away, and not late.
const SILENCE_MAX: Duration = Duration::from_secs(10);
/// The log is kept for it while that is smaller than this, or than this fraction of a store. A snapshot
/// is copied several times as fast as the log is played, but has every replica read its store.
const KEPT_BYTES_MIN: u64 = 1 << 30;
const KEPT_STORE_SHARE: u64 = 4;
/// And while each disk has this many times as much room left, since other shards keep theirs too.
const ROOM_PER_KEPT_BYTE: u64 = 2;
/// A quiet log might never grow so large, and a log that is not trimmed gathers segments.
const KEPT_TIME_MAX: Duration = Duration::from_secs(3600);

/// A large store puts its flush off for at most so many times `flush_every`.
const FLUSH_PERIODS_MAX: u32 = 24;

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// How often a store that has changed is flushed; a busy one may take four times as long, or 24
    /// times if it is large. A restart replays what came since.
    pub flush_every: Duration,
    /// How long the log is kept for a replica that does not answer. `None` goes by the log's size.
    pub absence_max: Option<Duration>,
    /// How long one that answers gets to come up to where the others were. So one that is slower
    /// than the log keeps at most twice this much of it. Fetching a snapshot earns more time.
    pub catch_up_max: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            flush_every: Duration::from_secs(10),
            absence_max: None,
            catch_up_max: Duration::from_secs(300),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct AskProgress;

impl Message for AskProgress {
    const NAME: &'static str = "trim.progress";
    const IS_ROUTINE: bool = true;
}

impl Request for AskProgress {
    type Reply = Progress;
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Progress {
    /// What its store durably holds, if that is known and to be trusted.
    flushed: Option<Position>,
    /// Where it would have to read the log from, after a restart or a snapshot.
    needs: Position,
    /// It is fetching a snapshot.
    is_pinned: bool,
    /// It is neither playing nor fetching.
    is_stopped: bool,
}

/// What the trimmer last heard from one replica.
struct Claimant {
    flushed: Option<Position>,
    needs: Position,
    heard: Instant,
    /// How far a quorum had flushed when it last reached its goal, and when it must reach this one.
    goal: Position,
    goal_due: Instant,
    pinned_since: Option<Instant>,
}

impl Claimant {
    fn is_away(&self, now: Instant) -> bool {
        now - self.heard >= SILENCE_MAX
    }

    fn hear(&mut self, progress: Progress, now: Instant, catch_up_max: Duration) {
        if self.is_away(now) {
            self.goal_due = self.goal_due.max(now + catch_up_max);
        }
        (self.flushed, self.needs, self.heard) = (progress.flushed, progress.needs, now);
        self.pinned_since = progress.is_pinned.then(|| self.pinned_since.unwrap_or(now));
        if let Some(lasted) = self.pinned_since.map(|since| now - since) {
            // The longer a transfer takes, the more there is to play after it. Only room bounds that.
            self.goal_due = now + catch_up_max + lasted;
        }
    }
}

/// How far this replica had played, at one of its looks at the log.
struct Sample {
    at: Instant,
    position: Position,
    bytes_played: u64,
}

pub struct Trim {
    context: Context<Self>,
    settings: Settings,
    flushed: watch::Sender<Flushed>,
    /// Someone waits until the store has flushed this far.
    awaited: watch::Sender<Position>,
}

#[derive(Clone, Copy, Default)]
struct Flushed {
    /// Counts the stores that this replica has played from; a flush of an earlier one is void.
    store: u64,
    loaded_at: Position,
    position: Option<Position>,
    /// The child shard that the store had not released at this position needs none of its log.
    released_at: Option<Position>,
}

impl Flushed {
    fn has_reached(&self, goal: Position) -> bool {
        self.position.unwrap_or_default() >= goal
    }
}

impl Trim {
    pub fn with(settings: Settings) -> impl FnOnce(Context<Self>) -> Self {
        move |context| Self {
            context,
            settings,
            flushed: Default::default(),
            awaited: Default::default(),
        }
    }

    /// Waits until the store durably has all entries below `goal`. It is flushed as soon as it has
    /// played them.
    pub async fn until_flushed(&self, goal: Position) {
        self.awaited.send_if_modified(|it| std::mem::replace(it, goal.max(*it)) < goal);
        let _ = self.flushed.subscribe().wait_for(|it| it.has_reached(goal)).await;
    }

    async fn until_flush_is_awaited(&self) {
        let mut awaited = self.awaited.subscribe();
        loop {
            let goal = *awaited.borrow_and_update();
            let mut flushed = self.flushed.subscribe();
            if flushed.borrow().has_reached(goal) {
                tokio::select! {
                    biased;
                    _ = awaited.changed() => {}
                    _ = flushed.changed() => {}
                }
            } else if self.context.view().is_ok_and(|view| view.position() >= goal) {
                return;
            } else {
                self.context.host().sleep(PLAY_CHECK).await;
            }
        }
    }

    /// Does what the entry that releases a child shard does, for as long as this replica stands at
    /// `position`. A log may be down for want of a trim, and then takes no such entry.
    pub fn release_child_at(&self, position: Position) {
        self.flushed.send_modify(|it| it.released_at = Some(position));
    }

    fn progress(&self) -> Progress {
        let Flushed { loaded_at, position, released_at, .. } = *self.flushed.borrow();
        // This store may have come as a snapshot, and so stand for no copy of a split's other half.
        let counts = self.context.view().is_ok_and(|view| {
            !view.ownership().has_dependant || released_at == Some(view.position())
        });
        let flushed = position.filter(|_| counts);
        // Room may be long in coming, and the log must not fill the other disks meanwhile.
        let needs_no_log = self.context.status().borrow().state() == ReplicaState::NeedsRoom;
        let pinned = self.context.pinned().or(needs_no_log.then_some(Position::MAX));
        let own = position.unwrap_or(loaded_at);
        // A replica that plays needs its own part of the log too, and a pin earns it no more time.
        let is_pinned = pinned.is_some() && self.context.view().is_err();
        let needs = pinned.map_or(own, |pinned| if is_pinned { pinned } else { pinned.min(own) });
        let is_stopped = pinned.is_none() && self.context.view().is_err();
        Progress { flushed, needs, is_pinned, is_stopped }
    }

    async fn keep_flushing(&self) {
        let host = self.context.host();
        // The others keep the log for this replica only if it flushes within `catch_up_max`.
        let Settings { flush_every, catch_up_max, .. } = self.settings;
        let wait_max = flush_every.saturating_mul(FLUSH_PERIODS_MAX).min(catch_up_max / 5 * 4);
        let mut timing = FlushTiming::new(wait_max);
        loop {
            // Replicas flush at different moments, so that they are never all slow at once.
            let pause = flush_every / 2 + host.jitter(flush_every / 2);
            let is_awaited = host.timeout(pause, self.until_flush_is_awaited()).await.is_ok();
            timing.look(self.context.bytes_played());
            if !is_awaited && self.may_put_flush_off(&mut timing).await {
                continue;
            }
            timing.note_flush(host.now());
            let before = *self.flushed.borrow();
            let Ok(applied) = self.context.view().map(|view| view.position()) else { continue };
            if before.position == Some(applied) {
                continue;
            }
            let store = self.context.store();
            let result = host.unblock(move || store.flush()).await;
            if self.flushed.borrow().store != before.store {
                continue;
            }
            match result {
                Ok(()) => self.flushed.send_modify(|it| it.position = Some(applied)),
                Err(error) => {
                    self.context.report(error.into());
                    host.sleep(PLAY_CHECK).await;
                }
            }
        }
    }

    async fn may_put_flush_off(&self, timing: &mut FlushTiming) -> bool {
        let (host, store) = (self.context.host(), self.context.store());
        if !timing.has_played_much() || self.context.quota().is_any_short() {
            return false;
        }
        let store_bytes = store.size();
        if !timing.is_busy(store_bytes) {
            return false;
        }
        let before = *self.flushed.borrow();
        let Ok(applied) = self.context.view().map(|view| view.position()) else { return false };
        let drained = host.unblock(move || View::position_of(store.flush_drained()?)).await;
        // A flush meets any error again.
        let Ok(drained) = drained else { return false };
        let is_news = drained.min(applied) > before.position.unwrap_or(before.loaded_at);
        if is_news && self.flushed.borrow().store == before.store {
            host.mark("trim.followed_drain");
            self.flushed.send_modify(|it| it.position = Some(drained.min(applied)));
            timing.note_flush(host.now());
        }
        timing.may_put_off(store_bytes, host.now())
    }

    async fn keep_trimming(&self) {
        let (host, log) = (self.context.host(), self.context.log());
        let (mut claimants, mut samples) = (BTreeMap::<_, Claimant>::new(), VecDeque::new());
        let (mut looked, mut was_down) = (host.now(), false);
        loop {
            host.sleep(self.settings.flush_every / 4).await;
            self.take_sample(&mut samples);
            // Nobody can catch up on a log that is down, or ship it. And it takes no more room.
            let (now, is_down) = (host.now(), log.check().is_err());
            // If this look is very late, this replica was paused, and so may all have been.
            let counted_max = match was_down || is_down {
                true => Duration::ZERO,
                false => self.settings.flush_every + REPORT_WAIT,
            };
            if !self.context.quota().is_any_short() {
                let uncounted = (now - looked).saturating_sub(counted_max);
                claimants.values_mut().for_each(|it| it.goal_due = it.goal_due + uncounted);
            }
            (looked, was_down) = (now, is_down);
            // A log may be down for want of a trim, and then its dead leader is never replaced.
            let may_trim = log.members().leader == self.context.me() || is_down;
            if !may_trim || log.trimmed() == log.committed() {
                claimants.clear();
                continue;
            }
            let safe = self.survey(&mut claimants).await;
            let point = safe.min(self.still_needed(&claimants, safe, &samples, looked));
            if point > log.trimmed() && log.trim(point).await.is_ok() {
                host.mark("trim.trimmed");
            }
        }
    }

    /// Any replica may come to lead, so each keeps samples of the log that is not trimmed yet.
    fn take_sample(&self, samples: &mut VecDeque<Sample>) {
        let trimmed = self.context.log().trimmed();
        while samples.pop_front_if(|it| it.position <= trimmed).is_some() {}
        if let Ok(position) = self.context.view().map(|view| view.position())
            && position > samples.back().map_or(trimmed, |last| last.position)
        {
            let (at, bytes_played) = (self.context.host().now(), self.context.bytes_played());
            samples.push_back(Sample { at, position, bytes_played });
        }
    }

    /// From where on the log may be kept for replicas that are behind. The last `flush_every` of it
    /// always may, so that full disks do not send a sound replica for a snapshot.
    fn affordable_from(&self, samples: &VecDeque<Sample>) -> Position {
        let (now, played) = (self.context.host().now(), self.context.bytes_played());
        let mut old = samples.iter().rev().filter(|it| now - it.at >= self.settings.flush_every);
        let room = |priority| self.context.quota().room(priority, now);
        let is_too_much = |it: &&Sample| {
            played > it.bytes_played
                && played - it.bytes_played
                    > room(Priority::Data).max(room(Priority::Cleanup) / RESERVE_SHARE)
        };
        old.find(is_too_much).map_or(Position::ZERO, |it| it.position)
    }

    /// Whether a replica that is away can still come back by the log, and that is worth its room.
    fn is_worth_keeping_for(&self, claimant: &Claimant, samples: &VecDeque<Sample>) -> bool {
        let (context, now) = (&self.context, self.context.host().now());
        // After a restart this leaves out what came before. The disks' room shows that all the same.
        let first_needed = samples.iter().find(|it| it.position >= claimant.needs);
        let kept = first_needed.map_or(0, |it| context.bytes_played() - it.bytes_played);
        claimant.needs >= context.log().trimmed()
            && now - claimant.heard < KEPT_TIME_MAX
            && kept < KEPT_BYTES_MIN.max(context.store().size() / KEPT_STORE_SHARE)
            && kept < context.quota().least_room(now) / ROOM_PER_KEPT_BYTE
    }

    /// Asks every replica, and returns how far a quorum has flushed.
    async fn survey(&self, claimants: &mut BTreeMap<NodeId, Claimant>) -> Position {
        let members = self.context.log().members();
        let ask = |&node| self.context.peers().call(node, &AskProgress, REPORT_WAIT);
        let answers = join_all(members.replicas.iter().map(ask)).await;
        let now = self.context.host().now();
        let (mut flushed, goal_due) = (Vec::new(), now + self.settings.catch_up_max);
        claimants.retain(|node, _| members.replicas.contains(node));
        for (&node, answer) in members.replicas.iter().zip(answers) {
            // One that was never heard from gets the benefit of the doubt, once.
            let needs = self.context.log().trimmed();
            let unheard = Claimant {
                flushed: None,
                needs,
                heard: now,
                goal: needs,
                goal_due,
                pinned_since: None,
            };
            let claimant = claimants.entry(node).or_insert(unheard);
            let Ok(progress) = answer else { continue };
            flushed.extend(progress.flushed);
            // It may have stopped for want of room, and must not have the others run out too.
            if !(progress.is_stopped && self.context.quota().is_any_short()) {
                claimant.hear(progress, now, self.settings.catch_up_max);
            }
        }
        flushed.sort_unstable_by(|a, b| b.cmp(a));
        let safe = flushed.get(members.quorum - 1).copied().unwrap_or_default();
        for claimant in claimants.values_mut().filter(|claimant| claimant.needs >= claimant.goal) {
            (claimant.goal, claimant.goal_due) = (safe, goal_due.max(claimant.goal_due));
        }
        safe
    }

    /// The first position that a replica worth waiting for still needs. One that has flushed as far
    /// as the quorum needs more only for the backup, which no snapshot could make up for.
    fn still_needed(
        &self,
        claimants: &BTreeMap<NodeId, Claimant>,
        safe: Position,
        samples: &VecDeque<Sample>,
        looked: Instant,
    ) -> Position {
        let (now, affordable) = (self.context.host().now(), self.affordable_from(samples));
        let is_awaited = |claimant: &&Claimant| match self.settings.absence_max {
            Some(absence_max) => now - claimant.heard < absence_max && looked < claimant.goal_due,
            None if claimant.is_away(now) => self.is_worth_keeping_for(claimant, samples),
            None => looked < claimant.goal_due,
        };
        let needs = claimants.values().filter(is_awaited).map(|claimant| {
            if claimant.flushed >= Some(safe) {
                claimant.needs
            } else {
                claimant.needs.max(affordable)
            }
        });
        needs.min().unwrap_or(Position::MAX)
    }
}

impl Service for Trim {
    const NAME: &'static str = "trim";
    const RULES: &'static [Rule] = &[Rule::Needs(
        Snapshot::NAME,
        "a replica that falls behind the trim point has no other way back",
    )];

    fn loaded(&self, position: Position) {
        self.flushed.send_modify(|it| {
            *it = Flushed { store: it.store + 1, loaded_at: position, ..Flushed::default() };
        });
    }

    async fn run(self: Arc<Self>) {
        let trim = self.clone();
        let _serving = self.context.peers().serve(move |_, AskProgress, responder| {
            // A replica that is stuck counts as absent, or the log would grow on every other disk.
            if !trim.context.is_stepped_down() {
                responder.reply(&trim.progress());
            }
        });
        futures::join!(self.keep_flushing(), self.keep_trimming());
    }
}
