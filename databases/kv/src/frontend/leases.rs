//! The Lease service. Renewals stay out of the log: the liveness layer counts them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, poll, stream};
use stratum_access::Permit;
use stratum_stack::{Fault, View};
use tonic::Status;

use super::{Frontend, PATIENCE, Streaming, no_leader, timed_out, translate};
use crate::Refusal::{Denied, TtlTooLarge};
use crate::history::{Change, Lease, LeaseId, Revision, Stamp, TTL_SECONDS_MAX, Totals, Version};
use crate::machine::{Command, LeaseQuota};
use crate::{Kv, pb};

const TTL_SECONDS_MIN: i64 = 2;
const CLIENTS_TO_FILL_QUOTA: u64 = 4;
/// It outlasts a failover, and leaves the client of a node that is cut off time to find another.
const RENEWAL_WAIT_MAX: Duration = Duration::from_secs(2);
/// A client may have several such nodes to get past. It is tried all the same, since the cut may be over.
const RENEWAL_WAIT_WHEN_CUT_OFF: Duration = Duration::from_millis(250);
/// A stream renews this many leases in one round trip to the expiry leader. etcd's client repeats
/// each unanswered renewal twice a second, and gives a lease up if its first waits five seconds. So
/// a client's whole quota must take few round trips.
const BATCH_MAX: usize = 4096;
/// The same, while the client holds much of its memory budget.
const SMALL_BATCH_MAX: usize = 128;
/// About what one takes, as a request, a report and an answer.
const RENEWAL_BYTES: usize = 256;

impl Frontend {
    pub async fn grant(&self, request: pb::GrantRequest) -> Result<pb::LeaseResponse, Status> {
        self.grant_to(&Permit::UNLIMITED, request).await
    }

    pub async fn grant_to(
        &self,
        permit: &Permit,
        request: pb::GrantRequest,
    ) -> Result<pb::LeaseResponse, Status> {
        if request.ttl > TTL_SECONDS_MAX {
            return Err(TtlTooLarge.into());
        }
        let id = if request.id == 0 { (self.host.random() >> 1).cast_signed() } else { request.id };
        let ttl = request.ttl.max(TTL_SECONDS_MIN);
        let quota = Some(LeaseQuota {
            client: self.account().client_name().into(),
            client_leases_max: self.settings.leases_max.div_ceil(CLIENTS_TO_FILL_QUOTA),
            leases_max: self.settings.leases_max,
        });
        let owner = permit.holder_name().map(String::from);
        let reply = self.propose(Command::Grant { id, ttl_seconds: ttl, quota, owner }).await?;
        Ok(pb::LeaseResponse { header: self.header(reply.revision), id, ttl })
    }

    pub async fn revoke(&self, pb::LeaseId { id }: pb::LeaseId) -> Result<pb::Done, Status> {
        self.revoke_by(Command::Revoke(id), id).await
    }

    pub(super) async fn revoke_by(
        &self,
        command: Command,
        id: LeaseId,
    ) -> Result<pb::Done, Status> {
        let begun = self.propose(command).await?.revision;
        // A lease of very many keys loses them in steps, and the answer says that all are gone.
        let ending = self.pinned.read_until(move |view| {
            // A view is older than the answer if this replica lags, or has been rebuilt since.
            let revision = Totals::load(view)?.revision;
            if revision < begun || Lease::is_ending(view, id)? {
                return Ok(None);
            }
            Ok(Some(if revision == begun { Some(begun) } else { emptied_at(view, id, begun)? }))
        });
        // It has taken effect, so no failure from here on may pass for a refusal.
        Ok(pb::Done { header: self.header(ending.await.ok().flatten().ok_or_else(timed_out)?) })
    }

    pub fn keep_alive(
        self: Arc<Self>,
        requests: Streaming<pb::LeaseId>,
    ) -> Streaming<pb::LeaseResponse> {
        self.keep_alive_within(Permit::UNLIMITED, requests)
    }

    /// A lease that is denied ends the stream, once those that came with it are answered.
    pub fn keep_alive_within(
        self: Arc<Self>,
        permit: Permit,
        requests: Streaming<pb::LeaseId>,
    ) -> Streaming<pb::LeaseResponse> {
        let batches = stream::try_unfold(
            (self, permit, requests.fuse()),
            |(frontend, permit, mut requests)| async {
                let first = tokio::select! {
                    biased;
                    first = requests.try_next() => first?,
                    () = frontend.handle.replica().until_cut_off() => return Err(no_leader()),
                };
                let Some(first) = first else { return Ok::<_, Status>(None) };
                let (mut leases, mut charge) = (vec![first], frontend.account().hold(0));
                // The requests yield now and then, so all have been taken only when a turn brings none.
                loop {
                    let is_pressed = frontend.account().client_holds_much();
                    let (before, max) =
                        (leases.len(), if is_pressed { SMALL_BATCH_MAX } else { BATCH_MAX });
                    while leases.len() < max
                        && let Poll::Ready(Some(lease)) = poll!(requests.next())
                    {
                        leases.push(lease?);
                    }
                    charge.set(RENEWAL_BYTES * leases.len());
                    if leases.len() == before {
                        break;
                    }
                    stratum_host::yield_now().await;
                }
                let ids = Vec::from_iter(leases.iter().map(|it| it.id));
                let denied = BTreeSet::from_iter(frontend.denied_leases(&permit, &ids).await?);
                leases.retain(|it| !denied.contains(&it.id));
                let renewed = frontend.renew_all(&leases).await?.into_iter().map(Ok);
                let answers =
                    stream::iter(renewed.chain(denied.first().map(|_| Err(Denied.into()))));
                Ok(Some((answers.map(move |it| (&charge, it).1), (frontend, permit, requests))))
            },
        );
        batches.try_flatten().boxed()
    }

