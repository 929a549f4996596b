//! A stream's bytes: frames, each of which has a header and some of a batch.
//!
//! A batch goes in as many frames as it takes, as the [`Window`] lets it. *Control* goes at once, between
//! those. An end of 0.8.0 knows neither parts nor probes, so it is sent each batch as one frame.

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use stratum_host::{Connection, Host};
use stratum_types::wire::Malformed;
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::records::Record;
use super::window::Window;

/// A batch of this size takes no more of what can wait for the next.
pub const BATCH_BYTES: usize = 64 << 10;

const READ_BYTES: usize = 64 << 10;
/// A buffer that a burst has grown beyond this is freed once it is empty.
const SPARE_BYTES_MAX: usize = 1 << 20;
/// A length, a beat, the flags and a delay.
const HEAD_BYTES: usize = 4 + 8 + 1 + 2;

/// A replica's first byte in a stream. That of 0.8.0 is one less.
const ACCEPTED: u8 = 2;

/// The flags. An end of 0.8.0 takes any of them for [`Parting::Wanted`].
const PARTING_BITS: u8 = 0b11;
/// The frame has some of a batch that takes several, and may have the last of it.
const PART: u8 = 1 << 2;
const LAST_PART: u8 = 1 << 3;
const PROBE: u8 = 1 << 4;
const ACKNOWLEDGEMENT: u8 = 1 << 5;

/// The stream cannot go on. The gateway opens another.
#[derive(Clone, Copy, Debug)]
pub struct Broken;

impl From<io::Error> for Broken {
    fn from(_: io::Error) -> Self {
        Self
    }
}

impl From<Malformed> for Broken {
    fn from(why: Malformed) -> Self {
        tracing::warn!("a gateway and a replica do not understand each other: {why}");
        Self
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Header {
    /// From a gateway, its latest. From a replica, the latest before which all renewals have counted.
    pub beat: u64,
    pub parting: Parting,
    /// A replica's [delay](super::delay).
    pub delay_millis: u16,
}

/// Whether a replica would have the gateway go elsewhere. A gateway that says anything but `No` is going,
/// and has sent its last call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Parting {
    #[default]
    No,
    /// It is busy, and another may have room.
    Wanted,
    /// It is leaving or in trouble, and may still finish what it was sent.
    Needed,
    /// It can answer nothing.
    AtOnce,
}

pub(super) struct Pipe {
    host: Host,
    stream: Box<dyn Connection>,
    /// There is none while the other end is not known to acknowledge probes.
    window: Option<Window>,
    input: BytesMut,
    /// Of the batch that is coming in several frames.
    parts: BytesMut,
    signs: Signs,
    /// Every frame has it.
    header: Header,
    /// The batch that is going in several frames, and how much of it has gone.
    long_batch: (Vec<u8>, usize),
    output: Vec<u8>,
    written: usize,
}

/// What has shown that the other end lives.
#[derive(Clone, Copy, Default)]
pub(super) struct Signs {
    /// Some byte has come.
    pub speaks: bool,
    /// It has read more of what it was sent.
    pub listens: bool,
}

impl Pipe {
    /// At a replica.
    pub async fn accept(host: &Host, mut stream: Box<dyn Connection>) -> Result<Self, Broken> {
        stream.write_u8(ACCEPTED).await?;
        stream.flush().await?;
        Ok(Self::new(host, stream, None))
    }

    /// At a gateway, which has just dialled.
    pub async fn await_acceptance(host: &Host, mut stream: Box<dyn Connection>) -> Option<Self> {
        let dialled = host.now();
        let mut window = (stream.read_u8().await.ok()? >= ACCEPTED).then(Window::default);
        window.iter_mut().for_each(|it| it.round_trip.add_sample(host.now() - dialled));
        Some(Self::new(host, stream, window))
    }

    fn new(host: &Host, stream: Box<dyn Connection>, window: Option<Window>) -> Self {
        let (input, parts, signs, header, long_batch, output, written) = Default::default();
        let host = host.clone();
        Self { host, stream, window, input, parts, signs, header, long_batch, output, written }
    }

