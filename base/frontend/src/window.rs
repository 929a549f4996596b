//! Charges a connection for what it has sent and hyper still holds.
//!
//! Hyper does not say how much that is. A frame that waits for its call is a slice of the buffer
//! that it was read into, and keeps all of that, whatever else was in it. So this follows the frames
//! as they arrive. What is read is cut into blocks about as large as those buffers, and a block is
//! charged for as long as any frame in it waits.
//!
//! Hyper's tables also grow to fit the most streams and frames that they have had at once, and never
//! shrink. That is charged to the memory for connections, until this one ends.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::pin::Pin;
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll};

use axum::body::Bytes;
use hyper::body::{Body, Incoming};
use parking_lot::Mutex;
use stratum_access::{Charge, Permit};

use crate::FIELD_BYTES;
use crate::counted_io::ReadCounter;
use crate::frames::{Arrived, Frames, StreamId};

/// Wide enough that flow control costs no round trip between calls.
pub(crate) const STREAM_WINDOW: u32 = 2 << 20;
pub(crate) const CONNECTION_WINDOW: u32 = 4 * STREAM_WINDOW;
/// The least that HTTP/2 allows. Hyper's buffer grows to twice the largest frame, and never shrinks.
pub(crate) const FRAME_BYTES_MAX: u32 = 16 << 10;
const BLOCK_BYTES: usize = 2 * FRAME_BYTES_MAX as usize;
/// Hyper's buffer is this large until a frame needs more.
const BUFFER_BYTES_MIN: usize = 8 << 10;
/// So many in HPACK's table are part of a connection's lasting cost: the paths of its usual methods.
const PSEUDO_HEADERS_USUAL: usize = 16;
/// What a frame takes in hyper's tables, which double when they are full. A stream takes more.
const SLOT_BYTES: usize = 512;
const SLOTS_OF_STREAM: usize = 3;
/// After reading this much a connection yields, so that its calls take what has come. Hyper would
/// otherwise empty every connection's socket into its window before any call had run.
const TURN_BYTES_MAX: usize = 64 << 10;

/// It is charged once it is full. Until then it is part of the connection's fixed cost.
type Block = Arc<OnceLock<Charge>>;
/// Its clones count what is in hyper's tables.
pub(crate) type Slot = Arc<()>;

struct Stream {
    /// Its frames that have not been taken.
    waiting: VecDeque<(Block, Slot)>,
    /// Its call is known.
    is_claimed: bool,
    _slots: [Slot; SLOTS_OF_STREAM],
}

/// Streams that began together, of which hyper has refused some.
struct Unsorted {
    streams: Vec<Arc<Mutex<Stream>>>,
    _charge: Charge,
}

/// Hyper and this no longer agree on what has come, so the connection must be closed.
pub(crate) struct Lost;

#[derive(Clone)]
pub(crate) struct Window(Arc<Mutex<Tally>>);

struct Tally {
    /// Since the connection last settled.
    arrived: usize,
    /// Hyper has asked for more, so it has dealt with every whole frame.
    is_level: bool,
    frames: Frames,
    block: Block,
    block_bytes: usize,
    streams: BTreeMap<StreamId, Weak<Mutex<Stream>>>,
    /// Those that have ended are forgotten when there are this many.
    streams_max: usize,
    /// The streams and the calls that have begun, and are still to be paired.
    new_streams: Vec<Arc<Mutex<Stream>>>,
    new_calls: Vec<Arc<Mutex<Call>>>,
    /// For those, for unfinished frames, and for HPACK's table.
    charge: Charge,
    slot: Slot,
    slots_max: usize,
    read_bytes: usize,
    lasting: Charge,
}

#[derive(Default)]
struct Call {
    own: Option<Arc<Mutex<Stream>>>,
    /// Until that is known, those that it may be.
    candidates: Option<(Arc<Unsorted>, Range<usize>)>,
    /// Frames that it has taken, and that are still charged.
    taken: usize,
}

