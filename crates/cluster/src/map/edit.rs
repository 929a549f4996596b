//! Reading the map afresh, and changing it. Any node may, and any change may be tried again.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use stratum_log::{Chain, MetaError, MetaStore, Swap, Version};
use stratum_stack::{Dataset, DatasetId};
use stratum_types::LogId;

use super::placement::{first_loglet, place};
use super::{Key, Purpose, RECORDS, ShardRecord};
use crate::Node;

pub(crate) fn to_json(record: &impl Serialize) -> Bytes {
    serde_json::to_vec(record).expect("records have only string keys").into()
}

impl Node {
    /// Brings this node's records up to date with everything written before the call.
    pub(crate) async fn refresh_map(&self) -> Result<(), MetaError> {
        self.meta().catch_up(RECORDS).await?;
        self.absorb([]);
        Ok(())
    }

    /// Swaps in what `change` makes of a record, unless that is `None`. Returns whether it did.
    pub(crate) async fn update<R: Serialize + DeserializeOwned>(
        &self,
        key: Key<'_>,
        mut change: impl FnMut(Option<R>) -> Option<R>,
    ) -> Result<bool, MetaError> {
        let key = key.to_string();
        let mut register = self.meta().read(&key).await?;
        let mut is_written = false;
        while !is_written {
            let record =
                (register.version > Version::ZERO).then(|| serde_json::from_slice(&register.value));
            let record = record.transpose().map_err(|why| MetaError(format!("{key}: {why}")))?;
            // One that was removed is `null`.
            let Some(changed) = change(record.flatten()) else { break };
            (register, is_written) =
                match self.meta().swap(&key, register.version, to_json(&changed)).await? {
                    Swap::Done(register) => (register, true),
                    Swap::Lost(register) => (register, false),
                };
        }
        self.absorb([(key, register)]);
        Ok(is_written)
    }

    /// Finds the shard with this purpose, or makes it.
    ///
    /// Makers take the lowest ID that they have not seen, so each sees every earlier shard, and no
    /// purpose gets two. The chain comes first: one that is left without a record is the next
    /// maker's, unless it is a split's.
    pub async fn ensure_shard(&self, purpose: Purpose) -> Result<LogId, MetaError> {
        if self.map().find_shard(&purpose).is_none() {
            self.refresh_map().await?;
        }
        let mut claimed = Vec::new();
        loop {
            let (id, mut replicas) = {
                let map = self.map();
                if let Some(id) = map.find_shard(&purpose) {
                    return Ok(id);
                }
                let unseen = (1..)
                    .map(LogId)
                    .find(|id| !map.shards.contains_key(id) && !claimed.contains(id));
                let (id, nodes) = (
                    unseen.expect("IDs do not run out"),
                    Vec::from_iter(map.nodes.keys().copied()),
                );
                if nodes.is_empty() {
                    return Err(MetaError("no node has joined the cluster yet".into()));
                }
                (id, place(id, &nodes))
            };
            let chain = Chain::new(first_loglet(&replicas)).encode();
            let made = self.meta().swap(&Key::Chain(id).to_string(), Version::ZERO, chain).await?;
            if self.is_claimed(id, &made).await? {
                claimed.push(id);
                continue;
            }
            replicas.sort();
            let record =
                ShardRecord { purpose: purpose.clone(), replicas, lineage: Default::default() };
            self.update(Key::Shard(id), |taken| taken.is_none().then(|| record.clone())).await?;
        }
    }

    /// Returns false if there already is such a dataset.
    pub(crate) async fn create_dataset(
        &self,
        database: &str,
        name: &str,
        shard_count: u32,
    ) -> Result<bool, MetaError> {
        let mut shards = Vec::new();
        for index in 0..shard_count {
            shards.push(self.ensure_shard(Purpose::Databases(index)).await?);
        }
        let mut id = 0;
        self.update(Key::LastDatasetId, |last| {
            id = last.unwrap_or(0) + 1;
            Some(id)
        })
        .await?;
        let dataset = Dataset::spread(DatasetId(id), &shards);
        self.update(Key::Dataset { database, name }, |taken| {
            taken.is_none().then(|| dataset.clone())
        })
        .await
    }
}
