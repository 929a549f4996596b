//! Commands to a log, given from every node at once and heedless of faults.

use std::sync::Arc;
use std::time::Duration;

use stratum_host::Host;
use stratum_log::Change;
use stratum_loglets::{local, native};
use stratum_types::{NodeId, Position};

use super::LogSystem;
use super::checkers::Event;
use super::client::Client;
use crate::ms;

pub struct Operator {
    pub system: Arc<LogSystem>,
    pub node: NodeId,
    pub host: Host,
    pub client: Arc<Client>,
}

impl Operator {
    pub async fn run(self) {
        let (sim, beat) = (&self.system.site.sim, self.system.operator_beat);
        loop {
            // Commands fall on a common beat, so that those of several nodes race.
            let past_beat = Duration::from_nanos_u128(sim.elapsed().as_nanos() % beat.as_nanos());
            sim.sleep(beat - past_beat + sim.between(ms(0)..ms(8))).await;
            if !self.system.site.operators_at_work() || sim.chance(0.7) {
                continue;
            }
            match sim.below(6) {
                0 | 1 => self.trim().await,
                2 => self.abandon(self.draw_change()).await,
                _ => self.reconfigure(self.draw_change()).await,
            }
        }
    }

    fn draw_change(&self) -> Change {
        let (sim, mut change) = (&self.system.site.sim, Change::because("an operator asked"));
        change.servers = sim.chance(0.4).then(|| self.system.site.some_group());
        if self.system.small_groups {
            if sim.chance(0.2) {
                return Change {
                    kind: Some(local::KIND.into()),
                    servers: Some(vec![self.node]),
                    ..change
                };
            }
            change.kind = Some(native::KIND.into());
            if let Some(servers) = &mut change.servers {
                sim.shuffle(servers);
                servers.truncate(*sim.pick(&[1, 3, 5]));
            }
        }
        let chain = self.client.log.chain();
        let servers = change.servers.as_ref().unwrap_or(&chain.live().config.servers);
        change.sequencer = sim.chance(0.4).then(|| *sim.pick(servers));
        change
    }

    async fn reconfigure(&self, change: Change) {
        tracing::info!("operator: {} is to get {change:?}", self.client.log.id());
        let moves =
            change.servers.as_ref().is_some_and(|to| *to != self.client.log.status().servers);
        if self.client.log.reconfigure(change).await.is_ok() {
            self.host.mark(if moves { "operator.moved" } else { "operator.sealed" });
        }
    }

    /// Walks away partway, perhaps between the seal and the swap.
    async fn abandon(&self, change: Change) {
        let patience = self.system.site.sim.between(ms(0)..ms(15));
        if self.host.timeout(patience, self.reconfigure(change)).await.is_err() {
            self.host.mark("operator.abandoned");
        }
    }

    /// Trims only what somebody has read, so that a trim cannot hide a lost entry.
    async fn trim(&self) {
        let read_to = self.client.history.read_to();
        let kept = if self.system.site.sim.chance(0.3) {
            0
        } else {
            self.system.site.sim.below(read_to.0 + 1)
        };
        let before = Position(read_to.0 - kept);
        tracing::info!("operator: {} is to start at {before}", self.client.log.id());
        self.client.history.record(Event::TrimAsked(before));
        if self.client.log.trim(before).await.is_ok() {
            self.host.mark("operator.trimmed");
        }
    }
}