/// A request's body.
pub(crate) struct Tracked {
    body: Incoming,
    call: Arc<Mutex<Call>>,
}

impl Window {
    pub fn new(permit: &Permit) -> Self {
        Self(Arc::new(Mutex::new(Tally {
            arrived: 0,
            is_level: true,
            frames: Frames::default(),
            block: Block::default(),
            block_bytes: 0,
            streams: BTreeMap::new(),
            streams_max: 0,
            new_streams: Vec::new(),
            new_calls: Vec::new(),
            charge: permit.account().hold(0),
            slot: Slot::default(),
            slots_max: 0,
            read_bytes: 0,
            lasting: permit.lasting_account().hold(0),
        })))
    }

    /// Call it whenever hyper has dealt with what arrived.
    pub fn settle(&self) -> Result<(), Lost> {
        let mut tally = self.0.lock();
        tally.arrived = 0;
        if tally.is_level {
            tally.pair_calls_with_streams()?;
        }
        let bytes = tally.frames.unfinished_bytes() + tally.new_streams.len() * FIELD_BYTES;
        let blocks = tally.frames.table.pseudo_headers.saturating_sub(PSEUDO_HEADERS_USUAL);
        tally.charge.set(bytes + blocks * BLOCK_BYTES);
        tally.charge_for_growth();
        if tally.frames.is_lost { Err(Lost) } else { Ok(()) }
    }

    /// Keep one for each part of a reply, until it is sent.
    pub fn slot(&self) -> Slot {
        self.0.lock().slot.clone()
    }

    /// Whether anything has been read since it last settled.
    pub fn is_in_turn(&self) -> bool {
        self.0.lock().arrived > 0
    }

    /// Call it whenever hyper asks for more. The connection yields once it has read `bytes_max`.
    pub fn poll_turn_of(&self, bytes_max: usize, context: &mut Context) -> Poll<()> {
        let mut tally = self.0.lock();
        tally.is_level = true;
        if tally.arrived < bytes_max {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }

    /// Call it for every request that hyper gives, in that order.
    pub fn track(&self, body: Incoming) -> Tracked {
        let call = Arc::<Mutex<Call>>::default();
        self.0.lock().new_calls.push(call.clone());
        Tracked { body, call }
    }
}

impl ReadCounter for Window {
    fn count(&self, mut bytes: &[u8]) {
        let mut tally = self.0.lock();
        if tally.block_bytes >= BLOCK_BYTES {
            tally.end_block();
        }
        tally.arrived += bytes.len();
        tally.read_bytes = tally.read_bytes.saturating_add(bytes.len());
        tally.block_bytes += bytes.len();
        tally.is_level = false;
        while let Some(arrived) = tally.frames.next(&mut bytes) {
            tally.note(arrived);
        }
        tally.count_slots();
    }

    fn poll_turn(&mut self, context: &mut Context) -> Poll<usize> {
        self.poll_turn_of(TURN_BYTES_MAX, context).map(|()| usize::MAX)
    }
}

impl Tally {
    fn note(&mut self, arrived: Arrived) {
        match arrived {
            Arrived::Request(id) => {
                if self.streams.len() >= self.streams_max {
                    self.streams.retain(|_, stream| stream.strong_count() > 0);
                    self.streams_max = 2 * self.streams.len() + 8;
                }
                let (waiting, _slots) =
                    (VecDeque::new(), std::array::from_fn(|_| self.slot.clone()));
                let stream = Arc::new(Mutex::new(Stream { waiting, is_claimed: false, _slots }));
                self.streams.insert(id, Arc::downgrade(&stream));
                self.new_streams.push(stream);
            }
            Arrived::Data(id) => {
                if let Some(stream) = self.streams.get(&id).and_then(Weak::upgrade) {
                    stream.lock().waiting.push_back((self.block.clone(), self.slot.clone()));
                }
            }
        }
    }

    fn count_slots(&mut self) {
        self.slots_max = self.slots_max.max(Arc::strong_count(&self.slot));
    }

