//! What a recovery asks of a replica's node.
//!
//! An order may be obeyed long after its recovery was cut short. So each one that changes a store
//! names the gap and the position that it was planned for, and is refused if either has changed.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_layers::checksum::Checksum;
use stratum_layers::split::Split;
use stratum_log::VirtualLog;
use stratum_stack::{
    DueConfiguration, Eras, Fault, Feature, LayerTxn, Replica, Status, TokenFloor,
};
use stratum_types::{LogId, Mark, Position};

use super::START_WAIT;
use super::plan::REPEAT_GAP;
use crate::admin::{Done, unavailable};
use crate::map::{Dropped, DroppedDataset, Key};
use crate::{AdminError, Node};

const FORK_CHECK: Duration = Duration::from_millis(100);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum RecoveryStep {
    /// Plays all that can be read. A store that cannot be used answers only where it is, if it can tell.
    PlayOut,
    /// Replaces the store by a copy of that of `ancestor`, which is at `position` on the same node.
    StandIn { gap_end: Mark, ancestor: LogId, position: Position },
    /// Trims the gap away, and has the store go on after it from `position`. It may await an audit
    /// only if it was chosen as a suspect.
    SkipGap { gap_end: Mark, position: Position, is_suspect: bool, floor: TokenFloor, eras: Eras },
    /// Has a store that has met damage tried again.
    RetryStore,
    /// Waits until the shard has applied every configuration that is due. From format 9 on.
    AwaitSettings,
}

impl Node {
    pub(crate) async fn run_recovery_step(
        &self,
        log: VirtualLog,
        replica: Replica,
        step: RecoveryStep,
    ) -> Result<Done, AdminError> {
        self.refresh_own_map().await?;
        log.refresh().await.map_err(unavailable)?;
        match step {
            RecoveryStep::PlayOut => {
                log.barrier().await.map_err(unavailable)?;
                self.copy_from_trimmed_forks(replica.shard()).await;
                self.check_no_fork_is_due(&replica).await?;
                if self.play_across_forks(&replica).await?
                    && let Ok(view) = replica.stored_view().await
                {
                    // A store that has met damage gives a view only while it awaits an audit.
                    let (position, is_suspect) = (view.position(), replica.awaits_audit());
                    replica.layer::<Checksum>().inspect(|it| it.digest_in_place(view));
                    return Ok(Done::Played { position, is_suspect });
                }
                return Ok(replica.stored_position().await.map_or(Done::Plainly, Done::At));
            }
            RecoveryStep::RetryStore => replica.try_own_store(),
            RecoveryStep::AwaitSettings => {
                let is_due =
                    |now: &Status| now.view().ok().is_none_or(|it| it.ownership().is_outdated());
                let applied = async { replica.status().wait_for(|now| !is_due(now)).await.is_ok() };
                if self.host().timeout(START_WAIT, applied).await != Ok(true) {
                    let why = "it has yet to take up its tables' settings; see `stratum status`";
                    return Err(unavailable(why));
                }
            }
            RecoveryStep::StandIn { gap_end, ancestor, position } => {
                check_gap(&log, gap_end)?;
                self.stand_in(&replica, ancestor, position).await?;
            }
            RecoveryStep::SkipGap { gap_end, position, is_suspect, floor, eras } => {
                check_gap(&log, gap_end)?;
                self.check_store(&replica, position, is_suspect).await?;
                let due = self.configurations_due_on(replica.shard()).await?;
                log.trim(gap_end.position).await.map_err(unavailable)?;
                // It may meet damage for as long as it plays.
                replica.until_needs_snapshot_or_at(gap_end.position).await;
                self.check_store(&replica, position, is_suspect).await?;
                self.skip_gap(&replica, gap_end, eras, floor, due).await.map_err(unavailable)?;
            }
        }
        Ok(Done::Plainly)
    }

    /// A replica whose log was trimmed while it waited at a fork no longer plays, or hands over.
    async fn copy_from_trimmed_forks(&self, heir: LogId) {
        let ancestors = Vec::from_iter(self.map().ancestors(heir));
        for ancestor in ancestors {
            if let Some(source) = self.replica(ancestor)
                && let Some(child) = source.layer::<Split>().and_then(|it| it.child_due())
                && let Ok(store) = source.stored_state().await
                && self.log(ancestor).is_some_and(|log| store.position < log.trimmed())
            {
                let _checked_next = self.secure_heirs(&source, child, store.position).await;
            }
        }
    }

    /// An ancestor that serves is not told to play out, so its heir has to wait for it.
    async fn check_no_fork_is_due(&self, heir: &Replica) -> Result<(), AdminError> {
        let is_due = {
            let (map, shard) = (self.map(), heir.shard());
            let serving = map.ancestors(shard).filter(|&it| !map.is_recovering(it));
            let mut due = serving.filter_map(|it| self.replica(it)?.layer::<Split>()?.child_due());
            due.any(|child| map.inherits_through(child, shard))
        };
        if is_due
            && heir.stored_position().await.is_ok_and(|it| it == Position::ZERO)
            && self.any_store_of(heir.shard()).await.map_err(unavailable)?.is_none()
        {
            return Err(unavailable(format!(
                "{} has yet to split it off an ancestor's store. Repeat this command, or stop that \
                 node to go on without those rows",
                self.id()
            )));
        }
        Ok(())
    }

