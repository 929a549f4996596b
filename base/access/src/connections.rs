//! How many connections each client has at one port, and the memory that they take at all ports.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::{Drain, Gauge, Host, Instant};
use stratum_types::Principal;

use crate::{Account, Budget, Charge, MemoryLimits, Shutdown};

/// All of Kestrel's 60,000 services may share one certificate, and call one node.
pub const ONE_CLIENT_CONNECTIONS: usize = 100_000;
/// Enough to ask for health, which is about all that such a client may do.
const WITHOUT_GRANTS_MAX: usize = 64;
/// One client is then refused at 3 GiB, beyond Kestrel's 60,000 services, and can have 4 at most.
pub const CONNECTIONS_BYTES: usize = 5 << 30;
/// What a connection with TLS and two open calls takes, before its buffers and tables have grown.
const CONNECTION_BYTES: usize = 48 << 10;
/// So that those who have filled the memory for connections cannot keep others out.
const SHORT_OF_MEMORY_MAX: usize = 64;
const WARNING_PAUSE: Duration = Duration::from_secs(10);

/// What holds a client to so many connections.
#[derive(Clone, Copy)]
pub(crate) enum Quota {
    Setting(usize),
    WithoutGrants,
    ShortOfFiles(usize),
    ShortOfMemory,
    /// The port has a limit for all clients together.
    ShareOfPort(usize),
}

#[derive(Default)]
pub(crate) struct Connections {
    by_client: Mutex<BTreeMap<String, usize>>,
    quiet_until: Mutex<Instant>,
    pub gauge: OnceLock<Gauge>,
}

/// The budget for what connections keep for as long as they are open. It is apart from that for
/// requests, since one certificate may stand for very many idle services. Clones share it.
#[derive(Clone)]
pub struct ConnectionMemory {
    budget: Budget,
    node_bytes: usize,
}

impl ConnectionMemory {
    /// A client that overflows its four fifths then loses its own connections, and not others'.
    pub fn new(node_bytes: usize) -> Self {
        let limits = MemoryLimits { node_bytes, client_bytes: node_bytes / 5 * 4 };
        Self { budget: Budget::new(limits), node_bytes }
    }

    /// How many more fresh connections fit, even if all are one client's. It may open no more once it
    /// holds three quarters of its four fifths.
    pub fn connections_left(&self) -> usize {
        (self.node_bytes / 5 * 3).saturating_sub(self.budget.bytes()) / CONNECTION_BYTES
    }

    pub(crate) fn open_account(&self, client: &str) -> Account {
        self.budget.open_account(client)
    }
}

impl Default for ConnectionMemory {
    fn default() -> Self {
        Self::new(CONNECTIONS_BYTES)
    }
}

/// A connection counts until this is dropped.
pub(crate) struct Counted {
    connections: Arc<Connections>,
    pub fixed_cost: Charge,
    pub principal: Principal,
    pub drain: Drain,
    pub shutdown: Shutdown,
    /// A quota that the client had reached. The connection then counts against none, and must not last.
    pub beyond: Option<Quota>,
}

impl Quota {
    fn count(self) -> usize {
        match self {
            Self::Setting(count) | Self::ShortOfFiles(count) | Self::ShareOfPort(count) => count,
            Self::WithoutGrants => WITHOUT_GRANTS_MAX,
            Self::ShortOfMemory => SHORT_OF_MEMORY_MAX,
        }
    }

    fn advice(self) -> &'static str {
        match self {
            Self::Setting(_) => "raise `one_client_connections` under [tuning], if it needs more",
            Self::WithoutGrants => "it has no rights, which `stratum access grant` gives",
            Self::ShareOfPort(_) => {
                "the port is nearly full, so give it the other nodes' addresses"
            }
            Self::ShortOfMemory => {
                "raise `connections_memory_mib` under [tuning], if it needs more"
            }
            Self::ShortOfFiles(0) => "a node that relays had no room for it",
            Self::ShortOfFiles(_) => "this node is short of open files, so raise its limit on them",
        }
    }
}

impl Connections {
    /// Counts one more, unless the client has reached a quota.
    pub fn add(
        self: &Arc<Self>,
        principal: Principal,
        (drain, shutdown): (Drain, Shutdown),
        lasting: &Account,
        mut quotas: impl Iterator<Item = Quota>,
    ) -> Counted {
        let (client, mut by_client) = (lasting.client_name(), self.by_client.lock());
        let count = by_client.get(client).copied().unwrap_or(0);
        let beyond = quotas.find(|quota| count >= quota.count());
        if beyond.is_none() {
            by_client.insert(client.into(), count + 1);
            self.gauge.get().map(Gauge::inc);
        }
        drop(by_client);
        // Those that are turned away must not have others evicted. Their port bounds their number.
        let fixed_cost = lasting.hold(if beyond.is_none() { CONNECTION_BYTES } else { 0 });
        Counted { connections: self.clone(), fixed_cost, principal, drain, shutdown, beyond }
    }

    /// The caller has said nothing yet, so there is no protocol in which to tell it why.
    pub fn report_refusal(&self, host: &Host, client: &str, quota: Quota) {
        let help = "Connections closed at once, because their client had too many";
        host.metrics().counter("connections_refused", help).inc();
        let (now, mut quiet_until) = (host.now(), self.quiet_until.lock());
        if now >= *quiet_until {
            *quiet_until = now + WARNING_PAUSE;
            let (count, advice) = (quota.count(), quota.advice());
            tracing::warn!("refused {client} more than {count} connections to a port; {advice}");
        }
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        if self.beyond.is_some() {
            return;
        }
        self.connections.gauge.get().map(Gauge::dec);
        let client = self.fixed_cost.account().client_name();
        let mut by_client = self.connections.by_client.lock();
        match by_client.get_mut(client) {
            Some(count) if *count > 1 => *count -= 1,
            _ => _ = by_client.remove(client),
        }
    }
}
