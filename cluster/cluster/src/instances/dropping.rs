//! Dropping an instance. One write to its shard's record decides that, and each node then deletes
//! what it holds of the shard, whenever it hears.
//!
//! For one that has had clients, that write only marks the shard as closing. A running backup then closes it
//! to writes and saves it, and a second write has it deleted. If the command is cut short, the MetaStore's
//! leader does the rest.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{OptionFuture, join};
use stratum_log::MetaStore;
use stratum_stack::Feature;
use stratum_types::LogId;

use super::{InstanceChange, InstanceStatus};
use crate::admin::unavailable;
use crate::map::{Key, Map, ShardRecord, Stage};
use crate::{AdminError, Instance, Node};

/// A store cannot be deleted until its last reader has let go.
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// Longer than a drop waits for the backup.
const TAKEOVER_PAUSE: Duration = Duration::from_secs(15);

impl Node {
    /// Drops a named instance for good, with every grant on it. If `shard` is given, a namesake that
    /// has since been made on another is left alone.
    pub async fn drop_instance(
        &self,
        name: &str,
        shard: Option<LogId>,
    ) -> Result<InstanceChange, AdminError> {
        if name == Instance::DEFAULT {
            return Err(AdminError::Invalid("a default instance cannot be dropped".into()));
        }
        if Instance::check_name(name).is_ok() {
            self.supersede_makers_of(name).await?;
        }
        self.refresh_whole_map().await?;
        let unknown = || {
            let why = format!("there is no instance {name:?}; see `stratum instance list`");
            AdminError::NotFound(why)
        };
        let mut namesakes = self.instances(|it| it.name == name).into_iter();
        let Some(instance) = namesakes.find(|it| shard.is_none_or(|id| id == it.shard)) else {
            return self.confirm_last_drop(name).await.unwrap_or_else(|| Err(unknown()));
        };
        let shard = instance.shard;
        let close = |record: Option<ShardRecord>| {
            let record = record.ok_or_else(unknown)?;
            record.check_not_recovering(shard)?;
            Ok(ShardRecord { is_closing: true, ..record })
        };
        close(self.map().shards.get(&shard).cloned())?;
        let has_clients = self.map().shards.get(&shard).is_some_and(ShardRecord::holds_rows);
        if has_clients && self.format().has(Feature::InstancesCloseBeforeDrops) {
            self.amend(Key::Shard(shard), |_, record| close(record)).await?;
        }
        self.finish_drop(shard, &instance.qualified_name).await?;
        Ok(InstanceChange {
            instance,
            unconfirmed: self.confirm_stage(shard, Stage::Dropped).await,
        })
    }

    async fn finish_drop(&self, shard: LogId, qualified_name: &str) -> Result<(), AdminError> {
        self.save_before_drop(shard).await;
        // The grants go first, since nothing is left to repeat once the instance has gone. If it has gone
        // already, they may be a namesake's.
        if self.read_shard(shard).await.map_err(unavailable)?.is_some() {
            self.revoke_grants_on(qualified_name).await?;
        }
        let drop = |_: &Map, record: Option<ShardRecord>| {
            let record = record.ok_or_else(|| unavailable(format!("the map has lost {shard}")))?;
            record.check_not_recovering(shard)?;
            Ok(ShardRecord { stage: Stage::Dropped, ..record })
        };
        self.amend(Key::Shard(shard), drop).await
    }

    pub(crate) async fn keep_finishing_drops(&self) {
        let closing = |map: &Map| {
            let closing = map.instances().filter(|(shard, ..)| map.shards[shard].is_closing);
            Vec::from_iter(closing.map(|(shard, it, _)| (shard, it.qualified_name())))
        };
        loop {
            self.until_map(|map| !closing(map).is_empty()).await;
            let earlier = closing(&self.map());
            self.host().sleep(TAKEOVER_PAUSE).await;
            for drop in earlier {
                let (shard, name) = &drop;
                if self.meta().leader() == Some(self.id())
                    && self.refresh_whole_map().await.is_ok()
                    && closing(&self.map()).contains(&drop)
                    && let Err(why) = self.finish_drop(*shard, name).await
                {
                    tracing::warn!("the drop of {name} is unfinished: {why}");
                }
            }
        }
    }

    /// A drop that is given again says that the instance has gone only once every node has heard.
    async fn confirm_last_drop(&self, name: &str) -> Option<Result<InstanceChange, AdminError>> {
        let (shard, dropped) = self.map().dropped_instances().find(|(_, it)| it.name == name)?;
        let unconfirmed = self.confirm_stage(shard, Stage::Dropped).await;
        if unconfirmed.is_empty() {
            let why =
                format!("there is no instance {name:?} on {shard}: every node has dropped it");
            return Some(Err(AdminError::NotFound(why)));
        }
        let instance = InstanceStatus {
            gateways: Default::default(),
            qualified_name: dropped.qualified_name(),
            name: dropped.name,
            database: dropped.database,
            shard,
            is_open: false,
            replicas: Vec::new(),
            addresses: Default::default(),
        };
        Some(Ok(InstanceChange { instance, unconfirmed }))
    }

    pub(super) async fn revoke_grants_on(&self, on: &str) -> Result<(), AdminError> {
        for (client, grants) in self.grants().await? {
            if grants.iter().any(|grant| grant.on == on) {
                self.change_grants(&client, |grants| grants.retain(|it| it.on != on)).await?;
            }
        }
        Ok(())
    }

    pub(crate) async fn keep_erasing_dropped_shards(&self) {
        let (mut changes, mut erased) = (self.map_changes(), BTreeSet::new());
        loop {
            let due = self.own_map().map_or(BTreeSet::new(), |map| &map.dropped_shards - &erased);
            if due.is_empty() {
                let _ = changes.changed().await;
                continue;
            }
            // So that a recovery knows of the drop. A full disk must be freed all the same.
            let _ = self.save_map().await;
            if let Ok(stores) = self.list_stores().await {
                for shard in due {
                    if self.erase(shard, stores.contains(&shard)).await {
                        erased.insert(shard);
                    }
                }
            }
            self.host().sleep(RETRY_PAUSE).await;
        }
    }

    /// Returns whether nothing of the shard is left here.
    async fn erase(&self, shard: LogId, has_store: bool) -> bool {
        if self.hosted_shard(shard).is_some() {
            return false;
        }
        let stores = self.settings().stores.clone();
        let removing = has_store.then(|| self.host().unblock(move || stores.remove(shard)));
        let (removal, is_log_erased) =
            join(OptionFuture::from(removing), self.loglets().erase(shard)).await;
        match &removal {
            Some(Ok(())) => {
                tracing::info!("deleted this node's store of {shard}, which was dropped");
                self.host().mark("cluster.dropped_store_deleted");
            }
            Some(Err(why)) => tracing::warn!("cannot delete the store of {shard} yet: {why}"),
            None => {}
        }
        is_log_erased && removal.is_none_or(|it| it.is_ok())
    }
}
