//! Charges a connection for what waits in its HTTP/2 windows: bytes that hyper has read from the
//! socket, and that no call has taken.
//!
//! Hyper does not say how many those are. So this counts what arrives and what is taken. The
//! difference is too high by the framing and by what hyper discards, and is corrected by the number
//! of bodies that can have anything waiting: those that have been woken, and not yet read dry.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};

use axum::body::Bytes;
use futures::task::AtomicWaker;
use hyper::body::{Body, Incoming};
use parking_lot::Mutex;
use stratum_access::{Account, Charge};

use crate::counted_io::ReadCounter;

/// Wide enough that flow control costs no round trip between calls.
pub(crate) const STREAM_WINDOW: u32 = 2 << 20;
pub(crate) const CONNECTION_WINDOW: u32 = 4 * STREAM_WINDOW;
/// After reading this much a connection yields, so that its calls take what has come. Hyper would
/// otherwise empty every connection's socket into its window before any call had run.
const TURN_BYTES_MAX: usize = 64 << 10;

#[derive(Clone)]
pub(crate) struct Window(Arc<Mutex<Tally>>);

struct Tally {
    /// Since the connection last settled. Hyper may not have woken their bodies yet.
    arrived: usize,
    /// Negative if a call on another thread has taken some of those.
    waiting: isize,
    ready_bodies: usize,
    charge: Charge,
}

/// A request's body.
pub(crate) struct Tracked {
    body: Incoming,
    readiness: Arc<Readiness>,
}

struct Readiness {
    window: Window,
    /// Both change only under the window's lock.
    is_ready: AtomicBool,
    was_woken: AtomicBool,
    reader: AtomicWaker,
}

impl Window {
    pub fn new(account: &Account) -> Self {
        let tally = Tally { arrived: 0, waiting: 0, ready_bodies: 0, charge: account.hold(0) };
        Self(Arc::new(Mutex::new(tally)))
    }

    /// Call it whenever hyper has dealt with what arrived.
    pub fn settle(&self) {
        let mut tally = self.0.lock();
        tally.waiting = (tally.waiting + std::mem::take(&mut tally.arrived).cast_signed()).max(0);
        tally.correct();
    }

    /// Whether anything has been read since it last settled.
    pub fn is_in_turn(&self) -> bool {
        self.0.lock().arrived > 0
    }

    pub fn track(&self, body: Incoming) -> Tracked {
        self.0.lock().ready_bodies += 1;
        let (is_ready, was_woken, reader) = (true.into(), false.into(), AtomicWaker::new());
        let readiness = Arc::new(Readiness { window: self.clone(), is_ready, was_woken, reader });
        Tracked { body, readiness }
    }
}

impl ReadCounter for Window {
    fn count(&self, bytes: usize) {
        self.0.lock().arrived += bytes;
    }

    fn poll_turn(&mut self, context: &mut Context) -> Poll<()> {
        if self.0.lock().arrived < TURN_BYTES_MAX {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }
}

impl Tally {
    fn correct(&mut self) {
        let most = (self.ready_bodies * STREAM_WINDOW as usize).min(CONNECTION_WINDOW as usize);
        self.waiting = self.waiting.min(most.cast_signed());
        self.charge.set(self.waiting.max(0).cast_unsigned());
    }
}

impl Tracked {
    /// Trailers count as an empty chunk.
    pub fn poll_chunk(&mut self, context: &Context) -> Poll<Option<hyper::Result<Bytes>>> {
        self.readiness.reader.register(context.waker());
        let waker = Waker::from(self.readiness.clone());
        let polled = Pin::new(&mut self.body).poll_frame(&mut Context::from_waker(&waker));
        let polled = polled.map_ok(|frame| frame.into_data().unwrap_or_default());
        let mut tally = self.readiness.window.0.lock();
        // The wake may have come after the poll found nothing.
        let was_woken = self.readiness.was_woken.swap(false, Relaxed);
        if let Poll::Ready(Some(Ok(chunk))) = &polled {
            tally.waiting -= chunk.len().cast_signed();
        }
        self.readiness.set(&mut tally, polled.is_ready() || was_woken);
        tally.correct();
        drop(tally);
        if polled.is_pending() && was_woken {
            return self.poll_chunk(context);
        }
        polled
    }
}

impl Readiness {
    fn set(&self, tally: &mut Tally, is_ready: bool) {
        tally.ready_bodies += usize::from(is_ready);
        tally.ready_bodies -= usize::from(self.is_ready.swap(is_ready, Relaxed));
    }
}

impl Wake for Readiness {
    fn wake(self: Arc<Self>) {
        let mut tally = self.window.0.lock();
        self.was_woken.store(true, Relaxed);
        self.set(&mut tally, true);
        drop(tally);
        self.reader.wake();
    }
}

/// Not when the body is dropped, since hyper may keep the waker, and wake it, after that.
impl Drop for Readiness {
    fn drop(&mut self) {
        let mut tally = self.window.0.lock();
        self.set(&mut tally, false);
        tally.correct();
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
