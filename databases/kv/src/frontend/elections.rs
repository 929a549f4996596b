//! The Election service. An election is a lock whose holder has a value to show.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future, stream};
use prost::Message;
use stratum_access::Charge;
use stratum_frontend::run_aside;
use tonic::Status;

use super::locks::line;
use super::{Frontend, Streaming, overloaded};
use crate::Refusal::Compacted;
use crate::history::Revision;
use crate::pb::compare::{Operand, Target};
use crate::pb::event::Kind;
use crate::pb::request_op::Request;
use crate::pb::{self, SortOrder};

impl Frontend {
    pub async fn proclaim(&self, request: pb::ProclaimRequest) -> Result<pb::Done, Status> {
        let pb::LeaderKey { key, rev, lease, .. } = request.leader.ok_or_else(no_leader_key)?;
        let put =
            pb::PutRequest { key: key.clone(), value: request.value, lease, ..Default::default() };
        let leads = (Target::Create, Operand::CreateRevision(rev));
        let done = self.only_if(&key, leads, Request::Put(put)).await?;
        let deposed = || Status::unknown("election: not leader");
        done.succeeded.then_some(pb::Done { header: done.header }).ok_or_else(deposed)
    }

    pub async fn resign(&self, request: pb::ProclaimRequest) -> Result<pb::Done, Status> {
        let pb::LeaderKey { key, rev, .. } = request.leader.ok_or_else(no_leader_key)?;
        let delete = pb::DeleteRequest { key: key.clone(), ..Default::default() };
        let leads = (Target::Create, Operand::CreateRevision(rev));
        Ok(pb::Done { header: self.only_if(&key, leads, Request::Delete(delete)).await?.header })
    }

    pub async fn leader(&self, request: pb::LeaderRequest) -> Result<pb::LeaderResponse, Status> {
        let found = self.leader_at(&request.name, 0).await?;
        if found.kv.is_some() { Ok(found) } else { Err(Status::unknown("election: no leader")) }
    }

    /// Every leader from now on, and every value that each proclaims.
    pub async fn observe(
        self: Arc<Self>,
        pb::LeaderRequest { name }: pb::LeaderRequest,
    ) -> Result<Streaming<pb::LeaderResponse>, Status> {
        let mut observer = Observer { frontend: self, name, leader: None, changes: None };
        let first = observer.look(0).await?;
        let later =
            stream::try_unfold(observer, |mut it| async { Ok(Some((it.next().await?, it))) });
        let looks = stream::iter([Ok(first)]).chain(later);
        let mut last = None;
        let news = looks.try_filter_map(move |(it, _charge)| {
            let found = it.kv.as_ref().map(|kv| (kv.mod_revision, kv.key.to_vec()));
            let is_news = found.is_some() && found != last;
            last = found;
            future::ok(is_news.then_some(it))
        });
        Ok(news.boxed())
    }

    async fn leader_at(
        &self,
        name: &[u8],
        revision: Revision,
    ) -> Result<pb::LeaderResponse, Status> {
        let mut found =
            self.range(pb::RangeRequest { revision, ..line(name, SortOrder::Ascend) }).await?;
        Ok(pb::LeaderResponse { header: found.header, kv: found.kvs.pop() })
    }
}

/// Whoever joins the line is behind its leader. So while there is one, only its key is watched, and
/// the line is not read again for each newcomer.
struct Observer {
    frontend: Arc<Frontend>,
    name: Bytes,
    leader: Option<Bytes>,
    /// There are none before the first look.
    changes: Option<Streaming<pb::Event>>,
}

impl Observer {
    /// A leader's new value is taken from its event, since that revision may be compacted by now.
    async fn next(&mut self) -> Result<(pb::LeaderResponse, Charge), Status> {
        let changes = self.changes.as_mut().expect("it has looked once");
        let Some(event) = changes.try_next().await? else { return self.look(0).await };
        let revision = event.kv.as_ref().map_or(0, |kv| kv.mod_revision);
        if self.leader.is_some() && event.kind() == Kind::Put {
            let told = pb::LeaderResponse { header: self.frontend.header(revision), kv: event.kv };
            let charge = self.frontend.account().hold(told.encoded_len());
            return Ok((told, charge));
        }
        drop(event);
        match self.look(revision).await {
            // etcd always looks for the next leader in the newest revision.
            Err(failure) if failure.message() == Status::from(Compacted).message() => {
                self.look(0).await
            }
            found => found,
        }
    }

    /// Zero is the newest revision.
    async fn look(&mut self, revision: Revision) -> Result<(pb::LeaderResponse, Charge), Status> {
        let (frontend, name) = (self.frontend.clone(), self.name.clone());
        let reading = async move { frontend.leader_at(&name, revision).await };
        let bytes_of = |read: &Result<_, _>| read.as_ref().map_or(0, Message::encoded_len);
        let read = run_aside(&self.frontend.host, self.frontend.account(), reading, bytes_of).await;
        let (found, charge) = read.map_err(|_| overloaded())?;
        let found = found?;
        // Copied, so that it cannot keep the value for as long as the stream lasts.
        let leader = found.kv.as_ref().map(|kv| Bytes::copy_from_slice(&kv.key));
        if revision == 0 || leader != self.leader {
            let pb::RangeRequest { key, range_end, .. } = line(&self.name, SortOrder::Ascend);
            let (key, range_end) = leader.clone().map_or((key, range_end), |it| (it, Bytes::new()));
            let seen =
                if revision == 0 { found.header.unwrap_or_default().revision } else { revision };
            let watch =
                pb::WatchCreate { key, range_end, start_revision: seen + 1, ..Default::default() };
            (self.leader, self.changes) = (leader, Some(self.frontend.clone().changes(watch)));
        }
        Ok((found, charge))
    }
}

fn no_leader_key() -> Status {
    Status::unknown("\"leader\" field must be provided")
}
