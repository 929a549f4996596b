//! One replica's digests of itself: making them, showing them, and having them judged.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::{DiskPace, Instant, WallTime};
use stratum_stack::{Condition, Context, Fault, Feature, Position, View};
use stratum_store::StoreError;
use tokio::sync::{Notify, mpsc};

use super::comparison::{DigestReply, PATIENCE, Question, gather};
use super::pace::Pace;
use super::{Checksum, PROPOSAL_WAIT_MAX, legacy, whole};

/// Whole digests are kept, or waiting to be made, for this many positions.
const AUDITS_MAX: usize = 8;
/// A disk that takes longer over one part of a digest hangs, though no write may have shown it.
const PART_TIME_MAX: Duration = Duration::from_secs(120);

/// How much an audit reads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Depth {
    /// For a store that has just been copied, and was checked as it arrived.
    Rows,
    RowsAndDisk,
}

/// What this replica can tell of its own state.
pub(super) struct LocalDigests {
    pub context: Context<Checksum>,
    pub readers_max: usize,
    pub state: Mutex<State>,
    pub audit_waits: Notify,
    pub loaded_unsalted: Notify,
}

#[derive(Default)]
pub(super) struct State {
    /// Counts the stores that this replica has played from. A finding about an earlier one is void.
    pub store: u64,
    /// The rolling digest after each of the latest entries, and whether the last is in the store.
    pub history: VecDeque<(Position, u64)>,
    pub is_saved: bool,
    /// The audit that the apply batch being applied ends with, if any.
    pub audit_at_end: Option<Depth>,
    /// As the shard's state has it.
    pub audit_due: Option<WallTime>,
    pub audits: BTreeMap<Position, DigestReply>,
    pub unaudited: VecDeque<(View, Depth)>,
    /// For each audit that only a donor waits for: when that will have given up, unless it asks again.
    pub wanted_until: BTreeMap<Position, Instant>,
    /// A replica is out of service until the digests up to this position are made.
    pub urgent_until: Position,
    /// When the latest part of the digest that is being made was begun.
    pub part_began: Option<Instant>,
    /// It is a store that was tried again, and no audit has read all of it yet. To stop it for that
    /// would keep it from serving what it can, though there may be no better one.
    pub may_be_unreadable: bool,
    /// Another replica had another digest of that kind, and no majority has agreed on one since.
    pub is_rolling_disputed: bool,
    pub is_whole_disputed: bool,
}

impl LocalDigests {
    pub fn reply_to(&self, question: Question) -> DigestReply {
        let applied = match self.context.status().borrow().condition() {
            Condition::Playing(view) => view.position(),
            Condition::Loading => Position::ZERO,
            // It will not pass through that position, so nobody need wait for it.
            Condition::Mismatched(_) | Condition::NeedsSnapshot { .. } | Condition::Halted(_) => {
                Position(u64::MAX)
            }
        };
        let (mut state, host) = (self.state.lock(), self.context.host());
        if let Question::Whole(position) = question {
            state.wanted_until.entry(position).and_modify(|it| *it = host.now() + PATIENCE);
        }
        let (position, known) = match question {
            Question::Whole(position) => (position, state.audits.get(&position).copied()),
            Question::Rolling(position) => {
                let index = state.history.binary_search_by_key(&position, |&(at, _)| at).ok();
                (position, index.map(|index| DigestReply::Digest(state.history[index].1.into())))
            }
        };
        // Whoever is told that it is working waits without limit, even the donor of a last copy.
        let is_stuck = host.disk_pace() == DiskPace::Hung
            || state.part_began.is_some_and(|began| host.now() - began > PART_TIME_MAX);
        if is_stuck && matches!(known, Some(DigestReply::Working)) {
            host.mark("checksum.digest_stuck");
            return DigestReply::Unknown;
        }
        known.unwrap_or(if applied <= position {
            DigestReply::Behind
        } else {
            DigestReply::Unknown
        })
    }

    /// Has the whole of `view` digested, after those that wait already.
    pub fn queue(&self, state: &mut State, view: View, depth: Depth) {
        state.audits.entry(view.position()).or_insert(DigestReply::Working);
        if depth == Depth::Rows {
            // The donor begins to ask once it has applied the same entry.
            let first_asked_by = self.context.host().now() + PROPOSAL_WAIT_MAX;
            state.wanted_until.insert(view.position(), first_asked_by);
        }
        state.unaudited.push_back((view, depth));
        if state.audits.len() > AUDITS_MAX {
            state.audits.pop_first();
        }
        if state.unaudited.len() > AUDITS_MAX
            && let Some((skipped, _)) = state.unaudited.pop_front()
        {
            state.audits.remove(&skipped.position());
        }
        state.wanted_until.retain(|position, _| state.audits.contains_key(position));
        self.audit_waits.notify_one();
    }

