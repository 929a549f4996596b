//! Bounds what `h2` holds for a connection, and charges for it.
//!
//! A connection reads one turn's worth from its socket, and then takes every call and all data out
//! of `h2`. That leaves unfinished frames, HPACK's table, and refusals that the client has not taken.
//! `h2` does not say how much those are, so this follows the frames as they arrive.
//!
//! The tables of `h2` also grow to fit the most streams and frames that they have had at once, and
//! never shrink. That is charged to the memory for connections, until this one ends.

use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use stratum_access::{Charge, Permit};

use crate::counted_io::ReadCounter;
use crate::frames::{Arrived, Frames};
use crate::lasting::STREAMS_MAX;

/// The least that HTTP/2 allows. The read buffer grows to twice the largest frame, and never shrinks.
pub(crate) const FRAME_BYTES_MAX: u32 = 16 << 10;
const BUFFER_BYTES_MAX: usize = 2 * FRAME_BYTES_MAX as usize;
/// The read buffer is this large until a frame needs more.
const BUFFER_BYTES_MIN: usize = 8 << 10;
/// So many in HPACK's table are part of a connection's lasting cost: the paths of its usual methods.
const PSEUDO_HEADERS_USUAL: usize = 16;
/// What a frame takes in the tables of `h2`, which double when they are full. A stream takes more.
const SLOT_BYTES: usize = 512;
pub(crate) const SLOTS_OF_STREAM: usize = 3;
/// A connection whose socket is full is not read while its refusals may take more slots than this.
const UNCLAIMED_SLOTS_MAX: usize = SLOTS_OF_STREAM * STREAMS_MAX as usize;
/// After reading this much a connection yields, so that its calls take what has come. `h2` would
/// otherwise empty the socket before any call had run.
const TURN_BYTES_MAX: usize = 64 << 10;
/// It may read more in long frames of data, which cost little to take. A stream then sees an
/// overload in its own backlog, and can refuse it many times faster than it serves calls.
const LONG_TURN_BYTES_MAX: usize = 512 << 10;

/// Its clones count what open calls keep in the tables of `h2`.
pub(crate) type Slot = Arc<()>;

/// The client has sent a frame that HTTP/2 forbids, so the connection must be closed.
pub(crate) struct ForbiddenFrame;

#[derive(Clone)]
pub(crate) struct Window(Arc<Mutex<Tally>>);

struct Tally {
    /// Bytes read in this turn.
    arrived: usize,
    frames: Frames,
    /// For the frames that were read and not taken out of `h2`. It may have queued a refusal of each.
    unclaimed_slots: usize,
    is_socket_full: bool,
    /// Reading has stopped until the client takes its refusals.
    is_paused: bool,
    /// For unfinished frames, and for HPACK's table.
    charge: Charge,
    slot: Slot,
    slots_max: usize,
    read_bytes: usize,
    lasting: Charge,
}

impl Window {
    pub fn new(permit: &Permit) -> Self {
        Self(Arc::new(Mutex::new(Tally {
            arrived: 0,
            frames: Frames::default(),
            unclaimed_slots: 0,
            is_socket_full: false,
            is_paused: false,
            charge: permit.account().hold(0),
            slot: Slot::default(),
            slots_max: 0,
            read_bytes: 0,
            lasting: permit.lasting_account().hold(0),
        })))
    }

    /// Ends a turn, in which so many `calls` and `data_frames` were taken out of `h2`.
    pub fn end_turn(
        &self,
        calls: usize,
        data_frames: usize,
        context: &Context,
    ) -> Result<(), ForbiddenFrame> {
        let tally = &mut *self.0.lock();
        (tally.arrived, tally.frames.bulk_bytes) = (0, 0);
        // Unless the socket is full, `h2` has sent every refusal.
        tally.unclaimed_slots = match tally.is_socket_full {
            true => tally.unclaimed_slots.saturating_sub(calls * SLOTS_OF_STREAM + data_frames),
            false => 0,
        };
        let must_pause = tally.unclaimed_slots > UNCLAIMED_SLOTS_MAX;
        if std::mem::replace(&mut tally.is_paused, must_pause) && !must_pause {
            context.waker().wake_by_ref();
        }
        let buffers = tally.frames.table.pseudo_headers.saturating_sub(PSEUDO_HEADERS_USUAL);
        tally.charge.set(tally.frames.unfinished_bytes() + buffers * BUFFER_BYTES_MAX);
        tally.charge_for_growth();
        if tally.frames.has_forbidden { Err(ForbiddenFrame) } else { Ok(()) }
    }