    /// The lease lasts for the TTL in the answer, from this call. It is zero if there is no lease.
    pub async fn renew(&self, lease: pb::LeaseId) -> Result<pb::LeaseResponse, Status> {
        Ok(self.renew_all(&[lease]).await?.remove(0))
    }

    async fn renew_all(&self, leases: &[pb::LeaseId]) -> Result<Vec<pb::LeaseResponse>, Status> {
        // An imported lease would count as gone until the import is over.
        self.pinned.read_stale(Totals::load).await.map_err(translate)?.check_is_open()?;
        let ids = Vec::from_iter(leases.iter().map(|lease| lease.id.cast_unsigned()));
        let renewing = self.liveness.keep_all_alive_confirmed::<Kv>(&ids);
        let is_cut_off = self.handle.replica().was_found(|it| it.in_touch.is_err());
        let wait = if is_cut_off { RENEWAL_WAIT_WHEN_CUT_OFF } else { RENEWAL_WAIT_MAX };
        let renewed = self.host.timeout(wait, renewing).await;
        let renewed = renewed.map_err(|_| no_leader())?.map_err(translate)?;
        let renewals = Vec::from_iter(leases.iter().map(|lease| lease.id).zip(renewed));
        let own = renewals.clone();
        let look = move |view: &View| {
            let ttl = |&(id, is_renewed)| {
                let lease = Lease::load(view, id)?.filter(|_| is_renewed);
                Ok(lease.map_or(0, |lease| lease.ttl_seconds))
            };
            let ttls = own.iter().map(ttl).collect::<Result<Vec<_>, Fault>>()?;
            Ok((Totals::load(view)?.revision, ttls))
        };
        let (mut revision, mut ttls) =
            self.pinned.read_stale(look.clone()).await.map_err(translate)?;
        // A replica that is rebuilding may have forgotten a lease, and must not say that it is
        // gone.
        if renewals.iter().zip(&ttls).any(|(&(_, is_renewed), &ttl)| is_renewed && ttl == 0) {
            let reading = self.pinned.read(self.fresh_view().await?, look);
            (revision, ttls) = reading.await.map_err(translate)?;
        }
        let header = self.header(revision);
        let answer =
            |(lease, ttl): (&pb::LeaseId, _)| pb::LeaseResponse { header, id: lease.id, ttl };
        Ok(leases.iter().zip(ttls).map(answer).collect())
    }

    pub async fn time_to_live(
        &self,
        pb::TimeToLiveRequest { id, keys }: pb::TimeToLiveRequest,
    ) -> Result<pb::TimeToLiveResponse, Status> {
        let asking = self.host.timeout(PATIENCE, self.liveness.time_left::<Kv>(id.cast_unsigned()));
        let left = asking.await.map_err(|_| timed_out())?.map_err(translate)?;
        let (header, lease) =
            self.read(pb::TimeToLiveRequest { id, keys: keys && left.is_some() }).await?;
        Ok(match left.filter(|_| lease.granted_ttl > 0) {
            Some(left) => {
                pb::TimeToLiveResponse { header, id, ttl: left.as_secs().cast_signed(), ..lease }
            }
            None => pb::TimeToLiveResponse { header, id, ttl: -1, ..Default::default() },
        })
    }

    pub async fn leases(&self, request: pb::Empty) -> Result<pb::LeasesResponse, Status> {
        let (header, found) = self.read(request).await?;
        Ok(pb::LeasesResponse { header, ..found })
    }
}

/// The revision that took the last key from a lease which was revoked at `begun`. Later revisions
/// are other clients' writes, and a later version with this ID is a new lease's. There is none
/// if the changes that would tell have been compacted away.
fn emptied_at(view: &View, id: LeaseId, begun: Revision) -> Result<Option<Revision>, Fault> {
    let was_attached = |it: Version| it.lease == id && it.modified.revision <= begun;
    for change in Change::back_to(view, begun + 1) {
        let Change { stamp, before, .. } = change?;
        if before.is_some_and(was_attached) {
            return Ok(Some(stamp.revision));
        }
    }
    let swept = Totals::load(view)?.swept;
    Ok((swept.revision <= begun || swept == Stamp::first_of(begun + 1)).then_some(begun))
}
