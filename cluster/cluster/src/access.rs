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
use crate::map::{from_json, to_json};
use crate::users::{self, USERS};
use crate::{AdminError, Member, MemberState, Node};

pub(crate) const GRANTS: &str = "access/";
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// How long a node is given to hear of a change, and to say whether it has.
const HEARING_WAIT: Duration = Duration::from_secs(3);
const CONFIRM_WAIT: Duration = Duration::from_secs(4);

/// Of the registers that a gate goes by, for each client.
type Versions = BTreeMap<String, Version>;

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
    /// need not answer.
    pub async fn confirm_grants(&self, client: &str) -> Result<(), AdminError> {
        let unconfirmed = self.nodes_behind_on(client).await?;
        if unconfirmed.is_empty() {
            return Ok(());
        }
        Err(unavailable(format!(
            "the rights of {client} are saved, but not confirmed by {unconfirmed}, where the old \
             ones may still hold; bring those back, or drain them if they are gone, and run \
             `stratum access confirm {client}`"
        )))
    }

    /// Names the nodes that do not confirm that they go by the present value of a client's register.
    pub(crate) async fn nodes_behind_on(&self, client: &str) -> Result<String, AdminError> {
        let register = self.meta().read(&format!("{GRANTS}{client}")).await.map_err(unavailable)?;
        let question = &AwaitGrants { client: client.into(), version: register.version };
        let ask = |member: Member| async move {
            let is_unconfirmed = match self.peers().call(member.id, question, CONFIRM_WAIT).await {
                Ok(has_them) => !has_them,
                Err(_) => member.state != MemberState::Drained,
            };
            is_unconfirmed.then(|| member.id.to_string())
        };
        let answers = join_all(self.members().into_iter().map(ask)).await;
        Ok(Vec::from_iter(answers.into_iter().flatten()).join(", "))
    }

    /// The gate is filled only once it is needed: by a client with a certificate, a peer, or a program that serves ports.
    pub(crate) async fn follow_grants(&self) {
        let versions = watch::Sender::new(Versions::new());
        let _serving = self.serve_confirmations(versions.subscribe());
        self.gate().until_needed().await;
        let mut changes = self.meta().watch_prefix(GRANTS);
        // The watch may start from an old state, and cannot say that there are no grants at all.
        // A listing brings it up to date.
        while self.meta().list(GRANTS).await.is_err() {
            self.host().sleep(self.host().jitter(RETRY_PAUSE)).await;
        }
        let (mut registers, mut users) = (changes.take(), Some(Default::default()));
        loop {
            for (key, register) in &registers {
                let client = &key[GRANTS.len()..];
                match &**key {
                    USERS => users = Some(users::decode(register)),
                    _ => self.gate().set(client, decode(register)),
                }
            }
            users.take().into_iter().for_each(|users| self.gate().set_users(users));
            let heard = registers.iter().map(|(key, it)| (key[GRANTS.len()..].into(), it.version));
            versions.send_modify(|all| all.extend(heard));
            self.gate().mark_filled();
            registers = changes.changed().await;
        }
    }

    fn serve_confirmations(&self, versions: watch::Receiver<Versions>) -> Handler {
        let (host, gate) = (self.host().clone(), self.gate().clone());
        self.peers().serve(move |_, AwaitGrants { client, version }, responder| {
            gate.mark_needed();
            let (timer, mut versions) = (host.clone(), versions.clone());
            let confirming = async move {
                let has_it =
                    |all: &Versions| *all.get(&client).unwrap_or(&Version::ZERO) >= version;
                let heard = async { versions.wait_for(has_it).await.is_ok() };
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
