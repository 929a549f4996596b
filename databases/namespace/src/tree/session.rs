//! A session's rows.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_stack::{Fault, Feature, Read, Txn};

use super::{Key, damaged, key, text};
use crate::model::{Checked, Code, ConnectionEpoch, Password, SessionId, Zxid};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Session {
    /// A hash of it, if a frontend of format 8 drew it.
    pub password: Password,
    /// When its newest connection took it.
    pub held_since: Zxid,
    /// The clients that may adopt it, if its import named any.
    pub owners: Option<Vec<String>>,
    /// Whether it has ever had a [recorded watch](super::watches).
    pub has_recorded_watches: bool,
    /// Whether each of its persistent watches has surely been on record since it was set.
    pub is_fully_recorded: bool,
    /// No connection may take it, so it ends at its timeout.
    pub is_forfeited: bool,
}

impl Session {
    pub fn load(store: &impl Read, id: SessionId) -> Result<Option<Self>, Fault> {
        store.get_value(&session_key(id))
    }

    pub fn save(&self, txn: &mut Txn, id: SessionId) {
        txn.put_value(&session_key(id), self);
    }

    pub fn erase(txn: &mut Txn, id: SessionId) {
        txn.delete(&session_key(id));
    }

    /// Whether the session has ended, and some of its ephemeral nodes have yet to be deleted.
    pub fn is_ending(store: &impl Read, id: SessionId) -> Result<bool, Fault> {
        Ok(store.get(&ending_key(id))?.is_some())
    }

    pub fn all_ending(store: &impl Read) -> Result<Vec<SessionId>, Fault> {
        Self::ending_with_cursors(store).map(|ending| Ok(ending?.0)).collect()
    }

    /// Each with a path before which it owns no node. That is empty before the seventh format.
    pub fn ending_with_cursors(
        store: &impl Read,
    ) -> impl Iterator<Item = Result<(SessionId, Bytes), Fault>> {
        let id_in = |key: &[u8]| key.last_chunk().map(|id| SessionId(i64::from_be_bytes(*id)));
        store.skim(b"x", Some(b"y")).map(move |row| {
            let (key, cursor) = row?;
            Ok((id_in(&key).ok_or_else(|| damaged("a session has no ID"))?, cursor))
        })
    }

    pub fn set_ending(txn: &mut Txn, id: SessionId, cursor: Option<&str>) {
        match cursor {
            Some(_) if !txn.has(Feature::EndingSessionsDeferWrites) => {
                txn.put(&ending_key(id), Bytes::new())
            }
            Some(path) => txn.put(&ending_key(id), path.to_owned()),
            None => txn.delete(&ending_key(id)),
        }
    }

    /// The session, if it is open and has this password.
    pub fn unlock(
        store: &impl Read,
        id: SessionId,
        password: &Password,
    ) -> Result<Option<Self>, Fault> {
        // As one number, so that the time taken does not tell where they differ.
        let matches =
            |it: &Self| u128::from_le_bytes(it.password) == u128::from_le_bytes(*password);
        Ok(Self::load(store, id)?.filter(|it| matches(it) && !it.is_forfeited))
    }

    /// The client that first resumed this imported session.
    pub fn adopter(store: &impl Read, id: SessionId) -> Result<Option<String>, Fault> {
        store.get(&adopter_key(id))?.map(text).transpose()
    }

    pub fn set_adopter(txn: &mut Txn, id: SessionId, client: &str) {
        txn.put(&adopter_key(id), client.to_owned());
    }

    pub fn erase_adopter(txn: &mut Txn, id: SessionId) {
        txn.delete(&adopter_key(id));
    }

    /// The session, if the connection still holds it.
    pub fn check(store: &impl Read, epoch: ConnectionEpoch) -> Checked<Self> {
        let session = Self::load(store, epoch.session)?.ok_or(Code::SessionExpired)?;
        if session.held_since == epoch.since { Ok(session) } else { Err(Code::SessionMoved.into()) }
    }
}

pub(crate) fn session_key(id: SessionId) -> Key {
    key(&[b"s", &id.0.to_be_bytes()])
}

fn adopter_key(id: SessionId) -> Key {
    key(&[b"a", &id.0.to_be_bytes()])
}

fn ending_key(id: SessionId) -> Key {
    key(&[b"x", &id.0.to_be_bytes()])
}

/// The paths of the ephemeral nodes that each session owns.
pub mod ephemerals {
    use stratum_stack::{Fault, Read, Txn, after_prefix};

    use crate::model::{SessionId, path};
    use crate::tree::{Key, key, text};

    pub fn add(txn: &mut Txn, owner: SessionId, path: &str) {
        txn.put(&ephemeral_key(owner, path), bytes::Bytes::new());
    }

    pub fn remove(txn: &mut Txn, owner: SessionId, path: &str) {
        txn.delete(&ephemeral_key(owner, path));
    }

    pub fn list(store: &impl Read, owner: SessionId, prefix: &str) -> Result<Vec<String>, Fault> {
        let path_start = ephemeral_key(owner, "").len();
        let rows = store.with_prefix(&ephemeral_key(owner, prefix));
        rows.map(|row| text(row?.0.slice(path_start..))).collect()
    }

    pub fn any_at_or_below(store: &impl Read, owner: SessionId, top: &str) -> Result<bool, Fault> {
        Ok(any_below(store, owner, top, &[])? || store.get(&ephemeral_key(owner, top))?.is_some())
    }

    /// It looks only from the path `first` on, and so passes no tombstone before that.
    pub fn any_below(
        store: &impl Read,
        owner: SessionId,
        top: &str,
        first: &[u8],
    ) -> Result<bool, Fault> {
        let prefix = ephemeral_key(owner, &path::join(top, ""));
        let from = key(&[&ephemeral_key(owner, ""), first]).max(prefix.clone());
        let until = after_prefix(&prefix);
        Ok(from.starts_with(&prefix)
            && store.skim(&from, until.as_deref()).next().transpose()?.is_some())
    }

    /// In order, from the path `first` on.
    pub fn from<'a>(
        txn: &'a Txn,
        owner: SessionId,
        first: &str,
    ) -> impl Iterator<Item = Result<String, Fault>> + use<'a> {
        let path_start = ephemeral_key(owner, "").len();
        // Every path begins with a slash, which sorts just below the zero.
        let until = ephemeral_key(owner, "0");
        let rows = txn.skim(&ephemeral_key(owner, first), Some(&until));
        rows.map(move |row| text(row?.0.slice(path_start..)))
    }

    fn ephemeral_key(owner: SessionId, path: &str) -> Key {
        key(&[b"e", &owner.0.to_be_bytes(), path.as_bytes()])
    }
}
