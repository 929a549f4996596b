//! Commands.

use futures::FutureExt;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use stratum_host::Instant;
use stratum_stack::{
    Answer, Attachment, Attachments, Caller, Database, Failure, FailureKind, Handle,
};

use crate::job::Job;
use crate::limits::{SMALL_BYTES_MAX, unconfirmed};
use crate::{Kind, Served};

/// A command that has not been sent yet. Commands that are in flight together may take effect in
/// any order, so await one before proposing another that depends on it.
#[must_use = "nothing is sent until this is awaited"]
pub struct Proposing<'a, D: Database> {
    served: &'a Served<D>,
    write: Write<D>,
}

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Write<D: Database> {
    pub command: D::Command,
    pub attachments: Attachments,
}

impl<D: Database> Served<D> {
    /// Prepares a command for the shard that owns [its place](stratum_stack::Sharded::place_of), or for the home
    /// shard if it names none. Await the result.
    pub fn propose(&self, command: D::Command) -> Proposing<'_, D> {
        Proposing { served: self, write: self.write(command, Attachments::default()) }
    }

    /// The client is named here, where it came in. A node that the write is forwarded to has only
    /// its number.
    pub(crate) fn write(&self, command: D::Command, mut attachments: Attachments) -> Write<D> {
        attachments.set_sender(self.account().client_name());
        Write { command, attachments }
    }

    /// For a write that a quota has refused.
    pub(crate) async fn recall(
        &self,
        mut write: Write<D>,
        refusal: Failure,
    ) -> Result<Answer<D>, Failure> {
        let explain = write.refuse(refusal)?;
        self.perform(D::SHARDING.place_of(&write.command), &write).await.map_err(explain)
    }

    async fn send(&self, write: Write<D>) -> Result<Answer<D>, Failure> {
        self.admit(Kind::Write)?;
        self.shared.counters.calls.inc();
        if self.awaits_delivery(&write) {
            return Box::pin(self.write_after_delivery(write)).await;
        }
        let place = D::SHARDING.place_of(&write.command);
        let home = place.is_none().then(|| self.fit_replica(self.known_shard_of(None)?));
        let Some(replica) = home.flatten() else { return self.perform(place, &write).await };
        // No split can send it elsewhere, so the proposal is the only copy that need be kept.
        let answering = write.send(self, &replica);
        drop(write);
        self.host().timeout(self.patience(), answering).await.map_err(|_| unconfirmed())?
    }
}

impl<D: Database> Proposing<'_, D> {
    /// Adds something for a layer, such as a request's ID for the sessions layer.
    pub fn with(mut self, attachment: impl Attachment) -> Self {
        self.write.attachments.attach(attachment);
        self
    }

    /// Names the user who has logged in to the layers, in place of the connection's client.
    pub fn sent_by(mut self, user: &str) -> Self {
        self.write.attachments.set_sender(user);
        self
    }

    /// Like [`with`](Self::with), for all that a frontend has gathered.
    pub fn with_all(self, attachments: Attachments) -> Self {
        Self { write: self.served.write(self.write.command, attachments), ..self }
    }
}

impl<'a, D: Database> IntoFuture for Proposing<'a, D> {
    type Output = Result<Answer<D>, Failure>;
    type IntoFuture = BoxFuture<'a, Self::Output>;

    fn into_future(self) -> Self::IntoFuture {
        let Self { served, write } = self;
        Box::pin(async move {
            match served.meter_writes([&write.command]) {
                Ok(tickets) => tickets.end_with(served.send(write).await),
                Err(over) => Box::pin(served.recall(write, over.failure)).await,
            }
        })
    }
}

impl<D: Database> Write<D> {
    /// A used-up quota is final, so a write that may be a retry still asks its shard for its first answer.
    /// Any other fails here. The result explains the failure that it may then meet.
    pub fn refuse(
        &mut self,
        refusal: Failure,
    ) -> Result<impl FnOnce(Failure) -> Failure + use<D>, Failure> {
        if refusal.kind != FailureKind::OverQuota || !self.attachments.has_headers() {
            return Err(refusal);
        }
        self.attachments.refuse();
        Ok(move |why| if Attachments::is_refusal(&why) { refusal } else { why })
    }

    /// For a call that was `made` then.
    pub fn prepare<'a>(
        &self,
        served: &Served<D>,
        replica: &'a Handle<D>,
        made: Instant,
    ) -> stratum_stack::Proposing<'a, D> {
        let proposing = replica.propose(&self.command).with_all(&self.attachments);
        let proposing = proposing.by(served.client).between(made, made + served.patience());
        proposing.of_kind(D::describe(&self.command).kind).giving_way_above(SMALL_BYTES_MAX)
    }

    /// It is withdrawn if the result is dropped before its turn comes.
    pub fn send(
        &self,
        served: &Served<D>,
        replica: &Handle<D>,
    ) -> impl Future<Output = Result<Answer<D>, Failure>> + use<D> {
        let caller = Caller::default();
        let proposing = self.prepare(served, replica, served.host().now()).wanted_by(&caller);
        proposing.into_future().inspect(|_| drop(caller))
    }
}

impl<D: Database> Job<D> for Write<D> {
    const NAME: &'static str = "serving.write";
    const IS_WRITE: bool = true;
    type Output = Answer<D>;

    async fn run(&self, served: &Served<D>, replica: &Handle<D>) -> Result<Answer<D>, Failure> {
        match self.send(served, replica).await {
            Err(Failure { kind: FailureKind::Held, .. }) => {
                Box::pin(served.write_in_turn(replica, self)).await
            }
            outcome => outcome,
        }
    }
}
