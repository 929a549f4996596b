//! Each database's calls over the last hour. It is only in memory, so a restart forgets a node's part.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_host::WallTime;
use stratum_serving::Collection;

use super::Tally;
use super::gather::{Gathered, Merge, NodeQuery};
use crate::Node;

pub const TRAFFIC_STEP: Duration = Duration::from_secs(10);
const STEP_MILLIS: u64 = TRAFFIC_STEP.as_millis() as u64;
const STEPS: u64 = 360;

/// By the number of each step since 1970, so that nodes' steps line up.
type Series = BTreeMap<u64, Tally>;

/// The calls of one [`TRAFFIC_STEP`].
pub struct TrafficPoint {
    pub from: WallTime,
    pub tally: Tally,
}

/// By database, with all of its instances.
#[derive(Default)]
pub(super) struct Hour(BTreeMap<String, Series>);

impl Hour {
    pub fn add(&mut self, now: WallTime, second: &BTreeMap<&Collection, Tally>) {
        let steps = finished_steps(now);
        for (Collection { database, .. }, tally) in second {
            let database = database.split_once('/').map_or(&**database, |(database, _)| database);
            let series = self.0.entry(database.into()).or_default();
            if !series.contains_key(&steps.end) {
                // The clock may also have been put back.
                series.retain(|step, _| steps.contains(step));
            }
            series.entry(steps.end).or_default().absorb(tally);
        }
    }
}

fn finished_steps(now: WallTime) -> Range<u64> {
    let current = now.0 / STEP_MILLIS;
    current.saturating_sub(STEPS)..current
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct AskTraffic {
    database: Option<String>,
}

impl NodeQuery for AskTraffic {
    const NAME: &'static str = "usage.traffic";
    type Answer = Series;

    async fn answer(&self, node: &Node) -> Series {
        let (mut sum, hour) = (Series::new(), node.usage().hour.lock());
        let is_wanted = |name: &String| self.database.as_ref().is_none_or(|it| it == name);
        hour.0.iter().filter(|(name, _)| is_wanted(name)).for_each(|(_, it)| sum.absorb(it));
        sum
    }
}

impl Node {
    /// The whole cluster's calls to one database or to all, from the first step that had any.
    pub async fn traffic(&self, database: Option<String>) -> Gathered<Vec<TrafficPoint>> {
        let steps = finished_steps(self.host().wall_time());
        let Gathered { sum, silent } = self.gather(&AskTraffic { database }).await;
        let points = steps.skip_while(|step| !sum.contains_key(step)).map(|step| TrafficPoint {
            from: WallTime(step * STEP_MILLIS),
            tally: sum.get(&step).cloned().unwrap_or_default(),
        });
        Gathered { sum: points.collect(), silent }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_one_hour_whatever_the_clock_does() {
        let staging = Collection { database: "kv/staging".into(), table: String::new() };
        let second = [(&staging, Tally { calls: 3, ..Tally::default() })].into();
        let mut hour = Hour::default();
        for seconds in (50_000..60_000).chain(0..10_000) {
            hour.add(WallTime(seconds * 1000), &second);
        }
        assert!(hour.0["kv"].keys().copied().eq(639..1000));
        assert!(hour.0["kv"].values().all(|step| step.calls == 30));
    }
}
