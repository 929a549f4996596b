//! What nodes, shards and the taker may do.

use super::Weakening::*;
use super::state::{CHILD, Cut, MAP, NODES, Phase, Stage, Stamp, State, Write};
use super::{Points, Step, Weakening};
use crate::require;

impl Points {
    fn is(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    pub(super) fn take(&self, state: &mut State, step: Step) -> Option<()> {
        let (logs, is_calm) = (self.bounds.scene.writes(), self.bounds.is_calm);
        let may_cut = |shard| {
            let is_last = state.phase == Phase::Struck && state.number == self.bounds.points;
            is_last && logs.contains(&shard) && state.cuts[shard].is_none()
        };
        match step {
            Step::Make { write, node } => {
                let is_made = |write: usize| state.writes[write].stage != Stage::Unmade;
                require(!is_made(write) && (write == 0 || is_made(write - 1)))?;
                require(logs[write] != CHILD || state.writes[0].stage == Stage::Committed)?;
                state.writes[write] =
                    Write { stage: Stage::Made, node, depends_on: state.committed() };
            }
            Step::Send { write, stamp } => {
                require(state.writes[write].stage == Stage::Made)?;
                state.writes[write].stage = Stage::Sent(stamp);
            }
            Step::Commit { write } => {
                let Stage::Sent(stamp) = state.writes[write].stage else { return None };
                state.writes[write] =
                    Write { stage: Stage::Committed, node: 0, ..state.writes[write] };
                state.logs[logs[write]].push((write, stamp));
            }
            Step::Open => {
                require(matches!(state.phase, Phase::Idle | Phase::Struck))?;
                require(state.number < self.bounds.points)?;
                (state.number, state.phase) = (state.number + 1, Phase::Open);
                state.promised = state.committed();
                (state.is_alert, state.has_reported, state.lows, state.cuts) = Default::default();
            }
            Step::Alert { node } => {
                require(is_calm && state.phase == Phase::Open)?;
                state.is_alert[node] = true;
            }
            Step::Report { node } => self.report(state, node)?,
            Step::RaiseLow { shard } => {
                require(state.phase == Phase::Open || self.is(LowAfterTheInstant))?;
                require(
                    state.cuts[shard].is_none() && state.lows[shard] < state.logs[shard].len(),
                )?;
                state.lows[shard] += 1;
            }
            Step::HoldReplies => {
                require(
                    state.phase == Phase::Open && (!is_calm || state.has_reported == [true; NODES]),
                )?;
                state.phase = Phase::Holding;
            }
            Step::ReadMap => {
                require(state.phase == Phase::Holding)?;
                state.phase = Phase::MapRead;
                state.cuts[MAP] = Some(Cut { position: state.logs[MAP].len(), is_behind: false });
            }
            Step::Strike => {
                require(state.phase == Phase::MapRead)?;
                state.phase = Phase::Struck;
            }
            Step::Cut { shard, high } => {
                let is_stale = self.is(HighWithoutBarrier) && high >= state.lows[shard];
                require(may_cut(shard) && (high == state.logs[shard].len() || is_stale))?;
                state.cuts[shard] = Some(self.cut(state, shard, high));
            }
            Step::GiveUpOn { shard } => {
                require(may_cut(shard) && !is_calm)?;
                state.cuts[shard] = Some(Cut { position: state.lows[shard], is_behind: true });
            }
        }
        Some(())
    }

    /// Once the node's unstamped entries are applied, so the low positions are past those.
    fn report(&self, state: &mut State, node: usize) -> Option<()> {
        let before = Stamp::Before(state.number);
        let is_awaited = |it: &Write| {
            it.node == node && matches!(it.stage, Stage::Sent(stamp) if stamp != before)
        };
        require(state.phase == Phase::Open && state.is_alert[node])?;
        require(self.is(ReportsAtOnce) || !state.writes.iter().any(is_awaited))?;
        state.has_reported[node] = true;
        for (low, log) in state.lows.iter_mut().zip(&state.logs) {
            let last = log.iter().rposition(|&(_, stamp)| stamp != before);
            *low = last.map_or(0, |at| at + 1).max(*low);
        }
        Some(())
    }

    /// Those that an entry may get, once it has been made.
    pub(super) fn stamps(&self, state: &State, write: usize) -> Vec<Stamp> {
        let (is_calm, number) = (self.bounds.is_calm, state.number);
        if self.bounds.scene.writes()[write] == MAP
            || is_calm && !state.is_alert[state.writes[write].node]
        {
            return vec![Stamp::None];
        }
        let mut stamps = match state.phase {
            Phase::Open => vec![Stamp::Before(number)],
            Phase::Holding | Phase::MapRead if self.is(NotYetWhileMapIsRead) => {
                vec![Stamp::Before(number)]
            }
            Phase::Holding if self.is(StruckBeforeMapIsRead) => vec![Stamp::After(number)],
            Phase::Struck => vec![Stamp::After(number)],
            _ => Vec::new(),
        };
        if !is_calm {
            stamps.extend((1..number).map(Stamp::After).chain([Stamp::None]));
            stamps.extend(
                (self.is(AnswerServesLaterEntries) && number > 0).then_some(Stamp::Before(number)),
            );
        }
        stamps
    }

    fn cut(&self, state: &State, shard: usize, high: usize) -> Cut {
        let (low, log) = (state.lows[shard], &state.logs[shard]);
        let is_this = |point| point == state.number || self.is(StampNamesNoPoint);
        let is_before =
            |it: &(usize, Stamp)| matches!(it.1, Stamp::Before(point) if is_this(point));
        let exactly = |position| Cut { position, is_behind: false };
        match (self.weakening, log[low..high].iter().rposition(is_before)) {
            (Some(CutAtLow), _) => return exactly(low),
            (Some(CutAtHigh), _) => return exactly(high),
            (Some(CutAtLastBefore), Some(at)) => return exactly(low + at + 1),
            _ => {}
        }
        for (position, entry) in log.iter().enumerate().take(high).skip(low) {
            match entry.1 {
                _ if is_before(entry) => {}
                Stamp::After(point) if is_this(point) => return exactly(position),
                _ if self.is(UnstampedCountsAsBefore) => {}
                _ => return Cut { position, is_behind: !self.is(UnstampedCountsAsAfter) },
            }
        }
        exactly(high)
    }
}
