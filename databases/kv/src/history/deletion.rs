//! A deletion of very many keys, by their range or by their lease's end, which has taken effect and
//! is still being written into the history.
//!
//! Until a key's change is recorded, its row stays as it was, and this hides it. Watchers of those
//! keys wait, since a revision must reach them whole.

use serde::{Deserialize, Serialize};
use stratum_stack::{Fault, Feature, Read, Txn};
use stratum_types::wire;

use super::lease::{ENDING, row};
use super::{LeaseId, Revision, Span, Stamp, Version};

const OF_RANGE: &[u8] = b"d";

/// Every command on a key reads it, so its span is short.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deletion {
    pub span: Span,
    /// Its revision, and the index for the next of its changes.
    pub next: Stamp,
    /// Unless this is zero, only that lease's keys are deleted.
    pub lease: LeaseId,
}

impl Deletion {
    /// There is one at a time.
    pub fn of_range(state: &impl Read) -> Result<Option<Self>, Fault> {
        state.get_value(OF_RANGE)
    }

    /// A lease that ended before format 4 has none, and its row is empty. Entries of those formats
    /// were not metered for this read.
    pub fn of_lease(state: &impl Read, id: LeaseId) -> Result<Option<Self>, Fault> {
        if id == 0 || !state.has(Feature::LeaseEndsAtOnce) {
            return Ok(None);
        }
        let stored = state.get(&row(ENDING, id, &[]))?.filter(|it| !it.is_empty());
        Ok(stored.map(|it| wire::decode(&it)).transpose()?)
    }

    /// Each that [`of_lease`](Self::of_lease) would find.
    pub fn of_leases(state: &impl Read) -> Result<Vec<Self>, Fault> {
        if !state.has(Feature::LeaseEndsAtOnce) {
            return Ok(Vec::new());
        }
        let rows = state.with_prefix(&[ENDING]);
        let rows = rows.filter(|row| !row.as_ref().is_ok_and(|(_, it)| it.is_empty()));
        rows.map(|row| Ok(wire::decode(&row?.1)?)).collect()
    }

    pub fn all(state: &impl Read) -> Result<impl Iterator<Item = Self>, Fault> {
        Ok(Self::of_leases(state)?.into_iter().chain(Self::of_range(state)?))
    }

    /// The first that ended this version, which is still in its key's row.
    pub fn hiding(state: &impl Read, key: &[u8], version: &Version) -> Result<Option<Self>, Fault> {
        let both = [Self::of_range(state)?, Self::of_lease(state, version.lease)?];
        Ok(both.into_iter().flatten().filter(|it| it.hides(key, version)).min_by_key(|it| it.next))
    }

    pub fn save(&self, txn: &mut Txn) {
        match self.lease {
            0 => txn.put_value(OF_RANGE, self),
            id => txn.put_value(&row(ENDING, id, &[]), self),
        }
    }

    pub fn erase_of_range(txn: &mut Txn) {
        txn.delete(OF_RANGE);
    }

    pub fn hides(&self, key: &[u8], version: &Version) -> bool {
        version.modified.revision < self.next.revision
            && [0, version.lease].contains(&self.lease)
            && self.span.contains(key)
    }

    /// The first revision from `revision` on whose changes to keys in `span` are not all recorded.
    pub fn first_holding_up(
        state: &impl Read,
        span: &Span,
        revision: Revision,
    ) -> Result<Option<Revision>, Fault> {
        let meets = |it: &Self| span.contains(&it.span.from) || it.span.contains(&span.from);
        let revisions = Self::all(state)?.filter(meets).map(|it| it.next.revision);
        Ok(revisions.filter(|&it| it >= revision).min())
    }
}
