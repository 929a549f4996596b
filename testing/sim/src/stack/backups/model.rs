//! What clients were told, and whether a restored cluster agrees with that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stratum_cluster::backup::Restorable;
use stratum_host::WallTime;

use super::PARTITIONS;
use crate::ms;
use crate::stack::history::CallId;

/// How far a right clock may be from the true time.
const CLOCK_ERROR: Duration = ms(100);
/// A label is no later than this after its instant.
const LABEL_DELAY_MAX_MS: u64 = 2000;

/// A point, or a moment from before the first.
#[derive(Clone, Copy, Debug)]
pub(super) struct Target {
    pub time: WallTime,
    pub point: Option<u64>,
}

impl From<&Restorable> for Target {
    fn from(chosen: &Restorable) -> Self {
        Self { time: chosen.time, point: chosen.point }
    }
}

/// All that was acknowledged before the first must be restored, and nothing that was sent after the second.
#[derive(Clone, Copy, Debug)]
struct Bounds {
    earliest: WallTime,
    latest: WallTime,
}

/// The writes that each partition has, and the tables.
#[derive(Clone, Debug, Default)]
pub(super) struct State {
    pub rows: [BTreeSet<CallId>; PARTITIONS],
    pub tables: BTreeSet<String>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Call {
    pub history: usize,
    pub sent: WallTime,
    pub acknowledged: Option<WallTime>,
}

impl Call {
    fn may_be_in(self, bounds: Bounds) -> bool {
        self.sent <= bounds.latest
    }

    fn must_be_in(self, bounds: Bounds) -> bool {
        self.acknowledged.is_some_and(|at| at < bounds.earliest)
    }
}

/// From one loss to the next. They overlap while the cluster gets over it.
pub(super) struct History {
    pub began: WallTime,
    pub ended: Option<WallTime>,
    /// What it began with.
    pub first: State,
}

#[derive(Default)]
pub(super) struct Model {
    pub histories: Vec<History>,
    /// A write's ID is its index, and gives its partition.
    pub writes: Vec<Call>,
    /// The creation and the drop of each.
    pub tables: BTreeMap<String, (Call, Option<Call>)>,
    /// The moments that `backup wait` could have printed.
    pub promised: Vec<WallTime>,
    /// Those of them that it printed before the next loss.
    pub saved: Vec<WallTime>,
    /// The latest loss began at this time.
    pub loss: WallTime,
    /// For each point that was printed, when that `backup wait` began.
    pub asked: BTreeMap<u64, WallTime>,
    /// Most clocks may be wrong, so a label says nothing.
    pub has_wrong_labels: bool,
    /// Some are, so a label may be far ahead.
    pub has_wrong_clocks: bool,
}

impl Model {
    /// A point goes by no clock. It must have all that was acknowledged before any call that it has was sent.
    fn bounds(&self, Target { time, point }: Target, state: &State) -> Bounds {
        let latest = if self.has_wrong_labels { WallTime(u64::MAX) } else { time + CLOCK_ERROR };
        let Some(point) = point else {
            return Bounds {
                earliest: WallTime(time.0 + 1 - CLOCK_ERROR.as_millis() as u64),
                latest,
            };
        };
        let writes = state.rows.iter().flatten().map(|&id| self.writes[id].sent);
        let tables = state.tables.iter().filter_map(|name| Some(self.tables.get(name)?.0.sent));
        let by_label = (!self.has_wrong_clocks).then(|| WallTime(time.0 - LABEL_DELAY_MAX_MS));
        let earliest =
            writes.chain(tables).chain(by_label).chain(self.asked.get(&point).copied()).max();
        Bounds { earliest: earliest.unwrap_or_default(), latest }
    }

    pub fn check(&self, target: Target, state: &State) -> Result<(), String> {
        let (moment, bounds) = (target.time, self.bounds(target, state));
        // Writes that were lost before they were shipped leave no trace, so a moment may be given as a
        // later history has it. Not so one that was known to be saved.
        let is_saved = self.saved.contains(&moment);
        let is_alive = |(_, it): &(usize, &History)| {
            (!is_saved || it.began <= bounds.latest)
                && it.ended.is_none_or(|at| moment <= at + CLOCK_ERROR)
        };
        let alive = Vec::from_iter(self.histories.iter().enumerate().filter(is_alive));
        // The cluster never came back.
        if self.histories.last().is_some_and(|it| it.ended.is_some_and(|at| moment >= at)) {
            return Ok(());
        }
        for (partition, rows) in state.rows.iter().enumerate() {
            let wrong = |&(number, history): &(usize, &History)| {
                let is_wrong = |&id: &CallId| {
                    let (call, is_first) =
                        (self.writes[id], history.first.rows[partition].contains(&id));
                    let is_own = call.history == number;
                    // One with no answer may have been on its way during a loss.
                    let may_land = is_own || call.acknowledged.is_none() && call.history < number;
                    match rows.contains(&id) {
                        true => !(call.may_be_in(bounds) && (is_first || may_land)),
                        false => (is_first || is_own) && call.must_be_in(bounds),
                    }
                };
                let ids = (partition..self.writes.len()).step_by(PARTITIONS);
                Vec::from_iter(
                    ids.filter(is_wrong).map(|id| (id, rows.contains(&id), self.writes[id])),
                )
            };
            let wrong = Vec::from_iter(alive.iter().map(wrong));
            if !wrong.iter().any(Vec::is_empty) {
                let wrong = Vec::from_iter(wrong.iter().map(|it| (it.len(), it[0])));
                return Err(format!(
                    "Exact: partition {partition} at {target:?}, {bounds:?}: {wrong:?}"
                ));
            }
        }
        let [(number, _)] = alive[..] else { return Ok(()) };
        if !is_saved && self.histories[number].ended.is_some() {
            return Ok(());
        }
        for (name, &(made, dropped)) in self.tables.iter().filter(|it| it.1.0.history == number) {
            let dropped = dropped.filter(|it| it.history == number);
            let is_wrong = match state.tables.contains(name) {
                true => !made.may_be_in(bounds) || dropped.is_some_and(|it| it.must_be_in(bounds)),
                false => made.must_be_in(bounds) && !dropped.is_some_and(|it| it.may_be_in(bounds)),
            };
            if is_wrong {
                return Err(format!(
                    "Tables: {name} at {target:?}, {bounds:?}: {made:?}, {dropped:?}"
                ));
            }
        }
        Ok(())
    }
}
