//! How a frontend uses its database.

use std::marker::PhantomData;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::BoxFuture;
use stratum_host::{Host, Instant, Timing};
use stratum_types::Position;
use tokio::sync::oneshot;

use crate::feed::Feeds;
use crate::replica::Shared;
use crate::{
    Answer, Attachment, Attachments, Caller, ClientId, Database, DatasetId, DatasetWide,
    Description, Failure, FailureKind, Fault, Feature, Feed, Layer, Outcome, Priority, Proposal,
    Replica, ReplyTo, Tag, View, decode_answer,
};

/// One database on one replica. Clones share it, and any thread may use it.
pub struct Handle<D: Database> {
    pub(crate) replica: Replica,
    pub(crate) feeds: Arc<Feeds<D::Event>>,
}

impl<D: Database> Clone for Handle<D> {
    fn clone(&self) -> Self {
        Self { replica: self.replica.clone(), feeds: self.feeds.clone() }
    }
}

impl<D: Database> Handle<D> {
    const TAG: Tag = Tag::of(D::NAME);

    /// Prepares a command. Await the result, or finish it with [`then`](Proposing::then).
    pub fn propose(&self, command: &D::Command) -> Proposing<'_, D> {
        let mut proposal = Proposal::of_command::<D>(command, None);
        let Description {
            priority,
            needs_clock_poll,
            needs_clock_poll_in_format_7,
            digest,
            stands_alone,
            ..
        } = D::describe(command);
        if !stands_alone {
            self.replica.shared().writers.note_chained_call();
        }
        (proposal.0.priority, proposal.0.digest) = (priority, digest);
        if needs_clock_poll || needs_clock_poll_in_format_7 {
            // Before that feature every batch waits for a poll.
            let is_dated = self.replica.format().has(Feature::LifetimesAreDated);
            proposal.0.needs_poll = needs_clock_poll || !is_dated;
            proposal.0.awaits_poll = needs_clock_poll && is_dated;
        }
        Proposing {
            shared: self.replica.shared(),
            proposal,
            is_bulky: false,
            database: PhantomData,
        }
    }

    /// Like [`propose`](Self::propose) with no command, for a header to go [inside](Proposing::inside). It has
    /// the highest priority. `needs_clock_poll` is for a command that the header revives.
    pub fn propose_header(&self, needs_clock_poll: bool) -> Proposing<'_, D> {
        let mut proposal = Proposal::joining(std::iter::empty());
        (proposal.0.needs_poll, proposal.0.awaits_poll) = (needs_clock_poll, needs_clock_poll);
        let shared = self.replica.shared();
        let proposing = Proposing { shared, proposal, is_bulky: false, database: PhantomData };
        // A whole flow waits with it for the poll.
        proposing.of_kind(needs_clock_poll.into())
    }

    /// Has this shard apply an attachment with no command. Returns the dataset's hashes for which
    /// that is now done. A later split's child inherits it. Set a deadline.
    pub async fn apply_dataset_wide(
        &self,
        dataset: DatasetId,
        attachment: &DatasetWide,
        priority: Priority,
        client: ClientId,
    ) -> Result<RangeInclusive<u64>, Failure> {
        let mut proposal = Proposal::joining(std::iter::empty());
        proposal.0.attachments = attachment.into();
        (proposal.0.priority, proposal.0.flow.client) = (priority, client);
        self.submit(proposal).await?;
        // This view is no older than the entry, and a shard never gains hashes.
        Ok(self.read().await?.ownership().hashes_kept(dataset))
    }

    /// Sends a proposal as commands are sent, and waits until this replica has applied it.
    pub(crate) async fn submit(&self, mut proposal: Proposal) -> Outcome {
        let (outcome, told) = oneshot::channel();
        proposal.redirect(|_| ReplyTo::new(move |result| drop(outcome.send(result))));
        self.replica.shared().inbox.push(proposal, false, self.host().now());
        told.await.expect("a proposer is always told")
    }

    /// Sends commands that were [prepared](Self::propose) here, in the order in which they were gathered.
    pub fn send_all(&self, Gathered(commands): Gathered) {
        if !commands.is_empty() {
            self.replica.shared().inbox.push_all(commands, self.host().now());
        }
    }

    /// A view that shows every write that anyone was told of, or saw, before this call. One view
    /// serves all of the reads that had arrived by then.
    pub async fn read(&self) -> Result<View, Failure> {
        if !D::READS_STAND_ALONE {
            self.replica.shared().readers.note_chained_call();
        }
        match self.try_read() {
            Some(view) => Ok(view),
            None => Ok(self.replica.fresh_view().await?.of(Self::TAG)),
        }
    }

    /// Like [`read`](Self::read), if that takes no waiting, as at a leaseholder.
    pub fn try_read(&self) -> Option<View> {
        Some(self.replica.shared().view_if(|| self.replica.is_current())?.of(Self::TAG))
    }

    /// The newest view, for reads that were given one at `position` and have let it go.
    pub fn read_again(&self, position: Position) -> Result<View, Failure> {
        Ok(self.replica.shared().view_from(position)?.of(Self::TAG))
    }

    /// Whatever this replica has applied, which may be old.
    pub fn read_stale(&self) -> Result<View, Failure> {
        Ok(self.replica.shared().view()?.of(Self::TAG))
    }

    /// Passes on a fault that a read met, so that the replica rebuilds. The client gets the result.
    pub fn report(&self, fault: Fault) -> Failure {
        self.replica.shared().report(fault.clone());
        fault.into()
    }

    /// Like [`report`](Self::report), for a client's query. A row that makes no sense to it is most likely the query's
    /// bug, and every replica has the same one. So only the call fails.
    pub fn fail_query(&self, fault: Fault) -> Failure {
        match fault {
            Fault::Undecodable(why) => FailureKind::Invalid.because(format!(
                "the query cannot read a row ({why}); if its type is right, run `stratum shard verify`"
            )),
            Fault::Fatal(why) => {
                FailureKind::Unavailable.because(format!("the query cannot read a row here: {why}"))
            }
            _ => self.report(fault),
        }
    }

    /// Adds to the replica's [`Load`](crate::Load).
    pub fn count_reads(&self, reads: usize) {
        self.replica.shared().counts.reads.fetch_add(reads as u64, Relaxed);
    }

    pub fn feed(&self) -> Feed<D::Event> {
        self.feeds.open()
    }

    /// A layer of this stack, for what it offers outside the log.
    pub fn layer<L: Layer>(&self) -> Option<Arc<L>> {
        self.replica.layer()
    }

    pub fn replica(&self) -> &Replica {
        &self.replica
    }

    pub fn host(&self) -> &Host {
        self.replica.shared().peers.host()
    }
}

