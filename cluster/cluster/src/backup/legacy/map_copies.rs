//! The map, as far as a restored cluster needs it, at each time that it changed.
//!
//! The leader of the home shard looks at it as often as logs are shipped. So each copy is known
//! to have held for a span of time, and between two copies lies a time of doubt. That can be
//! restored if the shards stayed the same, and every dataset that may have existed is known.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_access::users::Users;
use stratum_services::backup::legacy::Clock;
use stratum_services::backup::{Backup, BackupError, Schedule, Vault};
use stratum_stack::{Format, Replica, WallTime};

use super::clock_of;
use super::looks::Looks;
use crate::Purpose;
use crate::backup::Backups;
use crate::backup::saved_map::{Layout, SavedMap};
use crate::map::{Dropped, Key};

pub(super) const FOLDER: &str = "map";
/// Holds the newest copy's number, so that its loss shows.
pub(super) const HEAD: &str = "map-head";
/// So that clearing a dropped shard's objects does not hold up the next copy for long.
const DELETES_PER_LOOK: usize = 50;
/// How far shards' clocks may be from the one that timed a look.
pub const MARGIN: Duration = Duration::from_millis(500);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct MapCopy {
    /// It held from this time at the latest, and `until` that one at least.
    pub from: WallTime,
    pub until: WallTime,
    pub map: SavedMap,
}

/// Consecutive copies with the same shards, between which no dataset or shard came and went unseen.
pub(super) struct Epoch {
    /// The moments that may be restored from them.
    pub span: RangeInclusive<WallTime>,
    /// There is one at least.
    pub copies: Vec<MapCopy>,
}

pub(super) struct MapHistory {
    /// In order.
    pub epochs: Vec<Epoch>,
    /// What became of the newest copy, if it is not among them.
    pub loss: Option<BackupError>,
}

impl Epoch {
    pub fn last_map(&self) -> &SavedMap {
        &self.copies.last().expect("an epoch has a copy").map
    }

    fn goes_on_with(&self, next: &SavedMap) -> bool {
        let last = self.last_map();
        let counts = last.shards_dropped.zip(next.shards_dropped);
        next.shards == last.shards
            && counts.is_none_or(|(before, after)| before == after)
            && next.dropped.since(&last.dropped).is_some()
    }
}

impl MapCopy {
    pub async fn latest(vault: &Vault) -> Result<Option<Self>, BackupError> {
        match vault.list(FOLDER).await?.pop() {
            Some([number]) => Self::read(vault, number).await.map(Some),
            None => Ok(None),
        }
    }

    /// Whether some epoch has that moment. It reads no further back than that takes.
    pub async fn is_saved_for(vault: &Vault, time: WallTime) -> Result<bool, BackupError> {
        let numbers = vault.list(FOLDER).await?;
        let mut first = 0;
        for (index, &[number]) in numbers.iter().enumerate().rev() {
            let copy = unless_damaged(Self::read(vault, number).await)?;
            if copy.is_some_and(|copy| copy.from + MARGIN <= time) {
                first = index;
                break;
            }
        }
        let history = Self::history_of(vault, None, &numbers[first..]).await?;
        Ok(history.epochs.iter().any(|epoch| epoch.span.contains(&time)))
    }

    /// The first that is not damaged.
    async fn first_of(vault: &Vault, numbers: &[[u64; 1]]) -> Result<Option<Self>, BackupError> {
        for &[number] in numbers {
            if let Some(copy) = unless_damaged(Self::read(vault, number).await)? {
                return Ok(Some(copy));
            }
        }
        Ok(None)
    }

    /// A damaged copy costs only its own moments.
    pub async fn history(vault: &Vault) -> Result<MapHistory, BackupError> {
        let head = unless_damaged(vault.try_get::<u64>(HEAD).await)?.flatten();
        Self::history_of(vault, head, &vault.list(FOLDER).await?).await
    }

