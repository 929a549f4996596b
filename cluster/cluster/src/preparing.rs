//! Making a shard that no client may reach until it has been filled.
//!
//! Its record is first written as preparing. The maker then reads the map afresh, and either drops each
//! rival that is still preparing or gives way to it. Of two rivals, the later writer sees the earlier,
//! and a record that was dropped is never opened. So no two that are open share a name or a port.

use stratum_log::Chain;
use stratum_types::{LogId, Position};

use crate::admin::unavailable;
use crate::instances::conflict;
use crate::map::{Key, Map, ShardRecord, Stage};
use crate::{AdminError, Node, Purpose};

impl Node {
    /// Makes a shard whose log begins at `start`, and opens it once `fill` has succeeded.
    pub(crate) async fn make_prepared<F: Future<Output = Result<(), AdminError>>>(
        &self,
        purpose: &Purpose,
        start: Position,
        fill: impl FnOnce(LogId) -> F,
    ) -> Result<LogId, AdminError> {
        let shard = self.record_preparing(purpose, start).await?;
        let opening = async {
            self.displace_rivals(shard, purpose).await?;
            fill(shard).await?;
            self.end_preparing(shard, Stage::Open).await
        };
        let failure = tokio::select! {
            biased;
            () = self.until_map(|map| map.dropped_shards.contains(&shard)) => None,
            opened = opening => match opened {
                Ok(Stage::Open) => return Ok(shard),
                other => other.err(),
            },
        };
        match (self.end_preparing(shard, Stage::Dropped).await, failure) {
            (Ok(Stage::Open), _) => Ok(shard),
            (_, Some(why)) => Err(why),
            (_, None) => Err(AdminError::Invalid(format!(
                "{:?} was dropped meanwhile, or another command took its name or its port",
                name_of(purpose)
            ))),
        }
    }

    async fn record_preparing(
        &self,
        purpose: &Purpose,
        start: Position,
    ) -> Result<LogId, AdminError> {
        let unfit = self.nodes_unfit_for_new_shards().await;
        loop {
            let loglet = self.map().first_loglets(1, |node| unfit.contains(&node)).pop();
            let loglet = loglet.ok_or_else(|| unavailable("no node can take a shard"))?;
            let record = self.map().first_record(purpose.clone(), &loglet.servers);
            let record = ShardRecord { stage: Stage::Preparing, ..record };
            let shard = self.claim_log(Chain::starting_at(start, loglet, self.new_salt())).await?;
            // Whoever makes a table's shard may take a chain that has no record yet.
            let claim = |taken: Option<ShardRecord>| taken.is_none().then(|| record.clone());
            if self.update(Key::Shard(shard), claim).await.map_err(unavailable)? {
                return Ok(shard);
            }
        }
    }

    /// Among those that are preparing, the highest ID wins. So a repeat replaces what was cut short.
    async fn displace_rivals(&self, own: LogId, purpose: &Purpose) -> Result<(), AdminError> {
        self.refresh_map().await.map_err(unavailable)?;
        let rivals = rivals(&self.map(), purpose);
        for (shard, why) in rivals {
            if shard > own
                || shard < own && self.end_preparing(shard, Stage::Dropped).await?.is_open()
            {
                return Err(AdminError::Invalid(why));
            }
        }
        Ok(())
    }

    /// Moves a shard on to `stage` if it is still preparing. Returns the stage that it is in then.
    async fn end_preparing(&self, shard: LogId, stage: Stage) -> Result<Stage, AdminError> {
        let mut found = Stage::Dropped;
        let change = |record: Option<ShardRecord>| {
            let record = record?;
            found = record.stage;
            (found == Stage::Preparing).then_some(ShardRecord { stage, ..record })
        };
        let is_changed = self.update(Key::Shard(shard), change).await.map_err(unavailable)?;
        Ok(if is_changed { stage } else { found })
    }
}

/// The shards that cannot be open beside one with this purpose, each with the reason.
fn rivals(map: &Map, purpose: &Purpose) -> Vec<(LogId, String)> {
    if let Purpose::Instance(wanted) = purpose {
        let rivals = map.rivals_of(wanted).into_iter();
        return rivals.map(|(shard, rival, _)| (shard, conflict(wanted, &rival))).collect();
    }
    let alike = map.shards.iter().filter(|(_, record)| record.purpose == *purpose);
    alike
        .map(|(&shard, _)| (shard, format!("{shard} has the name {:?} already", name_of(purpose))))
        .collect()
}

fn name_of(purpose: &Purpose) -> &str {
    match purpose {
        Purpose::Instance(instance) => &instance.name,
        Purpose::Bare(name) => name,
        Purpose::Databases(_) => "the shard",
    }
}
