//! Whether reads come often enough to pay for a lease. Each renewal is a synced write on every log
//! server, and a barrier is only messages.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::Duration;

use stratum_host::Host;
use tokio::sync::Notify;

/// Fewer reads than this between two renewals are served as cheaply by barriers.
const BUSY_READS: u32 = 3;
/// Demand is judged over this long. Counting stops at `COUNT_MAX`, so busy threads only read it.
pub(super) const TRIAL: Duration = Duration::from_secs(1);
const COUNT_MAX: u32 = 256;

#[derive(Default)]
pub(super) struct Demand {
    /// Since the last look.
    reads: AtomicU32,
    first_read: Notify,
}

impl Demand {
    pub fn note_read(&self) {
        if self.reads.load(SeqCst) < COUNT_MAX && self.reads.fetch_add(1, SeqCst) == 0 {
            self.first_read.notify_one();
        }
    }

    /// Whether the reads since the last look were worth so many renewals.
    pub fn was_worth(&self, renewals: u32) -> bool {
        self.reads.swap(0, SeqCst) >= (BUSY_READS * renewals).min(COUNT_MAX)
    }

    /// Returns after a `period` with enough reads for a renewal.
    pub async fn until_burst(&self, host: &Host, period: Duration) {
        loop {
            while self.reads.load(SeqCst) == 0 {
                self.first_read.notified().await;
            }
            host.sleep(period).await;
            if self.was_worth(1) {
                return;
            }
        }
    }

    /// A steady trickle of reads has bursts by chance. So after a lease that did not pay, none is
    /// taken until the trickle has stopped, or has grown to half as much again as would keep one.
    pub async fn sit_out_trickle(&self, host: &Host, period: Duration) {
        let renewals = (TRIAL / 2).div_duration_f32(period).ceil() as u32;
        loop {
            host.sleep(period * renewals).await;
            if self.reads.load(SeqCst) == 0 || self.was_worth(renewals * 3 / 2) {
                return;
            }
        }
    }
}
