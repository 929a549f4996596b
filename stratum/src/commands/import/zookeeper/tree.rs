//! A ZooKeeper's nodes and sessions in the scratch store. A parent's key sorts before its children's.

use stratum_namespace::machine::{Lifetime, NodeRecord, Record, is_system_node};
use stratum_namespace::model::{SessionId, Zxid};

use super::Owners;
use crate::commands::import::scratch::{RECORDS, Scratch};
use crate::commands::import::{Reading, counted};

const NODES: &[u8] = &[RECORDS, b'n'];
const SESSIONS: &[u8] = &[RECORDS, b's'];
/// Followed by a session and a path, which that session has owned at some time.
const OWNED: &[u8] = b"e";
const SYSTEM_NODES: &[u8] = b"z";

#[derive(Clone, Copy)]
pub struct Tree<'a>(pub &'a Scratch);

impl Tree<'_> {
    pub fn get(self, path: &str) -> anyhow::Result<Option<NodeRecord>> {
        Ok(match self.0.get(&node_key(path))? {
            Some(Record::Node(node)) => Some(node),
            _ => None,
        })
    }

    /// Also those that are not imported.
    pub fn nodes(self) -> impl Iterator<Item = anyhow::Result<NodeRecord>> {
        self.0.values(NODES).chain(self.0.values(SYSTEM_NODES)).filter_map(|record| match record {
            Ok(Record::Node(node)) => Some(Ok(node)),
            Ok(Record::Session { .. }) => None,
            Err(error) => Some(Err(error)),
        })
    }

    /// An ephemeral node's session comes with it, so that none is left without one.
    pub fn put(self, node: NodeRecord) -> anyhow::Result<()> {
        if let Lifetime::Ephemeral(owner) = node.lifetime {
            self.open_session(owner)?;
            self.0
                .put(&[OWNED, &owner.0.to_be_bytes(), node.path.as_bytes()].concat(), &node.path)?;
        }
        self.0.put(&node_key(&node.path), &Record::Node(node))
    }

    pub fn delete(self, path: &str) -> anyhow::Result<()> {
        self.0.delete(&node_key(path))
    }

    pub fn has_session(self, id: SessionId) -> anyhow::Result<bool> {
        Ok(self.0.get::<Record>(&session_key(id))?.is_some())
    }

    pub fn open_session(self, id: SessionId) -> anyhow::Result<()> {
        self.0.put(&session_key(id), &Owners::default().record_of(id)?)
    }

    /// Once it is known which sessions are left open.
    pub fn assign(self, owners: &Owners) -> anyhow::Result<()> {
        for id in owners.named_sessions() {
            anyhow::ensure!(
                self.has_session(id)?,
                "--session-owner names the session {:#x}, which the source does not have. Correct \
                 the ID, or leave it out if that session has ended",
                id.0
            );
        }
        for record in self.0.values(SESSIONS) {
            if let Record::Session { id, .. } = record? {
                self.0.put(&session_key(id), &owners.record_of(id)?)?;
            }
        }
        Ok(())
    }

    /// Returns the paths of its ephemeral nodes, which are still there.
    pub fn close_session(self, id: SessionId) -> anyhow::Result<Vec<String>> {
        self.0.delete(&session_key(id))?;
        let mut owned = Vec::new();
        for path in self.0.values::<String>(&[OWNED, &id.0.to_be_bytes()].concat()) {
            let node = self.get(&path?)?.filter(|it| it.lifetime == Lifetime::Ephemeral(id));
            owned.extend(node.map(|it| it.path));
        }
        Ok(owned)
    }

    /// Zxids go on in the epoch after `last`, as after an election. Clients may have seen later ones
    /// in its own epoch, since each session that opens or closes takes one.
    pub fn describe(self, last: Zxid) -> anyhow::Result<Reading> {
        let nodes = counted(self.0.count(NODES)?, "node");
        let sessions = counted(self.0.count(SESSIONS)?, "session");
        let is_planted = |it: &Record| {
            let planted = ["/zookeeper", "/zookeeper/config", "/zookeeper/quota"];
            matches!(it, Record::Node(node) if planted.contains(&&*node.path))
        };
        let others = self.0.values(SYSTEM_NODES).filter(|it| !it.as_ref().is_ok_and(is_planted));
        let others = others.count() as u64;
        let omission = format!("{} below /zookeeper, such as quotas", counted(others, "node"));
        Ok(Reading {
            last_token: last.0.max(0).cast_unsigned() | u64::from(u32::MAX),
            contents: format!("{nodes} and {sessions}, as of zxid {:#x}", last.0),
            omissions: Vec::from_iter((others > 0).then_some(omission)),
        })
    }
}

fn node_key(path: &str) -> Vec<u8> {
    [if is_system_node(path) { SYSTEM_NODES } else { NODES }, path.as_bytes()].concat()
}

fn session_key(id: SessionId) -> Vec<u8> {
    [SESSIONS, &id.0.to_be_bytes()].concat()
}
