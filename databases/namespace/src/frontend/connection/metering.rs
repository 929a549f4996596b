//! Counting a connection's requests, and holding them to their quotas. That is done where the client
//! is connected, so a delegate leaves it to the gateway.

use std::collections::VecDeque;

use stratum_serving::{Call, Effect, Meter, Ticket};

use super::{Connection, Serve};
use crate::machine::Step;
use crate::model::Code;
use crate::protocol::{Query, Request};

/// Those of the unanswered requests that are sampled or under a quota, by the requests' numbers.
#[derive(Default)]
#[expect(clippy::box_collection, reason = "most connections have none")]
pub(super) struct Tickets(Option<Box<VecDeque<(u64, Ticket)>>>);

impl Tickets {
    fn take(&mut self, number: u64) -> Option<Ticket> {
        let tickets = self.0.as_mut()?;
        let (_, ticket) = tickets.remove(tickets.binary_search_by_key(&number, |it| it.0).ok()?)?;
        self.0.take_if(|it| it.is_empty());
        Some(ticket)
    }

    fn keep_if_needed(&mut self, number: u64, ticket: Ticket) {
        if ticket.counts_answer() {
            let tickets = self.0.get_or_insert_default();
            tickets.insert(tickets.partition_point(|it| it.0 < number), (number, ticket));
        }
    }
}

impl<B: Serve> Connection<'_, B> {
    /// For the request that was last received.
    pub(super) fn take_ticket(&mut self) {
        let ticket = self.own_meter().map_or(Ticket::NONE, Meter::ticket);
        self.tickets.keep_if_needed(self.received, ticket);
    }

    /// For the request that was last begun. It becomes a refusal if it is over a quota.
    pub(super) fn meter(&mut self, request: &mut Request, bytes: usize) {
        let mut ticket = self.tickets.take(self.begun).unwrap_or_default();
        let Some(meter) = self.own_meter() else { return };
        if let Request::Refused(_) | Request::Unknown = request {
            return;
        }
        match meter.check(&mut ticket, Call { bytes, ..call_of(request) }) {
            Ok(()) => self.tickets.keep_if_needed(self.begun, ticket),
            Err(_) => *request = Request::Refused(Code::QuotaExceeded),
        }
    }

    /// For the request that was last answered.
    pub(super) fn end_ticket(&mut self, answer_bytes: usize) {
        if let Some(mut ticket) = self.tickets.take(self.answered) {
            ticket.count_answer(answer_bytes);
            ticket.succeed().into_iter().for_each(|took| self.traffic.timed(took));
        }
    }

    fn own_meter(&self) -> Option<Meter<'_>> {
        let user = self.credentials.sasl.as_deref();
        let client = user.unwrap_or(self.client);
        self.mailbox.channel.is_none().then(|| self.frontend.served.meter_for(client))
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
