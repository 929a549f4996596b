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

pub struct Begun {
    kind: usize,
    due: Instant,
}

impl<'a> Recorder<'a> {
    pub fn new(tally: &'a Mutex<Tally>, timed_from: Instant) -> Self {
        Self { flows: vec![Flow::default(); tally.lock().kinds.len()], tally, timed_from }
    }

    pub fn begin(&mut self, kind: usize, due: Instant) -> Begun {
        self.flows[kind].in_flight += 1;
        self.flows[kind].waiting_since.get_or_insert_with(Instant::now);
        Begun { kind, due }
    }

    pub fn end(&mut self, Begun { kind, due }: Begun, outcome: Result<(), Miss>, now: Instant) {
        let (flow, mut tally) = (&mut self.flows[kind], self.tally.lock());
        flow.in_flight -= 1;
        let stall = now - flow.waiting_since.unwrap_or(now).max(self.timed_from);
        tally.kinds[kind].stall = tally.kinds[kind].stall.max(stall);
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
}
