//! The incarnations in which this disk may have served a segment, as guesses for `stratum recover`.
//!
//! The manifest names only the boots that are proven intact, so a start after a reboot drops the
//! others. They are kept in a file of their own, which an older build ignores. It proves nothing,
//! and storage opens whether or not it can be read or written.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use stratum_host::Disk;
use stratum_types::{Incarnation, wire};
use xxhash_rust::xxh3::xxh3_64;

use super::format::folder;

const KEPT_MAX: usize = 16;

/// It is stored with its checksum after it.
#[derive(Default, Serialize, Deserialize)]
struct Boots {
    /// How many segments the disk knew of when these were saved.
    segments: u64,
    /// Newest first.
    incarnations: Vec<Incarnation>,
}

/// Saves the incarnations that the manifest has `named`, before that is replaced, and returns the
/// likeliest of all, newest first. `segments` is how many the disk knows of.
pub fn remember(disk: &dyn Disk, named: &[Incarnation], segments: u64) -> Vec<Incarnation> {
    let Some(&last) = named.first() else { return Vec::new() };
    let mut boots = match disk.read_whole(&path()) {
        Ok(stored) => stored.as_deref().and_then(parse).unwrap_or_default(),
        // It is left as it is, since the fault may pass.
        Err(why) => {
            tracing::warn!("cannot read `{}`: {why}; delete it if this recurs", path().display());
            return named.to_vec();
        }
    };
    // No segment opens while the MetaStore is down. So however often a node starts then, the boots
    // that served are not pushed out.
    if boots.segments != segments {
        boots = Boots { segments, incarnations: in_front(named, &boots.incarnations) };
        let body = wire::encode(&boots);
        let stored = [&body[..], &xxh3_64(&body).to_le_bytes()].concat();
        if let Err(why) = disk.replace_whole(&path(), &stored) {
            tracing::warn!("cannot save `{}`: {why}; check the disk", path().display());
        }
    }
    // The last may be in a segment that it never heard of.
    in_front(&[last], &boots.incarnations)
}

fn in_front(newer: &[Incarnation], older: &[Incarnation]) -> Vec<Incarnation> {
    let older = older.iter().filter(|it| !newer.contains(it));
    newer.iter().chain(older).copied().take(KEPT_MAX).collect()
}

/// `None` if it is damaged, or a newer build's.
fn parse(stored: &[u8]) -> Option<Boots> {
    let (body, checksum) = stored.split_last_chunk()?;
    (xxh3_64(body).to_le_bytes() == *checksum).then(|| wire::decode(body).ok())?
}

fn path() -> PathBuf {
    folder().join("boots")
}
