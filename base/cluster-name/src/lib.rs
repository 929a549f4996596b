//! How a gRPC call names its cluster, and how a node of another one refuses it.
//!
//! A client is for the first cluster that it hears of. A restore makes a new one at the old addresses, but so does a
//! removed node's machine that is used again. So only the client's *seeds*, the nodes that it was given, can make it
//! change, and only if most of them agree.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tonic::metadata::AsciiMetadataValue;
use tonic::service::Interceptor;
use tonic::{Request, Status};

/// Followed by the node's own ID, which is empty if it has none yet, and a closing bracket.
const FOREIGN: &str = "this node is of another cluster (";
/// So many seeds are enough, even if they are not most. A client asks only a few.
const QUORUM_MAX: usize = 3;

/// The ID that a client's calls bear, once it knows one. Clones share it.
#[derive(Clone, Default)]
pub struct ClusterName(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    id: Option<AsciiMetadataValue>,
    /// The other cluster that each has said that it is of, or nothing.
    seeds: BTreeMap<String, String>,
}

impl ClusterName {
    pub const HEADER: &str = "stratum-cluster";

    pub fn new(seeds: &[String]) -> Self {
        let seeds = seeds.iter().map(|address| (address.clone(), String::new())).collect();
        Self(Arc::new(Mutex::new(State { id: None, seeds })))
    }

    /// For an ID that came with an answer. Only the first counts.
    pub fn learn(&self, id: &str) {
        let own = &mut self.0.lock().id;
        if own.is_none() && !id.is_empty() {
            *own = id.parse().ok();
        }
    }

    /// For the message of any failure.
    pub fn note_failure(&self, address: &str, message: &str) {
        let Some(told) = Self::in_refusal(message).filter(|it| !it.is_empty()) else { return };
        let State { id, seeds } = &mut *self.0.lock();
        let is_news = id.as_ref().is_none_or(|own| own != told);
        let Some(said) = seeds.get_mut(address).filter(|_| is_news) else { return };
        told.clone_into(said);
        if seeds.values().filter(|it| *it == told).count() >= QUORUM_MAX.min(seeds.len() / 2 + 1) {
            seeds.values_mut().for_each(String::clear);
            *id = told.parse().ok();
        }
    }

    /// What a node says to a call that names a cluster other than its `own`.
    pub fn refusal(own: &str) -> Status {
        let advice = "check the client's list of nodes, and restart it";
        Status::unavailable(format!("{FOREIGN}{own}); {advice}"))
    }

    /// The refusing node's ID, if this is the message of such a refusal.
    pub fn in_refusal(message: &str) -> Option<&str> {
        Some(message.strip_prefix(FOREIGN)?.split_once(')')?.0)
    }
}

impl Interceptor for ClusterName {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        if let Some(id) = self.0.lock().id.clone() {
            request.metadata_mut().insert(Self::HEADER, id);
        }
        Ok(request)
    }
}
