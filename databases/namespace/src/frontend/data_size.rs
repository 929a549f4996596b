//! About how many bytes the namespace's nodes take, for `mntr`. It is measured only when it is asked for.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use stratum_host::Instant;
use stratum_stack::{ByteCount, Database, Handle, Replica};
use tokio::sync::Mutex;

use crate::Namespace;

const FRESH_FOR: Duration = Duration::from_secs(5);
/// If the disk takes longer, the last figure must do.
const MEASURING_WAIT: Duration = Duration::from_millis(200);
/// A namespace that takes more steps to count goes by the sizes of the store's files.
const STEPS_MAX: usize = 4;

#[derive(Default)]
pub(super) struct DataSize {
    last: Arc<AtomicU64>,
    /// It is locked while the size is measured.
    fresh_until: Arc<Mutex<Instant>>,
}

impl DataSize {
    pub async fn of(&self, handle: &Handle<Namespace>) -> u64 {
        let host = handle.host();
        if let Ok(mut fresh_until) = self.fresh_until.clone().try_lock_owned()
            && host.now() >= *fresh_until
        {
            let (handle, last) = (handle.clone(), self.last.clone());
            let measuring = host.unblock(move || {
                if let Some(bytes) = measure(handle.replica()) {
                    last.store(bytes, Relaxed);
                }
                *fresh_until = handle.host().now() + FRESH_FOR;
            });
            let _ = host.timeout(MEASURING_WAIT, measuring).await;
        }
        self.last.load(Relaxed)
    }
}

fn measure(replica: &Replica) -> Option<u64> {
    let mut count = ByteCount::default();
    for _ in 0..STEPS_MAX {
        count = replica.count_bytes(Namespace::NAME, None, count)?;
        if !count.is_under_way() {
            return count.total();
        }
    }
    Some(replica.disk_bytes_of(Namespace::NAME, None)?.max(count.so_far()))
}
