//! What the caller on one connection may do.

use std::sync::Arc;

use stratum_host::Drain;
use stratum_types::Principal;

use crate::connections::Counted;
use crate::gate::Holder;
use crate::users::Bounds;
use crate::{Account, Grant, Resource, Right, ShutdownGuard};

/// It follows the client's grants as they change. Without TLS, asking it costs one branch.
#[derive(Clone)]
pub struct Permit {
    limits: Option<Limits>,
    account: Account,
    connection: Option<Arc<Counted>>,
    /// As in [`Entrance`](crate::Entrance).
    instance: Option<Arc<str>>,
    /// Who has logged in by a password.
    user: Option<Arc<str>>,
}

#[derive(Clone)]
struct Limits {
    holder: Arc<Holder>,
    /// How often the holder had lost a grant when it connected.
    losses: u64,
}

#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "client {caller:?} lacks the right `{lacking}` for this; `stratum access grant` gives rights"
)]
pub struct Denied {
    caller: Arc<str>,
    lacking: Grant,
}

/// What an HTTP path or a gRPC method asks of its callers, before its handler runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// It tells nothing, or its handler asks the permit. Its requests are small.
    Certificate,
    /// Its handler asks the permit about what a request touches in this database. Only a caller
    /// with some right there may send a large one.
    Database(&'static str),
    Cluster(Right),
}

/// Says what a path needs. A path that it does not know is for the cluster's administrators.
pub type Needs = fn(path: &str) -> Option<Need>;

impl Permit {
    pub const UNLIMITED: Self = Self {
        limits: None,
        account: Account::UNLIMITED,
        connection: None,
        instance: None,
        user: None,
    };

    pub(crate) fn of(holder: Arc<Holder>) -> Self {
        let losses = *holder.losses.borrow();
        Self { limits: Some(Limits { holder, losses }), ..Self::UNLIMITED }
    }

    /// For a caller that has logged in as `user`.
    pub(crate) fn for_user(&self, user: &str, rights: Self) -> Self {
        if *self.principal() == Principal::Unauthenticated {
            self.account.set_stranger(false);
            self.lasting_account().set_stranger(false);
        }
        Self { limits: rights.limits, user: Some(user.into()), ..self.clone() }
    }

    pub(crate) fn within(self, instance: Option<Arc<str>>) -> Self {
        Self { instance, ..self }
    }

    /// What grants call the instance of `database` that this connection is to.
    fn qualified<'a>(&'a self, database: &'a str) -> &'a str {
        let is_of_it = |name: &&str| name.split_once('/').is_some_and(|(of, _)| of == database);
        self.instance.as_deref().filter(is_of_it).unwrap_or(database)
    }

    pub fn charging(self, account: Account) -> Self {
        Self { account, ..self }
    }

    /// Whether the client has no room for this connection, which is only to be heard and closed.
    pub fn is_surplus(&self) -> bool {
        self.connection.as_ref().is_some_and(|it| it.beyond.is_some())
    }

    /// Keeps the node from stopping. Take it before the first call, begin none once the [drain](Self::drain)
    /// is asked for, and drop it when the client has its answers.
    pub fn hold_shutdown(&self) -> Option<ShutdownGuard> {
        self.connection.as_ref().map(|it| it.shutdown.hold())
    }

    /// It is asked for when this node or the one that relays the connection is stopping, or its replica has moved.
    pub fn drain(&self) -> &Drain {
        self.connection.as_ref().map_or(&Drain::NEVER, |it| &it.drain)
    }

    /// The connection counts for as long as this, or any clone, is kept.
    pub(crate) fn counted_by(self, connection: Counted) -> Self {
        Self { connection: Some(Arc::new(connection)), ..self }
    }

    pub(crate) fn has_grants(&self) -> bool {
        self.limits.as_ref().is_none_or(|limits| limits.holder.has_grants())
    }

    /// Whether the client's name is from a certificate, and so is the same on every connection.
    pub fn has_certificate(&self) -> bool {
        matches!(self.principal(), Principal::Node(_) | Principal::Client(_))
    }

    /// Who the connection's handshake showed the caller to be. A login does not change it.
    pub fn principal(&self) -> &Principal {
        self.connection.as_ref().map_or(&Principal::Anyone, |it| &it.principal)
    }

