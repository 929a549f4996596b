//! Every call takes effect at one instant between its start and its answer.
//!
//! State `n` is what the first `n` writes left. Each answer is placed at the earliest state that
//! explains it, since a later one could only rule more out. Whatever shows a write counts as doing
//! so: an acknowledgement, a retry's answer, a read, a rejection, "not found" and a watch event.

use std::collections::BTreeMap;

use super::{CallId, Event, KEYS, Record, Seen};

type State = [Option<CallId>; KEYS as usize];

struct Walk<'a> {
    record: &'a Record,
    order: &'a [CallId],
    states: Vec<State>,
    /// The latest state that anyone has been shown.
    shown: usize,
    /// The latest state all of whose writes have been sent.
    possible: usize,
    /// For each call that has begun, the earliest state that it may have seen.
    floors: Vec<usize>,
    /// Where each ordered session's latest answer was placed.
    sessions: BTreeMap<i64, usize>,
}

pub fn check(record: &Record, order: &[CallId]) -> Result<(), String> {
    let (states, floors, sessions) = (replay(record, order)?, Vec::new(), BTreeMap::new());
    let mut walk = Walk { record, order, states, shown: 0, possible: 0, floors, sessions };
    for (at, id, event) in &record.events {
        if walk.step(*id, event).is_none() {
            let (call, floor) = (record.calls[*id], walk.floors[*id]);
            return Err(format!(
                "nothing explains {event:?} at {at:?} for call {id}, {call:?}: state {floor} had \
                 been shown before it, which is {:?}",
                walk.states[floor]
            ));
        }
    }
    Ok(())
}

fn replay(record: &Record, order: &[CallId]) -> Result<Vec<State>, String> {
    let mut states = vec![State::default()];
    for &id in order {
        let (call, mut state) = (record.calls[id], states[states.len() - 1]);
        let (write, register) = (call.write.expect("only writes"), &mut state[call.key as usize]);
        if write.needs.is_some_and(|needed| !needed.fits(*register)) {
            return Err(format!("call {id}, {call:?}, took effect on {register:?}"));
        }
        *register = (!write.deletes).then_some(id);
        states.push(state);
    }
    Ok(states)
}

impl Seen {
    fn fits(self, register: Option<CallId>) -> bool {
        match self {
            Seen::Absent => register.is_none(),
            Seen::Present => register.is_some(),
            Seen::Value(value) => register == Some(value),
        }
    }
}

impl Walk<'_> {
    /// `None` if no state explains the event.
    fn step(&mut self, id: CallId, event: &Event) -> Option<()> {
        let key = self.record.calls[id].key;
        let state = match event {
            Event::Began => return self.begin(id),
            Event::Refused => return Some(()),
            Event::Applied(_) => {
                let state = self.find(self.floor(id) + 1, |state| self.order[state - 1] == id)?;
                self.place(id, state)
            }
            Event::Saw(seen) => {
                let fits = |state: usize| seen.fits(self.states[state][key as usize]);
                self.floors[id] = self.find(self.floor(id), fits)?;
                self.place(id, self.floors[id])
            }
            // An event may be late, so it is bound only by the read that set its watch.
            Event::Notified => self.find(self.floors[id] + 1, |state| {
                self.record.calls[self.order[state - 1]].key == key
            })?,
        };
        self.shown = self.shown.max(state);
        Some(())
    }

    fn begin(&mut self, id: CallId) -> Option<()> {
        self.floors.push(self.shown);
        self.possible += self.order[self.possible..].iter().take_while(|&&it| it <= id).count();
        Some(())
    }

    fn floor(&self, id: CallId) -> usize {
        let session = self.record.calls[id].ordered_session;
        self.floors[id].max(session.and_then(|it| self.sessions.get(&it).copied()).unwrap_or(0))
    }

    fn find(&self, from: usize, explains: impl Fn(usize) -> bool) -> Option<usize> {
        (from..=self.possible).find(|&state| explains(state))
    }

    fn place(&mut self, id: CallId, state: usize) -> usize {
        self.sessions.extend(self.record.calls[id].ordered_session.map(|it| (it, state)));
        state
    }
}
