//! How a gRPC call names its cluster, and how a node of another one refuses it.
//!
//! A client is for the first cluster that it hears of. A restore makes a new one at the old addresses, but so does a
//! removed node's machine that is used again. So only the client's *seeds*, the nodes that it was given, can make it
//! change, only if most of them agree, and only if no node that it knows still answers to the old ID.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tonic::metadata::AsciiMetadataValue;
use tonic::service::Interceptor;
use tonic::{Code, Request, Status};

/// Followed by the node's own ID, which is empty if it has none yet, and a closing bracket.
const FOREIGN: &str = "this node is of another cluster (";
/// So many seeds are enough, even if they are not most. A client asks only a few.
const QUORUM_MAX: usize = 3;
const PROBE_WAIT: Duration = Duration::from_secs(3);

/// The ID that a client's calls bear, once it knows one. Clones share it.
#[derive(Clone, Default)]
pub struct ClusterName(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    id: Option<AsciiMetadataValue>,
    /// The other cluster that each has said that it is of, or nothing.
    seeds: BTreeMap<String, String>,
    /// The clusters that the seeds have agreed on. One that has run beside the client's own stays here, and is never taken.
    rivals: BTreeSet<String>,
}

impl ClusterName {
    pub const HEADER: &str = "stratum-cluster";

    pub fn new(seeds: &[String]) -> Self {
        let seeds = seeds.iter().map(|address| (address.clone(), String::new())).collect();
        Self(Arc::new(Mutex::new(State { seeds, ..State::default() })))
    }

    /// For an ID that came with an answer. Only the first counts.
    pub fn learn(&self, id: &str) {
        let own = &mut self.0.lock().id;
        if own.is_none() && !id.is_empty() {
            *own = id.parse().ok();
        }
    }

    /// For the message of any failure. Gives a cluster that the seeds have just agreed on, for
    /// [`follow_if_gone`](Self::follow_if_gone).
    #[must_use]
    pub fn note_failure(&self, address: &str, message: &str) -> Option<String> {
        let told = Self::in_refusal(message).filter(|it| !it.is_empty())?;
        let State { id, seeds, rivals } = &mut *self.0.lock();
        let is_news = id.as_ref().is_none_or(|own| own != told);
        told.clone_into(seeds.get_mut(address).filter(|_| is_news)?);
        let agreeing = seeds.values().filter(|it| *it == told).count();
        let is_agreed = agreeing >= QUORUM_MAX.min(seeds.len() / 2 + 1);
        (is_agreed && rivals.insert(told.into())).then(|| told.into())
    }

    /// Takes the ID `rival`, unless a node answers to the old one. There is a probe for each known node: a call that
    /// names no table or log, so that the node turns it down at once.
    pub async fn follow_if_gone<T>(
        self,
        rival: String,
        probes: Vec<impl Future<Output = Result<T, Status>>>,
    ) {
        for probe in probes {
            let Ok(answer) = tokio::time::timeout(PROBE_WAIT, probe).await else { continue };
            let code = answer.map_or_else(|status| status.code(), |_| Code::Ok);
            if matches!(code, Code::Ok | Code::InvalidArgument | Code::PermissionDenied) {
                return;
            }
        }
        let State { id, seeds, rivals } = &mut *self.0.lock();
        if rivals.contains(&rival) {
            rivals.clear();
            seeds.values_mut().for_each(String::clear);
            *id = rival.parse().ok();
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
