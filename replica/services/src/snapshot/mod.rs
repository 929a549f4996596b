//! Gives another replica's store to one that is empty, damaged, behind the trim point, or far behind and
//! not gaining.
//!
//! The receiver pulls a checkpoint file by file on the bulk lane, and then what the donor has written
//! since. It gives way to clients, and asks again for whatever is lost. It pins the log meanwhile, so that
//! it can play on afterwards. It installs nothing that the donor's layers have not examined, so that
//! damage does not spread.

mod donor;
mod messages;
mod pace;
mod receiver;
mod room;
mod transfer;

use std::sync::Arc;
use std::time::Duration;

use stratum_stack::{Condition, Context, Service};

use self::donor::Donor;
use self::receiver::RETRY_PAUSE;

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// A transfer goes slower than this while clients would suffer.
    pub bytes_per_second_max: u64,
    pub chunk_bytes: usize,
    /// How long either side waits for the other before it gives the transfer up.
    pub patience: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            bytes_per_second_max: 1000 << 20,
            chunk_bytes: 1 << 20,
            patience: Duration::from_secs(10),
        }
    }
}

impl Settings {
    /// A receiver then asks again.
    fn answer_wait(&self) -> Duration {
        self.patience / 2
    }
}

pub struct Snapshot {
    context: Context<Self>,
    settings: Settings,
    donor: Arc<Donor>,
    /// Held while this replica receives a transfer.
    fetching: tokio::sync::Mutex<()>,
}

impl Snapshot {
    pub fn with(settings: Settings) -> impl FnOnce(Context<Self>) -> Self {
        move |context| {
            let donor = Donor::new(context.clone(), settings);
            Self { context, settings, donor, fetching: Default::default() }
        }
    }

    /// For a replica that a move has dropped. It stays for its receivers, and for a little while for
    /// its own transfer, since the shard may come straight back.
    pub async fn finish_transfers(&self) {
        let host = self.context.host();
        let hope_ends = host.now() + self.settings.patience;
        while self.donor.is_lending() || self.fetching.try_lock().is_err() && host.now() < hope_ends
        {
            host.mark("snapshot.outlived_a_move");
            host.sleep(RETRY_PAUSE).await;
        }
    }
}

impl Service for Snapshot {
    const NAME: &'static str = Condition::SNAPSHOT_SERVICE;

    async fn run(self: Arc<Self>) {
        futures::join!(self.donor.clone().serve(), self.fetch_whenever_needed());
    }
}
