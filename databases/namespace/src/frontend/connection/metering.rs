//! Counting a connection's requests, and holding them to their quotas.

use std::collections::VecDeque;

use stratum_serving::{Call, Effect, Ticket};

use super::Connection;
use crate::machine::Step;
use crate::model::Code;
use crate::protocol::{Query, Request};

/// Those of the unanswered requests that are sampled or under a quota, by the requests' numbers.
#[derive(Default)]
pub(super) struct Tickets(VecDeque<(u64, Ticket)>);

impl Connection<'_> {
    /// For the request that was last received.
    pub(super) fn take_ticket(&mut self) {
        let ticket = self.pinned.served().ticket();
        if ticket.is_sampled() {
            self.tickets.0.push_back((self.received, ticket));
        }
    }

    /// For the request that was last begun. It becomes a refusal if it is over a quota.
    pub(super) fn meter(&mut self, request: &mut Request, bytes: usize) {
        let (tickets, mut unsampled) = (&mut self.tickets.0, Ticket::NONE);
        let found = tickets.binary_search_by_key(&self.begun, |(number, _)| *number);
        let ticket = found.map_or(&mut unsampled, |index| &mut tickets[index].1);
        if let Request::Refused(_) | Request::Unknown = request {
            ticket.fail();
        } else if self.pinned.served().meter(ticket, Call { bytes, ..call_of(request) }).is_err() {
            *request = Request::Refused(Code::QuotaExceeded);
        }
        if let (Err(index), true) = (found, unsampled.counts_answer()) {
            tickets.insert(index, (self.begun, unsampled));
        }
    }

    /// For the request that was last answered.
    pub(super) fn end_ticket(&mut self, answer_bytes: usize) {
        let tickets = &mut self.tickets.0;
        if let Some((_, mut ticket)) = tickets.pop_front_if(|(it, _)| *it <= self.answered) {
            ticket.count_answer(answer_bytes);
            ticket.succeed().into_iter().for_each(|took| self.frontend.traffic.timed(took));
            if tickets.is_empty() {
                tickets.shrink_to_fit();
            }
        }
    }
}

fn call_of<'a>(request: &'a Request) -> Call<'a> {
    match request {
        Request::Read { query, .. } => Effect::Read.on(path_of(query).as_bytes()),
        Request::Write(steps, _) => {
            let first = |effect| steps.iter().map(step_call).find(|it| it.effect == effect);
            let call = [Effect::Write, Effect::Delete, Effect::Read]
                .into_iter()
                .find_map(first)
                .unwrap_or(Effect::Read.on(b""));
            Call { more_rows: steps.len().saturating_sub(1), ..call }
        }
        _ => Call::default(),
    }
}

fn step_call(step: &Step) -> Call<'_> {
    let (effect, path) = match step {
        Step::Create(create) => (Effect::Write, &create.path),
        Step::SetData { path, .. } | Step::SetAcl { path, .. } => (Effect::Write, path),
        Step::Delete { path, .. } => (Effect::Delete, path),
        Step::Check { path, .. } => (Effect::Read, path),
    };
    effect.on(path.as_bytes())
}

fn path_of<'a>(query: &'a Query) -> &'a str {
    match query {
        Query::Exists(path) | Query::Data(path) | Query::Children { path, .. } => path,
        Query::Acl(path) | Query::Descendants(path) | Query::Sync(path) => path,
        Query::Multi(parts) => parts.first().map_or("", path_of),
        Query::Ephemerals { .. } | Query::WhoAmI => "",
    }
}
