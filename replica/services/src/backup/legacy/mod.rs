//! Backups of formats 1 to 7, which are restored to a moment by the times that entries bear.
//!
//! The writers (`rounds`, and the notes that it leaves) run only until a backup that an earlier release
//! began has its first whole restore point. The reader (`timeline`) stays for the archives that they left.
//!
//! ```text
//! s1/forks/CHILD-TIME            it gave rows to that shard, and had not yet at that time
//! s1/forks/CHILD-TIME-UNTIL      the same, but the shard has lost that split, and had it no later than this
//! s1/head                        the latest Reach, which moves on while the shard is idle too
//! s1/heads/NUMBER-UNTIL-TIME     the same, as of the last round in which it was idle
//! s1/doubts/FROM-UNTIL-POSITION  its clocks disagreed, so its time may have been behind
//! s1/leads/TIME-WALL-FROM        its time was ahead of the wall clocks, since they said FROM
//! ```

mod doubts;
mod forks;
mod heads;
mod leads;
mod rounds;
mod timeline;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use stratum_stack::{Failure, Feature, Format, Position, WallTime};
use stratum_types::LogId;

pub(super) use self::rounds::DatedRounds;
pub use self::timeline::Timeline;
pub use super::objects::Reach;
use super::objects::Shipment;
use super::{BackupError, Vault};

/// The time that an entry would be given now, once that is known.
pub type Clock = Arc<dyn Fn() -> BoxFuture<'static, Option<WallTime>> + Send + Sync>;

/// How far that time is ahead of the wall clocks, if they agree.
pub type Lead = Arc<dyn Fn() -> Option<Duration> + Send + Sync>;

/// The last few spells in which applied entries had no sure time, and the last entry of each.
pub type Doubts = Arc<
    dyn Fn() -> BoxFuture<'static, Result<Vec<(Range<WallTime>, Position)>, Failure>> + Send + Sync,
>;

/// A time that no entry before that position is later than.
pub type LatestBefore = Arc<dyn Fn(Position) -> WallTime + Send + Sync>;

/// What the writers need of the time layer.
#[derive(Clone)]
pub struct Dates {
    pub clock: Clock,
    pub lead: Lead,
    pub doubts: Doubts,
    pub latest_before: LatestBefore,
}

/// Only the head may show that the shard was idle since its last shipment. A shipment with no entries
/// goes on showing that.
async fn keep_head(
    vault: &Vault,
    shard: LogId,
    format: Format,
    head: Reach,
) -> Result<(), BackupError> {
    let name = Shipment { from: head.point(), reach: head }.name(shard);
    vault.put_in(format, &name, &Vec::<Bytes>::new()).await
}

/// An earlier release can then still restore the shard to a moment that it names, but not to the latest.
pub async fn close_head(vault: &Vault, shard: LogId) -> Result<(), BackupError> {
    let (Some(head), format) = (Reach::latest(vault, shard).await?, Feature::RestorePoints.since())
    else {
        return Ok(());
    };
    keep_head(vault, shard, format, head).await?;
    vault.put_in(format, &Reach::name(shard), &head).await
}

/// Deletes all of a shard's notes, once no moment is kept any more.
pub async fn delete_notes(vault: &Vault, shard: LogId) -> Result<(), BackupError> {
    for folder in ["forks", "heads", "doubts", "leads"] {
        vault.delete_below(&format!("{shard}/{folder}"), usize::MAX).await?;
    }
    vault.delete(&Reach::name(shard)).await
}
