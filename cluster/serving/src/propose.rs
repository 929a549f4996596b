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
}

impl<D: Database> Proposing<'_, D> {
    /// Adds something for a layer, such as a request's ID for the sessions layer.
    pub fn with(mut self, attachment: impl Attachment) -> Self {
        self.write.attachments.attach(attachment);
        self
    }
}

impl<'a, D: Database> IntoFuture for Proposing<'a, D> {
    type Output = Result<Answer<D>, Failure>;
    type IntoFuture = BoxFuture<'a, Self::Output>;

    fn into_future(self) -> Self::IntoFuture {
        let Self { served, write } = self;
        Box::pin(async move {
            served.admit(Kind::Write)?;
            served.shared.counters.calls.inc();
            if served.awaits_delivery(&write) {
                return Box::pin(served.write_after_delivery(write)).await;
            }
            let place = D::SHARDING.place_of(&write.command);
            let home = place.is_none().then(|| served.fit_replica(served.known_shard_of(None)?));
            let Some(replica) = home.flatten() else { return served.perform(place, &write).await };
            // No split can send it elsewhere, so the proposal is the only copy that need be kept.
            let answering = write.send(served, &replica);
            drop(write);
            served.host().timeout(served.patience, answering).await.map_err(|_| unconfirmed())?
        })
    }
}

impl<D: Database> Write<D> {
    /// For a call that was `made` then.
    pub fn prepare<'a>(
        &self,
        served: &Served<D>,
        replica: &'a Handle<D>,
        made: Instant,
    ) -> stratum_stack::Proposing<'a, D> {
        let proposing = replica.propose(&self.command).with_all(&self.attachments);
        let proposing = proposing.by(served.client).between(made, made + served.patience);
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
