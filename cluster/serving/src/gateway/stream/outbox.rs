//! What waits to go up a gateway's stream, and which renewals it still owes. It does no I/O.
//!
//! Control passes calls, and calls go [by turns](ByTurns). Whoever adds a call keeps its request until
//! the answer, and is charged for this copy too. So clients' budgets bound what waits here.

use std::collections::{BTreeMap, VecDeque};

use stratum_access::Charge;
use stratum_host::Instant;

use super::by_turns::{ByTurns, Lane};
use super::pipe::BATCH_BYTES;

/// Counts one gateway's streams, from one.
pub type StreamNumber = u64;

/// An older one that is confirmed says nothing that is still of use.
const BEATS_KEPT_MAX: usize = 1024;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Gate {
    /// There is no stream.
    #[default]
    Closed,
    Open,
    /// It takes all but calls.
    Parting,
}

/// Each method that takes a `stream` adds nothing, and returns false, unless that one takes the record.
#[derive(Default)]
pub struct Outbox {
    stream: StreamNumber,
    gate: Gate,
    control: Vec<u8>,
    /// Whether any of that should not wait some milliseconds for more.
    is_control_urgent: bool,
    /// The next batch. All of it is older than what is `waiting`.
    batch: Vec<u8>,
    waiting: ByTurns<Waiting>,
    /// How many of each channel's last calls were never sent on each of the last two streams.
    unsent: BTreeMap<(StreamNumber, u64), usize>,
    /// The last of this stream.
    beat: u64,
    /// Those that are not confirmed yet, each with when it was made.
    beats: VecDeque<(u64, Instant)>,
    /// In the order of their beats. Each is in `control`, or has gone up this stream before its beat.
    debts: VecDeque<Debt>,
    confirmed: Instant,
    /// Something was refused, so a stream is needed.
    is_stream_wanted: bool,
}

struct Waiting {
    record: Vec<u8>,
    is_call: bool,
    _charge: Option<Charge>,
}

/// A renewal that is not known to have counted.
struct Debt {
    /// The first that follows it.
    beat: u64,
    lapses: Instant,
    record: Box<[u8]>,
}

/// For a protocol.
impl Outbox {
    /// For small records that may pass all calls.
    pub fn put_control(&mut self, stream: StreamNumber, write: impl FnOnce(&mut Vec<u8>)) -> bool {
        let is_taken = self.put_ping(stream, write);
        self.is_control_urgent |= is_taken;
        is_taken
    }

    /// Control that may wait some milliseconds for more.
    pub fn put_ping(&mut self, stream: StreamNumber, write: impl FnOnce(&mut Vec<u8>)) -> bool {
        self.takes(stream, false).then(|| write(&mut self.control)).is_some()
    }

