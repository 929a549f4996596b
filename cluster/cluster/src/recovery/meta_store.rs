//! Rebuilds the MetaStore from the newest registers that any running node has.
//!
//! Those may be older than the shards. So the shards that are down are flagged, and their chains
//! doubted, in the very state that the new store starts with.

use std::collections::BTreeSet;
use std::time::Duration;

use stratum_meta::{MEMBERS_MAX, RecoverySurvey};
use stratum_types::{LogId, NodeId};

use super::consent::GivenUp;
use super::plan::{affected_shards, full_gap};
use super::{START_WAIT, list_nodes};
use crate::admin::{OperatorClock, unavailable};
use crate::map::{
    DATASET_IDS_SKIPPED, Key, Map, SHARD_IDS_SKIPPED, ShardRecord, from_json, to_json,
};
use crate::placement::{union, without};
use crate::{AdminError, Node};

pub(super) const RECOVERY_SURVEY_WAIT: Duration = Duration::from_secs(5);

/// IDs skip one further for each such time, which is faster than shards or tables are made.
const ID_WIDENING_EVERY_MS: u64 = 250;
/// That starts over after 29 days.
const ID_WIDENING_CYCLE_MS: u64 = 2_500_000_000;
/// Past this their skip is not widened, so that they do not run out.
const WIDENED_ID_MAX: u32 = 1 << 30;

/// A restore would take a shard that a recovery had started empty for one that it had built.
pub(super) fn check_no_restore(map: &Map) -> Result<(), AdminError> {
    let why = "the restore has not ended, so bring the nodes back or `stratum resume`, and give \
               `stratum restore` again. If that fails, restore onto empty nodes";
    map.restoring_to().map_or(Ok(()), |_| Err(AdminError::Invalid(why.into())))
}

/// The silent nodes that an operator has drained. The map does not say whether they have left the
/// MetaStore yet, so there are none if they could be a majority of it.
fn retired_nodes(map: &Map, survey: &RecoverySurvey) -> Vec<NodeId> {
    let silent =
        Vec::from_iter(map.roll.draining.iter().copied().filter(|&it| !survey.has_answered(it)));
    let staying = map.nodes.len().saturating_sub(map.roll.draining.len());
    if staying >= MEMBERS_MAX && silent.len() * 2 < MEMBERS_MAX { silent } else { Vec::new() }
}

impl Node {
    pub(crate) async fn recovery_survey(
        &self,
        others: &[NodeId],
        wait: Duration,
    ) -> RecoverySurvey {
        let mut survey = self.meta().recovery_survey(others, wait).await;
        if survey.members().next().is_none() {
            let map = self.map_of(&survey.registers());
            survey.presume_members_without(&retired_nodes(&map, &survey));
        }
        survey
    }

    /// Asks every node that any other knows of, since the members' own map may be an old one.
    pub(super) async fn survey_meta_store(&self) -> RecoverySurvey {
        let mut nodes = Vec::new();
        loop {
            let recovery_survey = self.recovery_survey(&nodes, RECOVERY_SURVEY_WAIT).await;
            let known = Vec::from_iter(self.map_of(&recovery_survey.registers()).nodes.into_keys());
            if without(&known, &nodes).is_empty() {
                return recovery_survey;
            }
            nodes = union(&nodes, &known);
        }
    }

    pub(super) async fn rebuild_meta_store(
        &self,
        down: &BTreeSet<LogId>,
        given_up: &mut GivenUp,
        witness: Option<OperatorClock>,
    ) -> Result<(), AdminError> {
        let recovery_survey = self.survey_meta_store().await;
        let mut registers = recovery_survey.registers();
        let map = self.map_of(&registers);
        // No shard of such a map has been assessed.
        self.check_seeds(&map).map_err(unavailable)?;
        check_no_restore(&map)?;
        let nodes = map.nodes.keys().copied().chain(recovery_survey.members());
        let absent = Vec::from_iter(nodes.filter(|&node| !recovery_survey.has_answered(node)));
        let needed = without(&absent, &retired_nodes(&map, &recovery_survey));
        if recovery_survey.has_no_log() && !needed.is_empty() {
            return Err(unavailable(format!(
                "no running node has the MetaStore's log, so it may be at work on the others; start \
                 {}, if only empty",
                list_nodes(&needed)
            )));
        }
        given_up.note_survey(absent);
        for shard in affected_shards(&map, down.clone()) {
            let (record, mut chain) = (map.shards[&shard].clone(), map.chains[&shard].clone());
            chain.doubt(full_gap(&record));
            let record = ShardRecord { is_recovering: true, may_be_stale: true, ..record };
            registers.entry(Key::Shard(shard).to_string()).or_default().value = to_json(&record);
            registers.entry(Key::Chain(shard).to_string()).or_default().value = chain.encode();
        }
        let last_id = registers.entry(Key::LastDatasetId.to_string()).or_default();
        let known = if last_id.value.is_empty() { Ok(0) } else { from_json::<u32>(&last_id.value) };
        last_id.value = to_json(&self.widened(known.map_err(unavailable)? + DATASET_IDS_SKIPPED));
        let skipped = self.widened(self.map_of(&registers).last_shard_id() + SHARD_IDS_SKIPPED);
        registers.entry(Key::LastSkippedShardId.to_string()).or_default().value = to_json(&skipped);
        let nodes = self.map_of(&registers).nodes.into_keys().collect();
        let now = self.witnessed_time(nodes, witness).await?;
        recovery_survey.rebuild(registers, now).await.map_err(unavailable)?;
        self.retry_for(START_WAIT, || self.refresh_map()).await.map_err(unavailable)?;
        Ok(())
    }

    /// An earlier recovery, of which no running node knows, may have skipped from the same ID.
    fn widened(&self, id: u32) -> u32 {
        let widening = self.host().wall_time().0 % ID_WIDENING_CYCLE_MS / ID_WIDENING_EVERY_MS;
        if id < WIDENED_ID_MAX { id + widening as u32 } else { id }
    }
}
