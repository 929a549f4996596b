//! The HTTP endpoints that give rights and passwords, and take them away.

use std::collections::{BTreeMap, BTreeSet};

use axum::extract::State;
use axum::routing::get;
use axum::{Extension, Json, Router};
use serde::{Deserialize, Serialize};
use stratum_access::users::{Change, ChangeError, SealingKey};
use stratum_access::{Grant, Permit};
use stratum_cluster::{AdminError, Node};
use stratum_types::Principal;

use super::http::{Refusal, Reply, reply};

/// Is answered with the client's grants as they are then. Unless it only gives rights, it is
/// answered once every node goes by those.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Amendment {
    pub client: String,
    #[serde(default)]
    pub revoke_all: bool,
    #[serde(default)]
    pub revoke: Vec<Grant>,
    #[serde(default)]
    pub grant: Vec<Grant>,
}

/// It has no `Debug`, so that no log shows it.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewPassword {
    pub user: String,
    pub password: String,
}

/// The `secret` of the cluster that was backed up. It has no `Debug` either.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Unsealing {
    pub secret: String,
}

pub(super) fn routes() -> Router<Node> {
    Router::new()
        .route("/v1/access", get(list).post(amend))
        .route("/v1/users", get(list_users).post(set_password))
        .route("/v1/users/sealed", get(list_sealed).post(unseal))
}

async fn list_sealed(State(node): State<Node>) -> Reply<Vec<String>> {
    Ok(Json(node.users().await.map_err(refusal)?.names_of_sealed()))
}

async fn unseal(State(node): State<Node>, Json(Unsealing { secret }): Json<Unsealing>) -> Reply {
    let change = Change::Unseal(SealingKey::new(secret.as_bytes()));
    node.change_users(change).await.map(Json).map_err(refusal)
}

/// Each user's roles.
async fn list_users(State(node): State<Node>) -> Reply<BTreeMap<String, BTreeSet<String>>> {
    let users = node.users().await.map_err(refusal)?.users;
    Ok(Json(users.into_iter().map(|(name, user)| (name, user.roles)).collect()))
}

async fn set_password(
    State(node): State<Node>,
    Extension(permit): Extension<Permit>,
    Json(new): Json<NewPassword>,
) -> Reply {
    let NewPassword { user, password } = new;
    let hashing = node.gate().hash_password(node.host(), &user, password, true);
    let password = hashing.await.map_err(|why| refusal(why.into()))?;
    let change = Change::SetPassword { user, password };
    permit.audited(change.to_string(), node.change_users(change)).await.map(Json).map_err(refusal)
}

/// Deletes the client's user, if it has one.
async fn delete_user(node: &Node, client: &str) -> Result<(), ChangeError> {
    if node.rewrite_users().await?.users.contains_key(client) {
        node.save_users(Change::DeleteUser { user: client.into() }).await?;
    }
    Ok(())
}

pub(super) fn refusal(error: ChangeError) -> Refusal {
    Refusal(match error {
        ChangeError::Rejected(why) => AdminError::Invalid(why.to_string()),
        ChangeError::Unavailable(why) => AdminError::Unavailable(why),
    })
}

async fn list(State(node): State<Node>) -> Reply<BTreeMap<String, Vec<Grant>>> {
    reply(node.grants().await)
}

async fn amend(State(node): State<Node>, Json(amendment): Json<Amendment>) -> Reply<Vec<Grant>> {
    let Amendment { client, revoke_all, revoke, grant } = amendment;
    if client == Principal::ROOT || !(1..=256).contains(&client.len()) {
        let why = "name a client other than root, which always has every right";
        return Err(Refusal(AdminError::Invalid(why.into())));
    }
    for (database, name) in grant.iter().filter_map(|it| it.on.split_once('/')) {
        node.find_instance(database, name).await.map_err(Refusal)?;
    }
    let amending = node.change_grants(&client, |grants| {
        grants.retain(|held| !revoke_all && !revoke.contains(held));
        grants.extend(grant.iter().cloned());
    });
    let grants = amending.await.map_err(Refusal)?;
    // All is saved before any node is asked, since a failure to confirm says that it is.
    if revoke_all {
        delete_user(&node, &client).await.map_err(refusal)?;
    }
    let only_gives = !revoke_all && revoke.is_empty() && !grant.is_empty();
    if !only_gives {
        let (of_grants, of_user) =
            futures::join!(node.confirm_grants(&client), node.confirm_users());
        of_grants.map_err(Refusal)?;
        of_user.map_err(refusal)?;
    }
    Ok(Json(grants))
}
