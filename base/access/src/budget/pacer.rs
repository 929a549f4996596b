//! Spaces out one client's costly steps.

use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::{Host, Instant};

/// How far a client's paced work may run ahead of the clock.
const BURST: Duration = Duration::from_millis(20);

/// A step first books its place in line, which it gives back if its caller gives up. Two steps may
/// then have booked the same time, so each pays for its own when that has come.
#[derive(Default)]
pub(super) struct Pacer(Mutex<Clocks>);

#[derive(Default)]
struct Clocks {
    booked_until: Instant,
    paid_until: Instant,
}

struct Booking<'a> {
    pacer: &'a Pacer,
    refund: Duration,
}

impl Pacer {
    /// Waits until the client may begin a step that takes up so much of its `time`.
    pub async fn wait(&self, host: &Host, time: Duration) {
        let start = {
            let mut clocks = self.0.lock();
            let start = host.now().max(clocks.booked_until).max(clocks.paid_until);
            clocks.booked_until = start + time;
            start
        };
        let mut booking = Booking { pacer: self, refund: time };
        until_near(host, start).await;
        booking.refund = Duration::ZERO;
        let start = {
            let mut clocks = self.0.lock();
            let start = host.now().max(clocks.paid_until);
            clocks.paid_until = start + time;
            start
        };
        until_near(host, start).await;
        stratum_host::yield_now().await;
    }
}

async fn until_near(host: &Host, start: Instant) {
    if let Some(wait) = (start - host.now()).checked_sub(BURST) {
        host.sleep(wait).await;
    }
}

impl Drop for Booking<'_> {
    fn drop(&mut self) {
        let booked_until = &mut self.pacer.0.lock().booked_until;
        *booked_until = Instant::after_boot(booked_until.since_boot().saturating_sub(self.refund));
    }
}
