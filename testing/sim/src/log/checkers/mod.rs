//! One checker for each promise of the log. Each sees all that clients are told, as it happens.

mod acked_kept;
mod copies;
mod exactly_once;
mod fresh_barriers;
mod same_order;
mod writer_order;

use stratum_types::{NodeId, Position};

pub use self::copies::{AckedByMajority, copies_missing};
use super::entry::Entry;

#[derive(Clone, Copy, Debug)]
pub enum Event {
    Offered(Entry),
    Acked(Entry, Position),
    /// The log promised that it does not hold the entry and never will.
    Refused(Entry),
    Read(NodeId, Entry, Position),
    /// A reader was told that the log now starts here.
    FoundTrimmed(Position),
    TrimAsked(Position),
    BarrierAsked(BarrierId),
    BarrierAnswered(BarrierId, Position),
}

pub type BarrierId = u64;

/// How a promise was broken.
type CheckResult = Result<(), String>;

pub trait Checker: Send {
    fn name(&self) -> &'static str {
        std::any::type_name::<Self>().rsplit("::").next().unwrap_or_default()
    }

    fn observe(&mut self, event: Event) -> CheckResult;

    /// Is told the log's final length, after it was read through once more.
    fn finish(&self, _end: Position) -> CheckResult {
        Ok(())
    }
}

/// The checkers that need nothing but the events.
pub fn of_history() -> Vec<Box<dyn Checker>> {
    vec![
        Box::new(acked_kept::AckedKept::default()),
        Box::new(exactly_once::ExactlyOnce::default()),
        Box::new(writer_order::WriterOrder::default()),
        Box::new(same_order::SameOrder::default()),
        Box::new(fresh_barriers::FreshBarriers::default()),
    ]
}

impl Event {
    /// The entry that this shows to be in the log, and where.
    fn placement(self) -> Option<(Entry, Position)> {
        match self {
            Event::Acked(entry, at) | Event::Read(_, entry, at) => Some((entry, at)),
            _ => None,
        }
    }
}

fn require(holds: bool, otherwise: impl FnOnce() -> String) -> CheckResult {
    if holds { Ok(()) } else { Err(otherwise()) }
}

#[cfg(test)]
mod tests {
    use super::Event::*;
    use super::*;

    const A: Entry = Entry { writer: 1, sequence: 0, padding: 0 };
    const B: Entry = Entry { sequence: 1, ..A };
    const OTHER: Entry = Entry { writer: 2, ..A };

    fn read(entry: Entry, at: u64) -> Event {
        Read(NodeId(1), entry, Position(at))
    }

    fn acked(entry: Entry, at: u64) -> Event {
        Acked(entry, Position(at))
    }

    /// Who objects to a history in which A and B were offered, and the log ended at 2.
    fn objectors(events: &[Event]) -> Vec<&'static str> {
        let objects = |checker: &mut Box<dyn Checker>| {
            let mut history = [Offered(A), Offered(B)].into_iter().chain(events.iter().copied());
            history.any(|event| checker.observe(event).is_err())
                || checker.finish(Position(2)).is_err()
        };
        of_history().iter_mut().filter_map(|it| objects(it).then_some(it.name())).collect()
    }

    #[test]
    fn each_broken_promise_is_caught_by_its_own_checker() {
        assert_eq!(objectors(&[acked(A, 0), read(A, 0), read(B, 1)]), [""; 0]);
        assert_eq!(objectors(&[acked(A, 0), read(B, 0)])[0], "AckedKept");
        assert_eq!(objectors(&[acked(A, 1)]), ["AckedKept"]);
        assert_eq!(objectors(&[FoundTrimmed(Position(1))]), ["AckedKept"]);
        assert_eq!(objectors(&[read(A, 0), read(A, 1)]), ["ExactlyOnce"]);
        assert_eq!(objectors(&[Refused(A), read(A, 0)]), ["ExactlyOnce"]);
        assert_eq!(objectors(&[read(OTHER, 0)]), ["ExactlyOnce"]);
        assert_eq!(objectors(&[read(A, 1), read(B, 0)]), ["WriterOrder"]);
        assert_eq!(objectors(&[Offered(OTHER), read(A, 0), read(OTHER, 0)]), ["SameOrder"]);
        let barrier = |at| [read(A, 0), BarrierAsked(7), BarrierAnswered(7, Position(at))];
        assert_eq!(objectors(&barrier(0)), ["FreshBarriers"]);
        assert_eq!(objectors(&barrier(3)), ["FreshBarriers"]);
        assert_eq!(objectors(&[read(A, 1), Offered(OTHER), read(OTHER, 0)]), ["FreshBarriers"]);
    }
}
