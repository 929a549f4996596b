//! Reading a change log.

use std::ops::{ControlFlow, RangeInclusive};

use stratum_types::wire;

use super::{CHANGE_LOGS, CHANGES, ChangeLog, LoggedWrite, ORDER, Slot};
use crate::state::work;
use crate::{Direction, Fault, Read, View};

impl ChangeLog {
    /// The versions after which the log has every write. It ends with the last that was given out.
    pub fn versions(self, view: &View) -> Result<RangeInclusive<u64>, Fault> {
        self.head(&view.clone().of(CHANGE_LOGS)).map(|head| head.floor..=head.last)
    }

    /// Shows `visit` the writes after a version, in order, until it breaks off. The view must own
    /// the `hashes`. A write to any other may be shown too, without its changes, so that `visit` can
    /// end a long search.
    pub fn read(
        self,
        view: &View,
        hashes: &RangeInclusive<u64>,
        after: u64,
        mut visit: impl FnMut(u64, LoggedWrite) -> ControlFlow<()>,
    ) -> Result<(), Fault> {
        let (view, next) = (view.clone().of(CHANGE_LOGS), after + 1);
        let only_hash = Some(*hashes.start()).filter(|first| first == hashes.end());
        let (from, until) = match only_hash {
            Some(hash) => (self.key(CHANGES, &[hash, next]), self.key(CHANGES, &[hash, u64::MAX])),
            None => (self.key(ORDER, &[next]), self.key(ORDER + 1, &[])),
        };
        let lost = || Fault::Damaged("the store has lost a part of a change log".into());
        // A brief read that has come upon a large write stops here.
        let decode = |stored: &[u8]| -> Result<LoggedWrite, Fault> {
            view.spend(work::of_bytes(stored.len()))?;
            Ok(wire::decode(stored)?)
        };
        for record in view.range(&from, Some(&until), Direction::Forward) {
            let (key, value) = record?;
            let version = u64::from_be_bytes(*key.last_chunk().ok_or_else(lost)?);
            let write = if only_hash.is_some() {
                decode(&value)?
            } else if let Slot::Write { hash, .. } = wire::decode(&value)?
                && hashes.contains(&hash)
            {
                decode(&view.get(&self.key(CHANGES, &[hash, version]))?.ok_or_else(lost)?)?
            } else {
                LoggedWrite::default()
            };
            if visit(version, write).is_break() {
                break;
            }
        }
        Ok(())
    }
}