/// Commands for one replica, which cost less to [send together](Handle::send_all) than one by one.
#[derive(Default)]
pub struct Gathered(Vec<(Proposal, bool)>);

/// A command that has not been sent yet. One client's commands to one database from one node enter the log in the
/// order sent. But any of them may fail alone, and one that is much work takes effect after later
/// ones, unless the sessions layer is asked to keep their order. The answer comes once this replica
/// has applied it, which may take as long as an outage does: set a deadline.
#[must_use = "nothing is sent until this is awaited, or finished with `then`"]
pub struct Proposing<'a, D> {
    shared: &'a Shared,
    proposal: Proposal,
    is_bulky: bool,
    database: PhantomData<D>,
}

impl<D: Database> Proposing<'_, D> {
    /// Adds something for a layer, such as a request's ID for the sessions layer.
    pub fn with(mut self, attachment: impl Attachment) -> Self {
        self.proposal.0.attachments.attach(attachment);
        self
    }

    /// Puts a layer's header right before the command, so that the layer applies it after all others
    /// have. Unlike an attachment, it may be large.
    pub fn inside<L: Layer>(mut self, header: &L::Header) -> Self {
        // The layer takes it in several steps.
        self.shared.writers.note_chained_call();
        self.proposal.wrap::<L>(header);
        self
    }

    /// Adds all that came with a command from elsewhere, such as from another node.
    pub fn with_all(mut self, attachments: &Attachments) -> Self {
        self.proposal.0.attachments.extend(attachments);
        self
    }

    /// Gives it a [digest](Proposal::digest) in place of the command's, if that is only part of a request.
    pub fn known_by(mut self, digest: u64) -> Self {
        self.proposal.0.digest = Some(digest);
        self
    }

    /// Gives it a priority in place of the command's, likewise.
    pub fn of_priority(mut self, priority: Priority) -> Self {
        self.proposal.0.priority = priority;
        self
    }

    /// Names the client to the layers, as its [`sender`](Proposal::sender).
    pub fn sent_by(mut self, sender: &str) -> Self {
        self.proposal.0.attachments.set_sender(sender);
        self
    }

    /// Says whose command it is. Those that do not say count as one client's.
    pub fn by(mut self, client: ClientId) -> Self {
        self.proposal.0.flow.client = client;
        self
    }

    /// Drops the command, as `Unavailable`, if `caller` has gone before its turn comes.
    pub fn wanted_by(mut self, caller: &Caller) -> Self {
        self.proposal.0.terms.set_caller(caller);
        self
    }

    /// The same, for a caller that cannot be told to back off. The command waits its turn however
    /// long the queue is, so the caller must charge its bytes to a budget until it is answered.
    pub fn waiting(mut self, caller: &Caller) -> Self {
        self.proposal.0.terms.must_wait = true;
        self.wanted_by(caller)
    }

    /// Puts a small command ahead of all that wait. It is for one that keeps a session alive.
    pub fn first(mut self) -> Self {
        self.proposal.0.terms.is_first = true;
        self
    }

    /// For a call that was `made` then. The command fails as `Overloaded`, shortly before the
    /// `deadline`, if its turn has not come.
    pub fn between(mut self, made: Instant, deadline: Instant) -> Self {
        self.proposal.0.terms.send_by = Some(Timing::begin_by(made, deadline));
        self
    }

    /// Gives up the command's place in the order, if it is over `bytes`. Small commands then do not
    /// wait for it.
    pub fn giving_way_above(self, bytes: usize) -> Self {
        Self { is_bulky: self.proposal.bytes().len() > bytes, ..self }
    }

    /// Gives up the command's order among those of other [kinds](Description::kind).
    pub fn of_kind(mut self, kind: u8) -> Self {
        self.proposal.0.flow.kind |= u32::from(kind);
        self
    }

    /// Sends the command. `receive` must be brief, and may run before this returns.
    pub fn then(self, receive: impl FnOnce(Result<Answer<D>, Failure>) + Send + 'static) {
        self.then_encoded(|outcome| receive(outcome.and_then(|it| decode_answer::<D>(&it))));
    }

    /// Like [`then`](Self::then), but it is sent with the `others`.
    pub fn then_among(
        mut self,
        others: &mut Gathered,
        receive: impl FnOnce(Result<Answer<D>, Failure>) + Send + 'static,
    ) {
        self.reply_to(|outcome| receive(outcome.and_then(|it| decode_answer::<D>(&it))));
        // Its bytes are in this core's cache now, and one task wraps all of a shard's commands.
        if self.proposal.has_attachments() {
            self.proposal.0.digest = self.proposal.digest();
        }
        others.0.push((self.proposal, self.is_bulky));
    }

    /// Sends it [inside](Self::inside) a layer that gives an answer of its own.
    pub fn outcome(self) -> impl Future<Output = Outcome> + Send + use<D> {
        let (outcome, told) = oneshot::channel();
        self.then_encoded(move |result| drop(outcome.send(result)));
        async move { told.await.expect("a proposer is always told") }
    }

    fn then_encoded(mut self, receive: impl FnOnce(Outcome) + Send + 'static) {
        self.reply_to(receive);
        self.shared.inbox.push(self.proposal, self.is_bulky, self.shared.peers.host().now());
    }

    fn reply_to(&mut self, receive: impl FnOnce(Outcome) + Send + 'static) {
        self.proposal.redirect(|_| ReplyTo::new(receive));
    }
}

impl<D: Database> IntoFuture for Proposing<'_, D> {
    type Output = Result<Answer<D>, Failure>;
    type IntoFuture = BoxFuture<'static, Self::Output>;

    fn into_future(self) -> Self::IntoFuture {
        let (answer, answered) = oneshot::channel();
        self.then(move |result| drop(answer.send(result)));
        Box::pin(async move { answered.await.expect("a proposer is always told") })
    }
}