    async fn history_of(
        vault: &Vault,
        head: Option<u64>,
        numbers: &[[u64; 1]],
    ) -> Result<MapHistory, BackupError> {
        let (mut epochs, mut next) = (Vec::<Epoch>::new(), None);
        let looks = Looks::list(vault).await?;
        for &[number] in numbers {
            let copy = unless_damaged(Self::read(vault, number).await)?;
            let Some(mut copy) = copy else { continue };
            looks.extend(number, &mut copy);
            let follows = next.replace(number + 1) == Some(number);
            let mut from = copy.from;
            let earlier_end = epochs.iter().rev().nth(1).map(|it| *it.span.end() + MARGIN);
            if let Some(epoch) = epochs.last_mut() {
                let (start, end) = epoch.span.clone().into_inner();
                if follows && epoch.goes_on_with(&copy.map) {
                    // Clocks that were ahead may have begun it. A look that falls in the epoch before is
                    // rather by clocks that were behind.
                    let start =
                        if Some(from) > earlier_end { start.min(from + MARGIN) } else { start };
                    epoch.span = start..=end.max(copy.until);
                    epoch.copies.push(copy);
                    continue;
                }
                epoch.span = start..=WallTime(end.0.saturating_sub(MARGIN.as_millis() as u64));
                from = from + MARGIN;
            }
            epochs.push(Epoch { span: from..=copy.until, copies: vec![copy] });
        }
        let listed = numbers.last().map(|&[number]| number);
        let loss = head.max(listed).filter(|&newest| next <= Some(newest)).map(|newest| {
            let name = Vault::name(FOLDER, &[newest]);
            if listed == Some(newest) {
                BackupError::Damaged(name)
            } else {
                BackupError::Incomplete(name)
            }
        });
        Ok(MapHistory { epochs, loss })
    }

    /// In JSON, as in the MetaStore, so that records can gain fields.
    async fn read(vault: &Vault, number: u64) -> Result<Self, BackupError> {
        let name = Vault::name(FOLDER, &[number]);
        crate::map::from_json(vault.get::<String>(&name).await?.as_bytes()).map_err(|why| {
            BackupError::Refused(format!("cannot read {name} ({why}); use a newer release"))
        })
    }
}

impl Backups {
    pub(in crate::backup) async fn keep_copying_map(&self, vault: &Vault, schedule: Schedule) {
        let (mut complaint, mut own_number) = (None, None);
        loop {
            let home = self.node.find_shard(&Purpose::HOME).and_then(|it| self.node.replica(it));
            if let Some(home) = home.filter(|home| home.members().leader == self.node.id())
                && let Some((clock, service)) = clock_of(&home).zip(home.service::<Backup>())
            {
                let copied = self.copy_map(vault, schedule, &home, &clock, &mut own_number).await;
                service.set_held_up("map", copied != Ok(true));
                if let Err(why) = copied
                    && complaint.replace(why.clone()).as_ref() != Some(&why)
                {
                    tracing::warn!("the backup of the map is held up: {why}");
                }
            }
            self.node.host().sleep(schedule.ship_every).await;
        }
    }

    /// Returns whether the map could be copied just now.
    async fn copy_map(
        &self,
        vault: &Vault,
        schedule: Schedule,
        home: &Replica,
        clock: &Clock,
        own_number: &mut Option<u64>,
    ) -> Result<bool, BackupError> {
        vault.check().await?;
        let numbers = vault.list(FOLDER).await?;
        let latest = match numbers.last() {
            Some(&[number]) => Some((number, unless_damaged(MapCopy::read(vault, number).await)?)),
            None => None,
        };
        let (Some(before), Some(map), Some(after)) =
            (clock().await, self.look().await?, clock().await)
        else {
            return Ok(false);
        };
        // If it was paused meanwhile, the number that it has in mind may be a successor's by now.
        if home.members().leader != self.node.id() {
            return Ok(false);
        }
        let (first, last, from) = match latest {
            None => (0, 0, after),
            // A write of the last leader's may yet land, under its number or the next.
            Some((number, _)) if Some(number) != *own_number => (number + 1, number + 2, after),
            Some((number, Some(latest))) if latest.map == map && latest.from <= after + MARGIN => {
                (number, number, latest.from)
            }
            Some((number, _)) => (number + 1, number + 1, after),
        };
        let copy = MapCopy { from, until: before, map };
        let note = match numbers.last() == Some(&[last]) {
            true => Some(Looks::note(vault, last, &copy).await?),
            false => None,
        };
        let copy = serde_json::to_string(&copy).expect("keys are strings");
        for number in first..=last {
            vault.put(&Vault::name(FOLDER, &[number]), &copy).await?;
        }
        *own_number = Some(last);
        vault.put(HEAD, &last).await?;
        if let Some((note, &[oldest])) = note.zip(numbers.first()) {
            let _the_next_look_tries_again = Looks::delete_outdated(vault, note, oldest).await;
        }
        // A copy is needed for the moments up to the next, however long none could be made.
        if let [[oldest], _, ..] = numbers[..]
            && let Some(next) = MapCopy::first_of(vault, &numbers[1..]).await?
            && next.from + MARGIN + schedule.keep < before
        {
            // It harms no restore if this fails, and the shards' own deletes will tell of it.
            let _ = self.expire_copy(vault, oldest, &next.map).await;
        }
        Ok(true)
    }

