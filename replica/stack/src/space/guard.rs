//! Keeps one shard's data out of the reserve that another group needs.
//!
//! A shard goes by its own quorum's disks, so it may fill a minority of them. Those may be a majority of
//! the MetaStore's, or of an instance's. A node whose reserve is in use therefore asks whether such a
//! group of its own still has a quorum with room. If not, it has all of its shards refuse new data.
//! While no other member is full, those out of its reach count as having room, since all of the fault may be its own.

use stratum_net::Peers;
use stratum_types::NodeId;

use super::quota::{Heard, SHORTAGE_CHECK, survey};
use super::{DiskBudget, Headroom, Priority, QuotaGroups};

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
                self.set_guarded(all.groups.iter().any(|group| {
                    let rooms = group.iter().filter_map(|node| answers.get(node));
                    let (roomy, full): (Vec<&Headroom>, Vec<_>) =
                        rooms.partition(|it| it.room_for(Priority::Data) > 0);
                    let usable =
                        if full.len() > 1 { roomy.len() } else { group.len() - full.len() };
                    usable <= group.len() / 2
                }));
                peers.host().sleep(SHORTAGE_CHECK).await;
            }
            self.set_guarded(false);
        }
    }
}
