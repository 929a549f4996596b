//! To which moments a backup can be restored.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use stratum_services::backup::legacy::Timeline;
use stratum_services::backup::{BackupError, Vault};
use stratum_stack::{TokenFloor, WallTime};
use stratum_types::LogId;

use super::datasets::Candidates;
use super::map_copies::{Epoch, MARGIN, MapCopy, MapHistory};
use super::promises;
use crate::backup::contents::{Restorable, Span};
use crate::backup::named::Found;
use crate::backup::saved_map::SavedMap;

const CLOCK_ERROR_MAX: Duration = Duration::from_secs(60);
/// A shard that has been on the map for longer, and has nothing in the archive, may have lost it.
const FIRST_SNAPSHOT_WAIT: Duration = Duration::from_secs(60);
const SHARDS_AT_ONCE: usize = 4;

pub(in crate::backup) struct Moments {
    vault: Vault,
    epochs: Vec<Epoch>,
    newest_map_loss: Option<BackupError>,
    shards: BTreeMap<LogId, Timeline>,
    promised: Vec<WallTime>,
}

impl Moments {
    pub async fn read(vault: &Vault) -> Result<Self, BackupError> {
        let vault = vault.clone();
        let MapHistory { epochs, loss: newest_map_loss } = MapCopy::history(&vault).await?;
        let ids =
            BTreeSet::from_iter(epochs.iter().flat_map(|it| it.last_map().shards.keys().copied()));
        let read = |id: LogId| {
            let vault = vault.clone();
            async move { Ok::<_, BackupError>((id, Timeline::read(&vault, id).await?)) }
        };
        let shards = stream::iter(ids).map(read).buffered(SHARDS_AT_ONCE).try_collect().await?;
        let promised = promises::list(&vault).await?;
        Ok(Self { vault, epochs, newest_map_loss, shards, promised })
    }

    /// The highest. The newest copy of the map may lack it, if the MetaStore has gone back.
    pub fn token_floor(&self) -> Option<TokenFloor> {
        let copies = self.epochs.iter().flat_map(|epoch| &epoch.copies);
        copies.filter_map(|copy| copy.map.token_floor).max()
    }

    pub fn find_instance(&self, name: &str) -> Option<Found> {
        self.epochs.iter().rev().enumerate().find_map(|(later, epoch)| {
            let (shard, _) = epoch.last_map().instance(name)?;
            Some(Found {
                id: shard.0,
                is_dropped: later > 0,
                lost_map: None,
                has_unseen_successor: false,
            })
        })
    }

    /// Keeps only the shard of the named instance, at the moments when there was one.
    pub fn keep_instance(&mut self, name: &str) {
        let mut own = BTreeSet::new();
        self.epochs.retain_mut(|epoch| {
            let Some((shard, _)) = epoch.last_map().instance(name) else { return false };
            epoch.copies.iter_mut().for_each(|copy| copy.map.shards.retain(|&id, _| id == shard));
            own.insert(shard);
            true
        });
        self.shards.retain(|id, _| own.contains(id));
    }

    pub fn is_empty(&self) -> bool {
        self.epochs.is_empty()
    }

    /// By `backup wait`.
    pub fn was_printed(&self, time: WallTime) -> bool {
        self.promised.contains(&time)
    }

    /// Unless it is lost.
    pub fn newest_map(&self) -> Option<&SavedMap> {
        self.epochs.last().filter(|_| self.newest_map_loss.is_none()).map(Epoch::last_map)
    }

    /// The moments for which the map and every shard in it are there, in order.
    pub fn windows(&self) -> Vec<Span> {
        let of_shards =
            BTreeMap::from_iter(self.shards.iter().map(|(id, it)| (id, joined(it.windows()))));
        let of_epoch = |epoch: &Epoch| {
            let shards = epoch.last_map().shards.keys();
            shards.fold(self.spans_of(epoch), |spans, id| common(&spans, &of_shards[id]))
        };
        joined(self.epochs.iter().flat_map(of_epoch).collect())
    }

    /// It leaves out when any of its shards had split, also by that shard's own clock. Or else the
    /// shard would refuse rows that the map has no other place for.
    fn spans_of(&self, epoch: &Epoch) -> Vec<Span> {
        let shards = &epoch.last_map().shards;
        shards.keys().fold(vec![epoch.span.clone()], |spans, id| {
            clear_of_splits(spans, &self.shards[id], |child| shards.contains_key(&child))
        })
    }

    /// The last moment that can be restored. It fails, and does not settle for an earlier one, if
    /// something that was shipped has gone.
    pub fn latest(&self) -> Result<WallTime, BackupError> {
        self.newest_map_loss.clone().map_or(Ok(()), Err)?;
        let latest = self.windows().pop().map(|window| *window.end());
        // A shard that only earlier maps have was lost, perhaps half-way through a shipment.
        let first = self.epochs.iter().rposition(|epoch| Some(*epoch.span.start()) <= latest);
        let maps = self.epochs[first.unwrap_or(0)..].iter().map(Epoch::last_map);
        let shards = BTreeSet::from_iter(maps.flat_map(|map| map.shards.keys()));
        for &id in shards {
            self.shards[&id].check_end()?;
            self.check_is_saved_or_new(id)?;
        }
        let none = || BackupError::Incomplete("a moment with the map and all of its shards".into());
        latest.ok_or_else(none)
    }

