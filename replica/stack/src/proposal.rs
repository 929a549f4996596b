//! An entry on its way down.

use std::any::Any;

use bytes::Bytes;
use serde::Serialize;
use smallvec::SmallVec;
use stratum_host::Instant;
use stratum_types::wire;

use crate::{ClientId, FailureKind, Layer, Outcome, Priority, Tag};

/// Left free in front of a body, so that wrapping it does not move it.
const HEADROOM: usize = 64;

pub struct Proposal {
    /// The entry so far is `buffer[start..]`.
    buffer: Vec<u8>,
    start: usize,
    attachments: SmallVec<[Box<dyn Attachment>; 1]>,
    pub(crate) priority: Priority,
    reply_to: ReplyTo,
    pub(crate) client: ClientId,
    /// When the command was first proposed.
    pub(crate) made: Instant,
}

trait Attachment: Any + Send {
    fn copy(&self) -> Box<dyn Attachment>;
}

impl<T: Any + Send + Clone> Attachment for T {
    fn copy(&self) -> Box<dyn Attachment> {
        Box::new(self.clone())
    }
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

    fn after_headroom(buffer: Vec<u8>) -> Self {
        let (attachments, reply_to) = (SmallVec::new(), ReplyTo(None));
        let (client, made) = Default::default();
        Self {
            buffer,
            start: HEADROOM,
            attachments,
            priority: Priority::Cleanup,
            reply_to,
            client,
            made,
        }
    }

    /// One that nobody waits for yet.
    pub(crate) fn copy(&self) -> Self {
        let attachments = self.attachments.iter().map(|it| (**it).copy()).collect();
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

    /// Drops the entry so far, for a layer that puts a header of its own in its place.
    pub fn clear(&mut self) {
        (self.buffer, self.start) = (vec![0; HEADROOM], HEADROOM);
    }

    /// That of its command. Layers' own entries have the highest.
    pub fn priority(&self) -> Priority {
        self.priority
    }

    pub(crate) fn attach(&mut self, attachment: impl Any + Send + Clone) {
        self.attachments.push(Box::new(attachment));
    }

    /// Takes what the proposer [attached](crate::Proposing::with) for this layer. A proposal that
    /// reaches the log with something still attached is refused: the layer for it is missing.
    pub fn detach<T: Any>(&mut self) -> Option<T> {
        let index = self.attachments.iter().position(|it| (&**it as &dyn Any).is::<T>())?;
        (self.attachments.remove(index) as Box<dyn Any>).downcast().ok().map(|it| *it)
    }

    /// Whether a layer further down still has to see this proposal by itself.
    pub fn has_attachments(&self) -> bool {
        !self.attachments.is_empty()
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
