//! An entry on its way down.

use bytes::Bytes;
use serde::Serialize;
use stratum_host::Instant;
use stratum_types::wire;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Attachments, ClientId, Database, DatasetId, Failure, FailureKind, Layer, Outcome, Place,
    Priority, Tag,
};

/// Left free in front of a body, so that wrapping it does not move it.
const HEADROOM: usize = 64;

pub struct Proposal {
    /// The entry so far is `buffer[start..]`.
    buffer: Vec<u8>,
    start: usize,
    subject: Option<Subject>,
    pub(crate) attachments: Attachments,
    /// Something was attached for a layer that is switched off.
    lacks_layer: bool,
    pub(crate) priority: Priority,
    reply_to: ReplyTo,
    pub(crate) client: ClientId,
    /// When the command was first proposed.
    pub(crate) made: Instant,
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
pub struct ReplyTo(Option<Box<dyn FnOnce(Outcome) + Send>>);

impl ReplyTo {
    /// `receive` runs on the player, so it must be brief.
    pub fn new(receive: impl FnOnce(Outcome) + Send + 'static) -> Self {
        Self(Some(Box::new(receive)))
    }

    pub fn send(mut self, outcome: Outcome) {
        if let Some(receive) = self.0.take() {
            receive(outcome);
        }
    }
}

impl Drop for ReplyTo {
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
        let mut buffer =
            Vec::with_capacity(HEADROOM + parts.clone().map(<[u8]>::len).sum::<usize>());
        buffer.resize(HEADROOM, 0);
        parts.for_each(|part| buffer.extend_from_slice(part));
        Self::after_headroom(buffer)
    }

    pub(crate) fn of(tag: Tag, body: &impl Serialize) -> Self {
        let mut buffer = Vec::with_capacity(HEADROOM + wire::size(&(tag, body)));
        buffer.resize(HEADROOM, 0);
        wire::encode_into(&(tag, body), &mut buffer);
        Self::after_headroom(buffer)
    }

    /// `dataset` is for a command that names no place.
    pub(crate) fn of_command<D: Database>(
        command: &D::Command,
        dataset: Option<DatasetId>,
    ) -> Self {
        let place = D::place_of(command);
        let dataset = place.map(|place| place.dataset).or(dataset);
        let mut proposal = Self::of(const { Tag::of(D::NAME) }, command);
        let command = Command::Intact(proposal.bytes().len());
        proposal.subject = Some(Subject { database: D::NAME, dataset, place, command });
        proposal
    }

    /// The tag that the entry so far begins with.
    pub(crate) fn first_tag(&self) -> Option<Tag> {
        self.bytes().first_chunk().copied().map(Tag)
    }

    fn after_headroom(buffer: Vec<u8>) -> Self {
        let (attachments, reply_to) = (Attachments::default(), ReplyTo(None));
        let (client, made) = Default::default();
        Self {
            buffer,
            start: HEADROOM,
            subject: None,
            attachments,
            lacks_layer: false,
            priority: Priority::Cleanup,
            reply_to,
            client,
            made,
        }
    }

    /// One that nobody waits for yet.
    pub(crate) fn copy(&self) -> Self {
        let attachments = self.attachments.clone();
        Self { buffer: self.buffer.clone(), attachments, reply_to: ReplyTo(None), ..*self }
    }

    /// Puts `L`'s header in front.
    pub fn wrap<L: Layer>(&mut self, header: &L::Header) {
        self.prepend(&(const { Tag::of(L::NAME) }, header));
    }

    pub(crate) fn prepend(&mut self, header: &impl Serialize) {
        let size = wire::size(header);
        if size > self.start {
            self.buffer.splice(..0, std::iter::repeat_n(0, size + HEADROOM));
            self.start += size + HEADROOM;
        }
        self.start -= size;
        wire::encode_at(header, &mut self.buffer[self.start..][..size]);
    }

    pub fn bytes(&self) -> &[u8] {
        &self.buffer[self.start..]
    }

    /// Puts `body` in the place of the entry so far, behind `L`'s header. The layer's `apply` gets it
    /// as [`Entry::bytes`](crate::Entry::bytes).
    pub fn rewrite<L: Layer>(&mut self, header: &L::Header, body: &[u8]) {
        let Self { buffer, start, .. } = Self::joining([body].into_iter());
        if let (Some(digest), Some(subject)) = (self.digest(), &mut self.subject) {
            subject.command = Command::Rewritten { digest };
        }
        (self.buffer, self.start) = (buffer, start);
        self.wrap::<L>(header);
    }

    /// The name of the database that it is for. A batch has none, nor has a layer's own entry.
    pub fn database(&self) -> Option<&'static str> {
        Some(self.subject?.database)
    }

    /// That of its [place](Database::place_of), or the one that it configures or drops.
    pub fn dataset(&self) -> Option<DatasetId> {
        self.subject?.dataset
    }

    /// That of its [command](Database::place_of).
    pub fn place(&self) -> Option<Place> {
        self.subject?.place
    }

    /// Decodes the command, if it is for `D` and no layer above has rewritten it.
    pub fn command<D: Database>(&self) -> Option<D::Command> {
        let subject = self.subject.filter(|it| it.database == D::NAME)?;
        let Command::Intact(length) = subject.command else { return None };
        wire::decode(&self.buffer[self.buffer.len() - length + size_of::<Tag>()..]).ok()
    }

    /// A hash of the command and its database, whatever the layers have made of it. It may be stored.
    pub fn digest(&self) -> Option<u64> {
        Some(match self.subject?.command {
            Command::Intact(length) => xxh3_64(&self.buffer[self.buffer.len() - length..]),
            Command::Rewritten { digest } => digest,
        })
    }

    /// The name in the certificate of the client who sent it, or without TLS that client's address.
    /// It is empty for what a node does of its own accord.
    pub fn sender(&self) -> &str {
        self.attachments.sender()
    }

    /// That of its command. Layers' own entries have the highest.
    pub fn priority(&self) -> Priority {
        self.priority
    }

    /// Takes what the proposer [attached](crate::Proposing::with) for `L`. A proposal that reaches
    /// the log with something still attached is refused: the layer for it is missing.
    pub fn detach<L: Layer>(&mut self) -> Option<L::Header> {
        self.attachments.detach::<L>()
    }

    /// Whether a layer further down still has to see this proposal by itself.
    pub fn has_attachments(&self) -> bool {
        self.lacks_layer || self.attachments.has_headers()
    }

    pub(crate) fn note_switched_off(&mut self, layer: Tag) {
        self.lacks_layer |= self.attachments.remove(layer);
    }

    /// Why it must be refused, if it needs a layer that is switched off. The stack does that before
    /// the log, unless a layer takes this and sees to it.
    pub fn take_refusal(&mut self) -> Option<Failure> {
        std::mem::take(&mut self.lacks_layer).then(lacks_layer)
    }

    /// Puts a layer between the outcome and whoever waited for it.
    pub fn redirect(&mut self, intercept: impl FnOnce(ReplyTo) -> ReplyTo) {
        self.reply_to = intercept(std::mem::replace(&mut self.reply_to, ReplyTo(None)));
    }

    /// Ends the proposal here. The caller owes the proposer an outcome.
    pub fn into_reply_to(self) -> ReplyTo {
        self.reply_to
    }

    pub(crate) fn into_entry(self) -> (Bytes, ReplyTo) {
        (Bytes::from(self.buffer).slice(self.start..), self.reply_to)
    }
}

pub(crate) fn lacks_layer() -> Failure {
    let why = "the request needs a layer that this shard lacks or has switched off";
    FailureKind::Invalid.because(why)
}
