//! Finds a moment that holds all that has been written, and that can be restored for good.
//!
//! The moments around a split cannot be restored, nor those before a shard's first snapshot. So it
//! takes two goals in a row, with the same shards from before the first until after the second.

use std::collections::BTreeMap;
use std::time::Duration;

use stratum_cluster::backup::{BackupStatus, MARGIN};
use stratum_stack::WallTime;
use stratum_types::LogId;

use super::parts;

/// Clocks are a little apart, and the moments just after a split cannot be restored.
const CLOCK_ALLOWANCE: Duration = MARGIN.saturating_add(Duration::from_millis(100));
/// The second time may be of a round that was under way at the first look. The third is not.
const TIMES_SEEN_MIN: usize = 3;

#[derive(Default)]
pub(super) struct Waiting {
    shards: Vec<LogId>,
    goal: Option<WallTime>,
    has_met_a_goal: bool,
    /// The first few times up to which each shard was seen to be saved.
    seen: BTreeMap<LogId, Vec<Option<WallTime>>>,
}

impl Waiting {
    /// Takes the next status. Returns the moment, or what is still awaited.
    pub fn note(&mut self, status: &BackupStatus) -> Result<WallTime, String> {
        if !status.shards.keys().eq(&self.shards) {
            *self = Self { shards: status.shards.keys().copied().collect(), ..Self::default() };
        }
        for (&shard, &time) in &status.shards {
            let seen = self.seen.entry(shard).or_default();
            if seen.len() < TIMES_SEEN_MIN && seen.last() != Some(&time) {
                seen.push(time);
            }
        }
        // A shard's time may be ahead of any other clock. The first goal outlasts a whole round of
        // each, whose time is then past all that it had stamped.
        let latest = parts(status).filter_map(|(_, time)| time).max();
        let saved = if self.has_met_a_goal { latest } else { status.map };
        let now = saved.map_or(status.now, |saved| saved.max(status.now));
        let goal = *self.goal.get_or_insert(now + CLOCK_ALLOWANCE);
        // A split that begins later still takes a margin off the end of what was saved before it.
        let needed = if self.has_met_a_goal { goal + MARGIN } else { goal };
        if let Some((part, _)) = parts(status).find(|&(_, time)| time < Some(needed)) {
            return Err(format!("{part} is not saved yet"));
        }
        if self.has_met_a_goal {
            return Ok(goal);
        }
        if let Some((shard, _)) = self.seen.iter().find(|(_, it)| it.len() < TIMES_SEEN_MIN) {
            return Err(format!("{shard} is not saved yet"));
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
            BackupStatus { plan: None, map, shards: [(LogId(1), map)].into(), now }
        };
        let mut waiting = Waiting::default();
        let moment = (began..).step_by(200).find_map(|now| waiting.note(&status(now)).ok());
        assert!(moment > Some(WallTime(began)), "{moment:?}");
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
                BackupStatus { plan: None, map, shards, now: WallTime(now) }
            };
            let mut waiting = Waiting::default();
            let mut polls = (2000..20_000).step_by(200);
            let moment = polls.find_map(|now| waiting.note(&status(now)).ok()).unwrap().0;
            let (before, after) = (last_look(begins - 1), (begins..).find(is_look).unwrap());
            assert!(moment + margin <= before || after + margin <= moment, "{begins}, {moment}");
        }
    }
}
