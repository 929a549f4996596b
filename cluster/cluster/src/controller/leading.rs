//! Hands shards to other sequencers, as placement advises. Each handover is a seal, which clients feel,
//! so they come one at a time.

use std::time::Duration;

use stratum_host::Instant;
use stratum_log::Change;
use stratum_loglets::native;
use stratum_types::NodeId;

use super::Controller;
use super::job::Job;
use super::plan::{Shard, Step};
use crate::map::Map;
use crate::placement::{Lead, next_handover};

const HANDOVER_GAP: Duration = Duration::from_secs(1);

impl Controller {
    /// `steps` are the moves that are about to begin.
    pub(super) fn balance_leaders(&mut self, shards: &[Shard], steps: &[Step], now: Instant) {
        if self.handing_over.is_running() {
            return;
        }
        let handover = {
            let (map, zone) = (self.node.map(), self.node.settings().leader_zone.as_ref());
            let staying = shards.iter().filter(|it| steps.iter().all(|step| step.shard != it.id));
            let leads = Vec::from_iter(staying.filter_map(|shard| self.lead(&map, shard, now)));
            next_handover(&leads, |node| {
                map.nodes.get(&node).is_some_and(|it| Some(&it.location.zone) == zone)
            })
        };
        let Some((shard, successor)) = handover else { return };
        self.tally.note_seal(shard, now);
        let node = self.node.clone();
        let handing_over = async move {
            // A node that would give it back must not get it.
            if node.is_fit_to_lead(successor, shard).await {
                let change = Change::because("its leader was moved for balance");
                match node.reconfigure(shard, Change { sequencer: Some(successor), ..change }).await
                {
                    Ok(()) => node.host().mark("controller.leader_moved"),
                    Err(why) => {
                        tracing::warn!("{successor} should lead {shard}, but does not: {why}")
                    }
                }
            }
            node.host().sleep(HANDOVER_GAP).await;
        };
        self.handing_over = Job::start(self.node.host(), handing_over);
    }

    fn lead(&self, map: &Map, shard: &Shard, now: Instant) -> Option<Lead> {
        let (live, rest) = (&map.chains.get(&shard.id)?.live().config, self.rest());
        let is_steady = |&node: &NodeId| self.tally.is_steady(node, now, rest);
        // While a log server is missing, a seal has less to spare.
        let is_free = live.kind == native::KIND
            && shard.moving.is_none()
            && !(shard.is_pinned || shard.is_busy || shard.is_splitting || shard.is_down)
            && self.tally.unsealed_for(shard.id, now) > rest
            && live.servers.iter().all(|node| !self.tally.down.contains(node));
        let mut candidates = if is_free { live.servers.clone() } else { Vec::new() };
        candidates.retain(|node| {
            shard.placement.replicas.contains(node)
                && !map.roll.is_leaving(*node)
                && is_steady(node)
        });
        let weight = shard.bulk.leaders_weight();
        Some(Lead { shard: shard.id, leader: live.sequencer?, weight, candidates })
    }
}
