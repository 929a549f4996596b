//! A layer that notes where each write took effect, and which segment held each position.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use stratum_stack::{Applied, Entry, Fault, Layer, LayerTxn, Proposal, Roles, Stack, View};
use stratum_types::{LogId, Position, SegmentId};

use crate::stack::history::CallId;
use crate::stack::status::SHARD;
use crate::stack::table;
use crate::stack::workload::Workload;

/// What any replica has applied. It outlives every disk.
#[derive(Default)]
pub struct Observations {
    pub writes: BTreeMap<CallId, (LogId, Position)>,
    /// The writes that were first applied at a position which their shard had left behind.
    pub belated: BTreeSet<CallId>,
    /// The segment of each apply batch, by the position after it.
    batches: BTreeMap<(LogId, Position), SegmentId>,
    /// For each child, its parent and the position just after the fork.
    pub forks: BTreeMap<LogId, (LogId, Position)>,
    /// Where each child's log begins.
    pub starts: BTreeMap<LogId, Position>,
}

impl Observations {
    /// A shard descends from itself too.
    pub fn descends_from(&self, shard: LogId, ancestor: LogId) -> bool {
        std::iter::successors(Some(shard), |it| Some(self.forks.get(it)?.0))
            .any(|it| it == ancestor)
    }

    pub fn segment_of(&self, shard: LogId, position: Position) -> Option<SegmentId> {
        let mut later = self.batches.range((shard, position + 1)..=(shard, Position(u64::MAX)));
        later.next().map(|(_, &segment)| segment)
    }
}

/// Puts the layer on every replica.
pub struct Observing(pub Arc<Mutex<Observations>>);

#[async_trait]
impl Workload for Observing {
    fn shard(&self) -> LogId {
        SHARD
    }

    fn serve(&self, layers: Stack) -> Stack {
        layers.layer(|context| Observer { shard: context.shard(), seen: self.0.clone() })
    }
}

struct Observer {
    shard: LogId,
    seen: Arc<Mutex<Observations>>,
}

impl Layer for Observer {
    const NAME: &'static str = "observer";
    type Header = ();

    fn wrap(&self, proposals: &mut Vec<Proposal>) {
        proposals.iter_mut().for_each(|proposal| proposal.wrap::<Self>(&()));
    }

    fn apply(&self, txn: &mut LayerTxn, (): (), rest: Entry) -> Applied {
        let before = txn.mark();
        let outcome = rest.apply(txn)?;
        for id in txn.writes_since(before).filter_map(|(key, _)| table::receipt_in(key)) {
            let (mut seen, at) = (self.seen.lock(), txn.position());
            let is_first = seen.writes.insert(id, (self.shard, at)).is_none();
            if seen.segment_of(self.shard, at).is_none() {
                seen.belated.remove(&id);
            } else if is_first {
                tracing::info!("write {id} is applied at {at}, which {} has passed", self.shard);
                seen.belated.insert(id);
            }
        }
        Ok(outcome)
    }

    fn load(&self, view: &View) -> Result<(), Fault> {
        if view.position() > Position::ZERO {
            self.seen.lock().starts.entry(self.shard).or_insert(view.position());
        }
        Ok(())
    }

    fn roles(roles: &mut Roles<Self>) {
        roles.follows_apply(Self::played);
    }
}

impl Observer {
    fn played(&self, view: &View) {
        let (mut seen, here) = (self.seen.lock(), (self.shard, view.position()));
        seen.batches.insert(here, view.mark().segment);
        for child in view.ownership().children() {
            seen.forks.entry(child).or_insert(here);
        }
    }
}
