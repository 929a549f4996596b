//! When segments begin to have salts. An earlier build cannot read a chain that has one, so that
//! waits until every node has been upgraded.

use std::time::Duration;

use stratum_log::{Change, Salt, VirtualLog};
use stratum_stack::Feature;

use crate::Node;
use crate::map::Map;

/// About how long the sequencer's node waits before each try, which spreads out the logs' seals.
const SEQUENCER_PAUSE: Duration = Duration::from_secs(1);
/// The same for the log's other nodes, which act only if the sequencer's has not.
const OTHERS_PAUSE: Duration = Duration::from_secs(10);

fn allows_salts(map: &Map) -> bool {
    map.format.has(Feature::Salts)
}

impl Node {
    /// The salt for the first segment of a new log.
    pub(crate) fn new_salt(&self) -> Salt {
        if allows_salts(&self.map()) { Salt::from_random(self.host().random()) } else { Salt::NONE }
    }

    /// Seals an unsalted log once, after the upgrade. Every later segment then draws a salt.
    pub(crate) async fn begin_salts(self, log: VirtualLog) {
        while !log.chain().is_salted() {
            self.until_map(allows_salts).await;
            let is_sequencer = log.chain().live().config.sequencer == Some(self.id());
            let pause = if is_sequencer { SEQUENCER_PAUSE } else { OTHERS_PAUSE };
            self.host().sleep(self.host().jitter(pause)).await;
            if !log.chain().is_salted() && !log.chain().is_doubted() {
                let change = Change { salted: true, ..Change::because("every node was upgraded") };
                if let Err(why) = log.reconfigure(change).await {
                    tracing::debug!("cannot open a salted segment of {} yet: {why}", log.id());
                }
            }
        }
    }
}
