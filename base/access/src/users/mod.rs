//! Users, their passwords, and etcd's roles.
//!
//! A user is a client's name, as in a certificate. It has that name's grants and what its roles add,
//! whether it proves the name by a certificate or by a [`Login`].

mod as_hex;
pub mod digest_md5;
mod login;
mod password;
mod permission;
mod sealing;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stratum_types::Principal;

pub(crate) use self::login::PasswordChecks;
pub use self::login::{Login, Proof, TokenKey};
pub use self::password::Password;
pub use self::permission::{Bounds, KeyRange, Permission, Use};
pub(crate) use self::permission::{RoleRights, Roles};
pub use self::sealing::SealingKey;

/// Its users administer the cluster. It need not be added first.
pub const ROOT_ROLE: &str = "root";
const NAME_BYTES_MAX: usize = 256;

/// All of a cluster's. They are stored as one value, so that each change is atomic.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Users {
    /// Whether etcd's port takes passwords, and refuses callers who have proved no name.
    pub is_enabled: bool,
    /// Counts the changes.
    pub revision: u64,
    pub users: BTreeMap<String, User>,
    pub roles: BTreeMap<String, Vec<Permission>>,
    /// Tokens are signed with it, so none outlives a [`Change::Disable`]. Builds before the fourth
    /// format refuse the field even if it is zero.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub times_disabled: u64,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct User {
    pub password: Option<Password>,
    pub roles: BTreeSet<String>,
}

#[derive(Clone)]
pub enum Change {
    Enable,
    Disable,
    AddUser {
        user: String,
        password: Option<Password>,
    },
    DeleteUser {
        user: String,
    },
    ChangePassword {
        user: String,
        password: Password,
    },
    /// Adds the user if there is none.
    SetPassword {
        user: String,
        password: Password,
    },
    /// Lets SASL use each restored password that this key has sealed.
    Unseal(SealingKey),
    GrantRole {
        user: String,
        role: String,
    },
    RevokeRole {
        user: String,
        role: String,
    },
    AddRole {
        role: String,
    },
    DeleteRole {
        role: String,
    },
    /// Replaces any permission for the same keys.
    GrantPermission {
        role: String,
        permission: Permission,
    },
    RevokePermission {
        role: String,
        keys: KeyRange,
    },
}

/// It tells no password and no key.
impl std::fmt::Display for Change {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Enable => write!(f, "enable authentication"),
            Self::Disable => write!(f, "disable authentication"),
            Self::AddUser { user, .. } => write!(f, "add user {user}"),
            Self::DeleteUser { user } => write!(f, "delete user {user}"),
            Self::ChangePassword { user, .. } | Self::SetPassword { user, .. } => {
                write!(f, "set the password of {user}")
            }
            Self::Unseal(_) => write!(f, "unseal the passwords of a backup"),
            Self::GrantRole { user, role } => write!(f, "grant role {role} to {user}"),
            Self::RevokeRole { user, role } => write!(f, "revoke role {role} from {user}"),
            Self::AddRole { role } => write!(f, "add role {role}"),
            Self::DeleteRole { role } => write!(f, "delete role {role}"),
            Self::GrantPermission { role, .. } => write!(f, "grant a permission to role {role}"),
            Self::RevokePermission { role, .. } => {
                write!(f, "revoke a permission from role {role}")
            }
        }
    }
}

/// Nothing was changed. Where etcd has words for it, these are the same, since clients go by them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("root user does not exist")]
    NoRootUser,
    #[error("root user does not have root role")]
    NoRootRole,
    #[error("user name is empty")]
    EmptyUser,
    #[error("user name already exists")]
    UserExists,
    #[error("user name not found")]
    NoUser,
    #[error("role name is empty")]
    EmptyRole,
    #[error("role name already exists")]
    RoleExists,
    #[error("role name not found")]
    NoRole,
    #[error("role is not granted to the user")]
    RoleNotGranted,
    #[error("permission is not granted to the role")]
    PermissionNotGranted,
    #[error("invalid auth management")]
    Invalid,
    #[error("a name may have {NAME_BYTES_MAX} bytes")]
    LongName,
    #[error("a password must have from 1 to {} bytes, and must not be hashed", password::BYTES_MAX)]
    BadPassword,
    #[error("a permission's key may have 32 KiB, as any key")]
    LongKey,
    #[error("there is no room for more users, roles or permissions; delete some")]
    Full,
}

