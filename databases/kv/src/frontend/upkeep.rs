//! What a frontend does unasked.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;

use super::Frontend;
use crate::history::Totals;
use crate::machine::Command;

const PATROL_PAUSE: Duration = Duration::from_millis(500);
/// A node that can show no fresh view for this long is in more than a failover.
const STALE_FOR_MAX: Duration = Duration::from_secs(3);

impl Frontend {
    pub(super) async fn keep_up(self: Arc<Self>, cut_off: watch::Sender<()>) {
        futures::join!(
            self.hub.run(&self.host),
            self.keep_patrolling(cut_off),
            self.keep_compacting()
        );
    }

    /// To a watcher, a node that is cut off looks like a quiet one. So it is sent to another.
    async fn keep_patrolling(&self, cut_off: watch::Sender<()>) {
        let has_watchers = || cut_off.receiver_count() > 1; // one is the frontend's own
        loop {
            self.host.sleep(PATROL_PAUSE).await;
            let refreshing = async {
                while has_watchers() && self.handle.read().await.is_err() {
                    self.host.sleep(PATROL_PAUSE).await;
                }
            };
            if self.host.timeout(STALE_FOR_MAX, refreshing).await.is_err() {
                self.host.mark("kv.cut_off");
                cut_off.send_replace(());
            }
        }
    }

    /// Every replica does this. One that finds it done already proposes nothing.
    async fn keep_compacting(&self) {
        let totals = || Totals::load(&self.handle.read_stale().ok()?).ok();
        while !self.settings.history.is_zero() {
            let then = totals();
            self.host.sleep(self.settings.history).await;
            if let (Some(then), Some(now)) = (then, totals())
                && then.revision > now.compacted.max(1)
            {
                let _next_time_will_do = self.propose(Command::Compact(then.revision)).await;
            }
        }
    }
}
