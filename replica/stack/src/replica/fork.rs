//! Starting another shard's replica on this node from this one's state.

use std::sync::Arc;

use stratum_types::{Position, wire};

use super::{Condition, Replica};
use crate::state::CURSOR;
use crate::{Fault, LayerTxn};

impl Replica {
    /// Gives `child` the state that this replica has at `position`, where a layer must be holding
    /// it, as each layer [hands down](crate::Roles::on_fork) it. The child shard plays on from
    /// `start`, where its log begins. It takes the same short time for any size of store.
    ///
    /// This replica's store keeps nothing later durably until the child shard's has all of it.
    /// Returns whether the child shard has no more need of this state, which it may not have had at
    /// all.
    pub async fn fork(&self, position: Position, child: &Self, start: Position) -> bool {
        self.try_fork(position, child, start).await.unwrap_or_else(|fault| {
            self.shared.report(fault);
            false
        })
    }

    /// A new child shard needs a snapshot as soon as it has looked at its log, and can then be
    /// forked into.
    pub async fn until_needs_snapshot_or_at(&self, start: Position) {
        let is_begun = |now: &Condition| now.view().is_ok_and(|view| view.position() >= start);
        let is_ready =
            |now: &Condition| is_begun(now) || matches!(now, Condition::NeedsSnapshot(_));
        let _ = self.condition().wait_for(is_ready).await;
    }

    async fn try_fork(
        &self,
        position: Position,
        child: &Self,
        start: Position,
    ) -> Result<bool, Fault> {
        let has_state = || child.stored().is_ok_and(|view| view.position() >= start);
        if has_state() || child.shared.log.trimmed() > start {
            return Ok(true);
        }

        let _unreplaced = self.shared.replacing_store.lock().await;
        let Some(view) = self.shared.view().ok().filter(|view| view.position() == position) else {
            return Ok(false);
        };
        let mut txn = LayerTxn::new(view, std::iter::empty());
        for (index, on_fork) in &self.levels.hooks.on_fork {
            txn.as_owner(self.levels[*index].tag, on_fork)?;
        }
        txn.put(CURSOR, wire::encode(&start));
        let (origin, store) = (Arc::clone(&self.shared.store), Arc::clone(&child.shared.store));
        child.shared.rescue(move || store.fork_from(&*origin, &mut txn.changes())).await?;
        Ok(has_state())
    }
}
