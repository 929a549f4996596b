//! In format 7 each write had a poll of the clocks, and its slot keeps that poll's uncertainty.

use std::time::Duration;

use super::Head;
use crate::{Feature, Txn, WallTime};

pub(super) fn doubt_ms(txn: &Txn) -> u64 {
    let is_kept =
        txn.has(Feature::ChangeLogKeepsUncertainty) && !txn.has(Feature::LifetimesAreDated);
    if is_kept { txn.now_at_most().0 - txn.now().0 } else { 0 }
}

/// The latest that the oldest write can be from, by its slot. One that was dated by a clock far ahead must not
/// hold up the rest for that long, so the head notes a time by which it had been made.
pub(super) fn made_by(
    txn: &mut Txn,
    head: &mut Head,
    time: WallTime,
    doubt_ms: u64,
    is_kept: impl Fn(WallTime) -> bool,
) -> WallTime {
    let latest = time + Duration::from_millis(doubt_ms);
    if !is_kept(latest) {
        return latest;
    }
    if !txn.has(Feature::LifetimesAreDated) {
        if head.bounded <= head.trimmed || txn.now_at_most() < head.bound {
            (head.bounded, head.bound) = (head.last, txn.now_at_most());
        }
        return latest.min(head.bound);
    }
    // This entry's own poll may be old, so `bound` becomes its time, and a later poll dates that.
    if head.bounded <= head.trimmed || txn.now() < head.bound {
        (head.bounded, head.bound) = (head.last, txn.now());
        txn.ask_for_date();
        return latest;
    }
    txn.made_by(head.bound).map_or(latest, |bound| latest.min(bound))
}