    /// A dropped shard has no replica to delete its objects, so they go with the last copy that has it.
    async fn expire_copy(
        &self,
        vault: &Vault,
        number: u64,
        next: &SavedMap,
    ) -> Result<(), BackupError> {
        let copy = unless_damaged(MapCopy::read(vault, number).await)?;
        let mut shards = copy.map_or(Vec::new(), |it| it.map.shards.into_keys().collect());
        shards.retain(|it| {
            !next.shards.contains_key(it) && self.node.map().dropped_shards.contains(it)
        });
        for shard in shards {
            if !vault.delete_below(&shard.to_string(), DELETES_PER_LOOK).await? {
                return Ok(());
            }
        }
        vault.delete(&Vault::name(FOLDER, &[number])).await
    }

    /// The map as it is now, unless it is half-way through a change.
    async fn look(&self) -> Result<Option<SavedMap>, BackupError> {
        let unavailable = |why: stratum_log::MetaError| BackupError::Unavailable(why.to_string());
        self.node.refresh_map().await.map_err(unavailable)?;
        let layout = Layout::of(&self.node.map());
        let is_settled =
            |it: &Layout| it.shards.values().all(|shard| shard.lineage.split.is_none());
        let Some(layout) = layout.filter(is_settled) else { return Ok(None) };
        // These are read last, so that they cover every dataset that is or was above.
        let dropped = self.node.read_record::<Dropped>(Key::Dropped).await.map_err(unavailable)?;
        let mut map = layout.saved(&BTreeSet::new(), self.read_rights().await?);
        let shards_dropped = std::mem::take(&mut map.dropped_shards).len();
        map.shards_dropped = (self.node.format() >= Format::Sixth).then_some(shards_dropped);
        // The release that began this backup reads every copy, and refuses what format 8 added. Points have that.
        map.users.iter_mut().for_each(Users::forget_sealed);
        let (dropped, quotas) = (dropped.unwrap_or_default().without_floor(), Vec::new());
        Ok(Some(SavedMap { dropped, quotas, has_tls: false, ..map }))
    }
}

fn unless_damaged<T>(read: Result<T, BackupError>) -> Result<Option<T>, BackupError> {
    match read {
        Err(BackupError::Damaged(_)) => Ok(None),
        other => other.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use stratum_host::sim::Sim;
    use stratum_services::backup::{BackupId, MemoryArchive};

    use super::*;
    use crate::map::ClusterRecord;

    /// Takes each copy's number and span, in seconds. Says whether `backup wait` would print the
    /// 150th second, and whether a restore would find its map.
    fn promised_and_offered(copies: &'static [(u64, u64, u64)]) -> (bool, bool) {
        Sim::new(1).run(async move {
            let vault = Vault::new(Arc::<MemoryArchive>::default(), BackupId(7));
            for &(number, from, until) in copies {
                let (shards, datasets, dropped, grants, token_floor) = Default::default();
                let (cluster, last_dataset_id) =
                    (ClusterRecord { shards_per_dataset: 1, ..Default::default() }, 0);
                let map = SavedMap {
                    cluster,
                    shards,
                    datasets,
                    dropped,
                    last_dataset_id,
                    quotas: Vec::new(),
                    grants,
                    users: None,
                    shards_dropped: None,
                    dropped_shards: Default::default(),
                    has_tls: false,
                    token_floor,
                };
                let (from, until) = (WallTime(from * 1000), WallTime(until * 1000));
                let copy = serde_json::to_string(&MapCopy { from, until, map }).unwrap();
                vault.put(&Vault::name(FOLDER, &[number]), &copy).await.unwrap();
            }
            let (time, history) = (WallTime(150_000), MapCopy::history(&vault).await.unwrap());
            let is_offered = history.epochs.iter().any(|epoch| epoch.span.contains(&time));
            (MapCopy::is_saved_for(&vault, time).await.unwrap(), is_offered)
        })
    }

    #[test]
    fn a_backup_that_was_begun_by_clocks_that_were_ahead_promises_only_what_it_offers() {
        assert_eq!(promised_and_offered(&[(0, 10, 20), (1, 100, 200)]), (true, true));
        let (is_promised, is_offered) = promised_and_offered(&[(0, 3610, 3620), (1, 100, 200)]);
        assert_eq!(is_promised, is_offered);
    }

    /// The second copy is lost, so the third begins an epoch.
    #[test]
    fn an_epoch_that_was_begun_by_clocks_that_were_ahead_has_the_moments_after_their_correction() {
        let (_, is_offered) = promised_and_offered(&[(0, 10, 20), (2, 3630, 3640), (3, 100, 200)]);
        assert!(is_offered, "the true moment is refused");
    }

    #[test]
    fn a_look_by_clocks_that_were_behind_claims_no_moment_between_two_epochs() {
        let copies = &[(0, 10, 140), (2, 160, 170), (3, 100, 110), (4, 180, 190)];
        assert!(!promised_and_offered(copies).1);
    }
}
