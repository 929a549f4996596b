//! Limits the bulk that a whole node has in flight, to however many logs.
//!
//! Each log has a [`CongestionWindow`], but none is smaller than an entry, and all logs share the
//! disks and links. So bulk also needs a [`Share`] of this window. Small writes do not.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_types::ClientId;
use tokio::sync::Notify;

use crate::{CongestionWindow, Host, Instant};

/// The window begins at this, also after a rest. It grows while some wait and no flight is late.
const BYTES_MIN: usize = 2 << 20;
const REST: Duration = Duration::from_secs(1);
const LATE: Duration = Duration::from_millis(400);
/// A little more than one log may have, so that a distant one leaves room for others.
const BYTES_MAX: usize = CongestionWindow::BYTES_MAX + (4 << 20);
/// A log that is down must not keep its part. So when no share was granted for this long, one more
/// is. And once a flight has committed, those that began this much earlier no longer count: they
/// wait for something other than the queues that it went through.
const PATIENCE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct NodeWindow(Mutex<State>);

#[derive(Default)]
struct State {
    /// For each client, in the order of asking. Nobody waits while there is room.
    waiting: BTreeMap<ClientId, BTreeMap<u64, (usize, Arc<Notify>)>>,
    counted: BTreeMap<u64, Counted>,
    by_age: BTreeSet<(Instant, u64)>,
    bytes: usize,
    bytes_by_client: BTreeMap<ClientId, usize>,
    /// How far the window is above its least.
    grown_bytes: usize,
    asked: u64,
    last_grant: Instant,
}

struct Counted {
    client: ClientId,
    bytes: usize,
    granted: Instant,
}

/// A place in the queue for the node's window, and then in the window, until it is dropped.
pub struct Share {
    host: Host,
    client: ClientId,
    number: u64,
}

impl Host {
    /// `own_bytes` are in flight to the same log. Its own window sees to those, so a log that is
    /// alone never waits here. `granted` is notified if the share is granted later.
    pub fn ask_for_share(
        &self,
        client: ClientId,
        bytes: usize,
        own_bytes: usize,
        granted: &Arc<Notify>,
    ) -> Share {
        let (mut state, now) = (self.node_window.0.lock(), self.now());
        if now >= state.last_grant + REST {
            state.grown_bytes = 0;
        }
        state.asked += 1;
        let number = state.asked;
        if state.waiting.is_empty() && state.bytes < state.window() + own_bytes {
            state.count(number, Counted { client, bytes, granted: now });
        } else {
            state.waiting.entry(client).or_default().insert(number, (bytes, granted.clone()));
        }
        Share { host: self.clone(), client, number }
    }
}

impl Share {
    /// Whoever waits must ask [`is_granted`](Self::is_granted) at least this often.
    pub const CHECK: Duration = PATIENCE;

    pub fn is_granted(&self) -> bool {
        let (mut state, now) = (self.host.node_window.0.lock(), self.host.now());
        if now >= state.last_grant + PATIENCE {
            state.grant_next(now);
        }
        !state.waiting.get(&self.client).is_some_and(|own| own.contains_key(&self.number))
    }

    /// Says how much was really sent.
    pub fn note_sent(&self, bytes: usize) {
        let mut state = self.host.node_window.0.lock();
        if let Some(counted) = state.uncount(self.number) {
            state.count(self.number, Counted { bytes, ..counted });
            state.fill(self.host.now());
        }
    }

    pub fn note_committed(&self) {
        let (mut state, now) = (self.host.node_window.0.lock(), self.host.now());
        let Some(Counted { granted, bytes, .. }) = state.uncount(self.number) else { return };
        if now > granted + LATE {
            state.grown_bytes = state.grown_bytes.saturating_sub(bytes);
        } else if !state.waiting.is_empty() {
            state.grown_bytes = (state.grown_bytes + bytes / 2).min(BYTES_MAX - BYTES_MIN);
        }
        while let Some(&(earlier, number)) = state.by_age.first()
            && earlier + PATIENCE <= granted
        {
            state.uncount(number);
        }
        state.fill(now);
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let mut state = self.host.node_window.0.lock();
        state.stop_waiting(self.client, self.number);
        state.uncount(self.number);
        state.fill(self.host.now());
    }
}

