//! Tells the expiry leader which replicas may have lost renewals that they had yet to report.

use std::collections::BTreeMap;
use std::time::Duration;

use stratum_host::Instant;
use stratum_types::{Incarnation, NodeId};

/// A replica reports at least every three quarters of a second, however slow the log is.
const SILENCE_MAX: Duration = Duration::from_secs(1);

/// When each last reported, and in which incarnation it began to.
#[derive(Default)]
pub(super) struct Reporters(BTreeMap<NodeId, (Instant, Option<Incarnation>)>);

impl Reporters {
    pub fn hear(&mut self, node: NodeId, now: Instant) {
        self.0.entry(node).or_default().0 = now;
    }

    /// Those that have fallen silent or restarted. Each is named once.
    pub fn take_lost(
        &mut self,
        now: Instant,
        incarnation_of: impl Fn(NodeId) -> Option<Incarnation>,
    ) -> Vec<NodeId> {
        let lost = self.0.extract_if(.., |&node, (heard, first)| {
            now - *heard > SILENCE_MAX
                || incarnation_of(node).is_some_and(|it| it != *first.get_or_insert(it))
        });
        lost.map(|(node, _)| node).collect()
    }
}
