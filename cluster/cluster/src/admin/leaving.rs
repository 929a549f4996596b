//! Stopping so that clients barely notice. All of it is a courtesy: a node may be killed at any
//! step, or skip them all, and that costs only a failover.
//!
//! The node closes [one gate](stratum_access::Shutdown), and then waits for what it has taken.

use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use stratum_layers::lease::Lease;
use stratum_stack::Replica;

use crate::Node;

/// The deadline for all of it.
const STOP_TIME_MAX: Duration = Duration::from_millis(4500);
/// For each step that waits on other nodes, which may be stopping too, or gone.
const STEP_TIME_MAX: Duration = Duration::from_secs(1);
const LEASE_CHECK: Duration = Duration::from_millis(5);

impl Node {
    /// Hands over whatever this node leads, and answers what it has taken on. That takes under five
    /// seconds whatever happens. The node is then good only for stopping.
    pub async fn leave(&self) {
        self.departure().send_replace(true);
        let answered = self.gate().shutdown().close().shared();
        let hosted = Vec::from_iter(self.hosted().borrow().values().cloned());
        let replicas = Vec::from_iter(hosted.iter().filter_map(|it| it.replica.clone().ok()?));
        let leaving = async {
            self.step("hand over its sequencers", self.give_up_sequencers()).await;
            self.step("hand over the MetaStore", self.give_up_meta_store()).await;
            let leases = join_all(replicas.iter().map(|it| self.until_lease_is_gone(it)));
            self.step("give up its leases", leases).await;

            join_all(replicas.iter().map(|it| self.close_replica(it, answered.clone()))).await;
            answered.await;
            self.step("reach the nodes that it has answered", self.peers().flush_forwarded()).await;
        };
        if self.host().timeout(STOP_TIME_MAX, leaving).await.is_err() {
            tracing::warn!("{} could not answer all in time, and stops all the same", self.id());
        }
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

    /// It takes commands until all that passed the gate is `answered`, and its gateways have had their
    /// answers and gone. Those that have nowhere to go stay, and get a step's time to hear the last ones.
    async fn close_replica(&self, replica: &Replica, answered: impl Future) {
        replica.announce_leaving();
        let has_guests = replica.until_guests_have_gone().now_or_never().is_none();
        if has_guests && self.can_others_serve(replica).await {
            replica.until_guests_have_gone().await;
        }
        answered.await;
        replica.finish_commands().await;
        let _ = self.host().timeout(STEP_TIME_MAX, replica.until_guests_have_gone()).await;
    }
}
