//! Sends a stream's client back to its routes, where forwarding for it would prolong an outage.
//!
//! A client whose shard does not answer tries any node. Forwarding its calls connects every node to
//! every shard, which takes the cores that would have ended the outage. A refusal costs next to
//! nothing, and a stream's client retries. So in a large cluster a shard that has stopped answering
//! is sent only a trial now and then, and for a while this node seldom calls a peer that is new to it.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::Instant;
use stratum_types::LogId;

use super::outages::trial_gap;

/// Longer than most failovers.
const SILENCE_MAX: Duration = Duration::from_millis(250);
/// How long a silence counts once the shard has answered, or has been sent nothing more. Clients take
/// some seconds to find their way back.
const MEMORY: Duration = Duration::from_secs(5);
/// Between calls to strangers, while a silence counts.
const MEETING_GAP: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Passage {
    Free,
    /// To the shard's best node, and to no other that is a stranger.
    Narrow,
    Refused,
}

#[derive(Default)]
pub(crate) struct Referrals(Mutex<State>);

#[derive(Default)]
struct State {
    unanswered: BTreeMap<LogId, Unanswered>,
    /// When a shard that had been silent last answered.
    silence_ended: Option<Instant>,
    last_meeting: Option<Instant>,
}

/// When the calls since a shard's last answer were sent.
#[derive(Clone, Copy)]
struct Unanswered {
    first: Instant,
    last: Instant,
}

impl Unanswered {
    fn is_silent(&self, now: Instant) -> bool {
        now - self.first > SILENCE_MAX
    }
}

impl Referrals {
    /// `is_stranger` says whether this node would have to dial the shard's best node.
    pub(super) fn admit(&self, shard: LogId, is_stranger: bool, now: Instant) -> Passage {
        let State { unanswered, silence_ended, last_meeting } = &mut *self.0.lock();
        let is_within = |then: Option<Instant>, time| then.is_some_and(|it| now - it < time);
        unanswered.retain(|_, it| now - it.last < MEMORY);
        let is_troubled =
            is_within(*silence_ended, MEMORY) || unanswered.values().any(|it| it.is_silent(now));
        let earlier = unanswered.get(&shard);
        if earlier.is_some_and(|it| it.is_silent(now) && now - it.last < trial_gap(now - it.first))
            || is_troubled && is_stranger && is_within(*last_meeting, MEETING_GAP)
        {
            return Passage::Refused;
        }
        if is_stranger {
            *last_meeting = Some(now);
        }
        let first = earlier.map_or(now, |it| it.first);
        unanswered.insert(shard, Unanswered { first, last: now });
        if is_troubled { Passage::Narrow } else { Passage::Free }
    }

    pub(super) fn note_answer(&self, shard: LogId, now: Instant) {
        let mut state = self.0.lock();
        if state.unanswered.remove(&shard).is_some_and(|it| it.is_silent(now)) {
            state.silence_ended = Some(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Passage::{Free, Narrow, Refused};
    use super::*;

    fn at(millis: u64) -> Instant {
        Instant::default() + Duration::from_millis(millis)
    }

    #[test]
    fn a_slow_shard_that_keeps_answering_holds_nothing_back() {
        let referrals = Referrals::default();
        for (shard, millis) in (0..100).map(LogId).zip((0..).step_by(200)) {
            assert_eq!(referrals.admit(shard, true, at(millis)), Free);
            referrals.note_answer(shard, at(millis + 200));
        }
    }

    #[test]
    fn strangers_are_met_seldom_until_well_after_a_silence() {
        let referrals = Referrals::default();
        let call = |shard, is_stranger, millis| {
            let passage = referrals.admit(LogId(shard), is_stranger, at(millis));
            referrals.note_answer(LogId(shard), at(millis));
            passage
        };
        assert_eq!(referrals.admit(LogId(1), true, at(0)), Free);
        assert_eq!([call(2, true, 300), call(3, false, 300)], [Refused, Narrow]);
        assert_eq!([call(2, true, 2000), call(4, true, 2100)], [Narrow, Refused]);
        referrals.note_answer(LogId(1), at(3000));
        assert_eq!([call(4, true, 7000), call(5, true, 7900)], [Narrow, Refused]);
        assert_eq!([call(5, true, 8000), call(6, true, 8000)], [Free, Free]);
    }
}
