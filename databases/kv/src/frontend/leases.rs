//! The Lease service. Renewals stay out of the log: the liveness layer counts them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tonic::Status;

use super::{Frontend, STEPS_CHECK, Streaming, no_leader, timed_out, translate};
use crate::Refusal::TtlTooLarge;
use crate::history::{Deletion, Lease, Totals, Version};
use crate::machine::Command;
use crate::{Kv, pb};

const TTL_SECONDS_MIN: i64 = 2;
const TTL_SECONDS_MAX: i64 = 9_000_000_000;
/// It outlasts a failover, and leaves the client of a node that is cut off time to find another.
const RENEWAL_WAIT_MAX: Duration = Duration::from_secs(2);
const RENEWALS_AT_ONCE: usize = 128;
/// About what one takes, as a request, a report and an answer.
const RENEWAL_BYTES: usize = 256;

impl Frontend {
    pub async fn grant(&self, request: pb::GrantRequest) -> Result<pb::LeaseResponse, Status> {
        if request.ttl > TTL_SECONDS_MAX {
            return Err(TtlTooLarge.into());
        }
        let id = if request.id == 0 { (self.host.random() >> 1).cast_signed() } else { request.id };
        let ttl = request.ttl.max(TTL_SECONDS_MIN);
        let reply = self.propose(Command::Grant { id, ttl_seconds: ttl }).await?;
        Ok(pb::LeaseResponse { header: self.header(reply.revision), id, ttl })
    }

    pub async fn revoke(&self, request: pb::LeaseId) -> Result<pb::Done, Status> {
        let reply = self.propose(Command::Revoke(request.id)).await?;
        // It has taken effect, so no failure from here on may pass for a refusal.
        self.until_ended(request, reply.revision).await.map_err(|_| timed_out())
    }

    /// A lease of very many keys loses them in steps, and the answer says that all are gone.
    async fn until_ended(&self, request: pb::LeaseId, begun: i64) -> Result<pb::Done, Status> {
        let mut view = self.stale_view()?;
        loop {
            let revision = self.sound(Totals::load(&view))?.revision;
            // The view is older than the answer only if the replica has been rebuilt since.
            if revision >= begun && !self.sound(Lease::is_ending(&view, request.id))? {
                return Ok(pb::Done { header: self.header(revision) });
            }
            self.host.sleep(STEPS_CHECK).await;
            view = self.fresh_view().await?;
        }
    }

    pub fn keep_alive(
        self: Arc<Self>,
        requests: Streaming<pb::LeaseId>,
    ) -> Streaming<pb::LeaseResponse> {
        let renew_all = move |leases: Vec<pb::LeaseId>| {
            let frontend = self.clone();
            async move {
                let charge = frontend.account.hold(RENEWAL_BYTES * leases.len());
                let renewed = stream::iter(frontend.renew_all(&leases).await?);
                Ok::<_, Status>(renewed.map(move |it| (&charge, Ok(it)).1))
            }
        };
        let batches = requests.try_ready_chunks(RENEWALS_AT_ONCE).map_err(|failed| failed.1);
        batches.and_then(renew_all).try_flatten().boxed()
    }

    /// The lease lasts for the TTL in the answer, from this call. It is zero if there is no lease.
    pub async fn renew(&self, lease: pb::LeaseId) -> Result<pb::LeaseResponse, Status> {
        Ok(self.renew_all(&[lease]).await?.remove(0))
    }

    async fn renew_all(&self, leases: &[pb::LeaseId]) -> Result<Vec<pb::LeaseResponse>, Status> {
        let ids = Vec::from_iter(leases.iter().map(|lease| lease.id.cast_unsigned()));
        let renewing = self.liveness.keep_all_alive_confirmed::<Kv>(&ids);
        let renewed = self.host.timeout(RENEWAL_WAIT_MAX, renewing).await;
        let renewed = renewed.map_err(|_| no_leader())?.map_err(translate)?;
        // A replica that is rebuilding may have forgotten a lease, and must not say that it is
        // gone.
        let (mut view, mut is_fresh, mut answers) = (self.stale_view()?, false, Vec::new());
        for (&pb::LeaseId { id }, is_renewed) in leases.iter().zip(renewed) {
            let mut lease = self.sound(Lease::load(&view, id))?.filter(|_| is_renewed);
            if is_renewed && lease.is_none() && !is_fresh {
                (view, is_fresh) = (self.fresh_view().await?, true);
                lease = self.sound(Lease::load(&view, id))?;
            }
            let ttl = lease.map_or(0, |lease| lease.ttl_seconds);
            answers.push(pb::LeaseResponse { header: None, id, ttl });
        }
        let header = self.header(self.sound(Totals::load(&view))?.revision);
        answers.iter_mut().for_each(|answer| answer.header = header);
        Ok(answers)
    }

    pub async fn time_to_live(
        &self,
        pb::TimeToLiveRequest { id, keys }: pb::TimeToLiveRequest,
    ) -> Result<pb::TimeToLiveResponse, Status> {
        let left = self.patiently(self.liveness.time_left::<Kv>(id.cast_unsigned())).await?;
        let reading = self.query(self.fresh_view().await?, move |view, _| {
            let mut answer = pb::TimeToLiveResponse { id, ttl: -1, ..Default::default() };
            if let (Some(left), Some(lease)) = (left, Lease::load(view, id)?) {
                (answer.ttl, answer.granted_ttl) =
                    (left.as_secs().cast_signed(), lease.ttl_seconds);
                if keys {
                    answer.keys = Lease::keys(view, id, &[]).collect::<Result<_, _>>()?;
                    if let Some(deletion) = Deletion::load(view)? {
                        let is_hidden = |key: &Bytes| {
                            deletion.span.contains(key)
                                && matches!(Version::current(view, key), Ok(None))
                        };
                        answer.keys.retain(|key| !is_hidden(key));
                    }
                }
            }
            Ok(answer)
        });
        let (revision, answer) = reading.await?;
        Ok(pb::TimeToLiveResponse { header: self.header(revision), ..answer })
    }

    pub async fn leases(&self, _: pb::Empty) -> Result<pb::LeasesResponse, Status> {
        let reading = self.query(self.fresh_view().await?, |view, _| {
            Lease::ids(view).map(|id| Ok(pb::LeaseId { id: id? })).collect()
        });
        let (revision, leases) = reading.await?;
        Ok(pb::LeasesResponse { header: self.header(revision), leases })
    }
}