    /// Ends once the donor that began this audit has stopped asking. It has died or lost its receiver, and
    /// the next donor's audit must not wait behind this one.
    async fn until_unwanted(&self, position: Position) {
        let host = self.context.host();
        let wanted_until = || self.state.lock().wanted_until.get(&position).copied();
        while let Some(until) = wanted_until().filter(|&until| host.now() < until) {
            host.sleep_until(until.min(host.now() + PATIENCE)).await;
        }
    }

    pub fn hurry_until(&self, position: Position) {
        let mut state = self.state.lock();
        state.urgent_until = state.urgent_until.max(position);
    }

    pub fn is_digesting_up_to(&self, position: Position) -> bool {
        let state = self.state.lock();
        state.audits.range(..=position).any(|(_, audit)| matches!(audit, DigestReply::Working))
    }

    /// Stops this replica if a majority agrees on another digest. `false` means that no majority
    /// agreed on any.
    pub async fn stand_trial(&self, store: u64, question: Question, mine: u128) -> bool {
        self.context.host().mark("checksum.asked_all");
        let digests = gather(&self.context, question).await;
        let votes = |digest| digests.values().filter(|&&other| other == Some(digest)).count();
        let agreed = digests.values().flatten().find(|&&digest| votes(digest) > digests.len() / 2);
        if agreed.is_some_and(|&agreed| agreed != mine) {
            self.context.host().mark("checksum.diverged");
            let why = format!("its digest for {question:?} is not the majority's");
            self.report(store, Fault::Diverged(why));
        } else if agreed.is_none() && digests.values().flatten().any(|&other| other != mine) {
            tracing::error!("replicas differ on {question:?}, with no majority: {digests:x?}");
            self.note_dispute(store, question, true);
        } else if agreed.is_some() {
            self.note_dispute(store, question, false);
        }
        agreed.is_some()
    }

    pub fn note_dispute(&self, store: u64, question: Question, is_disputed: bool) {
        let state = &mut *self.state.lock();
        match question {
            _ if state.store != store => {}
            Question::Rolling(_) => state.is_rolling_disputed = is_disputed,
            Question::Whole(_) => state.is_whole_disputed = is_disputed,
        }
    }

    /// A trial waits for other replicas' digests, so no digest may wait for a trial: two replicas
    /// that meet audits in different orders, as after a rebuild, would wait for each other for
    /// ever.
    pub async fn keep_auditing(self: Arc<Self>) {
        let (digested, mut untried) = mpsc::channel(AUDITS_MAX);
        let trying = async {
            while let Some((store, position, digest)) = untried.recv().await {
                self.stand_trial(store, Question::Whole(position), digest).await;
            }
        };
        futures::join!(self.keep_digesting(digested), trying);
    }

    async fn keep_digesting(&self, digested: mpsc::Sender<(u64, Position, u128)>) {
        loop {
            let (store, next) = {
                let mut state = self.state.lock();
                (state.store, state.unaudited.pop_front())
            };
            let Some((view, depth)) = next else {
                self.audit_waits.notified().await;
                continue;
            };
            let position = view.position();
            let host = self.context.host();
            let pace = Pace::new(self, position);
            let digesting = async {
                match view.has(Feature::DigestsAreSums) {
                    true => whole::digest(host, view, pace).await,
                    false => legacy::digest(host, view, pace).await,
                }
            };
            let scrubbing = async {
                match self.context.store().scrub().filter(|_| depth == Depth::RowsAndDisk) {
                    Some(scrub) => whole::scrub(host, scrub, Pace::new(self, position)).await,
                    None => Ok(()),
                }
            };
            let (digest, scrubbed) = tokio::select! {
                biased;
                both = futures::future::join(digesting, scrubbing) => both,
                () = self.until_unwanted(position), if depth == Depth::Rows => {
                    host.mark("checksum.audit_abandoned");
                    let mut state = self.state.lock();
                    state.part_began = None;
                    state.audits.entry(position).and_modify(|it| *it = DigestReply::Unknown);
                    continue;
                }
            };
            let digest = digest.and_then(|digest| match scrubbed {
                // As when the node is short of open files. To stop the replica would not mend that.
                Err(StoreError::Disk(why)) => {
                    tracing::error!(
                        "an audit could not read the store's files from the disk: {why}"
                    );
                    Ok(None)
                }
                scrubbed => Ok(scrubbed.map(|()| Some(digest))?),
            });
            host.mark("checksum.digested");
            self.state.lock().part_began = None;
            let reply =
                digest.clone().ok().flatten().map_or(DigestReply::Unknown, DigestReply::Digest);
            self.state.lock().audits.entry(position).and_modify(|audit| *audit = reply);
            match digest {
                Ok(Some(digest)) => _ = digested.try_send((store, position, digest)),
                Ok(None) => {}
                Err(Fault::Damaged(_)) if self.state.lock().may_be_unreadable => {}
                Err(fault) => self.report(store, fault),
            }
        }
    }

    fn report(&self, store: u64, fault: Fault) {
        if self.state.lock().store == store {
            self.context.report(fault);
        }
    }
}
