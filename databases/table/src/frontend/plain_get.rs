//! A get as protobuf libraries encode it, read where it lies. Most calls are these.

use stratum_table_api::fields;

pub(super) const CALL_TAG: u32 = 1;
const CALL_GET: u32 = 2;
const GET_TABLE: u32 = 1;
const GET_KEY: u32 = 2;
pub(super) const KEY_PARTITION: u32 = 1;
pub(super) const KEY_SORT: u32 = 2;

pub(super) struct PlainGet<'a> {
    pub tag: u64,
    /// It may not be UTF-8.
    pub table: &'a [u8],
    pub partition: &'a [u8],
    pub sort: &'a [u8],
}

impl<'a> PlainGet<'a> {
    /// Gives `None` unless a `Call` has just a get's fields, in order and once each.
    pub fn parse(mut call: &'a [u8]) -> Option<Self> {
        let tag = fields::take_integer(CALL_TAG, &mut call).unwrap_or(0);
        let mut get = fields::take(CALL_GET, &mut call)?;
        let table = fields::take(GET_TABLE, &mut get)?;
        let mut key = fields::take(GET_KEY, &mut get)?;
        let partition = fields::take(KEY_PARTITION, &mut key)?;
        let sort = fields::take(KEY_SORT, &mut key).unwrap_or_default();
        let is_all = call.is_empty() && get.is_empty() && key.is_empty();
        is_all.then_some(Self { tag, table, partition, sort })
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use stratum_table_api::pb::{self, call::Request};

    use super::*;

    fn call(tag: u64, table: String, partition: &[u8], sort: &[u8]) -> pb::Call {
        let key =
            Some(pb::Key { partition: partition.to_vec().into(), sort: sort.to_vec().into() });
        pb::Call { tag, request: Some(Request::Get(pb::GetRequest { table, key })) }
    }

    #[test]
    fn whatever_it_reads_prost_reads_alike() {
        let sim = stratum_host::sim::Sim::new(0);
        for (tag, sort) in [(0, &b""[..]), (300, b"\x12\x01s"), (u64::MAX, &[2; 130])] {
            let sound = call(tag, "t".into(), b"\n\x01p", sort).encode_to_vec();
            assert_eq!(PlainGet::parse(&sound).unwrap().sort, sort);
            for _ in 0..100_000 {
                let mut garbled = sound.repeat(1 + sim.below(2) as usize);
                garbled.truncate(garbled.len() - sim.below(3) as usize);
                for _ in 0..sim.below(4) {
                    let (at, end) =
                        (sim.below(16) as usize % garbled.len(), 20 + sim.below(2) * 236);
                    garbled[at] = sim.below(end) as u8;
                }
                let Some(get) = PlainGet::parse(&garbled) else { continue };
                let read = String::from_utf8(get.table.into())
                    .map(|table| call(get.tag, table, get.partition, get.sort));
                assert_eq!(read.ok(), pb::Call::decode(&garbled[..]).ok(), "{garbled:?}");
            }
        }
    }
}
