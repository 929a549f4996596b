//! Frees files that are pinned by a few live records, by writing those records again.
//!
//! All logs share the files, so one idle log that is never trimmed would otherwise keep the
//! space of all the others.

use std::collections::BTreeSet;
use std::sync::Arc;

use stratum_log::Offset;
use tokio::sync::oneshot;

use super::walk::Walk;
use crate::storage::format::FileNumber;
use crate::storage::reader::Loaded;
use crate::storage::shared::Shared;
use crate::storage::state::{Piece, State};
use crate::storage::{Urgency, Write, writer};

/// How much one step may add to a commit that others wait for.
const STEP_BYTES_MAX: usize = 256 << 10;

/// This many files' worth of waste is never worth any work.
const SLACK_FILES: u64 = 2;

pub async fn relocate(shared: Arc<Shared>) {
    loop {
        shared.wake_relocation.notified().await;
        let sparse = files_to_empty(&shared.state.lock());
        if !sparse.is_empty() {
            empty(&shared, &sparse).await;
            shared.wake_rotation.notify_one();
        }
    }
}

/// Nothing, until the closed files hold more waste than live records; then those that are less
/// than half live. So the files stay within twice what is live, a move frees more than it
/// writes, and a log that is trimmed in step with the others is never moved.
fn files_to_empty(state: &State) -> BTreeSet<FileNumber> {
    let usage: Vec<_> = (state.files.closed())
        .map(|(number, file)| (number, state.index.live_bytes(number), file.bytes()))
        .filter(|&(_, live, _)| live > 0)
        .collect();
    let live: u64 = usage.iter().map(|(_, live, _)| live).sum();
    let total: u64 = usage.iter().map(|(_, _, total)| total).sum();
    if total <= 2 * live + SLACK_FILES * state.files.active().capacity {
        return BTreeSet::new();
    }
    usage.iter().filter(|&&(_, live, total)| 2 * live < total).map(|usage| usage.0).collect()
}

async fn empty(shared: &Shared, files: &BTreeSet<FileNumber>) {
    let mut walk = Walk::new(|state| &state.index, |file| files.contains(&file));
    while let Some(load) = walk.next(shared, STEP_BYTES_MAX).await {
        write_again(shared, load.run(shared).await).await;
    }
}

/// These are ordinary duplicates, so a crash or a trim in the meantime needs no care.
async fn write_again(shared: &Shared, loaded: Vec<Loaded>) {
    let mut last_written = None;
    for (piece, records) in loaded {
        let Some(records) = records.filter(|_| is_wanted(shared, &piece)) else { continue };
        let Piece { loglet, offsets, .. } = piece;
        shared.host.mark("storage.records_relocated");
        let write =
            Write::Records { loglet, first: offsets.start, committed: Offset::ZERO, records };
        let (done, written) = oneshot::channel();
        writer::submit(
            shared,
            write,
            Urgency::Awaited,
            Box::new(|outcome| drop(done.send(outcome))),
        );
        last_written = Some(written);
    }
    if let Some(written) = last_written {
        // A failure is reported by the writer, and leaves the old copies in use.
        drop(written.await);
    }
}

/// Writing records again behind a `Forget` would bring them back. The next pass gets the rest.
fn is_wanted(shared: &Shared, piece: &Piece) -> bool {
    let state = shared.state.lock();
    !state.queue.is_forgetting()
        && piece.extent.address() >= state.loglet_states.forgotten_before(piece.loglet)
}
