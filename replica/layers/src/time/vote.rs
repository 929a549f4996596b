//! What the clocks of a majority of a shard's nodes say of the time. It does no I/O.
//!
//! Fewer than half of the nodes are assumed to have a wrong clock of either kind, and any may be
//! silent. So each majority has a node whose clocks are both right.

use std::time::Duration;

use stratum_host::WallTime;

/// Enough to outvote one wrong wall clock.
pub(super) const VOTERS_MIN: usize = 3;
/// Of two clocks that are further apart, one is wrong.
const DISAGREEMENT_MAX: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Polled {
    Sure(WallTime),
    /// Some are silent, and the others disagree.
    AtLeast(WallTime),
    /// The log may work, and nothing tells the time.
    Unknown,
    /// This node was paused, or most of the log's servers are silent. A stamp could grow old before
    /// it is committed.
    CutOff,
}

/// One node's clocks.
#[derive(Clone, Copy, Debug)]
pub(super) struct Ballot {
    pub wall: WallTime,
    /// The last time that it was sure of, counted on by its steady clock.
    pub running: Option<WallTime>,
}

/// It takes the `ballots` of most of the `voters`.
pub(super) fn count(ballots: &[Ballot], voters: usize) -> Polled {
    let majority = voters / 2 + 1;
    let mut walls = Vec::from_iter(ballots.iter().map(|it| it.wall));
    walls.sort();
    // The true time is among these: a majority has reached the first, and has not passed the last.
    let possible = &walls[walls.len() - majority..majority];
    let (reached, not_passed) = (possible[0], possible[possible.len() - 1]);
    // If all have answered, these two differ only beyond that assumption, and waiting would not help.
    if agree(reached, not_passed) || ballots.len() >= voters.max(VOTERS_MIN) {
        return Polled::Sure(reached);
    }
    let is_shown_by_most = |&&time: &&WallTime| {
        let shows =
            |it: &&Ballot| it.running.into_iter().chain([it.wall]).any(|it| agree(it, time));
        ballots.iter().filter(shows).count() >= majority
    };
    if let Some(&time) = possible.iter().find(is_shown_by_most) {
        return Polled::Sure(time);
    }
    let [one, other] = ballots else { return Polled::AtLeast(reached) };
    match (one.running, other.running) {
        (Some(_), Some(_)) => Polled::AtLeast(reached),
        // A machine may well start with a wrong wall clock. This alone trusts one steady clock.
        (Some(time), None) | (None, Some(time)) => Polled::Sure(time.clamp(reached, not_passed)),
        (None, None) => Polled::Unknown,
    }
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
            self.wall == TRUE && self.running.is_none_or(|it| it == TRUE)
        }
    }

    /// Gives `check` the voters, ballots and outcome of each poll of up to seven nodes in which fewer
    /// than half are wrong, and fewer than half silent.
    fn for_each_poll(check: impl Fn(usize, &[Ballot], Polled)) {
        let times = ERRORS.map(|error| WallTime(TRUE.0.saturating_add_signed(error)));
        let running = || times.into_iter().map(Some).chain([None]);
        let kinds = times
            .into_iter()
            .flat_map(|wall| running().map(move |running| Ballot { wall, running }));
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
    fn no_minority_moves_the_time_by_over_a_second_but_one_steady_clock_of_two_nodes() {
        for_each_poll(|_, ballots, polled| {
            let running = Vec::from_iter(ballots.iter().filter_map(|it| it.running));
            let is_excepted = ballots.len() == 2 && running.len() == 1 && running[0] != TRUE;
            let is_sound = match polled {
                Polled::Sure(time) => agree(time, TRUE) || is_excepted,
                Polled::AtLeast(time) => time <= TRUE,
                Polled::Unknown | Polled::CutOff => ballots.len() == 2 && running.is_empty(),
            };
            assert!(is_sound, "{polled:?} from {ballots:?}");
        });
    }

    #[test]
    fn the_time_is_exact_if_all_answer_or_all_wall_clocks_are_right() {
        for_each_poll(|voters, ballots, polled| {
            if ballots.len() == voters || ballots.iter().all(|it| it.wall == TRUE) {
                assert_eq!(polled, Polled::Sure(TRUE), "{ballots:?}");
            }
        });
    }

    #[test]
    fn nodes_that_knew_the_time_still_do_when_wall_clocks_step() {
        for_each_poll(|_, ballots, polled| {
            if ballots.iter().all(|it| it.running == Some(TRUE)) {
                assert!(matches!(polled, Polled::Sure(_)), "{polled:?} from {ballots:?}");
            }
        });
    }
}
