//! Reading a dataset's locks, so that a restore can give them to its copy.

use stratum_stack::{DatasetId, Fault, Read, View};
use stratum_types::wire;

use super::Fence;

impl Fence {
    /// Each lock of `original` with its highest token, as a fence [within](Self::within) `copy`. The view
    /// is this layer's.
    pub fn copies(
        view: &View,
        original: DatasetId,
        copy: DatasetId,
    ) -> impl Iterator<Item = Result<Self, Fault>> {
        view.with_prefix(&original.0.to_be_bytes()).map(move |row| {
            let (lock, token) = row?;
            Ok(Self::within(copy, &lock[size_of::<DatasetId>()..], wire::decode(&token)?))
        })
    }
}