    /// Whose rights these are, by certificate or by login, unless they are unlimited.
    pub fn holder_name(&self) -> Option<&str> {
        self.limits.as_ref().map(|it| &*it.holder.name)
    }

    /// A user, or else the name in a certificate, or else an address.
    pub(crate) fn caller(&self) -> &str {
        self.user.as_deref().unwrap_or_else(|| self.account.client_name())
    }

    pub fn account(&self) -> &Account {
        &self.account
    }

    /// For what the connection will keep until it is closed, even when it is idle. It too can be
    /// evicted.
    pub fn lasting_account(&self) -> &Account {
        static UNLIMITED: Account = Account::UNLIMITED;
        self.connection.as_ref().map_or(&UNLIMITED, |it| it.fixed_cost.account())
    }

    /// For choosing what to show, or which checks to make. A call that is refused goes through
    /// [`check`](Self::check) or [`note_denial`](Self::note_denial), so that it is logged.
    #[inline]
    pub fn allows(&self, right: Right, resource: Resource) -> bool {
        self.limits.as_ref().is_none_or(|limits| {
            limits
                .holder
                .may(right, Resource { database: self.qualified(resource.database), ..resource })
        })
    }

    /// Like [`allows`](Self::allows), but a denial is logged.
    #[inline]
    pub fn check(&self, right: Right, resource: Resource) -> Result<(), Denied> {
        match &self.limits {
            Some(Limits { holder, .. }) if !self.allows(right, resource) => {
                let database = self.qualified(resource.database);
                let denied = Denied::new(holder, right, Resource { database, ..resource });
                holder.denials.note(self.caller(), format_args!("it lacks `{}`", denied.lacking));
                Err(denied)
            }
            _ => Ok(()),
        }
    }

    /// Logs a denial that was decided elsewhere, by the caller's rights and what is stored.
    pub fn note_denial(&self, why: &str) {
        self.limits.iter().for_each(|it| it.holder.denials.note(self.caller(), why));
    }

    /// What a key must begin with for a grant to give `right` to it, in a database that has no
    /// tables. It is for a command whose keys are known only when it is applied.
    pub fn prefixes(&self, right: Right, database: &str) -> Vec<String> {
        let database = self.qualified(database);
        self.limits.as_ref().map_or(vec![String::new()], |it| it.holder.prefixes(right, database))
    }

    /// What the caller's roles add to its [`prefixes`](Self::prefixes), in order and apart.
    pub fn role_ranges(&self, right: Right, database: &str) -> Vec<Bounds> {
        let database = self.qualified(database);
        self.limits.as_ref().map_or(Vec::new(), |it| it.holder.roles.load().ranges(right, database))
    }

    /// With no stated need, only the cluster's administrators pass.
    pub fn check_need(&self, need: Option<Need>) -> Result<(), Denied> {
        match need.unwrap_or(Need::Cluster(Right::Admin)) {
            Need::Certificate | Need::Database(_) => Ok(()),
            Need::Cluster(right) => self.check(right, Resource::CLUSTER),
        }
    }

    /// Whether a request that is not small is worth buffering. A small one goes to its handler
    /// in any case, which can say more exactly what the caller lacks.
    pub fn check_large(&self, need: Option<Need>) -> Result<(), Denied> {
        match (need, &self.limits) {
            (Some(Need::Certificate), _) => self.check(Right::Admin, Resource::CLUSTER),
            (Some(Need::Database(name)), Some(limits))
                if !limits.holder.has_grant_on(self.qualified(name)) =>
            {
                self.check(Right::Read, Resource::all_of(name))
            }
            _ => self.check_need(need),
        }
    }

    /// Ends when the client loses any grant. The frontend then closes the connection, so that no
    /// watch or stream outlives the right that it was opened with.
    pub async fn until_narrowed(&self) {
        let Some(Limits { holder, losses }) = &self.limits else {
            return std::future::pending().await;
        };
        let mut changes = holder.losses.subscribe();
        Box::pin(async { _ = changes.wait_for(|now| now != losses).await }).await;
    }
}

impl Denied {
    #[cold]
    fn new(holder: &Holder, right: Right, Resource { database, name, .. }: Resource) -> Self {
        let name = (!name.is_empty()).then(|| format!("{name:.256}"));
        let lacking = Grant { right, on: database.into(), name, prefix: String::new() };
        Self { caller: holder.name.clone(), lacking }
    }
}
