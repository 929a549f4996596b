//! What the clocks of a majority of a shard's nodes say of the time. It does no I/O.
//!
//! Fewer than half of the nodes are assumed to have a wrong clock of either kind, and any may be
//! silent. So each majority has a node whose clocks are both right.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_host::WallTime;

/// Enough to outvote one wrong wall clock.
pub(super) const VOTERS_MIN: usize = 3;
/// Of two clocks that are further apart, one is wrong.
const DISAGREEMENT_MAX: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Polled {
    Known(Bounds),
    /// The log may work, and nothing tells the time.
    Unknown,
    /// This node was paused, or most of the log's servers are silent. A stamp could grow old before
    /// it is committed.
    CutOff,
}

/// The true time is not outside these.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Bounds {
    pub earliest: WallTime,
    pub latest: WallTime,
}

impl Bounds {
    fn around(sorted: &[WallTime]) -> Self {
        Self { earliest: sorted[0], latest: sorted[sorted.len() - 1] }
    }

    pub fn is_sure(self) -> bool {
        agree(self.earliest, self.latest)
    }
}

/// One node's clocks.
#[derive(Clone, Copy, Debug)]
pub(super) struct Ballot {
    pub wall: WallTime,
    pub counts: Counts,
}

/// Times that a replica counts on by its steady clock.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Counts {
    /// The last time that it was sure of.
    pub running: Option<WallTime>,
    /// The time of its log, which may have been old when it was applied.
    pub passed: WallTime,
}

/// It takes the `ballots` of most of the `voters`.
pub(super) fn count(ballots: &[Ballot], voters: usize) -> Bounds {
    let majority = voters / 2 + 1;
    let mut walls = Vec::from_iter(ballots.iter().map(|it| it.wall));
    walls.sort();
    // The true time is among these: a majority has reached the first, and has not passed the last.
    let possible = &walls[walls.len() - majority..majority];
    let bounds = Bounds::around(possible);
    if bounds.is_sure() {
        return bounds;
    }
    // If all have answered, they differ only beyond that assumption, and nothing would ever narrow them.
    if ballots.len() >= voters.max(VOTERS_MIN) {
        return Bounds::around(&possible[..1]);
    }
    let is_shown_by_most = |&&time: &&WallTime| {
        let shows =
            |it: &&Ballot| it.counts.running.into_iter().chain([it.wall]).any(|it| agree(it, time));
        ballots.iter().filter(shows).count() >= majority
    };
    if let Some(&time) = possible.iter().find(is_shown_by_most) {
        let near = Vec::from_iter(possible.iter().copied().filter(|&it| agree(it, time)));
        return Bounds::around(&near);
    }
    // So that a wall clock which is far behind does not hold the time still.
    let mut passed = Vec::from_iter(ballots.iter().map(|it| it.wall.max(it.counts.passed)));
    passed.sort();
    Bounds { earliest: passed[passed.len() - majority].min(bounds.latest), ..bounds }
}

fn agree(one: WallTime, other: WallTime) -> bool {
    one.max(other) - one.min(other) <= DISAGREEMENT_MAX
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRUE: WallTime = WallTime(1_000_000);
    /// In milliseconds: far off, and a chain of errors of which each agrees with the next.
    const ERRORS: [i64; 7] = [0, -900, 900, -1800, 1800, -100_000, 100_000];

    impl Ballot {
        fn is_right(&self) -> bool {
            self.wall == TRUE && self.counts.running.is_none_or(|it| it == TRUE)
        }
    }

    /// Gives `check` the voters, ballots and outcome of each poll of up to seven nodes in which fewer
    /// than half are wrong, and fewer than half silent.
    fn for_each_poll(check: impl Fn(usize, &[Ballot], Bounds)) {
        let times = ERRORS.map(|error| WallTime(TRUE.0.saturating_add_signed(error)));
        let running = || times.into_iter().map(Some).chain([None]);
        let counts = |running: Option<_>| Counts { running, passed: running.unwrap_or_default() };
        let kinds = times
            .into_iter()
            .flat_map(|wall| running().map(move |it| Ballot { wall, counts: counts(it) }));
        let kinds = Vec::from_iter(kinds);
        for voters in 1..=7 {
            let (majority, mut open) = (voters / 2 + 1, vec![(Vec::<Ballot>::new(), 0)]);
            while let Some((ballots, first_kind)) = open.pop() {
                let wrong = ballots.iter().filter(|it| !it.is_right()).count();
                if wrong * 2 >= voters || ballots.len() > voters {
                    continue;
                }
                if ballots.len() >= majority {
                    check(voters, &ballots, count(&ballots, voters));
                }
                let longer = |kind| ([&ballots[..], &kinds[kind..=kind]].concat(), kind);
                open.extend((first_kind..kinds.len()).map(longer));
            }
        }
    }

    #[test]
    fn no_minority_puts_the_true_time_out_of_bounds() {
        for_each_poll(|_, ballots, polled| {
            assert!(
                (polled.earliest..=polled.latest).contains(&TRUE),
                "{polled:?} from {ballots:?}"
            );
        });
    }

    #[test]
    fn the_time_is_exact_if_all_answer_or_all_wall_clocks_are_right() {
        for_each_poll(|voters, ballots, polled| {
            if ballots.len() == voters || ballots.iter().all(|it| it.wall == TRUE) {
                assert_eq!(polled, Bounds::around(&[TRUE]), "{ballots:?}");
            }
        });
    }

    #[test]
    fn nodes_that_knew_the_time_still_do_when_wall_clocks_step() {
        for_each_poll(|_, ballots, polled| {
            if ballots.iter().all(|it| it.counts.running == Some(TRUE)) {
                let is_near = agree(polled.earliest, TRUE) && agree(polled.latest, TRUE);
                assert!(is_near, "{polled:?} from {ballots:?}");
            }
        });
    }
}
