//! The host of a real process: tokio, TCP and a folder.

mod cores;
mod disk;
mod idle;
mod isolated;
mod loops;
mod names;
mod network;
mod tidying;
mod watermark;

use std::io;
use std::net::IpAddr;
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle, Runtime};

pub use self::loops::on_loops;
pub use self::network::{Tcp, files_left, unused_address};
use self::tidying::tidied;
pub use self::tidying::tidy_threads_with;
use crate::{Disk, Host, Instant, Machine, Network, Task, WallTime};

/// A runtime with sockets and timers, and no thread of its own.
pub fn event_loop() -> io::Result<Runtime> {
    Builder::new_current_thread().enable_all().build()
}

/// A host on the current tokio runtime that keeps its files in `data`, which it locks against
/// other processes. It dials from `source` if there is one.
pub fn host(data: &Path, source: Option<IpAddr>) -> io::Result<Host> {
    host_on(Box::new(Tcp { source }), data)
}

/// The same on another network, such as one with TLS.
pub fn host_on(network: Box<dyn Network>, data: &Path) -> io::Result<Host> {
    Ok(Host::new(Arc::new(RealMachine {
        runtime: Handle::current(),
        network,
        disk: Arc::new(disk::Folder::lock(data)?),
    })))
}

struct RealMachine {
    runtime: Handle,
    network: Box<dyn Network>,
    disk: Arc<disk::Folder>,
}

impl Machine for RealMachine {
    fn now(&self) -> Instant {
        // The monotonic clock stops while the machine is suspended, which would stretch a lease.
        let reading = clock_gettime(ClockId::Boottime);
        Instant::after_boot(Duration::new(reading.tv_sec as u64, reading.tv_nsec as u32))
    }

    fn cores(&self) -> usize {
        static CORES: LazyLock<usize> =
            LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
        *CORES
    }

    fn time_on_each_core(&self) -> Duration {
        let reading = clock_gettime(ClockId::ProcessCPUTime);
        Duration::new(reading.tv_sec as u64, reading.tv_nsec as u32) / self.cores() as u32
    }

    fn idle_time_of_each_core(&self) -> Option<Duration> {
        cores::idle_time_of_each()
    }

    fn wall_time(&self) -> WallTime {
        WallTime(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(deadline - self.now()))
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) -> Task {
        let running = self.runtime.spawn(task);
        Task::stopped_by(move || running.abort())
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.runtime.spawn_blocking(tidied(work));
    }

    /// The runtime's threads would take turns.
    fn spawn_read(&self, work: Box<dyn FnOnce() + Send>) {
        isolated::spawn(self.runtime.clone(), work);
    }

    fn spawn_isolated(&self, work: Box<dyn FnOnce() + Send>) {
        isolated::spawn(self.runtime.clone(), tidied(work));
    }

    fn network(&self) -> &dyn Network {
        &*self.network
    }

    fn disk(&self) -> Arc<dyn Disk> {
        self.disk.clone()
    }
}
