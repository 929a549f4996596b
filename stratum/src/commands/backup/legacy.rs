//! `backup wait` before format 8: finds a moment that holds all that has been written, and that can be
//! restored for good.
//!
//! The moments around a split cannot be restored, nor those before a shard's first snapshot. So it
//! takes two goals in a row, with the same shards from before the first until after the second.

use std::collections::BTreeMap;
use std::time::Duration;

use stratum_cluster::backup::{BackupStatus, MARGIN};
use stratum_stack::WallTime;
use stratum_types::LogId;

use super::parts;
use crate::admin_client::AdminClient;

/// Clocks are a little apart, and the moments just after a split cannot be restored.
const CLOCK_ALLOWANCE: Duration = MARGIN.saturating_add(Duration::from_millis(100));

#[derive(Default)]
pub(super) struct Waiting {
    shards: Vec<LogId>,
    goal: Option<WallTime>,
    has_met_a_goal: bool,
    rounds: BTreeMap<LogId, Rounds>,
}

/// What one shard's shipments show of its time when the wait began, which may be ahead of any other clock.
#[derive(Clone, Copy)]
enum Rounds {
    /// It is saved up to the same time as at the first look, and still was after so long.
    None(Option<WallTime>, Duration),
    /// That round may have been under way at the first look. The next begins after so long.
    One(Option<WallTime>, Duration),
    /// It had stamped nothing later than this.
    Two(WallTime),
}

impl Rounds {
    fn note(&mut self, saved: Option<WallTime>, waited: Duration) {
        *self = match *self {
            Self::None(last, _) if saved == last => Self::None(last, waited),
            Self::None(_, passed) => Self::One(saved, passed),
            Self::One(last, passed) if saved > last => {
                // A shard that is ahead runs a sixteenth slow.
                let passed = (passed / 16 * 15).as_millis() as u64;
                Self::Two(WallTime(saved.unwrap_or_default().0.saturating_sub(passed)))
            }
            Self::One(_, passed) => Self::One(saved, passed),
            Self::Two(stamped) => Self::Two(stamped),
        };
    }
}

impl Waiting {
    /// Like [`note`](Self::note). That each part is saved up to a moment does not say that all before it is
    /// still there, so this has a node check.
    pub fn find_moment(
        &mut self,
        admin: &AdminClient,
        status: &BackupStatus,
        waited: Duration,
    ) -> anyhow::Result<WallTime> {
        let moment = self.note(status, waited).map_err(anyhow::Error::msg)?;
        *self = Self::default();
        admin
            .post::<BackupStatus>(&format!("/v1/backup/status?restorable={}", moment.0), &())
            .map(|_| moment)
    }

    /// Takes the next status, which was asked for after `waited`. Returns the moment, or what is still awaited.
    fn note(&mut self, status: &BackupStatus, waited: Duration) -> Result<WallTime, String> {
        if !status.shards.keys().eq(&self.shards) {
            *self = Self { shards: status.shards.keys().copied().collect(), ..Self::default() };
        }
        for (&shard, &time) in &status.shards {
            self.rounds.entry(shard).or_insert(Rounds::None(time, waited)).note(time, waited);
        }
        let latest = parts(status).filter_map(|(_, time)| time).max();
        let saved = if self.has_met_a_goal { latest } else { status.map };
        let now = saved.map_or(status.now, |saved| saved.max(status.now));
        let mut goal = *self.goal.get_or_insert(now + CLOCK_ALLOWANCE);
        for (shard, rounds) in self.rounds.iter().filter(|_| self.has_met_a_goal) {
            let &Rounds::Two(stamped) = rounds else {
                return Err(format!("{shard} is not saved yet"));
            };
            goal = goal.max(stamped);
        }
        // A split that begins later still takes a margin off the end of what was saved before it.
        let needed = if self.has_met_a_goal { goal + MARGIN } else { goal };
        if let Some((part, _)) = parts(status).find(|&(_, time)| time < Some(needed)) {
            return Err(format!("{part} is not saved yet"));
        }
        if self.has_met_a_goal {
            return Ok(goal);
        }
        (self.goal, self.has_met_a_goal) = (None, true);
        Err("the shards have not stayed the same for long enough".into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_moment_is_not_before_the_first_look_when_the_answering_clock_is_behind() {
        let (began, behind) = (60_000, 30_000);
        let status = |now: u64| {
            let (map, now) = (Some(WallTime(now)), WallTime(now - behind));
            BackupStatus {
                plan: None,
                map,
                shards: [(LogId(1), map)].into(),
                now,
                takes_points: false,
            }
        };
        let mut waiting = Waiting::default();
        let moment =
            (began..).step_by(200).find_map(|now| waiting.note(&status(now), Duration::ZERO).ok());
        assert!(moment > Some(WallTime(began)), "{moment:?}");
    }

    /// The wait begins `phase` after a round. Returns how long it takes, and how far its moment is past
    /// the time that the second shard had then.
    fn wait_beside_a_shard(ahead: u64, phase: u64, round_takes: u64) -> (u64, i64) {
        let began = 100_000 + phase;
        let status = |now: u64| {
            let round = (now - round_takes) / 10_000 * 10_000;
            let [map, other] = [round, round + ahead].map(|it| Some(WallTime(it)));
            let shards = [(LogId(1), map), (LogId(2), other)].into();
            BackupStatus { plan: None, map, shards, now: WallTime(now), takes_points: false }
        };
        let mut waiting = Waiting::default();
        let mut note =
            |waited| waiting.note(&status(began + waited), Duration::from_millis(waited));
        let (waited, moment) =
            (0..).step_by(200).find_map(|it| Some((it, note(it).ok()?))).unwrap();
        (waited, moment.0 as i64 - (began + ahead) as i64)
    }

    #[test]
    fn it_takes_two_rounds_if_no_shard_is_ahead() {
        for phase in (200..8000).step_by(200) {
            assert!(wait_beside_a_shard(0, phase, 100).0 <= 20_200 - phase, "{phase}");
        }
    }

    #[test]
    fn the_moment_covers_a_shard_that_is_ahead_however_long_its_rounds_take() {
        for phase in (0..10_000).step_by(200) {
            for (ahead, round_takes) in [(3000, 100), (3000, 9000), (30_000, 100), (30_000, 9000)] {
                assert!(wait_beside_a_shard(ahead, phase, round_takes).1 >= 0, "{ahead}, {phase}");
            }
        }
    }

    #[test]
    fn the_moment_is_clear_of_a_split_whenever_that_comes() {
        let (look_every, margin) = (300, MARGIN.as_millis() as u64);
        for (begins, lasts) in (1000..7000).step_by(50).flat_map(|at| [(at, 20), (at, 900)]) {
            let is_look =
                |at: &u64| at.is_multiple_of(look_every) && !(begins..begins + lasts).contains(at);
            let last_look = |now: u64| (0..=now).rfind(is_look).unwrap();
            let status = |now: u64| {
                let shards = (1..=1 + u32::from(now >= begins)).map(LogId);
                let shards = shards.map(|id| (id, Some(WallTime(now)))).collect();
                let map = Some(WallTime(last_look(now)));
                BackupStatus { plan: None, map, shards, now: WallTime(now), takes_points: false }
            };
            let mut waiting = Waiting::default();
            let mut polls = (2000..20_000).step_by(200);
            let moment =
                polls.find_map(|now| waiting.note(&status(now), Duration::ZERO).ok()).unwrap().0;
            let (before, after) = (last_look(begins - 1), (begins..).find(is_look).unwrap());
            assert!(moment + margin <= before || after + margin <= moment, "{begins}, {moment}");
        }
    }
}
