//! Faults through which the shard must go on serving.

use anyhow::{Context, ensure};
use stratum_types::NodeId;

use super::Plan;
use crate::chaos::load::LOCK_TIMEOUT;
use crate::chaos::stage::{Fault, Stage};
use crate::scratch_cluster::eventually;

pub fn two_of_five(is_small: bool) -> Plan {
    Plan::usual(is_small, |stage| {
        // Long enough for the rest to end the sessions of clients that stay with these two. It
        // comes first, since the later faults leave no idle lock holder connected.
        let [.., a, b] = stage.servers()?;
        stage.with_fault(Fault::Cut, &[a, b], |stage| {
            std::thread::sleep(2 * LOCK_TIMEOUT);
            stage.await_service()
        })?;
        stage.await_recovery()?;
        for fault in Fault::ALL {
            // These two hurt most. A full run goes on to every pair.
            let servers = stage.servers()?;
            endure(stage, fault, pair(stage.meta_leader()?, &servers))?;
            let pairs = (1..=5).flat_map(|a| (1..a).map(move |b| [b, a].map(NodeId)));
            if !stage.is_small {
                pairs.into_iter().try_for_each(|victims| endure(stage, fault, victims))?;
            }
        }
        Ok(())
    })
}

/// The first five of ten nodes hold the MetaStore, and the others the shard.
pub fn meta_store_down(is_small: bool) -> Plan {
    let plan = Plan::usual(is_small, |stage| {
        let members = Vec::from_iter((1..=5).map(NodeId));
        let servers = stage.others(&members);
        stage.move_to(&servers)?;
        for fault in Fault::ALL {
            endure(stage, fault, pair(stage.meta_leader()?, &members))?;
        }
        for fault in [Fault::Kill, Fault::Pause, Fault::Cut] {
            stage.with_fault(fault, &members, |stage| {
                // A seal that nobody could finish would stop the shard.
                ensure!(stage.seal(servers[0], None).is_err(), "a seal needed no MetaStore");
                stage.linger(10.0);
                stage.await_service()
            })?;
            stage.await_recovery()?;
        }
        Ok(())
    });
    Plan { nodes: 10, ..plan }
}

fn pair(node: NodeId, others: &[NodeId]) -> [NodeId; 2] {
    [node, *others.iter().find(|&&other| other != node).expect("there are five")]
}

/// The load must be served throughout, and a seal shows that the MetaStore works too.
fn endure(stage: &mut Stage, fault: Fault, victims: [NodeId; 2]) -> anyhow::Result<()> {
    let through = *stage.others(&victims).last().context("no node is left")?;
    stage.with_fault(fault, &victims, |stage| {
        stage.linger(1.5);
        stage.await_service()?;
        eventually(|| stage.seal(through, None))?;
        stage.await_service()
    })?;
    stage.await_recovery()
}
