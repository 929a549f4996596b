//! What nodes send each other. The jobs and their outcomes are encoded inside, by the threads that
//! work for clients, so the network's thread only ever copies them.
//!
//! They count as routine. Any node may forward to any other, and if a lone call brought a second of
//! pings, calls that are spread over many pairs of nodes would cost twenty times their own work.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_net::{Lane, Message, Request};

/// One client's jobs of one type. Its reply has the outcomes that no [`Outcomes`] has carried.
#[derive(Serialize, Deserialize)]
pub(super) struct Batch<const IS_LARGE: bool>(pub Jobs);

#[derive(Serialize, Deserialize)]
pub(super) struct Jobs {
    /// The sender never uses one twice, even across restarts.
    pub batch: u64,
    /// How long the most patient of their callers will wait.
    pub patience_ms: u64,
    pub count: u32,
    /// For each, its client's ID, its `Target`, and the job.
    pub encoded: Bytes,
    /// The name of the client that pays for them. It is empty for a node's own jobs.
    pub payer: String,
}

/// Some of a batch's outcomes, which need not wait for the rest. It takes the same connection as
/// the batch's reply, and so arrives first.
#[derive(Serialize, Deserialize)]
pub(super) struct Outcomes<const IS_LARGE: bool> {
    pub batch: u64,
    /// For each, the job's index in the batch as a `u32`, and its `Result`.
    pub encoded: Bytes,
}

pub(super) const fn lane(is_large: bool) -> Lane {
    if is_large { Lane::ForwardLarge } else { Lane::Forward }
}

impl<const IS_LARGE: bool> Message for Batch<IS_LARGE> {
    const NAME: &'static str = if IS_LARGE { "serving.large_batch" } else { "serving.batch" };
    const IS_FOR_CLIENTS: bool = true;
    const LANE: Lane = lane(IS_LARGE);
    const IS_ROUTINE: bool = true;
}

impl<const IS_LARGE: bool> Request for Batch<IS_LARGE> {
    type Reply = Bytes;
}

impl<const IS_LARGE: bool> Message for Outcomes<IS_LARGE> {
    const NAME: &'static str = if IS_LARGE { "serving.large_outcomes" } else { "serving.outcomes" };
    const LANE: Lane = lane(IS_LARGE);
    const IS_ROUTINE: bool = true;
}
