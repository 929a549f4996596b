//! The places that transactions hold. The stack keeps commands off them, and the serving path has
//! reads wait. The transactions layer decides which they are, and stores that.

use std::ops::RangeInclusive;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use stratum_types::Position;

use crate::{DatasetId, Failure, FailureKind, Ownership, Place, View};

/// A view has its own copy, which shares most of its memory with the last one's.
#[derive(Clone, Default)]
pub struct Holds {
    /// Each with the entry that took it. A split leaves the other half's here for a moment.
    places: OrdMap<Place, Position>,
    /// The decisions that are kept for other shards to ask about.
    records: OrdSet<RecordKey>,
}

/// The dataset of a transaction's first part, and the two halves of its attempt's ID.
pub type RecordKey = (DatasetId, Position, u64);

impl Holds {
    pub fn take(&mut self, place: Place, position: Position) {
        let earlier = self.places.insert(place, position);
        assert_eq!(earlier, None, "{place:?} was taken again at {position}");
    }

    pub fn release(&mut self, place: Place) {
        self.places.remove(&place);
    }

    pub fn add_record(&mut self, record: RecordKey) {
        self.records.insert(record);
    }

    pub fn remove_record(&mut self, record: RecordKey) {
        self.records.remove(&record);
    }

    /// Most views have none, and calls then pay only for seeing that.
    pub(crate) fn into_shared(self) -> Option<Arc<Self>> {
        (!self.is_empty()).then(|| Arc::new(self))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.places.is_empty() && self.records.is_empty()
    }

    pub(crate) fn held_since(&self, place: Place, ownership: &Ownership) -> Option<Position> {
        self.places.get(&place).copied().filter(|_| ownership.owns(place))
    }

    fn within(
        &self,
        dataset: DatasetId,
        hashes: RangeInclusive<u64>,
    ) -> impl Iterator<Item = Place> {
        let [first, last] = [*hashes.start(), *hashes.end()].map(|hash| Place { dataset, hash });
        self.places.range(first..=last).map(|(&place, _)| place)
    }

    /// New settings could change a held part's verdict, and a drop would take decisions along too.
    pub(crate) fn delay_change_of(&self, dataset: DatasetId, is_drop: bool) -> bool {
        let first_record = || self.records.get_next(&(dataset, Position::default(), 0));
        self.within(dataset, 0..=u64::MAX).next().is_some()
            || (is_drop && first_record().is_some_and(|it| it.0 == dataset))
    }
}

impl View {
    pub fn has_holds(&self) -> bool {
        self.holds.is_some()
    }

    /// The entry at which a transaction took this place, if one holds it here.
    pub fn held_since(&self, place: Place) -> Option<Position> {
        self.holds.as_ref()?.held_since(place, self.ownership())
    }

    /// Whether a read that passed its barrier at that position must wait. The transaction may have
    /// been answered by then. One that took the place later cannot have been.
    pub fn is_held_before(&self, place: Place, barrier: Position) -> bool {
        self.held_since(place).is_some_and(|since| since < barrier)
    }

    pub fn has_record(&self, record: RecordKey) -> bool {
        self.holds.as_ref().is_some_and(|holds| holds.records.contains(&record))
    }

    pub fn held_within(&self, dataset: DatasetId, hashes: RangeInclusive<u64>) -> Vec<Place> {
        self.holds.as_ref().map_or(Vec::new(), |holds| holds.within(dataset, hashes).collect())
    }
}

pub(crate) fn held() -> Failure {
    FailureKind::Held.because("a transaction holds this; try again")
}
