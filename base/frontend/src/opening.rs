//! A connection whose first bytes have been looked at, and whose `:authority` is made valid.
//!
//! etcd's clients may send a URL or a list of nodes there, which `h2` refuses. Nothing here reads that
//! header, so it is replaced by one letter. HPACK's table then holds all that the client's does, at the
//! same indexes. A client whose first call needs no mending is not looked at again.

use std::io::{IoSlice, Result};
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use axum::http::uri::Authority;
use stratum_host::Connection;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::frames::{HEAD_BYTES, HEADERS, PADDED, PREFACE_BYTES, PRIORITY};
use crate::header_table::{integer, string};

/// A longer frame of headers is passed on as it is.
const HELD_BYTES_MAX: usize = 2048;
/// In HPACK's static table.
const AUTHORITY: usize = 1;
/// A string in HPACK: its length, and its text.
const SUBSTITUTE: [u8; 2] = [1, b'x'];
/// HPACK's Huffman code is canonical. These are its symbols of 5 bits, of 6 and so on, as far as
/// the names and addresses of hosts need.
const SYMBOLS: [&[u8]; 9] = [
    b"012aceiost",
    b" %-./3456789=A_bdfghlmnpru",
    b":BCDEFGHIJKLMNOPQRSTUVWYjkqvwxyz",
    b"&*,;XZ",
    b"",
    b"!\"()?",
    b"'+|",
    b"#>",
    b"\0$@[]~",
];
const SHORTEST_CODE_BITS: usize = 5;

pub(crate) struct Opening {
    stream: Box<dyn Connection>,
    /// Read from the stream, and not yet passed on.
    held: Vec<u8>,
    /// How many bytes need no look, counted from the first that is held. There is none once no more
    /// frames do.
    next_frame: Option<usize>,
    has_mended: bool,
}

impl Opening {
    pub fn new(stream: Box<dyn Connection>, first: &[u8], is_http2: bool) -> Self {
        Self {
            stream,
            held: first.into(),
            next_frame: is_http2.then_some(PREFACE_BYTES),
            has_mended: false,
        }
    }

    fn look_at_frames(&mut self) {
        while let Some(start) = self.next_frame
            && let Some((head, rest)) = self.held.get(start..).and_then(|it| it.split_first_chunk())
        {
            let [high, middle, low, kind, flags, ..]: [u8; HEAD_BYTES] = *head;
            let mut length = u32::from_be_bytes([0, high, middle, low]) as usize;
            let body = start + HEAD_BYTES;
            if kind == HEADERS && length <= HELD_BYTES_MAX && flags & (PADDED | PRIORITY) == 0 {
                let Some(block) = rest.get(..length) else { return };
                if let Some(odd) = find_odd_authority(block) {
                    length -= odd.len() - SUBSTITUTE.len();
                    self.held.splice(body + odd.start..body + odd.end, SUBSTITUTE);
                    self.held[start..][..3].copy_from_slice(&(length as u32).to_be_bytes()[1..]);
                    self.has_mended = true;
                }
            }
            self.next_frame = (kind != HEADERS || self.has_mended).then_some(body + length);
        }
    }
}

/// Where its string is, if `h2` might refuse that and it is not empty.
fn find_odd_authority(block: &[u8]) -> Option<Range<usize>> {
    let mut rest = block;
    loop {
        let (index_bits, has_value) = match rest.first()? {
            0x80.. => (7, false),
            0x40.. => (6, true),
            0x20.. => (5, false),
            _ => (4, true),
        };
        let is_authority = match integer(&mut rest, index_bits)? {
            _ if !has_value => continue,
            0 => text_of(string(&mut rest)?).is_some_and(|name| name == b":authority"),
            index => index == AUTHORITY,
        };
        let (start, value) = (block.len() - rest.len(), string(&mut rest)?);
        if is_authority {
            let is_valid = text_of(value).is_some_and(|text| Authority::try_from(text).is_ok());
            return (!is_valid && !value.1.is_empty()).then(|| start..block.len() - rest.len());
        }
    }
}

/// There is none if it has a code beyond [`SYMBOLS`].
fn text_of((is_coded, bytes): (bool, &[u8])) -> Option<Vec<u8>> {
    if !is_coded {
        return Some(bytes.into());
    }
    // The rank is that of the bits so far, among the codes of their length.
    let (mut text, mut rank, mut bits) = (Vec::new(), 0, 0);
    for bit in bytes.iter().flat_map(|byte| (0..8).rev().map(move |at| byte >> at & 1)) {
        (rank, bits) = (2 * rank + usize::from(bit), bits + 1);
        if bits >= SHORTEST_CODE_BITS {
            let symbols = SYMBOLS.get(bits - SHORTEST_CODE_BITS)?;
            text.extend(symbols.get(rank));
            (rank, bits) = rank.checked_sub(symbols.len()).map_or((0, 0), |rank| (rank, bits));
        }
    }
    Some(text)
}

impl AsyncRead for Opening {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, to: &mut ReadBuf) -> Poll<Result<()>> {
        loop {
            let bytes = self.held.len().min(self.next_frame.unwrap_or(usize::MAX));
            if bytes > 0 {
                let bytes = bytes.min(to.remaining());
                to.put_slice(&self.held[..bytes]);
                self.held = self.held[bytes..].into();
                self.next_frame = self.next_frame.map(|it| it - bytes);
                return Poll::Ready(Ok(()));
            }
            if self.next_frame.is_none() {
                return Pin::new(&mut self.stream).poll_read(cx, to);
            }
            let mut space = [0; HELD_BYTES_MAX];
            let mut more = ReadBuf::new(&mut space);
            ready!(Pin::new(&mut self.stream).poll_read(cx, &mut more))?;
            if more.filled().is_empty() {
                self.next_frame = None;
            }
            self.held.extend_from_slice(more.filled());
            self.look_at_frames();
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
        let opening = |authorities: [&str; 3]| {
            let mut all = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\x06\x04\0\0\0\0\0://://".to_vec();
            for (text, length) in authorities.map(|it| (it, it.len() as u8)) {
                all.extend([0, 0, 3 + length, HEADERS, 4, 0, 0, 0, 1, 0x83, 0x41, length]);
                all.extend(text.bytes());
            }
            all
        };
        for (sent, expected) in [
            (["http://a:1", "a:1", "a:1,b:2"], ["x", "a:1", "x"]),
            (["[::1]:1", "http://a:1", "a:1"], ["[::1]:1", "http://a:1", "a:1"]),
        ] {
            let sent = opening(sent);
            for piece in 1..=sent.len() {
                let ((mut client, server), mut read) = (tokio::io::duplex(piece), Vec::new());
                let (mut server, rest) =
                    (Opening::new(Box::new(server), &sent[..3], true), &sent[3..]);
                let sending = async move { client.write_all(rest).await };
                tokio::try_join!(sending, server.read_to_end(&mut read)).unwrap();
                assert_eq!(read, opening(expected));
            }
        }
    }

    #[test]
    fn an_example_of_rfc_7541_is_decoded() {
        let coded = b"\x9d\x29\xad\x17\x18\x63\xc7\x8f\x0b\x97\xc8\xe9\xae\x82\xae\x43\xd3";
        assert_eq!(text_of((true, coded)).unwrap(), b"https://www.example.com");
    }
}
