//! One node's row.

use std::time::Duration;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use stratum_stack::{Fault, Read, ReadAhead, Txn, View, WallTime};
use stratum_types::wire;

use super::{Key, damaged, key, range_of_key, text};
use crate::model::acl::{Acl, Credentials};
use crate::model::{Checked, Code, Data, SessionId, Stat, Zxid, path};

/// Data up to this size shares the node's row, so that a get is one lookup. Larger data has a row
/// of its own, so that a new child or ACL does not rewrite it.
const INLINE_BYTES_MAX: usize = 2048;
/// So much may be rewritten by each step of the longest multi.
const REWRITTEN_BYTES_MAX: usize = 64;
/// A longer row has a long ACL, which is costly to decode.
const UNMETERED_BYTES_MAX: usize = INLINE_BYTES_MAX + 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lifetime {
    Persistent,
    /// Until its session ends.
    Ephemeral(SessionId),
    /// Until its last child goes.
    Container,
    /// Until it has no children, and has not been written for this long.
    Ttl(Duration),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    pub lifetime: Lifetime,
    pub acl: Acl,
    pub acl_version: i32,
    pub created: (Zxid, WallTime),
    pub modified: (Zxid, WallTime),
    pub version: i32,
    /// Its place among its parent's children, unless that has [a row of its own](super::children).
    pub(super) slot: u32,
    pub(super) children: u32,
    /// How many children were ever made. It numbers sequential nodes, and wraps.
    pub children_made: i32,
    pub children_changed: Zxid,
    data_length: Option<u32>,
    /// Follows the rest in the row, and is never copied out of it.
    #[serde(skip)]
    inline: Bytes,
}

impl Node {
    pub fn new(lifetime: Lifetime, acl: Acl, created: (Zxid, WallTime)) -> Self {
        Self {
            lifetime,
            acl,
            acl_version: 0,
            created,
            modified: created,
            version: 0,
            slot: 0,
            children: 0,
            children_made: 0,
            children_changed: created.0,
            data_length: None,
            inline: Bytes::new(),
        }
    }

    pub fn load(store: &impl Read, path: &str) -> Result<Option<Self>, Fault> {
        store.get(&node_key(path))?.map(|row| Self::decode(store, row)).transpose()
    }

    /// Shows `read` a node's data where it lies, and says whether it did. It does only for a node
    /// that is in memory, is open to all, and has some data in its own row.
    pub fn lend_if_plain(view: &View, path: &str, mut read: impl FnMut(&[u8], Stat)) -> bool {
        let mut is_plain = false;
        view.lend(&node_key(path), |row| {
            if let Some(row) = row.filter(|row| row.len() <= UNMETERED_BYTES_MAX)
                && let Ok((node, data)) = wire::decode_prefix::<Self>(row)
                && (node.acl == Acl::Open && node.data_length == Some(data.len() as u32))
            {
                read(data, node.stat());
                is_plain = true;
            }
        });
        is_plain
    }

