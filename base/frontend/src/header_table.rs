//! Follows what a client adds to HPACK's table of headers.
//!
//! `h2` copies ordinary headers, but a pseudo-header such as `:path` keeps the whole buffer that it
//! came in, for as long as it is in the table.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

/// The entries of the static table that are pseudo-headers, and the first index after that table.
const STATIC_PSEUDO: RangeInclusive<usize> = 1..=14;
pub(crate) const FIRST_DYNAMIC: usize = 62;
/// The seven bits of a colon, in Huffman's code.
const CODED_COLON: u8 = 0b101_1100;
const LONGEST_CODE_BITS: usize = 30;
pub(crate) const TABLE_BYTES: usize = 4096;
const ENTRY_OVERHEAD: usize = 32;

/// A string, and whether it is in Huffman's code.
pub(crate) type Text<'a> = (bool, &'a [u8]);

pub(crate) enum Field<'a> {
    Indexed(usize),
    Literal { name: Name<'a>, value: Text<'a>, is_added: bool },
    Resize,
}

#[derive(Clone, Copy)]
pub(crate) enum Name<'a> {
    Indexed(usize),
    Literal(Text<'a>),
}

/// It decodes nothing, so it takes entries to be as small as they can be. It therefore has all that
/// the real table has, and perhaps some older ones.
#[derive(Default)]
pub(crate) struct HeaderTable {
    newest_first: VecDeque<Entry>,
    bytes: usize,
    pub pseudo_headers: usize,
}

struct Entry {
    bytes: usize,
    is_pseudo: bool,
}

impl HeaderTable {
    /// `h2` closes the connection for a block that makes no sense.
    pub fn follow(&mut self, mut block: &[u8]) {
        while self.follow_header(&mut block).is_some() {}
    }

    fn follow_header(&mut self, block: &mut &[u8]) -> Option<()> {
        let Field::Literal { name, value, is_added } = take_field(block)? else { return Some(()) };
        let is_pseudo = match name {
            Name::Literal(text) => begins_with_colon(text),
            Name::Indexed(index @ ..FIRST_DYNAMIC) => STATIC_PSEUDO.contains(&index),
            Name::Indexed(index) => self.newest_first.get(index - FIRST_DYNAMIC)?.is_pseudo,
        };
        if is_added {
            self.add(Entry { bytes: least_entry_bytes(value), is_pseudo });
        }
        Some(())
    }

    fn add(&mut self, entry: Entry) {
        self.bytes += entry.bytes;
        self.pseudo_headers += usize::from(entry.is_pseudo);
        self.newest_first.push_front(entry);
        while self.bytes > TABLE_BYTES
            && let Some(oldest) = self.newest_first.pop_back()
        {
            self.bytes -= oldest.bytes;
            self.pseudo_headers -= usize::from(oldest.is_pseudo);
        }
    }
}

pub(crate) fn take_field<'a>(block: &mut &'a [u8]) -> Option<Field<'a>> {
    let (index, is_added) = match block.first()? {
        0x80.. => return integer(block, 7).map(Field::Indexed),
        0x40.. => (integer(block, 6)?, true),
        0x20.. => return integer(block, 5).map(|_| Field::Resize),
        _ => (integer(block, 4)?, false),
    };
    let name = if index == 0 { Name::Literal(string(block)?) } else { Name::Indexed(index) };
    Some(Field::Literal { name, value: string(block)?, is_added })
}

pub(crate) fn least_entry_bytes((is_coded, value): Text) -> usize {
    ENTRY_OVERHEAD + if is_coded { value.len() * 8 / LONGEST_CODE_BITS } else { value.len() }
}

/// It begins in the lowest `bits` of the first byte.
fn integer(block: &mut &[u8], bits: u32) -> Option<usize> {
    let full = (1 << bits) - 1;
    let mut value = usize::from(*block.split_off_first()?) & full;
    if value < full {
        return Some(value);
    }
    for shift in [0, 7, 14, 21] {
        let byte = *block.split_off_first()?;
        value += usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

fn string<'a>(block: &mut &'a [u8]) -> Option<Text<'a>> {
    let (is_coded, length) = (*block.first()? >= 0x80, integer(block, 7)?);
    Some((is_coded, block.split_off(..length)?))
}

fn begins_with_colon((is_coded, name): Text) -> bool {
    let is_colon = |&first: &u8| if is_coded { first >> 1 == CODED_COLON } else { first == b':' };
    name.first().is_some_and(is_colon)
}
