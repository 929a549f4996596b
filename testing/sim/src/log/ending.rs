//! What must hold once the faults have stopped.

use std::sync::Arc;

use stratum_log::Change;
use stratum_types::{LogId, NodeId, Position};

use super::LogSystem;
use super::checkers::copies_missing;
use super::client::Client;
use crate::faults::Nemesis;
use crate::{Cluster, ms};

impl LogSystem {
    pub(super) async fn check_ending(&self, cluster: &Cluster, nemesis: &Nemesis) {
        let logs = || self.histories.keys().copied();
        for log in logs().filter(|_| self.small_groups) {
            self.move_to_five_servers(log).await;
        }
        cluster.expect_health("after the faults").await;
        for log in logs() {
            expect_service(cluster, &self.clients(log, &cluster.nodes)).await;
            expect_copies(cluster, &self.clients(log, &cluster.nodes)[0]).await;
        }

        let survivors = nemesis.leave_bare_majority(&self.site).await;
        for log in logs() {
            expect_service(cluster, &self.clients(log, &survivors)).await;
        }
        nemesis.bring_back_minority(&survivors).await;

        cluster.cycle_power().await;
        for (&log, history) in &self.histories {
            history.finish(expect_reads(cluster, &self.clients(log, &cluster.nodes)).await);
        }
    }

    fn clients(&self, log: LogId, nodes: &[NodeId]) -> Vec<Arc<Client>> {
        nodes.iter().map(|&node| self.client(node, log).expect("a healthy node runs")).collect()
    }

    /// Only its own node can move a local log, so each is asked in turn.
    async fn move_to_five_servers(&self, log: LogId) {
        // Long enough for every node to start, and for the operators' last commands to end.
        self.site.sim.sleep(ms(20_000)).await;
        let mut refusals = Vec::new();
        for client in self.clients(log, &self.site.nodes) {
            let change = Change { servers: Some(self.site.some_group()), ..Change::default() };
            let Err(why) = client.log.reconfigure(change).await else { return };
            refusals.push(why);
        }
        panic!("Progress: no node can move {log}: {refusals:?}");
    }
}

async fn expect_service(cluster: &Cluster, clients: &[Arc<Client>]) {
    expect_appends(cluster, clients).await;
    expect_reads(cluster, clients).await;
}

/// Every append that waited gets its outcome, and then each node has a new one acknowledged.
async fn expect_appends(cluster: &Cluster, clients: &[Arc<Client>]) {
    let waiting = || clients.iter().filter(|it| it.pending() > 0).map(|it| it.describe()).collect();
    cluster.expect_progress("every append has an outcome", waiting).await;

    let acked_before: Vec<_> = clients.iter().map(|client| client.acked()).collect();
    let offer_again = || {
        let unserved = clients.iter().zip(&acked_before).filter(|(it, n)| it.acked() == **n);
        let offer = |(client, _): (&Arc<Client>, _)| {
            if client.pending() == 0 {
                client.append(0);
            }
            client.describe()
        };
        unserved.map(offer).collect()
    };
    cluster.expect_progress("every node appends", offer_again).await;
}

/// Every node passes a barrier and reads that far. Returns the log's length.
async fn expect_reads(cluster: &Cluster, clients: &[Arc<Client>]) -> Position {
    let mut end = Position::ZERO;
    for client in clients {
        end = client.barrier().await.unwrap_or_else(|why| {
            panic!("Progress: a barrier is refused: {why}: {}", client.describe())
        });
    }
    let behind = || clients.iter().filter(|it| it.cursor() < end).map(|it| it.describe()).collect();
    cluster.expect_progress("every reader gets to the end", behind).await;
    end
}

/// Each of the log's servers comes to hold all that is kept.
async fn expect_copies(cluster: &Cluster, client: &Client) {
    let missing = || {
        let chain = client.log.chain();
        let kept = client.history.read_from(chain.trimmed());
        let missing = |&node| copies_missing(&cluster.machine(node), kept.iter().copied());
        chain.live().config.servers.iter().filter_map(missing).collect()
    };
    cluster.expect_progress("CopiesRestored", missing).await;
}
