//! Tells the expiry leader which replicas may have lost renewals that they had yet to report.

use std::collections::BTreeMap;
use std::time::Duration;

use stratum_host::Instant;
use stratum_types::{Incarnation, NodeId};

/// A replica reports at least every three quarters of a second, however slow the log is. One that is silent
/// for this long is lost, and the watches that it last reported are renewed. That makes up for the renewals
/// that it took meanwhile.
pub const UNREPORTED_TIME_MAX: Duration = Duration::from_secs(1);

/// When each last reported, in which incarnation it began to, and the latest that it has shown.
#[derive(Default)]
pub(super) struct Reporters(BTreeMap<NodeId, (Instant, [Option<Incarnation>; 2])>);

impl Reporters {
    pub fn hear(&mut self, node: NodeId, incarnation: Option<Incarnation>, now: Instant) {
        let (heard, [first, latest]) = self.0.entry(node).or_default();
        (*heard, *first, *latest) = (now, first.or(incarnation), incarnation.or(*latest));
    }

    /// Those that have fallen silent or restarted. Each is named once.
    pub fn take_lost(&mut self, now: Instant) -> Vec<NodeId> {
        let lost = self.0.extract_if(.., |_, (heard, [first, latest])| {
            now - *heard > UNREPORTED_TIME_MAX || first != latest
        });
        lost.map(|(node, _)| node).collect()
    }
}
