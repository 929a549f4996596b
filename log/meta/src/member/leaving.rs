//! Nobody feeds a former member, so its log never makes up for a rollback, and enough such logs
//! could bring an old store back. So a member that was removed ends, and its node goes on as a new
//! one, as it would on an empty disk. No old membership has that one, so none can count on it.
//!
//! The log stays. It may be all that a recovery finds, and it tells a lone voter that the store grew.

use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use openraft::async_runtime::WatchReceiver;

use super::election::PROBE_TIME_MAX;
use super::gate::Admission;
use super::report::{Probe, Report};
use super::supervisor::IDLE_CHECK;
use super::{Member, Standing};
use crate::raft::{LogId, MemberId};
use crate::reach::backoff;
use crate::registers::Registers;
use crate::storage::{Change, Contents};

/// One that is taken back at once, as a learner often is, stays the member that it was.
const PAUSE_MIN: Duration = Duration::from_secs(1);

impl Member {
    /// Whether no membership has ever had this member. A file cannot tell: it may be an older copy.
    pub(super) fn is_new(&self) -> bool {
        !self.is_from_file && !self.storage.has_listed(self.id)
    }

    /// Whether the store seems to have gone on without this member, which has yet to make sure.
    pub(super) fn is_leaving(&self) -> bool {
        self.seems_removed() && *self.stays_for.lock() != self.node.directory.view().voters_since
    }

    fn seems_removed(&self) -> bool {
        *self.node.standing.borrow() == Standing::Outside
            && !self.node.directory.view().nodes().contains(&self.id.node)
            && !self.is_new()
    }

    /// Returns a committed entry that is no earlier than any of this member's, and as of which the
    /// store has no member on this node. The view is not enough: it may be of a lost history.
    pub(super) async fn until_removed(&self) -> LogId {
        let (mut standing, mut views) =
            (self.node.standing.subscribe(), self.node.directory.changes());
        let (mut raft, mut tries) = (self.raft.server_metrics(), 0);
        loop {
            if !self.seems_removed() {
                tries = 0;
                tokio::select! {
                    biased;
                    _ = standing.changed() => continue,
                    _ = views.changed() => continue,
                    Ok(()) = raft.changed() => continue,
                }
            }
            self.host().sleep(backoff(PAUSE_MIN, tries, IDLE_CHECK)).await;
            tries += 1;
            if self.seems_removed()
                && let Some(commit) = self.ask_of_removal().await
            {
                return commit;
            }
        }
    }

    async fn ask_of_removal(&self) -> Option<LogId> {
        let view = self.node.directory.view();
        let probe = |&id| self.call(id, Probe, PROBE_TIME_MAX);
        let mut reports: FuturesUnordered<_> = view.voters.keys().map(probe).collect();
        while let Some(report) = reports.next().await {
            let Some(Report { membership, committed: Some(commit), ballot, is_leading, .. }) =
                report
            else {
                continue;
            };
            if *membership.log_id() > Some(commit) {
                continue;
            }
            let is_listed = membership.nodes().any(|(id, _)| id.node == self.id.node);
            if !is_listed && self.ends_by(commit) {
                return Some(commit);
            }
            if is_leading && commit.leader_id == ballot {
                *self.stays_for.lock() = view.voters_since;
            }
        }
        None
    }

    fn ends_by(&self, commit: LogId) -> bool {
        self.storage.read(Contents::last_log_id) <= Some(commit)
    }

    /// Stops Raft, and gives the log to a new member. Returns how the next Raft is to be admitted.
    pub(super) async fn leave(&self, commit: LogId) -> Admission {
        let _ = self.raft.shutdown().await;
        // The next Raft applies its log from the start.
        self.node.feed.replace(Registers::default());
        // A leader may have taken it back just now, and would then make it a voter.
        if !self.ends_by(commit) {
            return self.gate.admission();
        }
        let me = MemberId::new(self.id.node, self.host().random());
        tracing::info!("MetaStore: {} was removed, and this node goes on as {me}", self.id);
        self.host().mark("meta.member_left");
        self.storage.rewrite(|contents| (contents.me, contents.is_rolled_back) = (me, false));
        self.storage.change(Change::ResetTokens(self.host().random()));
        Admission::Full
    }
}
