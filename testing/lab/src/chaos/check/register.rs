//! The history of one row, pair, counter or node.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::{Promise, Verdict, version_shown};
use crate::chaos::record::{Micros, Object, Op, Outcome, Request, Role, Stamp};

/// All attempts with one stamp.
struct Write<'a> {
    first: &'a Op,
    may_have_applied: bool,
    /// As an acknowledgement or a read gave it.
    version: Option<u64>,
}

struct Register<'a> {
    /// By when they began.
    ops: &'a [Op],
    skew: Micros,
    writes: HashMap<Stamp, Write<'a>>,
    /// The first attempt of the write that made each known version.
    versions: BTreeMap<u64, &'a Op>,
}

pub fn check(ops: &[Op], skew: Micros, verdict: &mut Verdict) {
    let mut register = Register { ops, skew, writes: HashMap::new(), versions: BTreeMap::new() };
    register.learn_writes(verdict);
    register.learn_reads(verdict);
    register.check_real_time(&Vec::from_iter(ops), skew, verdict);
    if skew > 0 {
        // One machine's operations were timed by one clock, and get no allowance among themselves.
        for source in BTreeSet::from_iter(ops.iter().map(|op| op.source)) {
            let own = Vec::from_iter(ops.iter().filter(|op| op.source == source));
            register.check_real_time(&own, 0, verdict);
        }
    }
    register.check_swaps(verdict);
    register.check_read_back(verdict);
    if let Object::Counter(_) | Object::Node(_) = ops[0].object {
        register.check_count(verdict);
    }
}

impl<'a> Register<'a> {
    fn learn_writes(&mut self, verdict: &mut Verdict) {
        for op in self.ops {
            let Some(stamp) = op.request.stamp() else { continue };
            let new = Write { first: op, may_have_applied: false, version: None };
            let write = self.writes.entry(stamp).or_insert(new);
            write.may_have_applied |= !matches!(op.outcome, Outcome::Refused | Outcome::Rejected);
            if let Outcome::Applied { version, .. } = op.outcome {
                self.learn(stamp, version, op, verdict);
            }
        }
    }

    fn learn_reads(&mut self, verdict: &mut Verdict) {
        let mut appeared = HashMap::new();
        for op in self.ops {
            let is_whole = match op.outcome {
                Outcome::Garbled => false,
                Outcome::Saw { version: 0, stamp } => stamp == 0,
                Outcome::Saw { .. } if matches!(op.object, Object::Counter(_)) => true,
                Outcome::Saw { version, stamp } => {
                    appeared.insert(stamp, op);
                    let sent = self.learn(stamp, version, op, verdict);
                    sent.is_some_and(|sent| sent <= op.ended() + self.skew)
                }
                _ => continue,
            };
            verdict.require(Promise::NothingInvented, is_whole, || format!("{op:?}"));
        }
        for (stamp, write) in self.writes.iter().filter(|(_, write)| !write.may_have_applied) {
            let read = appeared.get(stamp);
            verdict.require(Promise::RefusedNeverAppear, read.is_none(), || {
                format!("{:?} was seen by {read:?}", write.first)
            });
        }
    }

    /// Notes that `op` shows this write to have made this version. Returns when it was first sent.
    fn learn(
        &mut self,
        stamp: Stamp,
        version: u64,
        op: &Op,
        verdict: &mut Verdict,
    ) -> Option<Micros> {
        let write = self.writes.get_mut(&stamp)?;
        let known = *write.version.get_or_insert(version);
        verdict.require(Promise::AtMostOnce, known == version, || {
            format!("{op:?}, but that write had made version {known}")
        });
        let maker = *self.versions.entry(version).or_insert(write.first);
        verdict.require(Promise::WritesKept, maker.request.stamp() == Some(stamp), || {
            format!("{op:?}, but that version was made by {maker:?}")
        });
        Some(write.first.began)
    }

    /// Whatever any answer has shown, a later read shows too, and a later write goes beyond.
    fn check_real_time(&self, ops: &[&Op], skew: Micros, verdict: &mut Verdict) {
        let mut answers = Vec::from_iter(ops.iter().filter(|op| version_shown(op).is_some()));
        answers.sort_unstable_by_key(|op| op.ended());
        let mut answers = answers.into_iter().copied().peekable();
        let mut newest: Option<&Op> = None;
        for op in ops {
            while let Some(answer) = answers.next_if(|answer| answer.ended() + skew < op.began) {
                newest = newest.into_iter().chain([answer]).max_by_key(|it| version_shown(it));
            }
            let floor = newest.and_then(version_shown).unwrap_or(0);
            let (promise, holds) = match (op.outcome, self.version_made(op)) {
                (Outcome::Saw { version, .. }, _) if op.role == Role::ReadBack => {
                    (Promise::WritesKept, version >= floor)
                }
                (Outcome::Saw { version, .. }, _) => (Promise::Linearizable, version >= floor),
                (_, Some(version)) => (Promise::Linearizable, version > floor),
                _ => continue,
            };
            verdict.require(promise, holds, || format!("{op:?} came after {newest:?}"));
        }
    }

    /// If `op` is the first attempt of a write that is known to have taken effect.
    fn version_made(&self, op: &Op) -> Option<u64> {
        let write = &self.writes[&op.request.stamp()?];
        write.version.filter(|_| std::ptr::eq(write.first, op))
    }

    /// A swap succeeds only on the version expected, and fails only if a write can have come after.
    fn check_swaps(&self, verdict: &mut Verdict) {
        let unseen = self.writes.values().filter(|it| it.may_have_applied && it.version.is_none());
        let first_unseen = unseen.map(|write| write.first.began).min();
        for op in self.ops {
            let Request::Swap { expected, .. } = op.request else { continue };
            let next = self.versions.range(expected + 1..).next();
            let holds = if let Some(version) = self.version_made(op) {
                next.is_some_and(|(&next, _)| next == version)
            } else if op.outcome == Outcome::Rejected {
                let rivals = next.map(|(_, rival)| rival.began).into_iter().chain(first_unseen);
                rivals.min().is_some_and(|sent| sent <= op.ended() + self.skew)
            } else {
                continue;
            };
            verdict.require(Promise::Linearizable, holds, || {
                format!("{op:?}, where the version after the one expected is {next:?}")
            });
        }
    }

    /// That the read was not stale is a matter of real time. This insists that there was one.
    fn check_read_back(&self, verdict: &mut Verdict) {
        let acknowledged =
            self.ops.iter().filter(|op| matches!(op.outcome, Outcome::Applied { .. }));
        let Some(last) = acknowledged.max_by_key(|op| op.ended()) else { return };
        let mut later = self.ops.iter().rev().take_while(|op| op.began + self.skew >= last.ended());
        let was_read = later.any(|op| op.role == Role::ReadBack && op.is_answered());
        verdict.require(Promise::WritesKept, was_read, || format!("{last:?} was never read back"));
    }

    /// Where a version counts writes, it cannot exceed the number that were sent and not refused.
    fn check_count(&self, verdict: &mut Verdict) {
        let possible = self.writes.values().filter(|write| write.may_have_applied);
        let mut sent = Vec::from_iter(possible.map(|write| write.first.began));
        sent.sort_unstable();
        for op in self.ops {
            let Some(version) = version_shown(op) else { continue };
            let count = sent.partition_point(|&sent| sent <= op.ended() + self.skew) as u64;
            verdict.require(Promise::AtMostOnce, version <= count, || {
                format!("{op:?}, when only {count} writes can have taken effect")
            });
        }
    }
}
