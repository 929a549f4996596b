//! Keeps one shard's data out of the reserve that another group needs.
//!
//! A shard goes by its own quorum's disks, so it may fill a minority of them. Those may be a majority of
//! the MetaStore's, or of an instance's. A node whose reserve is in use therefore asks whether such a
//! group of its own still has a quorum with room. If not, it has all of its shards refuse new data.
//! A member that is out of its reach counts as having room, since the fault may be this node's own.

use stratum_net::Peers;
use stratum_types::NodeId;

use super::quota::{Heard, SHORTAGE_CHECK, survey};
use super::{DiskBudget, Priority, QuotaGroups};

impl DiskBudget {
    /// Guards the reserve for each of `groups` that this node is in. It asks nothing while there is room.
    pub async fn guard_reserve_for(&self, peers: &Peers, groups: impl Fn() -> Vec<Vec<NodeId>>) {
        let mut shortage = self.shortage();
        while shortage.wait_for(|is_short| *is_short).await.is_ok() {
            let mut heard = Heard::default();
            while *shortage.borrow() {
                let mut groups = groups();
                groups.retain(|group| group.contains(&peers.me()));
                let all = QuotaGroups { groups, quorum: 0 };
                let (answers, _) = survey(self, peers, &all).await;
                let answers = heard.with_late_nodes(peers, &all, &answers);
                let is_full = |node: &&NodeId| {
                    answers.get(node).is_some_and(|it| it.room_for(Priority::Data) <= 0)
                };
                self.set_guarded(all.groups.iter().any(|group| {
                    group.len() - group.iter().filter(is_full).count() <= group.len() / 2
                }));
                peers.host().sleep(SHORTAGE_CHECK).await;
            }
            self.set_guarded(false);
        }
    }
}
