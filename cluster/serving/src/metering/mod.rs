//! Who calls what, and whether a quota forbids it. A call is metered once, where it came in.
//!
//! A frontend takes a [`Ticket`] when a call arrives, gives it to [`Served::meter`] once the call
//! is decoded, and ends it with the reply. `sampler` keeps a sample of the calls, and `limits`
//! holds this node's shares of the quotas.

mod limits;
mod sampler;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_host::Host;
use stratum_stack::{ClientId, Database, Failure, Place, Priority};

use self::limits::CurrentLimits;
pub use self::limits::{Allowance, CALL_UNIT_BYTES, Demand, Limiter, Limits, Rate};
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

    pub(crate) fn of(&self, database: &'static str, host: &Host) -> Meter {
        let mut samplers = self.0.samplers.lock();
        let sampler = samplers.entry(database).or_insert_with(|| Sampler::new(host.clone()));
        Meter { sampler: sampler.clone(), node: self.clone() }
    }
}

/// One database's.
pub(crate) struct Meter {
    sampler: Arc<Sampler>,
    node: Meters,
}

/// The names under which the calls of one [`Served`] are counted.
#[derive(Clone, Default)]
pub(crate) struct Labels {
    /// A named instance, such as `kv/staging`.
    instance: Option<Arc<str>>,
    /// Stands in for the name of the connection's client.
    user: Option<Arc<str>>,
    is_metered_by_frontend: bool,
}

impl<D: Database> Served<D> {
    /// The same, with its calls counted as those of a named instance, such as `kv/staging`.
    #[must_use]
    pub fn named(mut self, instance: Option<Arc<str>>) -> Self {
        self.labels.instance = instance;
        self
    }

    /// The same, with its calls counted as those of a user who has logged in.
    #[must_use]
    pub fn for_user(mut self, user: &str) -> Self {
        self.labels.user = Some(user.into());
        self
    }

    /// For a frontend that calls [`meter`](Self::meter) itself. Otherwise each `read` and `propose`
    /// counts as one call, with no key.
    #[must_use]
    pub fn metered_by_frontend(mut self) -> Self {
        self.labels.is_metered_by_frontend = true;
        self
    }

    /// For a call that has just arrived. A node's own calls are not counted.
    #[inline]
    pub fn ticket(&self) -> Ticket {
        let sampler = &self.shared.meter.sampler;
        match sampler.draw() {
            Some(weight) if self.client != ClientId::default() => {
                sampler.begin(weight, self.database_name(), self.client_name())
            }
            _ => Ticket::NONE,
        }
    }

    /// For a call that is refused before it has a ticket.
    pub fn count_refusal(&self) {
        drop(self.ticket());
    }

    /// Notes what a call is for. It fails as `Overloaded` if the call is over a quota of rate, or must
    /// wait for a count, and as `OverQuota` if it is over one of space. The ticket has then ended, as an error.
    #[inline]
    pub fn meter(&self, ticket: &mut Ticket, call: Call) -> Result<(), Failure> {
        ticket.describe(call);
        let limits = &self.shared.meter.node.0.limits;
        if limits.are_none() || self.client == ClientId::default() {
            return Ok(());
        }
        let checked = limits.check(self.host(), self.client_name(), self.database_name(), call);
        ticket.payers = checked.inspect_err(|_| ticket.fail())?;
        Ok(())
    }

    /// Meters a read or a write, unless its frontend has.
    pub(crate) fn meter_at(
        &self,
        place: Option<Place>,
        effect: Effect,
        bytes: impl FnOnce() -> usize,
    ) -> Result<Ticket, Failure> {
        if self.labels.is_metered_by_frontend {
            return Ok(Ticket::NONE);
        }
        let mut ticket = self.ticket();
        if !ticket.is_sampled() && self.shared.meter.node.0.limits.are_none() {
            return Ok(ticket);
        }
        let table = place.and_then(|place| self.name_of(place.dataset)).unwrap_or_default();
        self.meter(&mut ticket, Call { effect, table: &table, bytes: bytes(), ..Call::default() })
            .map(|()| ticket)
    }

    fn database_name(&self) -> &str {
        self.labels.instance.as_deref().unwrap_or(D::NAME)
    }

    fn client_name(&self) -> &str {
        self.labels.user.as_deref().unwrap_or_else(|| self.account.client_name())
    }
}
