//! The leader makes the voters match the roster: each node on it, under the ID that it has now. So
//! one path serves founding, an operator's change, and a member that comes back empty or rebooted.
//!
//! A new ID first copies the log as a learner, and then becomes a voter by joint consensus.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::time::Duration;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::Precondition;
use openraft::{ChangeMembers, EntryPayload, LogIdOptionExt};
use stratum_host::Instant;
use stratum_types::NodeId;
use stratum_types::wire::Appended;

use super::Member;
use super::slot_messages::Enlist;
use crate::raft::{Address, MemberId, Members, Membership, Types};
use crate::reach::{Reach, backoff};
use crate::registers::{Command, Roster};
use crate::stalls::STALL_MIN;
use crate::status::list;

const ENLIST_TIME_MAX: Duration = Duration::from_secs(2);
const RETRY_MIN: Duration = Duration::from_millis(5);
const RETRY_MAX: Duration = Duration::from_secs(1);

type Enlisted = BTreeMap<NodeId, MemberId>;
type Voters = BTreeSet<MemberId>;

enum Progress {
    Made,
    NothingToDo,
}

/// What stands in the way of the next step. It reads on from "it awaits".
struct Awaited(String);

#[derive(Clone)]
pub struct PendingChange {
    pub since: Instant,
    pub awaited: String,
}

impl Member {
    pub(super) async fn keep_roster(&self) {
        loop {
            self.check_roster.notified().await;
            self.while_leading(self.reconcile()).await;
            *self.pending_change.lock() = None;
        }
    }

    /// Whether the store is open, with the whole roster voting and nobody else.
    pub(super) fn is_settled(&self) -> bool {
        self.has_whole_roster() && self.node.feed.read(|registers| registers.is_open)
    }

    fn has_whole_roster(&self) -> bool {
        let committed = self.server().committed_membership_config;
        let [voters] = &committed.get_joint_config()[..] else { return false };
        self.node.feed.read(|it| voters.iter().map(|id| &id.node).eq(it.roster.keys()))
    }

    /// Whether it is down or has a bad disk. The leader is woken when that changes.
    fn is_unavailable(&self, node: NodeId) -> bool {
        self.peers().health(node).is_down() || self.peers().has_bad_disk(node)
    }

    /// The change of members that this leader has yet to finish, if any.
    pub fn pending_change(&self) -> Option<PendingChange> {
        self.pending_change.lock().clone()
    }

    async fn reconcile(&self) {
        let (since, mut tries, mut logged) = (self.host().now(), 0, None);
        let note = |awaited| *self.pending_change.lock() = Some(PendingChange { since, awaited });
        note("the members, to answer".into());
        loop {
            match self.advance().await {
                Ok(Progress::NothingToDo) => return,
                Ok(Progress::Made) => tries = 0,
                Err(Awaited(awaited)) => {
                    if self.host().now() - since >= STALL_MIN && logged.as_ref() != Some(&awaited) {
                        tracing::warn!("a change of the MetaStore's members awaits {awaited}");
                        logged = Some(awaited.clone());
                    }
                    note(awaited);
                    let pause = backoff(RETRY_MIN, tries, RETRY_MAX);
                    let _ = self.host().timeout(pause, self.check_roster.notified()).await;
                    tries += 1;
                }
            }
        }
    }

    async fn advance(&self) -> Result<Progress, Awaited> {
        let (roster, is_open) = self.node.feed.read(|it| (it.roster.clone(), it.is_open));
        let membership = self.server().membership_config;
        let configs = membership.get_joint_config();
        let voters = configs.last().ok_or_else(|| Awaited("its first membership".into()))?;
        let mut listed = BTreeMap::from_iter(membership.nodes().map(|(&id, at)| (id, at.clone())));
        if configs.len() > 1 {
            listed.retain(|id, _| voters.contains(id) || configs.iter().all(|it| !it.contains(id)));
            return self.change(&membership, vec![voters.clone()], listed).await;
        }

        // A voter that is to leave may be needed for long, so its new lives are swapped in too.
        let mut addresses =
            Roster::from_iter(voters.iter().map(|id| (id.node, listed[id].clone())));
        addresses.extend(roster.clone());
        let enlisted = self.enlist(&addresses).await;
        addresses.extend(enlisted.keys().filter_map(|&it| Some((it, self.address_of(it)?))));
        // Raft refuses a change of members that also gives a known ID another address.
        let address_of = |id: &MemberId| listed.get(id).unwrap_or(&addresses[&id.node]).clone();
        let ids = voters.iter().chain(enlisted.values());
        let nodes = BTreeMap::from_iter(ids.map(|id| (*id, address_of(id))));
        if nodes.keys().ne(listed.keys()) {
            // A deposed leader's log would make an empty or old disk look as if it had caught up.
            if !self.confirm_leadership().await {
                return Err(Awaited("a majority, to confirm its leader".into()));
            }
            if nodes.keys().any(|id| !listed.contains_key(id)) {
                self.host().mark("meta.learners_added");
            }
            return self.change(&membership, configs.clone(), nodes).await;
        }

        if let Some(next) = self.next_voters(&membership, voters, &roster, &enlisted) {
            if self.is_only_voter() {
                let cluster = self.storage.read(|contents| contents.founding.cluster());
                let since = membership.log_id().next_index();
                let next = Vec::from_iter(next.iter().map(|id| (*id, nodes[id].clone())));
                let remembered = self.growth().remember(cluster, since, next).await;
                remembered.map_err(|why| Awaited(format!("its members file: {why}")))?;
            }
            self.host().mark("meta.voters_changed");
            return self.change(&membership, vec![voters.clone(), next], nodes).await;
        }
        if is_open && voters.len() > 1 {
            self.record_addresses(&membership, &addresses).await?;
        }

        let is_settled = self.has_whole_roster() && nodes.len() == voters.len();
        let is_needed = |node| !is_settled || !self.is_unavailable(node);
        let silent = roster.keys().filter(|&&it| !enlisted.contains_key(&it) && is_needed(it));
        let learners = nodes.keys().filter(|id| !voters.contains(id)).map(|id| id.node);
        match (list(silent.copied()), list(learners)) {
            _ if is_settled && !is_open => self.write(Command::Open).await.map(|()| Progress::Made),
            (silent, _) if !silent.is_empty() => Err(Awaited(format!("{silent}, to answer"))),
            _ if is_settled => Ok(Progress::NothingToDo),
            (_, learners) if learners.is_empty() => Err(Awaited("its members' disks".into())),
            (_, learners) => Err(Awaited(format!("{learners}, to copy its log"))),
        }
    }