    /// A hint that these nodes are about to be loaded.
    pub fn prefetch<'a>(view: &View, paths: impl Iterator<Item = &'a [u8]>) {
        view.prefetch(paths.map(node_key));
    }

    /// A range that has only the row which [`load`](Self::load) reads.
    pub fn range_of_row(path: &str) -> (Vec<u8>, Vec<u8>) {
        range_of_key(&node_key(path))
    }

    /// Whether it exists, and its row has been read ahead.
    pub fn is_at_hand(ahead: &ReadAhead, path: &str) -> bool {
        ahead.peek(&node_key(path)).is_some()
    }

    /// Without its data. One with a long ACL is left out, since nothing meters decoding that.
    pub(super) fn peek(ahead: &ReadAhead, path: &str) -> Option<Self> {
        let row = ahead.peek(&node_key(path)).filter(|row| row.len() <= UNMETERED_BYTES_MAX)?;
        Some(wire::decode_prefix(&row).ok()?.0)
    }

    /// Every node below `top` with its path, in the order of the paths.
    pub fn all_below(
        store: &impl Read,
        top: &str,
    ) -> impl Iterator<Item = Result<(String, Self), Fault>> {
        let rows = store.with_prefix(&node_key(path::join(top, "")));
        let nodes = rows.map(|row| {
            let (key, row) = row?;
            Ok((text(key.slice(node_key("").len()..))?, Self::decode(store, row)?))
        });
        nodes.filter(|node| !matches!(node, Ok((path, _)) if path == path::ROOT))
    }

    pub(super) fn decode(store: &impl Read, mut row: Bytes) -> Result<Self, Fault> {
        let (node, inline): (Self, _) = wire::decode_prefix(&row)?;
        row.advance(row.len() - inline.len());
        store.spend(node.acl.work(0))?;
        Ok(Self { inline: row, ..node })
    }

    /// A node that a client names, if they have `permission` on it.
    pub fn open(
        store: &impl Read,
        path: &str,
        who: &Credentials,
        permission: i32,
    ) -> Checked<Self> {
        Self::load(store, path)?.ok_or(Code::NoNode)?.if_permitted(store, who, permission)
    }

    pub fn if_permitted(
        self,
        store: &impl Read,
        who: &Credentials,
        permission: i32,
    ) -> Checked<Self> {
        store.spend(self.acl.work(who.digest_count()))?;
        self.acl.check(who, permission)?;
        Ok(self)
    }

    /// A node that another row says is there.
    pub fn load_known(store: &impl Read, path: &str) -> Result<Self, Fault> {
        Self::load(store, path)?.ok_or_else(|| damaged("a node is listed, but missing"))
    }

    pub fn save(&self, txn: &mut Txn, path: &str) {
        txn.put_with(&node_key(path), |row| {
            wire::encode_into(self, row);
            row.extend_from_slice(&self.inline);
        });
    }

    pub fn erase(&self, txn: &mut Txn, path: &str) {
        if self.has_data_apart() {
            txn.delete(&data_key(path));
        }
        txn.delete(&node_key(path));
    }

    /// Its data, if that shares its row.
    pub fn data_if_small(&self) -> Option<Data> {
        (!self.has_data_apart()).then(|| self.data_length.map(|_| self.inline.clone()))
    }

    /// The same with no shared copy. Nothing but its ACL may be used afterwards.
    pub fn take_data_if_small(&mut self) -> Option<Data> {
        (!self.has_data_apart()).then(|| self.data_length.map(|_| std::mem::take(&mut self.inline)))
    }

    pub fn data(&self, store: &impl Read, path: &str) -> Result<Data, Fault> {
        if let Some(data) = self.data_if_small() {
            return Ok(data);
        }
        store.get(&data_key(path))?.map(Some).ok_or_else(|| damaged("a node's data is missing"))
    }

    /// Gives the data back if it gets a row of its own. The node must be saved afterwards.
    pub fn set_data(&mut self, txn: &mut Txn, path: &str, data: Data) -> Option<Bytes> {
        let was_apart = self.has_data_apart();
        self.data_length = data.as_ref().map(|data| data.len() as u32);
        self.inline = data.unwrap_or_default();
        if self.inline.len() > INLINE_BYTES_MAX {
            txn.put(&data_key(path), self.inline.clone());
            return Some(std::mem::take(&mut self.inline));
        } else if was_apart {
            txn.delete(&data_key(path));
        }
        None
    }

    /// For a node that is saved again and again. Its data gets a row of its own, until it is next set.
    /// The node must be saved afterwards.
    pub fn set_data_apart(&mut self, txn: &mut Txn, path: &str) {
        if self.inline.len() > REWRITTEN_BYTES_MAX {
            txn.put(&data_key(path), std::mem::take(&mut self.inline));
        }
    }

    pub(super) fn inline_bytes(&self) -> usize {
        self.inline.len()
    }

    pub fn child_count(&self) -> u32 {
        self.children
    }

    pub fn stat(&self) -> Stat {
        let num_children = self.children as i32;
        Stat {
            czxid: self.created.0,
            mzxid: self.modified.0,
            ctime: self.created.1.0 as i64,
            mtime: self.modified.1.0 as i64,
            version: self.version,
            // Each child counts once when it is made, and again when it goes.
            cversion: self.children_made.wrapping_mul(2).wrapping_sub(num_children),
            aversion: self.acl_version,
            ephemeral_owner: match self.lifetime {
                Lifetime::Ephemeral(owner) => owner.0,
                _ => 0,
            },
            data_length: self.data_length.unwrap_or(0) as i32,
            num_children,
            pzxid: self.children_changed,
        }
    }

    fn has_data_apart(&self) -> bool {
        self.data_length.is_some_and(|length| length as usize > self.inline.len())
    }
}

pub(crate) fn node_key(path: impl AsRef<[u8]>) -> Key {
    key(&[b"n", path.as_ref()])
}

fn data_key(path: &str) -> Key {
    key(&[b"d", path.as_bytes()])
}
