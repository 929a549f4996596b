//! A lock, which is one ephemeral node. Its token is the zxid that made it.

use parking_lot::Mutex;
use stratum_namespace::model::Zxid;
use stratum_namespace::protocol::opcode::CREATE2;
use stratum_namespace::testing::calls::{Call, EPHEMERAL, call, delete, exists, open_acl};
use stratum_namespace::testing::client::Answer;

const PATH: &str = "/lock";

/// The newest token that any client has been given.
#[derive(Default)]
pub struct Lock(Mutex<Zxid>);

/// One session's side of the lock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Claim {
    /// It may own the node, since an answer was lost.
    #[default]
    Unsure,
    Asking,
    Free,
    Held(Zxid),
}

impl Lock {
    /// Whether this holder has a successor. If so its session is over, and must get no answer to
    /// anything that it sends from now on.
    pub fn has_passed_on(&self, claim: Claim) -> bool {
        matches!(claim, Claim::Held(token) if token < *self.0.lock())
    }

    /// What a session has, by the answer to its last [`next_request`](Claim::next_request).
    pub fn conclude(&self, session: i64, answer: &Answer) -> Claim {
        let stat = answer.as_ref().ok().and_then(|body| body.stat);
        let Some(stat) = stat.filter(|stat| stat.ephemeral_owner == session) else {
            return Claim::Free;
        };
        let mut newest = self.0.lock();
        *newest = stat.czxid.max(*newest);
        Claim::Held(stat.czxid)
    }
}

impl Claim {
    pub fn next_request(&mut self) -> Option<Call> {
        match std::mem::replace(self, Self::Asking) {
            Self::Unsure => Some(exists(PATH)),
            Self::Asking => None,
            Self::Free => Some(call(CREATE2, (PATH, "", open_acl(), EPHEMERAL))),
            Self::Held(_) => Some(delete(PATH)),
        }
    }

    pub fn lose_connection(&mut self) {
        if *self == Self::Asking {
            *self = Self::Unsure;
        }
    }
}
