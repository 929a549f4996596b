//! Keeps a dead client's watch from beginning anew at each of many outages.
//!
//! A new expiry leader cannot know which renewals the last one confirmed, so it gives each watch its whole
//! timeout. Once outages come more often than that, the leader *marks* a silent watch in the log, and goes on
//! logging how long the log has served. A renewal of a marked watch is confirmed only after its mark is
//! gone from the log. So any later leader knows how much of that watch's timeout is left.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::time::Duration;

use futures::future::join_all;
use stratum_host::Instant;
use stratum_stack::{Fault, Feature, LayerTxn, Read, View};
use stratum_types::wire;

use super::clock::Reading;
use super::{Header, Key, Liveness, UNREPORTED_TIME_MAX};

/// The value is the sum of all checkpoints' times.
const SERVED: &[u8] = b"served";
/// Followed by a [`Key`]. The value is what that sum was when the watch's silence began to count.
const MARK: u8 = b'm';

/// However little of its timeout is left, a client has this long after an outage to find a node.
pub(super) const GRACE: Duration = Duration::from_secs(4);
/// Checkpoints are this far apart, or a share of the time since the last outage, if that is longer.
const CHECKPOINT_GAP_MIN: Duration = Duration::from_secs(2);
const CHECKPOINT_GAP_DIVISOR: u32 = 4;
/// A new term and the log's failover that caused it are one outage.
const OUTAGE_GAP_MIN: Duration = Duration::from_secs(2);
pub(super) const KEYS_PER_ENTRY_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct Silences {
    /// These two are as the keyspace has them.
    served: Duration,
    marks: BTreeMap<Key, Duration>,
    /// Those that an entry is about to mark.
    proposed: BTreeSet<Key>,
    /// Those of either kind that have been renewed. No receipt is given until the log says so.
    renewed: BTreeSet<Key>,
    /// When the last outage ended, as far as this replica knows, and how long after the one before.
    outage: Option<(Instant, Duration)>,
}

impl Silences {
    pub fn load(view: &View) -> Result<Self, Fault> {
        let mut all =
            Self { served: view.get_value(SERVED)?.unwrap_or_default(), ..Self::default() };
        for row in view.with_prefix(&[MARK]) {
            let (key, since) = row?;
            all.marks.insert(wire::decode(&key[1..])?, wire::decode(&since)?);
        }
        Ok(all)
    }

    pub fn marked(&self) -> impl Iterator<Item = Key> {
        self.marks.keys().copied()
    }

    pub fn is_marked(&self, key: Key) -> bool {
        self.marks.contains_key(&key)
    }

    pub fn note_outage(&mut self, now: Instant) {
        let gap = match self.outage {
            None => Duration::MAX,
            Some((last, gap)) if now - last < OUTAGE_GAP_MIN => gap,
            Some((last, _)) => now - last,
        };
        self.outage = Some((now, gap));
    }

    pub fn note_renewal(&mut self, key: Key) {
        if self.marks.contains_key(&key) || self.proposed.contains(&key) {
            self.renewed.insert(key);
        }
    }

    /// What a watch is given after an outage.
    pub fn allowance(&self, key: Key, timeout: Duration) -> Duration {
        let since = self.marks.get(&key).filter(|_| !self.renewed.contains(&key));
        let silence = since.map_or(Duration::ZERO, |&it| self.served.saturating_sub(it));
        timeout.saturating_sub(silence).max(GRACE.min(timeout))
    }

    /// Whether the last two outages were too close for such a watch to end between them, and it has been
    /// silent since.
    pub fn should_mark(&self, key: Key, timeout: Duration, renewed: Instant) -> bool {
        let is_starved = |(last, gap)| renewed < last && gap < timeout * 9 / 8 + GRACE;
        timeout > GRACE && self.outage.is_some_and(is_starved) && !self.marks.contains_key(&key)
    }

    /// Without a mark it writes nothing.
    pub fn unmark(&mut self, txn: &mut LayerTxn, key: Key) {
        if self.marks.remove(&key).is_some() {
            txn.delete(&mark_key(key));
        }
    }
}

fn mark_key(key: Key) -> bytes::Bytes {
    wire::encode(&(MARK, key))
}

/// Of one term, by its leader's clock.
#[derive(Default)]
pub(super) struct Checkpoints {
    /// When the last one had been committed, or the term began.
    last: Option<Reading>,
    /// The last one had no room for all of its marks.
    has_more: bool,
}

impl Liveness {
    pub(super) fn apply_checkpoint(&self, txn: &mut LayerTxn, served: Duration, silent: Vec<Key>) {
        let deadlines = &mut self.state.lock().deadlines;
        deadlines.silences.served += served;
        txn.put_value(SERVED, &deadlines.silences.served);
        // For so long a replica that has yet to see the mark may answer a ping before it reports that.
        let since = deadlines.silences.served + UNREPORTED_TIME_MAX;
        for key in silent {
            if deadlines.has(key) {
                deadlines.silences.marks.insert(key, since);
                txn.put_value(&mark_key(key), &since);
            }
        }
    }

    /// Must precede each receipt. If it fails, the term must end.
    pub(super) async fn commit_renewals_of_marked(&self) -> bool {
        let renewed = Vec::from_iter(take(&mut self.state.lock().deadlines.silences.renewed));
        let commit = |keys: &[Key]| self.holds(&Header::Unmark { keys: keys.into() });
        join_all(renewed.chunks(KEYS_PER_ENTRY_MAX).map(commit)).await.into_iter().all(|it| it)
    }

    /// Only while the log serves. If it fails, the term must end.
    pub(super) async fn checkpoint_if_due(&self, term: u64, own: &mut Checkpoints) -> bool {
        let Some(header) = self.due_checkpoint(term, own) else { return true };
        self.context.host().mark("liveness.checkpoint");
        let held = self.holds(&header).await;
        let deadlines = &mut self.state.lock().deadlines;
        deadlines.silences.proposed.clear();
        // The time that it took was no silence of those that it has marked.
        own.last = Some(deadlines.clock.read(self.context.host().now()));
        held
    }

    fn due_checkpoint(&self, term: u64, own: &mut Checkpoints) -> Option<Header> {
        self.context.format().has(Feature::SilenceOutlastsOutages).then_some(())?;
        let (now, deadlines) = (self.context.host().now(), &mut self.state.lock().deadlines);
        let (reading, calm) = (deadlines.clock.read(now), now - deadlines.silences.outage?.0);
        let served = reading.saturating_sub(*own.last.get_or_insert(reading));
        let gap = CHECKPOINT_GAP_MIN.max(calm / CHECKPOINT_GAP_DIVISOR);
        (own.has_more || (served >= gap && calm >= CHECKPOINT_GAP_MIN)).then_some(())?;
        let silent = deadlines.to_be_marked();
        (own.last, own.has_more) = (Some(reading), silent.len() == KEYS_PER_ENTRY_MAX);
        deadlines.silences.proposed = silent.iter().copied().collect();
        let is_needed = !(silent.is_empty() && deadlines.silences.marks.is_empty());
        is_needed.then_some(Header::Checkpoint { term, served, silent })
    }
}
