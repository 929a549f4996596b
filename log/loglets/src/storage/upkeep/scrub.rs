//! Slowly reads every record, over and over, so that damage is found while peers still have a
//! copy. It reads through the page cache, so it sees the disk only once a page has left that.

use std::sync::Arc;

use super::walk::Walk;
use crate::storage::Settings;
use crate::storage::shared::Shared;

pub async fn scrub(shared: Arc<Shared>) {
    let Settings { scrub_interval, scrub_bytes, .. } = shared.settings;
    loop {
        shared.host.sleep(scrub_interval).await;
        // A pass leaves newer files to the next one, or a busy log would keep it from ever ending.
        let newest = shared.state.lock().files.next_commit_address().file;
        let mut walk = Walk::new(|file| file <= newest);
        while let Some(load) = walk.next(&shared, scrub_bytes).await {
            load.run(&shared).await;
            shared.host.sleep(scrub_interval).await;
        }
    }
}
