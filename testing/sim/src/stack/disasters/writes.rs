//! Clients that write to their own partitions, one write at a time, and the checks of what is left.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use stratum_table::Table;

use super::disks::Survivors;
use super::observer::Observations;
use crate::ms;
use crate::stack::history::{CallId, Write};
use crate::stack::table;
use crate::stack::workload::Stage;

const PARTITIONS: usize = 8;

pub fn partitions() -> impl Iterator<Item = Bytes> {
    (0..PARTITIONS).map(|index| format!("p{index}").into())
}

#[derive(Default)]
pub struct Writes {
    /// Indexed by [`CallId`].
    calls: Vec<Call>,
    /// How many calls had begun when disks were last lost, or a loss was settled.
    last_loss: CallId,
    /// Of those calls, the ones that must have survived.
    safe: BTreeSet<CallId>,
    /// The acknowledged ones that a read has found missing.
    given_up: BTreeSet<CallId>,
}

struct Call {
    partition: Bytes,
    /// The last loss before it began, if it was acknowledged before the next.
    acknowledged_after: Option<CallId>,
}

pub async fn keep_writing(stage: Stage, writes: Arc<Mutex<Writes>>, partition: Bytes) {
    let gap_max = *stage.sim.pick(&[ms(500), ms(2000), ms(5000)]);
    loop {
        stage.sim.sleep(stage.sim.between(ms(0)..gap_max)).await;
        write(&stage, &writes, &partition).await;
    }
}

async fn write(stage: &Stage, writes: &Mutex<Writes>, partition: &Bytes) {
    let Ok(served) = stage.served::<Table>(stage.any_node()) else { return };
    let id = {
        let calls = &mut writes.lock().calls;
        calls.push(Call { partition: partition.clone(), acknowledged_after: None });
        calls.len() - 1
    };
    let command = table::command(partition, id, 0, Write { deletes: false, needs: None });
    let proposing = served.propose(command).into_future();
    if let Ok(Ok(Ok(_))) = stage.sim.host().timeout(ms(5000), proposing).await {
        let mut writes = writes.lock();
        writes.calls[id].acknowledged_after = Some(writes.last_loss).filter(|&it| it <= id);
    }
}

impl Writes {
    /// Disks are being lost. Returns the writes that were safe until now.
    pub fn begin_loss(&mut self, seen: &Observations) -> BTreeSet<CallId> {
        let applied = seen.writes.range(self.last_loss..).map(|(&id, _)| id);
        // A node that a recovery passed over may play its own uncommitted records, inside the gap.
        let applied = applied.filter(|id| {
            !seen.belated.contains(id) || self.calls[*id].acknowledged_after.is_some()
        });
        self.last_loss = self.calls.len();
        std::mem::take(&mut self.safe).into_iter().chain(applied).collect()
    }

    /// Of the writes that `were_safe`, those that `survivors` hold still are.
    pub fn end_loss(
        &mut self,
        were_safe: &BTreeSet<CallId>,
        survivors: &Survivors,
        seen: &Observations,
    ) {
        let place_of = |id: CallId| table::place_of(&self.calls[id].partition);
        self.safe = were_safe & &survivors.recoverable(seen, place_of);
    }

    /// Judges a read of all of a partition's receipts, in the order of their versions. No write may be
    /// under way. Returns whether any acknowledged one is missing.
    pub fn check(&mut self, partition: &Bytes, found: &[CallId], seen: &Observations) -> bool {
        let kept = BTreeSet::from_iter(found.iter().copied());
        assert_eq!(kept.len(), found.len(), "AppliedOnce: {partition:?} has {found:?}");
        let acknowledged = found.iter().filter(|&&id| self.calls[id].acknowledged_after.is_some());
        assert!(acknowledged.is_sorted(), "VersionsRise: {partition:?} has {found:?}");

        let mut last_missing: Option<CallId> = None;
        for (id, call) in self.calls.iter().enumerate().filter(|it| it.1.partition == *partition) {
            let write = format!("write {id} to {partition:?}, at {:?}", seen.writes.get(&id));
            let is_owed =
                self.safe.contains(&id) || call.acknowledged_after == Some(self.last_loss);
            assert!(kept.contains(&id) || !is_owed, "NoNeedlessLoss: {write}");
            if call.acknowledged_after.is_none() {
                continue;
            }
            assert!(seen.writes.contains_key(&id), "the observer has missed {write}");
            if kept.contains(&id) {
                assert!(!self.given_up.contains(&id), "LossIsFinal: {write} is back");
                let hole = last_missing
                    .filter(|&it| self.calls[it].acknowledged_after == call.acknowledged_after);
                assert_eq!(hole, None, "OnlyTheEndIsLost: it is missing before {write}");
            } else {
                self.given_up.insert(id);
                last_missing = Some(id);
            }
        }
        self.safe.extend(kept);
        last_missing.is_some()
    }

    /// Once every partition has been read, a write that was not found is owed no longer. A node that
    /// the recovery passed over may still have applied it.
    pub fn settle(&mut self) {
        self.last_loss = self.calls.len();
    }
}
