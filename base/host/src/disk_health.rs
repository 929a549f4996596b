//! Noticing that the disk hangs, and that one which refused writes takes them again.
//!
//! A hang is found by timing the writes that the node makes anyway. An idle one makes a small write
//! for the purpose, but only while a quorum counts on its disk.

use std::convert::Infallible;
use std::io;
use std::path::Path;
use std::time::Duration;

use tokio::sync::{Mutex, watch};

use crate::{Disk, Host, Instant};

/// A small write that has taken this long is taken to hang.
const HUNG_AFTER: Duration = Duration::from_secs(3);
/// Well below that, so that disks which are equally bad never look prompt to each other.
const SLOW_AFTER: Duration = Duration::from_secs(1);
/// How long a slow write is remembered, which bridges the gaps between such writes.
const SLOW_MEMORY: Duration = Duration::from_secs(5);
/// A disk counts as crawling for twice as long as its last write took, up to this.
const CRAWL_MEMORY_MAX: Duration = Duration::from_secs(30);

/// Whoever waits for a slow write looks at so many changes, and then takes the disk for busy and sleeps.
const LOOKS_MAX: u32 = 32;

/// With `HUNG_AFTER` and a ping, this is how long a bad disk may go unknown to its peers.
const IDLE_PROBE_PERIOD: Duration = Duration::from_secs(1);
const IDLE_PROBE_PATH: &str = "idle-probe";

const PROBE_PATH: &str = "probe";
const PROBE_BYTES: usize = 2 << 20;
const PROBE_PAUSE: Duration = Duration::from_millis(500);
/// A disk that fails again soon after each recovery is left alone for longer, up to this.
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(8);
const RELAPSE_WITHIN: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskPace {
    Prompt,
    /// It is no reason to give up any work, and none to be given more.
    Slow,
    Hung,
}

#[derive(Default)]
pub(crate) struct DiskHealth {
    writes: watch::Sender<Writes>,
    /// Probes take turns, so that they never need more room than one does.
    probing: Mutex<()>,
    /// Held by the one that probes for all who ask.
    idle_probing: Mutex<()>,
}

#[derive(Default)]
struct Writes {
    /// When each unfinished one began, oldest first.
    unfinished: Vec<Instant>,
    slow_until: Instant,
    crawls_until: Instant,
    last_began: Instant,
    has_probe_failed: bool,
    has_log_failed: bool,
}

impl Host {
    /// [`unblock`](Self::unblock), for a write and sync that a working disk does in milliseconds.
    /// These are what [`disk_pace`](Self::disk_pace) goes by.
    pub fn unblock_timed<T, W>(&self, write: W) -> impl Future<Output = T> + Send + use<T, W>
    where
        T: Send + 'static,
        W: FnOnce() -> T + Send + 'static,
    {
        let (host, began) = (self.clone(), self.now());
        let follows_slow = began < self.disk_health.writes.borrow().slow_until;
        self.disk_health.writes.send_modify(|writes| {
            writes.unfinished.push(began);
            writes.last_began = began;
        });
        let (work, result) = crate::host::with_result(move || {
            let (outcome, now) = (write(), host.now());
            host.disk_health.writes.send_modify(|writes| {
                let Writes { unfinished, slow_until, crawls_until, .. } = writes;
                unfinished.remove(unfinished.iter().position(|it| *it == began).expect("it began"));
                if now - began >= SLOW_AFTER {
                    *slow_until = now + SLOW_MEMORY;
                }
                // One such write by itself is only the end of a hang.
                if now - began >= HUNG_AFTER && follows_slow {
                    *crawls_until = now + CRAWL_MEMORY_MAX.min(2 * (now - began));
                }
            });
            outcome
        });
        self.machine.spawn_sync(work);
        result
    }

    pub fn disk_pace(&self) -> DiskPace {
        let (wait, slow_until) = (self.write_wait(), self.disk_health.writes.borrow().slow_until);
        match wait {
            wait if wait >= HUNG_AFTER => DiskPace::Hung,
            wait if wait >= SLOW_AFTER || self.now() < slow_until => DiskPace::Slow,
            _ => DiskPace::Prompt,
        }
    }

    /// Whether a write is overdue right now, or the next will be, so that the disk may soon be found
    /// to hang.
    pub fn is_write_overdue(&self) -> bool {
        self.write_wait() >= SLOW_AFTER || self.is_disk_crawling()
    }

    /// How long the oldest unfinished write has taken so far.
    pub fn write_wait(&self) -> Duration {
        let oldest = self.disk_health.writes.borrow().unfinished.first().copied();
        oldest.map_or(Duration::ZERO, |began| self.now() - began)
    }

    /// Whether the disk hangs or refuses writes, so that no quorum should count on this node.
    pub fn has_bad_disk(&self) -> bool {
        let Writes { has_probe_failed, has_log_failed, .. } = *self.disk_health.writes.borrow();
        has_probe_failed || has_log_failed || self.disk_pace() == DiskPace::Hung
    }

