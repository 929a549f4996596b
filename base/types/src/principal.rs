//! Who is at the other end of a connection.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::NodeId;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Principal {
    /// The connection has no TLS, so nothing is known, and nothing is refused.
    Anyone,
    Node(NodeId),
    Client(ClientName),
    /// It has TLS but showed no certificate. It has no rights until it gives a password.
    Unauthenticated,
}

/// A certificate's common name, which alone says who its holder is.
#[derive(Clone, Eq, Serialize, Deserialize)]
pub struct ClientName {
    name: Arc<str>,
    /// The certificate's whole subject, as RFC 2253 writes it. ZooKeeper's ACLs name that.
    pub subject: Option<Arc<str>>,
    /// The instance that it asks for, by the name that it dialled or else by its certificate.
    pub instance: Option<Arc<str>>,
}

impl From<&str> for ClientName {
    fn from(name: &str) -> Self {
        Self { name: name.into(), subject: None, instance: None }
    }
}

impl std::ops::Deref for ClientName {
    type Target = str;

    fn deref(&self) -> &str {
        &self.name
    }
}

impl PartialEq for ClientName {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl fmt::Debug for ClientName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.name.fmt(f)
    }
}

impl Principal {
    /// The client that has every right without being given any, so that there is always one who
    /// can found a cluster, recover it, and give rights to others.
    pub const ROOT: &str = "root";

    /// The instance of a database that it asks for, if any. Asking gives it no right there.
    pub fn instance(&self) -> Option<&str> {
        if let Self::Client(name) = self { name.instance.as_deref() } else { None }
    }

    /// Whether it may be taken at its word that it is this node.
    pub fn may_be(&self, node: NodeId) -> bool {
        *self == Self::Anyone || *self == Self::Node(node)
    }
}

impl fmt::Display for Principal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Anyone => f.write_str("anyone"),
            Self::Node(node) => write!(f, "node {node}"),
            Self::Client(name) => write!(f, "client {name:?}"),
            Self::Unauthenticated => f.write_str("a caller without a certificate"),
        }
    }
}

/// Whom a node does some work for. Clients take turns, so that none can make the rest wait for all
/// of its own. It means nothing on another node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClientId(pub u64);
