//! Who calls what, and whether a quota forbids it. A call is metered once, where it came in.
//!
//! A frontend takes a [`Ticket`] from the client's [`Meter`] when a call arrives, has the meter check it
//! once it is decoded, and ends the ticket with the reply. `sampler` keeps a sample of the calls, and
//! `limits` holds this node's shares of the quotas.

mod limits;
mod sampler;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_host::Host;
use stratum_stack::{Database, Place, Priority};
use stratum_types::wire;

use self::limits::CurrentLimits;
pub use self::limits::{Allowance, CALL_UNIT_BYTES, Demand, Limiter, Limits, OverLimit, Rate};
use self::sampler::Sampler;
pub use self::sampler::{Outcome, SAMPLED_KEY_BYTES_MAX, Sample, Ticket};
use crate::Served;

/// What one client's call is for.
#[derive(Clone, Copy, Debug, Default)]
pub struct Call<'a> {
    pub effect: Effect,
    /// A dataset that exists. It is empty in a database that has none.
    pub table: &'a str,
    /// As grants name it. It is empty if the call has none.
    pub key: &'a [u8],
    /// The one row within that key, if it has several.
    pub row: &'a [u8],
    /// Of the request.
    pub bytes: usize,
    /// How many rows a write has besides the first.
    pub more_rows: usize,
    /// It is a later read of a request that has been let in, so it is paid for and never refused.
    /// Otherwise a request with more reads than a rate has at once would never get through.
    pub is_follow_up: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Effect {
    Read,
    /// It may take more space.
    Write,
    /// No quota refuses it.
    Delete,
    /// It concerns a session, a lease or a login, and no data. No quota refuses it.
    #[default]
    Upkeep,
}

impl Effect {
    pub fn of<D: Database>(command: &D::Command) -> Self {
        if D::describe(command).priority == Priority::Cleanup { Self::Delete } else { Self::Write }
    }

    pub fn on(self, key: &[u8]) -> Call<'_> {
        Call { effect: self, key, ..Call::default() }
    }
}

/// A table, or an instance of a database that has no tables.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Collection {
    /// As grants name it: `table`, `kv` or `kv/staging`.
    pub database: String,
    pub table: String,
}

/// What all databases of one node share. Clones share it.
#[derive(Clone, Default)]
pub struct Meters(Arc<NodeMeters>);

#[derive(Default)]
struct NodeMeters {
    /// Each database has its own, so that a busy one does not thin a quiet one's sample.
    samplers: Mutex<BTreeMap<&'static str, Arc<Sampler>>>,
    limits: CurrentLimits,
}

impl Meters {
    /// The samples of the calls that have ended since it was last called. Call it every second.
    pub fn take_samples(&self) -> Vec<Sample> {
        self.0.samplers.lock().values().flat_map(|sampler| sampler.take()).collect()
    }

    pub fn set_limits(&self, limits: Limits) {
        self.0.limits.set(limits);
    }

    pub(crate) fn of(&self, database: &'static str, host: &Host) -> DatabaseMeters {
        let mut samplers = self.0.samplers.lock();
        let sampler = samplers.entry(database).or_insert_with(|| Sampler::new(host.clone()));
        DatabaseMeters { sampler: sampler.clone(), node: self.clone() }
    }
}

pub(crate) struct DatabaseMeters {
    sampler: Arc<Sampler>,
    node: Meters,
}

/// The names under which the calls of one [`Served`] are counted.
#[derive(Clone, Default)]
pub(crate) struct Labels {
    /// A named instance, such as `kv/staging`.
    instance: Option<Arc<str>>,
    is_metered_by_frontend: bool,
}

impl<D: Database> Served<D> {
    /// The same, with its calls counted as those of a named instance, such as `kv/staging`.
    #[must_use]
    pub fn named(mut self, instance: Option<Arc<str>>) -> Self {
        self.labels.instance = instance;
        self
    }

    /// For a frontend that uses a [`Meter`] itself. Otherwise each `read`, `propose` and part of a
    /// transaction counts as one call, with no key.
    #[must_use]
    pub fn metered_by_frontend(mut self) -> Self {
        self.labels.is_metered_by_frontend = true;
        self
    }

