//! Times one thread's operations, and its stalls.

use std::ops::Range;
use std::time::Instant;

use parking_lot::Mutex;

use super::tally::{Miss, Tally};

/// When a phase ends, and where its misses go that are learnt of after that.
pub type PhaseEnd<'a> = (Instant, &'a Mutex<Tally>);

pub struct Recorder<'a> {
    tally: &'a Mutex<Tally>,
    /// What ends before this is checked and not timed.
    timed_from: Instant,
    /// One for each kind.
    flows: Vec<Flow>,
    phases: Vec<PhaseEnd<'a>>,
    /// As of the start of `wait`. It runs from the first phase's end, and only while the thread
    /// means to wait. So a starved thread, which learns late of a miss, does not blame a later phase.
    own_time: Instant,
    wait: Range<Instant>,
}

#[derive(Clone, Default)]
struct Flow {
    in_flight: usize,
    /// Since when an operation has been wanted and none done.
    waiting_since: Option<Instant>,
}

pub struct Begun {
    kind: usize,
    due: Instant,
}

impl<'a> Recorder<'a> {
    pub fn new(tally: &'a Mutex<Tally>, timed_from: Instant, phases: Vec<PhaseEnd<'a>>) -> Self {
        let flows = vec![Flow::default(); tally.lock().kinds.len()];
        let own_time = phases.first().map_or(timed_from, |&(end, _)| end);
        Self { tally, timed_from, flows, phases, own_time, wait: timed_from..timed_from }
    }

    pub fn begin(&mut self, kind: usize, due: Instant) -> Begun {
        self.flows[kind].in_flight += 1;
        self.flows[kind].waiting_since.get_or_insert_with(Instant::now);
        Begun { kind, due }
    }

    /// Says that the thread, which is past the first phase, means to wait for this time.
    pub fn note_wait(&mut self, wait: Range<Instant>) {
        (self.own_time, self.wait) = (self.own_time_at(wait.start), wait);
    }

    fn own_time_at(&self, now: Instant) -> Instant {
        self.own_time + (now.min(self.wait.end) - self.wait.start)
    }

    /// A miss counts in the phase in which it came, by the thread's own time. Gives the tally of that
    /// phase if it is over.
    fn late_misses(&self, due: Instant, now: Instant) -> Option<&'a Mutex<Tally>> {
        let came = self.own_time_at(now);
        let phase = self.phases.iter().find(|&&(end, _)| due < end && came <= end);
        phase.filter(|&&(end, _)| now > end).map(|&(_, misses)| misses)
    }

    pub fn end(&mut self, Begun { kind, due }: Begun, outcome: Result<(), Miss>, now: Instant) {
        let late_misses = outcome.as_ref().err().and_then(|_| self.late_misses(due, now));
        let (flow, mut tally) = (&mut self.flows[kind], self.tally.lock());
        flow.in_flight -= 1;
        let stall = now - flow.waiting_since.unwrap_or(now).max(self.timed_from);
        tally.kinds[kind].stall = tally.kinds[kind].stall.max(stall);
        if let Some(late_misses) = late_misses {
            tally = late_misses.lock();
        }
        match outcome {
            Ok(()) => {}
            Err(Miss::Shed) if now < self.timed_from => return,
            Err(Miss::Shed) => return tally.shed.record(now - due),
            Err(miss) => return tally.miss(miss),
        }
        flow.waiting_since = (flow.in_flight > 0).then_some(now);
        if now >= self.timed_from {
            tally.kinds[kind].record(now - due);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_stall_shows_even_if_a_new_operation_is_the_first_to_be_done_after_it() {
        let (tally, start) = (Mutex::new(Tally::new(1)), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        let mut recorder = Recorder::new(&tally, start, Vec::new());
        let [first, stuck, fresh] = [0, 0, 799].map(|due| recorder.begin(0, at(due)));
        recorder.end(first, Ok(()), at(100));
        recorder.end(fresh, Ok(()), at(800));
        recorder.end(stuck, Ok(()), at(801));
        assert_eq!(tally.lock().kinds[0].stall, Duration::from_secs(700));
    }

    /// The phases end at 4, 14 and 16 s. Gives the one that counts two calls which miss at 15 s.
    fn phase_of_miss(due: u64, wait: Range<u64>) -> usize {
        let ([first, second, third, current], start) =
            ([(); 4].map(|()| Mutex::new(Tally::new(1))), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        let phases = vec![(at(4), &first), (at(14), &second), (at(16), &third)];
        let mut recorder = Recorder::new(&current, start, phases);
        let [failing, shed] = [(); 2].map(|()| recorder.begin(0, at(due)));
        recorder.note_wait(at(wait.start)..at(wait.end));
        recorder.end(failing, Err(Miss::Failed("late".into())), at(15));
        recorder.end(shed, Err(Miss::Shed), at(15));
        let tallies = [first, second, current, third].map(Mutex::into_inner);
        let counts = tallies.map(|it| (it.failed.count, it.shed.done()));
        assert_eq!(counts.iter().filter(|&&it| it == (0, 0)).count(), 3, "{counts:?}");
        counts.iter().position(|&it| it == (1, 1)).unwrap()
    }

    #[test]
    fn a_miss_is_counted_in_the_phase_in_which_it_came() {
        assert_eq!([1, 5, 14].map(|due| phase_of_miss(due, 4..16)), [2, 2, 2]);
    }

    #[test]
    fn a_starved_thread_does_not_count_a_miss_in_a_later_phase() {
        assert_eq!([1, 5, 14].map(|due| phase_of_miss(due, 4..6)), [1, 1, 2]);
        assert_eq!(phase_of_miss(1, 15..16), 0);
    }
}
