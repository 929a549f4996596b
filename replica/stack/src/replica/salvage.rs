//! Getting a replica across a gap in its log, after an operator has accepted the loss.

use std::collections::BTreeMap;
use std::time::Duration;

use stratum_store::{Change, StoreError};
use stratum_types::{LogId, Position, wire};

use super::{Condition, Replica};
use crate::state::{CURSOR, ERA, PLAYER};
use crate::{DatasetId, Era, Fault, LayerTxn, Ownership, Slice};

/// An entry that no server supplies in this time is taken to be lost.
const ENTRY_WAIT: Duration = Duration::from_secs(3);
const PLAY_CHECK: Duration = Duration::from_millis(100);

impl Replica {
    /// Waits until this replica has played all that can be read, and says where its store is then.
    pub async fn play_out(&self) -> Result<Position, Fault> {
        let host = self.shared.peers.host();
        loop {
            let position = self.stored_position().await?;
            if let Condition::Halted(why) = &*self.shared.condition.borrow() {
                return Err(Fault::Fatal(why.clone()));
            }
            match host.timeout(ENTRY_WAIT, self.shared.log.read(position, 1)).await {
                Ok(Ok(_)) => host.sleep(PLAY_CHECK).await,
                _ if self.stored_position().await? == position => return Ok(position),
                _ => {}
            }
        }
    }

    /// Where the store is and what it owns there, even while this replica cannot play.
    pub async fn stored_ownership(&self) -> Result<(Position, Ownership), Fault> {
        let replica = self.clone();
        let reading = move || replica.stored().map(|it| (it.position(), it.ownership().clone()));
        self.shared.peers.host().unblock(reading).await
    }

    /// Once the log is trimmed past this replica, has it play on from `position` as if nothing lay
    /// between. Only one replica may: the others must copy its store.
    ///
    /// The splits among the lost entries must stand, so `given` has what each child shard took.
    /// `datasets` are the shard's, by the name of their database.
    pub async fn skip_to(
        &self,
        position: Position,
        given: Vec<(LogId, Vec<Slice>)>,
        datasets: BTreeMap<String, Vec<DatasetId>>,
    ) -> Result<(), Fault> {
        let _ = self.condition().wait_for(|now| matches!(now, Condition::NeedsSnapshot(_))).await;
        let replica = self.clone();
        let amending = move || {
            let mut txn = LayerTxn::new(replica.stored()?, std::iter::empty());
            for (child, slices) in given {
                let mut ownership = txn.ownership().clone();
                if !ownership.has_child(child) {
                    ownership.cede(&slices, child);
                    txn.set_ownership(ownership);
                }
            }
            for level in replica.levels.iter() {
                let datasets = datasets.get(level.name).map_or(&[][..], Vec::as_slice);
                txn.as_owner(level.tag, |txn| level.machine.on_loss(txn, position.0, datasets))?;
            }
            Ok::<_, Fault>(txn)
        };
        let (txn, replica) = (self.shared.peers.host().unblock(amending).await?, self.clone());
        self.shared.rescue(move || replica.begin_era_at(position, txn.changes())).await
    }

    /// Durably, and in one write with `changes`. It is drawn at random, since the disks that knew of
    /// earlier ones may be gone.
    pub(super) fn begin_era_at<'a>(
        &self,
        position: Position,
        changes: impl Iterator<Item = Change<'a>>,
    ) -> Result<(), StoreError> {
        let (store, era) = (&self.shared.store, Era(self.shared.peers.host().random()));
        let rows = [(CURSOR, wire::encode(&position)), (ERA, wire::encode(&era))];
        let rows = rows.map(|(key, value)| ([&PLAYER.bytes(), key].concat(), value));
        let mut changes = BTreeMap::from_iter(changes);
        changes.extend(rows.iter().map(|(key, value)| (&key[..], Some(&value[..]))));
        store.write(&mut changes.into_iter())?;
        store.flush()
    }
}