#[derive(Debug, thiserror::Error)]
pub enum ChangeError {
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// The change may have been saved.
    #[error("{0}")]
    Unavailable(String),
}

impl Users {
    /// For when the users are lost or cannot be read. They may have closed etcd's port, so it stays closed.
    pub fn unknown() -> Self {
        Self { is_enabled: true, ..Self::default() }
    }

    pub fn is_unused(&self) -> bool {
        *self == Self::default()
    }

    pub fn password_of(&self, user: &str) -> Option<&Password> {
        self.users.get(user)?.password.as_ref()
    }

    /// Says whether anyone may have lost a right or a password by it.
    pub fn apply(&mut self, change: Change) -> Result<bool, Rejection> {
        use Rejection::*;
        let takes_away = match change {
            Change::Enable => {
                let root = self.users.get(Principal::ROOT).ok_or(NoRootUser)?;
                ensure(root.roles.contains(ROOT_ROLE), NoRootRole)?;
                self.is_enabled = true;
                true
            }
            Change::Disable => {
                self.times_disabled += u64::from(std::mem::take(&mut self.is_enabled));
                true
            }
            Change::AddUser { user, password } => {
                check_name(&user, EmptyUser)?;
                ensure(!self.users.contains_key(&user), UserExists)?;
                self.users.insert(user, User { password, ..User::default() });
                false
            }
            Change::DeleteUser { user } => {
                ensure(!self.is_enabled || user != Principal::ROOT, Invalid)?;
                self.users.remove(&user).ok_or(NoUser)?;
                true
            }
            Change::ChangePassword { user, password } => {
                self.users.get_mut(&user).ok_or(NoUser)?.password.replace(password).is_some()
            }
            Change::SetPassword { user, password } => {
                check_name(&user, EmptyUser)?;
                self.users.entry(user).or_default().password.replace(password).is_some()
            }
            Change::Unseal(key) => {
                self.unseal(&key);
                false
            }
            Change::GrantRole { user, role } => {
                let user = self.users.get_mut(&user).ok_or(NoUser)?;
                ensure(role == ROOT_ROLE || self.roles.contains_key(&role), NoRole)?;
                user.roles.insert(role);
                false
            }
            Change::RevokeRole { user, role } => {
                ensure(!self.is_enabled || user != Principal::ROOT || role != ROOT_ROLE, Invalid)?;
                ensure(
                    self.users.get_mut(&user).ok_or(NoUser)?.roles.remove(&role),
                    RoleNotGranted,
                )?;
                true
            }
            Change::AddRole { role } => {
                check_name(&role, EmptyRole)?;
                ensure(!self.roles.contains_key(&role), RoleExists)?;
                self.roles.insert(role, Vec::new());
                false
            }
            Change::DeleteRole { role } => {
                ensure(!self.is_enabled || role != ROOT_ROLE, Invalid)?;
                self.roles.remove(&role).ok_or(NoRole)?;
                self.users.values_mut().for_each(|user| _ = user.roles.remove(&role));
                true
            }
            Change::GrantPermission { role, permission } => {
                let KeyRange { key, range_end } = &permission.keys;
                ensure(key.len().max(range_end.len()) <= permission::KEY_BYTES_MAX, LongKey)?;
                ensure(!permission.keys.is_empty(), Invalid)?;
                let held = self.roles.get_mut(&role).ok_or(NoRole)?;
                let replaces = remove(held, &permission.keys);
                held.insert(held.partition_point(|it| it.keys < permission.keys), permission);
                replaces
            }
            Change::RevokePermission { role, keys } => {
                ensure(
                    remove(self.roles.get_mut(&role).ok_or(NoRole)?, &keys),
                    PermissionNotGranted,
                )?;
                true
            }
        };
        self.revision += 1;
        Ok(takes_away)
    }
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

fn ensure(holds: bool, otherwise: Rejection) -> Result<(), Rejection> {
    holds.then_some(()).ok_or(otherwise)
}

fn check_name(name: &str, if_empty: Rejection) -> Result<(), Rejection> {
    ensure(!name.is_empty(), if_empty)?;
    ensure(name.len() <= NAME_BYTES_MAX, Rejection::LongName)
}

/// Says whether there was one.
fn remove(permissions: &mut Vec<Permission>, keys: &KeyRange) -> bool {
    permissions.extract_if(.., |it| it.keys == *keys).count() > 0
}
