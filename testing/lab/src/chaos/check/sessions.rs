//! What the namespace promises to each session. None of it depends on a clock.

use std::collections::BTreeMap;

use super::{Promise, Verdict, version_shown};
use crate::chaos::record::{Op, Outcome, Request};

/// Requests that were pipelined on one connection take effect in the order sent.
pub fn check_order(ops: &[Op], verdict: &mut Verdict) {
    let (mut zxids, mut versions) = (BTreeMap::new(), BTreeMap::new());
    for op in ops.iter().filter(|op| op.connection != 0) {
        let Some(version) = version_shown(op) else { continue };
        let connection = (op.source, op.connection);
        let before = versions.insert((connection, op.object), version);
        let holds = match op.outcome {
            Outcome::Applied { zxid, .. } => {
                zxids.insert(connection, zxid) < Some(zxid) && before < Some(version)
            }
            _ => before <= Some(version),
        };
        verdict.require(Promise::OrderKept, holds, || {
            format!("{op:?} overtook an earlier request; the version before was {before:?}")
        });
    }
}

pub fn check_watches(ops: &[Op], verdict: &mut Verdict) {
    for op in ops {
        if let (Request::Audit { watched }, Some(version)) = (op.request, version_shown(op)) {
            verdict.require(Promise::WatchesFire, version == watched, || format!("{op:?}"));
        }
    }
}
