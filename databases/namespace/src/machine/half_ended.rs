//! Keeps writes from the nodes that a session which has ended still owns. A write that they would
//! affect is deferred: it keeps its place among its connection's, and is sent again when they are gone.

use stratum_stack::{Abort, Failure, FailureKind};

use super::Edit;
use crate::model::acl::Credentials;
use crate::model::{Checked, Code, SessionId};
use crate::tree::{Lifetime, Node, Session, ephemerals};

const WAITS_FOR: &str = "it waits for the end of session ";

/// Why a write is to be sent again: this session has ended, and still owns nodes.
pub(crate) struct Deferral(pub SessionId);

impl Deferral {
    pub fn in_failure(failure: &Failure) -> Option<Self> {
        Some(Self(SessionId(failure.message.strip_prefix(WAITS_FOR)?.parse().ok()?)))
    }

    pub fn failure(&self) -> Failure {
        FailureKind::Overloaded.because(format!("{WAITS_FOR}{}", self.0.0))
    }
}

impl Edit<'_> {
    /// A node that a step names.
    pub(super) fn load(&mut self, path: &str) -> Checked<Option<Node>> {
        let node = Node::load(self.txn, path)?;
        if self.totals.has_ending_sessions
            && let Some(Node { lifetime: Lifetime::Ephemeral(owner), .. }) = node
            && Session::is_ending(self.txn, owner)?
        {
            return Err(self.wait_for(owner));
        }
        Ok(node)
    }

    pub(super) fn open(&mut self, path: &str, who: &Credentials, permission: i32) -> Checked<Node> {
        self.load(path)?.ok_or(Code::NoNode)?.if_permitted(self.txn, who, permission)
    }

    /// For a step whose outcome depends on the node's children.
    pub(super) fn check_children_are_live(&mut self, path: &str, node: &Node) -> Checked {
        if !self.totals.has_ending_sessions || node.child_count() == 0 {
            return Ok(());
        }
        let mut awaited = None;
        for ending in Session::ending_with_cursors(self.txn) {
            let (session, cursor) = ending?;
            // Looking must not make a valid multi too much work.
            if self.txn.is_step_over() || ephemerals::any_below(self.txn, session, path, &cursor)? {
                awaited = Some(session);
                break;
            }
        }
        awaited.map_or(Ok(()), |session| Err(self.wait_for(session)))
    }

    fn wait_for(&mut self, session: SessionId) -> Abort<Code> {
        self.txn.defer(Deferral(session).failure().message).into()
    }
}
