//! How a restarted member goes on when only a majority answers.
//!
//! The machine's watermark may prove that the file holds all that was synced *on this machine*. But
//! the member may have run on another since, and then have been put back to the disk that it left
//! here. It had no proof there, so before it took part it fenced a large quorum, and each of those
//! drew a new token for it. So the proof is whole once a majority still has the tokens that the
//! file holds.
//!
//! A member voids all tokens whenever its own file is in doubt, and collects them again only when
//! it has reached its floor.

use std::collections::BTreeMap;

use futures::future::join_all;

use super::election::PROBE_TIME_MAX;
use super::gate::Admission;
use super::report::{Probe, Report};
use super::supervisor::IDLE_CHECK;
use super::{Member, majority};
use crate::storage::Change;

impl Member {
    /// Whether these answers show that this member's file holds all that it ever promised.
    pub(super) fn is_proven_by(&self, reports: &[Report]) -> bool {
        let report_of = |id| reports.iter().find(|report| report.id == id);
        let best = reports.iter().max_by_key(|report| report.last_log);
        let Some((own, best)) = report_of(self.id).zip(best) else { return false };
        let collected = self.storage.read(|contents| contents.collected.clone());
        let confirms = |id| {
            report_of(id).is_some_and(|it| collected.get(&id) == Some(&it.tokens.of(self.id.node)))
        };
        // A large quorum of other voters need not meet a majority of these.
        own.membership.log_id() == best.membership.log_id() && majority(&own.membership, confirms)
    }

    /// Keeps the others' tokens up to date. A fence that arrives late changes one unseen.
    pub(super) async fn collect_tokens(&self) {
        while self.gate.admission() == Admission::Full {
            let (before, membership) = (self.circumstances(), self.server().membership_config);
            let probe = async |&id| (id, self.call(id, Probe, PROBE_TIME_MAX).await);
            let probes = membership.nodes().map(|(id, _)| probe(id));
            let answers = join_all(Vec::from_iter(probes)).await;
            let known = self.storage.read(|contents| contents.collected.clone());
            let mut tokens = BTreeMap::new();
            for (id, report) in answers {
                let token = report.map(|it| it.tokens.of(self.id.node));
                tokens.extend(token.or(known.get(&id).copied()).map(|token| (id, token)));
            }
            if tokens != known {
                self.storage.change(Change::Collect(tokens));
                let _ = self.storage.flush().await;
            }
            tokio::select! {
                biased;
                () = self.until_changed(&before) => {}
                () = self.check_tokens.notified() => {}
                () = self.host().sleep(IDLE_CHECK) => {}
            }
        }
    }
}
