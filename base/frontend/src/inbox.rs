//! The data that has arrived for each of a connection's calls, and that the call has not read yet.
//!
//! Inside `h2`, a waiting frame costs a slot in a table and keeps the whole buffer that it was read
//! into. So the connection copies every frame out at once, and charges for the copy. The client gets
//! its flow-control credit back only when the call reads the data, so a slow call slows its sender.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};

use axum::body::{Bytes, HttpBody};
use h2::RecvStream;
use hyper::body::Frame;
use parking_lot::Mutex;
use stratum_access::{Account, Charge};

/// Small frames are joined into chunks of up to this size.
const CHUNK_BYTES: usize = 16 << 10;

/// One connection's inboxes for which `h2` has something new.
#[derive(Clone, Default)]
pub(crate) struct Inboxes(Arc<Mutex<Vec<Weak<Mutex<Unread>>>>>);

/// A request's body.
pub(crate) struct Inbox(Arc<Mutex<Unread>>);

struct Unread {
    stream: RecvStream,
    /// `h2` wakes this when the stream has something new.
    on_arrival: Waker,
    chunks: VecDeque<Vec<u8>>,
    charge: Charge,
    has_ended: bool,
    error: Option<h2::Error>,
    reader: Option<Waker>,
}

struct OnArrival {
    inboxes: Inboxes,
    inbox: Weak<Mutex<Unread>>,
}

impl Wake for OnArrival {
    /// This runs under the lock of `h2`, so it must not touch the stream.
    fn wake(self: Arc<Self>) {
        self.inboxes.0.lock().push(self.inbox.clone());
    }
}

impl Inboxes {
    pub fn open(&self, stream: RecvStream, account: &Account) -> Inbox {
        let unread = Arc::new_cyclic(|inbox| {
            let on_arrival = OnArrival { inboxes: self.clone(), inbox: inbox.clone() };
            Mutex::new(Unread {
                stream,
                on_arrival: Arc::new(on_arrival).into(),
                chunks: VecDeque::new(),
                charge: account.hold(0),
                has_ended: false,
                error: None,
                reader: None,
            })
        });
        self.0.lock().push(Arc::downgrade(&unread));
        Inbox(unread)
    }

    /// Moves all waiting data from `h2` to the inboxes, and returns the number of frames moved.
    pub fn fill(&self) -> usize {
        let woken = std::mem::take(&mut *self.0.lock());
        woken.iter().filter_map(Weak::upgrade).map(|unread| unread.lock().fill()).sum()
    }
}

impl Unread {
    fn fill(&mut self) -> usize {
        let mut frames = 0;
        while !self.has_ended {
            let context = &mut Context::from_waker(&self.on_arrival);
            match self.stream.poll_data(context) {
                Poll::Pending => break,
                Poll::Ready(Some(Ok(data))) if data.is_empty() => frames += 1,
                Poll::Ready(Some(Ok(data))) => {
                    frames += 1;
                    self.append(&data);
                }
                Poll::Ready(end) => {
                    let _discarded = self.stream.poll_trailers(context);
                    (self.has_ended, self.error) = (true, end.and_then(Result::err));
                }
            }
        }
        self.reader.take().into_iter().for_each(Waker::wake);
        frames
    }

    fn append(&mut self, data: &[u8]) {
        if self.chunks.back().is_none_or(|last| last.len() + data.len() > CHUNK_BYTES) {
            self.chunks.push_back(Vec::new());
        }
        let last = self.chunks.back_mut().expect("there is a chunk with room");
        let before = last.capacity();
        if last.len() + data.len() > before {
            last.reserve_exact(before.min(CHUNK_BYTES - last.len()).max(data.len()));
        }
        last.extend_from_slice(data);
        self.charge.set(self.charge.bytes() + last.capacity() - before);
    }

    fn return_credit(&mut self, bytes: usize) {
        // This fails only for more than has been received.
        let _ = self.stream.flow_control().release_capacity(bytes);
    }
}

impl Drop for Unread {
    fn drop(&mut self) {
        if !self.chunks.is_empty() {
            self.return_credit(self.chunks.iter().map(Vec::len).sum());
        }
    }
}

impl Inbox {
    pub fn poll_chunk(&mut self, context: &mut Context) -> Poll<Option<Result<Bytes, h2::Error>>> {
        let unread = &mut *self.0.lock();
        if let Some(chunk) = unread.chunks.pop_front() {
            unread.return_credit(chunk.len());
            unread.charge.set(unread.charge.bytes() - chunk.capacity());
            Poll::Ready(Some(Ok(chunk.into())))
        } else if unread.has_ended {
            Poll::Ready(unread.error.take().map(Err))
        } else {
            unread.reader = Some(context.waker().clone());
            Poll::Pending
        }
    }
}

impl HttpBody for Inbox {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        self.poll_chunk(context).map_ok(Frame::data)
    }
}
