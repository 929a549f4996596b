//! Brings cold rows into memory on other threads, so that a frontend's thread does not wait for the
//! disk. It answers nothing: the reads go back to their callers, and are read anew.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::{Mutex, MutexGuard};
use stratum_host::{FairQueue, Flow, Host, Instant, Offer, Spared, Timing};
use stratum_stack::Database;
use tokio::sync::oneshot;

use crate::{Kind, Served};

/// It is as many reads as the disk is asked for at once, for one database.
const THREADS_MAX: usize = 32;
/// Rows that the kernel has in its cache cost only CPU, which more threads would take from the loops.
const THREADS_WITHOUT_DISK_MAX: usize = 3;
/// On busy cores a read is slow because it waits for one, and more threads would only crowd out the loops.
const THREADS_A_BUSY_CORE: usize = 2;
/// Cores are busy while they idle for less than this part of the time between two looks.
const IDLE_SHARE_MIN: f64 = 0.1;
const LOOK_PAUSE: Duration = Duration::from_millis(250);
/// A get that takes less did not wait for a disk.
const DISK_TIME_MIN: Duration = Duration::from_micros(60);
/// It holds also when the disk hangs, which is no overload.
const WAIT_MAX: Duration = Timing::STALE;
const SPARED: Spared = Spared { flow_cost: 16, queue_cost: 512 };

pub(crate) struct Warming(Arc<Mutex<State>>);

struct State {
    waiting: FairQueue<Job>,
    threads: usize,
    /// The part of the latest jobs that waited for the disk.
    disk_share: f64,
    last_progress: Instant,
    sweep_due: Instant,
    /// How many cores there are, if they were busy at the last look.
    busy_cores: Option<usize>,
    looked: Instant,
    /// For how long each core had idled by then.
    idle_time: Option<Duration>,
}

/// Reads that one thread warms together.
#[derive(Clone, Copy)]
pub(crate) struct ColdReads {
    pub kind: Kind,
    pub count: usize,
    pub arrived: Instant,
    /// Their caller cannot be told to back off.
    pub must_wait: bool,
}

struct Job {
    read: Box<dyn FnOnce() + Send>,
    cost: usize,
    begin_by: Option<Instant>,
    done: oneshot::Sender<()>,
}

impl Default for Warming {
    fn default() -> Self {
        let (threads, disk_share, last_progress, sweep_due) = Default::default();
        let (waiting, (busy_cores, looked, idle_time)) =
            (FairQueue::new(SPARED), Default::default());
        let state = State {
            waiting,
            threads,
            disk_share,
            last_progress,
            sweep_due,
            busy_cores,
            looked,
            idle_time,
        };
        Self(Arc::new(Mutex::new(state)))
    }
}

impl<D: Database> Served<D> {
    /// Runs `read` where it may wait for the disk, unless the result is dropped first. It says
    /// whether it did, or the disk is overloaded.
    pub(crate) fn warm<R: FnOnce() + Send + 'static>(
        &self,
        ColdReads { kind, count, arrived, must_wait }: ColdReads,
        read: R,
    ) -> impl Future<Output = bool> + use<D, R> {
        self.shared.counters.cold_gets.inc_by(count as u64);
        let (done, warmed) = oneshot::channel();
        let (flow, cost) = (Flow { kind: kind as u32, client: self.client }, count * kind.cost());
        let (offer, now) = (Offer { flow, cost, arrived }, self.host().now());
        let (shared, host) = (self.shared.warming.0.clone(), self.host().clone());
        let mut state = shared.lock();
        let _dropped_unlocked = state.take_unwanted(now);
        if must_wait || state.waiting.admits(offer, false) {
            let begin_by = (!must_wait).then(|| now + WAIT_MAX);
            state.waiting.push(offer, Job { read: Box::new(read), cost, begin_by, done });
        }
        let has_thread = state.add_thread(now);
        drop(state);
        if has_thread {
            start_thread(&shared, &host);
        }
        let mut warmed = warmed.map(|told| told.is_ok());
        async move {
            // Nothing else may come by to notice that the threads are held.
            loop {
                if let Ok(is_warm) = host.timeout(WAIT_MAX / 2, &mut warmed).await {
                    return is_warm;
                }
                let _dropped_unlocked = shared.lock().take_unwanted(host.now());
                if shared.lock().add_thread(host.now()) {
                    start_thread(&shared, &host);
                }
            }
        }
    }
}

