//! Deletes the points that have expired, and then what only they needed. The taker does this.
//!
//! `testing/models/src/archive.rs` checks these rules.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stratum_layers::time::Bounds;
use stratum_services::backup::{BackupError, Schedule, Vault, delete_all, prune};
use stratum_stack::{Mark, WallTime};
use stratum_types::LogId;

use super::drop_notices::DropNotice;
use super::points::{Batch, Ends, Link};
use super::saved_map::SavedMap;
use super::{Backups, legacy, unless_lost};

const INTERVAL_MAX: Duration = Duration::from_secs(3600);
/// So that it is done though no node is the taker for long.
const FIRST_WAIT_MAX: Duration = Duration::from_secs(60);

impl Backups {
    pub(super) async fn keep_pruning(&self, vault: &Vault, schedule: Schedule) {
        let (host, interval) = (
            self.node.host(),
            (schedule.snapshot_every / 2)
                .min(schedule.keep / 4)
                .clamp(schedule.ship_every, INTERVAL_MAX),
        );
        let (mut erased, mut wait) = (BTreeSet::new(), interval.min(FIRST_WAIT_MAX));
        loop {
            self.until_taker(true).await;
            host.sleep(std::mem::replace(&mut wait, interval)).await;
            self.until_taker(true).await;
            let Ok(now) = self.node.poll_members_clocks().await else { continue };
            let Ok(live) = self.shards_with_rows().await else { continue };
            let spared = erased.iter().copied().chain(live).collect();
            let pruning = prune_archive(vault.clone(), schedule.keep, now, spared);
            match host.for_clients().run(pruning).await {
                Ok(more) => erased.extend(more),
                // A bucket may refuse deletes on purpose, and that harms no restore.
                Err(why) => {
                    self.count_failure();
                    tracing::warn!("the backup cannot delete what has expired: {why}");
                }
            }
        }
    }
}

/// Returns the dropped shards that it has deleted all of. It does not look at those that are `spared`.
async fn prune_archive(
    vault: Vault,
    keep: Duration,
    now: Bounds,
    spared: BTreeSet<LogId>,
) -> Result<Vec<LogId>, BackupError> {
    vault.check().await?;
    let batches = Batch::list(&vault).await?;
    let mut expired = count_expired(&batches, keep, now);
    if expired > 0 {
        expired = expired.min(last_whole(&vault, &batches).await?.unwrap_or(0));
    }
    let Some(oldest) = batches.get(expired) else { return Ok(Vec::new()) };
    if legacy::has_moments(&vault).await? {
        // A recovery may have gone back to moments, so they can be younger than a point.
        let is_young = |time: WallTime| now.earliest - time < keep && time - now.latest <= keep;
        if expired == 0 || legacy::last_moment(&vault).await?.is_some_and(is_young) {
            return Ok(Vec::new());
        }
        legacy::delete_moments(&vault).await?;
    }
    delete_all(&vault, batches[..expired].iter().map(|batch| batch.name()).collect()).await?;
    Link::delete_before(&vault, *oldest).await?;
    DropNotice::delete_before(&vault, oldest.from).await?;
    legacy::delete_aliases_before(&vault, oldest.first).await?;

    let points = oldest.read(&vault).await?;
    let mut marks = BTreeMap::<LogId, Mark>::new();
    for (&shard, cut) in points.iter().flat_map(|point| &point.cuts) {
        let mark = cut.map(|cut| cut.mark).unwrap_or_default();
        marks.entry(shard).and_modify(|least| *least = mark.min(*least)).or_insert(mark);
    }
    let outdated =
        SavedMap::list(&vault).await?.into_iter().filter(|&number| number < points[0].map);
    delete_all(&vault, outdated.map(SavedMap::name).collect()).await?;
    prune(&vault, marks).await?;
    let dropped = &SavedMap::read(&vault, points[0].map).await?.dropped_shards - &spared;
    erase_unless_revived(&vault, dropped).await
}

/// A recovery may undo a drop, so a shard goes only if no map that is left has it. Returns those that are gone.
async fn erase_unless_revived(
    vault: &Vault,
    dropped: BTreeSet<LogId>,
) -> Result<Vec<LogId>, BackupError> {
    let (mut gone, mut doomed) = (Vec::new(), BTreeSet::new());
    for shard in dropped {
        match vault.has_any_below(&shard.to_string()).await? {
            true => _ = doomed.insert(shard),
            false => gone.push(shard),
        }
    }
    for number in SavedMap::list(vault).await? {
        if doomed.is_empty() {
            break;
        }
        // One that is damaged restores nothing.
        if let Some(map) = unless_lost(SavedMap::read(vault, number).await)? {
            doomed.retain(|shard| !map.shards.contains_key(shard));
        }
    }
    for shard in doomed {
        vault.delete_below(&shard.to_string(), usize::MAX).await?;
        gone.push(shard);
    }
    Ok(gone)
}

/// A label that is still to come was given by a wrong clock. Its point goes with the next that has expired.
fn count_expired(batches: &[Batch], keep: Duration, now: Bounds) -> usize {
    let is_expired =
        |batch: &Batch| batch.until <= now.earliest && now.earliest - batch.until >= keep;
    let passed = batches.iter().take_while(|it| is_expired(it) || it.until - now.latest > keep);
    passed.enumerate().filter(|(_, it)| is_expired(it)).last().map_or(0, |(index, _)| index + 1)
}

/// The index of a batch that has a whole point, and as late a one as the shards' ends show.
async fn last_whole(vault: &Vault, batches: &[Batch]) -> Result<Option<usize>, BackupError> {
    let mut ends = Ends(BTreeMap::new());
    for (index, batch) in batches.iter().enumerate().rev().filter(|(_, it)| it.complete > 0) {
        for point in batch.read(vault).await?.into_iter().rev() {
            let unread =
                point.cuts.keys().copied().filter(|shard| !ends.0.contains_key(shard)).collect();
            ends.0.extend(Ends::read(vault, unread).await?.0);
            if ends.have(&point) {
                return point.check_listed(vault.clone()).await.map(|()| Some(index));
            }
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn expired(labels: &[u64], earliest: u64, latest: u64) -> usize {
        let batch = |&label: &u64| {
            let (from, until) = (WallTime(label), WallTime(label));
            Batch { first: 0, last: 0, from, until, gap: Duration::ZERO, complete: 1 }
        };
        let now = Bounds { earliest: WallTime(earliest), latest: WallTime(latest) };
        count_expired(&Vec::from_iter(labels.iter().map(batch)), Duration::from_millis(10), now)
    }

    #[test]
    fn points_expire_in_order_by_the_earliest_that_the_time_can_be() {
        assert_eq!(expired(&[100, 105, 110], 115, 900), 2);
        assert_eq!(expired(&[100, 105, 110], 5, 115), 0);
        // Clocks that were behind take no earlier point along.
        assert_eq!(expired(&[100, 5, 110], 109, 109), 0);
        // One that was far ahead holds none back, and goes no sooner than the next.
        assert_eq!(expired(&[100, 9000, 105, 110], 115, 115), 3);
        assert_eq!(expired(&[100, 9000, 110], 115, 115), 1);
    }
}
