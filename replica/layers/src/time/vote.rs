//! What the clocks of a majority of a shard's nodes say of the time. It does no I/O.
//!
//! Fewer than half of the nodes are assumed to have a wrong wall clock, and any may be
//! silent. So each majority has a right one.

use std::time::Duration;

use stratum_host::WallTime;
use stratum_types::NodeId;

/// Enough to outvote one wrong wall clock.
pub(super) const VOTERS_MIN: usize = 3;
/// Of two clocks that are further apart, one is wrong.
pub(super) const DISAGREEMENT_MAX: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(super) enum Polled {
    /// What the wall clocks of most of the `voters` showed, each at some moment of the poll.
    Known { walls: Vec<(NodeId, WallTime)>, voters: usize },
    /// Nothing tells the time, and the log names no servers. A cluster's always names some.
    Unknown,
    /// This node was paused, or most of the voters are silent. A stamp could grow old before
    /// it is committed.
    CutOff,
}

/// The true time had reached the first when the poll ended, and had not passed the second when it began.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    pub earliest: WallTime,
    pub latest: WallTime,
}

impl Bounds {
    pub fn is_sure(self) -> bool {
        self.latest - self.earliest <= DISAGREEMENT_MAX
    }
}

/// It takes the wall clocks of most of the `voters`.
pub fn count(walls: impl IntoIterator<Item = WallTime>, voters: usize) -> Bounds {
    let mut walls = Vec::from_iter(walls);
    walls.sort();
    let majority = voters / 2 + 1;
    // A majority has reached the first, and a majority has not passed the second.
    let bounds = Bounds { earliest: walls[walls.len() - majority], latest: walls[majority - 1] };
    // If all have answered, they differ only beyond that assumption, and nothing would ever narrow them.
    if !bounds.is_sure() && walls.len() >= voters.max(VOTERS_MIN) {
        return Bounds { latest: bounds.earliest, ..bounds };
    }
    bounds
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRUE: WallTime = WallTime(1_000_000);
    /// In milliseconds: far off, and a chain of errors of which each agrees with the next.
    const ERRORS: [i64; 7] = [-100_000, -1800, -900, 0, 900, 1800, 100_000];

    /// Gives `check` the voters, clocks and outcome of each poll of up to seven nodes in which fewer
    /// than half are wrong, and fewer than half silent.
    fn for_each_poll(check: impl Fn(usize, &[WallTime], Bounds)) {
        let kinds = ERRORS.map(|error| WallTime(TRUE.0.saturating_add_signed(error)));
        for voters in 1..=7 {
            let (majority, mut open) = (voters / 2 + 1, vec![(Vec::new(), 0)]);
            while let Some((walls, first_kind)) = open.pop() {
                let wrong = walls.iter().filter(|&&it| it != TRUE).count();
                if wrong * 2 >= voters || walls.len() > voters {
                    continue;
                }
                if walls.len() >= majority {
                    check(voters, &walls, count(walls.clone(), voters));
                }
                let longer = |kind| ([&walls[..], &kinds[kind..=kind]].concat(), kind);
                open.extend((first_kind..kinds.len()).map(longer));
            }
        }
    }

    #[test]
    fn no_minority_puts_the_true_time_out_of_bounds() {
        for_each_poll(|_, walls, polled| {
            assert!((polled.earliest..=polled.latest).contains(&TRUE), "{polled:?} from {walls:?}");
        });
    }

    #[test]
    fn the_time_is_exact_if_all_answer_or_all_wall_clocks_are_right() {
        for_each_poll(|voters, walls, polled| {
            if walls.len() == voters || walls.iter().all(|&it| it == TRUE) {
                assert_eq!(polled, Bounds { earliest: TRUE, latest: TRUE }, "{walls:?}");
            }
        });
    }
}
