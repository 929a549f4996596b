//! A flood of one kind of call on a stream, beside a few of the other kinds.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::channel::mpsc;
use serde::{Deserialize, Serialize};
use stratum_access::Budget;
use stratum_host::sim::Sim;
use stratum_serving::testing::serve_among;
use stratum_serving::{Backlog, Kind, Query, Replies, Served};
use stratum_stack::testing::{Add, Counters, TestShard};
use stratum_stack::{Answer, Failure, Fault, Stack, View};

const MILLISECOND: Duration = Duration::from_millis(1);
/// The millisecond by which an overload has been found and its queue has drained, and that at which it ends.
const SETTLED: u64 = 300;
const FLOOD_END: u64 = 1000;

#[derive(Clone, Serialize, Deserialize)]
struct Look {
    is_large: bool,
}

impl Query for Look {
    type Database = Counters;
    const NAME: &'static str = "look";
    type Answer = ();

    fn is_large(&self) -> bool {
        self.is_large
    }

    fn read(&self, _: &View) -> Result<(), Fault> {
        Ok(())
    }
}

/// What became of the flood's calls, or of the others.
#[derive(Debug, Default)]
struct Fate {
    served: u64,
    last_refused: Option<u64>,
    /// For an answer or a refusal, in milliseconds.
    longest_wait: u64,
}

/// A call's tag is twice the millisecond in which it came, plus one if it is of the flood.
#[derive(Debug, Default)]
struct Fates {
    now: u64,
    others: Fate,
    flood: Fate,
}

impl Fates {
    fn note(&mut self, tag: u64, is_served: bool) {
        let (arrived, is_flood) = (tag / 2, tag % 2 == 1);
        let fate = if is_flood { &mut self.flood } else { &mut self.others };
        fate.served += u64::from(is_served);
        fate.last_refused = fate.last_refused.max((!is_served).then_some(arrived));
        if !is_flood || !is_served || arrived >= SETTLED {
            fate.longest_wait = fate.longest_wait.max(self.now - arrived);
        }
    }

    fn check(&self, flood_capacity: u64) {
        let Self { others, flood, .. } = self;
        assert!(others.last_refused.is_none() && others.longest_wait <= 5, "{self:?}");
        assert!(flood.served >= flood_capacity * FLOOD_END * 95 / 100, "{self:?}");
        assert!(flood.longest_wait <= 20, "{self:?}");
        assert!(flood.last_refused.is_some_and(|last| last < FLOOD_END + 20), "{self:?}");
    }
}

impl Replies for Fates {
    type Query = Look;

    fn answer(&mut self, tag: u64, _: &Look, (): ()) {
        self.note(tag, true);
    }

    fn written(&mut self, _: u64, _: Answer<Counters>) {}

    fn fail(&mut self, _: u64, failure: &Failure) {
        panic!("{failure}");
    }

    fn shed(&mut self, tag: u64) {
        self.note(tag, false);
    }

    fn waiting(&self) -> (usize, usize) {
        (0, 0)
    }
}

fn run(test: impl AsyncFnOnce(&Sim, Served<Counters>)) {
    let sim = Sim::new(0);
    sim.run(async {
        let shard = TestShard::start(&sim, 1, |parts| Stack::over(parts).serve(Counters)).await;
        let (peers, replica) = (shard.peers(1), Some(shard.database(1)));
        let served = serve_among(peers.host(), peers, replica, Vec::new(), Budget::default());
        served.propose(Add { counter: 0, amount: 1 }).await.unwrap().unwrap();
        test(&sim, served.answering::<Look>()).await;
    });
}

/// The stream gets one turn a millisecond, in which it answers 128 large reads.
#[test]
fn twice_the_scans_that_a_stream_can_answer_keep_no_get_waiting() {
    run(async |sim, served| {
        let (mut calls, mut fates) = (served.calls(), Fates::default());
        for now in 0..FLOOD_END + 200 {
            assert!(calls.wants_more(), "gets would wait outside, at {now} ms");
            let scans = if now < FLOOD_END { 256 } else { 64 };
            for is_large in (0..scans + 10).map(|number| number < scans) {
                let owed = calls.admit(2 * now + u64::from(is_large), 0, false).unwrap();
                calls.read(owed, Look { is_large });
            }
            fates.now = now;
            poll_fn(|context| Poll::Ready(calls.advance(context, &mut fates))).await;
            sim.sleep(MILLISECOND).await;
        }
        fates.check(128);
    });
}

/// Each call is one byte, its kind, and the stream begins 100 of them a millisecond.
#[test]
fn a_backlog_refuses_only_the_kind_that_floods_it() {
    for flood in Kind::ALL {
        run(async |sim, served| {
            let sort = |calls: &[u8], note: &mut dyn FnMut(Kind, usize)| {
                calls.iter().for_each(|&kind| note(Kind::ALL[usize::from(kind)], 1));
            };
            let (messages, input) = mpsc::unbounded::<Result<Bytes, ()>>();
            let (mut backlog, mut fates) = (Backlog::new(input, sort, &served), Fates::default());
            let mut arrivals = Vec::new();
            for millis in 0..FLOOD_END + 200 {
                let mut message = vec![flood as u8; if millis < FLOOD_END { 200 } else { 50 }];
                message.extend(Kind::ALL.map(|kind| kind as u8));
                messages.unbounded_send(Ok(message.into())).unwrap();
                let (now, mut room) = (served.host().now(), 100);
                arrivals.push(now);
                fates.now = millis;
                poll_fn(|context| Poll::Ready(backlog.fill(&served, now, context))).await;
                while room > 0
                    && let Some(part) = backlog.front(now)
                {
                    let kind = Kind::ALL[usize::from(part.calls.get_u8())];
                    if part.kind.is_none_or(|only| only == kind) {
                        let arrived = arrivals.binary_search(&part.arrived).unwrap() as u64;
                        fates.note(2 * arrived + u64::from(kind == flood), !part.is_shed);
                        room -= u32::from(!part.is_shed);
                    }
                }
                backlog.account();
                sim.sleep(MILLISECOND).await;
            }
            fates.check(101 - Kind::ALL.len() as u64);
        });
    }
}
