//! A port whose connections come with permits.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use stratum_host::{Connection, Gauge, Host, Listener, assert_not_control};
use stratum_types::Principal;

use crate::connections::{Connections, Quota};
use crate::{
    Budget, ConnectionMemory, Gate, Needs, ONE_CLIENT_CONNECTIONS, Permit, Resource, Right,
    Shutdown,
};

/// A node that has just started, and cannot reach the MetaStore, sends clients elsewhere after
/// this.
const GRANTS_WAIT: Duration = Duration::from_secs(2);

/// Await it in the connection's own task, for the caller may take its time.
pub type Admission = BoxFuture<'static, io::Result<(Box<dyn Connection>, Permit)>>;

/// For a port that speaks HTTP or gRPC, `needs` lists the paths that are not for administrators.
pub struct Entrance {
    listener: Box<dyn Listener>,
    gate: Option<(Host, Gate)>,
    connections: Arc<Connections>,
    /// The most that a client may have here. The cluster's administrators have no quota.
    pub one_client_connections: usize,
    /// The most for all clients, if whoever serves the port has a limit. No client gets the last 64th.
    pub capacity: Option<usize>,
    /// How many callers beyond a quota its server hears at once. If any, they get [surplus](Permit::is_surplus) permits.
    pub surplus_max: usize,
    pub needs: Needs,
    pub has_tls: bool,
    /// Its callers pass another entrance after this one. So it need not wait until the grants are known.
    pub is_relay: bool,
    /// For a named instance, such as `kv/staging`. Only the grants on that give rights to its database.
    pub instance: Option<Arc<str>>,
    pub budget: Budget,
    pub connection_memory: ConnectionMemory,
    /// Its connections drain when this closes.
    pub shutdown: Shutdown,
    /// Gets each connection before the port's server does, and may serve it instead.
    pub detour: Option<Box<dyn Fn(Admission) -> Admission + Send + Sync>>,
}

impl Entrance {
    pub fn new(host: Host, listener: Box<dyn Listener>, gate: Gate) -> Self {
        let (budget, connection_memory) = (gate.budget(), gate.connection_memory());
        let shutdown = gate.shutdown().clone();
        Self { budget, connection_memory, shutdown, gate: Some((host, gate)), ..listener.into() }
    }

    pub fn gate(&self) -> Option<&Gate> {
        self.gate.as_ref().map(|(_, gate)| gate)
    }

    /// Has `gauge` count its open connections. Call it once, before the first is accepted.
    pub fn count_connections_in(&self, gauge: Gauge) {
        self.connections.gauge.get_or_init(|| gauge);
    }

    /// For a port that takes `capacity` connections, and hears a few more before it turns them away.
    pub fn admit_surplus(&mut self, capacity: usize) {
        self.surplus_max = capacity.div_ceil(128);
    }

    /// How many connections one client may have here, if the port takes `capacity` in all.
    pub fn quota_of_one_client(&self, capacity: usize) -> usize {
        share_of(capacity).min(self.one_client_connections)
    }

    /// The next caller, and the address that it came from.
    pub async fn accept(&mut self) -> io::Result<(Admission, String)> {
        assert_not_control("accept a client");
        let (handshake, from) = self.listener.accept().await?;
        let (gate, budget) = (self.gate.clone(), self.budget.clone());
        let (memory, instance) = (self.connection_memory.clone(), self.instance.clone());
        let (connections, ration) = (self.connections.clone(), self.listener.ration());
        let is_relay = self.is_relay;
        let setting = Quota::Setting(self.one_client_connections);
        let share = self.capacity.map(|all| Quota::ShareOfPort(share_of(all)));
        let (admits_surplus, shutdown) = (self.surplus_max > 0, self.shutdown.clone());
        let drain = self.listener.drain().or(shutdown.drain().clone());
        let machine = from.rsplit_once(':').map_or(&*from, |(machine, _port)| machine).to_owned();
        let admission = async move {
            let (stream, principal) = handshake.await?;
            let mut knows_grants = true;
            let permit = match &gate {
                _ if principal == Principal::Anyone => Some(Permit::UNLIMITED),
                Some((_, gate)) if is_relay => {
                    gate.permit(&principal).now_or_never().or_else(|| {
                        knows_grants = false;
                        gate.permit(&Principal::Unauthenticated).now_or_never()
                    })
                }
                Some((host, gate)) => host.timeout(GRANTS_WAIT, gate.permit(&principal)).await.ok(),
                None => None,
            };
            let permit = permit.ok_or(ErrorKind::PermissionDenied)?.within(instance);
            // Without TLS everyone has every right, and so nobody is known for an administrator.
            let is_administrator =
                principal != Principal::Anyone && permit.allows(Right::Admin, Resource::CLUSTER);
            let account = match &principal {
                Principal::Anyone | Principal::Unauthenticated => {
                    budget.open_anonymous_account(&machine)
                }
                Principal::Client(name) => budget.open_account(name),
                node => budget.open_account(&node.to_string()),
            };
            let without_grants =
                (knows_grants && !permit.has_grants()).then_some(Quota::WithoutGrants);
            let lasting = memory.open_account(account.client_name());
            if principal == Principal::Unauthenticated {
                account.set_stranger(true);
                lasting.set_stranger(true);
            }
            let (files, memory) = (
                ration.map(Quota::ShortOfFiles),
                lasting.is_short().then_some(Quota::ShortOfMemory),
            );
            let quotas = [Some(setting), share, without_grants, files, memory];
            let quotas = quotas.into_iter().flatten().filter(|_| !is_administrator);
            let counted = connections.add(principal, (drain, shutdown), &lasting, quotas);
            if let (Some(quota), Some((host, _))) = (counted.beyond, &gate) {
                connections.report_refusal(host, account.client_name(), quota);
            }
            if counted.beyond.is_some() && !admits_surplus {
                return Err(ErrorKind::QuotaExceeded.into());
            }
            Ok((stream, permit.counted_by(counted).charging(account)))
        };
        let admission: Admission = Box::pin(admission);
        Ok((if let Some(detour) = &self.detour { detour(admission) } else { admission }, from))
    }
}

fn share_of(capacity: usize) -> usize {
    capacity - capacity / 64
}

/// For a port without TLS, as in tests. It has no gate, so it turns away whoever has a name.
impl From<Box<dyn Listener>> for Entrance {
    fn from(listener: Box<dyn Listener>) -> Self {
        Self {
            listener,
            gate: None,
            connections: Arc::default(),
            one_client_connections: ONE_CLIENT_CONNECTIONS,
            capacity: None,
            surplus_max: 0,
            needs: |_| None,
            has_tls: false,
            is_relay: false,
            instance: None,
            budget: Budget::default(),
            connection_memory: ConnectionMemory::default(),
            shutdown: Shutdown::default(),
            detour: None,
        }
    }
}
