//! Slowly reads every record, over and over, so that damage is found while peers still have a
//! copy. It reads through the page cache, so it sees the disk only once a page has left that.

use std::sync::Arc;
use std::time::Duration;

use super::walk::Walk;
use crate::storage::Settings;
use crate::storage::shared::Shared;

const REREAD_PAUSE_MIN: Duration = Duration::from_secs(1);
/// A bad sector can hold a disk up for seconds each time.
const REREAD_PAUSE_MAX: Duration = Duration::from_secs(60);

pub async fn scrub(shared: Arc<Shared>) {
    let Settings { scrub_interval, scrub_bytes, .. } = shared.settings;
    loop {
        shared.host.sleep(scrub_interval).await;
        // A pass leaves newer files to the next one, or a busy log would keep it from ever ending.
        let newest = shared.state.lock().files.next_commit_address().file;
        let mut walk = Walk::new(|state| &state.index, |file| file <= newest);
        while let Some(load) = walk.next(&shared, scrub_bytes).await {
            load.run(&shared).await;
            shared.host.sleep(scrub_interval).await;
        }
    }
}

/// Tries unreadable records again until they are read or replaced, since no peer may have them.
pub async fn reread(shared: Arc<Shared>) {
    let (mut damage, mut pause) = (shared.damage.subscribe(), REREAD_PAUSE_MIN);
    loop {
        while shared.state.lock().unreadable.is_empty() {
            let _ = damage.changed().await;
            pause = REREAD_PAUSE_MIN;
        }
        shared.host.sleep(pause).await;
        pause = REREAD_PAUSE_MAX.min(pause * 2);
        let mut walk = Walk::new(|state| &state.unreadable, |_| true);
        while let Some(load) = walk.next(&shared, shared.settings.scrub_bytes).await {
            for (piece, _) in load.try_run(&shared).await.iter().filter(|it| it.1.is_some()) {
                shared.host.mark("storage.chunk_restored");
                shared.state.lock().restore_piece(piece);
            }
        }
    }
}
