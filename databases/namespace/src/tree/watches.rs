//! The persistent watches of each session, and when each watched node was last deleted.
//!
//! The tree forgets deleted names, and such a watch has no event for a doubt. With these rows it
//! can be told exactly, however long its client was away. Frontends alone fire the watches.

use serde::{Deserialize, Serialize};
use stratum_stack::{Fault, Read, Txn};
use stratum_types::wire::declare_stored;

use super::{Key, Totals, damaged, key, text};
use crate::model::{SessionId, Zxid};

/// Roughly what a watch's two rows take, besides its path in each.
const WATCH_BYTES: usize = 128;

#[derive(Serialize, Deserialize)]
struct Watch {
    since: Zxid,
    /// Whose share it takes.
    client: String,
}

#[derive(Default, Serialize, Deserialize)]
struct WatchedPath {
    watches: u64,
    last_deletion: Zxid,
}

/// For the test of golden files, whose simulations set no persistent watch.
pub fn declare_watch_rows() {
    declare_stored::<Watch>();
    declare_stored::<WatchedPath>();
}

/// From when the record has every deletion, if the session's watch has a record.
pub fn since(store: &impl Read, session: SessionId, path: &str) -> Result<Option<Zxid>, Fault> {
    Ok(store.get_value::<Watch>(&watch_key(session, path))?.map(|watch| watch.since))
}

/// It is zero if there was none while the path was watched.
pub fn last_deletion(store: &impl Read, path: &str) -> Result<Zxid, Fault> {
    Ok(store.get_value::<WatchedPath>(&path_key(path))?.unwrap_or_default().last_deletion)
}

pub fn note_deletion(txn: &mut Txn, path: &str, zxid: Zxid) -> Result<(), Fault> {
    if let Some(watched) = txn.get_value::<WatchedPath>(&path_key(path))? {
        txn.put_value(&path_key(path), &WatchedPath { last_deletion: zxid, ..watched });
    }
    Ok(())
}

/// Says how many bytes the client's watches now take, or zero if this one was there already.
pub fn add(
    txn: &mut Txn,
    totals: &mut Totals,
    (session, client): (SessionId, &str),
    path: &str,
    zxid: Zxid,
) -> Result<u64, Fault> {
    if since(txn, session, path)?.is_some() {
        return Ok(0);
    }
    txn.put_value(&watch_key(session, path), &Watch { since: zxid, client: client.into() });
    count(txn, totals, client, path, 1)
}

pub fn backdate(txn: &mut Txn, session: SessionId, path: &str, since: Zxid) -> Result<(), Fault> {
    if let Some(watch) = txn.get_value::<Watch>(&watch_key(session, path))? {
        txn.put_value(&watch_key(session, path), &Watch { since: since.min(watch.since), ..watch });
    }
    Ok(())
}

pub fn remove(
    txn: &mut Txn,
    totals: &mut Totals,
    session: SessionId,
    path: &str,
) -> Result<(), Fault> {
    if let Some(Watch { client, .. }) = txn.get_value(&watch_key(session, path))? {
        txn.delete(&watch_key(session, path));
        count(txn, totals, &client, path, -1)?;
    }
    Ok(())
}

/// The session's watched paths in order, from `first` on.
pub fn paths_from<'a>(
    txn: &'a Txn,
    session: SessionId,
    first: &str,
) -> impl Iterator<Item = Result<String, Fault>> + use<'a> {
    let path_start = watch_key(session, "").len();
    // Every path begins with a slash, which sorts just below the zero.
    let rows = txn.skim(&watch_key(session, first), Some(&watch_key(session, "0")));
    rows.map(move |row| text(row?.0.slice(path_start..)))
}

/// Returns the bytes that the client's watches then take.
fn count(
    txn: &mut Txn,
    totals: &mut Totals,
    client: &str,
    path: &str,
    change: i64,
) -> Result<u64, Fault> {
    let changed = |count: u64, by| {
        count.checked_add_signed(by).ok_or_else(|| damaged("a watch was never counted"))
    };
    totals.watches = changed(totals.watches, change)?;
    let watched = txn.get_value::<WatchedPath>(&path_key(path))?.unwrap_or_default();
    match changed(watched.watches, change)? {
        0 => txn.delete(&path_key(path)),
        watches => txn.put_value(&path_key(path), &WatchedPath { watches, ..watched }),
    }
    let (row, weight) = (key(&[b"u", client.as_bytes()]), WATCH_BYTES + 2 * path.len());
    let bytes = changed(txn.get_value(&row)?.unwrap_or(0), change * weight as i64)?;
    match bytes {
        0 => txn.delete(&row),
        _ => txn.put_value(&row, &bytes),
    }
    Ok(bytes)
}

fn watch_key(session: SessionId, path: &str) -> Key {
    key(&[b"v", &session.0.to_be_bytes(), path.as_bytes()])
}

fn path_key(path: &str) -> Key {
    key(&[b"w", path.as_bytes()])
}
