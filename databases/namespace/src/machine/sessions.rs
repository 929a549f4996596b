//! Opening, moving and ending sessions. The liveness layer decides when one has been silent.

use stratum_layers::liveness::Watch;
use stratum_layers::sessions;
use stratum_stack::Addressed;

use super::{Command, Connect, Edit, Event, Namespace};
use crate::model::{Checked, Code, SessionId, Tenure, Zxid};
use crate::tree::{Node, Session, ephemerals};

impl Connect {
    /// What the connection holds, once this has taken effect as `zxid`.
    pub fn tenure(&self, zxid: Zxid) -> Tenure {
        Tenure { session: self.resume.unwrap_or(SessionId(zxid.0)), since: zxid }
    }
}

impl Edit<'_> {
    pub(super) fn connect(&mut self, connect: Connect) -> Checked {
        let (tenure, password) = (connect.tenure(self.zxid), connect.password);
        let id = tenure.session;
        if connect.resume.is_none() {
            self.totals.sessions += 1;
        } else if !Session::admits(self.txn, id, &password)? {
            return Err(Code::SessionExpired.into());
        }
        Session { password, held_since: tenure.since }.save(self.txn, id);
        let on_expiry = Addressed::to::<Namespace>(&Command::Expire(id));
        self.txn.ask(Watch::Start { id: id.number(), timeout: connect.timeout, on_expiry });
        self.events.push(Event::Connected(tenure));
        Ok(())
    }

    pub(super) fn end_session(&mut self, id: SessionId) -> Checked {
        Session::load(self.txn, id)?.ok_or(Code::SessionExpired)?;
        for path in ephemerals::list(self.txn, id, "")? {
            self.remove(&path, Node::load_known(self.txn, &path)?)?;
        }
        Session::erase(self.txn, id);
        self.totals.sessions -= 1;
        self.txn.ask(Watch::Stop { id: id.number() });
        self.txn.ask(sessions::Ended(id.number()));
        self.events.push(Event::Ended(id, self.zxid));
        Ok(())
    }
}
