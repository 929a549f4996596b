//! Keeps a file ready for the writer, retires the files that nothing points into, and is the
//! only one to save the manifest.

use std::io;
use std::sync::Arc;

use stratum_host::{Instant, yield_now};

use super::preparation::Preparer;
use crate::storage::Settings;
use crate::storage::format::{FileNumber, Manifest};
use crate::storage::shared::Shared;
use crate::storage::state::State;

pub struct Rotation {
    shared: Arc<Shared>,
    preparer: Preparer,
    saved_at: Instant,
}

impl Rotation {
    pub fn new(shared: Arc<Shared>, preparer: Preparer) -> Self {
        Self { saved_at: shared.host.now(), shared, preparer }
    }

    /// Gives the writer its first file, and makes what recovery decided durable.
    pub async fn first_turn(shared: Arc<Shared>) -> io::Result<Preparer> {
        let preparer = Preparer::new(shared.host.now());
        let mut rotation = Self::new(shared, preparer);
        rotation.turn().await.map(|()| rotation.preparer)
    }

    pub async fn run(mut self) {
        while self.shared.check_health().is_ok() {
            while self.shared.state.lock().sweep() {
                yield_now().await;
            }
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
        let prepared = self.preparer.prepare_if_needed(&self.shared).await?;
        let (mut manifest, retired) = self.retire_emptied();
        manifest.files.extend(prepared.iter().map(|(number, file)| (*number, file.listed)));
        let disk = self.shared.host.disk();
        self.shared.host.unblock(self.shared.counted(move || manifest.save(&*disk))).await?;
        self.saved_at = self.shared.host.now();

        let state = &mut *self.shared.state.lock();
        if let Some((number, file)) = prepared {
            state.files.add(number, file);
        }
        let Settings { file_bytes_max, commit_bytes_max, .. } = self.shared.settings;
        for (number, bytes) in retired {
            match bytes <= file_bytes_max + commit_bytes_max as u64 {
                true => state.spares.push_back((number, self.saved_at)),
                false => state.overgrown.push(number),
            }
        }
        self.shared.wake_removal.notify_one();
        let file_bytes: u64 = state.files.iter().map(|(_, file)| file.bytes()).sum();
        self.shared.metrics.file_bytes.set(file_bytes as i64);
        Ok(())
    }

    /// Takes the emptied files out of use, and returns a manifest without them, and their sizes.
    fn retire_emptied(&self) -> (Manifest, Vec<(FileNumber, u64)>) {
        let state = &mut *self.shared.state.lock();
        let emptied = emptied(state).into_iter();
        let retired = emptied.map(|number| (number, state.files.remove(number).bytes())).collect();
        state.manifest_is_behind = false;
        let files = state.files.iter().map(|(number, file)| (number, file.listed)).collect();
        let lineage = state.lineage.as_of(&state.watermark);
        let (stamp, disk_id) = (self.shared.owner.stamp(), *self.shared.disk_id.lock());
        (
            Manifest { stamp, disk_id, lineage, files, loglet_states: state.loglet_states.clone() },
            retired,
        )
    }
}

fn emptied(state: &State) -> Vec<FileNumber> {
    let closed = state.files.closed().map(|(number, _)| number);
    closed.filter(|&number| !state.is_needed(number)).collect()
}