    pub fn round_trip(&self) -> Duration {
        self.window.as_ref().and_then(|it| it.round_trip.least()).unwrap_or_default()
    }

    /// See [`Window::bytes_in`]. There is none for an end of 0.8.0.
    pub fn bytes_in(&self, time: Duration) -> Option<usize> {
        self.window.as_ref()?.bytes_in(time)
    }

    pub fn held_bytes(&self) -> usize {
        self.input.len() + self.parts.len() + self.long_batch.0.len() + self.output.len()
    }

    /// Those since the last call.
    pub fn take_signs(&mut self) -> Signs {
        std::mem::take(&mut self.signs)
    }

    /// Gives a stream's first batch.
    pub fn poll_opening(&mut self, context: &mut Context) -> Poll<Result<Bytes, Broken>> {
        loop {
            let frame = self.poll_frame(context)?;
            self.poll_flush(context)?;
            let (_, batch) = ready!(frame);
            if self.parts.is_empty() {
                return Poll::Ready(Ok(batch));
            }
        }
    }

    /// A frame that ends no batch gives an empty one. Flush soon, since a probe may have come.
    pub fn poll_frame(&mut self, context: &mut Context) -> Poll<Result<(Header, Bytes), Broken>> {
        let (header, flags, mut body) = ready!(self.poll_whole_frame(context))?;
        if flags & ACKNOWLEDGEMENT != 0 {
            self.window.as_mut().and_then(|it| it.acknowledge(self.host.now())).ok_or(Broken)?;
            self.signs.listens = true;
        }
        if flags & PROBE != 0 {
            self.window.get_or_insert_default();
            self.put_head(0, ACKNOWLEDGEMENT);
        }
        if flags & PART != 0 {
            self.parts.extend_from_slice(&body);
            let is_last = flags & LAST_PART != 0;
            body = if is_last { std::mem::take(&mut self.parts) } else { BytesMut::new() };
        }
        // A replica of 0.8.0 would have a gateway go in the same words, whatever its reason.
        let is_vague = self.window.is_none() && header.parting == Parting::Wanted;
        let parting = if is_vague { Parting::Needed } else { header.parting };
        Poll::Ready(Ok((Header { parting, ..header }, body.freeze())))
    }

    fn poll_whole_frame(
        &mut self,
        context: &mut Context,
    ) -> Poll<Result<(Header, u8, BytesMut), Broken>> {
        loop {
            if let Some(mut head) = self.input.get(..HEAD_BYTES)
                && let length = head.get_u32_le() as usize
                && self.input.len() >= HEAD_BYTES + length
            {
                let (beat, flags, delay_millis) =
                    (head.get_u64_le(), head.get_u8(), head.get_u16_le());
                let all = [Parting::No, Parting::Wanted, Parting::Needed, Parting::AtOnce];
                let header =
                    Header { beat, parting: all[usize::from(flags & PARTING_BITS)], delay_millis };
                self.input.advance(HEAD_BYTES);
                return Poll::Ready(Ok((header, flags, self.input.split_to(length))));
            }
            if self.input.is_empty() && self.input.capacity() > SPARE_BYTES_MAX {
                self.input = BytesMut::new();
            }
            if self.input.capacity() - self.input.len() < READ_BYTES / 4 {
                self.input.reserve(READ_BYTES);
            }
            if ready!(pin!(self.stream.read_buf(&mut self.input)).poll(context))? == 0 {
                return Poll::Ready(Err(Broken));
            }
            self.signs.speaks = true;
            self.signs.listens |= self.window.is_none();
        }
    }

    pub fn header(&self) -> Header {
        self.header
    }

    /// Sends a stream's first batch, which nothing may pass.
    pub fn push_opening(&mut self, mut batch: Vec<u8>) {
        self.push_batch(&mut batch, true);
        while self.has_long_batch() {
            self.push_part();
        }
    }

