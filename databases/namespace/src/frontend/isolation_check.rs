//! Sends clients away from a node that cannot serve them, while they still have time to move.

use std::time::Duration;

use super::Frontend;
use super::hangup::Hangup;

const ROUND: Duration = Duration::from_millis(100);
/// Renewals go unconfirmed for up to this long when a failover takes a second.
const FAILOVER: Duration = Duration::from_millis(1800);

/// How long a node keeps a client whose session it may be failing to renew. Clients ping at a third
/// of their timeout, so this leaves them another third to move in, or a sixth of a short one.
pub(super) fn patience(timeout: Duration) -> Duration {
    (timeout / 3).max(FAILOVER).min(timeout / 2)
}

impl Frontend {
    /// Each connection then hangs up as soon as it owes its client nothing.
    pub(super) async fn wake_all_when_leaving(&self) {
        self.handle.replica().until_leaving().await;
        self.hub.wake_all();
    }

    pub(super) async fn keep_checking_isolation(&self) {
        let dismissing_when_cut_off = async {
            loop {
                self.handle.replica().until_cut_off().await;
                self.hub.dismiss(Hangup::CutOff, |_| true);
            }
        };
        futures::join!(dismissing_when_cut_off, self.dismiss_the_unrenewed());
    }

    async fn dismiss_the_unrenewed(&self) {
        let patience_min = patience(self.settings.session_timeout_min);
        loop {
            let (confirmed, now) = (self.liveness.confirmed(), self.host().now());
            if self.handle.replica().was_found(|it| it.views.is_err()) {
                self.hub.dismiss(Hangup::Unavailable, |_| true);
            } else if now - confirmed >= patience_min {
                self.hub.dismiss(Hangup::CutOff, |client| {
                    now - confirmed.max(client.renewed) >= patience(client.timeout)
                });
            }
            self.host().sleep_until((confirmed + patience_min).max(now + ROUND)).await;
        }
    }
}