    /// Raft refuses unless `from` is still its newest membership, and is committed.
    async fn change(
        &self,
        from: &Membership,
        configs: Vec<Voters>,
        nodes: BTreeMap<MemberId, Address>,
    ) -> Result<Progress, Awaited> {
        let to = Members::new(configs, nodes).expect("each voter has an address");
        tracing::info!("MetaStore membership: {to}");
        let changing = self.raft.append_membership(to, EntryPayload::Blank, [unchanged(from)]);
        changing.await.map(|_| Progress::Made).map_err(refused)
    }

    async fn write(&self, command: Command) -> Result<(), Awaited> {
        self.raft.client_write(command).await.map(drop).map_err(refused)
    }

    fn address_of(&self, node: NodeId) -> Option<Address> {
        let peers = self.peers();
        if node == peers.me() {
            Some(peers.identity().address.clone())
        } else {
            peers.address(node)
        }
    }

    /// After they have all restarted, members find each other by these records. A wrong address does
    /// no other harm, since a request names the member that it is for.
    async fn record_addresses(&self, from: &Membership, now: &Roster) -> Result<(), Awaited> {
        let no_other_roster = self.roster_writes.lock().await;
        let roster = self.node.feed.read(|it| it.roster.clone());
        let current = roster.iter().map(|(node, at)| (*node, now.get(node).unwrap_or(at).clone()));
        let current = Roster::from_iter(current);
        if current != roster {
            self.write(Command::SetRoster(current)).await?;
        }
        drop(no_other_roster);
        let moved = from.nodes().filter(|(id, at)| now[&id.node] != **at);
        let moved = BTreeMap::from_iter(moved.map(|(&id, _)| (id, now[&id.node].clone())));
        if !moved.is_empty() {
            tracing::info!("MetaStore members have new addresses: {moved:?}");
            self.host().mark("meta.addresses_changed");
            let edit = ChangeMembers::SetNodes(moved);
            self.raft.change_membership_if(edit, true, [unchanged(from)]).await.map_err(refused)?;
        }
        Ok(())
    }

    /// Which member each of these nodes is now, if it answers.
    async fn enlist(&self, roster: &Roster) -> Enlisted {
        let founding = self.storage.read(|contents| contents.founding);
        let calls = roster.iter().map(|(&node, address)| async move {
            self.peers().suggest_address(node, address);
            let request = Enlist((founding, Appended(self.history.clone())));
            let reply = self.peers().call_unless_down(node, request, ENLIST_TIME_MAX);
            Some((node, reply.await.ok()?))
        });
        join_all(calls).await.into_iter().flatten().collect()
    }

    /// The voters to change to now, if any. New lives that are ready do not wait for slower ones. The
    /// nodes change only once all newcomers are ready, so that the store never shrinks on the way.
    fn next_voters(
        &self,
        membership: &Membership,
        voters: &Voters,
        roster: &Roster,
        enlisted: &Enlisted,
    ) -> Option<Voters> {
        let matched = self.raft.data_metrics().borrow_watched().replication.clone()?;
        let has_log = |id: &MemberId| matched.get(id) >= Some(membership.log_id());
        let ready_on = |node| enlisted.get(&node).copied().filter(has_log);
        let voter_on = |node| ready_on(node).or(voters.iter().copied().find(|id| id.node == node));
        let moved: Option<Voters> = roster.keys().map(|&node| voter_on(node)).collect();
        let swapped: Option<Voters> = voters.iter().map(|id| voter_on(id.node)).collect();
        // A change cannot be taken back, and stops the store if the new voters have no majority.
        let can_serve = |next: &Voters| {
            next.iter().filter(|&&id| ready_on(id.node) == Some(id)).count() > next.len() / 2
                && (next.len() > 1 || voters.len() == 1)
        };
        [moved, swapped].into_iter().flatten().find(|next| next != voters && can_serve(next))
    }
}

fn unchanged(membership: &Membership) -> Precondition<Types> {
    Precondition::LastMembershipLogId { last_membership_log_id: *membership.log_id() }
}

fn refused(error: impl Display) -> Awaited {
    Awaited(format!("Raft, which has refused it: {error}"))
}
