//! Charges a connection for what it has sent and hyper still holds.
//!
//! Hyper does not say how much that is. A frame that waits for its call is a slice of the buffer
//! that it was read into, and keeps all of that, whatever else was in it. So this follows the frames
//! as they arrive. What is read is cut into blocks about as large as those buffers, and a block is
//! charged for as long as any frame in it waits.

use std::collections::{BTreeMap, VecDeque};
use std::pin::Pin;
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll};

use axum::body::Bytes;
use hyper::body::{Body, Incoming};
use parking_lot::Mutex;
use stratum_access::{Account, Charge};

use crate::FIELD_BYTES;
use crate::counted_io::ReadCounter;
use crate::frames::{Arrived, Frames, StreamId};

/// Wide enough that flow control costs no round trip between calls.
pub(crate) const STREAM_WINDOW: u32 = 2 << 20;
pub(crate) const CONNECTION_WINDOW: u32 = 4 * STREAM_WINDOW;
/// The least that HTTP/2 allows. Hyper's buffer grows to twice the largest frame, and never shrinks.
pub(crate) const FRAME_BYTES_MAX: u32 = 16 << 10;
const BLOCK_BYTES: usize = 2 * FRAME_BYTES_MAX as usize;
/// So many in HPACK's table are part of a connection's fixed cost: the paths of its usual methods.
const PSEUDO_HEADERS_FREE: usize = 16;
/// After reading this much a connection yields, so that its calls take what has come. Hyper would
/// otherwise empty every connection's socket into its window before any call had run.
const TURN_BYTES_MAX: usize = 64 << 10;

/// It is charged once it is full. Until then it is part of the connection's fixed cost.
type Block = Arc<OnceLock<Charge>>;
/// The block of each frame of one stream that has not been taken.
type Waiting = Mutex<VecDeque<Block>>;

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
    streams: BTreeMap<StreamId, Weak<Waiting>>,
    /// Those that have ended are forgotten when there are this many.
    streams_max: usize,
    /// The streams and the calls that have begun, and are still to be paired.
    new_streams: Vec<Arc<Waiting>>,
    new_calls: Vec<Arc<Mutex<Call>>>,
    /// For those, for unfinished frames, and for HPACK's table.
    charge: Charge,
}

#[derive(Default)]
struct Call {
    /// Its own, or all of those that it may be.
    streams: Arc<[Arc<Waiting>]>,
    /// Frames that it has taken, and that are still charged.
    taken: usize,
}

/// A request's body.
pub(crate) struct Tracked {
    body: Incoming,
    call: Arc<Mutex<Call>>,
}

impl Window {
    pub fn new(account: &Account) -> Self {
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
            charge: account.hold(0),
        })))
    }

    /// Call it whenever hyper has dealt with what arrived.
    pub fn settle(&self) {
        let mut tally = self.0.lock();
        tally.arrived = 0;
        if tally.is_level {
            tally.pair_calls_with_streams();
        }
        let bytes = tally.frames.unfinished_bytes() + tally.new_streams.len() * FIELD_BYTES;
        let blocks = tally.frames.table.pseudo_headers.saturating_sub(PSEUDO_HEADERS_FREE);
        tally.charge.set(bytes + blocks * BLOCK_BYTES);
    }

    /// Whether anything has been read since it last settled.
    pub fn is_in_turn(&self) -> bool {
        self.0.lock().arrived > 0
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
        tally.block_bytes += bytes.len();
        tally.is_level = false;
        while let Some(arrived) = tally.frames.next(&mut bytes) {
            tally.note(arrived);
        }
    }

    fn poll_turn(&mut self, context: &mut Context) -> Poll<()> {
        let mut tally = self.0.lock();
        tally.is_level = true;
        if tally.arrived < TURN_BYTES_MAX {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }
}

impl Tally {
    fn note(&mut self, arrived: Arrived) {
        match arrived {
            Arrived::Request(id) => {
                if self.streams.len() >= self.streams_max {
                    self.streams.retain(|_, waiting| waiting.strong_count() > 0);
                    self.streams_max = 2 * self.streams.len() + 8;
                }
                let waiting = Arc::default();
                self.streams.insert(id, Arc::downgrade(&waiting));
                self.new_streams.push(waiting);
            }
            Arrived::Data(id) => {
                if let Some(waiting) = self.streams.get(&id).and_then(Weak::upgrade) {
                    waiting.lock().push_back(self.block.clone());
                }
            }
        }
    }

    fn end_block(&mut self) {
        let bytes = std::mem::take(&mut self.block_bytes);
        if Arc::strong_count(&self.block) > 1 {
            let _ = std::mem::take(&mut self.block).set(self.charge.account().hold(bytes));
        }
    }

    /// Hyper gives requests in the order of their streams, but does not name those. So if it has
    /// refused one by itself, all that comes on any of them is charged until these calls end.
    fn pair_calls_with_streams(&mut self) {
        let streams = std::mem::take(&mut self.new_streams);
        let calls = std::mem::take(&mut self.new_calls);
        let all = (calls.len() != streams.len()).then(|| Arc::from(&streams[..]));
        for (call, own) in calls.into_iter().zip(streams) {
            let mut call = call.lock();
            call.streams = all.clone().unwrap_or_else(|| Arc::from([own]));
            call.release_taken();
        }
    }
}

impl Call {
    fn release_taken(&mut self) {
        if let [own] = &*self.streams {
            let mut waiting = own.lock();
            let count = std::mem::take(&mut self.taken).min(waiting.len());
            waiting.drain(..count);
        }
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
            (Window::new(&Account::UNLIMITED), tokio::io::duplex(1 << 20));
        let (mut stream, mut chunk) =
            (CountedIo::new(Box::new(near), window.clone()), [0; 16 << 10]);
        far.write_all(&[0; 1 << 20]).await.unwrap();
        for _ in 0..2 {
            let reads = (0..16).filter_map(|_| stream.read(&mut chunk).now_or_never());
            assert_eq!(reads.map(Result::unwrap).sum::<usize>(), TURN_BYTES_MAX);
            window.settle();
        }
    }
}
