//! How fast a transfer goes: as fast as is allowed, unless clients of either node would suffer.
//!
//! As in LEDBAT, the sign of that is delay. It slows down while a probe takes longer than the quickest
//! did, or while it keeps either disk busy for over half of the time.

use std::convert::Infallible;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::Instant;
use stratum_types::NodeId;

use super::Snapshot;
use super::messages::{DonorLoad, Probe};

const PROBE_PAUSE: Duration = Duration::from_millis(100);
/// What a read may take in all.
const QUEUEING_DELAY_MAX: Duration = Duration::from_millis(5);
const DISK_SHARE_MAX: f64 = 0.5;
/// For each probe: what is left of the rate after a bad one, and the share of the limit that a good
/// one adds.
const DECREASE: f64 = 0.7;
const INCREASE: f64 = 0.02;
/// A shard is a copy short until the transfer ends, and its log is kept meanwhile. So the transfer never
/// slows to less than this many times the log's growth, nor to less than this rate. A slower one costs a
/// flooded shard more in all, since the donor flushes and sends again whatever is written meanwhile.
const LEAD_OVER_LOG_MIN: f64 = 8.0;
const BYTES_PER_SECOND_MIN: f64 = 100e6;
/// Unused time that is made up for, since a sleep may last longer than a chunk takes.
const CREDIT_MAX: Duration = Duration::from_millis(10);

/// Rates are in bytes a second.
pub(super) struct Pace {
    rate: f64,
    rate_max: f64,
    log_rate: f64,
    quickest_probe: Duration,
    first: Option<(Instant, DonorLoad)>,
    last: Option<(Instant, DonorLoad)>,
    paid_until: Instant,
}

impl Pace {
    pub fn new(bytes_per_second_max: u64, now: Instant) -> Self {
        Self {
            rate: bytes_per_second_max as f64,
            rate_max: bytes_per_second_max as f64,
            log_rate: 0.0,
            quickest_probe: Duration::MAX,
            first: None,
            last: None,
            paid_until: now,
        }
    }

    fn rate_min(&self) -> f64 {
        (self.log_rate * LEAD_OVER_LOG_MIN).max(BYTES_PER_SECOND_MIN).min(self.rate_max)
    }

    /// How long the log takes to grow by so much.
    pub fn time_to_log(&self, bytes: usize) -> Duration {
        Duration::try_from_secs_f64(bytes as f64 / self.log_rate).unwrap_or(Duration::MAX)
    }

    fn note_probe(&mut self, took: Duration, load: DonorLoad, now: Instant) {
        self.quickest_probe = self.quickest_probe.min(took);
        let (began, first) = *self.first.get_or_insert((now, load));
        let Some((before, last)) = self.last.replace((now, load)) else { return };
        let played = load.bytes_played.saturating_sub(first.bytes_played);
        self.log_rate = played as f64 / (now - began).as_secs_f64();
        let reading_time = load.reading_time.saturating_sub(last.reading_time);
        let is_strained = took - self.quickest_probe > QUEUEING_DELAY_MAX
            || reading_time > (now - before).mul_f64(DISK_SHARE_MAX);
        let rate =
            if is_strained { self.rate * DECREASE } else { self.rate + self.rate_max * INCREASE };
        self.rate = rate.clamp(self.rate_min(), self.rate_max);
    }

    /// Says when the next chunk is due, after one that took so long to write.
    pub fn charge(&mut self, bytes: usize, writing_time: Duration, now: Instant) -> Instant {
        let time_at = |rate: f64| Duration::from_secs_f64(bytes as f64 / rate);
        let for_disk = writing_time.div_f64(DISK_SHARE_MAX).min(time_at(self.rate_min()));
        let unused = (now - self.paid_until).saturating_sub(writing_time + CREDIT_MAX);
        self.paid_until = self.paid_until + unused + time_at(self.rate).max(for_disk);
        self.paid_until
    }
}

impl Snapshot {
    pub(super) async fn keep_probing(&self, donor: NodeId, pace: &Mutex<Pace>) -> Infallible {
        let (host, patience) = (self.context.host(), self.settings.patience);
        loop {
            let (peers, sent) = (self.context.peers().clone(), host.now());
            let probing = async move { peers.call(donor, &Probe, patience).await };
            if let Ok(load) = host.for_clients().run(probing).await {
                pace.lock().note_probe(host.now() - sent, load, host.now());
            }
            host.sleep(PROBE_PAUSE).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// What goes on around a transfer. Times are in milliseconds.
    #[derive(Clone, Copy, Default)]
    struct Conditions {
        probe: u32,
        log_megabytes_per_second: u64,
        /// Of a megabyte, like the next.
        read: u32,
        write: u32,
    }

    /// How many megabytes go in the last of ten seconds under each, with a limit of 1,000.
    fn rates<const N: usize>(phases: [Conditions; N]) -> [u64; N] {
        let (mut now, mut load) = (Instant::default(), DonorLoad::default());
        let (mut pace, mut probe_due) = (Pace::new(1_000_000_000, now), now);
        phases.map(|it| {
            let (began, mut megabytes) = (now, 0);
            while (now - began).as_secs() < 10 {
                if now >= probe_due {
                    pace.note_probe(it.probe * MILLISECOND, load, now);
                    load.bytes_played += it.log_megabytes_per_second * 100_000;
                    probe_due = probe_due + PROBE_PAUSE;
                }
                load.reading_time += it.read * MILLISECOND;
                now = now + it.write * MILLISECOND;
                now = now.max(pace.charge(1_000_000, it.write * MILLISECOND, now));
                megabytes += u64::from((now - began).as_secs() == 9);
            }
            megabytes
        })
    }

    #[test]
    fn a_transfer_gives_way_while_clients_wait_and_speeds_up_again() {
        let [calm, busy] = [30, 40].map(|probe| Conditions { probe, ..Default::default() });
        assert_eq!(rates([calm, busy, calm]), [1000, 100, 1000]);
    }

    #[test]
    fn a_transfer_leaves_about_half_of_each_disk_to_clients() {
        let calm = Conditions::default();
        let [writing, reading] =
            rates([Conditions { write: 2, ..calm }, Conditions { read: 2, ..calm }]);
        assert!(writing == 250 && (180..=250).contains(&reading), "{writing}, {reading}");
    }

    #[test]
    fn a_transfer_that_gives_way_still_outruns_the_log() {
        let flood = Conditions { log_megabytes_per_second: 100, ..Default::default() };
        let [_, rate] = rates([flood, Conditions { probe: 50, write: 1, ..flood }]);
        assert!((790..=810).contains(&rate), "{rate}");
    }
}
