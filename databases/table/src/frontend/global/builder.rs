//! Builds global indexes from the rows of the shards that this node leads, has them built anew after a loss,
//! and finishes drops that were cut short.
//!
//! All of its progress is in the shards, so any node can go on from there, and two at once do no harm.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use stratum_serving::Transacted;
use stratum_stack::{Dataset, DatasetId, Failure, FailureKind, Place};
use stratum_table_api::json::text_or_bytes;

use super::indexes_of;
use crate::frontend::Tables;
use crate::state::features::Features;
use crate::state::global::build::{Survey, Unfilled, UnfilledPage, UnfilledRow};
use crate::state::global::entries::{Claim, Edit, EntryChange};
use crate::state::global::{GlobalIndex, Stage, last_loss};
use crate::state::keys::Address;
use crate::{Command, Settings};

const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// How long one shard's index is worked on before the next has a turn.
const TURN: Duration = Duration::from_millis(500);

impl Tables {
    /// Has this node do its part of building global indexes. It is called once, as the node starts.
    pub(in crate::frontend) fn start_building(&self) {
        self.0.host().spawn(self.clone().keep_building()).detach();
    }

    /// Whatever fails here is tried again in the next round.
    async fn keep_building(self) {
        let mut has_more = false;
        loop {
            if !std::mem::take(&mut has_more) {
                self.0.host().tick(LOOK_INTERVAL).await;
            }
            let mut tables = self.0.all_known();
            tables.retain(|(_, table)| !indexes_of(table).is_empty());
            if tables.is_empty() {
                continue;
            }
            let loss = self.0.read_all_led(last_loss).await.into_iter().max().unwrap_or(0);
            for (name, table) in tables {
                match self.see_to(&name, &table, loss).await {
                    Ok(has_worked) => has_more |= has_worked,
                    Err(why) => tracing::debug!("a global index of {name:?} must wait: {why}"),
                }
            }
        }
    }

    /// Says whether any build has got further.
    async fn see_to(&self, name: &str, table: &Dataset, loss: u64) -> Result<bool, Failure> {
        let (indexes, id, mut has_worked) = (indexes_of(table), table.id, false);
        let kept = || indexes.iter().filter(|index| index.stage != Stage::Dropping);
        for index in kept().filter(|index| index.last_loss < loss) {
            self.account_for(loss, name, table, index).await?;
        }
        for (place, own) in self.0.read_led(table, move |view| Features::read(view, id)).await {
            for index in kept() {
                match own.global_index(index.id) {
                    Some(own) if own.is_suspect => {
                        self.begin_anew(name, table, index, loss).await?
                    }
                    Some(own) if own.unfilled.is_some() => {
                        has_worked |= self.fill(place, index).await;
                    }
                    _ => {}
                }
            }
        }
        if self.0.may_take_next_step(table) {
            if indexes.iter().any(|index| index.stage.is_building()) {
                self.make_built_ones_ready(name).await?;
            }
            let dropping = indexes.iter().find(|index| index.stage == Stage::Dropping);
            if let Some(index) = dropping {
                self.finish_drop(name, index.id).await?;
            }
        }
        Ok(has_worked)
    }

    /// For a loss that may have been on another table's shard. One on the table's own makes the index suspect there.
    async fn account_for(
        &self,
        loss: u64,
        name: &str,
        table: &Dataset,
        index: &GlobalIndex,
    ) -> Result<(), Failure> {
        let shards = self.0.read_each(table, Survey).await?;
        if shards.iter().any(|shard| shard.has_foreign_deciders) {
            return self.begin_anew(name, table, index, loss).await;
        }
        if !shards.iter().all(|shard| shard.index(index.id).is_some_and(|it| !it.is_suspect)) {
            return Ok(());
        }
        let excuse = |settings: &mut Settings| {
            let same = settings.global_indexes.iter_mut().filter(|it| it.id == index.id);
            same.for_each(|it| it.last_loss = it.last_loss.max(loss));
            Ok(())
        };
        self.0.configure(name, excuse).await
    }