    fn charge_for_growth(&mut self) {
        self.count_slots();
        let buffer_bytes = BUFFER_BYTES_MIN.max(2 * self.frames.longest_bytes);
        let buffers = 1 + self.frames.table.pseudo_headers.min(PSEUDO_HEADERS_USUAL);
        let grown = self.read_bytes.min(buffers * buffer_bytes).saturating_sub(BUFFER_BYTES_MIN);
        self.lasting.set(self.slots_max * SLOT_BYTES + grown);
    }

    fn end_block(&mut self) {
        let bytes = std::mem::take(&mut self.block_bytes);
        if Arc::strong_count(&self.block) > 1 {
            let _ = std::mem::take(&mut self.block).set(self.charge.account().hold(bytes));
        }
    }

    /// Hyper gives requests in the order of their streams, but does not name those. So if it has
    /// refused some by itself, a call's stream may be up to that many further on.
    fn pair_calls_with_streams(&mut self) -> Result<(), Lost> {
        let streams = std::mem::take(&mut self.new_streams);
        let calls = std::mem::take(&mut self.new_calls);
        let refused = streams.len().checked_sub(calls.len()).ok_or(Lost)?;
        let unsorted = (refused > 0).then(|| {
            let _charge = self.charge.account().hold(streams.len() * FIELD_BYTES);
            Arc::new(Unsorted { streams: streams.clone(), _charge })
        });
        for (first, (call, own)) in calls.into_iter().zip(streams).enumerate() {
            let mut call = call.lock();
            match unsorted.clone() {
                Some(unsorted) => call.candidates = Some((unsorted, first..first + refused + 1)),
                None => call.own = Some(own),
            }
            call.release_taken();
        }
        Ok(())
    }
}

impl Call {
    fn release_taken(&mut self) {
        self.rule_out_candidates();
        if let Some(own) = &self.own {
            let waiting = &mut own.lock().waiting;
            waiting.drain(..std::mem::take(&mut self.taken).min(waiting.len()));
        }
    }

    /// Its stream is no other call's, and has had all the frames that it has taken.
    fn rule_out_candidates(&mut self) {
        let Some((unsorted, range)) = &mut self.candidates else { return };
        let is_not_its = |index: usize| {
            let stream = unsorted.streams[index].lock();
            stream.is_claimed || stream.waiting.len() < self.taken
        };
        while range.len() > 1 {
            match (is_not_its(range.start), is_not_its(range.end - 1)) {
                (true, _) => range.start += 1,
                (_, true) => range.end -= 1,
                _ => return,
            }
        }
        self.own.insert(unsorted.streams[range.start].clone()).lock().is_claimed = true;
        self.candidates = None;
    }
}

impl Tracked {
    /// Trailers count as an empty chunk.
    pub fn poll_chunk(&mut self, context: &mut Context) -> Poll<Option<hyper::Result<Bytes>>> {
        let polled = Pin::new(&mut self.body).poll_frame(context);
        let polled = polled.map_ok(|frame| frame.into_data().unwrap_or_default());
        if matches!(&polled, Poll::Ready(Some(Ok(chunk))) if !chunk.is_empty()) {
            let mut call = self.call.lock();
            call.taken += 1;
            call.release_taken();
        }
        polled
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::counted_io::CountedIo;

    #[tokio::test]
    async fn a_connection_reads_one_turns_worth_however_often_hyper_asks() {
        let (window, (near, mut far)) =
            (Window::new(&Permit::UNLIMITED), tokio::io::duplex(1 << 20));
        let (mut stream, mut chunk) =
            (CountedIo::new(Box::new(near), window.clone()), [0; 16 << 10]);
        far.write_all(&[0; 1 << 20]).await.unwrap();
        for _ in 0..2 {
            let reads = (0..16).filter_map(|_| stream.read(&mut chunk).now_or_never());
            assert_eq!(reads.map(Result::unwrap).sum::<usize>(), TURN_BYTES_MAX);
            let _ = window.settle();
        }
    }
}
