//! What the handle and the tasks have in common.

use std::io;
use std::mem::take;
use std::sync::Arc;

use parking_lot::Mutex;
use stratum_host::{Counter, Gauge, Histogram, Host, is_out_of_room};
use stratum_types::{DataOwner, DiskId};
use tokio::sync::{Notify, Semaphore, watch};

use super::recovery::Recovered;
use super::state::State;
use super::{Failed, Settings};

/// How many loads run at once: one for each core, within these. Each takes a thread and a buffer.
const LOADS_MIN: usize = 4;
const LOADS_MAX: usize = 16;

pub struct Shared {
    pub host: Host,
    pub settings: Settings,
    pub owner: DataOwner,
    pub disk_id: Mutex<DiskId>,
    /// Never held across I/O or a callback.
    pub state: Mutex<State>,
    pub wake_writer: Notify,
    pub wake_rotation: Notify,
    pub wake_relocation: Notify,
    pub wake_removal: Notify,
    pub damage: watch::Sender<u64>,
    pub failure: watch::Sender<Option<Failed>>,
    pub metrics: Metrics,
    pub load_slots: Arc<Semaphore>,
    /// Has a receiver for each change to the files that is under way.
    changing: watch::Sender<()>,
}

pub struct Metrics {
    pub commit_seconds: Histogram,
    pub written_bytes: Counter,
    pub damaged_chunks: Counter,
    pub file_bytes: Gauge,
}

impl Shared {
    pub fn new(host: Host, settings: Settings, recovered: Recovered) -> Self {
        let all = host.metrics();
        let metrics = Metrics {
            commit_seconds: all
                .seconds("storage_commit_seconds", "Time to write and sync a commit"),
            written_bytes: all.counter("storage_written_bytes", "Bytes committed to log files"),
            damaged_chunks: all
                .counter("storage_damaged_chunks", "Chunks of records found damaged"),
            file_bytes: all.gauge("storage_file_bytes", "Size of the log files in use"),
        };
        Self {
            load_slots: Arc::new(Semaphore::new(host.cores().clamp(LOADS_MIN, LOADS_MAX))),
            host,
            settings,
            owner: recovered.owner,
            disk_id: Mutex::new(recovered.disk_id),
            state: Mutex::new(recovered.state),
            wake_writer: Notify::new(),
            wake_rotation: Notify::new(),
            wake_relocation: Notify::new(),
            wake_removal: Notify::new(),
            damage: watch::Sender::new(0),
            failure: watch::Sender::new(None),
            metrics,
            changing: watch::Sender::new(()),
        }
    }

    /// Wraps blocking `work` that changes the files. It outlives a task that is stopped.
    pub fn counted<T, W: FnOnce() -> T>(&self, work: W) -> impl FnOnce() -> T + use<T, W> {
        let under_way = self.changing.subscribe();
        move || (work(), drop(under_way)).0
    }

    pub async fn until_files_rest(&self) {
        self.changing.closed().await;
    }

    /// Takes what another has recovered, in place of all that this one knew of the disk.
    pub fn adopt(&self, recovered: &Self) {
        let (state, fresh) = (&mut *self.state.lock(), take(&mut *recovered.state.lock()));
        *state = State { queue: take(&mut state.queue), ..fresh };
        *self.disk_id.lock() = *recovered.disk_id.lock();
    }

    pub fn check_health(&self) -> Result<(), Failed> {
        self.failure.borrow().clone().map_or(Ok(()), Err)
    }

    /// Stops acknowledging: a sync that succeeds after one has failed proves nothing.
    pub fn fail(&self, error: io::Error) -> Failed {
        // What a failing disk shows after this proves nothing. One that is only full has harmed
        // nothing that was acknowledged, and the watermark names no more than that.
        if !is_out_of_room(&error) {
            self.state.lock().watermark.clear();
        }
        self.check_health().err().unwrap_or_else(|| {
            let failed = Failed::from(error);
            self.host.mark("storage.failed");
            tracing::error!("{failed}");
            self.failure.send_replace(Some(failed.clone()));
            failed
        })
    }
}
