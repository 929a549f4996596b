//! Clients' grants: one MetaStore register for each client, which every node's gate follows.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_access::Grant;
use stratum_log::{MetaStore, Swap, Version, Versioned};
use stratum_net::{Handler, Message, Request};
use tokio::sync::watch;

use crate::admin::unavailable;
use crate::grants_note::Versions;
use crate::map::{from_json, to_json};
use crate::users::{self, USERS};
use crate::{AdminError, Member, MemberState, Node};

pub(crate) const GRANTS: &str = "access/";
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// How long a node is given to hear of a change, and to say whether it has.
pub(crate) const HEARING_WAIT: Duration = Duration::from_secs(3);
pub(crate) const CONFIRM_WAIT: Duration = Duration::from_secs(4);

/// Those that a gate goes by.
pub(crate) type Registers = BTreeMap<String, Versioned>;

/// Asks whether a node's gate has this version of a client's grants, or a later one.
#[derive(Serialize, Deserialize)]
struct AwaitGrants {
    client: String,
    version: Version,
}

impl Message for AwaitGrants {
    const NAME: &'static str = "cluster.await_grants";
}

impl Request for AwaitGrants {
    type Reply = bool;
}

impl Node {
    /// Every client that has grants.
    pub async fn grants(&self) -> Result<BTreeMap<String, Vec<Grant>>, AdminError> {
        self.refresh_own_map().await?;
        let registers = self.meta().list(GRANTS).await.map_err(unavailable)?;
        let clients = registers.iter().map(|(key, it)| (key[GRANTS.len()..].into(), decode(it)));
        Ok(clients.filter(|(_, grants)| !grants.is_empty()).collect())
    }

    /// Changes a client's grants, and says what they are now. `change` may be called again.
    pub async fn change_grants(
        &self,
        client: &str,
        change: impl Fn(&mut Vec<Grant>),
    ) -> Result<Vec<Grant>, AdminError> {
        self.refresh_whole_map().await?;
        let key = format!("{GRANTS}{client}");
        let mut register = self.meta().read(&key).await.map_err(unavailable)?;
        loop {
            let stored = (register.version > Version::ZERO).then(|| from_json(&register.value));
            let unreadable = |why| unavailable(format!("{key}: {why}; upgrade this node"));
            let mut grants: Vec<Grant> =
                stored.transpose().map_err(unreadable)?.unwrap_or_default();
            change(&mut grants);
            grants.sort();
            grants.dedup();
            self.check_ticket().await.map_err(unavailable)?;
            let swapping = self.meta().swap(&key, register.version, to_json(&grants));
            match swapping.await.map_err(unavailable)? {
                Swap::Done(_) => return Ok(grants),
                Swap::Lost(newer) => register = newer,
            }
        }
    }

    /// Succeeds once every node goes by a client's present grants. A node that is cut off keeps
    /// those that it last knew, and cannot be told from one that is down. So only a drained node
    /// need not answer, and only if [it can serve nobody](crate::drained_rights).
    pub async fn confirm_grants(&self, client: &str) -> Result<(), AdminError> {
        let unconfirmed = self.nodes_behind_on(client).await?;
        if unconfirmed.is_empty() {
            return Ok(());
        }
        Err(unavailable(format!(
            "the rights of {client} are saved, but not confirmed by {unconfirmed}, where the old \
             ones may still hold; bring those back, or stop and drain them, and run \
             `stratum access confirm {client}`"
        )))
    }

    /// Names the nodes that do not confirm that they go by the present value of a client's register.
    pub(crate) async fn nodes_behind_on(&self, client: &str) -> Result<String, AdminError> {
        let register = self.meta().read(&format!("{GRANTS}{client}")).await.map_err(unavailable)?;
        let question = &AwaitGrants { client: client.into(), version: register.version };
        let ask = |member: Member| async move {
            let asking = self.peers().call(member.id, question, CONFIRM_WAIT);
            let is_unconfirmed = match member.state {
                MemberState::Drained => self.may_serve_unconfirmed(member.id, asking).await,
                _ => asking.await != Ok(true),
            };
            is_unconfirmed.then(|| member.id.to_string())
        };
        let answers = join_all(self.members().into_iter().map(ask)).await;
        Ok(Vec::from_iter(answers.into_iter().flatten()).join(", "))
    }

    /// The gate is filled only once it is needed: by a client with a certificate, a peer, or a program that serves ports.
    pub(crate) async fn follow_grants(&self) {
        let (known, noted) = (watch::Sender::new(Registers::new()), watch::Sender::default());
        let _serving = (
            self.serve_confirmations(&noted),
            self.serve_reach_checks(),
            self.serve_vetting(&known),
        );
        self.gate().until_needed().await;
        futures::join!(
            self.fill_gate(&known),
            self.keep_noting_grants(known.subscribe(), &noted),
            self.suspend_gate_if_drained_and_deaf(),
            self.keep_vetting(&known)
        );
    }

    async fn fill_gate(&self, known: &watch::Sender<Registers>) {
        let mut changes = self.meta().watch_prefix(GRANTS);
        // The watch may start from an old state, and cannot say that there are no grants at all.
        // A listing brings it up to date.
        let listing = async {
            while self.meta().list(GRANTS).await.is_err() {
                self.host().sleep(self.host().jitter(RETRY_PAUSE)).await;
            }
        };
        tokio::select! {
            biased;
            () = listing => {}
            () = self.keep_borrowing_grants(known) => {}
        }
        // A MetaStore that was rebuilt may have lost some of what was borrowed.
        let mut first = Registers::from_iter(
            known.borrow().keys().map(|key| (key.clone(), Versioned::default())),
        );
        first.extend(changes.take());
        self.go_by_grants(known, first);
        let _lending = self.lend_grants(known.subscribe());
        loop {
            self.go_by_grants(known, changes.changed().await);
        }
    }

    pub(crate) fn go_by_grants(&self, known: &watch::Sender<Registers>, changed: Registers) {
        let mut users = (!self.gate().is_filled()).then(Default::default);
        for (key, register) in &changed {
            match &**key {
                USERS => users = Some(users::decode(register)),
                _ => self.gate().set(&key[GRANTS.len()..], decode(register)),
            }
        }
        users.into_iter().for_each(|users| self.gate().set_users(users));
        known.send_modify(|all| all.extend(changed));
        self.gate().mark_filled();
    }

    fn serve_confirmations(&self, noted: &watch::Sender<Versions>) -> Handler {
        let (host, gate, noted) = (self.host().clone(), self.gate().clone(), noted.subscribe());
        self.peers().serve(move |_, AwaitGrants { client, version }, responder| {
            gate.mark_needed();
            let (timer, mut noted, key) =
                (host.clone(), noted.clone(), format!("{GRANTS}{client}"));
            let confirming = async move {
                let has_it = |all: &Versions| *all.get(&key).unwrap_or(&Version::ZERO) >= version;
                let heard = async { noted.wait_for(has_it).await.is_ok() };
                responder.reply(&timer.timeout(HEARING_WAIT, heard).await.unwrap_or(false));
            };
            host.spawn(confirming).detach();
        })
    }
}

/// What cannot be read grants nothing.
fn decode(register: &Versioned) -> Vec<Grant> {
    from_json(&register.value).unwrap_or_default()
}
