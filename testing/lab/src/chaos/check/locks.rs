//! The history of one lock.

use super::{Promise, Verdict, version_shown};
use crate::chaos::record::{Micros, Op, Request};

pub fn check(ops: &[Op], skew: Micros, verdict: &mut Verdict) {
    let mut holds = Vec::new();
    for op in ops {
        if op.request == Request::AwaitExpiry {
            verdict.require(Promise::EphemeralsExpire, op.is_answered(), || format!("{op:?}"));
        } else if version_shown(op).is_some() {
            holds.push(op);
        } else {
            verdict.require(Promise::LocksExclusive, false, || format!("{op:?} lost its lock"));
        }
    }
    // In the order of their fencing tokens, each hold ends before the next begins.
    holds.sort_by_key(|op| version_shown(op));
    for [earlier, later] in holds.array_windows() {
        let allowance = if earlier.source == later.source { 0 } else { skew };
        let is_apart = earlier.ended() <= later.began + allowance
            && version_shown(earlier) < version_shown(later);
        verdict.require(Promise::LocksExclusive, is_apart, || format!("{earlier:?} and {later:?}"));
    }
}
