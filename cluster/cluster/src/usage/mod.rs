//! Who uses what. Each node keeps the figures of the calls that came in at its own ports, and they
//! are added up only when someone asks.
//!
//! ```text
//! tally    counts of calls, and their latencies
//! top      the busiest keys, tables and clients of the last seconds
//! traffic  each database's calls over the last hour
//! metrics  each table's, for Prometheus
//! sizes    what each table takes on the disks
//! quotas   limits on a client, a table or an instance
//! parts    which shards have those
//! gather   asking every node
//! ```

mod gather;
mod metrics;
mod parts;
mod quotas;
mod sizes;
mod tally;
mod top;
mod traffic;

use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::Instant;
use stratum_serving::Meters;

pub use self::gather::Gathered;
pub(crate) use self::quotas::StoredCounts;
pub use self::quotas::{Quota, QuotaSubject, Used};
pub use self::tally::Tally;
pub use self::top::{HotKey, TOP_WINDOW, Top};
pub use self::traffic::{TRAFFIC_STEP, TrafficPoint};
use crate::Node;
use crate::map::Map;

const TICK: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Usage {
    pub meters: Meters,
    window: Mutex<top::Window>,
    hour: Mutex<traffic::Hour>,
    totals: Mutex<metrics::Totals>,
    sizes: sizes::Sizes,
    shares: Mutex<quotas::Shares>,
}

impl Usage {
    /// Call it before anyone else sees this map, so that no call is served without its quota.
    pub fn follow(&self, map: &Map, now: Instant) {
        let mut shares = self.shares.lock();
        if !shares.follows(map) {
            self.meters.set_limits(shares.renew(map, now));
        }
    }
}

impl Node {
    pub(crate) async fn track_usage(&self) {
        let _serving = [
            self.serve_query::<top::AskTop>(),
            self.serve_query::<traffic::AskTraffic>(),
            self.serve_query::<quotas::AskUse>(),
        ];
        let node = self.clone();
        let tracking = async move {
            futures::join!(
                node.keep_tallying(),
                node.keep_sharing_totals(),
                node.keep_counting_space()
            )
        };
        self.host().for_clients().run(tracking).await;
    }

    async fn keep_tallying(&self) {
        let Usage { meters, window, hour, totals, shares, .. } = self.usage();
        loop {
            self.host().tick(TICK).await;
            let (samples, now) = (meters.take_samples(), self.host().now());
            let by_collection = tally::by(&samples, |it| &it.collection);
            hour.lock().add(self.host().wall_time(), &by_collection);
            totals.lock().add(now, &by_collection);
            window.lock().push(samples);
            let map = self.map_for_relays();
            let mut shares = shares.lock();
            meters.set_limits(shares.renew(&map, now));
        }
    }
}
