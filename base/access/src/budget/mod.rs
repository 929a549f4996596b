//! The memory that clients can make a node hold, at all of its ports together.
//!
//! Whatever is held for a client is a [`Charge`] to its connection's [`Account`], and counts in two
//! pools: the client's and the node's. A client is a certificate's principal, or without TLS an
//! address. The same rules hold for both pools:
//!
//! - A small charge is never refused. Nor is one for what exists already, such as a reply.
//! - Any other is refused if it would fill the pool beyond three quarters. But the last quarter is
//!   shared evenly, so a connection that holds little is not refused because others hold much.
//! - If the pool overflows all the same, the connections that hold most are evicted.
//! - Strangers, who have no certificate and have not logged in, are evicted first. So what they hold
//!   gets nobody else refused.
//!
//! `journal/decisions/speed/admission.md` has the reasons.

mod account;
mod pacer;
mod pool;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use stratum_types::ClientId;
use tokio::sync::Notify;

pub use self::account::{Account, Charge, OverBudget, SMALL_BYTES_MAX};
use self::pacer::Pacer;
use self::pool::Pool;

#[derive(Clone, Copy, Debug)]
pub struct MemoryLimits {
    pub node_bytes: usize,
    pub client_bytes: usize,
}

impl Default for MemoryLimits {
    /// With the allocator's slack, a client then takes less than 256 MB.
    fn default() -> Self {
        Self { node_bytes: 1 << 30, client_bytes: 160 << 20 }
    }
}

/// Clones share it.
#[derive(Clone)]
pub struct Budget(Arc<Node>);

struct Node {
    pool: Pool,
    client_bytes: usize,
    ids_issued: AtomicU64,
    large_charge: Notify,
    /// Those that have a connection, or something still held for one.
    clients: Mutex<BTreeMap<String, Weak<Client>>>,
}

struct Client {
    id: ClientId,
    name: String,
    node: Arc<Node>,
    pool: Pool,
    pacer: Pacer,
}

impl Default for Budget {
    fn default() -> Self {
        Self::new(MemoryLimits::default())
    }
}

impl Budget {
    pub fn new(MemoryLimits { node_bytes, client_bytes }: MemoryLimits) -> Self {
        Self(Arc::new(Node {
            pool: Pool::new(node_bytes),
            client_bytes,
            ids_issued: AtomicU64::new(0),
            large_charge: Notify::new(),
            clients: Mutex::default(),
        }))
    }

    /// For a new connection of the client with this name.
    pub fn open_account(&self, name: &str) -> Account {
        let client = self.client(name);
        Account::open(client.id, client)
    }

    /// For a connection without a name. Those from one address share its memory, but take turns
    /// apart, since behind one address there may be many programs.
    pub fn open_anonymous_account(&self, address: &str) -> Account {
        Account::open(self.next_id(), self.client(address))
    }

    fn next_id(&self) -> ClientId {
        ClientId(self.0.ids_issued.fetch_add(1, Relaxed) + 1)
    }

    fn client(&self, name: &str) -> Arc<Client> {
        let mut clients = self.0.clients.lock();
        clients.get(name).and_then(Weak::upgrade).unwrap_or_else(|| {
            let client = Arc::new(Client {
                id: self.next_id(),
                name: name.into(),
                node: self.0.clone(),
                pool: Pool::new(self.0.client_bytes),
                pacer: Pacer::default(),
            });
            clients.insert(name.into(), Arc::downgrade(&client));
            client
        })
    }

    /// What all clients hold now.
    pub fn bytes(&self) -> usize {
        self.0.pool.bytes()
    }

    /// Waits until a connection has grown past what ordinary calls take, since this last returned. It
    /// is for one waiter.
    pub async fn until_large_charge(&self) {
        self.0.large_charge.notified().await;
    }
}

impl Client {
    fn holds_much(&self) -> bool {
        self.pool.bytes() > self.node.client_bytes / 4
    }

    fn pools(&self) -> [&Pool; 2] {
        [&self.pool, &self.node.pool]
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        let mut clients = self.node.clients.lock();
        // The client may have connected again already.
        if clients.get(&self.name).is_some_and(|client| client.strong_count() == 0) {
            clients.remove(&self.name);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: usize = 1 << 20;

    fn budget() -> Budget {
        Budget::new(MemoryLimits { node_bytes: 256 * MB, client_bytes: 64 * MB })
    }

    fn hoard(budget: &Budget, client: &str, bytes: usize) -> Vec<Charge> {
        std::iter::from_fn(|| budget.open_account(client).try_hold(bytes).ok()).collect()
    }

    #[test]
    fn a_client_cannot_spend_everyones_budget_with_however_many_connections() {
        let budget = budget();
        let hoarded = hoard(&budget, "greedy", MB);
        assert_eq!(budget.bytes(), 48 * MB);
        assert!(budget.open_account("another").try_hold(40 * MB).is_ok());
        assert!(hoarded.iter().all(|charge| !charge.account().is_evicted()));
        drop(hoarded);
        assert_eq!((budget.bytes(), budget.0.clients.lock().len()), (0, 0));
    }

    #[test]
    fn a_connection_that_holds_little_is_served_when_its_client_or_the_node_is_full() {
        let budget = budget();
        let hoarded = ["a", "b", "c", "d"].map(|client| hoard(&budget, client, 24 * MB));
        assert_eq!(budget.bytes(), 192 * MB);
        for client in ["a", "newcomer"] {
            assert!(budget.open_account(client).try_hold(24 * MB).is_err());
            assert!(budget.open_account(client).try_hold(4 * MB).is_ok());
        }
        assert!(hoarded[0][0].account().try_hold(MB).is_err());
        assert!(hoarded[0][0].account().try_hold(SMALL_BYTES_MAX).is_ok());
    }

    #[test]
    fn strangers_give_way_to_those_who_have_logged_in() {
        let budget = budget();
        let stranger = |number: usize| {
            let account = budget.open_anonymous_account(&number.to_string());
            account.set_stranger(true);
            account
        };
        let user = stranger(0).hold(10 * MB);
        user.account().set_stranger(false);
        let crowd = Vec::from_iter((1..=240).map(|number| stranger(number).hold(MB)));
        let _more = user.account().try_hold(30 * MB).unwrap();
        assert!(crowd.iter().any(|it| it.account().is_evicted()) && !user.account().is_evicted());
    }

    #[test]
    fn what_cannot_be_refused_evicts_the_connections_that_hold_most() {
        let budget = budget();
        let light = budget.open_account("client").hold(MB);
        let other = budget.open_account("another").hold(60 * MB);
        let (heavy, mut held) = (budget.open_account("client"), Vec::new());
        while !heavy.is_evicted() {
            assert!(budget.bytes() <= 124 * MB);
            held.extend(heavy.try_hold(SMALL_BYTES_MAX));
        }
        assert!(!light.account().is_evicted() && !other.account().is_evicted());
        drop((held, light, other));
        assert_eq!(budget.bytes(), 0);
    }
}
