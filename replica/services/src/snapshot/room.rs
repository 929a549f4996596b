//! Finds room for a snapshot before it is fetched.

use std::time::Duration;

use stratum_stack::{Claim, Headroom, Shortfall, mebibytes};

use super::Snapshot;

/// Each try has a donor flush and make a checkpoint, and room does not come by the second.
const NO_ROOM_PAUSE: Duration = Duration::from_secs(2);

impl Snapshot {
    /// With all of the reserve, and without the old store.
    pub(super) fn room_at_best(&self) -> u64 {
        let old = Headroom::cost_of_store(self.context.store().size());
        old.saturating_add_signed(self.context.quota().budget().last_headroom().room_for_repair())
    }

    /// The old store is kept until the new one is whole, unless there is room for only one. It may
    /// be intact, so even then it goes only once the donor has found its own to be sound.
    pub(super) async fn make_room(
        &self,
        bytes: u64,
        donor_is_sound: impl Future<Output = Result<(), String>>,
    ) -> Result<Claim, String> {
        let (budget, host) = (self.context.quota().budget(), self.context.host());
        let mut claimed = budget.claim_store(bytes).await;
        if let Err(Shortfall(missing)) = claimed
            && missing <= Headroom::cost_of_store(self.context.store().size())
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
