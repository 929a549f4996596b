//! The sockets that control tasks open, which are those to other nodes.
//!
//! They have an `epoll` of their own, apart from tokio's. So a loop can look for peers' messages
//! often, and leave its clients' requests to gather until the next turn.

use std::cell::{Cell, RefCell};
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll, ready};

use foldhash::HashMap;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use rustix::buffer::spare_capacity;
use rustix::event::Timespec;
use rustix::event::epoll::{self, CreateFlags, Event, EventData, EventFlags};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::unix::pipe;
use tokio::task::coop;

use crate::Connection;

const EVENTS_MAX: usize = 1024;
const READ_BYTES_MAX: usize = 256 << 10;

thread_local! {
    /// Set while a control task runs.
    pub(super) static OF_CONTROL: Cell<Option<&'static PeerSockets>> = const { Cell::new(None) };
    static EVENTS: RefCell<Vec<Event>> = RefCell::new(Vec::with_capacity(EVENTS_MAX));
    /// Copying from this costs less than clearing all the room that a reader offers.
    static RECEIVED: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES_MAX]);
}

pub(super) struct PeerSockets {
    /// It passes for a pipe, since tokio has no other safe way to watch a file descriptor.
    epoll: pipe::Receiver,
    /// By file descriptor.
    open: Mutex<HashMap<u64, Arc<Readiness>>>,
}

#[derive(Default)]
struct Readiness {
    read: Direction,
    write: Direction,
    /// No further event need come, so every call is tried.
    is_closed: AtomicBool,
}

#[derive(Default)]
struct Direction {
    /// Until the next event.
    would_block: AtomicBool,
    task: AtomicWaker,
}

/// A socket that the running task has just opened, in the reactor for that kind of task.
pub(in crate::real) fn adopt(stream: tokio::net::TcpStream) -> io::Result<Box<dyn Connection>> {
    let Some(sockets) = OF_CONTROL.get() else { return Ok(Box::new(stream)) };
    let socket = Socket { stream: stream.into_std()?, readiness: Arc::default(), sockets };
    sockets.open.lock().insert(socket.key(), socket.readiness.clone());
    let events = EventFlags::IN | EventFlags::OUT | EventFlags::RDHUP | EventFlags::ET;
    epoll::add(&sockets.epoll, &socket.stream, EventData::new_u64(socket.key()), events)?;
    Ok(Box::new(socket))
}

impl PeerSockets {
    /// The current runtime is the one for [`until_ready`](Self::until_ready).
    pub fn new() -> io::Result<Self> {
        let epoll = pipe::Receiver::from_owned_fd_unchecked(epoll::create(CreateFlags::CLOEXEC)?)?;
        Ok(Self { epoll, open: Mutex::default() })
    }

    /// Returns when there may be tasks to wake.
    pub async fn until_ready(&self) {
        self.epoll.readable().await.expect("the reactor lasts");
        let _cleared = self.epoll.try_io::<()>(|| Err(ErrorKind::WouldBlock.into()));
    }

    /// Wakes the tasks whose sockets have become ready.
    pub fn wake_tasks(&self) {
        let take_some = |events: &mut Vec<_>| {
            let at_once = Some(&Timespec::default());
            epoll::wait(&self.epoll, spare_capacity(events), at_once).expect("it does not sleep");
            events.drain(..).inspect(|event| self.note(*event)).count()
        };
        while EVENTS.with_borrow_mut(take_some) >= EVENTS_MAX {}
    }

    fn note(&self, Event { flags, data, .. }: Event) {
        let Some(readiness) = self.open.lock().get(&data.u64()).cloned() else { return };
        let is_closed = flags.intersects(EventFlags::RDHUP | EventFlags::HUP | EventFlags::ERR);
        readiness.is_closed.fetch_or(is_closed, SeqCst);
        for (direction, flag) in
            [(&readiness.read, EventFlags::IN), (&readiness.write, EventFlags::OUT)]
        {
            if (is_closed || flags.contains(flag)) && direction.would_block.swap(false, SeqCst) {
                direction.task.wake();
            }
        }
    }
}

impl Direction {
    /// `call` also says whether another might succeed at once.
    fn poll<T>(
        &self,
        context: &mut Context,
        call: impl FnOnce() -> io::Result<(T, bool)>,
    ) -> Poll<io::Result<T>> {
        let budget = ready!(coop::poll_proceed(context));
        self.task.register(context.waker());
        // It is set before the call, so that an event which comes during it is not lost.
        if self.would_block.swap(true, SeqCst) {
            return Poll::Pending;
        }
        let result = call();
        match &result {
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Poll::Pending,
            Ok((_, false)) => {}
            _ => self.would_block.store(false, SeqCst),
        }
        budget.made_progress();
        Poll::Ready(result.map(|(value, _)| value))
    }
}

struct Socket {
    stream: TcpStream,
    readiness: Arc<Readiness>,
    sockets: &'static PeerSockets,
}

impl Socket {
    fn key(&self) -> u64 {
        self.stream.as_raw_fd() as u64
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.sockets.open.lock().remove(&self.key());
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, to: &mut ReadBuf) -> Poll<io::Result<()>> {
        let read = |received: &mut Vec<u8>| {
            let room = to.remaining().min(received.len());
            let count = (&self.stream).read(&mut received[..room])?;
            to.put_slice(&received[..count]);
            Ok(((), count == room || count == 0 || self.readiness.is_closed.load(SeqCst)))
        };
        self.readiness.read.poll(cx, || RECEIVED.with_borrow_mut(read))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, from: &[u8]) -> Poll<io::Result<usize>> {
        self.readiness.write.poll(cx, || Ok(((&self.stream).write(from)?, true)))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        from: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.readiness.write.poll(cx, || Ok(((&self.stream).write_vectored(from)?, true)))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(self.stream.shutdown(Shutdown::Write))
    }
}
