//! Holds a history against each promise.
//!
//! Every write has a stamp of its own and every answer a version, so the cluster itself says in
//! which order it did things. Checking that order takes a sort, where finding one takes a search.

mod locks;
mod register;
mod sessions;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt;

use super::marks::Mark;
use super::record::{Micros, Object, Op, Outcome, Request, Role};

const EXAMPLES_MAX: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    Linearizable,
    WritesKept,
    AtMostOnce,
    RefusedNeverAppear,
    NothingInvented,
    OrderKept,
    LocksExclusive,
    EphemeralsExpire,
    WatchesFire,
    NothingWithoutMajority,
}

const PROMISES: [(Promise, &str); 10] = [
    (Promise::Linearizable, "reads and swaps are linearizable"),
    (Promise::WritesKept, "acknowledged writes are kept, and read back at the end"),
    (Promise::AtMostOnce, "a write takes effect at most once, with the first answer"),
    (Promise::RefusedNeverAppear, "refused writes never appear"),
    (Promise::NothingInvented, "a read returns what one write wrote, whole"),
    (Promise::OrderKept, "a session's order is kept"),
    (Promise::LocksExclusive, "a lock is exclusive while its session lives"),
    (Promise::EphemeralsExpire, "an abandoned session's ephemerals go"),
    (Promise::WatchesFire, "a watcher hears of a change before it can see it"),
    (Promise::NothingWithoutMajority, "nothing is acknowledged without a majority"),
];

#[derive(Default)]
pub struct Verdict(BTreeMap<Promise, Tally>);

#[derive(Default)]
struct Tally {
    cases: u64,
    breaches: u64,
    examples: Vec<String>,
}

impl Verdict {
    pub fn broken(&self) -> Vec<Promise> {
        self.0.iter().filter(|(_, tally)| tally.breaches > 0).map(|(&promise, _)| promise).collect()
    }

    /// Counts one case of a promise.
    fn require(&mut self, promise: Promise, holds: bool, evidence: impl FnOnce() -> String) {
        let tally = self.0.entry(promise).or_default();
        tally.cases += 1;
        tally.breaches += u64::from(!holds);
        if !holds && tally.examples.len() < EXAMPLES_MAX {
            tally.examples.push(evidence());
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (promise, words) in PROMISES {
            match self.0.get(&promise) {
                None => writeln!(f, "untried {words}")?,
                Some(Tally { cases, breaches: 0, .. }) => {
                    writeln!(f, "kept    {words} ({cases} cases)")?;
                }
                Some(Tally { cases, breaches, examples }) => {
                    writeln!(f, "BROKEN  {words} ({breaches} of {cases} cases)")?;
                    examples.iter().try_for_each(|example| writeln!(f, "        {example}"))?;
                }
            }
        }
        Ok(())
    }
}

/// `ops` are in the order recorded, and are left in another. No two clocks, of the records or of
/// the marks, may have differed by more than `skew`.
pub fn check(ops: &mut [Op], marks: &[Mark], skew: Micros) -> Verdict {
    let mut verdict = Verdict::default();
    sessions::check_order(ops, &mut verdict);
    sessions::check_watches(ops, &mut verdict);
    for mark in marks.iter().filter(|mark| mark.denies_majority()) {
        check_outage(ops, mark, skew, &mut verdict);
    }
    ops.sort_unstable_by_key(|op| (op.object, op.began));
    for ops in ops.chunk_by(|a, b| a.object == b.object) {
        match ops[0].object {
            Object::Lock(_) => locks::check(ops, skew, &mut verdict),
            _ => register::check(ops, skew, &mut verdict),
        }
    }
    verdict
}

fn check_outage(ops: &[Op], mark: &Mark, skew: Micros, verdict: &mut Verdict) {
    let during = mark.during.start + skew..mark.during.end.saturating_sub(skew);
    // A replay may be answered for a write that was made before.
    let is_new_write = |op: &&Op| op.request.stamp().is_some() && op.role != Role::Replay;
    for op in ops.iter().filter(|op| during.contains(&op.began)).filter(is_new_write) {
        let holds = !matches!(op.outcome, Outcome::Applied { .. }) || op.ended() >= during.end;
        verdict.require(Promise::NothingWithoutMajority, holds, || format!("{op:?} in {mark}"));
    }
}

/// The version that an answer shows its object to have reached.
fn version_shown(op: &Op) -> Option<u64> {
    match (op.request, op.outcome) {
        (_, Outcome::Saw { version, .. } | Outcome::Applied { version, .. }) => Some(version),
        // The client had seen the version that it expected, so the object is past it.
        (Request::Swap { expected, .. }, Outcome::Rejected) => Some(expected + 1),
        _ => None,
    }
}
