//! Keys that are quick to put in order.

/// Decides most comparisons of keys, with no look at where they are.
pub(super) fn start_of(key: &[u8]) -> u128 {
    let (mut start, length) = ([0; 16], key.len().min(16));
    start[..length].copy_from_slice(&key[..length]);
    u128::from_be_bytes(start)
}

/// A key for a large B-tree, in whose nodes a search then compares only numbers.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Abbreviated {
    start: u128,
    pub key: Box<[u8]>,
}

impl From<&[u8]> for Abbreviated {
    fn from(key: &[u8]) -> Self {
        Self { start: start_of(key), key: key.into() }
    }
}
