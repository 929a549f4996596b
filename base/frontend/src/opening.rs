//! A connection whose first bytes have been looked at. If its first call has an
//! [odd authority](crate::odd_authority), all its headers are rewritten. Otherwise it is not looked at again.

use std::io::{ErrorKind, IoSlice, Result};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use stratum_host::Connection;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::frames::{
    CONTINUATION, END_HEADERS, HEAD_BYTES, HEADERS, PADDED, PREFACE_BYTES, PRIORITY, PRIORITY_BYTES,
};
use crate::odd_authority::{Literals, has_odd_authority};

/// Every server takes a frame of this size, and this one takes no larger list of headers.
const BLOCK_BYTES_MAX: usize = 16 << 10;
const READ_BYTES: usize = 2 << 10;

pub(crate) struct Opening {
    stream: Box<dyn Connection>,
    /// Read from the stream, and not yet passed on.
    held: Vec<u8>,
    /// How many bytes need no look, counted from the first that is held. There is none once no more
    /// frames do.
    next_frame: Option<usize>,
    literals: Option<Box<Literals>>,
}

/// What the frames of one block of headers hold.
enum Block {
    Unfinished,
    Unfit,
    /// With the bytes of its frames.
    Whole(Vec<u8>, usize),
}

impl Opening {
    pub fn new(stream: Box<dyn Connection>, first: &[u8], is_http2: bool) -> Self {
        let next_frame = is_http2.then_some(PREFACE_BYTES);
        Self { stream, held: first.into(), next_frame, literals: None }
    }

    /// Passes over the next frame, or rewrites it, if enough of it is held. All before it has been passed on.
    fn look_at_frame(&mut self) -> Result<()> {
        let Some(&head) = self.held.first_chunk::<HEAD_BYTES>() else { return Ok(()) };
        let [_, _, _, kind, flags, stream @ ..] = head;
        if kind != HEADERS {
            self.next_frame = Some(HEAD_BYTES + length_of(head));
            return Ok(());
        }
        match block_in(&self.held) {
            Block::Unfinished => {}
            Block::Whole(block, bytes) if self.literals.is_some() || has_odd_authority(&block) => {
                let block = self.literals.get_or_insert_default().rewrite(&block, BLOCK_BYTES_MAX);
                let block = block.ok_or(ErrorKind::InvalidData)?;
                let length = (block.len() as u32).to_be_bytes();
                let flags = flags & !(PADDED | PRIORITY) | END_HEADERS;
                let frame = [&length[1..], &[HEADERS, flags], &stream, &block].concat();
                self.next_frame = Some(frame.len());
                self.held.splice(..bytes, frame);
            }
            _ if self.literals.is_some() => return Err(ErrorKind::InvalidData.into()),
            _ => self.next_frame = None,
        }
        Ok(())
    }
}

fn length_of([high, middle, low, ..]: [u8; HEAD_BYTES]) -> usize {
    u32::from_be_bytes([0, high, middle, low]) as usize
}

/// The first of the `frames` is of HEADERS.
fn block_in(frames: &[u8]) -> Block {
    let (mut parts, mut bytes) = (Vec::new(), 0);
    while let Some((&head, rest)) = frames[bytes..].split_first_chunk::<HEAD_BYTES>() {
        let ([_, _, _, kind, flags, stream @ ..], is_first) = (head, bytes == 0);
        bytes += HEAD_BYTES + length_of(head);
        let follows = is_first || (kind == CONTINUATION && frames[..HEAD_BYTES].ends_with(&stream));
        if !follows || bytes > HEAD_BYTES + BLOCK_BYTES_MAX {
            return Block::Unfit;
        }
        let Some(body) = rest.get(..length_of(head)) else { break };
        let Some(part) = (if is_first { headers_in(body, flags) } else { Some(body) }) else {
            return Block::Unfit;
        };
        parts.push(part);
        if flags & END_HEADERS != 0 {
            return Block::Whole(parts.concat(), bytes);
        }
    }
    Block::Unfinished
}

