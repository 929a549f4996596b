//! A look-up of one short value as protobuf libraries encode it, read where it lies. Most look-ups are these.

use stratum_table_api::fields;

use super::plain_get::CALL_TAG;

const CALL_BYTES_MAX: usize = 1 << 10;
const CALL_LOOK_UP: u32 = 7;
const LOOK_UP_TABLE: u32 = 1;
const LOOK_UP_VALUES: u32 = 2;
const LOOK_UP_LIMIT: u32 = 4;
const ENTRY_NAME: u32 = 1;
const ENTRY_VALUE: u32 = 2;
const VALUE_BLOB: u32 = 1;
const VALUE_TEXT: u32 = 2;
const VALUE_INTEGER: u32 = 3;

pub(crate) struct PlainLookUp<'a> {
    pub tag: u64,
    /// These two may not be UTF-8.
    pub table: &'a [u8],
    pub column: &'a [u8],
    /// A `Value` message, byte for byte as an index has it.
    pub value: &'a [u8],
    pub limit: u32,
}

impl<'a> PlainLookUp<'a> {
    /// Gives `None` unless a `Call` has just these fields, in order and once each.
    pub fn parse(call: &'a [u8]) -> Option<Self> {
        let mut call = Some(call).filter(|it| it.len() <= CALL_BYTES_MAX)?;
        let tag = fields::take_integer(CALL_TAG, &mut call).unwrap_or(0);
        let mut look_up = fields::take(CALL_LOOK_UP, &mut call)?;
        let table = fields::take(LOOK_UP_TABLE, &mut look_up)?;
        let mut entry = fields::take(LOOK_UP_VALUES, &mut look_up)?;
        let limit = fields::take_integer(LOOK_UP_LIMIT, &mut look_up).unwrap_or(0);
        let column = fields::take(ENTRY_NAME, &mut entry)?;
        let value = fields::take(ENTRY_VALUE, &mut entry)?;
        let is_all = call.is_empty() && look_up.is_empty() && entry.is_empty();
        let parsed = Self { tag, table, column, value, limit: limit.try_into().ok()? };
        (is_all && shortest_size(value)? == value.len()).then_some(parsed)
    }
}

/// Of the first field of a `Value`. A real has several encodings that an index takes for one.
fn shortest_size(mut value: &[u8]) -> Option<usize> {
    if let Some(text) = fields::take(VALUE_TEXT, &mut value) {
        return str::from_utf8(text).ok().map(|text| fields::size(text.len()));
    }
    let blob = fields::take(VALUE_BLOB, &mut value).map(|blob| fields::size(blob.len()));
    blob.or_else(|| fields::take_integer(VALUE_INTEGER, &mut value).map(fields::integer_size))
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use stratum_table_api::pb::value::Kind;
    use stratum_table_api::pb::{self, call::Request};

    use super::*;

    #[test]
    fn whatever_it_reads_prost_reads_alike() {
        let sim = stratum_host::sim::Sim::new(0);
        for kind in [Kind::Text("\u{12}\u{1}é".into()), Kind::Blob("".into()), Kind::Integer(-300)]
        {
            let values = [("c".into(), pb::Value { kind: Some(kind) })].into();
            let look_up =
                pb::LookUpRequest { table: "t".into(), values, limit: 1, page: "".into() };
            let sound =
                pb::Call { tag: 3, request: Some(Request::LookUp(look_up)) }.encode_to_vec();
            assert_eq!(PlainLookUp::parse(&sound).unwrap().column, b"c");
            for _ in 0..100_000 {
                let mut garbled = sound.repeat(1 + sim.below(2) as usize);
                for _ in 0..sim.below(4) {
                    let (at, end) = (sim.below(garbled.len() as u64), 32 + sim.below(2) * 224);
                    garbled[at as usize] = sim.below(end) as u8;
                }
                let Some(read) = PlainLookUp::parse(&garbled) else { continue };
                if !read.table.is_ascii() || !read.column.is_ascii() {
                    continue;
                }
                let call = pb::Call::decode(&garbled[..]).unwrap();
                let Some(Request::LookUp(it)) = call.request else { panic!("{garbled:?}") };
                let values =
                    it.values.iter().map(|(name, it)| (name.as_bytes(), it.encode_to_vec()));
                assert_eq!(Vec::from_iter(values), [(read.column, read.value.to_vec())]);
                assert_eq!((call.tag, it.table.as_bytes()), (read.tag, read.table));
                assert!(it.limit == read.limit && it.page.is_empty(), "{garbled:?}");
            }
        }
    }
}
