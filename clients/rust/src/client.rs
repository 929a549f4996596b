//! A cluster, as a client holds it.

use std::borrow::BorrowMut;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use stratum_table_api::Stub;
use stratum_table_api::pb::{self, Code};
use stratum_tls::Dialer;
use tokio::time::{Instant, timeout_at};

use crate::nodes::{Node, Nodes, first_usable};
use crate::retry::{Effect, Retry};
use crate::retry_budget::RetryBudget;
use crate::routes::Routes;
use crate::session::{Session, Unsettled};
use crate::{Error, Table};

/// Creating a table may start new shards, and asking twice would hide who created it.
const CREATE_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// How long a call may take, with all of its retries.
    pub deadline: Duration,
    /// How long one node gets for a call before another is tried.
    pub patience: Duration,
    /// A node that answers nothing for a fifth of this is avoided until it is heard from, and calls
    /// try another. After all of it, the connection is closed.
    pub silence_max: Duration,
    /// How many calls may be backing off from overload at once. Any more get one retry for each ten
    /// earlier successes, and then fail with [`Error::Overloaded`], so that retries cannot swamp a cluster.
    /// A caller that has fewer than this in flight is only slowed down. A large write counts as one call
    /// for each 32 KiB.
    pub backing_off_max: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            deadline: Duration::from_secs(10),
            patience: Duration::from_secs(1),
            silence_max: Duration::from_secs(1),
            backing_off_max: 1024,
        }
    }
}

/// Clones share connections, routes and a session. It lives on the tokio runtime that made it.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    settings: Settings,
    nodes: Nodes,
    routes: Mutex<BTreeMap<String, Arc<Routes>>>,
    session: Mutex<Option<Arc<Session>>>,
    /// Held while a session is opened, so that all waiting writes get the same one.
    opening: tokio::sync::Mutex<()>,
    /// The last node to refuse a session. One that is cut off opens sessions that are too old for
    /// the tables that it has not heard of.
    opener: Mutex<Option<Arc<Node>>>,
    retry_budget: RetryBudget,
}

impl Client {
    /// Takes the `host:port` of some of the cluster's nodes, and finds the others by itself. It
    /// connects when it is first used.
    pub fn new(nodes: impl IntoIterator<Item = impl Into<String>>) -> Result<Self, Error> {
        Self::with_settings(nodes, Settings::default())
    }

    pub fn with_settings(
        nodes: impl IntoIterator<Item = impl Into<String>>,
        settings: Settings,
    ) -> Result<Self, Error> {
        Self::with_dialer(nodes, settings, Dialer::default())
    }