    /// For the calls of the client that this [is for](Self::by).
    #[inline]
    pub fn meter(&self) -> Meter<'_> {
        self.meter_for(self.account.client_name())
    }

    /// For those of any client, such as a user who has logged in.
    #[inline]
    pub fn meter_for<'a>(&'a self, client: &'a str) -> Meter<'a> {
        let database = self.labels.instance.as_deref().unwrap_or(D::NAME);
        Meter { meters: &self.shared.meters, host: self.host(), database, client }
    }

    /// Unless its frontend has.
    pub(crate) fn meter_read(&self, place: Option<Place>) -> Result<Ticket, OverLimit> {
        let Some(mut ticket) = self.ticket_if_needed() else { return Ok(Ticket::NONE) };
        let call = Call { effect: Effect::Read, table: &self.table_at(place), ..Call::default() };
        self.meter().check(&mut ticket, call).map(|()| ticket)
    }

    /// For a write, or the parts of a transaction, unless its frontend has.
    pub(crate) fn meter_writes<'a>(
        &self,
        commands: impl IntoIterator<Item = &'a D::Command>,
    ) -> Result<Tickets, OverLimit> {
        let Some(ticket) = self.ticket_if_needed() else { return Ok(Tickets::default()) };
        let with_table = |it| (it, self.table_at(D::SHARDING.place_of(it)));
        let commands = Vec::from_iter(commands.into_iter().map(with_table));
        let calls = commands.iter().map(|&(command, ref table)| {
            let (effect, bytes) = (Effect::of::<D>(command), wire::size(command));
            Call { effect, table, bytes, ..Call::default() }
        });
        self.meter().check_parts(ticket, &Vec::from_iter(calls))
    }

    fn ticket_if_needed(&self) -> Option<Ticket> {
        let ticket = (!self.labels.is_metered_by_frontend).then(|| self.meter().ticket())?;
        (ticket.is_sampled() || self.meter().limits().is_some()).then_some(ticket)
    }

    fn table_at(&self, place: Option<Place>) -> String {
        place.and_then(|place| self.name_of(place.dataset)).unwrap_or_default()
    }
}

/// Meters one client's calls to one database or instance. A node's own calls have no client's name, and
/// are neither counted nor limited.
#[derive(Clone, Copy)]
pub struct Meter<'a> {
    meters: &'a DatabaseMeters,
    host: &'a Host,
    database: &'a str,
    client: &'a str,
}

impl<'a> Meter<'a> {
    /// For a call that has just arrived.
    #[inline]
    pub fn ticket(self) -> Ticket {
        let sampler = &self.meters.sampler;
        match sampler.draw() {
            Some(weight) if !self.client.is_empty() => {
                sampler.begin(weight, self.database, self.client)
            }
            _ => Ticket::NONE,
        }
    }

    /// For a call that is refused before it has a ticket.
    pub fn count_refusal(self) {
        drop(self.ticket());
    }

    /// Notes what a call is for. If a quota refuses it, the ticket has ended, as an error.
    #[inline]
    pub fn check(self, ticket: &mut Ticket, call: Call) -> Result<(), OverLimit> {
        ticket.describe(call);
        if let Some(limits) = self.limits() {
            let checked = limits.check(self.host.now(), self.client, self.database, call);
            ticket.payers = checked.inspect_err(|_| ticket.fail())?;
        }
        Ok(())
    }

    /// The same for calls that are let in together or not at all. The ticket is for the first.
    pub fn check_parts(self, first: Ticket, calls: &[Call]) -> Result<Tickets, OverLimit> {
        let others = std::iter::repeat_with(|| self.ticket());
        let mut tickets = Vec::from_iter([first].into_iter().chain(others).take(calls.len()));
        tickets.iter_mut().zip(calls).for_each(|(ticket, &call)| ticket.describe(call));
        if let Some(limits) = self.limits() {
            let payers = limits.check_parts(self.host.now(), self.client, self.database, calls)?;
            tickets.iter_mut().zip(payers).for_each(|(ticket, payers)| ticket.payers = payers);
        }
        Ok(Tickets(tickets))
    }

    #[inline]
    fn limits(self) -> Option<&'a CurrentLimits> {
        Some(&self.meters.node.0.limits).filter(|it| !it.are_none() && !self.client.is_empty())
    }
}

/// Those of a transaction's parts, in their order.
#[derive(Default)]
pub struct Tickets(Vec<Ticket>);

impl Tickets {
    /// As [`Ticket::count_answer`], with a size for each part.
    pub fn count_answers(&mut self, sizes: impl IntoIterator<Item = usize>) {
        self.0.iter_mut().zip(sizes).for_each(|(ticket, bytes)| ticket.count_answer(bytes));
    }

    /// Ends them as the call has ended, and passes the result on.
    pub fn end_with<T, E>(self, result: Result<T, E>) -> Result<T, E> {
        result.inspect(|_| self.0.into_iter().for_each(|mut ticket| _ = ticket.succeed()))
    }
}
