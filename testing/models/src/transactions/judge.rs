//! Judges strict serializability from calls and answers alone. It knows nothing of the protocol.
//!
//! It keeps every serial history that explains the answers so far. A call may take effect at any
//! moment from its start to its first answer. If no history is left, the last answer was wrong.

use std::collections::{BTreeSet, HashMap};
use std::sync::RwLock;

pub const PARTITIONS: usize = 3;
pub const TRANSACTIONS: usize = 2;

/// A partition's value lists its writers in order, so a lost, doubled or reordered write shows.
pub type Value = u16;
pub type Values = [Value; PARTITIONS];

pub fn written(value: Value, writer: usize) -> Value {
    value * 4 + writer as Value + 1
}

#[derive(Clone, Copy)]
pub struct Transaction {
    /// Each part reads its partition and writes it. The first decides.
    pub parts: &'static [usize],
    /// Its condition: nobody has written this partition yet.
    pub if_unwritten: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Answer {
    Applied(Values),
    Rejected,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Call {
    Absent,
    Open,
    Took(Answer),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct History {
    values: Values,
    calls: [Call; TRANSACTIONS],
    /// The partition of the read that is waiting, and what it saw if it has taken effect.
    read: Option<(usize, Option<Value>)>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Event {
    Call(usize),
    Answer(usize, Answer),
    /// These two begin and end at one instant, which is the hardest case to explain.
    Read(usize, Value),
    Write(usize, Value),
    BeginRead(usize),
    EndRead(Value),
}

/// A set of histories, by its number. Zero is the start.
pub type Past = u32;

type Histories = BTreeSet<History>;

pub struct Judge {
    transactions: &'static [Transaction],
    /// All threads of a search share it.
    pasts: RwLock<Pasts>,
}

struct Pasts {
    sets: Vec<Histories>,
    numbers: HashMap<Histories, Past>,
    next: HashMap<(Past, Event), Option<Past>>,
}

impl Judge {
    pub fn new(transactions: &'static [Transaction]) -> Self {
        let start = History { values: [0; 3], calls: [Call::Absent; TRANSACTIONS], read: None };
        let start = BTreeSet::from([start]);
        let pasts =
            Pasts { sets: vec![start.clone()], numbers: [(start, 0)].into(), next: HashMap::new() };
        Self { transactions, pasts: RwLock::new(pasts) }
    }

    /// `None` if no history is left.
    pub fn after(&self, past: Past, event: Event) -> Option<Past> {
        if let Some(&next) = self.pasts.read().unwrap().next.get(&(past, event)) {
            return next;
        }
        let pasts = &mut *self.pasts.write().unwrap();
        let next = self.work_out(pasts, past, event);
        *pasts.next.entry((past, event)).or_insert(next)
    }

    pub fn allows(&self, past: Past, values: Values) -> bool {
        self.pasts.read().unwrap().sets[past as usize].iter().any(|it| it.values == values)
    }

    fn work_out(
        &self,
        Pasts { sets, numbers, .. }: &mut Pasts,
        past: Past,
        event: Event,
    ) -> Option<Past> {
        let mut open = Vec::from_iter(sets[past as usize].iter().filter_map(|&it| on(it, event)));
        let mut all = BTreeSet::new();
        while let Some(history) = open.pop() {
            if all.insert(history) {
                open.extend((0..TRANSACTIONS).filter_map(|id| self.take_effect(history, id)));
                if let Some((partition, None)) = history.read {
                    let read = Some((partition, Some(history.values[partition])));
                    open.push(History { read, ..history });
                }
            }
        }
        (!all.is_empty()).then(|| {
            *numbers.entry(all.clone()).or_insert_with(|| {
                sets.push(all);
                sets.len() as Past - 1
            })
        })
    }

    fn take_effect(&self, mut history: History, id: usize) -> Option<History> {
        (history.calls[id] == Call::Open).then_some(())?;
        let Transaction { parts, if_unwritten } = self.transactions[id];
        if if_unwritten.is_some_and(|it| history.values[it] != 0) {
            history.calls[id] = Call::Took(Answer::Rejected);
            return Some(history);
        }
        let mut seen = [0; PARTITIONS];
        for &part in parts {
            seen[part] = history.values[part];
            history.values[part] = written(seen[part], id);
        }
        history.calls[id] = Call::Took(Answer::Applied(seen));
        Some(history)
    }
}

fn on(mut history: History, event: Event) -> Option<History> {
    match event {
        Event::Call(id) => history.calls[id] = Call::Open,
        Event::Answer(id, answer) => {
            (history.calls[id] == Call::Took(answer)).then_some(())?;
            history.calls[id] = Call::Absent;
        }
        Event::Read(partition, seen) => (history.values[partition] == seen).then_some(())?,
        Event::Write(partition, seen) => {
            (history.values[partition] == seen).then_some(())?;
            history.values[partition] = written(seen, TRANSACTIONS);
        }
        Event::BeginRead(partition) => history.read = Some((partition, None)),
        Event::EndRead(seen) => (history.read.take()?.1 == Some(seen)).then_some(())?,
    }
    Some(history)
}