    /// Plays out, and makes every fork on the way. It stops early at a fork whose child is not on the
    /// map, which the next survey then finds in the store. Returns whether the replica could play.
    async fn play_across_forks(&self, replica: &Replica) -> Result<bool, AdminError> {
        let Some(split) = replica.layer::<Split>() else {
            return Ok(replica.play_out().await.is_ok());
        };
        let playing = async {
            while replica.play_out().await.is_ok() {
                if split.child_due().is_none() || replica.status().borrow().view().is_err() {
                    return true;
                }
                self.host().sleep(FORK_CHECK).await;
            }
            false
        };
        let until_fork_must_wait = async {
            loop {
                let child = split.until_forking().await.0.child;
                if !self.map().shards.contains_key(&child) {
                    return Ok(true);
                }
                self.check_store_is_usable(child).await?;
                for heir in self.storeless_at_fork(child).await.map_err(unavailable)? {
                    if !self.replicas_of(heir).await?.contains(&self.id()) {
                        return Err(unavailable(self.keep_rows_of(heir)));
                    }
                    self.check_store_is_usable(heir).await?;
                }
                self.host().sleep(FORK_CHECK).await;
            }
        };
        tokio::select! {
            biased;
            has_played = playing => Ok(has_played),
            outcome = until_fork_must_wait => outcome,
        }
    }

    async fn check_store_is_usable(&self, shard: LogId) -> Result<(), AdminError> {
        if self.must_keep_unusable_store(shard).await {
            return Err(unavailable(format!(
                "{} cannot use its store of {shard}, which may be the last copy. Mend what its log \
                 names, or give up that store: stop the node, move stores/{shard} away and start \
                 it. Then give this command again",
                self.id()
            )));
        }
        Ok(())
    }

    pub(crate) async fn stand_in(
        &self,
        replica: &Replica,
        ancestor: LogId,
        position: Position,
    ) -> Result<(), AdminError> {
        let source = self.replica(ancestor).ok_or_else(outdated)?;
        let shard = replica.shard();
        let slices = self.map().inheritance_from(ancestor, shard);
        let prepare = move |txn: &mut LayerTxn| Split::before_replacing(txn, shard, slices);
        source.fork_at_gap::<Split>(position, replica, prepare).await.map_err(unavailable)
    }

    /// It also flushes the store, which cannot play those entries again once they are trimmed.
    async fn check_store(
        &self,
        replica: &Replica,
        position: Position,
        is_suspect: bool,
    ) -> Result<(), AdminError> {
        let state = replica.flush_store().await.map_err(unavailable)?;
        let map = self.map();
        let are_mapped = state.ownership.children().iter().all(|it| map.shards.contains_key(it));
        // It may have become a copy of a store that the operator gave up, since the survey.
        let chosen = map.shards.get(&replica.shard()).and_then(|it| it.chosen_era);
        let is_of_chosen_era = chosen.is_none_or(|era| state.eras.knows(era));
        let is_as_chosen = is_of_chosen_era
            && state.position == position
            && (is_suspect || !replica.awaits_audit());
        if is_as_chosen && are_mapped { Ok(()) } else { Err(outdated()) }
    }

    /// The map knows only the latest drops. The rows of an earlier one stay, since a dataset that is
    /// merely absent may be one that the map itself has lost.
    async fn configurations_due_on(
        &self,
        shard: LogId,
    ) -> Result<Vec<DueConfiguration>, AdminError> {
        if !self.format().has(Feature::LossesAwaitSettings) {
            return Ok(Vec::new());
        }
        let dropped = self.read_record::<Dropped>(Key::Dropped).await.map_err(unavailable)?;
        let (map, mut due) = (self.map(), Vec::new());
        for (database, by_name) in &map.datasets {
            due.extend(by_name.values().filter_map(|it| it.due_on(shard, database)));
        }
        for DroppedDataset { database, name, dataset } in dropped.unwrap_or_default().latest() {
            let now = map.datasets.get(database).and_then(|all| all.get(name));
            if now.is_none_or(|it| it.id != dataset.id) {
                due.extend(dataset.due_on(shard, database));
            }
        }
        Ok(due)
    }

    async fn skip_gap(
        &self,
        replica: &Replica,
        gap_end: Mark,
        eras: Eras,
        floor: TokenFloor,
        due: Vec<DueConfiguration>,
    ) -> Result<(), Fault> {
        let (given, datasets) = {
            let (map, shard) = (self.map(), replica.shard());
            let children = map.shards.get(&shard).into_iter().flat_map(|it| &it.lineage.children);
            let given = Vec::from_iter(children.map(|&child| (child, map.inheritance_of(child))));
            (given, map.datasets_on(shard))
        };
        let amend = move |txn: &mut LayerTxn| Split::after_loss(txn, given);
        replica.skip_to::<Split>(gap_end, eras, floor, amend, datasets, due).await
    }
}

fn check_gap(log: &VirtualLog, gap_end: Mark) -> Result<(), AdminError> {
    let chain = log.chain();
    // A failover may have added segments since, but only another attempt adds a gap.
    let is_last = chain.mark_at(gap_end.position) == Some(gap_end)
        && chain.live().start < gap_end.position + REPEAT_GAP;
    if is_last && !chain.is_doubted() { Ok(()) } else { Err(outdated()) }
}

fn outdated() -> AdminError {
    unavailable("its log or its store has changed meanwhile; repeat this command")
}
