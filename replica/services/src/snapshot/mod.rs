//! Gives a replica that is empty, damaged or behind the trim point another replica's store.
//!
//! The receiver pulls a checkpoint file by file on the bulk lane, at a bounded rate, and asks
//! again for whatever is lost. It pins the log meanwhile, so that it can play on afterwards.
//! It installs nothing that the donor's layers have not examined, so that damage does not spread.

mod donor;
mod messages;
mod receiver;
mod room;

use std::sync::Arc;
use std::time::Duration;

use stratum_stack::{Condition, Context, Service};

use self::donor::Donor;

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// Keeps a transfer from crowding out the shard's own work.
    pub bytes_per_second_max: u64,
    pub chunk_bytes: usize,
    /// How long either side waits for the other before it gives the transfer up.
    pub patience: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            bytes_per_second_max: 200 << 20,
            chunk_bytes: 1 << 20,
            patience: Duration::from_secs(10),
        }
    }
}

pub struct Snapshot {
    context: Context<Self>,
    settings: Settings,
}

impl Snapshot {
    pub fn with(settings: Settings) -> impl FnOnce(Context<Self>) -> Self {
        move |context| Self { context, settings }
    }
}

impl Service for Snapshot {
    const NAME: &'static str = Condition::SNAPSHOT_SERVICE;

    async fn run(self: Arc<Self>) {
        let donor = Donor::new(self.context.clone(), self.settings);
        futures::join!(donor.serve(), self.fetch_whenever_needed());
    }
}
