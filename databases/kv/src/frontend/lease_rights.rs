//! Who may renew a lease, attach a key to it or revoke it.
//!
//! Its owner may, and so may whoever may write all of its keys. So while it has none, it is only for
//! its owner, and for those who may write any key at all. Any writer may be the holder of a lease
//! that has no owner.

use bytes::Bytes;
use stratum_access::{Keys, Permit, Resource, Right};
use stratum_stack::{Database, Fault, View};
use tonic::Status;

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
        let (caller, ids) = (permit.clone(), ids.to_vec());
        Box::pin(async move {
            // An owner never changes, so its own calls need no read barrier.
            let reading = self.pinned.read_stale(move |view| {
                filter(&ids, |id| Ok(!Lease::load(view, id)?.is_some_and(|it| owns(&caller, &it))))
            });
            let (caller, ids) = (permit.clone(), reading.await.map_err(translate)?);
            if ids.is_empty() {
                return Ok(ids);
            }
            let look = move |view: &View| {
                let (prefixes, spans) = writable(&caller);
                filter(&ids, |id| match Lease::load(view, id)?.filter(|it| !owns(&caller, it)) {
                    None => Ok(false),
                    Some(lease) if lease.owner.is_none() => Ok(false),
                    Some(_) if !Lease::has_key_beyond(view, id, &[], &[])? => Ok(true),
                    Some(_) => Lease::has_key_beyond(view, id, &prefixes, &spans),
                })
            };
            self.pinned.read(self.fresh_view().await?, look).await.map_err(translate)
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
        self.revoke_by(Command::RevokeWithin { id, prefixes, spans }, id).await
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

fn owns(permit: &Permit, lease: &Lease) -> bool {
    lease.owner.as_deref() == permit.holder_name()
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
