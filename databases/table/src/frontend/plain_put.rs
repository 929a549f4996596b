//! A put of one row as protobuf libraries encode it, read where it lies. Most writes are these.

use bytes::Bytes;
use smallvec::SmallVec;
use stratum_stack::DatasetId;
use stratum_table_api::fields;
use stratum_table_api::limits::{ROW_BYTES_MAX, WRITE_COLUMNS_MAX};
use stratum_table_api::pb::WriteId;

use super::checks;
use super::kinds::{CALL_WRITE, MUTATION_KEY, MUTATION_PUT, WRITE_ID, WRITE_MUTATION, WRITE_TABLE};
use super::plain_get::{CALL_TAG, KEY_PARTITION, KEY_SORT};
use crate::{Change, Columns, Command, Mutation};

const ID_SESSION: u32 = 1;
const ID_REQUEST: u32 = 2;
const ID_SETTLED_BELOW: u32 = 3;
const MUTATION_IF_VERSION: u32 = 2;
const PUT_COLUMN: u32 = 1;
const COLUMN_NAME: u32 = 1;
const COLUMN_VALUE: u32 = 2;
const VALUE_BLOB: u32 = 1;
const VALUE_TEXT: u32 = 2;
const VALUE_INTEGER: u32 = 3;
const VALUE_FLAG: u32 = 5;
/// The key of field 4, which has eight bytes.
const VALUE_REAL_KEY: u8 = 4 << 3 | 1;

/// A call of this size is within every limit of a write, and too small to be paced.
const BYTES_MAX: usize = checks::WRITE_FIELDS_MAX;
const _: () = assert!(BYTES_MAX <= ROW_BYTES_MAX && BYTES_MAX <= WRITE_COLUMNS_MAX);

/// Each column's name with its whole entry of the map, in the order of the names.
type Entries<'a> = SmallVec<[(&'a [u8], &'a [u8]); 8]>;

pub(super) struct PlainPut<'a> {
    pub tag: u64,
    /// It may not be UTF-8.
    pub table: &'a [u8],
    pub id: Option<WriteId>,
    pub partition: &'a [u8],
    pub sort: &'a [u8],
    if_version: Option<u64>,
    columns: Entries<'a>,
    message: &'a Bytes,
}

impl<'a> PlainPut<'a> {
    /// Gives `None` unless a `Call` has just such a put's fields, in order and once each, and passes
    /// the [checks](checks::request) of all but its table's name. It must be a part of `message`.
    pub fn parse(mut call: &'a [u8], message: &'a Bytes) -> Option<Self> {
        let is_small = call.len() <= BYTES_MAX;
        let tag = fields::take_integer(CALL_TAG, &mut call).unwrap_or(0);
        let mut write = fields::take(CALL_WRITE, &mut call).filter(|_| is_small)?;
        let table = fields::take(WRITE_TABLE, &mut write)?;
        let id = fields::take(WRITE_ID, &mut write);
        let mut mutation = fields::take(WRITE_MUTATION, &mut write)?;
        let mut key = fields::take(MUTATION_KEY, &mut mutation)?;
        let partition = fields::take(KEY_PARTITION, &mut key)?;
        let sort = fields::take(KEY_SORT, &mut key).unwrap_or_default();
        let if_version = fields::take_integer(MUTATION_IF_VERSION, &mut mutation);
        let put = fields::take(MUTATION_PUT, &mut mutation)?;
        [call, write, mutation, key].iter().all(|rest| rest.is_empty()).then_some(())?;
        checks::key_parts(partition, sort).ok()?;
        let columns = parse_columns(put)?;
        let id = match id {
            Some(id) => Some(parse_id(id, message)?),
            None => None,
        };
        Some(Self { tag, table, id, partition, sort, if_version, columns, message })
    }

    pub fn column_count(&self) -> usize {
        self.columns.len()
    }

    /// Byte for byte what the decoded call would give, since a retry is known by its digest.
    pub fn to_command(&self, table: DatasetId) -> Command {
        let change = Some(Change::Put(Columns::of_entries(self.columns.iter().map(|it| it.1))));
        let [partition, sort] = [self.partition, self.sort].map(|it| self.message.slice_ref(it));
        let mutations = vec![Mutation { sort, if_version: self.if_version, change }];
        Command::Write { table, partition, mutations }
    }
}

fn parse_id(mut id: &[u8], message: &Bytes) -> Option<WriteId> {
    let session = fields::take(ID_SESSION, &mut id)?;
    let request = fields::take_integer(ID_REQUEST, &mut id).filter(|&request| request > 0)?;
    let settled_below = fields::take_integer(ID_SETTLED_BELOW, &mut id).unwrap_or(0);
    let session = id.is_empty().then(|| message.slice_ref(session))?;
    Some(WriteId { session, request, settled_below, claim: false })
}

