//! Lets the store be watched through the serving path, from a node without a replica too. Its
//! revisions are its history, so it needs no change log. Keys and values are the clients' own.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use stratum_serving::{Scope, Watchable};
use stratum_stack::{Abort, Failure, FailureKind, Fault, LoggedWrite, View};

use super::{Change, Deletion, Span, Stamp, Totals, Version};
use crate::Kv;
use crate::machine::Event;

impl Watchable for Kv {
    fn versions(view: &View, scope: &Scope) -> Result<RangeInclusive<u64>, Abort<Failure>> {
        let (from, until) = scope.bounds();
        let span = Span { from: from.into(), until: until.map(Bytes::from) };
        if Deletion::first_holding_up(view, &span, 0)?.is_some() {
            let why = "a large deletion of these keys is still being recorded; retry shortly";
            return Err(Abort::Rejected(FailureKind::Unavailable.because(why)));
        }
        let Totals { compacted, revision, import: None, .. } = Totals::load(view)? else {
            return Err(Abort::Rejected(
                FailureKind::Unavailable.because("an import is under way"),
            ));
        };
        Ok((compacted - 1).max(0).cast_unsigned()..=revision.cast_unsigned())
    }

    /// A revision does not say when it was made, or whether a lease's end made it.
    fn writes_after(
        view: &View,
        scope: &Scope,
        version: u64,
        mut visit: impl FnMut(u64, LoggedWrite) -> ControlFlow<()>,
    ) -> Result<(), Fault> {
        // The state machine lets a transaction write a key twice, though etcd's frontend does not.
        let (mut revision, mut changes) = (None, BTreeMap::new());
        let write_of =
            |changes| LoggedWrite { changes: Vec::from_iter(changes), ..Default::default() };
        for change in Change::since(view, Stamp::first_of(version.cast_signed() + 1)) {
            let Change { stamp, key, after, .. } = change?;
            let next = stamp.revision.cast_unsigned();
            if let Some(ended) = revision.replace(next).filter(|&last| last != next)
                && visit(ended, write_of(std::mem::take(&mut changes))).is_break()
            {
                return Ok(());
            }
            if key.starts_with(&scope.prefix) {
                changes.insert(key, after.map(|it| it.value(view)).transpose()?);
            }
        }
        let _ = revision.map(|last| visit(last, write_of(changes)));
        Ok(())
    }

    fn list(
        view: &View,
        from: &[u8],
        until: Option<&[u8]>,
        mut visit: impl FnMut(Bytes, Bytes) -> ControlFlow<()>,
    ) -> Result<(), Fault> {
        let (from, until) = (Bytes::copy_from_slice(from), until.map(Bytes::copy_from_slice));
        for row in Version::all_stored(view, &Span { from, until }) {
            let (key, version) = row?;
            if visit(key, version.value(view)?).is_break() {
                break;
            }
        }
        Ok(())
    }

    fn changed_key(event: &Arc<Event>) -> Option<&[u8]> {
        Some(&event.change.key)
    }
}
