//! Reading: from memory if possible, or else from the files, checking every chunk.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use stratum_host::File;
use stratum_log::{LogletId, Offset, Record};

use super::format::{Salt, stored_bytes};
use super::shared::Shared;
use super::state::{Piece, State};

/// Extents this close together take one read: copying the gap costs less than a system call.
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

pub fn bytes_to_load(
    state: &State,
    loglet: LogletId,
    wanted: Range<Offset>,
    bytes_max: usize,
) -> usize {
    let Some(uncached) = state.cache.first_gap(loglet, wanted.clone()) else { return 0 };
    let pieces = state.index.contiguous(loglet, uncached.start..wanted.end);
    let spans = Load::plan(state, pieces, bytes_max).0.into_iter().map(|it| it.piece.extent.span());
    spans.map(|span| (span.end - span.start) as usize).sum()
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
pub struct Load(Vec<Planned>);

struct Planned {
    piece: Piece,
    file: Arc<dyn File>,
    salt: Salt,
}

/// A piece with its records, or with `None` if it failed.
pub type Loaded = (Piece, Option<Vec<Record>>);

impl Load {
    /// Takes `pieces` up to the one that passes `bytes_max`.
    pub fn plan(state: &State, pieces: impl Iterator<Item = Piece>, bytes_max: usize) -> Self {
        let (mut planned, mut bytes) = (Vec::new(), 0);
        for piece in pieces {
            let (span, file) = (piece.extent.span(), state.files.get(piece.extent.address().file));
            bytes += (span.end - span.start) as usize;
            planned.push(Planned { piece, file: file.handle.clone(), salt: file.listed.salt });
            if bytes > bytes_max {
                break;
            }
        }
        Self(planned)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A piece may come in several parts. The index no longer points to those that failed.
    pub async fn run(self, shared: &Shared) -> Vec<Loaded> {
        let loaded = self.try_run(shared).await;
        for (piece, _) in loaded.iter().filter(|(_, records)| records.is_none()) {
            report_damage(shared, piece);
        }
        loaded
    }

    /// As [`run`](Self::run), but a failure changes nothing.
    pub async fn try_run(self, shared: &Shared) -> Vec<Loaded> {
        shared.host.mark("storage.read_from_disk");
        let slot = shared.load_slots.clone().acquire_owned().await;
        shared.host.unblock_read(move || (self.fetch(), drop(slot)).0).await
    }

    fn fetch(self) -> Vec<Loaded> {
        let spans = self.0.chunk_by(|left, right| are_close(&left.piece, &right.piece));
        // What fails is read again by itself: the fault may have passed, or lie in a neighbour.
        let settle = |(parts, alone): (Vec<Loaded>, _)| match parts.iter().all(|it| it.1.is_some())
        {
            true => parts,
            false => fetch_span(alone).next().expect("it has one piece"),
        };
        spans.flat_map(fetch_span).zip(self.0.chunks(1)).flat_map(settle).collect()
    }
}

fn are_close(Piece { extent: left, .. }: &Piece, Piece { extent: right, .. }: &Piece) -> bool {
    let gap = right.span().start.checked_sub(left.span().end);
    left.address().file == right.address().file && gap.is_some_and(|gap| gap <= GAP_BYTES_MAX)
}

/// Gives the parts of each piece. A sector that cannot be read counts as damage.
fn fetch_span(span: &[Planned]) -> impl Iterator<Item = Vec<Loaded>> {
    let (first, last) = (&span[0], &span[span.len() - 1]);
    let start = first.piece.extent.span().start;
    let within = move |byte: u64| (byte - start) as usize;
    let mut buffer = vec![0; within(last.piece.extent.span().end)];
    let stored = first.file.read_at(start, &mut buffer).ok().map(|()| Bytes::from(buffer));
    span.iter().map(move |Planned { piece, salt, .. }| {
        let Piece { loglet, offsets, extent } = piece;
        let parts = match &stored {
            Some(stored) => {
                let own = stored.slice(within(extent.span().start)..within(extent.span().end));
                extent.decode(*loglet, *salt, own, offsets.clone())
            }
            None => vec![(extent.offsets(), None)],
        };
        let part = |(offsets, records)| (Piece { offsets, ..piece.clone() }, records);
        parts.into_iter().map(part).collect()
    })
}

/// A chunk also fails if its file was recycled under the read. That is no damage, and shows in
/// that the index has let go of the chunk already.
fn report_damage(shared: &Shared, piece: &Piece) {
    if !shared.state.lock().drop_piece(piece) {
        shared.host.mark("storage.read_overtaken");
        return;
    }
    shared.host.mark("storage.damage_found");
    tracing::warn!(
        loglet = ?piece.loglet,
        offsets = ?piece.offsets,
        file = %piece.extent.address().file.path().display(),
        "records are damaged and now count as missing; check this disk"
    );
    shared.metrics.damaged_chunks.inc();
    shared.damage.send_modify(|count| *count += 1);
}
