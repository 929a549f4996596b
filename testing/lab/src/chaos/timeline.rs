//! How well the load was served, moment by moment.

use std::ops::Range;

use super::record::{Micros, Op, Role, SECOND};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    TableReads,
    TableWrites,
    NamespaceReads,
    NamespaceWrites,
}

impl Kind {
    pub const ALL: [Self; 4] =
        [Self::TableReads, Self::TableWrites, Self::NamespaceReads, Self::NamespaceWrites];

    pub fn name(self) -> &'static str {
        ["table reads", "table writes", "namespace reads", "namespace writes"][self as usize]
    }

    pub fn of(op: &Op) -> Self {
        match (op.object.is_in_table(), op.request.stamp()) {
            (true, None) => Self::TableReads,
            (true, Some(_)) => Self::TableWrites,
            (false, None) => Self::NamespaceReads,
            (false, Some(_)) => Self::NamespaceWrites,
        }
    }
}

/// Only the ordinary load counts here, and not probes and the like.
pub struct Timeline {
    /// From the first operation sent to the last.
    pub span: Range<Micros>,
    /// For each kind, when each answer came and how long it took, in order of time.
    answers: [Vec<(Micros, u32)>; 4],
    /// When each operation was given up, in order.
    pub failures: Vec<Micros>,
}

impl Timeline {
    pub fn of(ops: &[Op]) -> Self {
        let load = || ops.iter().filter(|op| op.role == Role::Load);
        let (mut answers, mut failures) = (<[Vec<_>; 4]>::default(), Vec::new());
        for op in load() {
            if op.is_answered() {
                answers[Kind::of(op) as usize].push((op.ended(), op.took));
            } else {
                failures.push(op.ended());
            }
        }
        answers.iter_mut().for_each(|answers| answers.sort_unstable());
        failures.sort_unstable();
        let starts = || load().map(|op| op.began);
        Self { span: starts().min().unwrap_or(0)..starts().max().unwrap_or(0), answers, failures }
    }

    /// Those of which any was answered.
    pub fn kinds(&self) -> impl Iterator<Item = Kind> {
        Kind::ALL.into_iter().filter(|&kind| !self.answers[kind as usize].is_empty())
    }

    /// Answers a second.
    pub fn rate(&self, kind: Kind, during: &Range<Micros>) -> f64 {
        let length = during.end.saturating_sub(during.start).max(1);
        self.within(kind, during).len() as f64 * SECOND as f64 / length as f64
    }

    /// In milliseconds.
    pub fn latency(&self, kind: Kind, during: &Range<Micros>, quantile: f64) -> Option<f64> {
        let mut took = Vec::from_iter(self.within(kind, during).iter().map(|&(_, took)| took));
        let rank = (took.len().checked_sub(1)? as f64 * quantile) as usize;
        Some(f64::from(*took.select_nth_unstable(rank).1) / 1e3)
    }

    /// The longest time without an answer, in milliseconds.
    pub fn stall(&self, kind: Kind, during: &Range<Micros>) -> f64 {
        let times = self.within(kind, during).iter().map(|&(time, _)| time).chain([during.end]);
        let gaps = times.scan(during.start, |last, time| {
            Some(time.saturating_sub(std::mem::replace(last, time)))
        });
        gaps.max().unwrap_or(0) as f64 / 1e3
    }

    /// A line for each kind.
    pub fn summary(&self, during: &Range<Micros>) -> String {
        let line = |kind: Kind| {
            let [p50, p99] = [0.5, 0.99].map(|it| self.latency(kind, during, it).unwrap_or(0.0));
            let (name, rate, stall) =
                (kind.name(), self.rate(kind, during), self.stall(kind, during));
            format!(
                "{name:<17}{rate:>8.0}/s  p50 {p50:.1} ms  p99 {p99:.1} ms  longest stall {stall:.0} ms\n"
            )
        };
        self.kinds().map(line).collect()
    }

    fn within(&self, kind: Kind, during: &Range<Micros>) -> &[(Micros, u32)] {
        let answers = &self.answers[kind as usize];
        let rest = &answers[answers.partition_point(|&(time, _)| time < during.start)..];
        &rest[..rest.partition_point(|&(time, _)| time < during.end)]
    }
}

impl std::fmt::Display for Timeline {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let (span, failed) = (&self.span, self.failures.len());
        f.write_str(&self.summary(span))?;
        let seconds = (span.end - span.start) as f64 / SECOND as f64;
        writeln!(f, "{seconds:.1} s of load; {failed} operations were refused or never answered")
    }
}
