//! The incarnations in which this disk may have served a segment, as guesses for `stratum recover`.
//!
//! The manifest names only the boots that are proven intact, so a start after a reboot drops the
//! others. They are kept in a file of their own, which proves nothing.

use serde::{Deserialize, Serialize};
use stratum_host::Disk;
use stratum_types::Incarnation;

use super::side_file;

const FILE: &str = "boots";
const KEPT_MAX: usize = 16;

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
    let Some(mut boots) = side_file::load::<Boots>(disk, FILE) else { return named.to_vec() };
    // No segment opens while the MetaStore is down. So however often a node starts then, the boots
    // that served are not pushed out.
    if boots.segments != segments {
        boots = Boots { segments, incarnations: in_front(named, &boots.incarnations) };
        side_file::save(disk, FILE, &boots);
    }
    // The last may be in a segment that it never heard of.
    in_front(&[last], &boots.incarnations)
}

fn in_front(newer: &[Incarnation], older: &[Incarnation]) -> Vec<Incarnation> {
    let older = older.iter().filter(|it| !newer.contains(it));
    newer.iter().chain(older).copied().take(KEPT_MAX).collect()
}