    /// Sends `control` at once, and empties it. The `header` follows all of that. A new beat is a probe.
    pub fn push_control(&mut self, header: Header, control: &mut Vec<u8>) {
        let mut rest = &control[..];
        while let Some(bytes_max) = self.window.as_ref().map(Window::frame_bytes)
            && rest.len() > bytes_max
        {
            let all = rest;
            while all.len() - rest.len() < bytes_max && !rest.is_empty() {
                Record::take(&mut rest).expect("control is whole records");
            }
            self.push_frame(&all[..all.len() - rest.len()], 0, false);
        }
        assert!(header.beat >= self.header.beat, "{header:?} follows {:?}", self.header);
        let former = std::mem::replace(&mut self.header, header);
        if former != header || !rest.is_empty() {
            self.push_frame(rest, 0, former.beat != header.beat);
        }
        control.clear();
        control.shrink_to(SPARE_BYTES_MAX);
    }

    /// Whether all of the last batch is on its way, and the link has room for more.
    pub fn takes_batch(&self) -> bool {
        !self.has_long_batch()
            && self.output.len() - self.written < BATCH_BYTES
            && self.window.as_ref().is_none_or(Window::has_room)
    }

    pub fn has_long_batch(&self) -> bool {
        !self.long_batch.0.is_empty()
    }

    /// Empties `batch`.
    pub fn push_batch(&mut self, batch: &mut Vec<u8>, is_probe: bool) {
        assert!(!self.has_long_batch(), "a batch would pass another");
        if self.window.as_ref().is_some_and(|it| batch.len() > it.frame_bytes()) {
            self.long_batch = (std::mem::take(batch), 0);
        } else {
            self.push_frame(batch, 0, is_probe);
            batch.clear();
            batch.shrink_to(SPARE_BYTES_MAX);
        }
    }

    fn push_part(&mut self) {
        let (batch, start) = std::mem::take(&mut self.long_batch);
        let bytes_max = self.window.as_ref().expect("it is in parts").frame_bytes();
        let end = batch.len().min(start + bytes_max);
        let is_last = end == batch.len();
        self.push_frame(&batch[start..end], if is_last { PART | LAST_PART } else { PART }, false);
        if !is_last {
            self.long_batch = (batch, end);
        }
    }

    fn push_frame(&mut self, body: &[u8], flags: u8, must_probe: bool) {
        let now = || self.host.now();
        let is_probe = self.window.as_mut().is_some_and(|it| it.send(body.len(), must_probe, now));
        self.put_head(body.len(), if is_probe { flags | PROBE } else { flags });
        self.output.extend_from_slice(body);
    }

    fn put_head(&mut self, length: usize, flags: u8) {
        let Header { beat, parting, delay_millis } = self.header;
        self.output.extend_from_slice(&(length as u32).to_le_bytes());
        self.output.extend_from_slice(&beat.to_le_bytes());
        self.output.push(flags | parting as u8);
        self.output.extend_from_slice(&delay_millis.to_le_bytes());
    }

    /// Writes what the window and the socket take, and says whether that was all. If not, the task is woken
    /// by the socket, or by a frame that it polls for.
    pub fn poll_flush(&mut self, context: &mut Context) -> Result<bool, Broken> {
        loop {
            while self.has_long_batch()
                && self.output.len() - self.written < BATCH_BYTES
                && self.window.as_ref().is_some_and(Window::has_room)
            {
                self.push_part();
            }
            if self.output.is_empty() {
                let is_flushed = Pin::new(&mut self.stream).poll_flush(context)?.is_ready();
                return Ok(is_flushed && !self.has_long_batch());
            }
            match Pin::new(&mut self.stream).poll_write(context, &self.output[self.written..])? {
                Poll::Ready(0) => return Err(Broken),
                Poll::Ready(count) => self.written += count,
                Poll::Pending => return Ok(false),
            }
            if self.written > self.output.len() / 2 {
                self.output.drain(..std::mem::take(&mut self.written));
                self.output.shrink_to(SPARE_BYTES_MAX);
            }
        }
    }

    /// Ends once the other end has read all, and has closed too. To close sooner would reset the
    /// connection at its next beat, and lose what is still unsent.
    pub async fn close(mut self) -> Result<(), Broken> {
        self.stream.shutdown().await?;
        tokio::io::copy(&mut self.stream, &mut tokio::io::sink()).await?;
        Ok(())
    }
}
