//! A row's columns, read and changed where they lie. To decode a row of many small columns would
//! take fifty times what its size suggests.

use std::iter::Peekable;

use prost::Message;
use prost::encoding::{WireType, decode_key, decode_varint};
use stratum_table_api::pb::{self, value::Kind};

const ROW_COLUMNS: u32 = 2;
const ENTRY_NAME: u32 = 1;
const ENTRY_VALUE: u32 = 2;

/// The bytes are not columns as a frontend encodes them.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Malformed;

/// One column of one row.
#[derive(Clone, Copy)]
pub(crate) struct Cell<'a> {
    pub name: &'a [u8],
    value: &'a [u8],
    /// The whole field of the `Row` message.
    encoded: &'a [u8],
}

impl Cell<'_> {
    pub fn kind(&self) -> Result<Option<Kind>, Malformed> {
        Ok(pb::Value::decode(self.value).map_err(|_| Malformed)?.kind)
    }
}

/// The cells of an encoded `Row`, in the order of their names. It ends after an error.
pub(crate) struct Cells<'a> {
    rest: &'a [u8],
    last_name: Option<&'a [u8]>,
}

impl<'a> Cells<'a> {
    pub fn of(row: &'a [u8]) -> Self {
        Self { rest: row, last_name: None }
    }

    /// The values of these columns, which must come in order. A malformed row has none from there.
    pub fn pick<'n>(
        self,
        names: impl Iterator<Item = &'n str>,
    ) -> impl Iterator<Item = Option<Kind>> {
        self.pick_encoded(names).map(|value| pb::Value::decode(value?).ok()?.kind)
    }

    /// The same, as `Value` messages.
    pub fn pick_encoded<'n>(
        self,
        names: impl Iterator<Item = &'n str>,
    ) -> impl Iterator<Item = Option<&'a [u8]>> {
        let mut cells = self.map_while(Result::ok).peekable();
        names.map(str::as_bytes).map(move |name| {
            while cells.next_if(|cell| cell.name < name).is_some() {}
            cells.next_if(|cell| cell.name == name).map(|cell| cell.value)
        })
    }

    /// Encodes these cells less those named in `remove`, and with those of `new` on top.
    pub fn update(self, new: Cells, remove: Cells) -> Result<Vec<u8>, Malformed> {
        let mut merged = Vec::with_capacity(self.rest.len() + new.rest.len());
        let mut new = new.peekable();
        let mut remove = remove.map_while(Result::ok).map(|cell| cell.name).peekable();
        for old in self {
            let old = old?;
            let is_replaced = copy_through(&mut new, old.name, &mut merged)?;
            while remove.next_if(|name| *name < old.name).is_some() {}
            if !is_replaced && remove.peek() != Some(&old.name) {
                merged.extend_from_slice(old.encoded);
            }
        }
        for cell in new {
            merged.extend_from_slice(cell?.encoded);
        }
        Ok(merged)
    }

    fn take_cell(&mut self) -> Result<Option<Cell<'a>>, Malformed> {
        while !self.rest.is_empty() {
            let before = self.rest;
            let (ROW_COLUMNS, mut entry) = take_field(&mut self.rest)? else { continue };
            let encoded = &before[..before.len() - self.rest.len()];
            let mut cell = Cell { name: &[], value: &[], encoded };
            while !entry.is_empty() {
                match take_field(&mut entry)? {
                    (ENTRY_NAME, name) => cell.name = name,
                    (ENTRY_VALUE, value) => cell.value = value,
                    _ => return Err(Malformed),
                }
            }
            let is_in_order = self.last_name.replace(cell.name) < Some(cell.name);
            return if is_in_order { Ok(Some(cell)) } else { Err(Malformed) };
        }
        Ok(None)
    }
}

impl<'a> Iterator for Cells<'a> {
    type Item = Result<Cell<'a>, Malformed>;

    fn next(&mut self) -> Option<Self::Item> {
        self.take_cell().inspect_err(|_| self.rest = &[]).transpose()
    }
}

/// Copies the cells up to `name` and including it. Says whether there was one of that name.
fn copy_through(
    cells: &mut Peekable<Cells>,
    name: &[u8],
    out: &mut Vec<u8>,
) -> Result<bool, Malformed> {
    let mut has_it = false;
    while let Some(cell) = cells.next_if(|cell| cell.map_or(true, |cell| cell.name <= name)) {
        out.extend_from_slice(cell?.encoded);
        has_it = cell?.name == name;
    }
    Ok(has_it)
}

/// A field's number and its bytes. An integer, such as the row's version, has none.
fn take_field<'a>(bytes: &mut &'a [u8]) -> Result<(u32, &'a [u8]), Malformed> {
    let (number, wire_type) = decode_key(bytes).map_err(|_| Malformed)?;
    let length = decode_varint(bytes).map_err(|_| Malformed)?;
    match wire_type {
        WireType::Varint if number != ROW_COLUMNS => Ok((number, &[])),
        WireType::LengthDelimited => {
            Ok((number, bytes.split_off(..length as usize).ok_or(Malformed)?))
        }
        _ => Err(Malformed),
    }
}
