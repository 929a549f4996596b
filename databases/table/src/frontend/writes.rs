//! Writes, and their replies.

use stratum_access::Permit;
use stratum_layers::fencing::{Fence, ShardLocal};
use stratum_layers::sessions::{SessionId, WriteId};
use stratum_stack::{Answer, Attachments, Dataset, DatasetId, Feature};
use stratum_table_api::fields;
use stratum_table_api::pb::{self, Code};
use stratum_table_api::shallow::{Unmet, WriteResponse, reply::Response};

use super::outbox::Outbox;
use super::{Frontend, checks, claims, translate};
use crate::{Change, Columns, Command, Mutation, Rejection, Table, Written};

const REPLY_WRITE: u32 = 4;
const RESPONSE_APPLIED: u32 = 1;
const RESPONSE_VERSION: u32 = 2;
const RESPONSE_ROW: u32 = 3;

/// A plain write that is ready to be sent.
pub(super) struct Prepared {
    pub command: Command,
    pub attachments: Attachments,
    /// Its ID, if that must first be [claimed](claims).
    pub unclaimed: Option<WriteId>,
}

/// The request must have passed [`checks::request`].
pub(super) fn prepare(
    frontend: &Frontend,
    permit: &Permit,
    dataset: &Dataset,
    write: pb::WriteRequest,
) -> Result<Prepared, pb::Failure> {
    let (attachments, unclaimed) =
        attachments(frontend, permit, dataset, (&write.id, &write.fence))?;
    let command = unconditional(dataset.id, write.mutations)?;
    Ok(Prepared { command, attachments, unclaimed })
}

pub(super) fn unconditional(
    table: DatasetId,
    mutations: Vec<pb::Mutation>,
) -> Result<Command, pb::Failure> {
    let first_key = mutations.first().and_then(|first| first.key.as_ref());
    let partition = first_key.map(|key| key.partition.clone()).unwrap_or_default();
    let mutations = mutations.into_iter().map(mutation).collect::<Result<_, _>>()?;
    Ok(Command::Write { table, partition, mutations })
}

/// The same for a `ConditionalWrite`.
pub(super) fn prepare_conditional(
    frontend: &Frontend,
    permit: &Permit,
    dataset: &Dataset,
    write: pb::WriteRequest,
) -> Result<Prepared, pb::Failure> {
    if !frontend.served.common_format().has(Feature::ValueConditions) {
        let why =
            "conditions on values need format 8; upgrade every node, and finalize the upgrade";
        return Err(Code::Refused.because(why));
    }
    let (attachments, unclaimed) =
        attachments(frontend, permit, dataset, (&write.id, &write.fence))?;
    let command = conditional(dataset.id, write.mutations, Vec::new())?;
    Ok(Prepared { command, attachments, unclaimed })
}

pub(super) fn conditional(
    table: DatasetId,
    mut mutations: Vec<pb::Mutation>,
    gets: Vec<pb::Key>,
) -> Result<Command, pb::Failure> {
    let first_key = mutations.first().map_or(gets.first(), |first| first.key.as_ref());
    let partition = first_key.map(|key| key.partition.clone()).unwrap_or_default();
    let conditions = mutations.iter_mut().map(|it| it.conditions.drain(..).collect()).collect();
    let mutations = mutations.into_iter().map(mutation).collect::<Result<_, _>>()?;
    let gets = gets.into_iter().map(|key| key.sort).collect();
    Ok(Command::WriteIf { table, partition, mutations, conditions, gets })
}

