//! The state machine, and the reads.
//!
//! Where a request is wrong in two ways, the checks run in etcd's order, so that the client gets
//! the same error.

mod command;
mod compaction;
mod import;
mod large_deletion;
mod leases;
mod plan;
mod range;
mod writes;

use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use stratum_layers::jobs::Jobs;
use stratum_layers::liveness::Liveness;
use stratum_layers::time::Time;
use stratum_stack::{
    Database, DatasetId, Description, Fault, Layer, Priority, Sharding, Txn, Upcoming, View,
};
use stratum_types::wire;

pub(crate) use self::command::as_protobufs;
pub use self::command::{Command, Event, LeaseQuota, Proto, Reply};
pub use self::import::Record;
pub(crate) use self::large_deletion::may_be_stuck;
pub(crate) use self::plan::read_only;
pub(crate) use self::range::{KnownCount, Page, first_keys, is_page, next_page, range};
use crate::history::{Change, Lease, Revision, Stamp, Totals, Version, current_row};
use crate::pb::request_op::Request;
use crate::refusal::Checked;
use crate::{Refusal, pb};

#[derive(Clone, Copy, Debug, Default)]
pub struct Kv;

/// What the compacted revision replaced is left out. Only a later revision could free that, and a
/// store that is over its quota may get none.
fn bytes_held(view: &View) -> Result<u64, Fault> {
    let Totals { mut bytes, compacted, .. } = Totals::load(view)?;
    for change in Change::since(view, Stamp::first_of(compacted.max(0))) {
        let Change { stamp, key, before, .. } = change?;
        if stamp.revision > compacted {
            break;
        }
        bytes = bytes.saturating_sub(before.map_or(0, |it| key.len() + it.value_bytes) as u64);
    }
    Ok(bytes)
}

impl Database for Kv {
    const NAME: &'static str = "kv";
    const SHARDING: Sharding<Command> = Sharding::none_with_size(bytes_held);
    const NEEDS: &'static [&'static str] = &[Time::NAME, Jobs::NAME, Liveness::NAME];

    type Command = Command;
    type Reply = Reply;
    type Rejection = Refusal;
    type Event = Arc<Event>;

    /// Only a put's key, and those that a transaction compares, which are usually those that it writes.
    fn look_ahead(mut command: Upcoming<Self>) {
        let Some(Command::Write(Proto(op))) = command.decode() else { return };
        let mut will_get = |key: &[u8]| _ = command.will_get(&current_row(key));
        match op.request {
            Some(Request::Put(put)) => will_get(&put.key),
            Some(Request::Txn(txn)) => txn.compare.iter().for_each(|it| will_get(&it.key)),
            _ => {}
        }
    }

    fn describe(command: &Command) -> Description {
        let priority = match command {
            Command::Write(Proto(op)) if may_put(op) => Priority::Coordination,
            Command::Grant { .. } => Priority::Coordination,
            Command::Import(step) => step.priority(),
            _ => Priority::Cleanup,
        };
        Description { priority, ..Description::default() }
    }

    fn job_wants(step: &Command, _: &[u8], value: &[u8]) -> bool {
        let Command::RecordHidden { deleted_at } = step else { return true };
        !wire::decode::<Version>(value).is_ok_and(|it| it.modified.revision >= *deleted_at)
    }

    /// Clients fence with revisions, and a watch that had seen a lost one would skip new ones.
    fn on_loss(txn: &mut Txn, floor: u64, _: &[DatasetId]) -> Result<(), Fault> {
        Totals::load(txn).map(|totals| totals.leap_to(txn, floor.cast_signed()))
    }

    fn apply(
        &self,
        txn: &mut Txn,
        command: Command,
        events: &mut Vec<Arc<Event>>,
    ) -> Checked<Reply> {
        let before = Totals::load(txn)?;
        before.check_takes(&command)?;
        let next = Stamp::first_of(before.revision + 1);
        let mut edit = Edit { txn, events, totals: before, next };
        let mut response = None;
        match command {
            Command::Write(Proto(op)) => response = Some(edit.write(&op)?),
            Command::Grant { id, ttl_seconds, quota, owner } => {
                edit.grant(id, ttl_seconds, quota, owner)?
            }
            Command::Revoke(id) => edit.revoke(id)?,
            Command::Compact(revision) => edit.compact(revision)?,
            Command::Sweep => edit.sweep()?,
            Command::Detach { id, from } => edit.detach(id, from)?,
            Command::Record { from } => edit.record_deletions(from)?,
            Command::RecordHidden { .. } => edit.record_hidden()?,
            Command::Resume => edit.resume()?,
            Command::RevokeWithin { id, prefixes, spans } => {
                edit.revoke_within(id, &prefixes, &spans)?;
            }
            Command::Import(step) => stratum_import::apply(&mut edit, step)?,
        }
        if edit.totals != before {
            edit.totals.save(edit.txn);
        }
        let op = pb::ResponseOp { response };
        edit.txn.check_reply_size(op.encoded_len())?;
        Ok(Reply { revision: edit.totals.revision, op: op.encode_to_vec().into() })
    }
}

fn may_put(op: &pb::RequestOp) -> bool {
    match &op.request {
        Some(Request::Put(_)) => true,
        Some(Request::Txn(it)) => it.success.iter().chain(&it.failure).any(may_put),
        Some(Request::Range(_) | Request::Delete(_)) | None => false,
    }
}

/// One command under way.
struct Edit<'a> {
    txn: &'a mut Txn,
    events: &'a mut Vec<Arc<Event>>,
    totals: Totals,
    /// For the next change. All of one command's have the same revision.
    next: Stamp,
}

impl Edit<'_> {
    fn change(&mut self, key: Bytes, before: Option<Version>, after: Option<(Version, Bytes)>) {
        let (after, value) = after.unzip();
        let lease = |version: Option<Version>| version.map_or(0, |version| version.lease);
        Lease::move_key(self.txn, &key, lease(before), lease(after));
        let change = Change { stamp: self.next, key, before, after };
        change.record(self.txn, &mut self.totals, value.clone().unwrap_or_default());
        self.events.push(Arc::new(Event { change, value }));
        self.totals.revision = self.next.revision;
        self.next.index += 1;
    }
}

/// The frontend fills in the rest, on the outermost answer.
fn header(revision: Revision) -> Option<pb::Header> {
    Some(pb::Header { revision, ..Default::default() })
}
