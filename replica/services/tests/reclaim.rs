use std::time::Duration;

use stratum_host::sim::Sim;
use stratum_services::reclaim::Reclaim;
use stratum_stack::testing::TestShard;
use stratum_stack::{Abort, Database, Freed, Stack, Txn};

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
