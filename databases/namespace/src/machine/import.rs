//! What an import from ZooKeeper means to this database.
//!
//! It begins only while there is no session, and none opens until it is over. So nobody reads the
//! tree meanwhile.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_import::{Deferred, Importable, Phase, Rows, Step};
use stratum_stack::{Abort, Addressed, Fault, Feature, Read, Txn, WallTime};

use super::roots::{SYSTEM, is_root};
use super::{Command, Edit, Namespace};
use crate::model::acl::{Acl, Credentials, Grant};
use crate::model::path::{self, ROOT};
use crate::model::{Code, Data, Password, SessionId, Zxid};
use crate::tree::{Lifetime, Node, Session, Staged, Totals, children, ephemerals};

/// How long an imported session waits for its client, who then asks for its own timeout again.
const SESSION_TIMEOUT: Duration = Duration::from_secs(60);
/// Where the root is kept as it was, in case the import is discarded. No node has this path.
const FORMER_ROOT: &str = "";
/// New sessions are numbered by zxids, which in practice stay below this.
const REACHABLE_ID_MAX: i64 = 1 << 48;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// It comes after its parent.
    Node(NodeRecord),
    Session {
        id: SessionId,
        password: Password,
        /// The only clients that may resume it. There is no such list without TLS.
        owners: Option<Vec<String>>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    pub path: String,
    pub data: Data,
    pub lifetime: Lifetime,
    pub acl: Acl,
    pub acl_version: i32,
    pub created: (Zxid, WallTime),
    pub modified: (Zxid, WallTime),
    pub version: i32,
    /// The number of its next sequential child.
    pub children_made: i32,
    pub children_changed: Zxid,
}

/// Whether a node is `/zookeeper` or below it. Those describe a server, so none is imported.
pub fn is_system_node(path: &str) -> bool {
    path.strip_prefix(SYSTEM).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

impl Totals {
    pub(super) fn check_takes<Steps>(&self, command: &Command<Steps>) -> Result<(), Code> {
        match command {
            Command::Connect(_) | Command::Adopt { .. } if self.import.is_some() => {
                Err(Code::ConnectionLoss)
            }
            _ => Ok(()),
        }
    }
}

impl Importable for Namespace {
    type Record = Record;

    fn command_for(step: Step<Record>) -> Command {
        Command::Import(step)
    }

    fn name_of(record: &Record) -> String {
        match record {
            Record::Node(node) => format!("the node {:.200}", format!("{:?}", node.path)),
            Record::Session { id, .. } => format!("the session {:#x}", id.0),
        }
    }

    fn request_bytes(record: &Record) -> usize {
        let Record::Node(node) = record else { return 0 };
        node.path.len() + node.data.as_ref().map_or(0, |data| data.len())
    }

    fn check(record: &Record) -> Result<(), &'static str> {
        let Record::Node(node) = record else { return Ok(()) };
        if path::validate(&node.path).is_err() || is_system_node(&node.path) {
            Err("has a path that is too long or deep, or not allowed")
        } else if node.acl.clone().resolve(&Credentials::default()).is_err() {
            Err("has an ACL that is missing, has over 16 KiB, or has a scheme other than world, \
                 digest, sasl, x509 and ip for IPv4")
        } else if node.path == ROOT && node.lifetime != Lifetime::Persistent {
            Err("must be persistent")
        } else {
            Ok(())
        }
    }

    fn check_in_importer(record: &Record) -> Result<(), &'static str> {
        if let Record::Node(NodeRecord { acl: Acl::Listed(grants), .. }) = record
            && grants.iter().any(Grant::has_foreign_digest)
        {
            return Err("has an ACL with a digest of another digestAlg than SHA1, which no login \
                        would match here; change that ACL in ZooKeeper first");
        }
        Self::check(record)
    }

    fn feature_for(record: &Record) -> Option<Feature> {
        matches!(record, Record::Session { owners: Some(_), .. })
            .then_some(Feature::ImportNamesSessionOwners)
    }

    fn token_of(record: &Record) -> u64 {
        let highest = match record {
            Record::Node(it) => it.created.0.max(it.modified.0).max(it.children_changed).0,
            Record::Session { id, .. } if id.0 < REACHABLE_ID_MAX => id.0,
            Record::Session { .. } => 0,
        };
        highest.try_into().unwrap_or(0)
    }

    fn obstacle(state: &impl Read) -> Result<Option<String>, Fault> {
        for node in Node::all_below(state, ROOT) {
            let (path, _) = node?;
            if !is_root(&path) {
                return Ok(Some(format!("it has the node {path:?}")));
            }
        }
        let sessions = Totals::load(state)?.sessions;
        Ok((sessions > 0).then(|| {
            format!("it has open sessions ({sessions}); stop their clients, and let them expire")
        }))
    }

    fn staged(
        state: &impl Read,
        from: &[u8],
    ) -> impl Iterator<Item = Result<(Bytes, Record), Fault>> {
        let is_planted =
            |row: &Result<_, _>| matches!(row, Ok((_, Staged::Node(at, _))) if is_system_node(at));
        Staged::all(state, from).filter(move |row| !is_planted(row)).map(|row| {
            let (cursor, staged) = row?;
            let record = match staged {
                Staged::Node(path, node) => Record::Node(NodeRecord::of(state, path, node)?),
                Staged::Session(id, it) => {
                    Record::Session { id, password: it.password, owners: it.owners }
                }
            };
            Ok((cursor, record))
        })
    }
}

