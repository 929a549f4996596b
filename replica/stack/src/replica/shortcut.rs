//! A replica that plays, but is far behind, changes to a copy of another's store that is further on.

use parking_lot::Mutex;
use stratum_store::Incoming;
use stratum_types::{Mark, Position};
use tokio::sync::Notify;

use super::{Event, Replica, Shared};
use crate::{Fault, View};

#[derive(Default)]
pub(super) struct Shortcut {
    offer: Mutex<Option<(Mark, Box<dyn Incoming>)>>,
    offered: Notify,
}

impl Shared {
    pub async fn offer_shortcut(&self, copy: Box<dyn Incoming>) -> Result<(), Fault> {
        let reading = move || {
            let view = copy.absorbed().map(View::at_cursor).transpose()?;
            Ok::<_, Fault>(view.map(|view| (view.mark(), copy)))
        };
        let offer = self.peers.host().unblock(reading).await?;
        *self.shortcut.offer.lock() = offer;
        self.shortcut.offered.notify_one();
        Ok(())
    }

    /// For the player, between two apply batches. A store never goes back, since the log may have been
    /// trimmed on its word.
    pub(super) async fn until_shortcut_from(&self, applied: Position) -> Box<dyn Incoming> {
        loop {
            self.shortcut.offered.notified().await;
            let offer = self.shortcut.offer.lock().take();
            if let Some((mark, copy)) = offer
                && mark.position > applied
                && self.log.mark_at(mark.position) == Some(mark)
                && !self.log.is_recovering()
                && self.check_in_service().is_ok()
            {
                return copy;
            }
        }
    }
}

impl Replica {
    pub(super) async fn take_shortcut(&self, copy: Box<dyn Incoming>) -> Result<(), Fault> {
        let host = self.shared.peers.host();
        host.mark("stack.skipped_ahead");
        self.shared.stop(Event::Unloaded);
        let _alone = self.shared.replacing_store.lock().await;
        Ok(host.unblock(move || copy.install()).await?)
    }
}
