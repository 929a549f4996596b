//! A replica that is moved away, or whose node is about to stop. It plays on to the end, but takes no
//! new work.

use std::time::Duration;

use super::{Event, Replica};

const SETTLE_CHECK: Duration = Duration::from_millis(5);

impl Replica {
    /// Asks frontends to send their clients elsewhere. Whatever still comes is served.
    pub fn announce_leaving(&self) {
        self.shared.tell(Event::Leaving(true));
        self.shared.left.notify_waiters();
    }

    /// Lets frontends take new clients again.
    pub fn cancel_leaving(&self) {
        self.shared.tell(Event::Leaving(false));
    }

    pub fn is_leaving(&self) -> bool {
        self.shared.status.borrow().is_leaving()
    }

    pub async fn until_leaving(&self) {
        let announced = self.shared.left.notified();
        if !self.is_leaving() {
            announced.await;
        }
    }

    /// For a caller that needs time to go elsewhere. It has gone when it drops this.
    pub fn admit_guest(&self) -> impl Send + use<> {
        self.shared.guests.subscribe()
    }

    pub async fn until_guests_have_gone(&self) {
        self.shared.guests.closed().await;
    }

    /// Refuses new commands for good, and waits until those that it has taken are answered.
    pub async fn finish_commands(&self) {
        self.shared.inbox.stop_admitting();
        while self.shared.inbox.has_commands() {
            self.shared.peers.host().sleep(SETTLE_CHECK).await;
        }
    }
}
