//! An entry on its way down.

use std::sync::Weak;

use bytes::Bytes;
use serde::Serialize;
use stratum_host::{Flow, Instant};
use stratum_types::wire;
use xxhash_rust::xxh3::xxh3_64;

use crate::caller::Terms;
use crate::replica::Shared;
use crate::{
    Attachments, Database, DatasetId, Failure, FailureKind, Layer, Outcome, Place, Priority, Tag,
};

/// Left free in front of a body, so that wrapping it does not move it.
const HEADROOM: usize = 64;
/// For the length of each part that is joined.
const HEADROOM_A_PART: usize = 3;

/// It is boxed, since it passes through several queues.
pub struct Proposal(pub(crate) Box<Draft>);

pub(crate) struct Draft {
    /// The entry so far is `buffer[start..]`.
    buffer: Vec<u8>,
    start: usize,
    subject: Option<Subject>,
    pub attachments: Attachments,
    /// Something was attached for a layer that is switched off.
    lacks_layer: bool,
    pub priority: Priority,
    reply_to: ReplyTo,
    pub flow: Flow,
    pub terms: Terms,
    /// When the command was first proposed.
    pub made: Instant,
    /// Its entry must bear a poll of the clocks that began after that.
    pub needs_poll: bool,
    /// It is to wait for that poll before it joins a lane.
    pub awaits_poll: bool,
    /// In place of its command's own.
    pub digest: Option<u64>,
    unwrapped: Option<Unwrapped>,
}

/// How to undo what the layers do to a proposal, in case it is postponed. They only add headers in
/// front of its bytes, so those are copied only if the proposal must go on without them.
struct Unwrapped {
    bytes: usize,
    attachments: Attachments,
    resend_at: Weak<Shared>,
}

/// What a proposal began as.
#[derive(Clone, Copy)]
struct Subject {
    database: &'static str,
    dataset: Option<DatasetId>,
    place: Option<Place>,
    command: Command,
}

#[derive(Clone, Copy)]
enum Command {
    /// With its tag, it is so many bytes at the end of the buffer.
    Intact(usize),
    Rewritten {
        digest: u64,
    },
}

/// Whoever waits for a proposal's outcome. They are told exactly once, even if this is dropped.
pub struct ReplyTo(Waiter);

enum Waiter {
    Receiver(Receiver),
    /// It is sent again if it was postponed. Any other outcome goes on to whoever waits for it.
    Command(Proposal),
}

struct Receiver(Option<Box<dyn FnOnce(Outcome) + Send>>);

impl ReplyTo {
    const NOBODY: Self = Self(Waiter::Receiver(Receiver(None)));

    /// `receive` runs on the player, so it must be brief.
    pub fn new(receive: impl FnOnce(Outcome) + Send + 'static) -> Self {
        Self(Waiter::Receiver(Receiver(Some(Box::new(receive)))))
    }

    pub fn send(self, outcome: Outcome) {
        match (self.0, outcome) {
            (Waiter::Command(command), Err(Failure { kind: FailureKind::Postponed, .. })) => {
                command.resend();
            }
            (Waiter::Command(command), outcome) => command.0.reply_to.send(outcome),
            (Waiter::Receiver(mut receiver), outcome) => {
                if let Some(receive) = receiver.0.take() {
                    receive(outcome);
                }
            }
        }
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        if let Some(receive) = self.0.take() {
            let why = "the replica lost track of this request, which may still take effect";
            receive(Err(FailureKind::OutcomeUnknown.because(why)));
        }
    }
}

