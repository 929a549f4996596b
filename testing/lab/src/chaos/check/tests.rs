//! Every check can fail, and passes the nearest history that is right.

use super::Promise::*;
use super::*;
use crate::chaos::record::Outcome::{Garbled, Refused, Rejected, Unknown};
use crate::chaos::record::Stamp;

const ROW: Object = Object::Row(0);

fn op(began: Micros, ended: Micros, request: Request, outcome: Outcome) -> Op {
    Op { began, ..Op::begin(Role::Load, ROW, request) }.end_at(ended, outcome)
}

fn made(version: u64) -> Outcome {
    Outcome::Applied { version, zxid: version }
}

fn write(began: Micros, ended: Micros, stamp: Stamp, outcome: Outcome) -> Op {
    op(began, ended, Request::Write(stamp), outcome)
}

fn swap(began: Micros, stamp: Stamp, expected: u64, outcome: Outcome) -> Op {
    op(began, began + 1, Request::Swap { stamp, expected }, outcome)
}

fn read(began: Micros, version: u64, stamp: Stamp) -> Op {
    op(began, began + 1, Request::Read, Outcome::Saw { version, stamp })
}

fn last(version: u64, stamp: Stamp) -> Op {
    Op { role: Role::ReadBack, ..read(1000, version, stamp) }
}

fn on<const N: usize>(object: Object, ops: [Op; N]) -> [Op; N] {
    ops.map(|op| Op { object, ..op })
}

fn broken<const N: usize>(mut ops: [Op; N]) -> Vec<Promise> {
    check(&mut ops, &[], 0).broken()
}

#[test]
fn a_read_may_miss_a_write_only_until_it_is_acknowledged() {
    let history = |at| [write(10, 20, 7, made(1)), read(at, 0, 0), last(1, 7)];
    assert_eq!(broken(history(19)), []);
    assert_eq!(broken(history(21)), [Linearizable]);
}

#[test]
fn a_write_that_one_read_has_shown_is_never_missed_again() {
    let history = |at| [write(10, 90, 7, Unknown), read(30, 1, 7), read(at, 0, 0)];
    assert_eq!(broken(history(30)), []);
    assert_eq!(broken(history(40)), [Linearizable]);
}

#[test]
fn a_later_write_gets_a_later_version() {
    let history = |at| [write(10, 20, 7, made(2)), write(at, 40, 8, made(1)), last(2, 7)];
    assert_eq!(broken(history(15)), []);
    assert_eq!(broken(history(30)), [Linearizable]);
}

#[test]
fn skew_excuses_only_other_machines_and_only_so_far() {
    let broken = |source, at| {
        let mut ops = [write(10, 20, 7, made(1)), Op { source, ..read(at, 0, 0) }, last(1, 7)];
        check(&mut ops, &[], 50).broken()
    };
    assert_eq!(broken(1, 60), []);
    assert_eq!(broken(1, 80), [Linearizable]);
    assert_eq!(broken(0, 60), [Linearizable]);
}

#[test]
fn a_swap_succeeds_if_and_only_if_the_version_is_the_one_expected() {
    let (first, second) = (write(10, 20, 7, made(1)), write(30, 40, 8, made(2)));
    assert_eq!(broken([first, second, swap(50, 9, 2, made(3)), last(3, 9)]), []);
    assert_eq!(broken([first, second, swap(50, 9, 1, made(3)), last(3, 9)]), [Linearizable]);
    assert_eq!(broken([first, second, swap(35, 9, 1, Rejected), last(2, 8)]), []);
    assert_eq!(broken([first, swap(25, 9, 1, Rejected), second, last(2, 8)]), [Linearizable]);
}

#[test]
fn a_lost_write_shows_in_the_read_back_and_so_does_a_missing_read_back() {
    let acknowledged = write(10, 20, 7, made(1));
    assert_eq!(broken([acknowledged, last(0, 0)]), [WritesKept]);
    assert_eq!(broken([acknowledged]), [WritesKept]);
    assert_eq!(broken([acknowledged, write(15, 25, 8, made(1)), last(1, 8)]), [WritesKept]);
}

