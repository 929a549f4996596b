//! The promises that are only about writes.

use std::collections::{BTreeMap, BTreeSet};

use super::{CallId, Event, Record};

pub fn at_most_once(record: &Record, order: &[CallId]) -> Result<(), String> {
    let mut seen = BTreeSet::new();
    let was_sent = |id| record.calls.get(id).is_some_and(|call: &super::Call| call.write.is_some());
    let extra = order.iter().find(|&&id| !seen.insert(id) || !was_sent(id));
    extra.map_or(Ok(()), |id| Err(format!("call {id} took effect more often than it was made")))
}

pub fn first_answer(record: &Record, _: &[CallId]) -> Result<(), String> {
    let mut first_answers = BTreeMap::new();
    for (at, id, answer) in &record.events {
        if let Event::Applied(_) | Event::Saw(_) = answer
            && let first = *first_answers.entry(id).or_insert(answer)
            && first != answer
        {
            return Err(format!("call {id} got {first:?}, and then {answer:?} at {at:?}"));
        }
    }
    Ok(())
}

pub fn refused_never_appears(record: &Record, order: &[CallId]) -> Result<(), String> {
    let applied = BTreeSet::from_iter(order);
    let mut denials =
        record.events.iter().filter(|it| matches!(it.2, Event::Refused | Event::Saw(_)));
    let belied = denials.find(|(_, id, _)| applied.contains(id));
    belied.map_or(Ok(()), |(at, id, _)| Err(format!("call {id} took effect, but failed at {at:?}")))
}

pub fn acked_kept(record: &Record, order: &[CallId]) -> Result<(), String> {
    let applied = BTreeSet::from_iter(order);
    let mut acks = record.events.iter().filter(|it| matches!(it.2, Event::Applied(_)));
    let lost = acks.find(|(_, id, _)| !applied.contains(id));
    lost.map_or(Ok(()), |(at, id, _)| Err(format!("call {id} is gone, but succeeded at {at:?}")))
}

/// It covers the writes that got no answer, too.
pub fn session_order(record: &Record, order: &[CallId]) -> Result<(), String> {
    let (mut latest, mut applied) = (BTreeMap::new(), BTreeSet::new());
    for &id in order {
        let call = record.calls[id];
        let before = call.ordered_session.and_then(|session| latest.insert(session, id));
        let mut earlier = std::iter::successors(call.follows, |&id| record.calls[id].follows);
        let awaited = earlier.find(|id| !record.without_room.contains(id));
        let overtaken = awaited.filter(|id| !applied.contains(id));
        if let Some(other) = before.filter(|&before| before > id).or(overtaken) {
            return Err(format!("call {id} took effect out of turn with call {other}"));
        }
        applied.insert(id);
    }
    Ok(())
}
