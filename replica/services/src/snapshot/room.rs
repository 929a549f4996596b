//! Finds room for a snapshot before it is fetched.

use std::time::Duration;

use stratum_stack::{Claim, Headroom, Priority, Shortfall, mebibytes};

use super::Snapshot;
use super::transfer::Reason;

/// Each try has a donor flush and make a checkpoint, and room does not come by the second.
const NO_ROOM_PAUSE: Duration = Duration::from_secs(2);

impl Snapshot {
    /// A replica that cannot play may have all of the reserve, and the room of its old store. One that plays
    /// leaves as much room for writes as it takes, since it can do without.
    pub(super) fn room_at_best(&self, reason: Reason) -> u64 {
        let headroom = self.context.quota().budget().last_headroom();
        let room = match reason {
            Reason::NoStore => headroom.room_for_repair(),
            Reason::Outrun => headroom.room_for(Priority::Data) / 2,
        };
        self.room_of_unused_store(reason).saturating_add_signed(room)
    }

    fn room_of_unused_store(&self, reason: Reason) -> u64 {
        match reason {
            Reason::NoStore => Headroom::cost_of_store(self.context.store().size()),
            Reason::Outrun => 0,
        }
    }

    /// The old store is kept until the new one is whole, unless the two would leave no room for writes.
    /// It may be intact, so even then it goes only once the donor has found its own to be sound.
    pub(super) async fn make_room(
        &self,
        bytes: u64,
        reason: Reason,
        donor_is_sound: impl Future<Output = Result<(), String>>,
    ) -> Result<Claim, String> {
        let (budget, host) = (self.context.quota().budget(), self.context.host());
        let mut claimed = budget.claim_store(bytes).await;
        let unused = self.room_of_unused_store(reason);
        let is_in_the_way = match claimed {
            Ok(_) => unused > 0 && !budget.last_headroom().fits(0, Priority::Data),
            Err(Shortfall(missing)) => missing <= unused,
        };
        if is_in_the_way {
            drop(claimed);
            donor_is_sound.await?;
            self.discard_old_store().await?;
            claimed = budget.claim_store(bytes).await;
        }
        if claimed.is_err() {
            host.sleep(NO_ROOM_PAUSE).await;
        }
        claimed.map_err(|why| format!("its snapshot has {}, and {why}", mebibytes(bytes)))
    }

    /// For before each later round, once the donor is found sound. Those and the log that is kept
    /// meanwhile take more room than was claimed.
    pub(super) async fn keep_room(&self, reason: Reason) -> Result<(), String> {
        let (size, budget) = (self.context.store().size(), self.context.quota().budget());
        if reason == Reason::NoStore
            && size > 0
            && !budget.headroom().await.fits(size, Priority::Data)
        {
            self.discard_old_store().await?;
        }
        Ok(())
    }

    async fn discard_old_store(&self) -> Result<(), String> {
        tracing::warn!("discarding this replica's old store, to make room for a snapshot");
        self.context.host().mark("snapshot.old_store_discarded");
        self.context.discard_store().await.map_err(|why| why.to_string())
    }
}