impl State {
    fn window(&self) -> usize {
        BYTES_MIN + self.grown_bytes
    }

    fn fill(&mut self, now: Instant) {
        while self.bytes < self.window() && !self.waiting.is_empty() {
            self.grant_next(now);
        }
    }

    /// To the client that has least in flight, so that a flood makes only its sender wait.
    fn grant_next(&mut self, now: Instant) {
        let firsts = self.waiting.iter().filter_map(|(client, own)| {
            Some((self.bytes_by_client.get(client), *own.keys().next()?, *client))
        });
        if let Some((_, number, client)) = firsts.min()
            && let Some((bytes, granted)) = self.stop_waiting(client, number)
        {
            self.count(number, Counted { client, bytes, granted: now });
            granted.notify_one();
        }
    }

    fn stop_waiting(&mut self, client: ClientId, number: u64) -> Option<(usize, Arc<Notify>)> {
        let own = self.waiting.get_mut(&client)?;
        let waiter = own.remove(&number);
        if own.is_empty() {
            self.waiting.remove(&client);
        }
        waiter
    }

    fn count(&mut self, number: u64, counted: Counted) {
        self.bytes += counted.bytes;
        *self.bytes_by_client.entry(counted.client).or_default() += counted.bytes;
        self.last_grant = self.last_grant.max(counted.granted);
        self.by_age.insert((counted.granted, number));
        self.counted.insert(number, counted);
    }

    fn uncount(&mut self, number: u64) -> Option<Counted> {
        let counted = self.counted.remove(&number)?;
        self.by_age.remove(&(counted.granted, number));
        self.bytes -= counted.bytes;
        let own = self.bytes_by_client.entry(counted.client).or_default();
        *own -= counted.bytes;
        if *own == 0 {
            self.bytes_by_client.remove(&counted.client);
        }
        Some(counted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sim::Sim;

    const MIB: usize = 1 << 20;

    fn flood(host: &Host, client: u64) -> Vec<Share> {
        Vec::from_iter(
            (0..200).map(|_| host.ask_for_share(ClientId(client), MIB, 0, &Arc::default())),
        )
    }

    fn granted(shares: &[Share]) -> usize {
        shares.iter().filter(|share| share.is_granted()).count()
    }

    #[test]
    fn a_second_client_does_not_wait_behind_a_flood_and_gets_half_of_the_window() {
        let host = Sim::new(0).host();
        let (mut first, second) = (flood(&host, 1), flood(&host, 2));
        assert_eq!((granted(&first), granted(&second)), (BYTES_MIN / MIB, 0));
        first.remove(0);
        assert!(second[0].is_granted());
        (0..100).for_each(|_| first.remove(0).note_committed());
        assert_eq!((granted(&first), granted(&second)), (BYTES_MAX / MIB / 2, BYTES_MAX / MIB / 2));
    }

    #[test]
    fn late_flights_shrink_the_window_and_a_log_that_is_alone_does_not_wait_for_it() {
        let sim = Sim::new(0);
        sim.run(async {
            let host = sim.host();
            let mut shares = flood(&host, 1);
            (0..100).for_each(|_| shares.remove(0).note_committed());
            sim.sleep(2 * LATE).await;
            (0..BYTES_MAX / MIB).for_each(|_| shares.remove(0).note_committed());
            assert_eq!(granted(&shares), BYTES_MIN / MIB);
            drop(shares);
            let ask = |sent| host.ask_for_share(ClientId(1), MIB, sent * MIB, &Arc::default());
            assert_eq!(granted(&Vec::from_iter((0..22).map(ask))), 22);
        });
    }

    #[test]
    fn logs_that_are_down_lose_their_part_once_another_commits() {
        let sim = Sim::new(0);
        sim.run(async {
            let host = sim.host();
            let (stuck, healthy) = (flood(&host, 1), flood(&host, 2));
            sim.sleep(PATIENCE).await;
            assert_eq!((granted(&stuck), granted(&healthy)), (2, 1));
            healthy[0].note_committed();
            assert_eq!(granted(&stuck) + granted(&healthy), 3 + 3);
        });
    }
}
