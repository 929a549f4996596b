//! Reading rows across partitions, a page at a time.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_stack::{DatasetId, Direction, Fault, Read};

use super::StoredRow;
use super::keys::{self, Address, Hashes, Key, PREFIX_BYTES, Space};

/// How much one shard may put in a page. The row that passes `bytes` is the last.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Room {
    pub rows: usize,
    pub bytes: usize,
}

/// One shard's share of a page. A place orders a row among those of all shards, and means the same
/// on each, before and after a split.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Listing {
    /// Each `Row` message, after its place.
    pub rows: Vec<(Bytes, Bytes)>,
    /// The first place that was not looked at.
    pub next: Option<Bytes>,
}

impl Room {
    pub fn is_left(self) -> bool {
        self.rows > 0 && self.bytes > 0
    }

    pub fn take(&mut self, bytes: usize) {
        *self = Self { rows: self.rows.saturating_sub(1), bytes: self.bytes.saturating_sub(bytes) };
    }
}

/// The rows with these hashes, or of this partition alone, from the address `from`.
pub fn rows(
    state: &impl Read,
    table: DatasetId,
    (hashes, partition): (&Hashes, Option<&[u8]>),
    from: &[u8],
    mut room: Room,
) -> Result<Listing, Fault> {
    let (first, until) = partition.map_or_else(
        || keys::rows_of(table, hashes),
        |name| {
            let mut prefix = Space::Rows.of(table);
            keys::push_partition(name, &mut prefix);
            (prefix.clone(), keys::after(&prefix))
        },
    );
    let from: Key = first.max(Space::Rows.key(table, &[from]));
    let mut listing = Listing::default();
    for row in state.range(&from, Some(&until), Direction::Forward) {
        let (key, row) = row?;
        let place = key.slice(PREFIX_BYTES..);
        if !room.is_left() {
            listing.next = Some(place);
            break;
        }
        let Address { partition, sort, .. } = Address::parse(&place)?;
        let message = StoredRow(row).to_message(partition, sort);
        room.take(message.len());
        listing.rows.push((place, message));
    }
    Ok(listing)
}
