//! Where a listing goes on: a position, and then a stamp that says of which listing.
//!
//! The stamp comes last because the first release takes a whole cursor for a position. That gives
//! it the same page, so a listing can go on at any node during an upgrade. Its own cursors have no
//! stamp, and are taken on trust.

use bytes::Bytes;
use stratum_stack::DatasetId;
use stratum_types::{ClusterId, wire};
use xxhash_rust::xxh3::xxh3_64;

/// Comes before a stamp. It begins with zeros, so that few keys lie between a position and its
/// cursor.
const MARK: &[u8] = b"\0\0\xd1\x9c\x5e\x27\xb3\x8a";

/// Names alone do not tell datasets apart, and nor do IDs in different clusters.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Stamp([u8; 8]);

impl Stamp {
    pub fn of(cluster: Option<ClusterId>, dataset: DatasetId, listing: &str) -> Self {
        Self(xxh3_64(&wire::encode(&(cluster, dataset, listing))).to_be_bytes())
    }

    /// The cursor of a page that has its `last` item here, and has not looked at `next`.
    pub fn cursor(self, last: Option<&[u8]>, next: &[u8]) -> Bytes {
        let stamped = |position: &[u8]| [position, MARK, &self.0].concat();
        // A stamp at the end of `next` itself would take the first release past that key.
        let after_last = last.map(|last| stamped(&[last, &[0]].concat()));
        after_last.filter(|it| &it[..] <= next).unwrap_or_else(|| stamped(next)).into()
    }
}

/// The first position to look at, and the stamp if there is one.
pub(super) fn parse(cursor: &[u8]) -> (&[u8], Option<Stamp>) {
    let parts = cursor.split_last_chunk();
    let stamped =
        parts.and_then(|(rest, &stamp)| Some((rest.strip_suffix(MARK)?, Some(Stamp(stamp)))));
    stamped.unwrap_or((cursor, None))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_lies_between_two_pages_with_its_stamp_or_without() {
        let stamp = Stamp::of(None, DatasetId(1), "all");
        for (last, next) in [(&b"a"[..], &b"b"[..]), (b"a", b"aa"), (b"a\xff", b"b\0")] {
            let cursor = stamp.cursor(Some(last), next);
            let (from, found) = parse(&cursor);
            assert!(found == Some(stamp));
            assert!([from, &cursor].iter().all(|&it| last < it && it <= next));
        }
        for last in [None, Some(&b"a"[..])] {
            assert_eq!(parse(&stamp.cursor(last, b"a\0")).0, b"a\0");
        }
    }
}
