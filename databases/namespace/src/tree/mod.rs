//! The namespace's rows in the store. Nothing else knows a key.
//!
//! | key                  | value                                             |
//! | -------------------- | ------------------------------------------------- |
//! | `n` path             | a [`Node`], and its data if that is small         |
//! | `d` path             | its data, if that is large                        |
//! | `c` path `\0` slot   | the name of one child                             |
//! | `m` path             | its slot, if a long multi has moved it            |
//! | `s` session          | a [`Session`]                                     |
//! | `e` session path     | nothing: the session owns that ephemeral node     |
//! | `x` session          | it has ended, and owns nodes from this path on    |
//! | `a` session          | the client that has adopted that imported session |
//! | `o` path             | the client whose share that TTL node takes        |
//! | `q` client           | how much of its share is taken                    |
//! | `v` session path     | that session has a persistent watch there         |
//! | `w` path             | how many watch it, and when it was last deleted   |
//! | `u` client           | how much of its share of watches is taken         |
//! | `g` zxid             | the zxid from which a recovery leapt to this one  |
//! | `r` slot             | one of the latest [`Endings`]                     |
//! | `i` ...              | an import's progress                              |
//! | `t`                  | the [`Totals`]                                    |
//!
//! `journal/decisions/databases/the-namespace-in-the-store.md` says why.

pub mod children;
mod endings;
mod node;
mod session;
mod staged;
pub mod ttl_counts;
pub mod watches;

use bytes::Bytes;
pub use endings::{Ending, Endings, Recalled};
pub(crate) use node::node_key;
pub use node::{Lifetime, Node};
use serde::{Deserialize, Serialize};
pub(crate) use session::session_key;
pub use session::{Session, ephemerals};
pub use staged::Staged;
use stratum_import::Phase;
use stratum_stack::{Direction, Fault, Read, Txn};
use stratum_types::wire;

use crate::model::Zxid;

/// The rows that go when their nodes are deleted.
pub(crate) const DATA_PREFIXES: &[&[u8]] = &[b"c", b"d", b"n"];

type Key = smallvec::SmallVec<[u8; 64]>;

fn key(parts: &[&[u8]]) -> Key {
    let mut key = Key::new();
    parts.iter().for_each(|part| key.extend_from_slice(part));
    key
}

/// A range that has only this key.
fn range_of_key(key: &[u8]) -> (Vec<u8>, Vec<u8>) {
    (key.to_vec(), [key, &[0]].concat())
}

fn text(bytes: Bytes) -> Result<String, Fault> {
    String::from_utf8(bytes.into()).map_err(|_| damaged("a name is not text"))
}

fn damaged(what: &str) -> Fault {
    Fault::Damaged(format!("the namespace's tree is broken: {what}"))
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    /// The last command that took effect.
    pub zxid: Zxid,
    pub nodes: u64,
    pub ephemerals: u64,
    pub sessions: u64,
    /// Each has a timer in every replica's memory. Those made in the first format were not counted.
    pub ttl_nodes: u64,
    /// Clients are refused while there is one.
    pub import: Option<Phase>,
    /// They are kept from the fourth format on.
    pub endings: Option<Endings>,
    /// Whether some session has ended, and still owns nodes. It is kept from the seventh format on.
    pub has_ending_sessions: bool,
    /// How many persistent watches are recorded.
    pub watches: u64,
    /// How many nodes have their slots in rows of their own.
    pub slots_apart: u64,
}

impl Totals {
    pub fn load(store: &impl Read) -> Result<Self, Fault> {
        Ok(store.get_value(b"t")?.unwrap_or_default())
    }

    pub fn save(&self, txn: &mut Txn) {
        txn.put_value(b"t", self);
    }

    /// Goes on after `zxid`, and leaves out those in between for good.
    pub fn leap_to(self, txn: &mut Txn, zxid: Zxid) {
        if zxid > self.zxid {
            txn.put_value(&key(&[b"g", &zxid.0.to_be_bytes()]), &self.zxid);
            Self { zxid, ..self }.save(txn);
        }
    }

    /// Makes every zxid up to `last` a part of this history, as those of an imported source are.
    pub fn fill_leaps_up_to(txn: &mut Txn, last: Zxid) -> Result<(), Fault> {
        let leaps: Result<Vec<_>, _> = txn.range(b"g", Some(b"h"), Direction::Forward).collect();
        for (leap, from) in leaps? {
            txn.put_value(&leap, &last.max(wire::decode(&from)?));
        }
        Ok(())
    }

    /// Whether this history has come as far as `zxid`, and did not leap over it.
    pub fn has_passed(store: &impl Read, zxid: Zxid) -> Result<bool, Fault> {
        let after = key(&[b"g", &zxid.0.max(0).saturating_add(1).to_be_bytes()]);
        let next_leap = store.range(&after, Some(b"h"), Direction::Forward).next().transpose()?;
        Ok(match next_leap {
            Some((_, from)) => zxid <= wire::decode(&from)?,
            None => zxid <= Self::load(store)?.zxid,
        })
    }
}