    /// Keep [`SLOTS_OF_STREAM`] for each call, and one for each part of a reply until it is sent.
    pub fn slots<const COUNT: usize>(&self) -> [Slot; COUNT] {
        let tally = self.0.lock();
        std::array::from_fn(|_| tally.slot.clone())
    }

    /// How much the connection has read in all.
    pub fn read_bytes(&self) -> usize {
        self.0.lock().read_bytes
    }

    /// Whether anything has been read since the last turn ended.
    pub fn is_in_turn(&self) -> bool {
        self.0.lock().arrived > 0
    }

    /// Call it before each read. The connection yields once it has read `bytes_max` in a turn.
    pub fn poll_turn_of(&self, bytes_max: usize, context: &mut Context) -> Poll<()> {
        let tally = self.0.lock();
        if tally.is_paused {
            // The full socket wakes the connection when it has room.
            return Poll::Pending;
        }
        if tally.arrived < bytes_max {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }
}

impl ReadCounter for Window {
    fn count(&self, mut bytes: &[u8]) {
        let mut tally = self.0.lock();
        tally.arrived += bytes.len();
        tally.read_bytes = tally.read_bytes.saturating_add(bytes.len());
        while let Some(arrived) = tally.frames.next(&mut bytes) {
            tally.unclaimed_slots += match arrived {
                Arrived::Stream => SLOTS_OF_STREAM,
                Arrived::Data => 1,
            };
        }
        tally.count_slots();
    }

    fn poll_turn(&mut self, context: &mut Context) -> Poll<usize> {
        let bytes_max = LONG_TURN_BYTES_MAX.min(TURN_BYTES_MAX + self.0.lock().frames.bulk_bytes);
        self.poll_turn_of(bytes_max, context).map(|()| usize::MAX)
    }

    fn note_write(&self, is_socket_full: bool) {
        self.0.lock().is_socket_full = is_socket_full;
    }
}

impl Tally {
    fn count_slots(&mut self) {
        self.slots_max = self.slots_max.max(Arc::strong_count(&self.slot) + self.unclaimed_slots);
    }

    fn charge_for_growth(&mut self) {
        self.count_slots();
        let buffer_bytes = BUFFER_BYTES_MIN.max(2 * self.frames.longest_bytes);
        let buffers = 1 + self.frames.table.pseudo_headers.min(PSEUDO_HEADERS_USUAL);
        let grown = self.read_bytes.min(buffers * buffer_bytes).saturating_sub(BUFFER_BYTES_MIN);
        self.lasting.set(self.slots_max * SLOT_BYTES + grown);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::counted_io::CountedIo;

    #[tokio::test]
    async fn a_connection_reads_one_turns_worth_however_often_it_is_asked() {
        let (window, (near, mut far)) =
            (Window::new(&Permit::UNLIMITED), tokio::io::duplex(1 << 20));
        let (mut stream, mut chunk) =
            (CountedIo::new(Box::new(near), window.clone()), [0; 16 << 10]);
        far.write_all(&[0; 1 << 20]).await.unwrap();
        for _ in 0..2 {
            let reads = (0..16).filter_map(|_| stream.read(&mut chunk).now_or_never());
            assert_eq!(reads.map(Result::unwrap).sum::<usize>(), TURN_BYTES_MAX);
            let _ = window.end_turn(0, 0, &Context::from_waker(std::task::Waker::noop()));
        }
    }
}
