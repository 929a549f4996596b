//! What a store that would not open shows: never an empty map, since it may be the last copy.

use bytes::Bytes;

use crate::{Direction, Rows, Snapshot, StoreError};

/// Each read fails as the opening did.
pub(crate) struct Unreadable(pub StoreError);

impl Snapshot for Unreadable {
    fn get(&self, _: &[u8]) -> Result<Option<Bytes>, StoreError> {
        Err(self.0.clone())
    }

    fn range(&self, _: &[u8], _: &[u8], _: Direction) -> Rows<'_> {
        Box::new(std::iter::once(Err(self.0.clone())))
    }
}
