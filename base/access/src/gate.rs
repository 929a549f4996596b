//! A node's copy of every client's grants and of the users, and its budget for them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use arc_swap::{ArcSwap, ArcSwapOption};
use parking_lot::Mutex;
use stratum_types::Principal;
use tokio::sync::{Notify, watch};

use crate::audit::Denials;
use crate::users::{PasswordChecks, RoleRights, Roles, Users};
use crate::{Budget, ConnectionMemory, Grant, Keys, Permit, Resource, Right, Shutdown};

/// Clones share it. Whoever keeps it up to date need not begin until a client with a name calls.
#[derive(Clone, Default)]
pub struct Gate(Arc<Shared>);

#[derive(Default)]
struct Shared {
    holders: Mutex<BTreeMap<Arc<str>, Arc<Holder>>>,
    budget: Mutex<Budget>,
    connection_memory: Mutex<ConnectionMemory>,
    shutdown: Shutdown,
    needed: Notify,
    is_filled: watch::Sender<bool>,
    is_suspended: AtomicBool,
    /// There are none until they are known.
    users: ArcSwapOption<Users>,
    /// Those of `users`.
    roles: Mutex<Roles>,
    users_changed: watch::Sender<()>,
    password_checks: PasswordChecks,
    denials: Arc<Denials>,
}

pub(crate) struct Holder {
    pub name: Arc<str>,
    grants: ArcSwap<Vec<Grant>>,
    pub roles: ArcSwap<RoleRights>,
    pub losses: watch::Sender<u64>,
    pub denials: Arc<Denials>,
}

impl Holder {
    fn without_rights(name: Arc<str>, gate: &Gate) -> Arc<Self> {
        let (grants, roles, losses) = Default::default();
        Arc::new(Self { name, grants, roles, losses, denials: gate.0.denials.clone() })
    }

    pub fn may(&self, right: Right, resource: Resource) -> bool {
        self.grants.load().iter().any(|grant| grant.covers(right, resource))
            || self.roles.load().cover(right, resource)
    }

    pub fn has_grants(&self) -> bool {
        !self.grants.load().is_empty() || !self.roles.load().is_empty()
    }

    pub fn prefixes(&self, right: Right, database: &str) -> Vec<String> {
        let some = Resource { keys: Keys::Any, ..Resource::all_of(database) };
        let grants = self.grants.load();
        grants.iter().filter(|it| it.covers(right, some)).map(|it| it.prefix.clone()).collect()
    }

    pub fn has_grant_on(&self, database: &str) -> bool {
        self.grants.load().iter().any(|grant| grant.on == database)
            || self.roles.load().reach(database)
    }
}

impl Gate {
    pub fn shutdown(&self) -> &Shutdown {
        &self.0.shutdown
    }

    /// For a client other than root, it waits until the gate is filled: a refusal is final, so it
    /// must not come of ignorance.
    pub async fn permit(&self, principal: &Principal) -> Permit {
        match principal {
            Principal::Anyone | Principal::Node(_) => Permit::UNLIMITED,
            Principal::Unauthenticated => {
                Permit::of(Holder::without_rights("(no certificate)".into(), self))
            }
            Principal::Client(name) if &**name == Principal::ROOT => Permit::UNLIMITED,
            Principal::Client(name) => loop {
                self.until_filled().await;
                // A suspension ends only the permits that were made before it.
                let permit = self.permit_by_name(name);
                if !self.is_suspended() {
                    break permit;
                }
            },
        }
    }

    pub(crate) fn permit_by_name(&self, name: &str) -> Permit {
        if name == Principal::ROOT { Permit::UNLIMITED } else { Permit::of(self.holder(name)) }
    }

    async fn until_filled(&self) {
        self.mark_needed();
        let _ = self.0.is_filled.subscribe().wait_for(|&it| it && !self.is_suspended()).await;
    }

    /// It waits until the gate is filled.
    pub async fn users(&self) -> Arc<Users> {
        self.until_filled().await;
        self.0.users.load_full().unwrap_or_default()
    }

    /// [`Users::is_enabled`], if that is known yet. It is cheap enough for every call.
    pub fn are_users_enabled(&self) -> Option<bool> {
        self.0.users.load().as_ref().filter(|_| !self.is_suspended()).map(|users| users.is_enabled)
    }

