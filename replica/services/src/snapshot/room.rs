//! Finds room for a snapshot before it is fetched.

use std::time::Duration;

use stratum_stack::{Claim, Headroom, Shortfall, mebibytes};

use super::Snapshot;
use super::transfer::Reason;

/// Each try has a donor flush and make a checkpoint, and room does not come by the second.
const NO_ROOM_PAUSE: Duration = Duration::from_secs(2);

impl Snapshot {
    /// With all of the reserve, and without an old store that is of no use.
    pub(super) fn room_at_best(&self, reason: Reason) -> u64 {
        let room = self.context.quota().budget().last_headroom().room_for_repair();
        self.room_of_unused_store(reason).saturating_add_signed(room)
    }

    fn room_of_unused_store(&self, reason: Reason) -> u64 {
        match reason {
            Reason::NoStore => Headroom::cost_of_store(self.context.store().size()),
            Reason::Outrun => 0,
        }
    }

    /// The old store is kept until the new one is whole, unless there is room for only one. It may
    /// be intact, so even then it goes only once the donor has found its own to be sound.
    pub(super) async fn make_room(
        &self,
        bytes: u64,
        reason: Reason,
        donor_is_sound: impl Future<Output = Result<(), String>>,
    ) -> Result<Claim, String> {
        let (budget, host) = (self.context.quota().budget(), self.context.host());
        let mut claimed = budget.claim_store(bytes).await;
        if let Err(Shortfall(missing)) = claimed
            && missing <= self.room_of_unused_store(reason)
        {
            donor_is_sound.await?;
            tracing::warn!("discarding this replica's old store, to make room for a snapshot");
            host.mark("snapshot.old_store_discarded");
            self.context.discard_store().await.map_err(|why| why.to_string())?;
            claimed = budget.claim_store(bytes).await;
        }
        if claimed.is_err() {
            host.sleep(NO_ROOM_PAUSE).await;
        }
        claimed.map_err(|why| format!("its snapshot has {}, and {why}", mebibytes(bytes)))
    }
}
