//! Where a listing goes on: a position, and then a stamp that says of which listing.
//!
//! The stamp comes last because the first release takes a whole cursor for a position. That gives
//! it the same page, so a listing can go on at any node during an upgrade. Its own cursors have no
//! stamp, and are taken on trust until no node runs it.

use bytes::Bytes;
use stratum_stack::DatasetId;
use stratum_types::{ClusterId, wire};
use xxhash_rust::xxh3::xxh3_64;

/// Comes before a stamp. It begins with zeros, so that few keys lie between a position and its
/// cursor.
const MARK: &[u8] = b"\0\0\xd1\x9c\x5e\x27\xb3\x8a";
/// Nothing lies between some keys, such as `a` and `a\0`. This makes their cursor longer than the
/// first release's tables take, so that it is refused there, and no row is passed over.
const PADDING: &[u8] = &[1; 6 << 10];
/// How much longer a cursor may be than the key that it stands for.
pub const CURSOR_EXTRA_BYTES_MAX: usize = PADDING.len() + MARK.len() + size_of::<Stamp>();

/// Names alone do not tell datasets apart, and nor do IDs in different clusters.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Stamp([u8; 8]);

impl Stamp {
    pub fn of(cluster: Option<ClusterId>, dataset: DatasetId, listing: &str) -> Self {
        Self(xxh3_64(&wire::encode(&(cluster, dataset, listing))).to_be_bytes())
    }

    /// The cursor of a page that began at `from`, has its `last` item here, and has not looked at
    /// `next`. A stamp at the end of `next` itself would take the first release past that key.
    pub fn cursor(self, from: &[u8], last: Option<&[u8]>, next: &[u8]) -> Bytes {
        let position = match last {
            Some(last) => Some([last, &[0]].concat()),
            None => shortly_before(next).filter(|it| &it[..] > from),
        };
        let stamped = |position: &[u8]| [position, MARK, &self.0].concat();
        let between = position.map(|it| stamped(&it)).filter(|it| &it[..] <= next);
        between.unwrap_or_else(|| stamped(&[next, PADDING].concat())).into()
    }
}

fn shortly_before(position: &[u8]) -> Option<Vec<u8>> {
    let lowered = position.iter().rposition(|&byte| byte > 0)?;
    Some([&position[..lowered], &[position[lowered] - 1], &[0xff; 8]].concat())
}

/// The first position to look at, and the stamp if there is one.
pub(super) fn parse(cursor: &[u8]) -> (&[u8], Option<Stamp>) {
    let stamped = cursor.split_last_chunk().and_then(|(rest, &stamp)| {
        let position = rest.strip_suffix(MARK)?;
        Some((position.strip_suffix(PADDING).unwrap_or(position), Some(Stamp(stamp))))
    });
    stamped.unwrap_or((cursor, None))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_lies_between_two_pages_with_its_stamp_or_without() {
        let stamp = Stamp::of(None, DatasetId(1), "all");
        for (last, next) in [(&b"a"[..], &b"b"[..]), (b"a", b"aa"), (b"a\xff", b"b\0")] {
            // A page with no items must get past where it began.
            for cursor in [stamp.cursor(b"", Some(last), next), stamp.cursor(last, None, next)] {
                let (from, found) = parse(&cursor);
                assert!(found == Some(stamp));
                assert!([from, &cursor].iter().all(|&it| last < it && it <= next));
            }
        }
    }

    #[test]
    fn a_cursor_that_cannot_lie_between_two_pages_is_too_long_for_the_first_release() {
        let stamp = Stamp::of(None, DatasetId(1), "all");
        for last in [None, Some(&b"a"[..])] {
            let cursor = stamp.cursor(b"a", last, b"a\0");
            assert!(parse(&cursor) == (b"a\0", Some(stamp)) && cursor.len() > 3 * 2048);
        }
    }
}