    /// Log storage needs more of a disk than a probe does, and takes longer to recover.
    pub fn set_log_failed(&self, has_failed: bool) {
        self.disk_health.writes.send_modify(|writes| writes.has_log_failed = has_failed);
    }

    /// Keeps [`has_bad_disk`](Self::has_bad_disk) true to the disk while nothing else is written.
    /// Any number of these cost as much as one.
    pub async fn probe_disk_while_idle(&self) -> Infallible {
        let _alone = self.disk_health.idle_probing.lock().await;
        let writes = &self.disk_health.writes;
        loop {
            let due = writes.borrow().last_began + IDLE_PROBE_PERIOD / 2;
            if self.now() < due && !writes.borrow().has_probe_failed {
                self.tick(IDLE_PROBE_PERIOD / 2).await;
                continue;
            }
            self.while_disk_hangs().await;
            let (disk, writes) = (self.disk(), writes.clone());
            let probing = self.unblock_timed(move || {
                let has_failed = probe(&*disk, IDLE_PROBE_PATH, 1).is_err();
                writes.send_modify(|writes| writes.has_probe_failed = has_failed);
            });
            tokio::join!(biased; probing, self.tick(IDLE_PROBE_PERIOD));
        }
    }

    pub async fn until_disk_hangs(&self) {
        self.until_write_takes(HUNG_AFTER).await;
    }

    pub async fn until_write_takes(&self, time: Duration) {
        let mut writes = self.disk_health.writes.subscribe();
        let (mut since, mut looks) = (self.now(), 0);
        while self.write_wait() < time {
            let (oldest, now) =
                (writes.borrow_and_update().unfinished.first().copied(), self.now());
            (since, looks) = if now - since < time { (since, looks + 1) } else { (now, 0) };
            match oldest {
                // No write can have taken so long any sooner.
                _ if looks > LOOKS_MAX => self.sleep_until(oldest.unwrap_or(now) + time).await,
                // A timer that outlived its write would wake an idle node for nothing.
                Some(began) => _ = self.timeout_at(began + time, writes.changed()).await,
                None => _ = writes.changed().await,
            }
        }
    }

    pub async fn while_disk_hangs(&self) {
        let mut writes = self.disk_health.writes.subscribe();
        while self.disk_pace() == DiskPace::Hung && writes.changed().await.is_ok() {}
    }

    /// Whether its writes take so long that they seem to hang, and yet they end. Others should pass
    /// it by if they can. But it must not give up its own work, since theirs may be no better.
    pub fn is_disk_crawling(&self) -> bool {
        self.now() < self.disk_health.writes.borrow().crawls_until
    }

    /// Waits until the disk hangs, and does not merely [crawl](Self::is_disk_crawling).
    pub async fn until_disk_stops(&self) {
        self.until_disk_hangs().await;
        while self.is_disk_crawling() {
            let until = self.disk_health.writes.borrow().crawls_until;
            self.sleep_until(until).await;
            self.until_disk_hangs().await;
        }
    }

    pub async fn while_disk_is_stopped(&self) {
        let mut writes = self.disk_health.writes.subscribe();
        let is_stopped = || self.disk_pace() == DiskPace::Hung && !self.is_disk_crawling();
        while is_stopped() && writes.changed().await.is_ok() {}
    }
}

/// Paces the recoveries of one user of the disk, after its writes have failed.
#[derive(Default)]
pub struct DiskRetry {
    /// When the last wait ended, and the pause that it began with.
    last: Option<(Instant, Duration)>,
}

impl DiskRetry {
    /// Waits until a new file can be written and synced. That says nothing of the file whose write
    /// failed: read it again, and trust it no more than after a crash.
    pub async fn until_writable(&mut self, host: &Host) {
        let relapse = self.last.filter(|(ended, _)| host.now() - *ended < RELAPSE_WITHIN);
        let pause = relapse.map_or(PROBE_PAUSE, |(_, pause)| RETRY_PAUSE_MAX.min(pause * 2));
        host.sleep(pause).await;
        let _alone = host.disk_health.probing.lock().await;
        loop {
            let disk = host.disk();
            if host.unblock(move || probe(&*disk, PROBE_PATH, PROBE_BYTES)).await.is_ok() {
                return self.last = Some((host.now(), pause));
            }
            host.sleep(PROBE_PAUSE).await;
        }
    }
}

/// The file has no name while it holds anything, so a crash gives its room back.
fn probe(disk: &dyn Disk, path: &str, bytes: usize) -> io::Result<()> {
    let file = disk.create(Path::new(path))?;
    disk.remove(Path::new(path))?;
    file.write_at(0, &vec![0; bytes])?;
    file.sync()
}

/// Whether a write failed for want of room, and not because the disk is broken.
pub fn is_out_of_room(error: &io::Error) -> bool {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge)
}
