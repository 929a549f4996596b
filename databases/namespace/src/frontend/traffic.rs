//! What the frontend counts, for `/metrics` and for the four-letter words.

use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::{Counter, Gauge, Histogram, Metrics};

use super::hangup::Hangup;

pub(super) struct Traffic {
    pub connections: Gauge,
    pub received: Counter,
    pub sent: Counter,
    pub outstanding: Gauge,
    seconds: Histogram,
    latency: Mutex<Latency>,
    metrics: Metrics,
}

/// Of the requests that were timed.
#[derive(Clone, Copy, Default)]
pub(super) struct Latency {
    pub least: Option<Duration>,
    pub most: Duration,
    pub total: Duration,
    pub count: u64,
}

impl Traffic {
    pub fn new(metrics: Metrics) -> Self {
        Self {
            connections: metrics.gauge("namespace_connections", "Open client connections"),
            received: metrics.counter("namespace_received", "Requests and pings"),
            sent: metrics.counter("namespace_sent", "Replies and notifications"),
            outstanding: metrics.gauge("namespace_outstanding", "Requests not yet answered"),
            seconds: metrics.seconds("namespace_request_seconds", "Time to answer, of a sample"),
            latency: Mutex::default(),
            metrics,
        }
    }

    pub fn timed(&self, took: Duration) {
        self.seconds.observe(took.as_secs_f64());
        let Latency { least, most, total, count } = &mut *self.latency.lock();
        (*least, *most) = (Some(least.unwrap_or(took).min(took)), took.max(*most));
        (*total, *count) = (*total + took, *count + 1);
    }

    pub fn latency(&self) -> Latency {
        *self.latency.lock()
    }

    pub fn hung_up(&self, why: Hangup) {
        let labelled = self.metrics.labelled("why", why.mark().trim_start_matches("namespace."));
        labelled.counter("namespace_hangups", "Connections that ended").inc();
    }
}