    /// A shard whose whole folder is lost looks like one that has yet to ship.
    fn check_is_saved_or_new(&self, shard: LogId) -> Result<(), BackupError> {
        let own = self.epochs.iter().filter(|it| it.last_map().shards.contains_key(&shard));
        let known = own.map(|it| it.span.clone()).reduce(|a, b| *a.start()..=*b.end());
        let is_old = |known: Span| {
            *known.start() + FIRST_SNAPSHOT_WAIT < *known.end()
                || self.promised.iter().any(|time| known.contains(time))
        };
        if self.shards[&shard].has_snapshot() || !known.is_some_and(is_old) {
            return Ok(());
        }
        Err(BackupError::Incomplete(format!("every snapshot of {shard}")))
    }

    /// Fails if `time` may have been read from a wall clock, and a shard's time was another then.
    pub fn check_unambiguous(&self, time: WallTime, now: WallTime) -> Result<(), BackupError> {
        if self.was_printed(time) {
            return Ok(());
        }
        self.check_not_jumped_over(time, now)?;
        if let Some((shard, _)) = self.shards.iter().find(|(_, it)| it.is_in_doubt(time)) {
            return Err(BackupError::Refused(format!(
                "the wall clocks of {shard} disagreed about then, so it may have writes from after \
                 that moment. Give --shard-time to take it all the same; see \"A wrong wall clock\" \
                 in docs/runbook.md"
            )));
        }
        let leads = self.shards.iter().filter_map(|(id, it)| Some((it.lead_at(time)?, id)));
        let Some((lead, shard)) = leads.max() else { return Ok(()) };
        Err(BackupError::Refused(format!(
            "the time of {shard} was {lead:.1?} ahead of the wall clocks then, so its last writes \
             would be missing. Add that to a true time, and give --shard-time; see \"A wrong wall \
             clock\" in docs/runbook.md"
        )))
    }

    /// Fails if `time` is a true time, and a shard's clock has jumped over it into what is still
    /// the future. It would find the state from before the jump, which may be far older.
    fn check_not_jumped_over(&self, time: WallTime, now: WallTime) -> Result<(), BackupError> {
        let next = self.shards.values().filter_map(|timeline| timeline.next_reach(time)).max();
        match next.map(|next| next - now).filter(|&ahead| time <= now && ahead > CLOCK_ERROR_MAX) {
            None => Ok(()),
            Some(ahead) => Err(BackupError::Refused(format!(
                "a shard's clock jumped over that moment, to {} s ahead of this machine's; see \"A \
                 wrong wall clock\" in docs/runbook.md",
                ahead.as_secs()
            ))),
        }
    }

    pub async fn at(&self, time: WallTime) -> Result<Restorable, BackupError> {
        let epoch = self
            .epochs
            .iter()
            .find(|epoch| self.spans_of(epoch).iter().any(|span| span.contains(&time)))
            .ok_or_else(|| {
                BackupError::Refused("the map of shards and tables was not saved for then".into())
            })?;
        let (map, candidates) = (epoch.last_map(), Candidates::at(time, &epoch.copies));
        let ends = promises::ends(&self.vault, time).await?;
        let recipe = |id: LogId| promises::recipe(&self.shards[&id], time, ends.get(&id));
        let recipes = map.shards.keys().map(|&id| Ok((id, recipe(id)?)));
        let recipes = recipes.collect::<Result<_, BackupError>>()?;
        let token_floor = self.token_floor();
        // These count even if the newest copy is lost.
        let newest = self.epochs.last().map_or(map, Epoch::last_map);
        let (last_dataset_id, users, has_tls) =
            (newest.last_dataset_id, newest.users.clone(), newest.has_tls);
        let map = SavedMap { last_dataset_id, users, token_floor, has_tls, ..map.clone() };
        let plain = Restorable::new(time, self.vault.clone(), map, recipes);
        Ok(Restorable { candidates: Some(candidates), ..plain })
    }
}

/// What is left of `spans` without the moments at which the shard may have had an unknown child.
pub(super) fn clear_of_splits(
    spans: Vec<Span>,
    timeline: &Timeline,
    is_known: impl Fn(LogId) -> bool,
) -> Vec<Span> {
    let unknown = timeline.splits().filter(|&(child, ..)| !is_known(child));
    unknown.fold(spans, |spans, (_, after, until)| {
        // An entry is stamped a little before it is committed.
        let before = WallTime(0)..=WallTime(after.0.saturating_sub(MARGIN.as_millis() as u64));
        let since = until.map(|until| WallTime(until.0 + 1)..=WallTime(u64::MAX));
        common(&spans, &Vec::from_iter([before].into_iter().chain(since)))
    })
}

/// In order, and with those that overlap made one.
fn joined(mut spans: Vec<Span>) -> Vec<Span> {
    spans.retain(|span| !span.is_empty());
    spans.sort_by_key(|span| *span.start());
    spans.dedup_by(|later, earlier| {
        let overlaps = later.start() <= earlier.end();
        if overlaps {
            *earlier = *earlier.start()..=*earlier.end().max(later.end());
        }
        overlaps
    });
    spans
}

fn common(these: &[Span], those: &[Span]) -> Vec<Span> {
    let pairs = these.iter().flat_map(|this| those.iter().map(move |that| (this, that)));
    joined(pairs.map(|(a, b)| *a.start().max(b.start())..=*a.end().min(b.end())).collect())
}
