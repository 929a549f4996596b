//! The two questions that a supervisor asks of a node: may the next one be stopped, and may this one have clients?

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join_all;
use stratum_log::LogletProvider;
use stratum_types::{LogId, NodeId};

use crate::Node;

const CATCH_UP_WAIT: Duration = Duration::from_millis(700);

impl Node {
    /// Whether it is caught up and serving, and its disk durably holds all that others count on. Says what
    /// stands in the way, if anything does.
    pub async fn health(&self) -> Result<(), String> {
        self.check_is_staying()?;
        if let Some(loss) = self.loglets().losses().borrow().values().next() {
            return Err(loss.to_string());
        }
        if let Some(failure) = self.disk_failure() {
            return Err(failure);
        }
        self.check_meta_store()?;
        self.check_map()?;
        self.unprotected().map_or(Ok(()), Err)?;
        try_join_all(self.open_shards().into_iter().map(|(shard, replicas)| async move {
            let checked = self.shard_health(shard, replicas.contains(&self.id())).await;
            checked.map_err(|why| format!("{shard}: {why}"))
        }))
        .await
        .map(drop)
    }

    /// Whether it may be given clients. One shard's trouble does not count, since all of its nodes may share that.
    pub fn check_takes_clients(&self) -> Result<(), String> {
        self.check_is_staying()?;
        self.check_map()?;
        let mut trouble = None;
        for shard in self.open_shards().into_keys() {
            let unopened = || Some("its log is being opened".into());
            match self.hosted_shard(shard).map_or_else(unopened, |it| it.readiness().outage()) {
                None => return Ok(()),
                Some(why) => _ = trouble.get_or_insert(format!("{shard}: {why}")),
            }
        }
        // With no shard, only the MetaStore shows whether it is cut off.
        trouble.map_or_else(|| self.check_meta_store(), Err)
    }

    fn check_is_staying(&self) -> Result<(), String> {
        if self.is_leaving() { Err("it is stopping".into()) } else { Ok(()) }
    }

    fn check_meta_store(&self) -> Result<(), String> {
        let Some(awaited) = self.meta().status().awaiting else { return Ok(()) };
        let refusal = self.refusals_by_seeds().next().map(|why| format!("; {why}"));
        Err(format!("the MetaStore awaits {awaited}{}", refusal.unwrap_or_default()))
    }

    fn check_map(&self) -> Result<(), String> {
        self.check_seeds(&self.map())?;
        self.check_may_begin()?;
        self.map().check_is_whole()?;
        match self.map().shards.is_empty() {
            true => Err("it has not yet heard of any shard".into()),
            false => Ok(()),
        }
    }

    /// Those here that clients may need, each with its replicas.
    fn open_shards(&self) -> BTreeMap<LogId, Vec<NodeId>> {
        let plays =
            |shard| self.replica(shard).is_some_and(|it| it.status().borrow().view().is_ok());
        let mut shards = self.wanted_shards();
        shards.retain(|shard, _| self.map().shards.get(shard).is_some_and(|it| it.stage.is_open()));
        shards.retain(|&shard, _| plays(shard) || !self.map().awaits_fork(shard));
        shards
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
