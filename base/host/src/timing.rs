//! The times by which a call is served or given up. Those of each queue derive from these.

use std::time::Duration;

use crate::Instant;

/// How long callers wait, and what follows from that.
pub struct Timing;

impl Timing {
    /// How long a call waits for the cluster before it is failed, so that its client tries elsewhere.
    pub const CALL: Duration = Duration::from_secs(3);
    /// An overloaded queue takes no call that would wait longer, so that it leaves time to do the call.
    pub const QUEUE_WAIT_MAX: Duration = Self::CALL.checked_div(3).unwrap();
    /// A read that has waited this long in an overload is refused, so that its caller tries another node.
    pub const STALE: Duration = Self::QUEUE_WAIT_MAX.checked_div(4).unwrap();
    /// An overloaded queue keeps this much more work than it takes to keep its server busy.
    pub const QUEUE_WAIT_TARGET: Duration = Duration::from_millis(5);
    /// A queue with no more work than this is not overloaded.
    pub const QUEUE_WAIT_TOLERATED: Duration = Self::QUEUE_WAIT_TARGET.saturating_mul(4);
    /// A queue must stand for this long to be overloaded. Anything shorter is a burst.
    pub const BURST_MAX: Duration = Self::QUEUE_WAIT_TARGET.saturating_mul(20);
    /// An overload is over once nothing has been refused for this long. To end it sooner would let
    /// the queue grow back while it is found again.
    pub const CALM: Duration = Self::BURST_MAX.saturating_mul(5);

    /// The latest time to begin a call. One that is refused then can still be told, before its
    /// deadline, that it changed nothing.
    pub fn begin_by(made: Instant, deadline: Instant) -> Instant {
        made + (deadline - made) / 6 * 5
    }
}
