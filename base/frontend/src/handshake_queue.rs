//! Bounds how many clients are opening or resuming sessions at once, and says who is next.
//!
//! They go in order of arrival, until one gives up. From then until the line is empty, the newest goes
//! first. A client gives a server a second or two to answer its hello, so a longer line would bring
//! each to the front just as it leaves, and nobody would get in.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use stratum_types::ClientId;
use tokio::sync::oneshot;

/// Enough to fill a few of the log's batches.
const UNDER_WAY_MAX: usize = 1024;
/// A client's hellos beyond so many go after those of other clients.
const MODEST_MAX: usize = 256;

#[derive(Default)]
pub struct HandshakeQueue(Mutex<State>);

#[derive(Default)]
struct State {
    arrivals: i64,
    is_newest_first: bool,
    under_way: usize,
    waiting: BTreeMap<Rank, oneshot::Sender<()>>,
    /// How many places each client has, waiting or under way.
    places: BTreeMap<ClientId, usize>,
}

/// The greatest is next.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_modest: bool,
    is_resume: bool,
    by_arrival: i64,
}

/// A place in the line, and then a turn. Dropping it gives up either.
pub struct Place<'a> {
    queue: &'a HandshakeQueue,
    client: ClientId,
    rank: Rank,
    called: oneshot::Receiver<()>,
}

impl HandshakeQueue {
    pub fn enter(&self, client: ClientId, is_resume: bool) -> Place<'_> {
        let (state, (call, called)) = (&mut *self.0.lock(), oneshot::channel());
        let places = state.places.entry(client).or_default();
        (*places, state.arrivals) = (*places + 1, state.arrivals + 1);
        state.is_newest_first &= !state.waiting.is_empty();
        let by_arrival = if state.is_newest_first { state.arrivals } else { -state.arrivals };
        let rank = Rank { is_modest: *places <= MODEST_MAX, is_resume, by_arrival };
        state.waiting.insert(rank, call);
        state.call_next();
        Place { queue: self, client, rank, called }
    }

    pub fn has_backlog(&self) -> bool {
        !self.0.lock().waiting.is_empty()
    }
}

impl State {
    fn call_next(&mut self) {
        if self.under_way < UNDER_WAY_MAX
            && let Some((_, call)) = self.waiting.pop_last()
        {
            self.under_way += 1;
            let _ = call.send(());
        }
    }
}

impl Place<'_> {
    pub async fn until_called(mut self) -> Self {
        let _ = (&mut self.called).await;
        self
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let state = &mut *self.queue.0.lock();
        if state.waiting.remove(&self.rank).is_none() {
            state.under_way -= 1;
            state.call_next();
        } else {
            state.is_newest_first = true;
        }
        match state.places.get_mut(&self.client) {
            Some(places @ 2..) => *places -= 1,
            _ => drop(state.places.remove(&self.client)),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn modest_clients_go_first_then_resumes_and_the_newest_once_one_has_left() {
        let queue = HandshakeQueue::default();
        let enter = |(client, is_resume)| queue.enter(ClientId(client), is_resume);
        let mut under_way = Vec::from_iter([(0, true); UNDER_WAY_MAX].map(enter));
        let [flood, opening, first, second, left] =
            [(0, true), (1, false), (2, true), (3, true), (4, true)].map(enter);
        drop(left);
        let [newer, newest] = [(5, true), (6, true)].map(enter);
        under_way.pop();
        for (behind, next) in (0..6).rev().zip([newest, newer, first, second, opening, flood]) {
            assert_eq!(queue.0.lock().waiting.len(), behind);
            assert!(next.until_called().now_or_never().is_some());
        }
        drop(under_way);
        let state = queue.0.lock();
        assert_eq!((state.under_way, state.places.len()), (0, 0));
    }
}
