//! `stratum recover`: an operator's way on, when disks that a shard or the MetaStore awaits will
//! never return.
//!
//! ```text
//! consent    what the operator lets it give up
//! losses     finds the shards that are down
//! meta_store rebuilds the MetaStore, if that is down too
//! attempts   ends an attempt when a later one begins
//! survey     asks every running node for its segments' headers and its stores' marks
//! plan       a pure function from the map and a survey to what must be done
//! records    writes a plan's chains, replicas and splits to the MetaStore
//! sealing    seals a log on whatever servers answer, and leaves a gap after it
//! shards     has one store of each shard skip that gap, so that all others are replaced by it
//! best_store chooses that store
//! steps      the work of `shards` on a replica's node
//! holes      reports the entries of bare logs that no node has
//! ```
//!
//! No replica can cross a gap, so a shard does not serve until one store has skipped it. Every other
//! store is then behind the trim point, even one that returns next year. A recovery keeps no state
//! but the shards' flags. If it is cut short, the same command starts it over.

mod attempts;
mod best_store;
mod consent;
mod holes;
mod losses;
mod meta_store;
mod plan;
mod records;
mod sealing;
mod shards;
mod steps;
mod survey;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_types::{LogId, Mark, NodeId, Position};

pub use self::consent::Consent;
use self::consent::GivenUp;
use self::plan::Plan;
pub(crate) use self::steps::RecoveryStep;
use crate::admin::{check_requested_floor, unavailable};
use crate::map::CHAINS;
use crate::{AdminError, Node};

/// More entries than lost disks can have held and the others not.
pub(crate) const GAP: u64 = 1_000_000_000_000;

/// How long a shard is given to show that it works, so that a failover does not pass for a loss.
pub(crate) const PROBE_WAIT: Duration = Duration::from_secs(5);
/// The same, once the others have been recovered.
const SERVE_WAIT: Duration = Duration::from_secs(20);
/// For nodes to open their logs and stores, once there is a MetaStore again.
const START_WAIT: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Recovered {
    pub meta_store: bool,
    /// With the node whose store it goes on from, and how far that had got, unless it is a bare
    /// log.
    pub shards: BTreeMap<LogId, Option<(NodeId, Position)>>,
    /// What was left out, or is in doubt.
    #[serde(default)]
    pub caveats: Vec<String>,
    /// The nodes that were down as it began. What only they hold is given up.
    #[serde(default)]
    pub absent: BTreeSet<NodeId>,
}

/// How far one attempt has come. A shard that fails holds up only those that need its stores.
#[derive(Default)]
struct Progress {
    consent: Consent,
    given_up: GivenUp,
    recovered: Recovered,
    /// Where each log that this attempt has sealed goes on.
    gap_ends: BTreeMap<LogId, Mark>,
    failed: BTreeMap<LogId, AdminError>,
}

impl Progress {
    fn note(&mut self, caveats: impl IntoIterator<Item = String>) {
        for caveat in caveats {
            if !self.recovered.caveats.contains(&caveat) {
                // A repeat might not find it again.
                tracing::error!("{caveat}");
                self.recovered.caveats.push(caveat);
            }
        }
    }

    fn fail(&mut self, shard: LogId, why: AdminError) {
        self.failed.entry(shard).or_insert(why);
    }

    fn has_failed(&self, shard: LogId) -> bool {
        self.failed.contains_key(&shard)
    }
}

impl Node {
    /// Goes on without the disks that are gone, and the nodes that are down as it begins. Acknowledged
    /// writes that only those hold are lost. It succeeds only once every shard has shown that it serves,
    /// and can be read.
    pub async fn recover(&self) -> Result<Recovered, AdminError> {
        self.recover_with(Consent::default()).await
    }

    /// Like [`recover`](Self::recover), with the operator's choices.
    pub async fn recover_with(&self, consent: Consent) -> Result<Recovered, AdminError> {
        check_requested_floor(consent.floor)?;
        let mut progress = Progress { consent, ..Progress::default() };
        let outcome = self.attempt_recovery(&mut progress).await;
        let caveats = &progress.recovered.caveats;
        match outcome {
            Ok(()) => Ok(Recovered { absent: progress.given_up.nodes(), ..progress.recovered }),
            Err(why) if caveats.is_empty() => Err(why),
            Err(why) => Err(unavailable(format!("{why}. Also: {}", caveats.join(". ")))),
        }
    }

