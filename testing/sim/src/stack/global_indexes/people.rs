//! The table's rows, and the calls on them.

use std::collections::BTreeMap;
use std::fmt;

use bytes::Bytes;
use stratum_layers::sessions::WriteId;
use stratum_table_api::pb::call::Request;
use stratum_table_api::pb::mutation::{Change, Delete, Put, Update};
use stratum_table_api::pb::{self, value::Kind};

use crate::stack::history::CallId;

pub const NAME: &str = "people";
pub const EMAIL: &str = "email";
pub const TEAM: &str = "team";
/// How many values each has.
pub const EMAILS: u64 = 16;
pub const TEAMS: u64 = 3;
/// The column with the number of the last write.
const WRITER: &str = "writer";

pub type Values = BTreeMap<&'static str, i64>;

/// A row, in a partition of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Person(pub u64);

impl fmt::Display for Person {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Debug)]
pub enum Edit {
    Put(Values),
    Update(Values),
    Delete,
}

impl Edit {
    pub fn made_to(&self, old: &Values) -> Values {
        match self {
            Self::Put(new) => new.clone(),
            Self::Update(new) => old.clone().into_iter().chain(new.clone()).collect(),
            Self::Delete => Values::new(),
        }
    }

    fn mutation(&self, person: Person, id: CallId) -> pb::Mutation {
        let signed =
            |values: &Values| messages(values.clone().into_iter().chain([(WRITER, id as i64)]));
        let change = match self {
            Self::Put(values) => Change::Put(Put { columns: signed(values), ..Put::default() }),
            Self::Update(values) => {
                Change::Update(Update { columns: signed(values), ..Update::default() })
            }
            Self::Delete => Change::Delete(Delete {}),
        };
        let key = pb::Key { partition: person.to_string().into(), sort: Bytes::new() };
        pb::Mutation { key: Some(key), change: Some(change), ..Default::default() }
    }
}

fn messages(values: impl IntoIterator<Item = (&'static str, i64)>) -> BTreeMap<String, pb::Value> {
    let message = |integer| pb::Value { kind: Some(Kind::Integer(integer)) };
    values.into_iter().map(|(name, value)| (name.into(), message(value))).collect()
}

pub fn names(columns: &[&str]) -> Vec<String> {
    columns.iter().copied().map(String::from).collect()
}

/// One edit is a plain write.
pub fn request(number: CallId, edits: &[(Person, Edit)], once: Option<WriteId>) -> Request {
    let id = once.map(|WriteId { session, request, settled_below }| pb::WriteId {
        session: session.to_bytes().into(),
        request,
        settled_below,
        claim: request % 2 == 0,
    });
    let mut mutations = edits.iter().map(|(person, edit)| vec![edit.mutation(*person, number)]);
    if edits.len() == 1 {
        let mutations = mutations.next().unwrap_or_default();
        return Request::Write(pb::WriteRequest { table: NAME.into(), id, mutations, fence: None });
    }
    let parts =
        mutations.map(|mutations| pb::Part { table: NAME.into(), mutations, gets: Vec::new() });
    Request::Transact(pb::TransactRequest { id, parts: parts.collect(), ..Default::default() })
}

pub fn look_up(wanted: &Values, page: Bytes, limit: u32) -> Request {
    Request::LookUp(pb::LookUpRequest {
        table: NAME.into(),
        values: messages(wanted.clone()),
        page,
        limit,
    })
}

/// With the number of the write that changed it last.
pub fn read(row: &pb::Row) -> (Person, Values, CallId) {
    let integer = |name| match row.columns.get(name)?.kind {
        Some(Kind::Integer(integer)) => Some(integer),
        _ => None,
    };
    let name = row.key.as_ref().and_then(|key| str::from_utf8(&key.partition).ok()?.parse().ok());
    let values = [EMAIL, TEAM].into_iter().filter_map(|name| Some((name, integer(name)?)));
    let writer = integer(WRITER).expect("every write signs its rows");
    (Person(name.expect("its partition is a number")), values.collect(), writer as CallId)
}

pub fn project(values: &Values, columns: &[&'static str]) -> Option<Values> {
    columns.iter().map(|&name| Some((name, *values.get(name)?))).collect()
}

pub fn has_all(values: &Values, wanted: &Values) -> bool {
    wanted.iter().all(|(name, value)| values.get(name) == Some(value))
}
