//! Attachments that every shard of a dataset must have applied before their command is sent.
//!
//! A fencing token is one: the shard that takes a new holder's write cannot refuse the old holder's
//! writes to other shards. A node remembers what it has sent round, so a holder's later writes cost
//! nothing more, and need only their own shard.

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use stratum_stack::{
    Answer, Database, DatasetId, DatasetWide, Failure, FailureKind, Handle, Priority,
};
use stratum_types::wire;

use crate::Served;
use crate::fan_out::{Covered, OnSlice};
use crate::job::Job;
use crate::propose::Write;

/// Enough for some tens of thousands of locks. What is forgotten is only sent round again.
const REMEMBERED_BYTES_MAX: u64 = 8 << 20;
/// What an entry of the cache takes, besides its attachment.
const ENTRY_BYTES: u64 = 128;

/// It ends with [`Directory::last_recovery`](crate::Directory::last_recovery).
type Key = (DatasetId, DatasetWide, u64);

/// The attachments that this node has seen every shard of a dataset apply.
pub(crate) struct Delivered(Cache<Key, (), ByBytes>);

#[derive(Clone)]
struct ByBytes;

impl Weighter<Key, ()> for ByBytes {
    fn weight(&self, key: &Key, (): &()) -> u64 {
        ENTRY_BYTES + wire::size(key) as u64
    }
}

impl Default for Delivered {
    fn default() -> Self {
        let entries = (REMEMBERED_BYTES_MAX / ENTRY_BYTES) as usize;
        Self(Cache::with_weighter(entries, REMEMBERED_BYTES_MAX, ByBytes))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Delivery {
    attachment: DatasetWide,
    /// That of its command, so that a shard which is short of room treats the two alike.
    priority: Priority,
}

impl<D: Database> Served<D> {
    /// A write whose attachments are refused may be a retry, so its shard is still asked for its first answer.
    pub(crate) async fn write_after_delivery(
        &self,
        mut write: Write<D>,
    ) -> Result<Answer<D>, Failure> {
        let explain = self.deliver_for(&mut write).await?;
        self.perform(D::SHARDING.place_of(&write.command), &write).await.map_err(explain)
    }

    /// Makes the write ready to be sent. The result explains the failure that it may then meet.
    pub(crate) async fn deliver_for(
        &self,
        write: &mut Write<D>,
    ) -> Result<impl FnOnce(Failure) -> Failure + use<D>, Failure> {
        let is_refusal =
            |it: &Failure| matches!(it.kind, FailureKind::DiskFull | FailureKind::Invalid);
        let refusal = match self.patiently(self.deliver_dataset_wide(write)).await {
            Ok(()) => None,
            Err(refusal) if is_refusal(&refusal) => {
                write.attachments.refuse();
                Some(refusal)
            }
            Err(failure) => return Err(failure),
        };
        Ok(move |why| refusal.filter(|_| is_refusal(&why)).unwrap_or(why))
    }

    /// Returns once every shard of the write's dataset has applied its dataset-wide attachments.
    /// Writes that wait for the same attachment share one round. Set a deadline.
    async fn deliver_dataset_wide(&self, write: &Write<D>) -> Result<(), Failure> {
        for key in self.undelivered(write) {
            let (id, attachment, _) = key.clone();
            let delivery = Delivery { attachment, priority: D::describe(&write.command).priority };
            let delivering =
                async { self.fan_out(&*self.find_by_id(id).await?, &delivery, |()| Ok(())).await };
            self.shared.delivered.0.get_or_insert_async(&key, delivering).await?;
        }
        Ok(())
    }

    /// Whether the write must go by [`write_after_delivery`](Self::write_after_delivery).
    pub(crate) fn awaits_delivery(&self, write: &Write<D>) -> bool {
        !self.undelivered(write).is_empty()
    }

    fn undelivered(&self, write: &Write<D>) -> Vec<Key> {
        let key = |it: &DatasetWide| {
            let dataset = D::SHARDING.place_of(&write.command)?.dataset;
            Some((dataset, it.clone(), self.shared.directory.last_recovery()))
        };
        let keys = write.attachments.dataset_wide().iter().filter_map(key);
        keys.filter(|key| self.shared.delivered.0.get(key).is_none()).collect()
    }
}

/// It may be done any number of times, so it does not count as a write.
impl<D: Database> Job<D> for OnSlice<Delivery> {
    const NAME: &'static str = "serving.dataset_wide";
    type Output = Covered<()>;

    async fn run(&self, served: &Served<D>, replica: &Handle<D>) -> Result<Covered<()>, Failure> {
        let (dataset, Delivery { attachment, priority }) = (self.slice.dataset, &self.job);
        let done =
            replica.apply_dataset_wide(dataset, attachment, *priority, served.client).await?;
        Ok(Covered { last_hash: self.part_within(done)?.last_hash, output: () })
    }
}
