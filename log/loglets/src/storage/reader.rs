//! Reading: from memory if possible, or else from the files, checking every chunk.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use stratum_host::File;
use stratum_log::{LogletId, Offset, Record};

use super::format::stored_bytes;
use super::shared::Shared;
use super::state::{Piece, State};

/// Chunks this close together take one read: copying the gap costs less than a system call.
const GAP_BYTES_MAX: u64 = 4096;

pub async fn read(
    shared: &Shared,
    loglet: LogletId,
    wanted: Range<Offset>,
    bytes_max: usize,
) -> Vec<Record> {
    let mut run = Run { records: Vec::new(), rest: wanted, room_bytes: bytes_max };
    loop {
        let load = {
            let state = shared.state.lock();
            if run.rest.start < state.loglet_states.trimmed(loglet) {
                return run.records;
            }
            run.extend(state.cache.contiguous(loglet, run.rest.clone()).cloned());
            let pieces = state.index.contiguous(loglet, run.rest.clone());
            Load::plan(&state, pieces, run.room_bytes)
        };
        if load.is_empty() {
            return run.records;
        }
        // Where a chunk fails, the next turn finds a hole, or the place that it has moved to.
        run.extend(load.run(shared).await.into_iter().map_while(|(_, records)| records).flatten());
    }
}

/// The result of a read, so far.
struct Run {
    records: Vec<Record>,
    rest: Range<Offset>,
    room_bytes: usize,
}

impl Run {
    fn extend(&mut self, records: impl Iterator<Item = Record>) {
        for record in records {
            let bytes = stored_bytes(&record);
            if bytes > self.room_bytes && !self.records.is_empty() {
                self.rest.end = self.rest.start;
                return;
            }
            self.room_bytes = self.room_bytes.saturating_sub(bytes);
            self.rest.start += 1;
            self.records.push(record);
        }
    }
}

/// Pieces to fetch from the files in one trip to the blocking thread.
pub struct Load(Vec<(Piece, Arc<dyn File>)>);

impl Load {
    /// Takes `pieces` up to the one that passes `bytes_max`.
    pub fn plan(state: &State, pieces: impl Iterator<Item = Piece>, bytes_max: usize) -> Self {
        let (mut planned, mut bytes) = (Vec::new(), 0);
        for piece in pieces {
            bytes += piece.chunk.bytes as usize;
            let file = state.files.get(piece.chunk.address.file).handle.clone();
            planned.push((piece, file));
            if bytes > bytes_max {
                break;
            }
        }
        Self(planned)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Each piece with its records, or with `None` if it failed. The index no longer points to
    /// those that failed.
    pub async fn run(self, shared: &Shared) -> Vec<(Piece, Option<Vec<Record>>)> {
        let loaded = self.try_run(shared).await;
        for (piece, _) in loaded.iter().filter(|(_, records)| records.is_none()) {
            report_damage(shared, piece);
        }
        loaded
    }

    /// As [`run`](Self::run), but a failure changes nothing.
    pub async fn try_run(self, shared: &Shared) -> Vec<(Piece, Option<Vec<Record>>)> {
        shared.host.mark("storage.read_from_disk");
        shared.host.unblock(move || self.fetch()).await
    }

    fn fetch(self) -> Vec<(Piece, Option<Vec<Record>>)> {
        let spans = self.0.chunk_by(|(left, _), (right, _)| are_close(left, right));
        // What fails is read again by itself: the fault may have passed, or lie in a neighbour.
        let settle = |(loaded, alone): ((Piece, Option<_>), _)| match loaded {
            (_, None) => fetch_span(alone).next().expect("it has one piece"),
            loaded => loaded,
        };
        spans.flat_map(fetch_span).zip(self.0.chunks(1)).map(settle).collect()
    }
}

fn are_close(Piece { chunk: left, .. }: &Piece, Piece { chunk: right, .. }: &Piece) -> bool {
    let gap = right.address.byte.checked_sub(left.end_byte());
    left.address.file == right.address.file && gap.is_some_and(|gap| gap <= GAP_BYTES_MAX)
}

/// A sector that cannot be read counts as damage.
fn fetch_span(
    span: &[(Piece, Arc<dyn File>)],
) -> impl Iterator<Item = (Piece, Option<Vec<Record>>)> {
    let ((first, file), (last, _)) = (&span[0], &span[span.len() - 1]);
    let start = first.chunk.address.byte;
    let mut buffer = vec![0; last.chunk.within(start).end];
    let stored = file.read_at(start, &mut buffer).ok().map(|()| Bytes::from(buffer));
    span.iter().map(move |(piece, _)| {
        let chunk = stored.as_ref().map(|stored| stored.slice(piece.chunk.within(start)));
        (piece.clone(), chunk.and_then(|chunk| piece.chunk.decode(chunk, &piece.offsets)))
    })
}

/// A chunk also fails if its file was recycled under the read. That is no damage, and shows in
/// that the index has let go of the chunk already.
fn report_damage(shared: &Shared, Piece { loglet, chunk, .. }: &Piece) {
    if !shared.state.lock().drop_chunk(*loglet, chunk) {
        shared.host.mark("storage.read_overtaken");
        return;
    }
    shared.host.mark("storage.damage_found");
    tracing::warn!(
        ?loglet,
        offsets = ?chunk.offsets(),
        file = %chunk.address.file.path().display(),
        "records are damaged and now count as missing; check this disk"
    );
    shared.metrics.damaged_chunks.inc();
    shared.damage.send_modify(|count| *count += 1);
}
