//! Sends clients away from a node that cannot serve them, while they still have time to move.

use std::time::Duration;

use stratum_host::Instant;

use super::Frontend;
use super::hangup::Hangup;

const ROUND: Duration = Duration::from_millis(100);
/// Renewals go unconfirmed for up to this long when a failover takes a second.
const FAILOVER: Duration = Duration::from_millis(1800);
/// And at a gateway for so many round trips more: for its last beat, a dial with TLS, and its next.
const ROUND_TRIPS_TO_MOVE: u32 = 6;

/// How long a node keeps a client whose session it may be failing to renew. Clients ping at a third
/// of their timeout, so this leaves them another third to move in, or a sixth of a short one.
pub(super) fn patience(timeout: Duration) -> Duration {
    patience_at(Duration::ZERO, timeout)
}

/// The same between far nodes.
pub(super) fn patience_at(round_trip: Duration, timeout: Duration) -> Duration {
    (timeout / 3).max(FAILOVER + round_trip * ROUND_TRIPS_TO_MOVE).min(patience_max(timeout))
}

pub(super) fn patience_max(timeout: Duration) -> Duration {
    timeout / 2
}

impl Frontend {
    /// Each connection then hangs up as soon as it owes its client nothing.
    pub(super) async fn wake_all_when_leaving(&self) {
        self.backend.handle.replica().until_leaving().await;
        self.hub.wake_all();
    }

    pub(super) async fn keep_checking_isolation(&self) {
        let dismissing_when_cut_off = async {
            loop {
                self.backend.handle.replica().until_cut_off().await;
                self.hub.dismiss(Hangup::CutOff, |_| true);
            }
        };
        futures::join!(dismissing_when_cut_off, self.keep_dismissing_the_unrenewed());
    }

    async fn keep_dismissing_the_unrenewed(&self) {
        let patience_min = patience(self.settings.session_timeout_min);
        loop {
            let confirmed = self.backend.liveness.confirmed();
            if self.backend.handle.replica().was_found(|it| it.views.is_err()) {
                self.hub.dismiss(Hangup::Unavailable, |_| true);
            }
            self.dismiss_the_unrenewed(confirmed, Duration::ZERO);
            self.host()
                .sleep_until((confirmed + patience_min).max(self.host().now() + ROUND))
                .await;
        }
    }
}

impl<B> Frontend<B> {
    /// Only the renewals from before `confirmed` are known to have counted.
    pub(super) fn dismiss_the_unrenewed(&self, confirmed: Instant, round_trip: Duration) {
        let (now, patience_min) = (self.host().now(), patience(self.settings.session_timeout_min));
        if now - confirmed >= patience_min {
            self.hub.dismiss(Hangup::CutOff, |client| {
                now - confirmed.max(client.renewed) >= patience_at(round_trip, client.timeout)
            });
        }
    }
}
