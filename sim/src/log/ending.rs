//! What must hold once the faults have stopped.

use std::sync::Arc;

use stratum_types::{LogId, NodeId, Position};

use super::LogSystem;
use super::checkers::copies_missing;
use super::client::Client;
use crate::Cluster;

impl LogSystem {
    pub(super) async fn check_ending(&self, cluster: &Cluster) {
        cluster.expect_health("after the faults").await;
        for &log in self.histories.keys() {
            self.expect_appends(cluster, log).await;
            self.expect_reads(cluster, log).await;
            self.expect_copies(cluster, log).await;
        }
        cluster.cycle_power().await;
        for (&log, history) in &self.histories {
            history.finish(self.expect_reads(cluster, log).await);
        }
    }

    fn clients(&self, log: LogId) -> Vec<(NodeId, Arc<Client>)> {
        let client = |&node| (node, self.client(node, log).expect("Progress: a healthy node runs"));
        self.site.nodes.iter().map(client).collect()
    }

    /// Every append that waited gets its outcome, and a healthy node takes a new one.
    async fn expect_appends(&self, cluster: &Cluster, log: LogId) {
        let clients = self.clients(log);
        let waiting = || {
            let waiting = clients.iter().filter(|(_, client)| client.pending() > 0);
            waiting.map(|(node, it)| format!("{node} waits: {:?}", it.log.status())).collect()
        };
        cluster.expect_progress("every append has an outcome", waiting).await;

        let acked_before: Vec<_> = clients.iter().map(|(_, client)| client.acked()).collect();
        let offer_again = || {
            let unserved = clients.iter().zip(&acked_before).filter(|((_, it), n)| it.acked() == **n);
            let offer = |((node, client), _): (&(NodeId, Arc<Client>), _)| {
                if client.pending() == 0 {
                    client.append(0);
                }
                format!("{node} cannot: {:?}", client.log.status())
            };
            unserved.map(offer).collect()
        };
        cluster.expect_progress("every node appends", offer_again).await;
    }

    /// Every node passes a barrier and reads that far. Returns the log's length.
    async fn expect_reads(&self, cluster: &Cluster, log: LogId) -> Position {
        let (clients, mut end) = (self.clients(log), Position::ZERO);
        for (node, client) in &clients {
            end = client.barrier().await.unwrap_or_else(|why| {
                panic!("Progress: {node} is healthy, but refuses a barrier of {log}: {why}")
            });
        }
        let behind = || {
            let behind = clients.iter().filter(|(_, client)| client.cursor() < end);
            behind.map(|(node, it)| format!("{node} is at {} of {end}", it.cursor())).collect()
        };
        cluster.expect_progress("every reader gets to the end", behind).await;
        end
    }

    /// Each of the log's servers comes to hold all that is kept.
    async fn expect_copies(&self, cluster: &Cluster, log: LogId) {
        let (_, client) = self.clients(log).swap_remove(0);
        let missing = || {
            let chain = client.log.chain();
            let kept = client.history.read_from(chain.trimmed());
            let missing = |&node| copies_missing(&cluster.machine(node), kept.iter().copied());
            chain.live().config.servers.iter().filter_map(missing).collect()
        };
        cluster.expect_progress("CopiesRestored", missing).await;
    }
}