    async fn attempt_recovery(&self, progress: &mut Progress) -> Result<(), AdminError> {
        let (before, witness) = (self.recovery_traces(), progress.consent.witness);
        let (is_meta_store_down, mut down) = self.find_losses().await;
        self.check_no_earlier_build().map_err(unavailable)?;
        if is_meta_store_down {
            self.rebuild_meta_store(&down, &mut progress.given_up, witness).await?;
            progress.recovered.meta_store = true;
        }
        if !down.is_empty() {
            meta_store::check_no_restore(&self.map())?;
            if witness.is_some() {
                // So that a refusal comes before anything is sealed.
                self.time_of_running_nodes(witness).await?;
            }
            let attempt = self.begin_attempt().await?;
            let recovering = async {
                if !is_meta_store_down {
                    self.leave_out_recovered(&mut down, &before).await?;
                }
                if down.is_empty() {
                    return Ok(());
                }
                let plan = self.seal_and_play_out(down, progress).await?;
                let floor = self
                    .raise_token_floor(plan.token_floor, progress.consent.floor, witness)
                    .await?;
                self.restart_shards(&plan, floor, progress).await;
                Ok::<_, AdminError>(())
            };
            tokio::select! {
                biased;
                why = self.until_superseded(attempt) => return Err(why),
                outcome = recovering => outcome?,
            }
        }
        if progress.failed.is_empty() {
            self.until_all_serve().await?;
            self.until_settings_are_applied(&progress.recovered).await?;
            return self.check_no_holes().await;
        }
        // A repeat may find that nothing is down, and so look for no holes.
        progress.note(self.check_no_holes().await.err().map(|why| why.to_string()));
        let failures = progress.failed.iter().map(|(shard, why)| format!("{shard}: {why}"));
        Err(unavailable(Vec::from_iter(failures).join(". ")))
    }

    /// Surveys, plans and applies until a survey turns up nothing new, and returns that last plan.
    /// It takes several rounds because a replica that plays on may come to a split that the map has
    /// lost, whose child must then be recovered too.
    async fn seal_and_play_out(
        &self,
        mut down: BTreeSet<LogId>,
        progress: &mut Progress,
    ) -> Result<Plan, AdminError> {
        let (mut sealed, mut played) = (BTreeSet::new(), BTreeSet::new());
        loop {
            self.refresh_map_and_chains().await?;
            down = plan::affected_shards(&self.map(), down);
            let survey = self.survey_disks_for(&down).await?;
            self.host().mark("recover.surveyed");
            let absent = self
                .map()
                .nodes
                .keys()
                .copied()
                .filter(|it| !survey.contains_key(it))
                .collect::<Vec<_>>();
            progress.given_up.note_survey(absent);
            progress.given_up.check(survey::absent_holders(&self.map(), &survey, &down))?;
            self.record_choices(&progress.consent.from, &survey).await?;
            self.raise_format().await.map_err(unavailable)?;
            let salt = self.new_salt();
            let mut plan = Plan::new(&self.map(), &survey, &down, &played, salt);
            plan.refusals.iter().for_each(|(&shard, why)| progress.fail(shard, unavailable(why)));
            progress.note(std::mem::take(&mut plan.caveats));

            let pending = |done: &BTreeSet<LogId>, progress: &Progress| {
                let shards = plan.shards.keys().copied();
                Vec::from_iter(shards.filter(|&it| !done.contains(&it) && !progress.has_failed(it)))
            };
            let unsealed = pending(&sealed, progress);
            self.seal_shards(&plan, &unsealed, progress).await;
            sealed.extend(unsealed);

            let splits = plan.splits.iter().filter(|it| !progress.has_failed(it.plan.parent));
            let splits = Vec::from_iter(splits);
            for split in &splits {
                self.record_split(split).await?;
            }
            if splits.is_empty() {
                let unplayed = pending(&played, progress);
                if unplayed.is_empty() {
                    return Ok(plan);
                }
                self.play_out_shards(&plan, &unplayed, progress).await;
                played.extend(unplayed);
            }
        }
    }

    async fn refresh_map_and_chains(&self) -> Result<(), AdminError> {
        self.retry_for(START_WAIT, || self.meta().catch_up(CHAINS)).await.map_err(unavailable)?;
        self.retry_for(START_WAIT, || self.refresh_own_map()).await
    }

    pub(crate) async fn retry_for<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        patience: Duration,
        attempt: impl Fn() -> F,
    ) -> Result<T, E> {
        let deadline = self.host().now() + patience;
        loop {
            match attempt().await {
                Err(_) if self.host().now() < deadline => self.host().sleep(RETRY_PAUSE).await,
                result => return result,
            }
        }
    }
}

fn list_nodes<'a>(nodes: impl IntoIterator<Item = &'a NodeId>) -> String {
    Vec::from_iter(nodes.into_iter().map(NodeId::to_string)).join(", ")
}
