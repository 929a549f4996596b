//! The Lease service. Renewals stay out of the log: the liveness layer counts them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, poll, stream};
use serde::{Deserialize, Serialize};
use stratum_access::Permit;
use stratum_stack::{Fault, View};
use tonic::Status;

use super::local::Local;
use super::queries::Revised;
use super::questions::Question;
use super::{Frontend, PATIENCE, Streaming, no_leader, timed_out, translate};
use crate::Refusal::{Denied, TtlTooLarge};
use crate::history::{Change, Lease, LeaseId, Revision, Stamp, TTL_SECONDS_MAX, Totals, Version};
use crate::machine::{Command, LeaseQuota, Proto};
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
        let emptied = self.ask(AwaitRevocation { id, begun }).await;
        // It has taken effect, so no failure from here on may pass for a refusal.
        Ok(pb::Done { header: self.header(emptied.ok().flatten().ok_or_else(timed_out)?) })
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
                    () = frontend.until_cut_off() => return Err(no_leader()),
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
        let ids = leases.iter().map(|lease| lease.id).collect();
        let Renewed { revision, ttls } = self.renew_together(ids).await?;
        let header = self.header(revision);
        let answer =
            |(lease, ttl): (&pb::LeaseId, _)| pb::LeaseResponse { header, id: lease.id, ttl };
        Ok(leases.iter().zip(ttls).map(answer).collect())
    }

    pub async fn time_to_live(
        &self,
        request: pb::TimeToLiveRequest,
    ) -> Result<pb::TimeToLiveResponse, Status> {
        let (revision, Proto(lease)) = self.ask(TimeToLive(Proto(request))).await?;
        Ok(pb::TimeToLiveResponse { header: self.header(revision), ..lease })
    }

    pub async fn leases(&self, _: pb::Empty) -> Result<pb::LeasesResponse, Status> {
        let (revision, Proto(found)) = self.ask(List).await?;
        Ok(pb::LeasesResponse { header: self.header(revision), ..found })
    }
}

/// A lease of very many keys loses them in steps, and the answer says that all are gone.
#[derive(Serialize, Deserialize)]
pub(super) struct AwaitRevocation {
    id: LeaseId,
    begun: Revision,
}

impl Question for AwaitRevocation {
    /// See [`emptied_at`].
    type Answer = Option<Revision>;
    const PATIENCE: Duration = Duration::from_mins(10);

    async fn answer(self, local: &Local) -> Result<Option<Revision>, Status> {
        let Self { id, begun } = self;
        let ending = local.pinned.read_until(move |view| {
            // A view is older than the answer if this replica lags, or has been rebuilt since.
            let revision = Totals::load(view)?.revision;
            if revision < begun || Lease::is_ending(view, id)? {
                return Ok(None);
            }
            Ok(Some(if revision == begun { Some(begun) } else { emptied_at(view, id, begun)? }))
        });
        ending.await.map_err(translate)
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Renew(pub Vec<LeaseId>);

#[derive(Serialize, Deserialize)]
pub(super) struct Renewed {
    pub revision: Revision,
    /// In seconds, for each lease. It is zero if there is none.
    pub ttls: Vec<i64>,
}

impl Question for Renew {
    type Answer = Renewed;
    const IS_CONTROL: bool = true;

    async fn answer(self, local: &Local) -> Result<Renewed, Status> {
        let (Self(leases), pinned) = (self, &local.pinned);
        // An imported lease would count as gone until the import is over.
        pinned.read_stale(Totals::load).await.map_err(translate)?.check_is_open()?;
        let ids = Vec::from_iter(leases.iter().map(|id| id.cast_unsigned()));
        let renewing = local.liveness.keep_all_alive_confirmed::<Kv>(&ids);
        let is_cut_off = local.handle.replica().was_found(|it| it.in_touch.is_err());
        let wait = if is_cut_off { RENEWAL_WAIT_WHEN_CUT_OFF } else { RENEWAL_WAIT_MAX };
        let renewed = local.host.timeout(wait, renewing).await;
        let renewed = renewed.map_err(|_| no_leader())?.map_err(translate)?;
        let renewals = Vec::from_iter(leases.into_iter().zip(renewed));
        let own = renewals.clone();
        let look = move |view: &View| {
            let ttl = |&(id, is_renewed)| {
                let lease = Lease::load(view, id)?.filter(|_| is_renewed);
                Ok(lease.map_or(0, |lease| lease.ttl_seconds))
            };
            let ttls = own.iter().map(ttl).collect::<Result<_, Fault>>()?;
            Ok(Renewed { revision: Totals::load(view)?.revision, ttls })
        };
        let found = pinned.read_stale(look.clone()).await.map_err(translate)?;
        // A replica that is rebuilding may have forgotten a lease, and must not say that it is gone.
        if renewals.iter().zip(&found.ttls).any(|(&(_, is_renewed), &ttl)| is_renewed && ttl == 0) {
            return pinned.read(local.fresh_view().await?, look).await.map_err(translate);
        }
        Ok(found)
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct TimeToLive(Proto<pb::TimeToLiveRequest>);

impl Question for TimeToLive {
    type Answer = Revised<pb::TimeToLiveResponse>;

    async fn answer(self, local: &Local) -> Result<Self::Answer, Status> {
        let Self(Proto(pb::TimeToLiveRequest { id, keys })) = self;
        let asking =
            local.host.timeout(PATIENCE, local.liveness.time_left::<Kv>(id.cast_unsigned()));
        let left = asking.await.map_err(|_| timed_out())?.map_err(translate)?;
        let (revision, Proto(lease)) =
            local.read(pb::TimeToLiveRequest { id, keys: keys && left.is_some() }).await?;
        let lease = match left.filter(|_| lease.granted_ttl > 0) {
            Some(left) => pb::TimeToLiveResponse { id, ttl: left.as_secs().cast_signed(), ..lease },
            None => pb::TimeToLiveResponse { id, ttl: -1, ..Default::default() },
        };
        Ok((revision, Proto(lease)))
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Exists(pub LeaseId);

impl Question for Exists {
    type Answer = bool;

    async fn answer(self, local: &Local) -> Result<bool, Status> {
        let (_, Proto(lease)) =
            local.read(pb::TimeToLiveRequest { id: self.0, keys: false }).await?;
        Ok(lease.granted_ttl > 0)
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct List;

impl Question for List {
    type Answer = Revised<pb::LeasesResponse>;

    async fn answer(self, local: &Local) -> Result<Self::Answer, Status> {
        local.read(pb::Empty {}).await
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
