//! What the caller on one connection may do.

use std::sync::Arc;

use stratum_types::Principal;

use crate::gate::Holder;
use crate::{Grant, Resource, Right};

/// It follows the client's grants as they change. Without TLS, asking it costs one branch.
#[derive(Clone)]
pub struct Permit(Option<Limits>);

#[derive(Clone)]
struct Limits {
    holder: Arc<Holder>,
    /// How often the holder had lost a grant when it connected.
    losses: u64,
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{caller} lacks the right `{lacking}` for this; `stratum access grant` gives rights")]
pub struct Denied {
    caller: Principal,
    lacking: Grant,
}

/// What an HTTP path or a gRPC method asks of its callers, before its handler runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// It tells nothing, or its handler asks the permit about what the request touches.
    Certificate,
    Cluster(Right),
}

/// Says what a path needs. A path that it does not know is for the cluster's administrators.
pub type Needs = fn(path: &str) -> Option<Need>;

impl Permit {
    pub const UNLIMITED: Self = Self(None);

    pub(crate) fn of(holder: Arc<Holder>) -> Self {
        let losses = *holder.losses.borrow();
        Self(Some(Limits { holder, losses }))
    }

    #[inline]
    pub fn allows(&self, right: Right, resource: Resource) -> bool {
        self.0.as_ref().is_none_or(|limits| limits.holder.may(right, resource))
    }

    #[inline]
    pub fn check(&self, right: Right, resource: Resource) -> Result<(), Denied> {
        match &self.0 {
            Some(Limits { holder, .. }) if !holder.may(right, resource) => {
                Err(Denied::new(holder, right, resource))
            }
            _ => Ok(()),
        }
    }

    /// With no stated need, only the cluster's administrators pass.
    pub fn check_need(&self, need: Option<Need>) -> Result<(), Denied> {
        match need.unwrap_or(Need::Cluster(Right::Admin)) {
            Need::Certificate => Ok(()),
            Need::Cluster(right) => self.check(right, Resource::CLUSTER),
        }
    }

    /// Ends when the client loses any grant. The door then closes the connection, so that no watch
    /// or stream outlives the right that it was opened with.
    pub async fn until_narrowed(&self) {
        let Some(Limits { holder, losses }) = &self.0 else { return std::future::pending().await };
        let mut changes = holder.losses.subscribe();
        Box::pin(async { _ = changes.wait_for(|now| now != losses).await }).await;
    }
}

impl Denied {
    #[cold]
    fn new(holder: &Holder, right: Right, Resource { database, name, .. }: Resource) -> Self {
        let name = (!name.is_empty()).then(|| format!("{name:.256}"));
        let lacking = Grant { right, on: database.into(), name, prefix: String::new() };
        Self { caller: Principal::Client(holder.name.clone()), lacking }
    }
}
