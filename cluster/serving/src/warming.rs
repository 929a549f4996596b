//! Brings cold rows into memory on other threads, so that a frontend's thread does not wait for the
//! disk. It answers nothing: the reads go back to their callers, and are read anew.

use std::sync::Arc;
use std::time::Duration;

use stratum_stack::{Database, Turns};
use tokio::sync::oneshot;

use crate::Served;

/// It is as many reads as the disk is asked for at once, for one database.
const THREADS_MAX: usize = 32;
const WAIT_MAX: Duration = Duration::from_millis(250);

/// A client may use every thread. The rest of its reads wait apart, where they are ahead of nobody.
pub(crate) struct Warming(Arc<Turns>);

impl Default for Warming {
    fn default() -> Self {
        Self(Arc::new(Turns::new(THREADS_MAX, THREADS_MAX)))
    }
}

impl<D: Database> Served<D> {
    /// Runs `read`, which does so many `reads`, where it may wait for the disk, or gives `None` if
    /// the disk is overloaded. It has a task of its own, or a client that stopped taking replies
    /// would keep its turn for ever.
    pub(crate) fn warm<R: FnOnce() + Send + 'static>(
        &self,
        reads: usize,
        read: R,
    ) -> impl Future<Output = Option<()>> + use<D, R> {
        self.shared.counters.cold_gets.inc_by(reads as u64);
        let (done, warmed) = oneshot::channel();
        let (threads, host) = (self.shared.warming.0.clone(), self.host().clone());
        let client = self.client;
        let task = self.host().spawn(async move {
            if let Ok(turn) = host.timeout(WAIT_MAX, threads.take(client)).await {
                // `unblock` would start a thread whenever none had yet gone idle, up to hundreds.
                let reading = host.isolate(move || {
                    read();
                    drop((turn, done.send(())));
                });
                reading.await;
            }
        });
        async move {
            let _task = task;
            warmed.await.ok()
        }
    }
}