impl NodeRecord {
    fn of(state: &impl Read, path: String, node: Node) -> Result<Self, Fault> {
        Ok(Self {
            data: node.data(state, &path)?,
            path,
            lifetime: node.lifetime,
            acl: node.acl,
            acl_version: node.acl_version,
            created: node.created,
            modified: node.modified,
            version: node.version,
            children_made: node.children_made,
            children_changed: node.children_changed,
        })
    }

    /// Leaves `node` its children, and its place among its parent's.
    fn save_as(self, txn: &mut Txn, node: &mut Node) {
        (node.lifetime, node.acl, node.acl_version) = (self.lifetime, self.acl, self.acl_version);
        (node.created, node.modified, node.version) = (self.created, self.modified, self.version);
        (node.children_made, node.children_changed) = (self.children_made, self.children_changed);
        node.set_data(txn, &self.path, self.data);
        node.save(txn, &self.path);
    }
}

impl Rows for Edit<'_> {
    type Database = Namespace;

    fn txn(&mut self) -> &mut Txn {
        self.txn
    }

    fn enter(&mut self, phase: Option<Phase>) -> Result<(), Fault> {
        match (std::mem::replace(&mut self.totals.import, phase), phase) {
            (None, _) => self.copy_node(ROOT, FORMER_ROOT)?,
            (Some(ended), None) => {
                if ended == Phase::Discarding {
                    self.copy_node(FORMER_ROOT, ROOT)?;
                }
                Node::load_known(self.txn, FORMER_ROOT)?.erase(self.txn, FORMER_ROOT);
            }
            (Some(_), Some(_)) => {}
        }
        Ok(())
    }

    fn stage(&mut self, _: u32, record: Record) -> Result<Option<Deferred>, Abort<String>> {
        match record {
            Record::Node(root) if root.path == ROOT => {
                let mut node = Node::load_known(self.txn, ROOT)?;
                root.save_as(self.txn, &mut node);
                Ok(None)
            }
            Record::Node(node) => self.stage_node(node),
            Record::Session { id, password, owners } => {
                if Session::load(self.txn, id)?.is_some() {
                    return Err(Abort::Rejected(format!("the session {:#x} comes twice", id.0)));
                }
                Session { password, owners, ..Session::default() }.save(self.txn, id);
                self.totals.sessions += 1;
                let on_expiry = Addressed::to::<Namespace>(&Command::Expire(id));
                Ok(Some(Deferred::KeepAlive {
                    id: id.number(),
                    timeout: SESSION_TIMEOUT,
                    on_expiry,
                }))
            }
        }
    }

    fn unstage(&mut self, record: Record) -> Result<(), Fault> {
        match record {
            Record::Node(NodeRecord { path, .. }) if path != ROOT => {
                let node = Node::load_known(self.txn, &path)?;
                let parent = path::lineage(&path).nth(1).unwrap_or(ROOT);
                children::erase_slot(self.txn, parent, &node);
                node.erase(self.txn, &path);
                self.totals.nodes -= 1;
                if let Lifetime::Ephemeral(owner) = node.lifetime {
                    ephemerals::remove(self.txn, owner, &path);
                    self.totals.ephemerals -= 1;
                }
            }
            Record::Node(_) => {}
            Record::Session { id, .. } => {
                Session::erase(self.txn, id);
                self.totals.sessions -= 1;
            }
        }
        Ok(())
    }

    fn go_on_after(&mut self, token: u64, _: u64) -> Result<(), Fault> {
        self.zxid = self.zxid.max(Zxid(token.cast_signed() + 1));
        if self.txn.has(Feature::ImportFillsLeaps) {
            Totals::fill_leaps_up_to(self.txn, Zxid(token.cast_signed()))?;
        }
        Ok(())
    }
}

impl Edit<'_> {
    fn stage_node(&mut self, record: NodeRecord) -> Result<Option<Deferred>, Abort<String>> {
        let path = record.path.clone();
        let refuse = |why| Abort::Rejected(format!("the node {path:?} {why}"));
        let (parent_path, name) = path::split(&path).map_err(|_| refuse("has no name"))?;
        let parent = Node::load(self.txn, parent_path)?;
        let parent = parent.filter(|it| !matches!(it.lifetime, Lifetime::Ephemeral(_)));
        let mut parent = parent.ok_or_else(|| refuse("has no parent, or an ephemeral one"))?;
        if Node::load(self.txn, &path)?.is_some() {
            return Err(refuse("comes twice"));
        }
        let mut node = Node::new(record.lifetime, Acl::Open, record.created);
        children::add(self.txn, parent_path, &mut parent, name, &mut node);
        parent.save(self.txn, parent_path);
        record.save_as(self.txn, &mut node);
        self.totals.nodes += 1;
        if let Lifetime::Ephemeral(owner) = node.lifetime {
            ephemerals::add(self.txn, owner, &path);
            self.totals.ephemerals += 1;
        }
        // Its children are still to come. If it has any when the timer fires, it stays.
        let timer = self.reaping_timer(&path, &node);
        Ok(timer.map(|(key, at, command)| Deferred::Timer { key, at, command }))
    }

    fn copy_node(&mut self, from: &str, to: &str) -> Result<(), Fault> {
        if let Some(replaced) = Node::load(self.txn, to)? {
            replaced.erase(self.txn, to);
        }
        let mut node = Node::load_known(self.txn, from)?;
        let data = node.data(self.txn, from)?;
        node.set_data(self.txn, to, data);
        node.save(self.txn, to);
        Ok(())
    }
}
