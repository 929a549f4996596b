//! Views that are kept across a wait.
//!
//! A view keeps all that is overwritten after it. A client decides how long its reads wait, if only
//! by taking no replies, so the replica must be able to take their views back.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::Instant;
use stratum_store::Change;

use crate::{Database, Failure, FailureKind, Handle, View};

/// A view is taken back at the first apply batch past either. Those of a quiet shard cost nothing.
const WRITTEN_BYTES_MAX: u64 = 256 << 20;
const AGE_MAX: Duration = Duration::from_secs(60);
/// What a store keeps for a write, besides its key and value.
const WRITE_OVERHEAD: usize = 128;

type Slot = Mutex<Option<View>>;

/// A view, until its replica has written too much since. Whatever waits for a client keeps this
/// instead of a [`View`]. Clones share it.
#[derive(Clone)]
pub struct HeldView(Arc<Slot>);

impl HeldView {
    /// Do not keep the result across a wait.
    pub fn view(&self) -> Result<View, Failure> {
        let why = "the read waited too long for its turn; back off, and try again";
        self.0.lock().clone().ok_or_else(|| FailureKind::Overloaded.because(why))
    }
}

impl<D: Database> Handle<D> {
    /// For one of this replica's views, before a wait.
    pub fn hold(&self, view: View) -> HeldView {
        let (held, since) = (Arc::new(Mutex::new(Some(view))), self.host().now());
        self.replica.shared().held_views.0.lock().add(Arc::downgrade(&held), since);
        HeldView(held)
    }
}

/// All of one replica's.
#[derive(Default)]
pub(crate) struct HeldViews(Mutex<Holds>);

#[derive(Default)]
struct Holds {
    written_bytes: u64,
    oldest_first: VecDeque<Hold>,
}

struct Hold {
    slot: Weak<Slot>,
    since: Instant,
    written_before: u64,
}

impl Holds {
    fn add(&mut self, slot: Weak<Slot>, since: Instant) {
        let holds = &mut self.oldest_first;
        if holds.len() == holds.capacity() {
            holds.retain(|hold| hold.slot.strong_count() > 0);
            holds.reserve(holds.len());
        }
        holds.push_back(Hold { slot, since, written_before: self.written_bytes });
    }
}

impl HeldViews {
    /// Counts an apply batch, and takes back the views that have become too old.
    pub fn note_batch<'a>(&self, changes: impl Iterator<Item = Change<'a>>, now: Instant) {
        let bytes_of = |(key, value): Change| key.len() + value.map_or(0, <[u8]>::len);
        let bytes: usize = changes.map(|change| WRITE_OVERHEAD + bytes_of(change)).sum();
        let mut holds = self.0.lock();
        holds.written_bytes += bytes as u64;
        let written = holds.written_bytes;
        let is_old = |hold: &mut Hold| {
            written - hold.written_before > WRITTEN_BYTES_MAX || now - hold.since > AGE_MAX
        };
        let old = Vec::from_iter(std::iter::from_fn(|| holds.oldest_first.pop_front_if(is_old)));
        // Dropping a view may free much.
        drop(holds);
        for slot in old.iter().filter_map(|hold| hold.slot.upgrade()) {
            let _view = slot.lock().take();
        }
    }
}