    pub(crate) fn users_if_known(&self) -> Option<Arc<Users>> {
        self.0.users.load_full().filter(|_| !self.is_suspended())
    }

    pub(crate) fn password_checks(&self) -> &PasswordChecks {
        &self.0.password_checks
    }

    pub(crate) fn denials(&self) -> &Denials {
        &self.0.denials
    }

    /// Logs the denial of a caller who has proved no name, and so has no rights to check.
    pub fn note_denial(&self, caller: &Permit, why: &str) {
        self.0.denials.note(caller.caller(), why);
    }

    /// Only a few of each client's denials are logged between two calls of this, which counts the rest.
    pub fn sum_up_denials(&self) {
        self.0.denials.end_period();
    }

    pub async fn until_users(&self, is_met: impl Fn(&Users) -> bool) {
        let mut changes = self.0.users_changed.subscribe();
        let _ = changes.wait_for(|()| self.0.users.load().as_deref().is_some_and(&is_met)).await;
    }

    /// Replaces the users, and so what roles give each client. Set the grants first.
    pub fn set_users(&self, users: Users) {
        let old = self.0.users.load_full().unwrap_or_default();
        let deleted = old.users.keys().filter(|name| !users.users.contains_key(*name));
        let roles = Roles::new(&users.roles);
        let lost = self.0.roles.lock().lost_in(&roles);
        for name in users.users.keys().chain(deleted) {
            let rights = users.users.get(name).map(|user| roles.rights_of(user));
            let (holder, rights) = (self.holder(name), Arc::new(rights.unwrap_or_default()));
            if !rights.include(&holder.roles.swap(rights.clone()), &lost) {
                holder.losses.send_modify(|losses| *losses += 1);
            }
        }
        *self.0.roles.lock() = roles;
        self.0.users.store(Some(Arc::new(users)));
        self.0.users_changed.send_replace(());
    }

    /// What the node's entrances share.
    pub fn budget(&self) -> Budget {
        self.0.budget.lock().clone()
    }

    /// For the entrances that are made from now on.
    pub fn set_budget(&self, budget: Budget) {
        *self.0.budget.lock() = budget;
    }

    pub(crate) fn connection_memory(&self) -> ConnectionMemory {
        self.0.connection_memory.lock().clone()
    }

    /// For the entrances that are made from now on.
    pub fn set_connection_memory(&self, memory: ConnectionMemory) {
        *self.0.connection_memory.lock() = memory;
    }

    pub fn mark_needed(&self) {
        self.0.needed.notify_one();
    }

    pub async fn until_needed(&self) {
        self.0.needed.notified().await;
    }

    /// Replaces a client's grants.
    pub fn set(&self, client: &str, grants: Vec<Grant>) {
        let (holder, grants) = (self.holder(client), Arc::new(grants));
        if holder.grants.swap(grants.clone()).iter().any(|old| !grants.contains(old)) {
            holder.losses.send_modify(|losses| *losses += 1);
        }
    }

    /// Says that every client's grants have been set.
    pub fn mark_filled(&self) {
        self.0.is_filled.send_replace(true);
    }

    pub fn is_filled(&self) -> bool {
        *self.0.is_filled.borrow()
    }

    /// While it is suspended, it acts as if it had not been filled. To suspend it closes the connections of
    /// all named clients but root.
    pub fn set_suspended(&self, is_suspended: bool) {
        if self.0.is_suspended.swap(is_suspended, SeqCst) == is_suspended {
            return;
        }
        for holder in self.0.holders.lock().values().filter(|_| is_suspended) {
            holder.losses.send_modify(|losses| *losses += 1);
        }
        self.0.is_filled.send_modify(|_| {});
    }

    fn is_suspended(&self) -> bool {
        self.0.is_suspended.load(SeqCst)
    }

    fn holder(&self, name: &str) -> Arc<Holder> {
        let mut holders = self.0.holders.lock();
        holders
            .entry(name.into())
            .or_insert_with_key(|it| Holder::without_rights(it.clone(), self))
            .clone()
    }
}
