//! A busy shard whose leader's cores are taken by other work.

use futures::future::join_all;
use stratum_stack::DatasetId;
use stratum_types::{LogId, NodeId};

use super::rig::Rig;
use super::shelf::{DialsAt, hash_of};
use super::{NAME, run};
use crate::ms;

const HANDED_OVER: &str = "crowding.handed_over";

struct Busy<'a> {
    rig: &'a Rig,
    dataset: DatasetId,
    shard: LogId,
}

impl<'a> Busy<'a> {
    async fn on(rig: &'a Rig) -> Self {
        let dataset = rig.filled(NAME).await;
        let shard = rig.call(|_, served| async move {
            Ok(served.find_latest(NAME).await?.expect("it is there").shard_of(hash_of(0)))
        });
        Self { rig, dataset, shard: shard.await }
    }

    async fn leader(&self) -> NodeId {
        let shard = self.shard;
        let chain = self.rig.call(|node, _| async move { Ok(node.chain(shard).await) }).await;
        chain.expect("all is well").live().config.sequencer.expect("it is native")
    }

    /// Reads at the leader, about `rate` times a second. `taken` gives the percent of a node's cores
    /// that is gone, by whether it leads.
    async fn read(&self, seconds: u64, rate: usize, taken: impl Fn(NodeId, bool) -> u8) {
        let (rig, dataset) = (self.rig, self.dataset);
        let end = rig.sim.elapsed() + ms(1000 * seconds);
        while rig.sim.elapsed() < end {
            let leader = self.leader().await;
            for &node in rig.cluster.nodes.iter() {
                rig.cluster.machine(node).set_cores_taken(taken(node, node == leader));
            }
            let reading = rig.call_at(leader, |_, served| async move {
                let reads = (0..rate / 4).map(|_| served.read(DialsAt(dataset, 0)));
                join_all(reads).await.into_iter().try_for_each(|read| read.map(drop))
            });
            futures::join!(reading, rig.sim.sleep(ms(250))).0.expect("no read fails");
        }
    }
}

#[test]
fn a_busy_leader_leaves_a_crowded_machine_and_a_quiet_one_stays() {
    run(1, async |rig| {
        let busy = Busy::on(rig).await;
        let first = busy.leader().await;
        let taken = |node, _| if node == first { 90 } else { 20 };
        busy.read(20, 200, taken).await;
        assert_eq!(busy.leader().await, first);
        busy.read(20, 2000, taken).await;
        assert_ne!(busy.leader().await, first);
        assert_eq!(rig.sim.marked(HANDED_OVER), 1);
    });
}

#[test]
fn a_leader_stays_if_its_followers_have_no_room() {
    run(2, async |rig| {
        Busy::on(rig).await.read(20, 2000, |_, leads| if leads { 90 } else { 60 }).await;
        assert_eq!(rig.sim.marked(HANDED_OVER), 0);
    });
}

#[test]
fn a_lead_that_crowds_every_machine_comes_to_rest() {
    run(3, async |rig| {
        Busy::on(rig).await.read(60, 2000, |_, leads| if leads { 90 } else { 20 }).await;
        assert_eq!(rig.sim.marked(HANDED_OVER), 4);
    });
}
