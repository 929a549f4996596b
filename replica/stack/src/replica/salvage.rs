//! Getting a replica across a gap in its log, after an operator has accepted the loss.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_store::{Change, Store, StoreError};
use stratum_types::{Mark, Position, SegmentId, wire};

use super::{Condition, Replica};
use crate::configuration::Configurations;
use crate::state::{CURSOR, EARLIER_ERAS, ERA, OWNERSHIP, PLAYER, TOKEN_FLOOR, cursor};
use crate::{
    DatasetId, DueConfiguration, Eras, Fault, Layer, LayerTxn, Ownership, Read, Tag, TokenFloor,
    View,
};

/// An entry that no server supplies in this time is taken to be lost.
const ENTRY_WAIT: Duration = Duration::from_secs(3);
const PLAY_CHECK: Duration = Duration::from_millis(100);

/// Where a store is, and what it owns there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredState {
    pub position: Position,
    pub eras: Eras,
    pub ownership: Ownership,
    /// The segment in its [mark](Self::mark).
    pub segment: SegmentId,
    pub token_floor: TokenFloor,
}

impl StoredState {
    /// Of a store that no replica has open. It may block.
    pub fn of(store: &dyn Store) -> Result<Self, Fault> {
        let view = View::at_cursor(store.snapshot())?;
        let Mark { position, segment } = view.mark();
        let ownership = view.get_value(OWNERSHIP)?.unwrap_or_default();
        let token_floor = view.get_value(TOKEN_FLOOR)?.unwrap_or_default();
        Ok(Self { position, eras: view.eras()?, ownership, segment, token_floor })
    }

    pub fn mark(&self) -> Mark {
        Mark { position: self.position, segment: self.segment }
    }
}

impl Replica {
    /// Waits until this replica has played all that can be read, and says where its store is then.
    pub async fn play_out(&self) -> Result<Position, Fault> {
        let (host, mut resumed_at) = (self.shared.peers.host(), None);
        loop {
            let mark = self.stored_mark().await?;
            if let Condition::Halted(why) = self.shared.status.borrow().condition() {
                return Err(Fault::Fatal(why.clone()));
            }
            match host.timeout(ENTRY_WAIT, self.read_at(mark, 1)).await {
                Ok(Ok(next)) if next.start == mark => {
                    // A trimmed entry may have become readable since the player gave up on it.
                    if self.has_given_up_at_trim() {
                        if resumed_at.replace(mark) == Some(mark) {
                            return Ok(mark.position);
                        }
                        self.shared.rescue(|| Ok(())).await?;
                    }
                    host.sleep(PLAY_CHECK).await;
                }
                _ if self.stored_mark().await? == mark => return Ok(mark.position),
                _ => {}
            }
        }
    }

    /// It works even while this replica cannot play.
    pub async fn stored_state(&self) -> Result<StoredState, Fault> {
        let replica = self.clone();
        let reading =
            move || replica.stored().and_then(|_| StoredState::of(&*replica.shared.store));
        self.shared.peers.host().unblock(reading).await
    }

    /// All that the store has, even while this replica cannot play.
    pub async fn stored_view(&self) -> Result<View, Fault> {
        let replica = self.clone();
        self.shared.peers.host().unblock(move || replica.stored()).await
    }

    /// Where the store says that it is, even if it has met damage or has diverged.
    pub async fn stored_position(&self) -> Result<Position, Fault> {
        let store = self.shared.store.clone();
        let reading = move || Ok(View::at_cursor(store.snapshot())?.position());
        self.shared.peers.host().unblock(reading).await
    }

    /// If the store has met damage and awaits another, has it tried again as if no other could come.
    pub fn try_own_store(&self) {
        self.shared.no_donor.notify_waiters();
    }

    /// Makes the store durable, even while this replica cannot play, and says where it was by then.
    pub async fn flush_store(&self) -> Result<StoredState, Fault> {
        let (state, store) = (self.stored_state().await?, self.shared.store.clone());
        self.shared.peers.host().unblock(move || store.flush()).await?;
        Ok(state)
    }

    /// Once the log is trimmed past this replica, has it play on from `start` in a new era, as if
    /// nothing lay between. Only one replica may: the others must copy its store.
    ///
    /// In the same write, `amend` does for the layer `L` what must stand of the lost entries.
    /// The counters of `datasets`, which are listed by database, leap to `floor`, and `due` is noted.
    pub async fn skip_to<L: Layer>(
        &self,
        start: Mark,
        eras: Eras,
        floor: TokenFloor,
        amend: impl FnOnce(&mut LayerTxn) + Send + 'static,
        datasets: BTreeMap<String, Vec<DatasetId>>,
        due: Vec<DueConfiguration>,
    ) -> Result<(), Fault> {
        let _ = self.status().wait_for(|now| now.needs_snapshot()).await;
        let replica = self.clone();
        let amending = move || {
            let mut txn = LayerTxn::new(replica.stored()?, std::iter::empty());
            txn.as_owner(Tag::of(L::NAME), amend);
            txn.is_behind_others = true;
            Configurations::note_due(&mut txn, &due)?;
            replica.raise_counters(&mut txn, start, floor, &datasets).map(|()| txn)
        };
        let (txn, replica) = (self.shared.peers.host().unblock(amending).await?, self.clone());
        self.shared.rescue(move || replica.begin_era_at(start, &eras, txn.changes())).await
    }

    /// Has every database's counters leap to `floor`, or to the position of `start` if that is higher:
    /// recoveries by releases before format 3 leapt to the position.
    pub(super) fn raise_counters(
        &self,
        txn: &mut LayerTxn,
        start: Mark,
        floor: TokenFloor,
        datasets: &BTreeMap<String, Vec<DatasetId>>,
    ) -> Result<(), Fault> {
        let floor = TokenFloor { value: floor.value.max(start.position.0), ..floor };
        let floor = floor.max(txn.get_value(TOKEN_FLOOR)?.unwrap_or_default());
        txn.put_value(TOKEN_FLOOR, &floor);
        txn.set_closed(false);
        // The entries that admitted them may be among those that are lost.
        datasets.values().flatten().for_each(|&dataset| txn.admit(dataset));
        for level in self.levels.iter() {
            let datasets = datasets.get(level.name).map_or(&[][..], Vec::as_slice);
            txn.as_owner(level.tag, |txn| level.machine.on_loss(txn, floor.value, datasets))?;
        }
        Ok(())
    }

    /// Durably, and in one write with `changes`.
    pub(super) fn begin_era_at<'a>(
        &self,
        start: Mark,
        eras: &Eras,
        changes: impl Iterator<Item = Change<'a>>,
    ) -> Result<(), StoreError> {
        let store = &self.shared.store;
        let rows = [
            (CURSOR, cursor::encode(start)),
            (ERA, wire::encode(&eras.current)),
            (EARLIER_ERAS, wire::encode(&eras.earlier)),
        ];
        let rows = rows.map(|(key, value)| ([&PLAYER.bytes(), key].concat(), value));
        let mut changes = BTreeMap::from_iter(changes);
        changes.extend(rows.iter().map(|(key, value)| (&key[..], Some(&value[..]))));
        store.write(&mut changes.into_iter())?;
        store.flush()
    }
}
