//! Gives the space of surplus files back, a little at a time.
//!
//! Freeing blocks can hold up the whole disk: where the file system discards them, removing a
//! large file at once stalls every commit for tens of milliseconds.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use stratum_host::Instant;

use crate::storage::format::FileNumber;
use crate::storage::shared::Shared;
use crate::storage::state::State;

/// At most 200 MB/s.
const STEP_BYTES: u64 = 1 << 20;
const STEP_PAUSE: Duration = Duration::from_millis(5);

pub async fn remove_surplus(shared: Arc<Shared>) {
    loop {
        match take_expired(&shared) {
            Ok(number) => {
                if let Err(error) = remove_gently(&shared, number).await {
                    shared.fail(error);
                    return;
                }
                shared.host.sleep(STEP_PAUSE).await;
            }
            Err(Some(expiry)) => shared.host.sleep_until(expiry).await,
            Err(None) => shared.wake_removal.notified().await,
        }
    }
}

/// A surplus file whose time is up; or else when that will next be, if there is a surplus.
fn take_expired(shared: &Shared) -> Result<FileNumber, Option<Instant>> {
    let State { spares, overgrown, .. } = &mut *shared.state.lock();
    if let Some(number) = overgrown.pop() {
        return Ok(number);
    }
    let surplus = spares.front().filter(|_| spares.len() > shared.settings.spare_files);
    let &(number, since) = surplus.ok_or(None)?;
    let expiry = since + shared.settings.surplus_file_life;
    if shared.host.now() < expiry {
        return Err(Some(expiry));
    }
    spares.pop_front();
    Ok(number)
}

pub async fn remove_gently(shared: &Shared, number: FileNumber) -> io::Result<()> {
    let host = &shared.host;
    host.mark("storage.file_removed");
    loop {
        let disk = host.disk();
        let step = host.unblock(shared.counted(move || {
            let file = disk.open(&number.path())?;
            match file.size()?.checked_sub(STEP_BYTES) {
                Some(rest) => file.truncate(rest).map(|()| false),
                None => disk.remove(&number.path()).map(|()| true),
            }
        }));
        if step.await? {
            return Ok(());
        }
        host.sleep(STEP_PAUSE).await;
    }
}
