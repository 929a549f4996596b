//! Who may resume a session. Its password decides, unless it was imported: that password is no secret.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stratum_access::users::Login;
use stratum_access::{Account, Permit, Right};
use stratum_stack::{Fault, Feature, View};
use stratum_types::Principal;

use super::{WHOLE, session_password};
use crate::model::path::ROOT;
use crate::protocol::handshake::Hello;
use crate::tree::{Session, ephemerals};

/// A caller that has said hello.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Claimant {
    pub hello: Hello,
    /// There is none without TLS, or before a login.
    name: Option<Arc<str>>,
    may_write: bool,
}

/// The name that layers see. It is the one whose rights the connection has, so a certificate's comes before a login.
pub(super) fn sender_of<'a>(account: &'a Account, user: Option<&'a str>) -> &'a str {
    user.filter(|_| !account.is_named()).unwrap_or(account.client_name())
}

impl Claimant {
    pub fn new(hello: Hello, permit: &Permit) -> Self {
        let name = match permit.principal() {
            Principal::Client(name) => Some(name[..].into()),
            _ => None,
        };
        Self { hello, name, may_write: permit.allows(Right::Write, WHOLE) }
    }

    pub fn logged_in(hello: Hello, login: &Login) -> Self {
        Self { name: Some(login.user[..].into()), ..Self::new(hello, &login.permit) }
    }

    /// Its name, if it asks for an imported session.
    pub fn as_adopter(&self) -> Option<&str> {
        let is_imported = self.hello.password? == self.hello.resume?.password_in_zookeeper();
        self.name.as_deref().filter(|_| is_imported)
    }

    /// The session that it asks for, if that is open and may be its own.
    pub fn session(&self, view: &View) -> Result<Option<Session>, Fault> {
        let Some((id, password)) = self.hello.resume.zip(self.hello.password) else {
            return Ok(None);
        };
        let session = Session::unlock(view, id, &session_password::stored(password))?;
        let (Some(name), Some(Session { owners, held_since, .. })) = (self.as_adopter(), &session)
        else {
            return Ok(session);
        };
        let may_adopt = match (Session::adopter(view, id)?, owners) {
            (Some(adopter), _) => adopter == name,
            (None, Some(owners)) => owners.iter().any(|owner| owner == name),
            // An older program imported it, and nobody has come back for it yet.
            (None, None) if held_since.0 == 0 && view.has(Feature::ImportNamesSessionOwners) => {
                false
            }
            (None, None) => self.may_write || !ephemerals::any_at_or_below(view, id, ROOT)?,
        };
        Ok(session.filter(|_| may_adopt))
    }
}
