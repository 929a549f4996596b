//! Who may renew a lease, attach a key to it or revoke it.
//!
//! Its owner may, and so may whoever may write all of its keys. So while it has none, it is only for
//! its owner, and for those who may write any key at all. Any writer may be the holder of a lease
//! that has no owner.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_access::{Keys, Permit, Resource, Right};
use stratum_stack::{Database, Fault, View};
use tonic::{Code, Status};

use super::local::Local;
use super::questions::Question;
use super::rights::keys;
use super::{Frontend, translate};
use crate::Refusal::Denied;
use crate::history::{Lease, LeaseId, Span};
use crate::machine::Command;
use crate::{Kv, pb};

impl Frontend {
    pub(super) async fn check_leases(
        &self,
        permit: &Permit,
        ids: &[LeaseId],
    ) -> Result<(), Status> {
        if self.denied_leases(permit, ids).await?.is_empty() { Ok(()) } else { Err(Denied.into()) }
    }

    /// One that does not exist is not among them.
    pub(super) async fn denied_leases(
        &self,
        permit: &Permit,
        ids: &[LeaseId],
    ) -> Result<Vec<LeaseId>, Status> {
        if ids.iter().all(|&id| id == 0) || writes_all(permit) {
            return Ok(Vec::new());
        }
        let (caller, ids) = (permit.holder_name().map(String::from), ids.to_vec());
        Box::pin(async move {
            let ids = self.ask(Unowned { caller: caller.clone(), ids }).await?;
            if ids.is_empty() {
                return Ok(ids);
            }
            let (prefixes, spans) = writable(permit);
            let denied = self.ask(Unwritable { caller, ids, prefixes, spans }).await?;
            if !denied.is_empty() {
                permit.note_denial("the lease is another's, and it may not write all of its keys");
            }
            Ok(denied)
        })
        .await
    }

    /// Not even its owner deletes a key beyond its rights by it.
    pub async fn revoke_within(
        &self,
        permit: &Permit,
        lease: pb::LeaseId,
    ) -> Result<pb::Done, Status> {
        let pb::LeaseId { id } = lease;
        if writes_all(permit) {
            return self.revoke(lease).await;
        }
        self.check_leases(permit, &[id]).await?;
        let (prefixes, spans) = writable(permit);
        let revoked = self.revoke_by(Command::RevokeWithin { id, prefixes, spans }, id).await;
        if revoked.as_ref().is_err_and(|why| why.code() == Code::PermissionDenied) {
            permit.note_denial("the lease has a key that it may not write");
        }
        revoked
    }

    pub(super) async fn time_to_live_within(
        &self,
        permit: &Permit,
        request: pb::TimeToLiveRequest,
    ) -> Result<pb::TimeToLiveResponse, Status> {
        let held = self.time_to_live(request).await?;
        held.keys.iter().try_for_each(|key| keys(permit, Right::Read, Keys::One(key)))?;
        Ok(held)
    }

    /// Any writer may use a lease that has no owner, so not everyone is told the IDs.
    pub(super) async fn leases_within(
        &self,
        permit: &Permit,
        request: pb::Empty,
    ) -> Result<pb::LeasesResponse, Status> {
        keys(permit, Right::Read, Keys::All)?;
        self.leases(request).await
    }
}

/// Which of these leases are not known to be the caller's. An owner never changes, so its own calls
/// need no read barrier.
#[derive(Serialize, Deserialize)]
pub(super) struct Unowned {
    caller: Option<String>,
    ids: Vec<LeaseId>,
}

impl Question for Unowned {
    type Answer = Vec<LeaseId>;
    const IS_CONTROL: bool = true;

    async fn answer(self, local: &Local) -> Result<Vec<LeaseId>, Status> {
        let Self { caller, ids } = self;
        let reading = local.pinned.read_stale(move |view| {
            filter(&ids, |id| Ok(Lease::load(view, id)?.is_none_or(|it| it.owner != caller)))
        });
        reading.await.map_err(translate)
    }
}

/// Which of these leases are denied to a caller who may write only these keys.
#[derive(Serialize, Deserialize)]
pub(super) struct Unwritable {
    caller: Option<String>,
    ids: Vec<LeaseId>,
    prefixes: Vec<String>,
    spans: Vec<Span>,
}

impl Question for Unwritable {
    type Answer = Vec<LeaseId>;
    const IS_CONTROL: bool = true;

    async fn answer(self, local: &Local) -> Result<Vec<LeaseId>, Status> {
        let Self { caller, ids, prefixes, spans } = self;
        let look = move |view: &View| {
            filter(&ids, |id| match Lease::load(view, id)?.filter(|it| it.owner != caller) {
                None => Ok(false),
                Some(lease) if lease.owner.is_none() => Ok(false),
                Some(_) if !Lease::has_key_beyond(view, id, &[], &[])? => Ok(true),
                Some(_) => Lease::has_key_beyond(view, id, &prefixes, &spans),
            })
        };
        local.pinned.read(local.fresh_view().await?, look).await.map_err(translate)
    }
}

fn writes_all(permit: &Permit) -> bool {
    permit.allows(Right::Write, Resource::all_of(Kv::NAME))
}

fn writable(permit: &Permit) -> (Vec<String>, Vec<Span>) {
    let spans = (permit.role_ranges(Right::Write, Kv::NAME).into_iter())
        .map(|(from, until)| Span { from: from.into(), until: until.map(Bytes::from) });
    (permit.prefixes(Right::Write, Kv::NAME), spans.collect())
}

fn filter(
    ids: &[LeaseId],
    is_kept: impl Fn(LeaseId) -> Result<bool, Fault>,
) -> Result<Vec<LeaseId>, Fault> {
    ids.iter().filter_map(|&id| is_kept(id).map(|it| it.then_some(id)).transpose()).collect()
}