impl Proposal {
    /// A proposal whose body is `parts`, end to end. Nobody waits for it yet.
    pub fn joining<'a>(parts: impl Iterator<Item = &'a [u8]> + Clone) -> Self {
        let count = parts.clone().count();
        let headroom = if count > 1 { 2 * HEADROOM + count * HEADROOM_A_PART } else { HEADROOM };
        let mut buffer =
            Vec::with_capacity(headroom + parts.clone().map(<[u8]>::len).sum::<usize>());
        buffer.resize(headroom, 0);
        parts.for_each(|part| buffer.extend_from_slice(part));
        Self::starting_at(headroom, buffer)
    }

    pub(crate) fn of(tag: Tag, body: &impl Serialize) -> Self {
        let mut buffer = Vec::with_capacity(HEADROOM + wire::size(&(tag, body)));
        buffer.resize(HEADROOM, 0);
        wire::encode_into(&(tag, body), &mut buffer);
        Self::starting_at(HEADROOM, buffer)
    }

    /// `dataset` is for a command that names no place.
    pub(crate) fn of_command<D: Database>(
        command: &D::Command,
        dataset: Option<DatasetId>,
    ) -> Self {
        let place = D::SHARDING.place_of(command);
        let dataset = place.map(|place| place.dataset).or(dataset);
        let mut proposal = Self::of(const { Tag::of(D::NAME) }, command);
        let command = Command::Intact(proposal.bytes().len());
        proposal.0.subject = Some(Subject { database: D::NAME, dataset, place, command });
        let Tag([high, low]) = const { Tag::of(D::NAME) };
        proposal.0.flow.kind = u32::from_be_bytes([0, high, low, 0]);
        proposal
    }

    /// The tag that the entry so far begins with.
    pub(crate) fn first_tag(&self) -> Option<Tag> {
        self.bytes().first_chunk().copied().map(Tag)
    }

    fn starting_at(start: usize, buffer: Vec<u8>) -> Self {
        Self(Box::new(Draft {
            buffer,
            start,
            subject: None,
            attachments: Attachments::default(),
            lacks_layer: false,
            priority: Priority::Cleanup,
            reply_to: ReplyTo::NOBODY,
            flow: Flow::default(),
            terms: Terms::default(),
            made: Instant::default(),
            needs_poll: false,
            awaits_poll: false,
            digest: None,
            unwrapped: None,
        }))
    }

    /// A hint that it is about to be wrapped. It was most likely made on another core.
    pub(crate) fn prefetch(&self) {
        stratum_store::prefetch_bytes(&self.0.buffer);
    }

    /// If it is postponed, it goes back to that replica as it is now.
    pub(crate) fn resend_if_postponed(&mut self, resend_at: Weak<Shared>) {
        let (bytes, attachments) = (self.bytes().len(), self.0.attachments.clone());
        self.0.unwrapped = Some(Unwrapped { bytes, attachments, resend_at });
    }

    fn resend(mut self) {
        let Unwrapped { bytes, attachments, resend_at } =
            self.0.unwrapped.take().expect("no other proposal waits for its own outcome");
        self.0.start = self.0.buffer.len() - bytes;
        (self.0.attachments, self.0.lacks_layer) = (attachments, false);
        if let Some(shared) = resend_at.upgrade() {
            shared.resend_as_costly(self);
        }
    }

    /// Whoever waits for it, for a proposal that goes on.
    fn take_reply_to(&mut self) -> ReplyTo {
        let reply_to = std::mem::replace(&mut self.0.reply_to, ReplyTo::NOBODY);
        let unwrapped @ Some(_) = self.0.unwrapped.take() else { return reply_to };
        let (buffer, attachments) = (self.0.buffer.clone(), Attachments::default());
        let terms = self.0.terms.clone();
        let copy = Draft { buffer, attachments, reply_to, unwrapped, terms, ..*self.0 };
        ReplyTo(Waiter::Command(Self(Box::new(copy))))
    }

    /// Puts `L`'s header in front.
    pub fn wrap<L: Layer>(&mut self, header: &L::Header) {
        self.prepend(&(const { Tag::of(L::NAME) }, header));
    }

    pub(crate) fn prepend(&mut self, header: &impl Serialize) {
        let size = wire::size(header);
        if size > self.0.start {
            self.0.buffer.splice(..0, std::iter::repeat_n(0, size + HEADROOM));
            self.0.start += size + HEADROOM;
        }
        self.0.start -= size;
        wire::encode_at(header, &mut self.0.buffer[self.0.start..][..size]);
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0.buffer[self.0.start..]
    }

    /// Puts `body` in the place of the entry so far, behind `L`'s header. The layer's `apply` gets it
    /// as [`Entry::bytes`](crate::Entry::bytes).
    pub fn rewrite<L: Layer>(&mut self, header: &L::Header, body: &[u8]) {
        self.redirect(|proposer| proposer);
        let Draft { buffer, start, .. } = *Self::joining([body].into_iter()).0;
        if let (Some(digest), Some(subject)) = (self.digest(), &mut self.0.subject) {
            subject.command = Command::Rewritten { digest };
        }
        (self.0.buffer, self.0.start) = (buffer, start);
        self.wrap::<L>(header);
    }

    /// The name of the database that it is for. A batch has none, nor has a layer's own entry.
    pub fn database(&self) -> Option<&'static str> {
        Some(self.0.subject?.database)
    }

    /// That of its [place](crate::Sharded::place_of), or the one that it configures or drops.
    pub fn dataset(&self) -> Option<DatasetId> {
        self.0.subject?.dataset
    }

    /// That of its [command](crate::Sharded::place_of).
    pub fn place(&self) -> Option<Place> {
        self.0.subject?.place
    }

    /// Decodes the command, if it is for `D` and no layer above has rewritten it.
    pub fn command<D: Database>(&self) -> Option<D::Command> {
        let subject = self.0.subject.filter(|it| it.database == D::NAME)?;
        let Command::Intact(length) = subject.command else { return None };
        wire::decode(&self.0.buffer[self.0.buffer.len() - length + size_of::<Tag>()..]).ok()
    }

    /// A hash of the command and its database, whatever the layers have made of it. It may be stored.
    pub fn digest(&self) -> Option<u64> {
        Some(match self.0.subject?.command {
            _ if let Some(digest) = self.0.digest => digest,
            Command::Intact(length) => xxh3_64(&self.0.buffer[self.0.buffer.len() - length..]),
            Command::Rewritten { digest } => digest,
        })
    }

    /// The name in the certificate of the client who sent it, or without TLS that client's address.
    /// It is empty for what a node does of its own accord.
    pub fn sender(&self) -> &str {
        self.0.attachments.sender()
    }

    /// That of its command. Layers' own entries have the highest.
    pub fn priority(&self) -> Priority {
        self.0.priority
    }

    /// Takes what the proposer [attached](crate::Proposing::with) for `L`. A proposal that reaches
    /// the log with something still attached is refused: the layer for it is missing.
    pub fn detach<L: Layer>(&mut self) -> Option<L::Header> {
        self.0.attachments.detach::<L>()
    }

    /// Whether a layer further down still has to see this proposal by itself.
    pub fn has_attachments(&self) -> bool {
        self.0.lacks_layer || self.0.attachments.has_headers()
    }

    pub(crate) fn note_switched_off(&mut self, layer: Tag) {
        self.0.lacks_layer |= self.0.attachments.remove(layer);
    }

    /// Why it must be refused, if it needs a layer that is switched off. The stack does that before
    /// the log, unless a layer takes this and sees to it.
    pub fn take_refusal(&mut self) -> Option<Failure> {
        self.note_switched_off(crate::attachments::REFUSED);
        std::mem::take(&mut self.0.lacks_layer).then(lacks_layer)
    }

    /// Puts a layer between the outcome and whoever waited for it.
    pub fn redirect(&mut self, intercept: impl FnOnce(ReplyTo) -> ReplyTo) {
        self.0.reply_to = intercept(self.take_reply_to());
    }

    /// Ends the proposal here. The caller owes the proposer an outcome.
    pub fn into_reply_to(self) -> ReplyTo {
        if self.0.unwrapped.is_some() { ReplyTo(Waiter::Command(self)) } else { self.0.reply_to }
    }

    pub(crate) fn into_entry(mut self) -> (Bytes, ReplyTo) {
        let reply_to = self.take_reply_to();
        (Bytes::from(self.0.buffer).slice(self.0.start..), reply_to)
    }
}

pub(crate) fn lacks_layer() -> Failure {
    let why = "the request needs a layer that this shard lacks or has switched off";
    FailureKind::Invalid.because(why)
}
