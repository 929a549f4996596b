//! What one connection holds.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{FutureExt, OptionFuture};
use parking_lot::Mutex;
use stratum_host::{Host, Owner, assert_not_control};
use stratum_types::ClientId;
use tokio::sync::Notify;

use super::Client;
use super::pool::Counted;

/// A charge up to this size is never refused.
pub const SMALL_BYTES_MAX: usize = 64 << 10;
/// A busy stream of small calls holds less than this.
const ORDINARY_BYTES_MAX: usize = 512 << 10;
/// The pools count whole steps, so that most changes touch nothing that threads share.
const STEP_BYTES: usize = 4 << 10;

/// Clones share it. Whoever serves the connection must close it once it [is
/// evicted](Self::until_evicted), or what it holds is never freed.
#[derive(Clone)]
pub struct Account(Option<Arc<Connection>>);

pub(super) struct Connection {
    client: Arc<Client>,
    client_id: ClientId,
    /// In each of the client's pools.
    numbers: [u64; 2],
    balance: Mutex<Balance>,
    evicted: Notify,
}

#[derive(Default)]
struct Balance {
    /// The sum of the connection's charges.
    held: usize,
    is_evicted: bool,
    is_stranger: bool,
}

/// Memory that is held for a client, until this is dropped.
pub struct Charge {
    account: Account,
    bytes: usize,
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "overloaded: this client holds too much of the node's memory; back off, read the replies \
     that are waiting, or keep fewer watches"
)]
pub struct OverBudget;

impl Account {
    /// For what a node does of its own accord.
    pub const UNLIMITED: Self = Self(None);

    pub(super) fn open(client_id: ClientId, client: Arc<Client>) -> Self {
        Self(Some(Arc::new_cyclic(|connection| Connection {
            numbers: client.pools().map(|pool| pool.join(connection.clone())),
            client,
            client_id,
            balance: Mutex::default(),
            evicted: Notify::new(),
        })))
    }

    /// A stranger has shown neither a certificate nor a login, and gives way to all who have.
    pub(crate) fn set_stranger(&self, is_stranger: bool) {
        self.0.iter().for_each(|it| _ = it.update(|balance| balance.is_stranger = is_stranger));
    }

    /// For taking turns at a replica.
    pub fn client(&self) -> ClientId {
        self.0.as_ref().map_or(ClientId::default(), |connection| connection.client_id)
    }

    /// It is the same for all accounts with one [`client_name`](Self::client_name), which share
    /// their memory and their threads.
    pub fn payer(&self) -> ClientId {
        self.0.as_ref().map_or(ClientId::default(), |connection| connection.client.id)
    }

    /// Whether it goes by a certificate's name, and not by an address.
    pub fn is_named(&self) -> bool {
        self.client() == self.payer()
    }

    /// The client's name, or without TLS its address.
    pub fn client_name(&self) -> &str {
        self.0.as_ref().map_or("", |connection| &connection.client.name)
    }

    /// A new charge, which is set as by [`Charge::set`].
    pub fn hold(&self, bytes: usize) -> Charge {
        let mut charge = Charge { account: self.clone(), bytes: 0 };
        charge.set(bytes);
        charge
    }

    pub fn try_hold(&self, bytes: usize) -> Result<Charge, OverBudget> {
        self.check_room_for(bytes).map(|()| self.hold(bytes))
    }

    /// For a reply that may be refused, and that is charged as it is sent.
    pub fn check_room_for(&self, bytes: usize) -> Result<(), OverBudget> {
        (bytes <= SMALL_BYTES_MAX || self.has_room(bytes)).then_some(()).ok_or(OverBudget)
    }

    /// Waits for the client's turn to do `work` on a thread that others need. Call it before work
    /// that is far above an ordinary request's, with an estimate. However many connections the
    /// client has, such work then takes half of one thread at most. A wait that is given up costs
    /// nothing.
    pub async fn pace(&self, host: &Host, work: Duration) {
        match &self.0 {
            Some(connection) => connection.client.pacer.wait(host, 2 * work).await,
            None => stratum_host::yield_now().await,
        }
    }

    /// Runs `work`, and the rest of its task, in this client's share of the threads. Wrap each task
    /// that works for a client, and have it [yield](stratum_host::yield_now) every millisecond or so,
    /// since a poll cannot be cut short. Inside other scheduled work, this adds nothing.
    pub fn schedule<F: Future>(
        &self,
        host: &Host,
        work: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        // The account is kept, so that no other gets its addresses.
        let (account, assigning) = (self.clone(), self.owner().map(|owner| host.work_for(owner)));
        let starting = OptionFuture::from(assigning).then(|_| {
            assert_not_control("serve a client");
            work
        });
        starting.map(move |output| (output, drop(account)).0)
    }

