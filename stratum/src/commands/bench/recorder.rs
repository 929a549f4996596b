//! Times one thread's operations, and its stalls.

use std::time::Instant;

use parking_lot::Mutex;

use super::tally::{Miss, Tally};

pub struct Recorder<'a> {
    tally: &'a Mutex<Tally>,
    /// What ends before this is checked and not timed.
    timed_from: Instant,
    /// One for each kind.
    flows: Vec<Flow>,
}

#[derive(Clone, Default)]
struct Flow {
    in_flight: usize,
    /// Since when an operation has been wanted and none done.
    waiting_since: Option<Instant>,
}

pub struct Begun<'a> {
    kind: usize,
    due: Instant,
    phase: Option<(Instant, &'a Mutex<Tally>)>,
}

impl<'a> Begun<'a> {
    /// If it comes to nothing after `end`, that is counted in `late_misses`.
    pub fn in_phase(self, end: Instant, late_misses: &'a Mutex<Tally>) -> Self {
        Self { phase: Some((end, late_misses)), ..self }
    }
}

impl<'a> Recorder<'a> {
    pub fn new(tally: &'a Mutex<Tally>, timed_from: Instant) -> Self {
        Self { flows: vec![Flow::default(); tally.lock().kinds.len()], tally, timed_from }
    }

    pub fn begin(&mut self, kind: usize, due: Instant) -> Begun<'a> {
        self.flows[kind].in_flight += 1;
        self.flows[kind].waiting_since.get_or_insert_with(Instant::now);
        Begun { kind, due, phase: None }
    }

    pub fn end(&mut self, begun: Begun, outcome: Result<(), Miss>, now: Instant) {
        let Begun { kind, due, phase } = begun;
        let (flow, mut tally) = (&mut self.flows[kind], self.tally.lock());
        flow.in_flight -= 1;
        let stall = now - flow.waiting_since.unwrap_or(now).max(self.timed_from);
        tally.kinds[kind].stall = tally.kinds[kind].stall.max(stall);
        if let Some((_, late_misses)) = phase.filter(|(end, _)| outcome.is_err() && now > *end) {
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
        let mut recorder = Recorder::new(&tally, start);
        let [first, stuck, fresh] = [0, 0, 799].map(|due| recorder.begin(0, at(due)));
        recorder.end(first, Ok(()), at(100));
        recorder.end(fresh, Ok(()), at(800));
        recorder.end(stuck, Ok(()), at(801));
        assert_eq!(tally.lock().kinds[0].stall, Duration::from_secs(700));
    }

    #[test]
    fn a_miss_is_counted_in_the_phase_that_sent_it() {
        let ([tally, first, second], start) =
            ([(); 3].map(|()| Mutex::new(Tally::new(1))), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        let mut recorder = Recorder::new(&tally, start);
        let straggler = recorder.begin(0, at(1)).in_phase(at(4), &first);
        let own = recorder.begin(0, at(15)).in_phase(at(16), &second);
        recorder.end(straggler, Err(Miss::Failed("late".into())), at(15));
        recorder.end(own, Err(Miss::Shed), at(15));
        let misses = |of: Mutex<Tally>| of.into_inner();
        let counts = [tally, first, second].map(misses).map(|it| (it.failed.count, it.shed.done()));
        assert_eq!(counts, [(0, 1), (1, 0), (0, 0)]);
    }
}
