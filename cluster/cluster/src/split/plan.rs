//! Deciding a split. Once the plan is in the parent's record, the split only goes forward.

use stratum_layers::split::Fork;
use stratum_log::{Chain, MetaError, MetaStore, REGISTER_BYTES_MAX, Swap, Version};
use stratum_stack::Slice;
use stratum_types::{LogId, Position};

use crate::admin::unavailable;
use crate::map::{Key, Map, ShardRecord, SplitPlan, to_json};
use crate::{AdminError, Node};

/// A child's log begins at a multiple of this, at least half of it past its parent's. That leaves
/// room for the gaps of several recoveries before the fork.
const GENERATION: u64 = 10_000_000_000_000;

/// A plan lists all of a shard's datasets in its record, at up to 90 bytes each, and one shard has
/// a part of every dataset.
pub(crate) const DATASETS_MAX: usize = 10_000;
/// The rest of a record that has a plan is far less than what this leaves.
const SLICES_BYTES_MAX: usize = REGISTER_BYTES_MAX - (32 << 10);

impl Node {
    pub(super) async fn plan_split(&self, shard: LogId) -> Result<SplitPlan, AdminError> {
        self.refresh_whole_map().await?;
        let chain = self.chain(shard).await?;
        let record = self.known_record(shard)?;
        if let Some(plan) = record.lineage.split {
            return Ok(plan);
        }
        // The ranges must be no older than the record, which may have just come by itself.
        self.refresh_own_map().await?;
        let slices = upper_halves(&self.map(), shard);
        check(shard, &record, &slices)?;
        let rooms = self.survey_rooms().await;
        rooms.check_split(shard, &record.replicas)?;

        let start = child_start(chain.live().start);
        let first = Chain::starting_at(start, record.child_loglet(&chain), self.new_salt());
        let start = first.live().starting_mark();
        let child = self.claim_log(first).await?;
        let plan = SplitPlan { parent: shard, fork: Fork::new(child, start, slices) };
        let mut planned = record.clone();
        planned.lineage.children.push(child);
        planned.lineage.split = Some(plan.clone());
        planned.lineage.last_split_at = Some(rooms.bulk_of(shard));
        // Every split changes the record, so if it is the same the ranges are too.
        let begin = |now: Option<ShardRecord>| (now? == record).then(|| planned.clone());
        if !self.update(Key::Shard(shard), begin).await.map_err(unavailable)? {
            return Err(unavailable(format!("{shard} was changed meanwhile; try again")));
        }
        tracing::info!("{shard} is to split, and {child} to have half of it");
        self.host().mark("split.planned");
        Ok(plan)
    }

    /// Whether the ID is not to be had, given the answer to a try at making its chain. Only a
    /// split's chain, or one that has been in use, has a trim point.
    pub(crate) async fn is_claimed(&self, id: LogId, made: &Swap) -> Result<bool, MetaError> {
        let (Swap::Done(register) | Swap::Lost(register)) = made;
        if Chain::decode(&register.value).is_ok_and(|chain| chain.trimmed() == Position::ZERO) {
            return Ok(false);
        }
        // If it has been in use, the maker must see what for.
        self.update(Key::Shard(id), |_: Option<ShardRecord>| None).await?;
        Ok(true)
    }

    /// Gives `chain` the lowest ID that has none. Nobody opens a log whose shard has no record, so
    /// one that is claimed in vain costs only its ID.
    pub(crate) async fn claim_log(&self, chain: Chain) -> Result<LogId, AdminError> {
        let free_after = |taken| self.map().free_shard_ids().find(|&id| Some(id) > taken);
        let mut taken = None;
        while let Some(id) = free_after(taken) {
            let key = Key::Chain(id).to_string();
            let claim = self.meta().swap(&key, Version::ZERO, chain.encode());
            if let Swap::Done(_) = claim.await.map_err(unavailable)? {
                return Ok(id);
            }
            taken = Some(id);
        }
        unreachable!("IDs do not run out")
    }
}

/// Where the log of a child begins, if its parent's is at about this position.
pub(crate) fn child_start(parent: Position) -> Position {
    Position((parent.0 + GENERATION / 2).next_multiple_of(GENERATION))
}

/// Where the log of a child began, if that is at this position.
pub(crate) fn start_of_log_at(position: Position) -> Position {
    Position(position.0 - position.0 % GENERATION)
}

fn check(shard: LogId, record: &ShardRecord, slices: &[Slice]) -> Result<(), AdminError> {
    if record.moving.is_some() {
        return Err(unavailable(format!("{shard} is moving; try again once it has arrived")));
    }
    record.check_not_recovering(shard)?;
    let why = if !record.purpose.runs_stack() {
        format!("{shard} is a bare log, which cannot be split")
    } else if slices.is_empty() {
        format!("{shard} holds no table, and only tables can be split")
    } else if to_json(&slices).len() > SLICES_BYTES_MAX {
        format!("{shard} holds {} tables; drop all but {DATASETS_MAX} to split it", slices.len())
    } else {
        return Ok(());
    };
    Err(AdminError::Invalid(why))
}

/// Hashes are even, so this is half of the rows.
fn upper_halves(map: &Map, shard: LogId) -> Vec<Slice> {
    let datasets = map.datasets.values().flat_map(|by_name| by_name.values());
    let halves = datasets.filter_map(|dataset| {
        let range = dataset.ranges.iter().find(|range| range.shard == shard)?;
        let (kept, last_hash) = (range.first_hash.midpoint(range.last_hash), range.last_hash);
        (kept < last_hash).then(|| Slice { dataset: dataset.id, first_hash: kept + 1, last_hash })
    });
    halves.collect()
}

impl ShardRecord {
    /// On the parent's servers, and led by another of them, so that the split spreads load at once.
    fn child_loglet(&self, parent: &Chain) -> stratum_log::LogletConfig {
        let live = &parent.live().config;
        let servers = self.placement().servers;
        let after =
            servers.iter().position(|&it| Some(it) == live.sequencer).map_or(0, |at| at + 1);
        match servers[..] {
            [only] => stratum_loglets::local::founding(only),
            _ => {
                let sequencer = servers[(after + self.lineage.children.len()) % servers.len()];
                stratum_loglets::native::founding(servers, sequencer)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use stratum_stack::DatasetId;

    use super::*;

    #[test]
    fn a_plan_has_room_for_every_dataset_and_for_those_made_in_a_race() {
        let (dataset, first_hash, last_hash) = (DatasetId(u32::MAX), u64::MAX, u64::MAX);
        let slices = vec![Slice { dataset, first_hash, last_hash }; DATASETS_MAX + 1000];
        assert!(to_json(&slices).len() <= SLICES_BYTES_MAX);
    }
}
