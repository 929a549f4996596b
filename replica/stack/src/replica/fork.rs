//! Starting another shard's replica on this node from this one's state.

use std::sync::Arc;

use stratum_types::{Mark, Position};

use super::{Event, Replica, Status};
use crate::state::{CURSOR, cursor};
use crate::{Fault, Layer, LayerTxn, Tag};

impl Replica {
    /// Gives `child` the state that this replica has at `position`, where a layer must be holding
    /// it, as each layer [hands down](crate::Roles::on_fork) it. The child shard plays on from
    /// `start`, where its log begins. It takes the same short time for any size of store.
    ///
    /// This replica's store keeps nothing later durably until the child shard's has all of it.
    /// Returns whether the child shard has no more need of this state, which it may not have had at
    /// all.
    pub async fn fork(&self, position: Position, child: &Self, start: Mark) -> bool {
        self.try_fork(position, child, start).await.unwrap_or_else(|fault| {
            self.shared.report(fault);
            false
        })
    }

    /// Like [`fork`](Self::fork), in a recovery, for a `descendant` that has lost every store. This
    /// replica's store must be at `position`, but need not play. `prepare` does for the layer `L` what
    /// the entry of a fork would have, in the copy alone.
    ///
    /// The copy is durable on return. It lies behind the descendant's trim point, so that none of that
    /// log's entries is played on it.
    pub async fn fork_at_gap<L: Layer>(
        &self,
        position: Position,
        descendant: &Self,
        prepare: impl FnOnce(&mut LayerTxn) -> Result<(), Fault> + Send + 'static,
    ) -> Result<(), Fault> {
        let last_trimmed = Position(descendant.shared.log.trimmed().0.saturating_sub(1));
        let (start, replica) = (Mark::unsalted(position.min(last_trimmed)), self.clone());
        let changed = || Fault::Fatal("a store has changed since it was surveyed".into());
        let _unreplaced = self.shared.replacing_store.lock().await;
        if self.stored_mark().await?.position != position
            || descendant.stored_mark().await?.position > start.position
        {
            return Err(changed());
        }
        let handing_down = move || {
            let mut txn = LayerTxn::new(replica.stored()?, std::iter::empty());
            txn.as_owner(Tag::of(L::NAME), prepare)?;
            replica.hand_down(&mut txn, start).map(|()| txn)
        };
        self.copy_into(descendant, self.shared.peers.host().unblock(handing_down).await?).await?;
        if descendant.flush_store().await?.mark() == start { Ok(()) } else { Err(changed()) }
    }

    /// While it stands at `position`, this replica refuses reads and commands, so that its clients
    /// are served by another. It can still fork.
    pub fn set_waiting_at_fork(&self, position: Option<Position>) {
        self.shared.tell(Event::WaitsAtFork(position));
        if position.is_some() {
            self.shared.inbox.abandon_in_flight();
        }
    }

    /// A new child shard needs a snapshot as soon as it has looked at its log, and can then be
    /// forked into.
    pub async fn until_needs_snapshot_or_at(&self, start: Position) {
        let is_begun = |now: &Status| now.view().is_ok_and(|view| view.position() >= start);
        let is_ready = |now: &Status| is_begun(now) || now.needs_snapshot();
        let _ = self.status().wait_for(is_ready).await;
    }

    async fn try_fork(&self, position: Position, child: &Self, start: Mark) -> Result<bool, Fault> {
        let log = &child.shared.log;
        // A store of another history is forked over, unless a recovery may yet choose it.
        let counts = |mark: Mark| {
            mark.position >= start.position
                && (!child.shared.is_mismatched(mark) || log.is_recovering())
        };
        let has_state = async || child.stored_mark().await.is_ok_and(counts);
        if has_state().await {
            return Ok(true);
        }
        let start = match log.mark_at(start.position).filter(|_| log.trimmed() <= start.position) {
            Some(start) => start,
            // The copy cannot play, but no snapshot can come either. It may be the last of those rows.
            None if log.is_recovering() || log.check().is_err() => start,
            None => return Ok(true),
        };

        let _unreplaced = self.shared.replacing_store.lock().await;
        // A store that awaits an audit forks too, since that audit's entry lies beyond the fork. The
        // copy has its mark, and awaits an audit of its own.
        let view = self.shared.status.borrow().view().cloned();
        let is_stepped_down = self.shared.status.borrow().is_stepped_down();
        let Some(view) = view.ok().filter(|view| view.position() == position && !is_stepped_down)
        else {
            return Ok(false);
        };
        let replica = self.clone();
        let handing_down = move || {
            let mut txn = LayerTxn::new(view, std::iter::empty());
            replica.hand_down(&mut txn, start).map(|()| txn)
        };
        let txn = self.shared.peers.host().isolate(handing_down).await?;
        self.copy_into(child, txn).await?;
        Ok(has_state().await)
    }

    /// Replaces the store of `child` by this one with `txn`, if `child` still needs a snapshot.
    async fn copy_into(&self, child: &Self, txn: LayerTxn) -> Result<(), Fault> {
        let is_unaudited = self.shared.is_unaudited();
        let (origin, copy) = (Arc::clone(&self.shared.store), Arc::clone(&child.shared));
        let forking = move || {
            copy.tell(Event::Unaudited(is_unaudited));
            copy.store.fork_from(&*origin, &mut txn.changes())
        };
        child.shared.rescue(forking).await
    }

    pub(super) fn hand_down(&self, txn: &mut LayerTxn, start: Mark) -> Result<(), Fault> {
        for (index, on_fork) in &self.levels.hooks.on_fork {
            txn.as_owner(self.levels[*index].tag, on_fork)?;
        }
        txn.put(CURSOR, cursor::encode(start));
        Ok(())
    }
}
