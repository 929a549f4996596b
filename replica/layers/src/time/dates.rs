//! The latest that an entry can have been made, by the polls that began after it.
//!
//! An entry's own time is only the earliest: its poll may be old, or the clocks may have disagreed. So an
//! entry that starts a lifetime is *undated* until a later one bears a poll that began after it was applied.
//! A later poll may narrow the date, as once a fast clock is outvoted. All times are the log's.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_stack::{Dating, Position, WallTime};

/// It decides what an entry does, so changing it needs a new format.
const SPANS_MAX: usize = 32;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Dates {
    /// Oldest first.
    spans: Vec<Span>,
    /// The last entry in those.
    last_dated: Position,
    /// Two at most. Only the second grows, so that a poll can overtake the first.
    undated: Vec<Undated>,
}

/// Entries from this time on were made up to `lag` after their time, and no later than `until`.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Span {
    from: WallTime,
    lag: Duration,
    until: WallTime,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Undated {
    from: WallTime,
    last: Position,
}

impl Span {
    fn made_by(self, time: WallTime) -> WallTime {
        self.until.min(time + self.lag)
    }

    fn joined_with(self, next: Self) -> Self {
        Self { from: self.from, lag: self.lag.max(next.lag), until: self.until.max(next.until) }
    }
}

impl Dating for Dates {
    fn made_by(&self, time: WallTime) -> Option<WallTime> {
        if self.undated.first().is_some_and(|undated| undated.from <= time) {
            return None;
        }
        let earlier = self.spans.iter().take_while(|span| span.from <= time);
        Some(earlier.map(|span| span.made_by(time)).fold(time, Ord::max))
    }
}

impl Dates {
    /// The entry at `position`, whose time is `now`, has started a lifetime.
    pub fn note(&mut self, position: Position, now: WallTime) {
        match &mut self.undated[..] {
            [.., last] if last.last == position => {}
            [_, growing] => growing.last = position,
            _ => self.undated.push(Undated { from: now, last: position }),
        }
    }

    /// The entry that a poll must begin after, for any more to be dated.
    pub fn awaited(&self) -> Option<Position> {
        self.undated.first().map(|undated| undated.last)
    }

    /// Whether some date is later than `time`.
    pub fn reach_past(&self, time: WallTime) -> bool {
        self.spans.iter().any(|span| span.until > time)
    }

    /// Whether [`follow`](Self::follow) would change anything.
    pub fn learn_from(&self, applied: Position, latest: WallTime) -> bool {
        self.awaited().is_some_and(|last| last < applied)
            || (self.last_dated < applied && self.reach_past(latest))
    }

    /// The entries before `applied` were all made by `latest`.
    pub fn follow(&mut self, applied: Position, latest: WallTime) {
        if self.last_dated < applied {
            for span in &mut self.spans {
                span.until = span.until.min(latest);
                span.lag = span.lag.min(span.until - span.from);
            }
        }
        for Undated { from, last } in self.undated.extract_if(.., |it| it.last < applied) {
            self.spans.push(Span { from, lag: latest - from, until: latest });
            self.last_dated = last;
        }
        while self.spans.len() > SPANS_MAX {
            self.join_two();
        }
    }

    /// Joining makes lifetimes longer. It takes the two spans where that is least for their age, since a
    /// lifetime that still runs is at least that long.
    fn join_two(&mut self) {
        let newest = self.spans[self.spans.len() - 1].from;
        let harm = |&index: &usize| {
            let (first, second) = (self.spans[index], self.spans[index + 1]);
            let joined = first.joined_with(second);
            let added = (joined.made_by(second.from) - second.from).as_millis();
            (added << 32) / ((newest - second.from).as_millis() + 1)
        };
        let index = (0..self.spans.len() - 1).min_by_key(harm).unwrap_or_default();
        let second = self.spans.remove(index + 1);
        self.spans[index] = self.spans[index].joined_with(second);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_MS: u64 = 86_400_000;

    #[test]
    fn an_entry_is_dated_only_by_a_poll_that_began_after_it() {
        let mut dates = Dates::default();
        (5..9).for_each(|position| dates.note(Position(position), WallTime(position * 100)));
        dates.follow(Position(5), WallTime(1000));
        assert_eq!(dates.made_by(WallTime(500)), None);
        dates.follow(Position(8), WallTime(DAY_MS));
        assert_eq!(dates.made_by(WallTime(500)), Some(WallTime(DAY_MS)));
        assert_eq!(dates.made_by(WallTime(600)), None);
        dates.follow(Position(5), WallTime(1000));
        assert_eq!(dates.made_by(WallTime(500)), Some(WallTime(DAY_MS)));
        dates.follow(Position(9), WallTime(2000));
        assert_eq!([500, 800].map(|it| dates.made_by(WallTime(it))), [Some(WallTime(2000)); 2]);
    }

    /// One entry in a thousand bears a time that is ten minutes old.
    #[test]
    fn joined_spans_date_no_entry_early_and_none_much_later() {
        let (mut dates, mut entries, mut time) = (Dates::default(), Vec::new(), WallTime(DAY_MS));
        for position in 0..50_000 {
            let stale_ms = if position % 1000 == 0 { 600_000 } else { position * 7919 % 1000 };
            let made = time + Duration::from_millis(stale_ms);
            dates.note(Position(position), time);
            entries.push((time, made));
            time = made + Duration::from_millis(100);
            dates.follow(Position(position + 1), time);
        }
        for (stamp, made) in entries {
            let date = dates.made_by(stamp).unwrap();
            assert!(date >= made, "{:?} early", made - date);
            assert!(
                date - made <= Duration::from_secs(2) + (time - stamp) / 8,
                "{:?} late at the age of {:?}",
                date - made,
                time - stamp
            );
        }
    }
}
