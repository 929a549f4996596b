//! The one answer to "can this replica serve?". Sensors give [`Symptoms`], and [`Readiness::of`] alone
//! judges them. It does no I/O.
//!
//! The answer is advice on where clients are best served. No promise rests on it: each read still has
//! its barrier, and each write its commit.

use std::time::Duration;

use stratum_types::Position;

/// Calls go to another replica if this one is further behind, since each would wait that long.
const CALLS_LAG_MAX: Duration = Duration::from_millis(500);
/// Reads are refused by a replica that takes two seconds to catch up.
const READS_LAG_MAX: Duration = Duration::from_secs(5);

/// The error says why not, in words for an operator.
pub type Ability = Result<(), String>;

/// What one node can do for one shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Readiness {
    /// Show what it has applied, which may be old.
    pub views: Ability,
    /// Take a connection that stays on this replica.
    pub new_clients: Ability,
    /// Do a call that could also be forwarded.
    pub calls: Ability,
    /// Answer linearizable reads.
    pub reads: Ability,
    pub writes: Ability,
    /// Hear most of the log's servers. If not, they are likely well, and would serve its clients.
    pub in_touch: Ability,
    /// Tell watchers of changes. To them a replica that cannot looks like a quiet one.
    pub watches: Ability,
    /// Be counted on for its copies of the log.
    pub durable: Ability,
    /// It still serves those who are here, and they should go elsewhere.
    pub is_leaving: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Symptoms {
    pub log: LogSymptoms,
    /// There is none on a mere log server, or for a bare log.
    pub replica: Option<ReplicaSymptoms>,
}

#[derive(Clone, Debug, Default)]
pub struct LogSymptoms {
    /// Why appends are refused.
    pub outage: Option<String>,
    /// Why the shard has made no progress for seconds, though it has work.
    pub stall: Option<String>,
    /// What this node's copies still wait for.
    pub backlog: Option<String>,
    pub committed: Position,
    pub trimmed: Position,
}

#[derive(Clone, Debug, Default)]
pub struct ReplicaSymptoms {
    /// Why it plays nothing.
    pub stopped: Option<String>,
    /// Why it may not serve what it plays.
    pub out_of_service: Option<String>,
    pub applied: Position,
    pub lag: Duration,
    pub leads: bool,
    /// Most of the log's servers have been silent for a moment.
    pub is_cut_off: bool,
    /// No barrier has passed for longer than a failover takes.
    pub is_stale: bool,
    pub is_leaving: bool,
}

impl Readiness {
    /// Where several things are wrong, a reason names the cause before its effects.
    pub fn of(Symptoms { log, replica }: Symptoms) -> Self {
        let unless = |problem: Option<String>| problem.map_or(Ok(()), Err);
        let [appends, progress, durable] = [log.outage, log.stall, log.backlog].map(unless);
        let Some(replica) = replica else {
            let none = || Err("it has no replica".to_owned());
            return Self {
                views: none(),
                new_clients: none(),
                calls: none(),
                reads: Ok(()),
                writes: all([&appends, &progress]),
                in_touch: Ok(()),
                watches: none(),
                durable,
                is_leaving: false,
            };
        };
        let unless_so = |is_so: bool, why: &str| unless(is_so.then(|| why.into()));
        let ReplicaSymptoms { applied, lag, leads, is_leaving, .. } = replica;
        let [plays, in_service] = [replica.stopped, replica.out_of_service].map(unless);
        // A replica that has just started finds this out only when it reads the log.
        let has_log =
            unless_so(applied < log.trimmed, "its replica is behind the log's trim point");
        let is_far_behind = is_far_behind(lag) && applied < log.committed;
        let keeps_up = unless_so(is_far_behind, "its replica is far behind");
        let is_prompt = unless_so(!is_prompt(lag, || leads), "its replica is behind");
        let in_touch = unless_so(replica.is_cut_off, "it hears too few of the log's servers");
        let is_fresh = unless_so(replica.is_stale, "its replica cannot learn the log's tail");
        let views = all([&plays, &in_service]);
        Self {
            new_clients: all([&views, &unless_so(is_leaving, "its replica is leaving")]),
            calls: all([&views, &is_prompt]),
            reads: all([&plays, &has_log, &keeps_up, &in_service, &in_touch, &is_fresh]),
            writes: all([&appends, &plays, &has_log, &progress, &in_service, &in_touch]),
            watches: all([&in_touch, &is_fresh]),
            views,
            in_touch,
            durable,
            is_leaving,
        }
    }

    /// Why this node cannot do its part in serving the shard, if it cannot.
    pub fn outage(&self) -> Option<String> {
        all([&self.writes, &self.reads]).err()
    }
}

/// The leader is never passed by: if it is behind, the shard is overloaded, and no other will help.
pub(crate) fn is_prompt(lag: Duration, leads: impl FnOnce() -> bool) -> bool {
    lag < CALLS_LAG_MAX || leads()
}

pub(crate) fn is_far_behind(lag: Duration) -> bool {
    lag >= READS_LAG_MAX
}

fn all<const N: usize>(conditions: [&Ability; N]) -> Ability {
    conditions.into_iter().find(|it| it.is_err()).map_or(Ok(()), Clone::clone)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The names of what a replica can no longer do, once `change` has befallen a sound one.
    fn lost(change: impl FnOnce(&mut LogSymptoms, &mut ReplicaSymptoms)) -> String {
        let (mut log, mut replica) = Default::default();
        change(&mut log, &mut replica);
        let it = Readiness::of(Symptoms { log, replica: Some(replica) });
        let all = [
            ("views", it.views),
            ("new_clients", it.new_clients),
            ("calls", it.calls),
            ("reads", it.reads),
            ("writes", it.writes),
            ("in_touch", it.in_touch),
            ("watches", it.watches),
            ("durable", it.durable),
        ];
        Vec::from_iter(all.iter().filter(|it| it.1.is_err()).map(|it| it.0)).join(" ")
    }

    #[test]
    fn each_symptom_costs_only_what_depends_on_it() {
        let why = || Some("why".to_owned());
        assert_eq!(lost(|_, _| {}), "");
        assert_eq!(lost(|log, _| log.outage = why()), "writes");
        assert_eq!(lost(|log, _| log.stall = why()), "writes");
        assert_eq!(lost(|log, _| log.backlog = why()), "durable");
        assert_eq!(lost(|log, _| log.trimmed = Position(1)), "reads writes");
        assert_eq!(lost(|_, it| it.stopped = why()), "views new_clients calls reads writes");
        assert_eq!(lost(|_, it| it.out_of_service = why()), "views new_clients calls reads writes");
        assert_eq!(lost(|_, it| it.is_cut_off = true), "reads writes in_touch watches");
        assert_eq!(lost(|_, it| it.is_stale = true), "reads watches");
        assert_eq!(lost(|_, it| it.is_leaving = true), "new_clients");
    }

    #[test]
    fn a_replica_that_lags_is_passed_by_unless_it_leads_and_is_down_only_while_it_has_entries_left()
    {
        let behind = |lag, leads, committed| {
            lost(|log, it| (log.committed, it.lag, it.leads) = (Position(committed), lag, leads))
        };
        assert_eq!(behind(CALLS_LAG_MAX, false, 1), "calls");
        assert_eq!(behind(CALLS_LAG_MAX, true, 1), "");
        assert_eq!(behind(READS_LAG_MAX, true, 1), "reads");
        assert_eq!(behind(READS_LAG_MAX, true, 0), "");
    }
}
