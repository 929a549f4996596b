//! Pings that wait for their pongs. A pong says that the session lasts a whole timeout, even if the gateway
//! and this replica then fail. `testing/models/src/gateway_stream.rs` checks that.

use std::collections::{BTreeSet, VecDeque};

use stratum_host::Instant;
use stratum_layers::liveness::UNREPORTED_TIME_MAX;
use stratum_serving::stream::Broken;

use super::Stream;
use crate::frontend::records::{Pong, down, put};
use crate::model::SessionId;

/// Each queue has the oldest first. A connection has one ping here at most.
#[derive(Default)]
pub(super) struct Pings {
    first: VecDeque<Ping>,
    later: VecDeque<Ping>,
}

struct Ping {
    channel: u64,
    session: SessionId,
    taken: Instant,
}

impl Pings {
    /// Its renewal has been `taken` by then.
    pub fn add(&mut self, wanted: Pong, channel: u64, session: SessionId, taken: Instant) {
        let queue = if wanted == Pong::First { &mut self.first } else { &mut self.later };
        queue.push_back(Ping { channel, session, taken });
    }

    /// Those whose renewals have counted, or would be made up for if this replica were lost.
    fn take_due(&mut self, confirmed: Instant, now: Instant) -> Vec<Ping> {
        let is_in_touch = now - confirmed < UNREPORTED_TIME_MAX;
        let first = std::iter::from_fn(|| self.first.pop_front_if(|it| it.taken < confirmed));
        let is_due = |it: &mut Ping| is_in_touch || it.taken < confirmed;
        first.chain(std::iter::from_fn(|| self.later.pop_front_if(is_due))).collect()
    }
}

impl Stream {
    /// A pong passes batches, but not one that may tell of its session's end.
    pub(super) fn write_pongs(
        &mut self,
        control: &mut Vec<u8>,
        confirmed: Instant,
    ) -> Result<(), Broken> {
        let due = self.pings.take_due(confirmed, self.frontend.host().now());
        if due.is_empty() {
            return Ok(());
        }
        self.frontend.hub.with_gateways(|_, history, _| {
            let contents = &mut *self.outbox.lock();
            let dismissals = history.dismissals_after(contents.sent_until).ok_or(Broken)?;
            let dismissed = BTreeSet::from_iter(dismissals.map(|it| it.session));
            for Ping { channel, session, .. } in due {
                let to =
                    if dismissed.contains(&session) { &mut contents.batch } else { &mut *control };
                put(to, down::PONG, channel, &());
            }
            Ok(())
        })
    }
}
