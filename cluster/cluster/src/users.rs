//! Users, passwords and roles: one MetaStore register, which gates follow with the grants.

use stratum_access::users::{Change, ChangeError, Rejection, SealingKey, Users};
use stratum_log::{MetaStore, Swap, Version, Versioned};
use stratum_stack::Feature;

use crate::access::GRANTS;
use crate::map::{from_json, to_json};
use crate::{Node, Subject};

/// It lies among the grants, under the empty name, which no client can have. So it is followed,
/// confirmed and saved for a recovery as they are.
pub(crate) const USERS: &str = GRANTS;
/// A little under what a register holds, so that there is always room to take something away.
const BYTES_MAX: usize = (1 << 20) - (4 << 10);

impl Node {
    pub async fn users(&self) -> Result<Users, ChangeError> {
        parse(&self.meta().read(USERS).await.map_err(unavailable)?)
    }

    /// With nothing that logs in. The same users always give the same.
    pub(crate) async fn users_for_backup(&self) -> Result<Users, ChangeError> {
        let (users, key) = (self.users().await?, SealingKey::new(&self.settings().secret));
        if !self.format().has(Feature::BackupsSealLogins) {
            return Ok(users);
        }
        Ok(self.host().unblock(move || users.sealed(&key)).await)
    }

    /// A backup's users, with those passwords unsealed that this cluster's own secret opens.
    pub(crate) fn unseal(&self, users: &Users) -> Users {
        let mut users = users.clone();
        users.unseal(&SealingKey::new(&self.settings().secret));
        users
    }

    /// Returns once every node that answers goes by the change. One that takes anything away fails,
    /// though it is saved, unless every node does.
    pub async fn change_users(&self, change: Change) -> Result<(), ChangeError> {
        let takes_away = self.save_users(change).await?;
        let confirmed = self.confirm_users().await;
        if takes_away { confirmed } else { Ok(()) }
    }

    /// For callers that have no tickets. It voids those of operators' commands that are still on their way.
    pub async fn change_users_without_ticket(&self, change: Change) -> Result<(), ChangeError> {
        // Those commands only set passwords and delete users.
        if matches!(
            change,
            Change::AddUser { .. } | Change::DeleteUser { .. } | Change::ChangePassword { .. }
        ) {
            self.void_tickets(Subject::Access).await.map_err(unavailable)?;
            // A change that is rejected writes nothing, and would not stop one that is past its ticket.
            self.rewrite_users().await?;
        }
        self.change_users(change).await
    }

    /// Waits for no node to hear of the change. Returns whether it takes anything away.
    pub async fn save_users(&self, change: Change) -> Result<bool, ChangeError> {
        self.refresh_whole_map().await.map_err(unavailable)?;
        let mut register = self.meta().read(USERS).await.map_err(unavailable)?;
        loop {
            let mut users = parse(&register)?;
            let takes_away = users.apply(change.clone())?;
            let json = to_json(&users);
            if json.len() > BYTES_MAX && !takes_away {
                return Err(Rejection::Full.into());
            }
            self.check_ticket().await.map_err(unavailable)?;
            let swapping = self.meta().swap(USERS, register.version, json);
            match swapping.await.map_err(unavailable)? {
                Swap::Done(_) => return Ok(takes_away),
                Swap::Lost(newer) => register = newer,
            }
        }
    }

    /// Rewrites the users as they are. A change that was under way has then landed, or must begin again.
    pub async fn rewrite_users(&self) -> Result<Users, ChangeError> {
        let register = self.meta().read(USERS).await.map_err(unavailable)?;
        let same = to_json(&parse(&register)?);
        self.meta().swap(USERS, register.version, same).await.map_err(unavailable)?;
        self.users().await
    }

    /// As [`confirm_grants`](Self::confirm_grants).
    pub async fn confirm_users(&self) -> Result<(), ChangeError> {
        match &*self.nodes_behind_on("").await.map_err(unavailable)? {
            "" => Ok(()),
            behind => Err(unavailable(format!(
                "the users and roles are saved, but not confirmed by {behind}, where the old ones \
                 may still hold; bring those back, or stop and drain them, and run \
                 `stratum access confirm` with a user's name"
            ))),
        }
    }
}

/// What cannot be read lets nobody in.
pub(crate) fn decode(register: &Versioned) -> Users {
    parse(register).unwrap_or_else(|_| Users::unknown())
}

fn parse(register: &Versioned) -> Result<Users, ChangeError> {
    if register.version == Version::ZERO {
        return Ok(Users::default());
    }
    from_json(&register.value).map_err(|_| unavailable("cannot read the users; upgrade this node"))
}

fn unavailable(why: impl ToString) -> ChangeError {
    ChangeError::Unavailable(why.to_string())
}
