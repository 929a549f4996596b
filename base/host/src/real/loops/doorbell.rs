//! Ends a loop's nap when a peer's message has come.
//!
//! A request waits for several such messages in a row, and would wait half a nap for each. So the
//! sockets that control tasks read are in a second `epoll`, beside the reactor's. It only wakes.

use std::cell::Cell;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};

thread_local! {
    /// While this thread runs control tasks.
    static CURRENT: Cell<Option<&'static Doorbell>> = const { Cell::new(None) };
}

pub(in crate::real) struct Doorbell {
    epoll: OwnedFd,
    /// For the node's other threads. It is never read, since each write makes an edge.
    eventfd: OwnedFd,
}

impl Doorbell {
    pub fn new() -> io::Result<Self> {
        let epoll = epoll::create(CreateFlags::CLOEXEC)?;
        let eventfd = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        add(&epoll, &eventfd)?;
        Ok(Self { epoll, eventfd })
    }

    /// The sockets that `work` reads will ring this.
    pub fn wire_reads_of<T>(&'static self, work: impl FnOnce() -> T) -> T {
        CURRENT.set(Some(self));
        let result = work();
        CURRENT.set(None);
        result
    }

    pub fn ring(&self) {
        let _then_the_nap_runs_out = rustix::io::write(&self.eventfd, &1_u64.to_ne_bytes());
    }

    pub fn nap(&self, time: Duration) {
        // Before Linux 5.11, `epoll_wait` itself counts in milliseconds.
        let time = Timespec::try_from(time).expect("a nap is short");
        if poll(&mut [PollFd::new(&self.epoll, PollFlags::IN)], Some(&time)) == Ok(1) {
            let mut edges = [std::mem::MaybeUninit::uninit(); 64];
            let _ = epoll::wait(&self.epoll, &mut edges, Some(&Timespec::default()));
        }
    }
}

fn add(epoll: &OwnedFd, file: impl AsFd) -> rustix::io::Result<()> {
    epoll::add(epoll, file, EventData::new_u64(0), EventFlags::IN | EventFlags::ET)
}

/// The doorbell that one socket rings, if any.
#[derive(Default)]
pub(in crate::real) struct Wire(Option<&'static Doorbell>);

impl Wire {
    /// For each read. If this fails, the socket's messages only wait for the end of a nap.
    pub fn follow_reader(&mut self, socket: impl AsFd) {
        let current = CURRENT.get();
        if current.map(std::ptr::from_ref) != self.0.map(std::ptr::from_ref) {
            let earlier = std::mem::replace(&mut self.0, current);
            let _ = earlier.map(|it| epoll::delete(&it.epoll, &socket));
            let _ = current.map(|it| add(&it.epoll, &socket));
        }
    }
}
