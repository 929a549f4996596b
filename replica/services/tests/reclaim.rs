use std::sync::Arc;
use std::time::Duration;

use stratum_host::sim::Sim;
use stratum_services::reclaim::Reclaim;
use stratum_stack::testing::TestShard;
use stratum_stack::{Abort, Database, Freed, Parts, Stack, Txn};
use stratum_store::{Change, Checkpoint, Footprint, Incoming, Snapshot, Store, StoreError};

const SECOND: Duration = Duration::from_secs(1);

/// Its command says that it has freed so many bytes.
struct Deleter;

impl Database for Deleter {
    const NAME: &'static str = "deleter";
    type Command = u64;
    type Reply = ();
    type Rejection = ();
    type Event = ();

    fn apply(&self, txn: &mut Txn, bytes: u64, _: &mut Vec<()>) -> Result<(), Abort<()>> {
        txn.ask(Freed(bytes));
        Ok(())
    }
}

#[test]
fn space_that_was_freed_before_a_restart_is_reclaimed_after_it_and_only_once() {
    let sim = Sim::new(1);
    sim.run(async {
        let stack = |parts| Stack::over(parts).service(Reclaim::new).serve(Deleter);
        let mut shard = TestShard::start(&sim, 1, stack).await;
        assert_eq!(shard.database::<Deleter>(1).propose(&1000).await, Ok(Ok(())));
        shard.replica(1).flush().await.unwrap();
        sim.sleep(SECOND / 2).await;
        assert_eq!(sim.marked("reclaim.reclaimed"), 0);
        for _ in 0..2 {
            shard.restart(1).await;
            sim.sleep(10 * SECOND).await;
            assert_eq!(sim.marked("reclaim.reclaimed"), 1);
        }
    });
}

/// It wants rewriting however often it gets that.
struct Outdated(Arc<dyn Store>);

impl Store for Outdated {
    fn wants_rewriting(&self) -> bool {
        true
    }

    fn snapshot(&self) -> Arc<dyn Snapshot> {
        self.0.snapshot()
    }

    fn write(&self, changes: &mut dyn Iterator<Item = Change>) -> Result<(), StoreError> {
        self.0.write(changes)
    }

    fn flush(&self) -> Result<(), StoreError> {
        self.0.flush()
    }

    fn clear(&self) -> Result<(), StoreError> {
        self.0.clear()
    }

    fn checkpoint(&self) -> Result<Box<dyn Checkpoint>, StoreError> {
        self.0.checkpoint()
    }

    fn receive(&self) -> Result<Box<dyn Incoming>, StoreError> {
        self.0.receive()
    }

    fn size(&self) -> u64 {
        self.0.size()
    }

    fn footprint(&self) -> Footprint {
        self.0.footprint()
    }
}

#[test]
fn a_store_that_wants_rewriting_gets_it_once_though_nothing_was_freed() {
    let sim = Sim::new(1);
    sim.run(async {
        let stack = |parts: Parts| {
            let store = Arc::new(Outdated(parts.store.clone()));
            Stack::over(Parts { store, ..parts }).service(Reclaim::new).serve(Deleter)
        };
        let _shard = TestShard::start(&sim, 1, stack).await;
        sim.sleep(60 * SECOND).await;
        assert_eq!(sim.marked("reclaim.reclaimed"), 1);
    });
}
