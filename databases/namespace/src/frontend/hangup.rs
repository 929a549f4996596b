//! Why a connection ends. A client whose session lives on simply connects again.
//!
//! A replica sends these to its gateways, so add a new one at the end.

use serde::{Deserialize, Serialize};
use stratum_access::OverBudget;
use stratum_frontend::Closed;
use stratum_stack::Failure;

use crate::protocol::jute::Garbled;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Hangup {
    ClientLeft,
    /// It has had its last reply.
    Finished,
    BadInput,
    /// It has no right to the namespace, or has just lost some right.
    Denied,
    /// It took too long to say who it is.
    Silent,
    /// It has seen a zxid that this namespace never reached, so it comes from another.
    Foreign,
    SessionEnded,
    SessionMoved,
    TooSlow,
    TooManyWatches,
    /// Its client or the node holds too much memory, and this connection more than its share.
    NoRoom,
    /// The node has as many connections as it may.
    Full,
    /// This replica skipped changes that the client's watches may have been waiting for.
    Gap,
    /// Nobody can tell whether a persistent watch has missed a deletion, so its session is forfeited.
    WatchInDoubt,
    /// This node cannot keep the session alive. Another may.
    CutOff,
    /// This replica is out of order, or a write failed with an outcome that may be unknown.
    Unavailable,
}

impl Hangup {
    /// For [`Host::mark`](stratum_host::Host::mark), and after the dot for metrics.
    pub fn mark(self) -> &'static str {
        match self {
            Self::ClientLeft => "namespace.client_left",
            Self::Finished => "namespace.finished",
            Self::BadInput => "namespace.bad_input",
            Self::Denied => "namespace.denied",
            Self::Silent => "namespace.silent",
            Self::Foreign => "namespace.foreign",
            Self::SessionEnded => "namespace.session_ended",
            Self::SessionMoved => "namespace.session_moved",
            Self::TooSlow => "namespace.too_slow",
            Self::TooManyWatches => "namespace.too_many_watches",
            Self::NoRoom => "namespace.no_room",
            Self::Full => "namespace.full",
            Self::Gap => "namespace.gap",
            Self::WatchInDoubt => "namespace.watch_in_doubt",
            Self::CutOff => "namespace.cut_off",
            Self::Unavailable => "namespace.unavailable",
        }
    }
}

impl From<Closed> for Hangup {
    fn from(why: Closed) -> Self {
        match why {
            Closed::ClientLeft => Self::ClientLeft,
            Closed::FrameTooLong => Self::BadInput,
            Closed::Denied => Self::Denied,
            Closed::NoRoom => Self::NoRoom,
        }
    }
}

impl From<OverBudget> for Hangup {
    fn from(_: OverBudget) -> Self {
        Self::NoRoom
    }
}

impl From<Garbled> for Hangup {
    fn from(_: Garbled) -> Self {
        Self::BadInput
    }
}

impl From<Failure> for Hangup {
    fn from(_: Failure) -> Self {
        Self::Unavailable
    }
}