/// Also gives the ID, if it must first be claimed.
pub(super) fn attachments(
    frontend: &Frontend,
    permit: &Permit,
    dataset: &Dataset,
    (id, lock): (&Option<pb::WriteId>, &Option<pb::Fence>),
) -> Result<(Attachments, Option<WriteId>), pb::Failure> {
    let (mut attachments, mut unclaimed) = (Attachments::default(), None);
    if let Some(id) = id {
        let parsed = write_id(frontend, permit, dataset, id)?;
        attachments.attach(parsed);
        unclaimed = claims::is_needed(&frontend.served, id, &parsed.session).then_some(parsed);
    }
    if let Some(lock) = lock {
        match lock.is_shard_local {
            true => attachments.attach(ShardLocal(fence(dataset.id, lock))),
            false => attachments.attach(fence(dataset.id, lock)),
        }
    }
    Ok((attachments, unclaimed))
}

pub(super) fn write_id(
    frontend: &Frontend,
    permit: &Permit,
    table: &Dataset,
    id: &pb::WriteId,
) -> Result<WriteId, pb::Failure> {
    let sender = permit.account().client_name();
    let session = SessionId::parse(&id.session, &frontend.secret, sender).map_err(translate)?;
    session.check_bound_if(permit.has_certificate()).map_err(translate)?;
    session.check_fit_for(table).map_err(translate)?;
    Ok(WriteId { session, request: id.request, settled_below: id.settled_below })
}

/// Each table has locks of its own, so that who may write one table cannot shut another's.
pub(super) fn fence(table: DatasetId, fence: &pb::Fence) -> Fence {
    Fence::within(table, fence.lock.as_bytes(), fence.token)
}

fn mutation(
    pb::Mutation { key, if_version, change, conditions: _ }: pb::Mutation,
) -> Result<Mutation, pb::Failure> {
    let change = match change {
        Some(pb::mutation::Change::Put(put)) => {
            let columns = Columns::encode(put.columns);
            checks::row_size(columns.bytes())?;
            Some(match (put.expires_at_ms, put.ttl_ms) {
                (0, 0) => Change::Put(columns),
                (0, ttl_ms) => Change::PutFor { columns, ttl_ms },
                (expires_at_ms, ttl_ms) => Change::PutUntil { columns, expires_at_ms, ttl_ms },
            })
        }
        Some(pb::mutation::Change::Update(pb::mutation::Update { columns, remove, ttl_ms })) => {
            let (columns, remove) = (Columns::encode(columns), remove.into_iter().collect());
            Some(Change::Update { columns, remove, ttl_ms })
        }
        Some(pb::mutation::Change::Add(add)) => {
            Some(Change::Add { column: add.column, amount: add.amount })
        }
        Some(pb::mutation::Change::Delete(_)) => Some(Change::Delete),
        None => None,
    };
    Ok(Mutation { sort: key.unwrap_or_default().sort, if_version, change })
}

pub(super) fn reply(tag: u64, answer: Answer<Table>, outbox: &mut Outbox) {
    match answer {
        Ok(written) => reply_written(tag, &written, outbox),
        Err(Rejection::VersionDiffers) => {
            outbox.reply(tag, &Response::Write(WriteResponse::default()));
        }
        // Whoever may write a row may read it.
        Err(Rejection::Unmet { mutation, row }) => {
            let unmet = Some(Unmet { mutation: mutation as u32, row });
            outbox.reply(tag, &Response::Write(WriteResponse { unmet, ..Default::default() }));
        }
        Err(rejection @ Rejection::NoRoomInFeed) => {
            outbox.refuse(tag, Code::Refused.because(rejection.to_string()));
        }
        Err(rejection) => outbox.refuse(tag, Code::Invalid.because(rejection.to_string())),
    }
}

fn reply_written(tag: u64, Written { version, rows, .. }: &Written, outbox: &mut Outbox) {
    let length = fields::integer_size(true.into())
        + fields::integer_size(*version)
        + rows.iter().map(|row| fields::size(row.len())).sum::<usize>();
    let out = outbox.begin(tag, fields::size(length));
    fields::begin(REPLY_WRITE, length, out);
    fields::put_integer(RESPONSE_APPLIED, true.into(), out);
    fields::put_integer(RESPONSE_VERSION, *version, out);
    rows.iter().for_each(|row| fields::put(RESPONSE_ROW, row, out));
}
