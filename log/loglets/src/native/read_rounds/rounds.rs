//! The state machine: checks, answers and the time go in, and questions come out.

use std::collections::BTreeMap;

use stratum_host::Instant;
use stratum_log::LogletId;
use stratum_types::NodeId;

use super::check::{Check, Outcome};
use super::round_trips::RoundTrips;
use super::{Answers, RoundNumber};

pub(super) struct Rounds {
    /// The last whose questions may have left.
    last: RoundNumber,
    /// Each with the first round that began after it did. An answer to that round or to a later one
    /// counts for it, so a lost message is made up for by the next.
    checks: BTreeMap<LogletId, Vec<(RoundNumber, Check)>>,
    round_trips: RoundTrips,
}

/// What the node is to do now.
#[derive(Default)]
pub(super) struct Step {
    pub round: RoundNumber,
    pub questions: BTreeMap<NodeId, Vec<LogletId>>,
    /// How many of them are asked because others were late or of no use.
    pub hedges: usize,
    /// When to step again, at the latest.
    pub due: Option<Instant>,
}

impl Rounds {
    pub fn new(last: RoundNumber) -> Self {
        Self { last, checks: BTreeMap::new(), round_trips: RoundTrips::default() }
    }

    /// A step must follow.
    pub fn add(&mut self, loglet: LogletId, check: Check) {
        self.checks.entry(loglet).or_default().push((self.last + 1, check));
    }

    /// Says whether a step must follow.
    pub fn hear(&mut self, server: NodeId, answers: Answers, now: Instant) -> bool {
        let Answers { round, incarnation, loglets } = answers;
        if round > self.last {
            return false;
        }
        self.round_trips.note_answer(server, round, now);
        let mut has_changed = false;
        for (loglet, progress) in loglets {
            let Some(checks) = self.checks.get_mut(&loglet) else { continue };
            for (_, check) in checks.iter_mut().filter(|(first, _)| *first <= round) {
                check.hear(server, incarnation, progress);
                has_changed |= !check.is_on_course();
            }
            has_changed |= finish(checks, Check::verdict);
        }
        has_changed
    }

    /// Ends the checks that can be ended, and begins a round if any other has a server to ask.
    pub fn step(&mut self, now: Instant, is_down: impl Fn(NodeId) -> bool) -> Step {
        let mut step = Step { round: self.last + 1, ..Step::default() };
        self.checks.retain(|&loglet, checks| {
            checks.retain(|(_, check)| !check.is_abandoned());
            finish(checks, |check| check.outcome(now, &is_down));
            for (_, check) in checks.iter_mut() {
                let unasked = check.due().map(|_| check.unasked());
                for server in check.servers_to_ask(now, &self.round_trips, &is_down) {
                    let loglets = step.questions.entry(server).or_default();
                    if loglets.last() != Some(&loglet) {
                        loglets.push(loglet);
                    }
                }
                step.hedges += unasked.map_or(0, |before| before - check.unasked());
                step.due = step.due.into_iter().chain(check.due()).min();
            }
            !checks.is_empty()
        });
        for &server in step.questions.keys() {
            self.last = step.round;
            self.round_trips.note_question(server, step.round, now);
        }
        step
    }
}

/// Says whether any had an outcome.
fn finish(
    checks: &mut Vec<(RoundNumber, Check)>,
    outcome: impl Fn(&Check) -> Option<Outcome>,
) -> bool {
    let (count, mut at) = (checks.len(), 0);
    while let Some((_, check)) = checks.get(at) {
        match outcome(check) {
            Some(outcome) => checks.remove(at).1.finish(outcome),
            None => at += 1,
        }
    }
    checks.len() < count
}
