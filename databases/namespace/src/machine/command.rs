//! What goes into the state machine, and what comes out. Commands are kept in the log, so these
//! types may change only as `docs/formats.md` says.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_types::wire::Few;

use crate::model::acl::{Acl, Credentials};
use crate::model::{Change, Code, ConnectionEpoch, Data, Password, SessionId, Stat, Zxid};

/// As a replica decodes it: a write's paths and data are slices of the entry.
pub(super) type Borrowed<'a> = Command<Few<Step<&'a str, &'a [u8]>>>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command<Steps = Vec<Step>> {
    Connect(Connect),
    /// Takes all of the steps, or none.
    Write {
        epoch: ConnectionEpoch,
        credentials: Credentials,
        steps: Steps,
        /// For steps that make TTL nodes. There is none in the first format, and those are not counted.
        ttl_quota: Option<TtlQuota>,
    },
    Close(ConnectionEpoch),
    /// From the liveness layer: the session's client has been silent for too long.
    Expire(SessionId),
    /// From a timer: this container or TTL node may be due to go.
    Reap(String),
    /// From a timer: deletes more ephemeral nodes of a session that has ended.
    Clear {
        session: SessionId,
        from: String,
    },
    /// Replaces the lines of `/zookeeper/config`.
    ListServers(String),
    Import(stratum_import::Step<super::Record>),
    /// From format 5: ends a TTL node that is dated ahead and has had its life, unless it has changed.
    EndLife {
        path: String,
        modified: Zxid,
    },
    /// From format 6: resumes an imported session, which is this client's alone from then on.
    Adopt {
        connect: Connect,
        client: String,
    },
    /// From format 8: records persistent watches, at the expense of this client's share.
    Watch {
        epoch: ConnectionEpoch,
        client: String,
        paths: Vec<String>,
        /// For watches that are on record: they have missed no deletion from this zxid until then.
        quiet_since: Option<Zxid>,
    },
    Unwatch {
        epoch: ConnectionEpoch,
        path: String,
    },
    /// From a job: drops more watches of a session that has ended.
    ForgetWatches {
        session: SessionId,
        from: String,
    },
    /// From format 8: nobody can tell what a persistent watch has missed, so its session may not go on.
    Forfeit(ConnectionEpoch),
}

/// The limits are a node's settings, so they come with the command.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TtlQuota {
    pub client: String,
    pub client_nodes_max: u64,
    pub nodes_max: u64,
}

/// Gives a connection a new session, or takes one over from its last connection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Connect {
    pub resume: Option<SessionId>,
    pub password: Password,
    pub timeout: Duration,
    /// It resumes only if the session's newest connection is still this one. Otherwise a command
    /// that lands late would take the session from where its client has since gone.
    pub if_held_since: Option<Zxid>,
}

/// A `version` of −1 matches any.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step<Path = String, Body = Bytes> {
    Create(Create<Path, Body>),
    Delete { path: Path, version: i32 },
    SetData { path: Path, data: Option<Body>, version: i32 },
    SetAcl { path: Path, acl: Acl, version: i32 },
    Check { path: Path, version: i32 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Create<Path = String, Body = Bytes> {
    pub path: Path,
    pub data: Option<Body>,
    pub acl: Acl,
    /// ZooKeeper's number for the mode.
    pub flags: i32,
    /// In milliseconds, or negative for none.
    pub ttl: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    pub zxid: Zxid,
    /// One for each step of a write.
    pub effects: Vec<Effect>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    Created(String, Stat),
    Updated(Stat),
    Done,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejection {
    /// The last command that had taken effect.
    pub zxid: Zxid,
    pub code: Code,
    /// How many steps passed before the one that failed.
    pub step: usize,
}

/// News for the frontends.
#[derive(Clone, Debug)]
pub enum Event {
    /// With what the node has become, unless it was deleted.
    Node(Arc<Notice>, Option<NodeImage>),
    /// Any earlier connection of the session is void.
    Connected(ConnectionEpoch),
    Ended(SessionId, Zxid),
    /// One of several steps that delete the nodes of a session that has ended.
    Cleared {
        zxid: Zxid,
        session: SessionId,
        has_more: bool,
    },
    /// No watch fires for it, but it decides who hears of changes below the node.
    AclReplaced {
        zxid: Zxid,
        path: String,
        old: Arc<Acl>,
        image: NodeImage,
    },
    /// A step of an import, which may give earlier zxids another meaning.
    Imported(Zxid),
    /// A command that had no other event. Frontends learn each zxid from an event.
    Quiet(Zxid),
}

/// A change to one node. All of its watchers share one of these.
#[derive(Debug)]
pub struct Notice {
    pub zxid: Zxid,
    pub change: Change,
    pub path: String,
    /// The node's, since only those who may read a node may hear of it.
    pub acl: Arc<Acl>,
}

/// What a client could read of a node just after a change.
#[derive(Clone, Debug)]
pub struct NodeImage {
    pub stat: Stat,
    pub acl: Arc<Acl>,
    /// Left out if the data is large, and the change did not touch it.
    pub data: Option<Data>,
}

impl Event {
    pub fn zxid(&self) -> Zxid {
        match self {
            Self::Node(notice, _) => notice.zxid,
            Self::Connected(epoch) => epoch.since,
            Self::Ended(_, zxid)
            | Self::Cleared { zxid, .. }
            | Self::AclReplaced { zxid, .. }
            | Self::Imported(zxid)
            | Self::Quiet(zxid) => *zxid,
        }
    }
}
