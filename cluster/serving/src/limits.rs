//! The limits that several parts share, and the refusals that they lead to.

use std::time::Duration;

use stratum_access::OverBudget;
use stratum_host::Timing;
use stratum_stack::{Failure, FailureKind};

/// How long a call waits for the cluster before it is failed, so that its client tries elsewhere.
pub const PATIENCE: Duration = Timing::CALL;
/// Between far nodes it waits for so many round trips more: to a replica, for the time, to the sequencer,
/// and to a majority.
pub(crate) const ROUND_TRIPS_A_CALL: u32 = 4;
/// To its coordinator, and then as many for its other parts as for its first.
pub(crate) const ROUND_TRIPS_A_TRANSACTION: u32 = 1 + 2 * ROUND_TRIPS_A_CALL;

/// A command or an answer that is larger than this lets smaller ones go first.
pub(crate) const SMALL_BYTES_MAX: usize = 32 << 10;

/// What a call in flight takes besides its own bytes, roughly.
pub(crate) const CALL_OVERHEAD: usize = 512;

/// Either is about a millisecond's work, after which other tasks get their turn.
pub(crate) const TURN_REPLIES_MAX: usize = 512;
pub(crate) const TURN_BYTES_MAX: usize = 128 << 10;

/// Whether a turn has made as many replies as it may, given their count and their bytes.
pub(crate) fn is_turn_full((count, bytes): (usize, usize)) -> bool {
    count >= TURN_REPLIES_MAX || bytes >= TURN_BYTES_MAX
}

/// For a call that has run out of time, and has changed nothing.
pub(crate) fn late() -> Failure {
    FailureKind::Unavailable.because("the cluster did not answer in time; try another node")
}

/// For a write that has run out of time after it was proposed.
pub(crate) fn unconfirmed() -> Failure {
    FailureKind::OutcomeUnknown
        .because("the write is not confirmed yet; send it again with the same WriteId")
}

pub(crate) fn stopping() -> Failure {
    FailureKind::Unavailable.because("a node is stopping, and did nothing; retry shortly")
}

pub(crate) fn overloaded() -> Failure {
    FailureKind::Overloaded.because("overloaded; back off")
}

/// For a call that its client has no memory left for.
pub fn over_budget(why: OverBudget) -> Failure {
    FailureKind::Overloaded.because(why.to_string())
}
