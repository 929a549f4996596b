//! Whether this node is caught up and serving, and its disk durably holds all that others count on.

use std::time::Duration;

use futures::future::try_join_all;
use stratum_log::LogletProvider;
use stratum_types::LogId;

use crate::Node;

const CATCH_UP_WAIT: Duration = Duration::from_millis(700);

impl Node {
    /// Says what stands in the way, if anything does.
    pub async fn health(&self) -> Result<(), String> {
        if self.is_leaving() {
            return Err("it is stopping".into());
        }
        if let Some(loss) = self.loglets().losses().borrow().values().next() {
            return Err(loss.to_string());
        }
        if let Some(failure) = self.disk_failure() {
            return Err(failure);
        }
        if let Some(awaited) = self.meta().status().awaiting {
            let refusal = self.refusals_by_seeds().next().map(|why| format!("; {why}"));
            return Err(format!("the MetaStore awaits {awaited}{}", refusal.unwrap_or_default()));
        }
        self.check_seeds(&self.map())?;
        self.check_may_begin()?;
        self.map().check_is_whole()?;
        self.unprotected().map_or(Ok(()), Err)?;
        if self.map().shards.is_empty() {
            return Err("it has not yet heard of any shard".into());
        }
        let mut shards = self.wanted_shards();
        shards.retain(|shard, _| self.map().shards.get(shard).is_some_and(|it| it.stage.is_open()));
        try_join_all(shards.into_iter().map(|(shard, replicas)| async move {
            let checked = self.shard_health(shard, replicas.contains(&self.id())).await;
            checked.map_err(|why| format!("{shard}: {why}"))
        }))
        .await
        .map(drop)
    }

    async fn shard_health(&self, shard: LogId, is_replica: bool) -> Result<(), String> {
        let hosted = self.hosted_shard(shard).ok_or("its log is being opened")?;
        // A former server answers for its copies, and not for a log that others serve.
        if !is_replica && !hosted.log.chain().home().config.servers.contains(&self.id()) {
            return self.loglets().backlog(shard).map_or(Ok(()), Err);
        }
        hosted.readiness().outage().map_or(Ok(()), Err)?;
        self.check_shard(shard, is_replica).await?;
        if is_replica && !self.has_flushed(shard, hosted.log.trimmed()).await {
            return Err("its store has not yet flushed what the log has trimmed".into());
        }
        Ok(())
    }

    pub(super) async fn check_shard(&self, shard: LogId, is_replica: bool) -> Result<(), String> {
        let hosted = self.hosted_shard(shard).ok_or("its log is being opened")?;
        hosted.readiness().durable?;
        if is_replica {
            let replica = hosted.replica?.ok_or("its store is being opened")?;
            replica.confirm_reads(CATCH_UP_WAIT).await?;
        }
        Ok(())
    }
}
