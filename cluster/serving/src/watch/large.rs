//! Large batches, of which a client has only a few on their way at once.
//!
//! One write may wake thousands of watches. Each first reads a small stretch, and one that needs more
//! asks again in its turn. So a client's watches read no faster than it takes their batches.

use std::time::Duration;

use stratum_host::Task;
use stratum_stack::{Failure, FailureKind};

use super::stretch::{ReadStretch, Stretch};
use super::{BATCH_BYTES_MAX, Watchable};
use crate::Served;

/// Ten thousand of these fit in a client's memory.
pub(super) const SMALL_STRETCH_BYTES: usize = 4 << 10;
/// Smaller stretches give their turn back as soon as they are read.
const HELD_BYTES_MIN: usize = 128 << 10;
/// A watch that nobody reads, or whose shard is away, holds its client's others up for no longer.
const HOLD_MAX: Duration = Duration::from_millis(250);
/// A large write, as it is read and as it is sent.
const ROOM_BYTES: usize = 8 * BATCH_BYTES_MAX;
const ROOM_PAUSE: Duration = Duration::from_millis(20);

impl<D: Watchable> Served<D> {
    /// The job must not wait for a change. The turn lasts until the task that comes with the stretch
    /// is dropped, or for [`HOLD_MAX`].
    pub(super) async fn read_large_stretch(
        &self,
        job: ReadStretch,
        is_under_way: bool,
    ) -> Result<(Stretch, Option<Task>), Failure> {
        let host = self.host();
        let turn = self.shared.costly_calls.large_batches.take(self.account.payer()).await;
        let pause = host.sleep(HOLD_MAX);
        let holding = host.spawn(async move { (pause.await, drop(turn)).0 });
        host.mark("watch.large_stretch");
        // A new watch is refused at once, since its client has lost nothing yet.
        let mut may_retry = is_under_way;
        let stretch = loop {
            match self.read_stretch(job.clone(), is_under_way).await {
                Err(why) if why.kind == FailureKind::Overloaded && may_retry => may_retry = false,
                outcome => break outcome?,
            }
            // Earlier batches may fill the client's memory, and be about to leave.
            let _ = host.timeout(self.patience(), self.until_room()).await;
        };
        let holding = (stretch.bytes() >= HELD_BYTES_MIN).then_some(holding);
        Ok((stretch, holding))
    }

    async fn until_room(&self) {
        while self.check_room_for(ROOM_BYTES).is_err() {
            self.host().sleep(ROOM_PAUSE).await;
        }
    }
}
