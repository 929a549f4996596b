//! etcd's clients do not number their writes, so the gateway does. The sessions layer then takes each
//! once, and gives a repeat the first answer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_access::Account;
use stratum_host::{Host, Instant};
use stratum_layers::sessions::{SessionId, WriteId};
use stratum_stack::{Attachment, DatasetId, FailureKind};
use tonic::{Code, Status};

use super::Gateway;
use super::calls::Exchange;
use crate::frontend::local::{EncodedWriteId, Propose};
use crate::frontend::questions::Question;
use crate::frontend::{is_passing, overloaded, timed_out, translate};
use crate::machine::{Command, Reply};

/// Each new one takes a row in the shard for hours.
const IDLE_MAX: Duration = Duration::from_hours(1);

/// One for each client that writes. A shard that is full of them forgets those of the client with most.
#[derive(Default)]
pub(super) struct WriteSessions(Mutex<Sessions>);

#[derive(Default)]
struct Sessions {
    by_client: BTreeMap<String, (Arc<Session>, Instant)>,
    swept: Instant,
}

struct Session {
    id: SessionId,
    /// The last request, and those that are under way.
    requests: Mutex<(u64, BTreeSet<u64>)>,
}

/// It is settled when this is dropped.
struct Request {
    session: Arc<Session>,
    id: WriteId,
}

impl WriteSessions {
    fn begin(&self, host: &Host, client: &str) -> Request {
        let session = {
            let by_client = &mut self.0.lock().by_client;
            if !by_client.contains_key(client) {
                // No client is shown it, so it needs no secret.
                let id = SessionId::issue_to(client, host, &[], DatasetId(0));
                let session = Arc::new(Session { id, requests: Mutex::default() });
                by_client.insert(client.into(), (session, host.now()));
            }
            let (session, used) = by_client.get_mut(client).expect("it was just added");
            *used = host.now();
            session.clone()
        };
        let id = {
            let (last, unsettled) = &mut *session.requests.lock();
            *last += 1;
            unsettled.insert(*last);
            let settled_below = unsettled.first().copied().unwrap_or(*last);
            WriteId { session: session.id, request: *last, settled_below }
        };
        Request { session, id }
    }

    /// The client's next write opens a new one, unless that has been done.
    fn abandon(&self, client: &str, session: SessionId) {
        let by_client = &mut self.0.lock().by_client;
        if by_client.get(client).is_some_and(|(it, _)| it.id == session) {
            by_client.remove(client);
        }
    }

    pub fn forget_idle(&self, now: Instant) {
        let sessions = &mut *self.0.lock();
        if now - sessions.swept >= IDLE_MAX {
            sessions.swept = now;
            sessions.by_client.retain(|_, (_, used)| now - *used < IDLE_MAX);
        }
    }
}

impl Drop for Request {
    fn drop(&mut self) {
        self.session.requests.lock().1.remove(&self.id.request);
    }
}

impl Gateway {
    /// Once any try is in doubt, only the store's own answer settles it. A later try's failure says
    /// nothing of the earlier one.
    pub async fn propose(
        &self,
        account: &Account,
        user: Option<&str>,
        command: Command,
    ) -> Result<Reply, Status> {
        let client = user.unwrap_or(account.client_name());
        let deadline = self.host.now() + Propose::PATIENCE + self.travel_time();
        let mut request = self.sessions.begin(&self.host, client);
        let mut question = Propose { command, id: EncodedWriteId(request.id.into_header()) };
        let (mut is_in_doubt, mut was_expired) = (false, false);
        loop {
            let Exchange { outcome, unanswered } =
                self.exchange(account, user, &question, deadline).await;
            is_in_doubt |= unanswered > 0;
            let failure = match outcome {
                Ok(Ok(answer)) => return Ok(answer?),
                // Large answers have pushed its number out of the session, or that has been forgotten.
                Ok(Err(why)) if why.kind == FailureKind::Expired && !is_in_doubt => {
                    self.host.mark("kv.write_renumbered");
                    if std::mem::replace(&mut was_expired, true) {
                        self.sessions.abandon(client, request.id.session);
                        self.pause_to_retry(deadline).await.then_some(()).ok_or_else(overloaded)?;
                    }
                    request = self.sessions.begin(&self.host, client);
                    question.id = EncodedWriteId(request.id.into_header());
                    continue;
                }
                Ok(Err(why)) => {
                    is_in_doubt |= why.kind == FailureKind::OutcomeUnknown;
                    translate(why)
                }
                Err(status) => status,
            };
            let may_pass =
                is_passing(&failure) || (is_in_doubt && failure.code() == Code::ResourceExhausted);
            if !(may_pass && self.pause_to_retry(deadline).await) {
                return Err(if is_in_doubt { timed_out() } else { failure });
            }
        }
    }
}