    fn owner(&self) -> Option<Owner> {
        self.0.as_ref().map(|connection| Owner {
            client: Arc::as_ptr(&connection.client).addr() as u64,
            connection: Arc::as_ptr(connection).addr() as u64,
        })
    }

    /// Whether all of the client's connections together hold more than a quarter of its budget.
    pub fn client_holds_much(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.client.holds_much())
    }

    /// Whether its client holds well over its budget. The rest is then held for connections that have
    /// been evicted, and whose calls have yet to end.
    pub fn client_is_overdrawn(&self) -> bool {
        let is_overdrawn = |client: &Client| client.pool.bytes() / 5 > client.node.client_bytes / 4;
        self.0.as_ref().is_some_and(|it| is_overdrawn(&it.client))
    }

    /// Whether this connection may take in nothing now: its client is overdrawn, and either it has
    /// grown by more than a little since, or the client holds one and a half times its budget.
    /// `held_before` is for this to remember in.
    pub fn must_wait_for_evicted(&self, held_before: &mut Option<usize>) -> bool {
        let Some(connection) = self.0.as_ref().filter(|_| self.client_is_overdrawn()) else {
            *held_before = None;
            return false;
        };
        let (held, client) = (connection.counted().bytes, &connection.client);
        held > *held_before.get_or_insert(held) + SMALL_BYTES_MAX
            || client.pool.bytes() / 3 > client.node.client_bytes / 2
    }

    /// Whether its client, or all clients, hold three quarters of their budget.
    pub(crate) fn is_short(&self) -> bool {
        self.0.as_ref().is_some_and(|connection| {
            let is_stranger = connection.counted().is_stranger;
            connection.client.pools().iter().any(|pool| pool.has_only_its_reserve(is_stranger))
        })
    }

    pub fn is_evicted(&self) -> bool {
        self.0.as_ref().is_some_and(|connection| connection.balance.lock().is_evicted)
    }

    /// For one waiter.
    pub async fn until_evicted(&self) {
        match &self.0 {
            Some(connection) => connection.evicted.notified().await,
            None => std::future::pending().await,
        }
    }

    fn has_room(&self, more: usize) -> bool {
        self.0.as_ref().is_none_or(|connection| {
            let Balance { held, is_evicted, is_stranger } = *connection.balance.lock();
            !is_evicted
                && connection
                    .client
                    .pools()
                    .iter()
                    .all(|pool| pool.has_room(held, more, is_stranger))
        })
    }
}

impl Charge {
    pub fn account(&self) -> &Account {
        &self.account
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether this may grow to `bytes`.
    pub fn allows(&self, bytes: usize) -> bool {
        bytes <= SMALL_BYTES_MAX.max(self.bytes) || self.account.has_room(bytes - self.bytes)
    }

    /// For memory that is still to be taken.
    pub fn try_set(&mut self, bytes: usize) -> Result<(), OverBudget> {
        self.allows(bytes).then(|| self.set(bytes)).ok_or(OverBudget)
    }

    /// For memory that is taken already. It may evict any connection, this one too.
    pub fn set(&mut self, bytes: usize) {
        let before = std::mem::replace(&mut self.bytes, bytes);
        if let Some(connection) = self.account.0.as_ref().filter(|_| before != bytes)
            && connection.update(|balance| balance.held = balance.held - before + bytes)
        {
            connection.client.pools().iter().for_each(|pool| pool.evict_if_overflowing());
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

impl Connection {
    pub(super) fn counted(&self) -> Counted {
        self.balance.lock().counted()
    }

    pub(super) fn evict(&self) {
        self.update(|balance| balance.is_evicted = true);
        self.evicted.notify_one();
    }

    /// Says whether the pools have grown.
    fn update(&self, change: impl FnOnce(&mut Balance)) -> bool {
        let mut balance = self.balance.lock();
        let before = balance.counted();
        change(&mut balance);
        let after = balance.counted();
        if before != after {
            self.client.pools().iter().for_each(|pool| pool.count(before, after));
        }
        // The client's pool is memory that all threads write, so it is read last.
        if after.bytes > before.bytes.max(SMALL_BYTES_MAX)
            && (after.bytes > ORDINARY_BYTES_MAX || self.client.holds_much())
        {
            self.client.node.large_charge.notify_one();
        }
        after.live > before.live
    }
}

impl Balance {
    fn counted(&self) -> Counted {
        let bytes = self.held / STEP_BYTES * STEP_BYTES;
        Counted {
            bytes,
            live: if self.is_evicted { 0 } else { bytes },
            is_stranger: self.is_stranger,
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        assert_eq!(self.balance.get_mut().held, 0, "a charge keeps its account open");
        self.client.pools().iter().zip(self.numbers).for_each(|(pool, number)| pool.leave(number));
    }
}
