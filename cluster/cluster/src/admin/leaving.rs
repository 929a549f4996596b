//! Stopping so that clients barely notice. All of it is a courtesy: a node may be killed at any
//! step, or skip them all, and that costs only a failover.

use std::time::Duration;

use futures::future::join_all;
use stratum_layers::lease::Lease;
use stratum_stack::Replica;

use crate::Node;

/// For each step that waits on other nodes, which may be stopping too, or gone.
const STEP_TIME_MAX: Duration = Duration::from_secs(1);
/// From the start, for relayed calls. It is a little more than one may take.
const RELAYING_TIME_MAX: Duration = Duration::from_millis(3500);
const LEASE_CHECK: Duration = Duration::from_millis(5);
/// For frontends to see that their replica is leaving, and to send their clients away.
const NOTICE: Duration = Duration::from_millis(150);
/// After that, for gateways to find another replica, and to have the answers to what they sent here.
const PARTING_TIME_MAX: Duration = Duration::from_millis(700);
/// For the last answers to reach their sockets.
const LAST_WORDS: Duration = Duration::from_millis(100);

impl Node {
    /// Hands over whatever this node leads, and answers what it has taken on. That takes a third of
    /// a second, and under five whatever happens. The node is then good only for stopping.
    pub async fn leave(&self) {
        let relaying_ends = self.host().now() + RELAYING_TIME_MAX;
        self.departure().send_replace(true);
        self.relays_departure().send_replace(true);
        let hosted = Vec::from_iter(self.hosted().borrow().values().cloned());
        let replicas = Vec::from_iter(hosted.iter().filter_map(|it| it.replica.clone().ok()?));

        self.step("hand over its sequencers", self.give_up_sequencers()).await;
        self.step("hand over the MetaStore", self.give_up_meta_store()).await;
        let leases = join_all(replicas.iter().map(|replica| self.until_lease_is_gone(replica)));
        self.step("give up its leases", leases).await;

        replicas.iter().for_each(Replica::announce_leaving);
        self.host().sleep(NOTICE).await;
        let gateways = join_all(replicas.iter().map(Replica::until_guests_have_gone));
        let _ = self.host().timeout(PARTING_TIME_MAX, gateways).await;
        let commands = join_all(replicas.iter().map(Replica::finish_commands));
        self.step("finish its writes", commands).await;
        let _ = self.host().timeout_at(relaying_ends, self.relays_departure().closed()).await;
        self.host().sleep(LAST_WORDS).await;
    }

    pub(crate) fn is_leaving(&self) -> bool {
        *self.departure().borrow()
    }

    async fn step(&self, what: &str, work: impl Future) {
        if self.host().timeout(STEP_TIME_MAX, work).await.is_err() {
            tracing::warn!("{} could not {what} in time, and stops all the same", self.id());
        }
    }

    /// A holder that no longer leads lets go by itself. If it left first, all would wait it out.
    async fn until_lease_is_gone(&self, replica: &Replica) {
        let Some(lease) = replica.layer::<Lease>() else { return };
        while replica.members().leader != self.id() && lease.holder() == Some(self.id()) {
            self.host().sleep(LEASE_CHECK).await;
        }
    }
}
