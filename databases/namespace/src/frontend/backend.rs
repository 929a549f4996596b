//! What stands behind a frontend: this node's replica, or at a gateway the stream to one.

use serde::{Deserialize, Serialize};
use stratum_access::Account;
use stratum_stack::{Answer, Fault, Format, Replica, View};
use stratum_types::NodeId;

use super::claimant::Claimant;
use super::connection::Serve;
use super::hangup::Hangup;
use super::hub::{Client, Hub};
use super::mailbox::Mailbox;
use crate::Namespace;
use crate::machine::Command;
use crate::model::{ConnectionEpoch, SessionId, Zxid};
use crate::tree::Totals;

/// All that a connection needs until it has its session.
pub(super) trait Backend: Serve {
    /// While this is false, the node takes no new connection.
    fn is_open(&self) -> bool;

    fn node(&self) -> NodeId;

    fn format(&self) -> Format;

    /// There is none while it cannot serve.
    fn condition(&self) -> impl Future<Output = Option<Condition>> + Send;

    fn data_bytes(&self) -> impl Future<Output = Option<u64>> + Send;

    fn keep_alive(&self, session: SessionId, client: &str);

    /// Connections wait to be heard: those of one client, or of any.
    fn note_backlog(&self, client: Option<&str>);

    /// So that the session does not expire while its hello waits. Says whether there may be one.
    fn renew_at_once(&self, claimant: &Claimant, client: &str) -> Result<bool, Hangup>;

    /// A client that tries in vain to resume its session is alive, and its next try may not even be heard.
    fn hear_unanswered(&self, claimant: &Claimant, client: &str);

    fn standing(
        &self,
        claimant: &Claimant,
        account: &Account,
        freshness: Freshness,
    ) -> impl Future<Output = Result<Standing, Hangup>> + Send;

    /// Proposes a command that opens or resumes a session. It may take effect more than once.
    fn connect(
        &self,
        command: &Command,
        account: &Account,
        is_urgent: bool,
    ) -> impl Future<Output = Result<Answer<Namespace>, Hangup>> + Send;

    /// From now on the connection is dismissed when its session ends or moves.
    fn attach(
        &self,
        hub: &Hub,
        client: Client,
        account: &Account,
    ) -> Result<(Mailbox, Self::Calls), Hangup>;

    /// Fails if that had happened before.
    fn confirm_attached(
        &self,
        epoch: ConnectionEpoch,
        account: &Account,
    ) -> impl Future<Output = Result<(), Hangup>> + Send;
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Freshness {
    Stale,
    AfterBarrier,
}

/// What one view says of a hello.
#[derive(Serialize, Deserialize)]
pub(super) struct Standing {
    /// Whether the namespace has come as far as what the client has seen.
    pub has_passed: bool,
    /// Of the session to resume, if that is open and may be the caller's.
    pub held_since: Option<Zxid>,
}

impl Standing {
    pub fn of(view: &View, claimant: &Claimant) -> Result<Self, Fault> {
        let has_passed = Totals::has_passed(view, claimant.hello.last_seen)?;
        Ok(Self { has_passed, held_since: claimant.session(view)?.map(|it| it.held_since) })
    }
}

/// For the four-letter words.
pub(super) struct Condition {
    pub totals: Totals,
    pub role: Role,
}

#[derive(Clone, Copy)]
pub(super) enum Role {
    Standalone,
    /// Its followers are the other replicas that answer.
    Leader {
        replicas: usize,
        followers: usize,
    },
    Follower {
        replicas: usize,
    },
    /// A gateway on a node that has no replica.
    Observer,
}

impl Role {
    pub fn of(replica: &Replica) -> Self {
        let members = replica.members();
        match members.replicas.len() {
            1 => Self::Standalone,
            replicas if members.leader == replica.node() => {
                Self::Leader { replicas, followers: replica.replicas_up() - 1 }
            }
            replicas => Self::Follower { replicas },
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Standalone => "standalone",
            Self::Leader { .. } => "leader",
            Self::Follower { .. } => "follower",
            Self::Observer => "observer",
        }
    }
}
