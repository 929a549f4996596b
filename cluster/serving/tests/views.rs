//! A view keeps all that is overwritten after it, so no reader that waits may keep one for long.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::poll;
use serde::{Deserialize, Serialize};
use stratum_access::Budget;
use stratum_host::sim::Sim;
use stratum_serving::testing::serve_among;
use stratum_serving::{Query, Served};
use stratum_stack::testing::TestShard;
use stratum_stack::{Abort, Database, FailureKind, Fault, Handle, Read, Stack, Txn, View};
use stratum_store::MemoryStore;

/// A database of one row. A command overwrites it with so many bytes.
struct OneRow;

impl Database for OneRow {
    const NAME: &'static str = "one_row";
    type Command = u32;
    type Reply = ();
    type Rejection = ();
    type Event = ();

    fn apply(&self, txn: &mut Txn, bytes: u32, _: &mut Vec<()>) -> Result<(), Abort<()>> {
        txn.put(b"row", vec![0; bytes as usize]);
        Ok(())
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Length {
    is_large: bool,
}

impl Query for Length {
    type Database = OneRow;
    const NAME: &'static str = "length";
    type Answer = usize;

    fn is_large(&self) -> bool {
        self.is_large
    }

    fn read(&self, view: &View) -> Result<usize, Fault> {
        Ok(view.get(b"row")?.map_or(0, |row| row.len()))
    }
}

struct Rig {
    sim: Sim,
    shard: TestShard,
    replica: Handle<OneRow>,
    served: Served<OneRow>,
    /// The row as it first was. It is unique once no view shows it.
    first: Bytes,
}

fn run(test: impl AsyncFnOnce(Rig)) {
    let sim = Sim::new(0);
    sim.clone().run(async move {
        let shard = TestShard::start(&sim, 1, |parts| Stack::over(parts).serve(OneRow)).await;
        let (peers, replica) = (shard.peers(1), shard.database::<OneRow>(1));
        let served =
            serve_among(peers.host(), peers, Some(replica.clone()), Vec::new(), Budget::default());
        replica.propose(&1).await.unwrap().unwrap();
        let first = replica.read().await.unwrap().get(b"row").unwrap().unwrap();
        test(Rig { sim, shard, replica, served: served.answering::<Length>(), first }).await;
    });
}

impl Rig {
    async fn overwrite(&self, bytes: u32, times: u32) {
        for _ in 0..times {
            self.replica.propose(&bytes).await.unwrap().unwrap();
        }
        self.sim.sleep(Duration::from_millis(10)).await;
    }
}

#[test]
fn a_barrier_whose_reader_is_not_polled_keeps_no_view() {
    run(async |rig| {
        let mut reading = pin!(rig.served.read(Length { is_large: false }));
        assert!(poll!(&mut reading).is_pending());
        rig.sim.sleep(Duration::from_millis(100)).await;
        rig.overwrite(2, 1).await;
        assert!(rig.first.is_unique());
        assert_eq!(reading.await, Ok(2));
    });
}

#[test]
fn a_read_that_waits_loses_its_view_to_many_writes_or_to_time() {
    for (pause, writes, expected) in [
        (0, 10, Ok(1)),
        (0, 300, Err(FailureKind::Overloaded)),
        (61, 1, Err(FailureKind::Overloaded)),
    ] {
        run(async |rig| {
            let store: &dyn std::any::Any = rig.shard.store(1);
            store.downcast_ref::<MemoryStore>().unwrap().make_cold();
            rig.overwrite(1, 1).await;
            let view = rig.replica.read().await.unwrap();
            let row = view.get(b"row").unwrap().unwrap();
            let read = |view: &View| Length { is_large: false }.read(view);
            let (pinned, _task) = rig.served.pin(rig.replica.clone());
            let mut reading = pin!(pinned.read_large(rig.replica.hold(view), read, |_| 0));
            assert!(poll!(&mut reading).is_pending());
            rig.sim.sleep(Duration::from_secs(pause)).await;
            rig.overwrite(1 << 20, writes).await;
            assert_eq!(row.is_unique(), expected.is_err());
            assert_eq!(reading.await.map(Result::unwrap).map_err(|it| it.kind), expected);
        });
    }
}

#[test]
fn paced_calls_that_are_given_up_leave_no_debt() {
    run(async |rig| {
        let served = rig.served.by(&Budget::default().open_account("client"));
        let (work, host) = (Duration::from_millis(100), served.host());
        let burst = futures::future::join_all((0..1000).map(|_| served.pace(work, 0)));
        assert!(host.timeout(5 * work, burst).await.is_err());
        assert!(host.timeout(5 * work, served.pace(work, 0)).await.is_ok());
    });
}

#[test]
fn giving_up_paced_calls_does_not_let_others_run_together() {
    run(async |rig| {
        let served = rig.served.by(&Budget::default().open_account("client"));
        let (work, began, mut kept) = (Duration::from_millis(100), rig.sim.elapsed(), Vec::new());
        served.pace(work, 0).await;
        for ahead in (1..=10).rev() {
            let mut given_up = pin!(served.pace(ahead * work, 0));
            kept.push(Box::pin(served.pace(work, 0)));
            assert!(
                poll!(&mut given_up).is_pending() && poll!(kept.last_mut().unwrap()).is_pending()
            );
        }
        futures::future::join_all(kept).await;
        assert!(rig.sim.elapsed() - began >= 35 * work);
    });
}
