//! This node's replica, which answers the [questions](super::questions) of its own frontend and of gateways.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use futures::future::join3;
use serde::{Deserialize, Serialize};
use stratum_access::Account;
use stratum_host::Host;
use stratum_layers::liveness::Liveness;
use stratum_layers::sessions::{self, Sessions};
use stratum_serving::{Pinned, Served};
use stratum_stack::{Answer, Attachment, Failure, Fault, Handle, View};
use tonic::Status;

use super::listings::Listings;
use super::questions::Question;
use super::watch::{Hub, KeyOrders, Rules};
use super::{Settings, translate};
use crate::Kv;
use crate::history::Totals;
use crate::machine::{Command, Reply};

/// The replica, as one client has it.
#[derive(Clone)]
pub(super) struct Local {
    shared: Arc<Shared>,
    pub pinned: Pinned<Kv>,
}

pub(super) struct Shared {
    pub host: Host,
    pub handle: Handle<Kv>,
    pub liveness: Arc<Liveness>,
    pub settings: Arc<Settings>,
    pub hub: Arc<Hub>,
    pub key_orders: KeyOrders,
    pub listings: Listings,
    /// It outlasts the cut by some seconds.
    pub is_long_cut_off: AtomicBool,
}

impl std::ops::Deref for Local {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.shared
    }
}

impl Local {
    pub fn new(pinned: Pinned<Kv>, settings: Arc<Settings>) -> Self {
        let handle = pinned.replica().clone();
        let shared = Shared {
            host: pinned.served().host().clone(),
            liveness: handle.layer().expect("the key-value store needs the liveness layer"),
            hub: Arc::new(Rules::start_hub(&handle)),
            key_orders: KeyOrders::default(),
            listings: Listings::default(),
            is_long_cut_off: AtomicBool::default(),
            handle,
            settings,
        };
        Self { shared: Arc::new(shared), pinned }
    }

    pub async fn run(&self) {
        join3(self.keep_compacting(), self.resume_what_is_stuck(), self.keep_checking_isolation())
            .await;
    }

    pub fn by(&self, account: &Account) -> Self {
        Self { shared: self.shared.clone(), pinned: self.pinned.by(account) }
    }

    pub fn served(&self) -> &Served<Kv> {
        self.pinned.served()
    }

    pub async fn propose(&self, user: Option<&str>, command: Command) -> Result<Reply, Status> {
        let proposing =
            user.into_iter().fold(self.served().propose(command), |it, user| it.sent_by(user));
        Ok(proposing.await.map_err(translate)??)
    }

    /// A view that shows every write that was answered before this call.
    pub async fn fresh_view(&self) -> Result<View, Status> {
        self.served().view_of(&self.handle).await.map_err(translate)
    }

    pub fn stale_view(&self) -> Result<View, Status> {
        self.handle.read_stale().map_err(translate)
    }

    /// Has the replica rebuild if a read met a fault.
    pub fn sound<T>(&self, read: Result<T, Fault>) -> Result<T, Status> {
        read.map_err(|fault| translate(self.handle.report(fault)))
    }
}

/// A gateway's command. It takes effect once, however often it is sent with the same `id`.
#[derive(Serialize, Deserialize)]
pub(super) struct Propose {
    pub command: Command,
    pub id: EncodedWriteId,
}

/// A [`WriteId`](sessions::WriteId), as it goes between nodes.
#[derive(Serialize, Deserialize)]
pub(super) struct EncodedWriteId(pub sessions::Header);

impl Attachment for EncodedWriteId {
    type Layer = Sessions;

    fn into_header(self) -> sessions::Header {
        self.0
    }
}

impl Question for Propose {
    type Answer = Result<Answer<Kv>, Failure>;
    const IS_READ: bool = false;

    async fn answer(self, local: &Local) -> Result<Self::Answer, Status> {
        Ok(local.served().propose(self.command).with(self.id).await)
    }
}

#[derive(Serialize, Deserialize)]
pub(super) enum ReadTotals {
    Stale,
    Fresh,
}

impl Question for ReadTotals {
    type Answer = Totals;

    async fn answer(self, local: &Local) -> Result<Totals, Status> {
        let view = match self {
            Self::Stale => local.stale_view()?,
            Self::Fresh => local.fresh_view().await?,
        };
        local.pinned.read(view, Totals::load).await.map_err(translate)
    }
}
