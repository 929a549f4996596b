//! A shard's time stays ahead for a while after its wall clocks were set back. A moment by those
//! clocks is then not the same moment by the stamps of its entries, and the backup notes by how much.

use std::time::Duration;

use stratum_stack::WallTime;
use stratum_types::LogId;

use super::Dates;
use crate::backup::{BackupError, Job, Vault};

/// Clocks that are this far apart still count as right.
const NEGLIGIBLE: Duration = Duration::from_secs(1);
/// The time layer gives up one part in so many while it is ahead.
const SLOWING: u32 = 16;

/// The shard's time was `time` when the wall clocks said `wall`. It speaks for moments `from` then on.
#[derive(Clone, Copy)]
struct Lead {
    time: WallTime,
    wall: WallTime,
    from: WallTime,
}

/// Oldest first.
#[derive(Clone, Default)]
pub(super) struct Leads(Vec<Lead>);

impl Leads {
    pub async fn list(vault: &Vault, shard: LogId) -> Result<Self, BackupError> {
        let names = vault.list::<3>(&format!("{shard}/leads")).await?.into_iter();
        let lead = |[time, wall, from]: [WallTime; 3]| Lead { time, wall, from };
        Ok(Self(names.map(|name| lead(name.map(WallTime))).collect()))
    }

    /// How far the shard was ahead when the wall clocks said `wall`, if it was.
    pub fn at(&self, wall: WallTime) -> Option<Duration> {
        Some(self.expected(wall)).filter(|&lead| lead > NEGLIGIBLE)
    }

    /// Notes the lead at `time`, unless the last note foretold it. It may have grown at any point
    /// since the shard's time was `last_round`.
    pub async fn note(
        &mut self,
        job: &Job,
        dates: &Dates,
        last_round: WallTime,
        time: WallTime,
    ) -> Result<(), BackupError> {
        let Some(lead) = (dates.lead)() else { return Ok(()) };
        let unshifted_by = |time: WallTime, lead: Duration| {
            WallTime(time.0.saturating_sub(lead.as_millis() as u64))
        };
        let unshifted = |time| unshifted_by(time, lead);
        let (wall, expected) = (unshifted(time), self.expected(unshifted(time)));
        if lead.abs_diff(expected) > NEGLIGIBLE {
            // The last round's time is a true one, unless it was ahead too.
            let last_round = if last_round <= wall {
                unshifted_by(last_round, expected)
            } else {
                unshifted(last_round.min(time))
            };
            let from = if lead > expected { last_round } else { wall };
            let name = Vault::name(&format!("{}/leads", job.shard), &[time.0, wall.0, from.0]);
            job.vault.put(&name, &()).await?;
            self.0.push(Lead { time, wall, from });
        }
        Ok(())
    }

    fn expected(&self, wall: WallTime) -> Duration {
        let last = self.0.iter().rfind(|it| it.from <= wall);
        last.map_or(Duration::ZERO, |it| {
            (it.time - it.wall).saturating_sub((wall - it.wall) / SLOWING)
        })
    }
}
