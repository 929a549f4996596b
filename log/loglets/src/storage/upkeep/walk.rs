//! Going through the whole index in short steps, while it keeps changing.

use stratum_host::yield_now;

use crate::storage::format::FileNumber;
use crate::storage::reader::Load;
use crate::storage::shared::Shared;
use crate::storage::state::{Index, Piece, State};

/// How much of the index is looked at before other tasks get their turn.
const STEP_PIECES_MAX: usize = 4096;

/// Visits the pieces of an index that lie in the files that are `chosen`.
pub struct Walk<F> {
    index: fn(&State) -> &Index,
    chosen: F,
    last_seen: Option<Piece>,
}

impl<F: Fn(FileNumber) -> bool> Walk<F> {
    pub fn new(index: fn(&State) -> &Index, chosen: F) -> Self {
        Self { index, chosen, last_seen: None }
    }

    /// The next pieces, of about `bytes_max` at most, or `None` at the end.
    pub async fn next(&mut self, shared: &Shared, bytes_max: usize) -> Option<Load> {
        loop {
            let load = self.step(shared, bytes_max)?;
            if !load.is_empty() {
                return Some(load);
            }
            yield_now().await;
        }
    }

    fn step(&mut self, shared: &Shared, bytes_max: usize) -> Option<Load> {
        let state = shared.state.lock();
        let from = self.last_seen.take();
        let pieces = ((self.index)(&state).after(from.as_ref()).take(STEP_PIECES_MAX))
            .inspect(|piece| self.last_seen = Some(piece.clone()))
            .filter(|piece| (self.chosen)(piece.extent.address().file));
        let load = Load::plan(&state, pieces, bytes_max);
        self.last_seen.is_some().then_some(load)
    }
}
