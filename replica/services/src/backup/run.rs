//! Joins shipments to a base, or to the start of a log.

use std::collections::BTreeMap;

use stratum_stack::Position;
use stratum_types::SegmentId;

use super::objects::{Point, Shipment};

/// The shipments of one history that follow on from a point with no hole.
pub(super) struct Run {
    pub start: Point,
    /// Each ends further on than the last. They overlap where two replicas shipped at once.
    pub shipments: Vec<Shipment>,
}

impl Run {
    /// `listed` must be in the order of [`Shipment::list`].
    ///
    /// Shipments branch if one of a lost history lands after the shard has gone on from the archive's
    /// end. The branch with the higher segment number is then taken.
    pub fn joined(start: Point, listed: &[Shipment]) -> Self {
        let key = |point: Point| (point.mark.segment, point.position());
        // Each point that can be reached, with the shipment that ends there and the point that it joins.
        let mut reached: BTreeMap<(SegmentId, Position), Option<_>> =
            BTreeMap::from([(key(start), None)]);
        let is_later = |it: &&Shipment| it.from.span == start.span && it.end() > start;
        for &shipment in listed.iter().filter(is_later) {
            let (first, last) = (key(shipment.from), key(shipment.end()));
            if first.1 >= last.1 {
                continue;
            }
            let overlapped = reached.range((last.0, first.1 + 1)..last).next_back();
            if let Some((&joined, _)) = reached.get_key_value(&first).or(overlapped) {
                reached.entry(last).or_insert(Some((shipment, joined)));
            }
        }
        let last = reached.last_key_value().and_then(|(_, step)| *step);
        let steps = std::iter::successors(last, |(_, joined)| reached[joined]);
        let mut shipments = Vec::from_iter(steps.map(|(shipment, _)| shipment));
        shipments.reverse();
        Self { start, shipments }
    }

    pub fn end(&self) -> Point {
        self.shipments.last().map_or(self.start, |shipment| shipment.end())
    }

    pub fn contains(&self, point: Point) -> bool {
        let index = self.shipments.partition_point(|it| it.reach.until < point.position());
        point == self.start || self.shipments.get(index).is_some_and(|it| it.leads_to(point))
    }
}

#[cfg(test)]
mod tests {
    use stratum_stack::WallTime;

    use super::*;
    use crate::backup::objects::Reach;

    /// A position, and a segment whose salt is its number.
    type Place = (u64, u64);

    fn point(span: u64, (position, segment): Place) -> Point {
        Point::from_name(position, [span, segment, segment])
    }

    /// It starts at 10 in segment 1 of span 0.
    fn run(span: u64, listed: &[(Place, Place)]) -> Run {
        let time = WallTime::default();
        let shipment = |&(from, until): &(Place, Place)| Shipment {
            from: point(span, from),
            reach: Reach::new(point(span, until), time),
        };
        let mut listed = Vec::from_iter(listed.iter().map(shipment));
        listed.sort_by_key(|it| (it.from, it.end()));
        Run::joined(point(0, (10, 1)), &listed)
    }

    fn ends(run: &Run) -> Vec<u64> {
        run.shipments.iter().map(|it| it.reach.until.0).collect()
    }

    #[test]
    fn shipments_join_where_they_meet_or_overlap_and_not_across_a_hole() {
        let listed =
            [((5, 1), (20, 1)), ((15, 1), (30, 1)), ((30, 1), (40, 2)), ((41, 2), (50, 2))];
        assert_eq!(ends(&run(0, &listed)), [20, 30, 40]);
        assert_eq!(ends(&run(1, &listed)), [0; 0]);
    }

    #[test]
    fn equal_positions_of_another_history_do_not_join() {
        for other in [((20, 2), (30, 2)), ((15, 2), (30, 2)), ((15, 1), (30, 2))] {
            let run = run(0, &[((10, 1), (20, 1)), other]);
            assert_eq!(ends(&run), [20]);
            assert!(run.contains(point(0, (18, 1))) && !run.contains(point(0, (18, 2))));
        }
    }

    #[test]
    fn a_late_shipment_of_a_lost_history_is_passed_over() {
        for late in [((20, 1), (90, 1)), ((10, 1), (90, 1)), ((5, 1), (90, 1))] {
            assert_eq!(ends(&run(0, &[((10, 1), (20, 1)), late, ((20, 1), (25, 2))])), [20, 25]);
        }
    }
}