    /// A small call that passes all others.
    pub fn put_urgent_call(
        &mut self,
        stream: StreamNumber,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> bool {
        self.takes(stream, true) && self.put_control(stream, write)
    }

    /// One record, which goes in its turn.
    pub fn put_call(
        &mut self,
        stream: StreamNumber,
        lane: Lane,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> bool {
        self.takes(stream, true).then(|| self.put_in_turn(lane, true, None, write)).is_some()
    }

    /// A record that is no call, and must follow the lane's calls. The `charge` is kept until then, for a
    /// caller that is leaving those behind.
    pub fn put_behind_calls(
        &mut self,
        stream: StreamNumber,
        lane: Lane,
        charge: Option<Charge>,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> bool {
        self.takes(stream, false).then(|| self.put_in_turn(lane, false, charge, write)).is_some()
    }

    /// Takes back the channel's calls that `stream` has not sent, and says how many of its last those are.
    pub fn withdraw(&mut self, stream: StreamNumber, channel: u64) -> usize {
        let waiting = (stream == self.stream).then(|| self.waiting.remove(channel));
        waiting.into_iter().flatten().filter(|it| it.is_call).count()
            + self.unsent.remove(&(stream, channel)).unwrap_or(0)
    }

    /// Sends a renewal as control, and again on each new stream, until it has counted or it `lapses`. By
    /// then its client must have been sent away. It need not go now if another `was_just_put` for it.
    pub fn owe(&mut self, lapses: Instant, was_just_put: bool, write: impl FnOnce(&mut Vec<u8>)) {
        let start = self.control.len();
        write(&mut self.control);
        let record = self.control[start..].into();
        if was_just_put || !self.takes(self.stream, false) {
            self.control.truncate(start);
        }
        self.debts.push_back(Debt { beat: self.beat + 1, lapses, record });
    }

    fn takes(&mut self, stream: StreamNumber, is_call: bool) -> bool {
        self.is_stream_wanted |= self.gate == Gate::Closed;
        stream == self.stream
            && (self.gate == Gate::Open || (self.gate == Gate::Parting && !is_call))
    }

    fn put_in_turn(
        &mut self,
        lane: Lane,
        is_call: bool,
        _charge: Option<Charge>,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        if self.waiting.is_empty() && self.batch.len() < BATCH_BYTES {
            return write(&mut self.batch);
        }
        let mut record = Vec::new();
        write(&mut record);
        self.waiting.push(lane, Waiting { record, is_call, _charge });
    }
}

/// For the stream.
impl Outbox {
    pub(super) fn open(&mut self, now: Instant) -> StreamNumber {
        assert_eq!(self.gate, Gate::Closed, "stream {} has not ended", self.stream);
        self.unsent = self.unsent.split_off(&(self.stream, 0));
        (self.stream, self.gate, self.beat) = (self.stream + 1, Gate::Open, 0);
        self.debts.retain(|it| now < it.lapses);
        for debt in &mut self.debts {
            self.control.extend_from_slice(&debt.record);
            debt.beat = 1;
        }
        self.stream
    }

    /// Takes no more calls. Those that wait for their turn are left for the next stream.
    pub(super) fn part(&mut self) {
        assert_eq!(self.gate, Gate::Open);
        self.gate = Gate::Parting;
        self.leave_calls_unsent();
    }

    pub(super) fn close(&mut self) {
        self.leave_calls_unsent();
        (self.gate, self.is_control_urgent) = (Gate::Closed, false);
        (self.control, self.batch, self.waiting, self.beats) = Default::default();
    }

    fn leave_calls_unsent(&mut self) {
        let mut all = std::mem::take(&mut self.waiting);
        while let Some((lane, waiting)) = all.pop() {
            match waiting.is_call {
                true => *self.unsent.entry((self.stream, lane.channel)).or_default() += 1,
                false => self.batch.extend_from_slice(&waiting.record),
            }
        }
    }

    pub(super) fn has_batch(&self) -> bool {
        !(self.batch.is_empty() && self.waiting.is_empty())
    }

    pub(super) fn has_control(&self) -> bool {
        !self.control.is_empty()
    }

    pub(super) fn has_urgent_control(&self) -> bool {
        self.is_control_urgent
    }

    pub(super) fn take_want_of_stream(&mut self) -> bool {
        std::mem::take(&mut self.is_stream_wanted)
    }

    /// Swaps all control for the `empty` buffer, and gives the beat that is to follow it. That is a new
    /// one if it `beats_at` some time.
    pub(super) fn take_control(&mut self, empty: &mut Vec<u8>, beats_at: Option<Instant>) -> u64 {
        assert!(empty.is_empty() && self.gate != Gate::Closed);
        std::mem::swap(&mut self.control, empty);
        self.is_control_urgent = false;
        if let Some(now) = beats_at {
            self.beat += 1;
            self.beats.drain(..(self.beats.len() + 1).saturating_sub(BEATS_KEPT_MAX));
            self.beats.push_back((self.beat, now));
        }
        self.beat
    }

    /// Swaps the next batch for the `empty` one.
    pub(super) fn take_batch(&mut self, empty: &mut Vec<u8>) {
        assert!(empty.is_empty() && self.gate != Gate::Closed);
        while self.batch.len() < BATCH_BYTES
            && let Some((lane, Waiting { record, .. })) = self.waiting.pop()
        {
            self.waiting.spend(lane, record.len());
            self.batch.extend_from_slice(&record);
        }
        std::mem::swap(&mut self.batch, empty);
    }

    /// The replica says that all renewals before `beat` have counted. It fails for one that was never sent.
    pub(super) fn confirm(&mut self, beat: u64) -> Option<()> {
        (beat <= self.beat).then_some(())?;
        while let Some((_, made)) = self.beats.pop_front_if(|(it, _)| *it <= beat) {
            self.confirmed = made;
        }
        while self.debts.pop_front_if(|it| it.beat <= beat).is_some() {}
        Some(())
    }

    pub(super) fn forget_lapsed_debts(&mut self, now: Instant) {
        while self.debts.pop_front_if(|it| it.lapses <= now).is_some() {}
    }

    /// Every renewal that was owed before this instant has counted, or has lapsed.
    pub(super) fn confirmed(&self) -> Instant {
        self.confirmed
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn at(seconds: u64) -> Instant {
        Instant::after_boot(Duration::from_secs(seconds))
    }

    fn beat(outbox: &mut Outbox, second: u64) -> Vec<u8> {
        let mut control = Vec::new();
        outbox.take_control(&mut control, Some(at(second)));
        control
    }

    #[test]
    fn a_renewal_goes_up_each_stream_until_a_later_beat_is_confirmed_or_it_lapses() {
        let mut outbox = Outbox::default();
        outbox.owe(at(100), false, |it| it.push(1));
        outbox.open(at(0));
        assert_eq!(beat(&mut outbox, 1), [1]);
        outbox.part();
        outbox.owe(at(100), false, |it| it.push(2));
        outbox.owe(at(5), false, |it| it.push(3));
        assert_eq!(beat(&mut outbox, 2), [2, 3]);
        assert_eq!((outbox.confirm(3), outbox.confirm(1)), (None, Some(())));
        assert_eq!(outbox.confirmed(), at(1));
        outbox.close();
        outbox.open(at(6));
        assert_eq!(beat(&mut outbox, 6), [2]);
    }

    #[test]
    fn a_stream_that_parts_leaves_waiting_calls_for_the_next_and_takes_all_else() {
        let (mut outbox, lane, mut batch) = (Outbox::default(), Lane::new("client", 1), Vec::new());
        let stream = outbox.open(at(0));
        for _ in 0..3 {
            assert!(outbox.put_call(stream, lane, |it| it.extend([0; BATCH_BYTES])));
        }
        outbox.part();
        assert!(!outbox.put_call(stream, lane, |_| ()) && !outbox.put_urgent_call(stream, |_| ()));
        assert!(outbox.put_behind_calls(stream, lane, None, |it| it.push(1)));
        outbox.take_batch(&mut batch);
        assert!(outbox.put_control(stream, |_| ()) && batch.len() == BATCH_BYTES);
        outbox.close();
        outbox.open(at(1));
        assert_eq!([(); 2].map(|()| outbox.withdraw(stream, lane.channel)), [2, 0]);
    }
}
