//! Makes `:authority` valid. etcd's clients may send nothing there, or a URL, or a list of nodes, all of
//! which `h2` refuses. Nothing here needs that header, so it is replaced by one letter.
//!
//! That would change what fits in HPACK's table. So `h2` is given every header as a literal, and the
//! client's table is kept here instead.

use std::collections::VecDeque;

use axum::http::uri::Authority;

use crate::header_table::{
    FIRST_DYNAMIC, Field, Name, TABLE_BYTES, Text, least_entry_bytes, take_field,
};

/// In HPACK's static table, where its value is empty.
const AUTHORITY: usize = 1;
const SUBSTITUTE: Text = (false, b"x");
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

/// For a connection's first block of headers.
pub(crate) fn has_odd_authority(mut block: &[u8]) -> bool {
    std::iter::from_fn(|| take_field(&mut block)).any(|field| match field {
        Field::Indexed(index) => index == AUTHORITY,
        Field::Literal { name, value, .. } => is_odd_authority(name, value),
        Field::Resize => false,
    })
}

fn is_odd_authority(name: Name, value: Text) -> bool {
    let is_authority = match name {
        Name::Indexed(index) => index == AUTHORITY,
        Name::Literal(text) => text_of(text).is_some_and(|it| it == b":authority"),
    };
    is_authority && text_of(value).is_none_or(|text| Authority::try_from(text).is_err())
}

/// The client's table, and perhaps some older entries, since it takes each to be as small as it can be.
#[derive(Default)]
pub(crate) struct Literals {
    newest_first: VecDeque<Entry>,
    bytes: usize,
}

struct Entry {
    /// Each as a literal that is not indexed has it.
    name: Vec<u8>,
    value: Vec<u8>,
    is_authority: bool,
    bytes: usize,
}

impl Literals {
    /// There is none if the block makes no sense, or would grow beyond `bytes_max`.
    pub fn rewrite(&mut self, mut block: &[u8], bytes_max: usize) -> Option<Vec<u8>> {
        let mut output = Vec::new();
        while !block.is_empty() && output.len() <= bytes_max {
            match take_field(&mut block)? {
                Field::Resize => {}
                Field::Indexed(AUTHORITY) => {
                    self.entry(Name::Indexed(AUTHORITY), (false, &[]))?.write(&mut output);
                }
                Field::Indexed(index @ ..FIRST_DYNAMIC) => put_integer(&mut output, 0x80, 7, index),
                Field::Indexed(index) => {
                    self.newest_first.get(index - FIRST_DYNAMIC)?.write(&mut output);
                }
                Field::Literal { name, value, is_added } => {
                    let entry = self.entry(name, value)?;
                    entry.write(&mut output);
                    if is_added {
                        self.add(entry);
                    }
                }
            }
        }
        (output.len() <= bytes_max).then_some(output)
    }

    fn entry(&self, name: Name, value: Text) -> Option<Entry> {
        let (mut coded, mut is_authority) = (Vec::new(), is_odd_authority(name, (false, &[])));
        match name {
            Name::Indexed(index @ ..FIRST_DYNAMIC) => put_integer(&mut coded, 0, 4, index),
            Name::Indexed(index) => {
                let known = self.newest_first.get(index - FIRST_DYNAMIC)?;
                (coded, is_authority) = (known.name.clone(), known.is_authority);
            }
            Name::Literal(text) => coded = [&[0][..], &encoded(text)].concat(),
        }
        let is_odd = is_authority && is_odd_authority(Name::Indexed(AUTHORITY), value);
        // A name counts too, or long ones would take memory without limit. Its code has 30 bits a letter at most.
        let bytes = least_entry_bytes(value) + coded.len().saturating_sub(5) / 4;
        let value = encoded(if is_odd { SUBSTITUTE } else { value });
        Some(Entry { name: coded, value, is_authority, bytes })
    }

    fn add(&mut self, entry: Entry) {
        self.bytes += entry.bytes;
        self.newest_first.push_front(entry);
        while self.bytes > TABLE_BYTES
            && let Some(oldest) = self.newest_first.pop_back()
        {
            self.bytes -= oldest.bytes;
        }
    }
}

impl Entry {
    fn write(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.name);
        output.extend_from_slice(&self.value);
    }
}

fn encoded((is_coded, bytes): Text) -> Vec<u8> {
    let mut output = Vec::new();
    put_integer(&mut output, u8::from(is_coded) << 7, 7, bytes.len());
    output.extend_from_slice(bytes);
    output
}

/// It begins in the lowest `bits` of a byte that has `flags`.
fn put_integer(output: &mut Vec<u8>, flags: u8, bits: u32, value: usize) {
    let full = (1 << bits) - 1;
    output.push(flags | value.min(full) as u8);
    let Some(mut rest) = value.checked_sub(full) else { return };
    while rest >= 0x80 {
        output.push(0x80 | rest as u8);
        rest >>= 7;
    }
    output.push(rest as u8);
}

/// There is none if it has a code beyond [`SYMBOLS`].
fn text_of((is_coded, bytes): Text) -> Option<Vec<u8>> {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_keep_their_indexes_and_a_short_block_cannot_grow_without_limit() {
        let mut literals = Literals::default();
        let first = [&b"\x81\x41\x00\x40\x01n\x7f\x81\x01"[..], &[b'v'; 256]].concat();
        let header = [&b"\x00\x01n\x7f\x81\x01"[..], &[b'v'; 256]].concat();
        let expected = [&b"\x01\x01x\x01\x01x"[..], &header].concat();
        assert_eq!(literals.rewrite(&first, 1000).unwrap(), expected);
        let expected = [&b"\x83\x01\x01x"[..], &header, b"\x01\x01x\x01\x01h"].concat();
        assert_eq!(
            literals.rewrite(b"\x83\xbf\xbe\x0f\x30\x00\x7f\x00\x01h", 1000).unwrap(),
            expected
        );
        assert_eq!(literals.rewrite(&[0xbf; 4], 1000), None);
        assert_eq!(literals.rewrite(&[0xc1], 1000), None);
    }

    #[test]
    fn an_example_of_rfc_7541_is_decoded() {
        let coded = b"\x9d\x29\xad\x17\x18\x63\xc7\x8f\x0b\x97\xc8\xe9\xae\x82\xae\x43\xd3";
        assert_eq!(text_of((true, coded)).unwrap(), b"https://www.example.com");
    }
}
