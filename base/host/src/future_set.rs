//! Futures that run together within one task, in an order that a seed replays.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use futures::future::BoxFuture;
use futures::task::AtomicWaker;
use parking_lot::Mutex;

/// What a future takes besides itself: its place here, its waker, and a timer or a channel or two.
const FUTURE_OVERHEAD: usize = 512;

/// As `FuturesUnordered`, but futures that were woken together are polled in the order in which
/// they were pushed. So they may wait on the same `watch` channel, which wakes in a random order.
pub struct FutureSet<T> {
    futures: BTreeMap<u64, (BoxFuture<'static, T>, Waker)>,
    last_id: u64,
    bytes: usize,
    /// Those woken earlier come first, so that one that is always ready starves no other.
    ready: VecDeque<u64>,
    woken: Arc<Woken>,
}

#[derive(Default)]
struct Woken {
    ids: Mutex<BTreeSet<u64>>,
    task: AtomicWaker,
}

struct Signal(u64, Arc<Woken>);

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        let Self(id, woken) = &*self;
        woken.ids.lock().insert(*id);
        woken.task.wake();
    }
}

impl<T> Default for FutureSet<T> {
    fn default() -> Self {
        let (futures, last_id, bytes, ready, woken) = Default::default();
        Self { futures, last_id, bytes, ready, woken }
    }
}

impl<T> FutureSet<T> {
    /// It runs only while [`next`](Self::next) is awaited.
    pub fn push(&mut self, future: impl Future<Output = T> + Send + 'static) {
        self.last_id += 1;
        self.bytes += size_of_val(&future) + FUTURE_OVERHEAD;
        let waker = Arc::new(Signal(self.last_id, self.woken.clone())).into();
        self.futures.insert(self.last_id, (Box::pin(future), waker));
        self.ready.push_back(self.last_id);
    }

    /// How many have not ended.
    pub fn count(&self) -> usize {
        self.futures.len()
    }

    /// About how much memory those take, besides their data.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Waits for any one to end, or gives `None` if there are none. It is safe to cancel.
    pub async fn next(&mut self) -> Option<T> {
        std::future::poll_fn(|context| {
            self.woken.task.register(context.waker());
            self.ready.extend(std::mem::take(&mut *self.woken.ids.lock()));
            while let Some(id) = self.ready.pop_front() {
                let Some((future, waker)) = self.futures.get_mut(&id) else { continue };
                if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(waker)) {
                    self.bytes -= size_of_val(&**future) + FUTURE_OVERHEAD;
                    self.futures.remove(&id);
                    return Poll::Ready(Some(output));
                }
            }
            if self.futures.is_empty() { Poll::Ready(None) } else { Poll::Pending }
        })
        .await
    }
}