impl State {
    fn take_unwanted(&mut self, now: Instant) -> Vec<Job> {
        if now < self.sweep_due {
            return Vec::new();
        }
        self.sweep_due = now + WAIT_MAX / 4;
        self.waiting.withdraw(|it| it.done.is_closed() || it.begin_by.is_some_and(|by| now >= by))
    }

    fn threads_max(&self, now: Instant) -> usize {
        let is_held = now - self.last_progress > Timing::QUEUE_WAIT_TARGET;
        let useful =
            if is_held || self.disk_share > 0.5 { THREADS_MAX } else { THREADS_WITHOUT_DISK_MAX };
        // Only a thread that goes on looks at the cores again, and those that there are may hang.
        let busy_cores = self.busy_cores.filter(|_| now - self.looked < 2 * LOOK_PAUSE);
        busy_cores.map_or(useful, |cores| useful.min(THREADS_A_BUSY_CORE * cores))
    }

    /// `waited` is the time since the look before.
    fn note_idle_time(&mut self, idle_time: Option<Duration>, waited: Duration, cores: usize) {
        let before = std::mem::replace(&mut self.idle_time, idle_time);
        let idled = idle_time.zip(before).map(|(now, before)| now.saturating_sub(before));
        let are_busy = idled.is_some_and(|it| it < waited.mul_f64(IDLE_SHARE_MIN));
        self.busy_cores = are_busy.then_some(cores);
    }

    /// Says whether the caller is to start one.
    fn add_thread(&mut self, now: Instant) -> bool {
        if self.threads == 0 {
            self.last_progress = now;
        }
        let is_needed = !self.waiting.is_empty() && self.threads < self.threads_max(now);
        self.threads += usize::from(is_needed);
        is_needed
    }
}

fn start_thread(shared: &Arc<Mutex<State>>, host: &Host) {
    let (shared, clock) = (shared.clone(), host.clone());
    drop(host.isolate(move || {
        let (mut state, mut now) = (shared.lock(), clock.now());
        while state.threads <= state.threads_max(now)
            && let Some(Job { read, cost, done, .. }) = state.waiting.pop(now)
        {
            let began = now;
            MutexGuard::unlocked(&mut state, || {
                if !done.is_closed() {
                    read();
                    let _ = done.send(());
                }
                now = clock.now();
            });
            let used_disk = now - began >= DISK_TIME_MIN * cost as u32;
            state.disk_share += (f64::from(used_disk) - state.disk_share) / 16.0;
            state.last_progress = now;
            if now - state.looked >= LOOK_PAUSE {
                let waited = now - std::mem::replace(&mut state.looked, now);
                let idle_time = MutexGuard::unlocked(&mut state, || clock.idle_time_of_each_core());
                state.note_idle_time(idle_time, waited, clock.cores());
            }
        }
        state.threads -= 1;
    }));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_reads_get_many_threads_only_while_cores_idle() {
        let (warming, now) = (Warming::default(), Instant::default());
        let mut state = warming.0.lock();
        state.disk_share = 1.0;
        let threads = [0, 100, 105, 200, 201].map(|idle_millis| {
            state.note_idle_time(Some(Duration::from_millis(idle_millis)), LOOK_PAUSE, 4);
            state.threads_max(now)
        });
        assert_eq!(threads, [32, 32, 8, 32, 8]);
        assert_eq!(state.threads_max(now + 2 * LOOK_PAUSE), 32, "those eight may hang");
    }
}
