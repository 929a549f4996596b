//! How many connections each client has at one port.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::{Host, Instant};

/// All of Kestrel's 60,000 services may share one certificate, and call one node.
pub const ONE_CLIENT_CONNECTIONS: usize = 100_000;
/// Enough to ask for health, which is about all that such a client may do.
const WITHOUT_GRANTS_MAX: usize = 64;
const WARNING_PAUSE: Duration = Duration::from_secs(10);

/// What holds a client to so many connections.
#[derive(Clone, Copy)]
pub(crate) enum Quota {
    Setting(usize),
    WithoutGrants,
    ShortOfFiles(usize),
    /// The port has a limit for all clients together.
    ShareOfPort(usize),
}

#[derive(Default)]
pub(crate) struct Connections {
    by_client: Mutex<BTreeMap<String, usize>>,
    quiet_until: Mutex<Instant>,
}

/// A connection counts until this is dropped.
pub(crate) struct Counted(Arc<Connections>, String);

impl Quota {
    fn count(self) -> usize {
        match self {
            Self::Setting(count) | Self::ShortOfFiles(count) | Self::ShareOfPort(count) => count,
            Self::WithoutGrants => WITHOUT_GRANTS_MAX,
        }
    }

    fn advice(self) -> &'static str {
        match self {
            Self::Setting(_) => "raise `one_client_connections` under [tuning], if it needs more",
            Self::WithoutGrants => "it has no rights, which `stratum access grant` gives",
            Self::ShareOfPort(_) => {
                "the port is nearly full, so give it the other nodes' addresses"
            }
            Self::ShortOfFiles(_) => "this node is short of open files, so raise its limit on them",
        }
    }
}

impl Connections {
    /// Counts one more, or else gives a quota that the client has reached.
    pub fn add(
        self: &Arc<Self>,
        client: &str,
        mut quotas: impl Iterator<Item = Quota>,
    ) -> Result<Counted, Quota> {
        let mut by_client = self.by_client.lock();
        let count = by_client.get(client).copied().unwrap_or(0);
        if let Some(reached) = quotas.find(|quota| count >= quota.count()) {
            return Err(reached);
        }
        by_client.insert(client.into(), count + 1);
        Ok(Counted(self.clone(), client.into()))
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
        let Self(connections, client) = self;
        let mut by_client = connections.by_client.lock();
        match by_client.get_mut(client) {
            Some(count) if *count > 1 => *count -= 1,
            _ => _ = by_client.remove(client),
        }
    }
}
