//! What each request counts as, in `stratum top` and against quotas.

use std::time::Duration;

use prost::Message;
use stratum_serving::{Call, Effect, OverLimit, Served, Ticket, Tickets};
use stratum_stack::Failure;
use stratum_table_api::pb::call::Request;
use stratum_table_api::pb::mutation::Change;
use stratum_table_api::pb::{self, Key, Mutation};

use super::translate;
use crate::Table;

/// What the quotas make of a call.
pub(super) enum Admission {
    /// With the tickets of a transaction's parts.
    Granted(Tickets),
    /// It may be a retry of a write that took effect, which must get its first answer.
    OnlyIfRetry(Failure),
    Refused(pb::Failure),
}

impl Admission {
    pub fn of(checked: Result<Tickets, OverLimit>, has_id: bool) -> Self {
        match checked {
            Ok(tickets) => Self::Granted(tickets),
            Err(OverLimit { failure, retry_after: None }) if has_id => Self::OnlyIfRetry(failure),
            Err(over) => Self::Refused(refusal(over)),
        }
    }
}

/// How an exchange's calls belong together.
pub(super) enum Grouping {
    Separate,
    /// They are the gets of one request, which is let in or refused with the first.
    Together,
    LetIn,
    Refused(pb::Failure),
}

impl Grouping {
    /// For a request of so many `bytes`, whose table exists. A transaction takes the ticket.
    pub fn admit(
        &mut self,
        served: &Served<Table>,
        ticket: &mut Ticket,
        request: &Request,
        bytes: usize,
    ) -> Admission {
        if let Self::Refused(why) = self {
            return Admission::Refused(why.clone());
        }
        let admission = admit(served, ticket, request, bytes, matches!(self, Self::LetIn));
        match (&self, &admission) {
            (Self::Together, Admission::Refused(why)) => *self = Self::Refused(why.clone()),
            (Self::Together, _) => *self = Self::LetIn,
            _ => {}
        }
        admission
    }
}

fn admit(
    served: &Served<Table>,
    ticket: &mut Ticket,
    request: &Request,
    bytes: usize,
    is_follow_up: bool,
) -> Admission {
    let mut check = |call| {
        let call =
            Call { table: request.table(), key: request.partition(), bytes, is_follow_up, ..call };
        served.meter().check(ticket, call).map(|()| Tickets::default())
    };
    let (checked, has_id) = match request {
        Request::Get(get) => (check(call_of(&[], get.key.as_slice())), false),
        Request::Scan(_) | Request::LookUp(_) => (check(Effect::Read.on(b"")), false),
        Request::Write(write) | Request::ConditionalWrite(write) => {
            (check(call_of(&write.mutations, &[])), write.id.is_some())
        }
        Request::Transact(pb::TransactRequest { parts, id, .. }) => {
            let calls = parts.iter().map(|part| {
                let table = served.known(&part.table).map_or("", |_| &part.table);
                Call { table, bytes: part.encoded_len(), ..call_of(&part.mutations, &part.gets) }
            });
            let (first, calls) = (std::mem::take(ticket), Vec::from_iter(calls));
            (served.meter().check_parts(first, &calls), id.is_some())
        }
    };
    Admission::of(checked, has_id)
}

pub(super) fn refusal(OverLimit { failure, retry_after }: OverLimit) -> pb::Failure {
    let millis = |wait: Duration| wait.as_micros().div_ceil(1000) as u32;
    pb::Failure { retry_after_ms: retry_after.map_or(0, millis), ..translate(failure) }
}

/// Those of one partition.
fn call_of<'a>(mutations: &'a [Mutation], gets: &'a [Key]) -> Call<'a> {
    let mut changes = mutations.iter().filter_map(|it| it.change.as_ref());
    let effect = match changes.clone().any(|it| !matches!(it, Change::Delete(_))) {
        true => Effect::Write,
        false if gets.is_empty() && changes.next().is_some() => Effect::Delete,
        false => Effect::Read,
    };
    let first = mutations.first().map_or(gets.first(), |it| it.key.as_ref());
    let (key, row) = first.map_or((&[][..], &[][..]), |it| (&it.partition, &it.sort));
    Call { effect, key, row, more_rows: mutations.len().saturating_sub(1), ..Call::default() }
}
