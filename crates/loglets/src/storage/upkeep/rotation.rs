//! Keeps a file ready for the writer, retires the files that nothing points into, and is the
//! only one to save the manifest.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use stratum_host::Instant;

use super::supply::Supply;
use crate::storage::format::{FileNumber, Manifest};
use crate::storage::shared::Shared;
use crate::storage::state::{LogFile, State};

pub struct Rotation {
    shared: Arc<Shared>,
    supply: Arc<Mutex<Supply>>,
    saved_at: Instant,
    /// When the last file was prepared, and how much had been written by then.
    prepared_at: (Instant, u64),
}

impl Rotation {
    /// Gives the writer its first file, and makes what recovery decided durable.
    pub async fn start(shared: Arc<Shared>) -> io::Result<Self> {
        let now = shared.host.now();
        let supply =
            Arc::new(Mutex::new(Supply::new(shared.host.clone(), shared.settings.clone())));
        let mut rotation = Self { shared, supply, saved_at: now, prepared_at: (now, 0) };
        rotation.turn().await?;
        Ok(rotation)
    }

    pub async fn run(mut self) {
        while self.shared.check_health().is_ok() {
            self.shared.wake_relocation.notify_one();
            if self.wait_for_work().await
                && let Err(error) = self.turn().await
            {
                self.shared.fail(error);
            }
        }
    }

    /// Says that a turn is due, or else waits until one may be.
    async fn wait_for_work(&self) -> bool {
        let Shared { host, settings, state, wake_rotation, .. } = &*self.shared;
        let (files_need_work, manifest_is_behind) = {
            let state = state.lock();
            (!state.files.has_ready() || !emptied(&state).is_empty(), state.manifest_is_behind)
        };
        if files_need_work {
            return true;
        }
        if manifest_is_behind {
            let patience = self.saved_at + settings.vouch_interval - host.now();
            return host.timeout(patience, wake_rotation.notified()).await.is_err();
        }
        wake_rotation.notified().await;
        false
    }

    /// The order is what makes this safe: a new file exists before the manifest lists it and is
    /// listed before the writer sees it, and an old one is unlisted before it is touched.
    async fn turn(&mut self) -> io::Result<()> {
        let prepared = self.prepare_if_needed().await?;
        let (mut manifest, retired) = self.retire_emptied();
        manifest.files.extend(prepared.iter().map(|(number, file)| (*number, file.listed)));
        let disk = self.shared.host.disk();
        self.shared.host.unblock(move || manifest.save(&*disk)).await?;
        self.saved_at = self.shared.host.now();
        if let Some((number, file)) = prepared {
            self.shared.state.lock().files.add(number, file);
        }
        let file_bytes: u64 = self.shared.state.lock().files.iter().map(|(_, f)| f.bytes()).sum();
        self.shared.metrics.file_bytes.set(file_bytes as i64);
        if retired.is_empty() {
            return Ok(());
        }
        // The handles are closed over there too, since that is when the kernel frees the blocks.
        self.with_supply(|supply| {
            retired.into_iter().try_for_each(|(number, _file)| supply.take_back(number))
        })
        .await
    }

    async fn prepare_if_needed(&mut self) -> io::Result<Option<(FileNumber, LogFile)>> {
        let (number, written_bytes) = {
            let files = &self.shared.state.lock().files;
            if files.has_ready() {
                return Ok(None);
            }
            (files.next_number(), files.written_bytes())
        };
        let now = self.shared.host.now();
        let (then, written_then) = std::mem::replace(&mut self.prepared_at, (now, written_bytes));
        let bytes_per_second =
            ((written_bytes - written_then) as f64 / (now - then).as_secs_f64()) as u64;
        let file = self.with_supply(move |supply| supply.prepare(number, bytes_per_second)).await?;
        Ok(Some((number, file)))
    }

    /// Takes the emptied files out of use, and returns them with a manifest that does without.
    fn retire_emptied(&self) -> (Manifest, Vec<(FileNumber, LogFile)>) {
        let state = &mut *self.shared.state.lock();
        let retired = emptied(state).into_iter().map(|number| (number, state.files.remove(number)));
        let retired = retired.collect();
        state.manifest_is_behind = false;
        let files = state.files.iter().map(|(number, file)| (number, file.listed)).collect();
        (Manifest { disk_id: self.shared.disk_id, files, ledger: state.ledger.clone() }, retired)
    }

    async fn with_supply<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Supply) -> T + Send + 'static,
    ) -> T {
        let supply = self.supply.clone();
        self.shared.host.unblock(move || work(&mut supply.lock())).await
    }
}

fn emptied(state: &State) -> Vec<FileNumber> {
    let closed = state.files.closed().map(|(number, _)| number);
    closed.filter(|&number| state.index.live_bytes(number) == 0).collect()
}