    /// For a cluster with TLS: `Dialer::with_tls(Files::in_folder(folder, "my-name"))`.
    pub fn with_dialer(
        nodes: impl IntoIterator<Item = impl Into<String>>,
        settings: Settings,
        dialer: Dialer,
    ) -> Result<Self, Error> {
        let seeds: Vec<String> = nodes.into_iter().map(Into::into).collect();
        let has_port = |seed: &String| {
            seed.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok())
        };
        if seeds.is_empty() || !seeds.iter().all(has_port) {
            let why = format!("give one or more nodes, each as host:port, instead of {seeds:?}");
            return Err(Error::Invalid(why));
        }
        Ok(Self(Arc::new(Shared {
            settings,
            nodes: Nodes::new(&seeds, dialer, settings.silence_max),
            routes: Mutex::default(),
            session: Mutex::default(),
            opening: tokio::sync::Mutex::default(),
            opener: Mutex::default(),
            retry_budget: RetryBudget::new(settings.backing_off_max),
        })))
    }

    /// Creates a table on so many shards, or on as many as the cluster chooses. Returns false if
    /// it was there already, which may be the work of an attempt whose answer was lost.
    pub async fn create_table(&self, name: &str, shards: Option<u32>) -> Result<bool, Error> {
        let create = |mut stub: Stub, if_revision| async move {
            let (table, shards) = (name.into(), shards.unwrap_or(0));
            stub.create_table(pb::CreateTableRequest { table, shards, if_revision }).await
        };
        let deadline = self.settings().deadline;
        let answer = self.change(deadline, CREATE_PATIENCE, create, |it| it.other_revision);
        Ok(answer.await?.created)
    }

    /// Whether the table exists shows when it is used.
    pub fn table(&self, name: &str) -> Table {
        let mut routes = self.0.routes.lock();
        let routes =
            routes.entry(name.into()).or_insert_with(|| Arc::new(Routes::new(name.into())));
        Table::new(self.clone(), routes.clone())
    }

    /// Opens a session for the caller to keep, and to [number transactions](crate::Transaction::once) in. A shard
    /// keeps its answers for six hours after its last use, 4 MiB of them at most. Open it after creating the tables.
    pub async fn new_session(&self) -> Result<Bytes, Error> {
        self.ask_for_session(Retry::within(self.settings().deadline, Effect::Reads)).await
    }

    async fn ask_for_session(&self, retry: Retry) -> Result<Bytes, Error> {
        let answer = self.ask(retry, self.settings().patience, |mut stub| async move {
            stub.open_session(pb::OpenSessionRequest {}).await
        });
        Ok(answer.await?.session)
    }

    pub fn settings(&self) -> &Settings {
        &self.0.settings
    }

    /// Another client may be of another cluster, and a transaction goes to one.
    pub(crate) fn check_owns(&self, table: &Table) -> Result<(), Error> {
        match Arc::ptr_eq(&self.0, &table.client.0) {
            true => Ok(()),
            false => Err(Error::Invalid(
                "a transaction's tables must be of the client that runs it".into(),
            )),
        }
    }

    pub(crate) fn nodes(&self) -> &Nodes {
        &self.0.nodes
    }

    pub(crate) fn retry_budget(&self) -> &RetryBudget {
        &self.0.retry_budget
    }

    /// Numbers a write, in a new session if there is no live one.
    pub(crate) async fn begin_write(&self, deadline: Instant) -> Result<Unsettled, Error> {
        match self.live_session() {
            Some(session) => Ok(session.begin()),
            // Boxed, since it is rare and would make every write's future large.
            None => Ok(Box::pin(self.open_session(deadline)).await?.begin()),
        }
    }

    pub(crate) fn open_next_session_at(&self, node: Arc<Node>) {
        *self.0.opener.lock() = Some(node);
    }

    fn live_session(&self) -> Option<Arc<Session>> {
        self.0.session.lock().clone().filter(|session| session.is_live())
    }

    async fn open_session(&self, deadline: Instant) -> Result<Arc<Session>, Error> {
        let late = |_| Error::Refused("no node opened a session in time".into());
        let _opening = timeout_at(deadline, self.0.opening.lock()).await.map_err(late)?;
        if let Some(session) = self.live_session() {
            return Ok(session);
        }
        let mut retry = Retry::until(deadline, Effect::Reads);
        retry.preferred = self.0.opener.lock().take();
        let session = Arc::new(Session::new(self.ask_for_session(retry).await?));
        Ok(self.0.session.lock().insert(session).clone())
    }

    /// Makes a unary call, of one node after another.
    pub(crate) async fn ask<T, Asking>(
        &self,
        mut retry: impl BorrowMut<Retry>,
        patience: Duration,
        ask: impl Fn(Stub) -> Asking,
    ) -> Result<T, Error>
    where
        Asking: Future<Output = Result<tonic::Response<T>, tonic::Status>>,
    {
        let retry = retry.borrow_mut();
        loop {
            let node = first_usable(retry.preferred.as_slice(), 0, &retry.tried)
                .unwrap_or_else(|| self.nodes().any(&retry.tried));
            let asking = timeout_at(retry.attempt_deadline(patience), ask(node.stub.clone()));
            let failure = match asking.await {
                Ok(Ok(answer)) => return Ok(answer.into_inner()),
                Ok(Err(status)) => status.into(),
                Err(_) => Code::OutcomeUnknown.because("no reply came in time"),
            };
            retry.after(self, node, failure).await?;
        }
    }
}
