//! Which hashes of which datasets a shard answers for. The log decides, so a route that is out of
//! date can lead to a refusal that names the right shard, and never to a wrong answer.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use stratum_types::LogId;

use crate::{Database, DatasetId};

const NO_HASHES: RangeInclusive<u64> = RangeInclusive::new(1, 0);

/// Where a partition lies in a sharded database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub dataset: DatasetId,
    pub hash: u64,
}

/// The places of one dataset in `first_hash..=last_hash`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    pub dataset: DatasetId,
    pub first_hash: u64,
    pub last_hash: u64,
}

impl Slice {
    pub fn contains(&self, Place { dataset, hash }: Place) -> bool {
        self.dataset == dataset && (self.first_hash..=self.last_hash).contains(&hash)
    }
}

/// A shard that has never split owns whatever is sent to it, since no route was ever wrong about
/// it. A split gives away the top of what a shard has of a dataset, a drop ends all of it, and
/// nothing ever comes back. A child shard owns what it was given, and is like any other shard to
/// the datasets that are made later.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ownership {
    /// What its parent gave it, if it was born of a split.
    inherited: Option<Vec<Slice>>,
    /// What it gave away, and to whom.
    ceded: Vec<(Slice, LogId)>,
    /// The last child shard's stores may not be durable yet, so this shard's log is still their
    /// source.
    pub has_dependant: bool,
    /// The datasets that it has dropped, as the first and last ID of each run. They are never
    /// forgotten, since a node may route by a map of any age.
    dropped: BTreeMap<u32, u32>,
    /// The first dataset that was made on this child shard. The store that it was forked from had no
    /// row of that, or of any later one.
    first_admitted: Option<DatasetId>,
    /// It is about to be dropped, and takes no proposer's command. A recovery or a restore opens it again.
    pub is_closed: bool,
    /// The datasets for which a [configuration is due](crate::DueConfiguration). From format 9 on.
    pub(crate) outdated: BTreeSet<DatasetId>,
}

pub(crate) static UNDIVIDED: Ownership = Ownership {
    inherited: None,
    ceded: Vec::new(),
    has_dependant: false,
    dropped: BTreeMap::new(),
    first_admitted: None,
    is_closed: false,
    outdated: BTreeSet::new(),
};

impl Ownership {
    /// What a child shard starts with, when this one gives it `slices`.
    pub fn for_child(&self, slices: Vec<Slice>) -> Self {
        let (dropped, outdated) = (self.dropped.clone(), self.outdated.clone());
        Self { inherited: Some(slices), dropped, outdated, ..Self::default() }
    }

    /// What lets a child shard have a part of a dataset that was made after its fork. `None` if that
    /// takes no change.
    pub fn admitting(&self, dataset: DatasetId) -> Option<Self> {
        let is_refused = self.first_hashes(dataset).is_none();
        is_refused.then(|| Self { first_admitted: Some(dataset), ..self.clone() })
    }

    /// What it had of a dataset before it gave any away.
    fn first_hashes(&self, dataset: DatasetId) -> Option<(u64, u64)> {
        let is_admitted = !self.is_child() || self.first_admitted.is_some_and(|it| it <= dataset);
        match self.inherited().iter().find(|slice| slice.dataset == dataset) {
            Some(slice) => Some((slice.first_hash, slice.last_hash)),
            None => is_admitted.then_some((0, u64::MAX)),
        }
    }

    pub(crate) fn drop_dataset(&mut self, DatasetId(id): DatasetId) {
        assert!(!self.has_dropped(DatasetId(id)), "dataset {id} was dropped twice");
        let last = id.checked_add(1).and_then(|next| self.dropped.remove(&next)).unwrap_or(id);
        match self.dropped.range_mut(..id).next_back() {
            Some((_, end)) if *end + 1 == id => *end = last,
            _ => _ = self.dropped.insert(id, last),
        }
    }

    pub fn has_dropped(&self, DatasetId(id): DatasetId) -> bool {
        self.dropped.range(..=id).next_back().is_some_and(|(_, &last)| id <= last)
    }

    /// The first and the last of each run of datasets that it has dropped, in order.
    pub fn dropped(&self) -> impl Iterator<Item = (DatasetId, DatasetId)> {
        self.dropped.iter().map(|(&first, &last)| (DatasetId(first), DatasetId(last)))
    }

    pub fn cede(&mut self, slices: &[Slice], child: LogId) {
        self.ceded.extend(slices.iter().map(|&slice| (slice, child)));
    }

    /// Whether it has had no part in a split and has dropped nothing, so that there is no need to
    /// work out a place.
    pub fn is_undivided(&self) -> bool {
        self.inherited.is_none() && self.ceded.is_empty() && self.dropped.is_empty()
    }

    /// Whether a loss has left it without some dataset's settings or drop, which it has yet to apply.
    pub fn is_outdated(&self) -> bool {
        !self.outdated.is_empty()
    }

    /// Whether it was born of a split.
    pub(crate) fn is_child(&self) -> bool {
        self.inherited.is_some()
    }

    /// A database that is not sharded stays with the parent.
    pub(crate) fn hosts<D: Database>(&self) -> bool {
        D::SHARDING.is_sharded() || !self.is_child()
    }

    pub(crate) fn admits<D: Database>(&self, place: impl FnOnce() -> Option<Place>) -> bool {
        self.is_undivided() || self.hosts::<D>() && place().is_none_or(|place| self.owns(place))
    }

