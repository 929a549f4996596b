//! Keeps a session alive while its connection has no room for more requests.
//!
//! The client's pings then lie unread. It may be reading answers all the while, from socket buffers
//! that hold megabytes and take no more until a good part has drained, so it believes that it is in
//! touch. A connection that is stuck so reads on, as far as its bytes allow. If even that does not let
//! it hear the client, it hangs up while the client still has time to come back.

use std::task::Context;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use stratum_host::Instant;

use super::{Connection, Serve};
use crate::frontend::hangup::Hangup;
use crate::frontend::isolation_check::patience;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct Congestion {
    /// When bytes last came or went.
    pub moved: Instant,
    pub is_stuck: bool,
    next_check: BoxFuture<'static, ()>,
}

impl<B: Serve> Connection<'_, B> {
    pub(super) fn check_congestion(&mut self, context: &mut Context) -> Result<(), Hangup> {
        if self.has_room() {
            self.congestion = None;
            return Ok(());
        }
        let (host, can_hear) = (self.frontend.host(), self.has_room_for_bytes());
        let congestion = self.congestion.get_or_insert_with(|| {
            let next_check = host.sleep(CHECK_INTERVAL).boxed();
            Box::new(Congestion { moved: host.now(), is_stuck: false, next_check })
        });
        if congestion.next_check.poll_unpin(context).is_ready() {
            let still_for = host.now() - congestion.moved;
            if !can_hear && still_for >= patience(self.timeout) {
                B::renew(self);
                return Err(Hangup::TooSlow);
            }
            congestion.is_stuck |= still_for >= CHECK_INTERVAL;
            congestion.next_check = host.sleep(CHECK_INTERVAL).boxed();
            context.waker().wake_by_ref();
        }
        Ok(())
    }
}
