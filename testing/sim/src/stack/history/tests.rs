use super::Event::*;
use super::Seen::*;
use super::*;

const PUT: Call = Call { key: 0, write: Some(Write::PUT), ordered_session: None, follows: None };
const READ: Call = Call { write: None, ..PUT };
const OK: Event = Applied(Vec::new());

enum Step {
    Begin(Call),
    End(CallId, Event),
    NoRoom(CallId),
}
use Step::*;

/// The checker that objects, if one does.
fn objector<const N: usize>(steps: [Step; N], order: &[CallId]) -> &'static str {
    let history = History::new(&Sim::new(0), String::new());
    for step in steps {
        match step {
            Begin(call) => drop(history.begin(call)),
            End(id, event) => history.record(id, event),
            NoRoom(id) => history.note_no_room(id),
        }
    }
    history.record.lock().judge(order).err().map_or("", |(checker, _)| checker)
}

fn in_session(call: Call) -> Call {
    Call { ordered_session: Some(1), ..call }
}

#[test]
fn each_broken_promise_about_writes_is_caught_by_its_own_checker() {
    assert_eq!(objector([Begin(PUT), End(0, OK), End(0, OK)], &[0]), "");
    assert_eq!(objector([Begin(PUT)], &[0, 0]), "AtMostOnce");
    assert_eq!(objector([Begin(PUT), End(0, OK), End(0, Applied(vec![1]))], &[0]), "FirstAnswer");
    assert_eq!(objector([Begin(PUT), End(0, Refused)], &[0]), "RefusedNeverAppears");
    assert_eq!(objector([Begin(PUT), End(0, OK)], &[]), "AckedKept");
    assert_eq!(objector([Begin(in_session(PUT)), Begin(in_session(PUT))], &[1, 0]), "SessionOrder");
    assert_eq!(
        objector([Begin(PUT), Begin(Call { follows: Some(0), ..PUT })], &[1]),
        "SessionOrder"
    );
    let after = |id| Begin(Call { follows: Some(id), ..PUT });
    assert_eq!(objector([Begin(PUT), after(0), End(0, Refused)], &[1]), "SessionOrder");
    assert_eq!(objector([Begin(PUT), after(0), End(0, Refused), NoRoom(0)], &[1]), "");
    assert_eq!(objector([Begin(PUT), after(0), after(1), NoRoom(1)], &[2]), "SessionOrder");
}

#[test]
fn a_read_may_miss_a_write_only_until_anything_has_shown_it() {
    let after = |showing: [Step; 2]| {
        let [first, second] = showing;
        let set_watch = [Begin(READ), End(0, Saw(Absent))];
        let [a, b] = set_watch;
        objector([a, b, Begin(PUT), first, second, Begin(READ), End(3, Saw(Absent))], &[1])
    };
    assert_eq!(after([Begin(READ), End(2, Saw(Absent))]), "");
    assert_eq!(after([Begin(READ), End(2, Saw(Value(1)))]), "Linearizable");
    assert_eq!(after([Begin(READ), End(1, OK)]), "Linearizable");
    assert_eq!(after([Begin(READ), End(0, Notified)]), "Linearizable");
}

#[test]
fn nothing_is_shown_before_it_is_sent() {
    assert_eq!(objector([Begin(READ), End(0, Saw(Value(1))), Begin(PUT)], &[1]), "Linearizable");
    assert_eq!(objector([Begin(PUT), End(0, OK), Begin(PUT)], &[1, 0]), "Linearizable");
    assert_eq!(objector([Begin(READ), End(0, Saw(Absent)), End(0, Notified)], &[]), "Linearizable");
}

#[test]
fn conditions_and_a_sessions_own_order_bind() {
    let create = Call { write: Some(Write::CREATE), ..PUT };
    assert_eq!(objector([Begin(create), Begin(create)], &[0, 1]), "Linearizable");
    let (put, read) = (in_session(PUT), in_session(READ));
    let missed_own_write = [Begin(put), Begin(read), End(0, OK), End(1, Saw(Absent))];
    assert_eq!(objector(missed_own_write, &[0]), "Linearizable");
}
