//! Where a listing goes on: a position, and then a stamp that says of which listing.

use bytes::Bytes;
use stratum_stack::{DatasetId, Failure, FailureKind};
use stratum_types::{ClusterId, wire};
use xxhash_rust::xxh3::xxh3_64;

/// Comes before a stamp.
const MARK: &[u8] = b"\0\0\xd1\x9c\x5e\x27\xb3\x8a";
/// How much longer a cursor may be than the key that it stands for.
pub const CURSOR_EXTRA_BYTES_MAX: usize = MARK.len() + size_of::<Stamp>();

/// Names alone do not tell datasets apart, and nor do IDs in different clusters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp([u8; 8]);

impl Stamp {
    pub fn of(cluster: Option<ClusterId>, dataset: DatasetId, listing: &str) -> Self {
        Self(xxh3_64(&wire::encode(&(cluster, dataset, listing))).to_be_bytes())
    }

    /// The cursor of the page that begins at `position`.
    pub fn cursor(self, position: &[u8]) -> Bytes {
        [position, MARK, &self.0].concat().into()
    }

    /// The first position to look at, and the stamp. Gives `None` for what is no cursor.
    pub fn split_from(cursor: &[u8]) -> Option<(&[u8], Self)> {
        let (rest, &stamp) = cursor.split_last_chunk()?;
        Some((rest.strip_suffix(MARK)?, Self(stamp)))
    }

    /// For a cursor that does not fit the dataset with this name.
    pub fn misfit(name: &str) -> Failure {
        FailureKind::Invalid.because(format!(
            "the page is of another listing or cluster, or {name:?} has been dropped and \
             made again; begin with the first page"
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_gives_its_position_back() {
        let stamp = Stamp::of(None, DatasetId(1), "all");
        assert_eq!(Stamp::split_from(&stamp.cursor(b"a\0")), Some((&b"a\0"[..], stamp)));
        assert_eq!(Stamp::split_from(b"a position with no stamp"), None);
    }
}
