//! The version of what a store holds: the keys and values of every layer and database.
//!
//! It is a row of the store, so it travels with snapshots and backups. A store without that row
//! is in the first format. A build that changes a layout must raise it by an entry of the log, so
//! that every replica changes at one position, and one that cannot follow stops there.

use crate::{Fault, Read, View};

/// In the player's keyspace.
const FORMAT: &[u8] = b"format";
const FIRST: u32 = 1;
const NEWEST: u32 = 1;

pub(super) fn check(player: &View) -> Result<(), Fault> {
    match player.get_value(FORMAT)?.unwrap_or(FIRST) {
        format if format > NEWEST => Err(Fault::Fatal(format!(
            "its store is in format {format}, and this program reads up to {NEWEST}; upgrade this node"
        ))),
        _ => Ok(()),
    }
}