    /// The hashes of a dataset that this shard answers for. It may be empty.
    pub fn hashes(&self, dataset: DatasetId) -> RangeInclusive<u64> {
        if self.has_dropped(dataset) { NO_HASHES } else { self.hashes_kept(dataset) }
    }

    /// Those that no split has made another shard's, whether or not the dataset is dropped.
    pub fn hashes_kept(&self, dataset: DatasetId) -> RangeInclusive<u64> {
        let is_of_it = |slice: &&Slice| slice.dataset == dataset;
        let Some((first, last)) = self.first_hashes(dataset) else { return NO_HASHES };
        let ceded = self.ceded.iter().map(|(slice, _)| slice).filter(is_of_it);
        match ceded.map(|slice| slice.first_hash).min() {
            None => first..=last,
            Some(lowest) => lowest.checked_sub(1).map_or(NO_HASHES, |last| first..=last),
        }
    }

    pub fn owns(&self, place: Place) -> bool {
        self.hashes(place.dataset).contains(&place.hash)
    }

    /// Whether no other shard has more to say of a place: this one owns it, or did until its dataset was dropped.
    pub fn is_last_owner(&self, place: Place) -> bool {
        self.hashes_kept(place.dataset).contains(&place.hash)
    }

    /// Whether a split may give these away. One that was planned before a drop still fits after it.
    /// In a recovery, a store may also be older than the dataset, and not have admitted it yet.
    pub fn can_cede(&self, slice: Slice) -> bool {
        let owned = self.hashes_kept(slice.dataset);
        let is_unknown = self.first_hashes(slice.dataset).is_none();
        is_unknown || owned.contains(&slice.first_hash) && owned.contains(&slice.last_hash)
    }

    /// The shard that this one gave a place to. That one may have passed it on since.
    pub fn child(&self, place: Place) -> Option<LogId> {
        self.ceded.iter().find(|(slice, _)| slice.contains(place)).map(|&(_, child)| child)
    }

    /// What its parent gave it. That is nothing if it was not born of a split.
    pub fn inherited(&self) -> &[Slice] {
        self.inherited.as_deref().unwrap_or_default()
    }

    /// What each child took, oldest first.
    pub fn ceded(&self) -> Vec<(LogId, Vec<Slice>)> {
        let splits = self.ceded.chunk_by(|one, next| one.1 == next.1);
        splits.map(|split| (split[0].1, split.iter().map(|&(slice, _)| slice).collect())).collect()
    }

    /// The child that it has yet to release.
    pub fn dependant(&self) -> Option<LogId> {
        self.ceded.last().filter(|_| self.has_dependant).map(|&(_, child)| child)
    }

    pub fn has_child(&self, shard: LogId) -> bool {
        self.ceded.iter().any(|&(_, child)| child == shard)
    }

    pub fn children(&self) -> BTreeSet<LogId> {
        self.ceded.iter().map(|&(_, child)| child).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: DatasetId = DatasetId(1);
    const B: DatasetId = DatasetId(2);

    fn of_a(first_hash: u64, last_hash: u64) -> Vec<Slice> {
        vec![Slice { dataset: A, first_hash, last_hash }]
    }

    #[test]
    fn a_parent_keeps_the_bottom_and_every_other_dataset() {
        let mut parent = Ownership::default();
        parent.cede(&of_a(50, 99), LogId(2));
        parent.cede(&of_a(25, 49), LogId(3));
        assert_eq!((parent.hashes(A), parent.hashes(B)), (0..=24, 0..=u64::MAX));
        let children = [24, 25, 50].map(|hash| parent.child(Place { dataset: A, hash }));
        assert_eq!(children, [None, Some(LogId(3)), Some(LogId(2))]);
    }

    #[test]
    fn a_child_has_only_what_it_was_given() {
        let mut child = Ownership::default().for_child(of_a(50, 99));
        child.cede(&of_a(75, 99), LogId(3));
        assert_eq!(child.hashes(A), 50..=74);
        assert!(child.hashes(B).is_empty() && !child.can_cede(of_a(50, 75)[0]));
    }

    #[test]
    fn a_child_admits_later_datasets_and_hands_down_only_its_slices_of_them() {
        let child = Ownership::default().for_child(of_a(50, 99));
        assert_eq!((Ownership::default().admitting(B), child.admitting(A)), (None, None));
        let child = child.admitting(DatasetId(4)).unwrap().admitting(DatasetId(3)).unwrap();
        let owned = (1..6).filter(|&id| child.owns(Place { dataset: DatasetId(id), hash: 0 }));
        assert_eq!(Vec::from_iter(owned), [3, 4, 5]);
        assert!(child.for_child(of_a(75, 99)).hashes(DatasetId(3)).is_empty());
    }

    #[test]
    fn dropped_datasets_are_kept_as_runs_and_stay_dropped_in_a_child() {
        let mut parent = Ownership::default();
        [1, 3, 7, 2, 6, u32::MAX].into_iter().for_each(|id| parent.drop_dataset(DatasetId(id)));
        assert_eq!(parent.dropped, [(1, 3), (6, 7), (u32::MAX, u32::MAX)].into());
        let owned = (0..9).filter(|&id| parent.owns(Place { dataset: DatasetId(id), hash: 0 }));
        assert_eq!(Vec::from_iter(owned), [0, 4, 5, 8]);
        assert!(parent.can_cede(of_a(50, 99)[0]));
        assert!(parent.for_child(of_a(50, 99)).hashes(A).is_empty());
    }
}