/// It takes only entries that would be encoded just so again.
fn parse_columns(mut put: &[u8]) -> Option<Entries<'_>> {
    let mut columns = Entries::new();
    while !put.is_empty() {
        let entry = fields::take(PUT_COLUMN, &mut put)?;
        let mut rest = entry;
        let name = fields::take(COLUMN_NAME, &mut rest).filter(|name| !name.is_empty())?;
        let value = fields::take(COLUMN_VALUE, &mut rest)?;
        let is_shortest = entry.len() == fields::size(name.len()) + fields::size(value.len())
            && shortest_size(value)? == value.len();
        (is_shortest && str::from_utf8(name).is_ok()).then(|| columns.push((name, entry)))?;
    }
    columns.sort_unstable_by_key(|&(name, _)| name);
    columns.is_sorted_by(|one, next| one.0 < next.0).then_some(columns)
}

/// That of a `Value` with only the first field of this one, if that is sound.
fn shortest_size(mut value: &[u8]) -> Option<usize> {
    if let Some(blob) = fields::take(VALUE_BLOB, &mut value) {
        Some(fields::size(blob.len()))
    } else if let Some(text) = fields::take(VALUE_TEXT, &mut value) {
        str::from_utf8(text).ok().map(|text| fields::size(text.len()))
    } else if let Some(integer) = fields::take_integer(VALUE_INTEGER, &mut value) {
        Some(fields::integer_size(integer))
    } else if let Some(flag) = fields::take_integer(VALUE_FLAG, &mut value) {
        (flag <= 1).then(|| fields::integer_size(flag))
    } else {
        value.starts_with(&[VALUE_REAL_KEY]).then_some(1 + size_of::<f64>())
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use stratum_table_api::pb::{self, call::Request, value::Kind};
    use stratum_types::wire;

    use super::*;
    use crate::frontend::writes;

    fn call(if_version: Option<u64>, id: Option<WriteId>, values: &[Kind]) -> Vec<u8> {
        let values = values.iter().map(|kind| pb::Value { kind: Some(kind.clone()) });
        let columns = ["\n", "\x12", "é", "\x01", "\x02"].map(String::from).into_iter().zip(values);
        let put = pb::mutation::Put { columns: columns.collect(), ..Default::default() };
        let key = Some(pb::Key { partition: "p".into(), sort: "s".into() });
        let change = Some(pb::mutation::Change::Put(put));
        let mutations = vec![pb::Mutation { key, if_version, change, conditions: Vec::new() }];
        let write = pb::WriteRequest { table: "t".into(), id, mutations, fence: None };
        pb::Call { tag: 300, request: Some(Request::Write(write)) }.encode_to_vec()
    }

    /// Says whether it was read in place.
    fn compare(call: Bytes) -> bool {
        let Some(put) = PlainPut::parse(&call, &call) else { return false };
        let Some(name) = str::from_utf8(put.table).ok().filter(|it| checks::table_name(it).is_ok())
        else {
            return false;
        };
        let pb::Call { tag, request } = pb::Call::decode(call.clone()).unwrap();
        assert_eq!(checks::request(request.as_ref().unwrap()), Ok(()), "{call:?}");
        let Some(Request::Write(write)) = request else { panic!("{call:?}") };
        assert_eq!((tag, &*write.table, &write.id, &write.fence), (put.tag, name, &put.id, &None));
        assert_eq!(checks::columns_named(&write.mutations), put.column_count());
        let decoded = writes::unconditional(DatasetId(1), write.mutations).unwrap();
        assert_eq!(wire::encode(&put.to_command(DatasetId(1))), wire::encode(&decoded), "{call:?}");
        true
    }

    #[test]
    fn whatever_it_reads_passes_the_checks_and_gives_the_bytes_that_decoding_would() {
        let sim = stratum_host::sim::Sim::new(0);
        let id = WriteId { session: "x".into(), request: 1, settled_below: 1, claim: false };
        let values = [
            Kind::Integer(-100),
            Kind::Flag(true),
            Kind::Text("é".into()),
            Kind::Real(0.0),
            Kind::Blob(vec![0; 130].into()),
        ];
        let sound = [
            call(None, None, &[]),
            call(Some(0), Some(id.clone()), &values[..2]),
            call(None, Some(id), &values),
        ];
        let mut read = 0;
        for sound in sound {
            assert!(compare(sound.clone().into()));
            for _ in 0..200_000 {
                let mut garbled = sound.clone();
                for _ in 0..=sim.below(3) {
                    let (at, end) = (sim.below(garbled.len() as u64), 36 + sim.below(2) * 220);
                    garbled[at as usize] = sim.below(end) as u8;
                }
                read += usize::from(compare(garbled.into()));
            }
        }
        assert!(read > 10_000, "{read}");
    }
}
