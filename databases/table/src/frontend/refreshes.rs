//! Calls that name an unknown table share their looks at the directory, and those are spaced out,
//! so that a client with a misspelt name cannot load the MetaStore.

use std::sync::Arc;
use std::time::Duration;

use stratum_host::{Host, Rounds, Task};
use stratum_serving::Directory;
use stratum_stack::{Failure, FailureKind};

use super::PATIENCE;
use crate::Table;

const PAUSE: Duration = Duration::from_millis(50);

pub(super) struct Refreshes {
    rounds: Arc<Rounds<Result<(), Failure>>>,
    _refreshing: Task,
}

impl Refreshes {
    pub fn start(host: Host, directory: Arc<dyn Directory<Table>>) -> Self {
        let rounds = Arc::<Rounds<_>>::default();
        let refreshing = host.spawn(keep_refreshing(host.clone(), directory, rounds.clone()));
        Self { rounds, _refreshing: refreshing }
    }

    /// Waits for a refresh that begins after this call.
    pub async fn next(&self) -> Result<(), Failure> {
        let late = || FailureKind::Unavailable.because("the list of tables is out of reach; retry");
        self.rounds.join().await.unwrap_or_else(|| Err(late()))
    }
}

async fn keep_refreshing(
    host: Host,
    directory: Arc<dyn Directory<Table>>,
    rounds: Arc<Rounds<Result<(), Failure>>>,
) {
    loop {
        let announce = rounds.begin().await;
        if let Ok(refreshed) = host.timeout(PATIENCE, directory.refresh()).await {
            let _ = announce.send(refreshed);
        }
        host.sleep(PAUSE).await;
    }
}