/// Without the frame's padding and priority.
fn headers_in(mut body: &[u8], flags: u8) -> Option<&[u8]> {
    let padding = if flags & PADDED != 0 { *body.split_off_first()? } else { 0 };
    let priority = if flags & PRIORITY != 0 { PRIORITY_BYTES } else { 0 };
    body.get(priority..body.len().checked_sub(padding.into())?)
}

impl AsyncRead for Opening {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, to: &mut ReadBuf) -> Poll<Result<()>> {
        loop {
            if self.next_frame == Some(0) {
                self.look_at_frame()?;
            }
            let bytes = self.held.len().min(self.next_frame.unwrap_or(usize::MAX));
            if bytes > 0 {
                let bytes = bytes.min(to.remaining());
                to.put_slice(&self.held[..bytes]);
                self.held.drain(..bytes);
                if self.held.is_empty() {
                    self.held = Vec::new();
                }
                self.next_frame = self.next_frame.map(|it| it - bytes);
                return Poll::Ready(Ok(()));
            }
            if self.next_frame.is_none() {
                return Pin::new(&mut self.stream).poll_read(cx, to);
            }
            let mut space = [0; READ_BYTES];
            let mut more = ReadBuf::new(&mut space);
            ready!(Pin::new(&mut self.stream).poll_read(cx, &mut more))?;
            if more.filled().is_empty() {
                self.next_frame = None;
            }
            self.held.extend_from_slice(more.filled());
        }
    }
}

impl AsyncWrite for Opening {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, from: &[u8]) -> Poll<Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, from)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        from: &[IoSlice],
    ) -> Poll<Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, from)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn each_odd_authority_changes_if_the_first_does_however_the_bytes_are_cut() {
        let opening = |blocks: [Vec<u8>; 3]| {
            [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\x06\x04\0\0\0\0\0://://"[..], &blocks.concat()]
                .concat()
        };
        let frame = |kind, flags, body: &[u8]| {
            [&[0, (body.len() >> 8) as u8, body.len() as u8, kind, flags, 0, 0, 0, 1], body]
                .concat()
        };
        let call = |kind: u8, text: &str| {
            frame(
                HEADERS,
                END_HEADERS,
                &[&[0x83, kind, text.len() as u8], text.as_bytes()].concat(),
            )
        };
        let (indexed, plain) = (|it| call(0x41, it), |it| call(0x01, it));
        let long_and_in_parts = [
            frame(HEADERS, PADDED | PRIORITY, b"\x02\0\0\0\0\0\x83\x41\x7f\x81\x11\0\0"),
            frame(CONTINUATION, END_HEADERS, &b"a:1,".repeat(576)),
        ];
        let again = frame(HEADERS, END_HEADERS, b"\x83\xbf");
        let sound = ["[::1]:1", "http://a:1", "a:1"].map(indexed);
        for (sent, expected) in [
            (["http://a:1", "a:1", "a:1,b:2"].map(indexed), ["x", "a:1", "x"].map(plain)),
            ([indexed(""), indexed("a:1"), again], ["x", "a:1", "x"].map(plain)),
            (
                [long_and_in_parts.concat(), indexed(""), indexed("a:1")],
                ["x", "x", "a:1"].map(plain),
            ),
            (sound.clone(), sound),
        ] {
            let (sent, expected) = (opening(sent), opening(expected));
            for piece in (1..=sent.len()).take(200).chain([sent.len()]) {
                let ((mut client, server), mut read) = (tokio::io::duplex(piece), Vec::new());
                let (mut server, rest) =
                    (Opening::new(Box::new(server), &sent[..3], true), &sent[3..]);
                let sending = async move { client.write_all(rest).await };
                tokio::try_join!(sending, server.read_to_end(&mut read)).unwrap();
                assert_eq!(read, expected);
            }
        }
    }
}