    /// Under another ID, so that the old entries go whole.
    async fn begin_anew(
        &self,
        name: &str,
        table: &Dataset,
        old: &GlobalIndex,
        loss: u64,
    ) -> Result<(), Failure> {
        let mut new = self.define(table, old.columns.clone(), old.is_unique).await?;
        new.last_loss = new.last_loss.max(old.last_loss).max(loss);
        let replace = |settings: &mut Settings| {
            for index in settings.global_indexes.iter_mut().filter(|it| it.id == old.id) {
                if index.stage != Stage::Dropping {
                    *index = GlobalIndex { stage: index.stage.begun_anew(), ..new.clone() };
                }
            }
            Ok(())
        };
        self.0.configure(name, replace).await?;
        self.0.host().mark("global_index.begun_anew");
        tracing::warn!(
            "the global index of {name:?} on {:?} is built again after a loss",
            old.columns
        );
        Ok(())
    }

    /// Says whether it has got further.
    async fn fill(&self, place: Place, index: &GlobalIndex) -> bool {
        let (until, mut has_worked) = (self.0.host().now() + TURN, false);
        while self.0.host().now() < until && self.fill_page(place, index).await == Ok(true) {
            has_worked = true;
        }
        has_worked
    }

    async fn fill_page(&self, place: Place, index: &GlobalIndex) -> Result<bool, Failure> {
        let page = self.0.read(Unfilled { place, index: index.id }).await?;
        let Some(UnfilledPage { rows, mut next, obstacle: known }) = page else { return Ok(false) };
        let filling =
            Vec::from_iter(rows.iter().map(|row| self.fill_row(place.dataset, index, row)));
        let (mut obstacle, mut is_whole) = (String::new(), true);
        for (row, filled) in rows.iter().zip(join_all(filling).await) {
            if filled != Ok(None) {
                (next, is_whole) = (Some(row.address.clone()), false);
                obstacle = filled.map_or_else(|_| known.clone(), Option::unwrap_or_default);
                break;
            }
        }
        if known.is_empty() || obstacle != known {
            let filled = Command::NoteFilled { place, index: index.id, next, obstacle };
            let _ = self.0.propose(filled).await?;
        }
        Ok(is_whole)
    }

    /// Gives what a person must mend first, if anything.
    async fn fill_row(
        &self,
        table: DatasetId,
        index: &GlobalIndex,
        row: &UnfilledRow,
    ) -> Result<Option<String>, Failure> {
        let (address, value) = (&row.address, row.value);
        if row.expires {
            let name = name_of(address)?;
            return Ok(Some(format!("the row {name} has a time to live; remove that, or the row")));
        }
        let send = async |change| {
            let (index, address) = (index.id, address.clone());
            let edit = Edit { index, value, change };
            let place = Place { dataset: table, hash: edit.hash() };
            let confirm = self.0.transact(Command::Confirm { table, index, address, value });
            let sent = confirm
                .and(Command::EditEntries { place, edits: vec![edit], has_foreign_decider: false })
                .await;
            sent.map(|it| matches!(it, Transacted::Applied(_)))
        };
        if !index.is_unique {
            return send(EntryChange::Add(address.clone())).await.map(|_| None);
        }
        match send(EntryChange::Claim { was: None, becomes: Some(address.clone()) }).await {
            Err(why) if why.kind == FailureKind::Outdated => {}
            sent => return sent.map(|_| None),
        }
        let holder = self.0.read(Claim { table, index: index.id, value }).await?;
        let becomes = holder.clone().or_else(|| Some(address.clone()));
        let is_confirmed = send(EntryChange::Claim { was: holder.clone(), becomes }).await?;
        let Some(other) = holder.filter(|it| is_confirmed && it != address) else {
            return Ok(None);
        };
        let [one, other] = [name_of(address)?, name_of(&other)?];
        Ok(Some(format!("the rows {one} and {other} have the same value; delete it from one")))
    }
}

fn name_of(address: &Bytes) -> Result<String, Failure> {
    let Address { partition, sort, .. } = Address::parse(address)?;
    Ok(format!("({}, {})", text_or_bytes(partition), text_or_bytes(sort)))
}
