//! Watches of a database whose history is short.

use std::ops::{ControlFlow, RangeInclusive};
use std::time::Duration;

use futures::StreamExt;
use stratum_host::sim::Sim;
use stratum_serving::testing::{serve_alone, serve_during_upgrade};
use stratum_serving::{Scope, Served, Watchable};
use stratum_stack::testing::TestShard;
use stratum_stack::{
    Abort, Database, Failure, FailureKind, Fault, Format, LoggedWrite, Read, Stack, Txn, View,
};
use stratum_types::ClusterId;

const WRITE_EVERY: Duration = Duration::from_millis(100);
const WRITES_KEPT: u32 = 10;

/// Its writes are all to a key that nobody watches.
struct Busy;

impl Database for Busy {
    const NAME: &'static str = "busy";
    type Command = u64;
    type Reply = ();
    type Rejection = ();
    type Event = ();

    fn apply(&self, txn: &mut Txn, version: u64, _: &mut Vec<()>) -> Result<(), Abort<()>> {
        txn.put_value(b"version", &version);
        Ok(())
    }

    fn retention_of(key: &[u8]) -> Option<Duration> {
        (key == b"quiet").then(|| WRITE_EVERY * WRITES_KEPT)
    }
}

impl Watchable for Busy {
    fn versions(view: &View, _: &Scope) -> Result<RangeInclusive<u64>, Abort<Failure>> {
        let last: u64 = view.get_value(b"version")?.unwrap_or(0);
        Ok(last.saturating_sub(WRITES_KEPT.into())..=last)
    }

    fn writes_after(
        _: &View,
        _: &Scope,
        _: u64,
        _: impl FnMut(u64, LoggedWrite) -> ControlFlow<()>,
    ) -> Result<(), Fault> {
        Ok(())
    }
}

#[test]
fn a_watch_of_quiet_keys_keeps_up_with_a_history_of_one_second() {
    let sim = Sim::new(0);
    sim.clone().run(async move {
        let shard = TestShard::start(&sim, 1, |parts| Stack::over(parts).serve(Busy)).await;
        let (peers, replica) = (shard.peers(1), shard.database::<Busy>(1));
        let served = serve_alone(peers.host(), peers, replica.clone()).answering_watches();
        let mut batches = served.watch("quiet", &[]);
        let watching = async {
            loop {
                batches.next().await.unwrap().unwrap();
            }
        };
        let writing = async {
            for version in 1..=100 {
                replica.propose(&version).await.unwrap().unwrap();
                sim.sleep(WRITE_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            () = writing => {}
            () = watching => {}
        }
    });
}

/// The second node's map is behind, or a node of the first release has come back.
#[test]
fn a_cursor_that_names_its_cluster_is_good_at_a_node_for_which_the_upgrade_has_not_ended() {
    let sim = Sim::new(0);
    sim.clone().run(async move {
        let unraised = |parts| Stack::over(parts).newest_format(Format::First).serve(Busy);
        let shard = TestShard::start(&sim, 2, unraised).await;
        let [one, two] = [1, 2].map(|node| shard.peers(node));
        assert!([one, two].iter().all(|it| it.owner().join(ClusterId(7))));
        let after = serve_alone(one.host(), one, shard.database::<Busy>(1)).answering_watches();
        let during = serve_during_upgrade(two, shard.database::<Busy>(2)).answering_watches();
        let resume = async |served: &Served<Busy>, cursor: &[u8]| {
            let batch = served.watch("quiet", cursor).next().await.unwrap();
            batch.map(|it| it.cursor).map_err(|it| it.kind)
        };

        let marked = resume(&after, &[]).await.unwrap();
        let marked = resume(&during, &marked).await.expect("it is this cluster's own");
        resume(&after, &marked).await.expect("it still names its cluster");

        // A replica of the first release knows only these.
        let plain = resume(&during, &[]).await.unwrap();
        let plain = resume(&during, &plain).await.unwrap();
        assert_eq!(resume(&after, &plain).await, Err(FailureKind::Expired));
    });
}
