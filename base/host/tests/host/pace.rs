//! Rounds are spaced for a stream of requests, and not for senders who wait for their answers.

use std::time::Duration;

use stratum_host::{Instant, Pace};

const TICK: Duration = Duration::from_micros(10);
const ROUND_TIME: Duration = Duration::from_micros(1200);

/// A request comes every `period`, and `callers` each send one again as soon as
/// their last is answered. Returns how many rounds and requests that makes in a second,
/// once the gap has had 100 ms to settle.
fn run(may_stretch: bool, period: Option<u32>, callers: u32) -> (usize, usize) {
    let mut pace = Pace::default();
    pace.may_stretch = may_stretch;
    let at = |tick: u32| Instant::default() + Duration::from_secs(1) + TICK * tick;
    let mut sends = Vec::from_iter((0..callers).map(|caller| at(caller * 17)));
    let (mut rounds, mut requests, mut others, mut ends) = (0, 0, 0, Instant::default());
    for tick in 0..110_000 {
        if tick == 10_000 {
            (rounds, requests) = (0, 0);
        }
        let now = at(tick);
        others += usize::from(period.is_some_and(|period| tick % period == 0));
        let waiting = others + sends.iter().filter(|sent| **sent <= now).count();
        if waiting > 0 && pace.wait_until(now, now < ends).is_none() {
            pace.begin_round(now, waiting);
            (rounds, requests, others, ends) =
                (rounds + 1, requests + waiting, 0, now + ROUND_TIME);
            sends.iter_mut().filter(|sent| **sent <= now).for_each(|sent| *sent = ends);
        }
    }
    (rounds, requests)
}

#[test]
fn a_steady_stream_takes_few_rounds() {
    assert!(run(false, Some(50), 0).0 >= 1000);
    assert!(run(true, Some(50), 0).0 < 300);
}

#[test]
fn there_is_no_gap_while_blocked_reads_outweigh_the_requests() {
    let (mut pace, now) = (Pace::default(), Instant::default());
    let has_gap = [1, 3, 1].map(|blocked_reads| {
        for _ in 0..100 {
            (0..blocked_reads).for_each(|_| pace.note_blocked_read());
            pace.begin_round(now, 4);
        }
        pace.wait_until(now, true).is_some()
    });
    assert_eq!(has_gap, [true, false, true]);
}

#[test]
fn a_heavy_stream_is_not_gathered_into_large_batches() {
    let (rounds, requests) = run(true, Some(2), 0);
    assert!(requests / rounds <= 128, "{requests} in {rounds}");
}

#[test]
fn senders_who_wait_for_their_answers_lose_nothing() {
    for callers in [1, 2, 4, 16, 64] {
        let (plain, stretched) = (run(false, None, callers).1, run(true, None, callers).1);
        assert!(stretched * 100 >= plain * 99, "{callers}: {stretched} against {plain}");
    }
}
