//! Takes restore points. The *taker* is the MetaStore's leader, though two at once would do no harm.
//!
//! ```text
//! orders    what the taker tells the nodes, through one node of each group
//! alerts    a node's part: it stamps its entries, and cuts logs
//! point     takes one point
//! numbers   orders the points of all takers
//! storing   writes points to the archive in batches
//! ```

mod alerts;
mod numbers;
mod orders;
mod point;
mod storing;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_host::Instant;
use stratum_log::MetaStore;
use stratum_net::{Handler, Message, Request, Responder};
use stratum_services::backup::{Schedule, Vault};
use stratum_stack::Feature;
use tokio::sync::Notify;

pub(super) use self::alerts::Alerts;
use self::orders::Shipping;
use self::point::{Patience, Taken, Taker};
pub(super) use self::storing::Unstored;
use super::Backups;
use super::points::SavedPoint;

/// Between two points, unless logs are shipped more often.
const INTERVAL: Duration = Duration::from_secs(1);
/// Where alerts take long, points come more seldom, so that writes ask for no more than one part in so
/// many of the time.
const REST_PER_ALERT: u32 = 20;
const INTERVAL_MAX: Duration = Duration::from_secs(4);
/// A drop's point stores the whole map. With more datasets than this, a run of drops gets one point for each interval.
const DATASETS_FOR_EACH_DROP_MAX: usize = 1000;
const LEADER_CHECK: Duration = Duration::from_millis(250);

/// Has a point taken and stored at once, with its logs.
#[derive(Serialize, Deserialize)]
pub(super) struct StorePoint {
    pub is_for_drop: bool,
}

impl Message for StorePoint {
    const NAME: &'static str = "backup.store_point";
}

impl Request for StorePoint {
    type Reply = Result<SavedPoint, String>;
}

#[derive(Default)]
struct Askers {
    to_store: Vec<Responder<StorePoint>>,
    last_drop: Option<Instant>,
}

#[derive(Default)]
struct Requests {
    askers: Mutex<Askers>,
    came: Notify,
}

impl Backups {
    /// Does this node's part for as long as the plan runs, whether or not it is the taker.
    pub(super) async fn take_points(
        &self,
        vault: &Vault,
        schedule: Schedule,
        alerts: &Alerts,
        unstored: &Unstored,
    ) {
        self.node.until_map(|map| map.format.has(Feature::RestorePoints)).await;
        let taking = async {
            loop {
                self.until_taker(true).await;
                tokio::select! {
                    biased;
                    () = self.until_taker(false) => unstored.hurry(),
                    () = self.keep_taking(vault, schedule, alerts, unstored) => {}
                }
            }
        };
        futures::join!(taking, self.keep_storing(vault, schedule, unstored));
    }

    pub(super) async fn until_taker(&self, is_taker: bool) {
        while (self.node.meta().leader() == Some(self.node.id())) != is_taker {
            self.node.host().sleep(LEADER_CHECK).await;
        }
    }

    async fn keep_taking(
        &self,
        vault: &Vault,
        schedule: Schedule,
        alerts: &Alerts,
        unstored: &Unstored,
    ) {
        let (host, requests) = (self.node.host(), Arc::<Requests>::default());
        let _serving = self.serve_requests(&requests);
        let mut taker = Taker::new(self.node.clone(), alerts.clone(), vault.clone());
        let (mut round_due, mut patient_due) = (host.now(), host.now() + schedule.ship_every);
        let (mut was_complete, mut shard_count, mut complaint) = (true, 0, None);
        unstored.begin_term(host.now());
        loop {
            let began = host.now();
            let to_store = std::mem::take(&mut requests.askers.lock().to_store);
            let shipping = match (to_store.is_empty(), began >= round_due) {
                (false, _) => Shipping::Awaited,
                (true, true) => Shipping::Due,
                (true, false) => Shipping::NotYet,
            };
            let is_patient =
                !was_complete && (began >= patient_due || shipping == Shipping::Awaited);
            let patience = if is_patient { Patience::LONG } else { Patience::USUAL };
            let delay =
                unstored.since_complete(began).saturating_sub(schedule.ship_every + INTERVAL_MAX);
            let (taken, asked_for) = taker.take(patience, shipping, delay).await;
            match taken {
                Ok(taken) => {
                    was_complete = taken.as_ref().is_none_or(Taken::is_complete);
                    let shards = taken.as_ref().map_or(shard_count, |taken| taken.cuts.len());
                    taken.into_iter().for_each(|taken| unstored.add(taken));
                    if shipping != Shipping::NotYet {
                        round_due = began + schedule.ship_every;
                        unstored.store_for(to_store);
                    } else if shards > shard_count {
                        // A new child shard is of no use until its parent's fork is shipped.
                        round_due = began;
                    }
                    shard_count = shards;
                }
                Err(why) => {
                    if complaint.replace(why.clone()).as_ref() != Some(&why) {
                        tracing::warn!("a restore point was not taken: {why}");
                    }
                    to_store.into_iter().for_each(|asker| asker.reply(&Err(why.clone())));
                }
            }
            if was_complete || is_patient {
                patient_due = host.now() + schedule.ship_every;
            }
            let interval =
                (asked_for * REST_PER_ALERT).clamp(INTERVAL.min(schedule.ship_every), INTERVAL_MAX);
            let round_due = round_due.max(began + interval / 2);
            let _ =
                host.timeout_at((began + interval).min(round_due), requests.came.notified()).await;
        }
    }

    fn serve_requests(&self, requests: &Arc<Requests>) -> Handler {
        let (requests, node) = (requests.clone(), self.node.clone());
        self.node.peers().serve(move |_, StorePoint { is_for_drop }, asker| {
            let datasets: usize = node.map().datasets.values().map(|by_name| by_name.len()).sum();
            let (askers, now) = (&mut *requests.askers.lock(), node.host().now());
            if is_for_drop && datasets > DATASETS_FOR_EACH_DROP_MAX {
                if askers.last_drop.is_some_and(|last| now - last < INTERVAL) {
                    return asker.reply(&Err("another drop has just had a point".into()));
                }
                askers.last_drop = Some(now);
            }
            askers.to_store.push(asker);
            requests.came.notify_one();
        })
    }
}
