//! An operator's way on, when the members that the store awaits will never return.
//!
//! It takes the steps of a [refounding](crate::refounding), but needs only a majority of each set of
//! voters, empty or not. Their pledges keep the old store from committing anything more. The seed
//! begins a new history, so a member that does return sets its log aside. Its term, index and versions
//! leap past any that the lost disks reached.

use std::collections::BTreeMap;
use std::time::Duration;

use stratum_host::WallTime;
use stratum_log::Versioned;
use stratum_types::{Rebuilding, wire};

use super::{RecoverySurvey, SurvivingState};
use crate::AdminError;
use crate::raft::LogId;
use crate::refounding::{Attempt, Mode};
use crate::registers::Registers;
use crate::status::list;

/// More elections, entries or writes than the lost members can have had without the others.
pub const LEAP: u64 = 1_000_000_000;
const CALL_TIME_MAX: Duration = Duration::from_secs(30);

impl RecoverySurvey {
    /// Starts the store again with `values`, which are the [registers](Self::registers) that were
    /// found, amended as the caller sees fit. Whatever only the lost disks held is gone.
    ///
    /// Only `now` orders this among rebuildings that no running node has heard of.
    pub async fn rebuild(
        &self,
        values: BTreeMap<String, Versioned>,
        now: WallTime,
    ) -> Result<(), AdminError> {
        let refuse = |why: String| Err(AdminError::NotRebuilt(why));
        if let Some((one, other)) = self.strangers() {
            return refuse(format!(
                "{one} and {other} have the data folders of different clusters; stop the one that \
                 does not belong"
            ));
        }
        let Some(best) = self.best().filter(|_| self.outage().is_some()) else {
            return refuse("it has a leader, or no node that answers holds any of it".into());
        };
        let diverged = self.survey.diverged();
        if !diverged.is_empty() {
            return refuse(format!(
                "{} took part in another recovery than some other nodes did; empty the data folders \
                 of the nodes that the later one left out",
                list(diverged)
            ));
        }
        if let Err(awaited) = self.survey.check(Mode::Recover) {
            let absent = list(awaited.silent);
            return refuse(format!("most members must run; start more of {absent}, if only empty"));
        }
        if self.survey.is_alone_and_outgrown() {
            return refuse(
                "this data folder is from before the cluster grew; start the other nodes. Only if \
                 they are gone for good, reboot this machine, and the node will serve alone"
                    .into(),
            );
        }
        let (registers, leap) = self.leap(best, values, now);
        let term = self.survey.next_term().max(best.last_log.leader_id.term + leap);
        let rebuilding = async {
            let mut attempt =
                Attempt::pledge(&self.survey, Mode::Recover, term, CALL_TIME_MAX).await?;
            if attempt.best_log != best.last_log {
                return Err("its members' logs have changed meanwhile".into());
            }
            let (id, index) = (self.peers.host().random(), attempt.best_log.index + leap);
            attempt.history = attempt.history.followed_by(Rebuilding { id, index });
            attempt.install(wire::encode(&registers), leap).await
        };
        if let Err(why) = rebuilding.await {
            return refuse(format!("{why}; give the command again"));
        }
        self.peers.host().mark("meta.rebuilt");
        Ok(())
    }

    /// The rebuilt registers, and how far their counters have leapt.
    fn leap(
        &self,
        best: &SurvivingState,
        mut values: BTreeMap<String, Versioned>,
        now: WallTime,
    ) -> (Registers, u64) {
        let LogId { leader_id, index } = best.last_log;
        // These disks may have missed an earlier rebuilding. If a running node has heard of that, its
        // history, term or versions show how far it leapt. Those versions need not leap as far again.
        let top =
            |all: &BTreeMap<_, Versioned>| all.values().map(|it| it.version.0).fold(0, u64::max);
        let own = best.values();
        let missed = top(&values).saturating_sub(top(&own));
        for (key, Versioned { version, .. }) in &mut values {
            let least = own.get(key).map_or(0, |it| it.version.0);
            version.0 = version.0.saturating_sub(missed).max(least);
        }
        let missed = missed.max(self.term.saturating_sub(leader_id.term));
        let last_seed = self.survey.history.rebuildings().last().map_or(0, |it| it.index);
        let missed = missed.max(last_seed.saturating_sub(index));
        // If none has, only the clock can lead past it. No store takes an entry each microsecond.
        let leap = (missed + LEAP).max((now.0 * 1000).saturating_sub(index));
        let mut registers = best.registers.clone();
        registers.rebuild(values, leap);
        (registers, leap)
    }
}
