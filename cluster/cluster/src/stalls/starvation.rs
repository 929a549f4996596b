//! Finds that a busy leader is kept from its cores, by a neighbour or by its hypervisor. It answers
//! every ping, so nobody else would replace it, though its shard runs at a fraction of its speed.

use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_host::Host;
use stratum_net::{Message, Request};
use stratum_types::NodeId;
use tokio::sync::Notify;

use super::TICK;
use crate::Node;
use crate::placement::{majority, without};

/// A quieter shard is not worth the wake-ups.
const BUSY_CALLS_PER_SECOND: u64 = 500;
const SAMPLE_GAP: Duration = Duration::from_millis(20);
/// A timer may be this late on any machine.
const USUAL_DELAY: Duration = Duration::from_millis(2);
/// Of a tick, that a starved node loses, and that its followers may lose to count as better off.
const STARVED_PERCENT: u8 = 35;
const PROMPT_PERCENT: u8 = 5;
/// A node that uses more of its cores is held up by its own load, which would follow its leads.
const OWN_USE_PERCENT_MAX: u8 = 33;
/// It leads nothing for this long after, so a lead goes round its shard no more often.
const STARVED_FOR: Duration = Duration::from_secs(60);

/// Asks how much of the next tick a node loses.
#[derive(Serialize, Deserialize)]
struct AskLostPercent;

impl Message for AskLostPercent {
    const NAME: &'static str = "cluster.lost_percent";
    const IS_ROUTINE: bool = true;
}

impl Request for AskLostPercent {
    type Reply = u8;
}

impl Node {
    pub(super) async fn watch_for_starvation(&self, stalled: &Notify) {
        let (host, own) = (self.host(), self.host().clone());
        let _serving = self.peers().serve(move |_, AskLostPercent, responder| {
            let host = own.clone();
            own.spawn(async move { responder.reply(&lost_percent(&host).await) }).detach();
        });
        loop {
            let Some(servers) = self.servers_of_busy_lead() else {
                host.tick(TICK).await;
                continue;
            };
            if is_kept_waiting(host).await
                && futures::join!(is_kept_waiting(host), self.are_prompt(&servers)) == (true, true)
            {
                tracing::warn!("this node is kept waiting for a CPU, and hands over what it leads");
                host.mark("stall.starved");
                let stalls = &mut *self.stalls().lock();
                (stalls.starved_until, stalls.has_failed) = (host.now() + STARVED_FOR, true);
                stalled.notify_one();
            }
        }
    }

    fn servers_of_busy_lead(&self) -> Option<Vec<NodeId>> {
        self.hosted().borrow().values().find_map(|hosted| {
            let calls = hosted.load.reads_per_second + hosted.load.writes_per_second;
            let chain = (calls >= BUSY_CALLS_PER_SECOND).then(|| hosted.log.chain())?;
            let live = &chain.live().config;
            (live.sequencer == Some(self.id())).then(|| live.servers.clone())
        })
    }

    /// Whether a majority of `servers` is, without this node.
    async fn are_prompt(&self, servers: &[NodeId]) -> bool {
        let ask = |node| self.peers().call(node, &AskLostPercent, 2 * TICK);
        let answers = join_all(without(servers, &[self.id()]).into_iter().map(ask)).await;
        let prompt = answers.into_iter().flatten().filter(|&lost| lost < PROMPT_PERCENT);
        prompt.count() >= majority(servers.len())
    }
}

/// Watches for one tick.
async fn is_kept_waiting(host: &Host) -> bool {
    let (began, used_before) = (host.now(), host.time_on_each_core());
    let lost = lost_percent(host).await;
    let used = percent(host.time_on_each_core().saturating_sub(used_before), host.now() - began);
    lost >= STARVED_PERCENT && used <= OWN_USE_PERCENT_MAX
}

/// By how much of one tick this node's timers come late.
async fn lost_percent(host: &Host) -> u8 {
    let (began, mut lost) = (host.now(), Duration::ZERO);
    while host.now() < began + TICK {
        let asleep = host.now();
        host.sleep(SAMPLE_GAP).await;
        lost += (host.now() - asleep).saturating_sub(SAMPLE_GAP + USUAL_DELAY);
    }
    percent(lost, host.now() - began)
}

fn percent(part: Duration, whole: Duration) -> u8 {
    (100.0 * part.div_duration_f64(whole)) as u8
}
