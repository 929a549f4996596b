//! The Lease service. Renewals stay out of the log: the liveness layer counts them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use stratum_access::Account;
use tonic::Status;

use super::{Door, STEPS_CHECK, Streaming, no_leader, overloaded, translate};
use crate::Refusal::TtlTooLarge;
use crate::history::{Deletion, Lease, Totals, Version};
use crate::machine::Command;
use crate::{Kv, pb};

const TTL_SECONDS_MIN: i64 = 2;
const TTL_SECONDS_MAX: i64 = 9_000_000_000;
/// It outlasts a failover, and leaves the client of a node that is cut off time to find another.
const RENEWAL_WAIT_MAX: Duration = Duration::from_secs(2);
const RENEWALS_AT_ONCE: usize = 128;
/// More at once than this wait for their client's turn.
const RENEWALS_USUAL: usize = 2;
/// About what one takes.
const RENEWAL_BYTES: usize = 4 << 10;
const RENEWAL_TIME: Duration = Duration::from_micros(5);

impl Door {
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
        // A lease of very many keys loses them in steps, and the answer says that all are gone.
        let mut view = self.stale_view()?;
        loop {
            let revision = self.sound(Totals::load(&view))?.revision;
            // The view is older than the answer only if the replica has been rebuilt since.
            if revision >= reply.revision && !self.sound(Lease::is_ending(&view, request.id))? {
                return Ok(pb::Done { header: self.header(revision) });
            }
            self.host.sleep(STEPS_CHECK).await;
            view = self.fresh_view().await?;
        }
    }

    pub fn keep_alive(
        self: Arc<Self>,
        account: Account,
        requests: Streaming<pb::LeaseId>,
    ) -> Streaming<pb::LeaseResponse> {
        let renew_all = move |leases: Vec<pb::LeaseId>| {
            let (door, account) = (self.clone(), account.clone());
            async move {
                if leases.len() > RENEWALS_USUAL {
                    account.pace(&door.host, RENEWAL_TIME * leases.len() as u32).await;
                }
                let _charge =
                    account.try_hold(RENEWAL_BYTES * leases.len()).map_err(|_| overloaded())?;
                let renewed = join_all(leases.into_iter().map(|it| door.renew(it))).await;
                Ok(stream::iter(renewed))
            }
        };
        let batches = requests.try_ready_chunks(RENEWALS_AT_ONCE).map_err(|failed| failed.1);
        batches.and_then(renew_all).try_flatten().boxed()
    }

    /// The lease lasts for the TTL in the answer, from this call. It is zero if there is no lease.
    pub async fn renew(
        &self,
        pb::LeaseId { id }: pb::LeaseId,
    ) -> Result<pb::LeaseResponse, Status> {
        let renewing = self.liveness.keep_alive_confirmed::<Kv>(id.cast_unsigned());
        let renewed = self.host.timeout(RENEWAL_WAIT_MAX, renewing).await;
        let is_renewed = renewed.map_err(|_| no_leader())?.map_err(translate)?;
        // A replica that is rebuilding may have forgotten the lease, and must not say that it is gone.
        let mut view = self.stale_view()?;
        if is_renewed && self.sound(Lease::load(&view, id))?.is_none() {
            view = self.fresh_view().await?;
        }
        let lease = self.sound(Lease::load(&view, id))?.filter(|_| is_renewed);
        let header = self.header(self.sound(Totals::load(&view))?.revision);
        Ok(pb::LeaseResponse { header, id, ttl: lease.map_or(0, |lease| lease.ttl_seconds) })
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
