//! Brings cold rows into memory on other threads, so that a frontend's thread does not wait for the
//! disk. It answers nothing: the gets go back to their stream, and are checked and read anew.

use std::sync::Arc;
use std::time::Duration;

use stratum_host::Host;
use tokio::sync::{Semaphore, oneshot};

use super::ready::Group;

/// Fewer would wait less for each other, and cost more hand-offs.
pub(super) const GETS_A_THREAD: usize = 8;
/// For the whole node. It is as many reads as the disk is asked for at once.
const THREADS_MAX: usize = 32;
const WAIT_MAX: Duration = Duration::from_millis(250);

pub(super) struct Warming(Arc<Semaphore>);

pub(super) struct Warmed {
    pub group: Group,
    /// The disk is overloaded, and its rows were not read.
    pub is_shed: bool,
}

impl Default for Warming {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(THREADS_MAX)))
    }
}

impl Warming {
    /// It has a task of its own, or a client that stopped reading would keep its turn for ever.
    pub fn warm(&self, host: &Host, group: Group) -> impl Future<Output = Warmed> + use<> {
        let (done, warmed) = oneshot::channel();
        let (threads, own_host) = (self.0.clone(), host.clone());
        let task = host.spawn(async move {
            let turn = own_host.timeout(WAIT_MAX, threads.acquire_owned()).await;
            let Ok(turn) = turn else { return drop(done.send(Warmed { group, is_shed: true })) };
            let reading = own_host.unblock(move || {
                if let Ok(view) = group.replica.read_again(group.position) {
                    group.reads.iter().for_each(|read| read.warm(&view));
                }
                drop((turn, done.send(Warmed { group, is_shed: false })));
            });
            reading.await;
        });
        async move {
            let _task = task;
            match warmed.await {
                Ok(warmed) => warmed,
                // The work was dropped, which happens only as the node ends.
                Err(_) => std::future::pending().await,
            }
        }
    }
}
