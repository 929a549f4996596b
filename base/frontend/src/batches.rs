//! Serves the connections that a turn has woken as one batch, in one task.
//!
//! Most wake-ups bring a connection a few microseconds of work, and to schedule a task costs half as much
//! again. So one task polls them all, oldest first. That knows nothing of clients' shares, and has one
//! thread. So a connection goes on in a task of its own whenever it has more to do than one poll, and all
//! do that are left when the batches fall behind. `journal/decisions/speed/connections-in-batches.md` has
//! the figures.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use stratum_access::Budget;
use stratum_host::Host;

/// The task yields after so many polls, before tokio's budget for sockets runs out, or after this long.
const POLLS_MAX: usize = 32;
const TURN_TIME: Duration = Duration::from_micros(250);
/// The batches have fallen behind if some connection has always been waiting for this long.
const BACKLOG_TIME_MAX: Duration = Duration::from_micros(1500);

/// The bits of a [`Slot`]'s state. With neither, its work waits to be woken.
const WOKEN: u8 = 1;
const RUNNING: u8 = 2;

/// Somebody must [`run`](Self::run) it.
#[derive(Default)]
pub(crate) struct Batches {
    woken: Mutex<VecDeque<Arc<Slot>>>,
    task: AtomicWaker,
}

/// One connection's work, and the only waker that it ever sees.
struct Slot {
    state: AtomicU8,
    /// There is none once it has ended.
    work: Mutex<Option<BoxFuture<'static, ()>>>,
    batches: Weak<Batches>,
    own_task: Mutex<OwnTask>,
}

#[derive(Default)]
struct OwnTask {
    has_turn: bool,
    waker: Option<Waker>,
}

impl Batches {
    pub async fn run(self: Arc<Self>, host: Host) {
        let (mut batch, mut waiting_since) = (VecDeque::new(), None);
        let serving = poll_fn(|context| {
            self.task.register(context.waker());
            batch.append(&mut self.woken.lock());
            host.note_batch(6 * batch.len());
            let began = host.now();
            if began - *waiting_since.get_or_insert(began) >= BACKLOG_TIME_MAX {
                host.mark("frontend.batches_behind");
                std::mem::take(&mut batch).iter().for_each(|slot: &Arc<Slot>| slot.hand_over());
            }
            for _ in 0..POLLS_MAX {
                let Some(slot) = batch.pop_front() else { break };
                if slot.poll().is_ready() {
                    slot.hand_over();
                }
                if host.now() - began >= TURN_TIME {
                    break;
                }
            }
            match batch.is_empty() {
                true => waiting_since = None,
                false => context.waker().wake_by_ref(),
            }
            Poll::Pending
        });
        Budget::default().open_account("batches").schedule(&host, serving).await
    }

    /// Runs `work` until it ends, or this is dropped. Await it in the connection's own task.
    pub fn serve<F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        work: F,
    ) -> impl Future<Output = ()> + use<F> {
        let lent = Lent(Arc::new(Slot {
            state: AtomicU8::new(WOKEN),
            work: Mutex::new(Some(Box::pin(work))),
            batches: Arc::downgrade(self),
            own_task: Mutex::new(OwnTask { has_turn: true, waker: None }),
        }));
        poll_fn(move |context| lent.poll(context))
    }
}

/// The work has its slot's waker, so nothing else would drop it.
struct Lent(Arc<Slot>);

impl Lent {
    fn poll(&self, context: &Context) -> Poll<()> {
        let waiting = OwnTask { has_turn: false, waker: Some(context.waker().clone()) };
        let has_turn = std::mem::replace(&mut *self.0.own_task.lock(), waiting).has_turn;
        if has_turn { self.0.poll() } else { Poll::Pending }
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        let work = self.0.work.lock().take();
        drop(work);
    }
}

impl Slot {
    /// Only for whoever was given the slot when it was woken.
    fn poll(self: &Arc<Self>) -> Poll<()> {
        self.state.store(RUNNING, SeqCst);
        let (mut work, waker) = (self.work.lock(), Waker::from(self.clone()));
        let context = &mut Context::from_waker(&waker);
        if work.as_mut().is_none_or(|work| work.as_mut().poll(context).is_ready()) {
            *work = None;
            return Poll::Ready(());
        }
        drop(work);
        if self.state.fetch_and(!RUNNING, SeqCst) & WOKEN != 0 {
            self.hand_over();
        }
        Poll::Pending
    }

    fn hand_over(&self) {
        let given = OwnTask { has_turn: true, waker: None };
        let waker = std::mem::replace(&mut *self.own_task.lock(), given).waker;
        waker.into_iter().for_each(Waker::wake);
    }
}

impl Wake for Slot {
    fn wake(self: Arc<Self>) {
        if self.state.fetch_or(WOKEN, SeqCst) == 0
            && let Some(batches) = self.batches.upgrade()
        {
            let mut woken = batches.woken.lock();
            let was_empty = woken.is_empty();
            woken.push_back(self);
            drop(woken);
            if was_empty {
                batches.task.wake();
            }
        }
    }
}
