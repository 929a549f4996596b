//! Registers as nodes. A receipt is a sequential node, made by the same multi as the write.

use stratum_namespace::model::Code;
use stratum_namespace::protocol::opcode::{CREATE, ERROR, MULTI};
use stratum_namespace::testing::calls::{self, *};
use stratum_namespace::testing::client::Answer;

use crate::stack::history::{Call, CallId, Event, Key, Seen, Write};

pub const RECEIPTS: &str = "/receipts";
/// It is never deleted, so an update of it is rejected only for want of disk space.
pub const ALWAYS_THERE: Key = 0;
pub const DELETE: Write = Write { deletes: true, ..Write::UPDATE };

const NO_NODE: i32 = Code::NoNode as i32;
const NODE_EXISTS: i32 = Code::NodeExists as i32;
const QUOTA_EXCEEDED: i32 = Code::QuotaExceeded as i32;

pub fn path(key: Key) -> String {
    format!("/{key}")
}

pub fn request(id: CallId, Call { key, write, .. }: Call) -> calls::Call {
    let (path, value) = (path(key), id.to_string());
    let change = match write {
        None => return get(&path),
        Some(Write { deletes: true, .. }) => delete(&path),
        Some(Write { needs: Some(Seen::Present), .. }) => set(&path, &value),
        Some(_) => call(CREATE, (&path, &value, open_acl(), PERSISTENT)),
    };
    multi(MULTI, [change, create(&format!("{RECEIPTS}/{id}-"), SEQUENTIAL)])
}

pub fn outcome(call: Call, answer: &Answer) -> Event {
    match (call.write, answer) {
        (None, Ok(body)) => Event::Saw(body.text().parse().map_or(Seen::Present, Seen::Value)),
        (None, Err(NO_NODE)) => Event::Saw(Seen::Absent),
        (Some(_), Ok(body)) => match body.parts[0] {
            (ERROR, NO_NODE, _) => Event::Saw(Seen::Absent),
            (ERROR, NODE_EXISTS, _) => Event::Saw(Seen::Present),
            (ERROR, ..) => Event::Refused,
            _ => Event::Applied(Vec::new()),
        },
        (_, Err(_)) => Event::Refused,
    }
}

pub fn found_no_room(answer: &Answer) -> bool {
    answer.as_ref().is_ok_and(|body| matches!(body.parts[..], [(ERROR, QUOTA_EXCEEDED, _), ..]))
}

/// The writes, in the order that these receipts were made.
pub fn order(receipts: Vec<String>) -> Vec<CallId> {
    let mut parts: Vec<_> = receipts.iter().filter_map(|name| name.split_once('-')).collect();
    parts.sort_by_key(|&(_, sequence)| sequence);
    parts.iter().map(|(id, _)| id.parse().expect("a receipt")).collect()
}
