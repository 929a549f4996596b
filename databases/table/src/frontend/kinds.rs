//! Tells a call's kind without decoding it.
//!
//! It expects fields in the order of their numbers, as protobuf libraries write them. A call that is
//! taken for another kind only waits among that kind's.

use stratum_serving::Kind;
use stratum_table_api::fields::{take, take_integer};

use super::plain_get::CALL_TAG;

const CALL_SCAN: u32 = 3;
pub(super) const CALL_WRITE: u32 = 4;
const CALL_CONDITIONAL_WRITE: u32 = 5;
const CALL_TRANSACT: u32 = 6;
pub(super) const WRITE_TABLE: u32 = 1;
pub(super) const WRITE_ID: u32 = 2;
pub(super) const WRITE_MUTATION: u32 = 3;
pub(super) const MUTATION_KEY: u32 = 1;
pub(super) const MUTATION_PUT: u32 = 3;
const MUTATION_DELETE: u32 = 5;

pub(super) fn kind_of(mut call: &[u8]) -> Kind {
    take_integer(CALL_TAG, &mut call);
    let conditional = take(CALL_CONDITIONAL_WRITE, &mut call);
    let Some(mut write) = conditional.or_else(|| take(CALL_WRITE, &mut call)) else {
        return match take(CALL_TRANSACT, &mut call) {
            Some(_) => Kind::Transaction,
            None => Kind::of_read(take(CALL_SCAN, &mut call).is_some()),
        };
    };
    take(WRITE_TABLE, &mut write);
    take(WRITE_ID, &mut write);
    let (Some(mut mutation), None) =
        (take(WRITE_MUTATION, &mut write), take(WRITE_MUTATION, &mut write))
    else {
        return Kind::Transaction;
    };
    take(MUTATION_KEY, &mut mutation);
    let blind = take(MUTATION_PUT, &mut mutation).or_else(|| take(MUTATION_DELETE, &mut mutation));
    if blind.is_some() && conditional.is_none() { Kind::Write } else { Kind::Update }
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use stratum_table_api::pb::mutation::Change;
    use stratum_table_api::pb::{self, call::Request};

    use super::*;

    #[test]
    fn it_tells_each_kind_as_prost_encodes_it() {
        let write = |rows, if_version| {
            let (key, change) = (Some(pb::Key::default()), Some(Change::Put(Default::default())));
            let mutations =
                vec![pb::Mutation { key, if_version, change, conditions: Vec::new() }; rows];
            let (table, id) = ("t".into(), Some(pb::WriteId::default()));
            Request::Write(pb::WriteRequest { table, id, mutations, fence: None })
        };
        let (get, scan) = (Request::Get(Default::default()), Request::Scan(Default::default()));
        let requests = [get, scan, write(1, None), write(1, Some(0)), write(2, None)];
        let calls = requests.map(|it| pb::Call { tag: 7, request: Some(it) }.encode_to_vec());
        assert_eq!(calls.map(|call| kind_of(&call)), Kind::ALL);
    }
}