#[test]
fn a_write_that_took_effect_twice_shows() {
    assert_eq!(broken([write(10, 20, 7, made(2)), read(12, 1, 7), last(2, 7)]), [AtMostOnce]);
    let adds = |sum| on(Object::Counter(0), [write(10, 20, 7, made(sum)), last(sum, 0)]);
    assert_eq!(broken(adds(1)), []);
    assert_eq!(broken(adds(2)), [AtMostOnce]);
}

#[test]
fn a_retry_gets_the_first_answer() {
    let history = |sum| {
        let [first, other] = [write(10, 20, 7, made(1)), write(30, 99, 8, Unknown)];
        on(Object::Counter(0), [first, other, write(40, 50, 7, made(sum)), last(2, 0)])
    };
    assert_eq!(broken(history(1)), []);
    assert_eq!(broken(history(2)), [AtMostOnce]);
}

#[test]
fn a_write_may_appear_late_unless_it_was_refused() {
    assert_eq!(broken([write(10, 20, 7, Unknown), read(30, 0, 0), last(1, 7)]), []);
    assert_eq!(broken([write(10, 20, 7, Refused), last(1, 7)]), [RefusedNeverAppear]);
}

#[test]
fn a_value_that_nobody_had_sent_shows() {
    assert_eq!(broken([read(10, 1, 7)]), [NothingInvented]);
    assert_eq!(broken([op(10, 20, Request::Read, Garbled)]), [NothingInvented]);
    assert!(broken([read(10, 1, 7), write(20, 30, 7, Unknown)]).contains(&NothingInvented));
}

#[test]
fn pipelined_requests_keep_their_order() {
    let pipelined = |ops| on(Object::Node(0), ops).map(|op| Op { connection: 1, ..op });
    let writes = |a, b, end| pipelined([write(10, 20, 7, made(a)), write(11, 20, 8, made(b)), end]);
    assert_eq!(broken(writes(1, 2, last(2, 8))), []);
    assert_eq!(broken(writes(2, 1, last(2, 7))), [OrderKept]);
    let overtaking = pipelined([write(10, 20, 7, made(1)), read(11, 0, 0), last(1, 7)]);
    assert_eq!(broken(overtaking), [OrderKept]);
}

#[test]
fn holds_may_not_overlap_or_be_lost_and_ephemerals_must_go() {
    let lock = |began, request, outcome| Op {
        object: Object::Lock(0),
        ..op(began, began + 10, request, outcome)
    };
    let hold = |began, outcome| lock(began, Request::Hold, outcome);
    assert_eq!(broken([hold(10, made(1)), hold(20, made(2))]), []);
    assert_eq!(broken([hold(10, made(1)), hold(19, made(2))]), [LocksExclusive]);
    assert_eq!(broken([hold(10, made(2)), hold(30, made(1))]), [LocksExclusive]);
    assert_eq!(broken([hold(10, Rejected)]), [LocksExclusive]);
    assert_eq!(broken([lock(10, Request::AwaitExpiry, Unknown)]), [EphemeralsExpire]);
}

#[test]
fn a_change_behind_a_silent_watch_shows() {
    let audit = |watched| Op { request: Request::Audit { watched }, ..last(1, 7) };
    assert_eq!(broken([write(10, 20, 7, made(1)), audit(1)]), []);
    assert_eq!(broken([write(10, 20, 7, made(1)), audit(0)]), [WatchesFire]);
}

#[test]
fn no_write_is_both_sent_and_acknowledged_within_an_outage() {
    let outage: Mark = "0.000100 0.000200 no-majority n1 n2 n3".parse().unwrap();
    assert_eq!(outage.to_string().parse::<Mark>().unwrap(), outage);
    let broken = |began, ended| {
        let mut ops = [write(began, ended, 7, made(1)), last(1, 7)];
        check(&mut ops, std::slice::from_ref(&outage), 0).broken()
    };
    assert_eq!([broken(90, 150), broken(150, 210)], [[], []]);
    assert_eq!(broken(110, 150), [NothingWithoutMajority]);
}
