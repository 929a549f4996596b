//! The only way for another member's request into Raft.

use bytes::{Bytes, BytesMut};
use openraft::Snapshot;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::{AppendError, VoteRequest, VoteResponse};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::Member;
use crate::raft::{Append, AppendRefusal, Ballot, LogId, RequestVote, SnapshotPiece, Types, Vote};
use crate::refounding::Refoundings;

#[derive(Default)]
pub struct Gate {
    /// Held while a vote is written. Pre-votes wait for it, so bids do not pile up on a slow disk.
    pub voting: tokio::sync::Mutex<()>,
    snapshot: Mutex<Arriving>,
    /// A leader whose log lacks what this member has applied.
    contradicted_by: watch::Sender<Option<Ballot>>,
    /// A leader whose snapshot does not come from this member's seed, but has all that it had committed.
    seed_outdated_by: Mutex<Option<Ballot>>,
}

#[derive(Default)]
struct Arriving {
    /// The leader, and where its snapshot ends.
    source: Option<(Vote, Option<LogId>)>,
    bytes: BytesMut,
}

impl Gate {
    pub fn seed_outdated_by(&self) -> Option<Ballot> {
        *self.seed_outdated_by.lock()
    }

    /// Says why this member must stop, if ever it meets a leader of another history.
    pub async fn until_contradicted(&self) -> String {
        let mut changes = self.contradicted_by.subscribe();
        let leader = changes.wait_for(Option::is_some).await.ok().and_then(|it| *it);
        format!(
            "following {}, which lacks changes that this member has applied: disks have gone back \
             further than is tolerated, so the MetaStore has two histories; first empty the data \
             folders of the nodes whose history is to be given up",
            leader.expect("the sender is here").node_id.node
        )
    }
}

impl Member {
    /// A member that cannot write confirms no leader, since that leader might never commit again.
    fn check_may_follow(&self) -> Option<()> {
        (!self.has_gone_on_alone() && !self.node.is_disk_stopped()).then_some(())
    }

    /// Raft takes for granted that a leader has all that was committed before it. If one has not,
    /// Raft acknowledges entries that it does not store, joins the two histories, or panics.
    fn is_contradicted_by(&self, ids: impl IntoIterator<Item = LogId>) -> bool {
        let applied = self.raft.data_metrics().borrow_watched().last_applied;
        // In one log, IDs are in the order of their indexes.
        let contradicts =
            |id: LogId| applied.is_some_and(|own| id.cmp(&own) != id.index.cmp(&own.index));
        ids.into_iter().any(contradicts)
    }

    /// The same for the `registers` of a snapshot or a seed, which replace entries uncompared.
    pub(super) async fn check_snapshot(&self, leader: Ballot, registers: Bytes) -> Option<()> {
        let (own, committed) = self.storage.read(|it| (it.snapshot.clone(), it.committed()));
        let Some(committed) = committed else { return Some(()) };
        let comparing = move || {
            let own = own.map_or(Ok(Refoundings::default()), |it| Refoundings::of(&it.registers));
            Some(Refoundings::of(&registers).ok()?.leave_out(&own.ok()?, committed))
        };
        let is_left_out = self.host().unblock(comparing).await?;
        self.stop_if(leader, is_left_out)
    }

    /// Returns whether this member may go on. A leader that is deposed need not have all.
    fn stop_if(&self, leader: Ballot, is_contradicted: bool) -> Option<()> {
        if is_contradicted && !self.is_deposed(leader) {
            self.host().mark("meta.other_history");
            self.gate.contradicted_by.send_replace(Some(leader));
        }
        self.gate.contradicted_by.borrow().is_none().then_some(())
    }

    fn is_deposed(&self, leader: Ballot) -> bool {
        Some(leader) < self.storage.read(|it| it.ballot())
    }

    fn may_drop_seed_for(&self, leader: Ballot) -> bool {
        self.storage.read(|it| it.holds_only_a_seed()) && !self.is_deposed(leader)
    }

    pub(super) async fn append(
        &self,
        Append(request): Append,
    ) -> Option<Result<Option<LogId>, AppendRefusal>> {
        self.check_may_follow()?;
        let ids = request.entries.iter().map(|entry| entry.log_id);
        let ids = ids.chain(request.prev_log_id).chain(request.leader_commit);
        let (leader, is_contradicted) = (request.vote.leader_id, self.is_contradicted_by(ids));
        if let Some(previous) = request.prev_log_id
            && is_contradicted
            && self.may_drop_seed_for(leader)
        {
            // The leader goes back to its snapshot. Only that shows whether the seed may go.
            return Some(Err(AppendRefusal::Conflict(previous)));
        }
        self.stop_if(leader, is_contradicted)?;
        Some(self.raft.append_entries(request).await.ok()?.map_err(|error| match error {
            AppendError::Conflict { log_id, .. } => AppendRefusal::Conflict(log_id),
            AppendError::HigherVote(vote) => AppendRefusal::HigherVote(vote),
        }))
    }

    pub(super) async fn vote(&self, asked: RequestVote) -> Option<VoteResponse<Types>> {
        let _voting = self.gate.voting.lock().await;
        self.cast(asked.request).await
    }

    /// Durably raises this member's vote to at least `ballot`. No candidate gets to count that.
    pub(super) async fn adopt(&self, ballot: Ballot) -> Option<()> {
        let vote = Vote::new(ballot.term, ballot.node_id);
        let best_possible_log = Some(LogId::new(ballot, u64::MAX));
        while self.cast(VoteRequest::new(vote, best_possible_log)).await?.vote.leader_id < ballot {}
        Some(())
    }

    /// Puts a request to Raft as one that the leader has blessed, which sets the leader's lease
    /// aside. Whether a leader still deserves protection was settled by the pre-vote.
    async fn cast(&self, mut request: VoteRequest<Types>) -> Option<VoteResponse<Types>> {
        let current = self.raft.with_raft_state(|state| *state.vote_ref()).await.ok()?;
        request.leadership_transfer_from = Some(current);
        self.raft.vote(request).await.ok()
    }

    pub(super) async fn receive_snapshot(&self, piece: SnapshotPiece) -> Option<Vote> {
        self.check_may_follow()?;
        let leader = piece.vote.leader_id;
        let is_contradicted = self.is_contradicted_by(piece.meta.last_log_id);
        let is_seed_outdated = is_contradicted && self.may_drop_seed_for(leader);
        self.stop_if(leader, is_contradicted && !is_seed_outdated)?;
        let whole = {
            let Arriving { source, bytes } = &mut *self.gate.snapshot.lock();
            let sent_by = Some((piece.vote, piece.meta.last_log_id));
            if piece.offset == 0 {
                (*source, *bytes) = (sent_by, BytesMut::new());
            }
            if (*source, bytes.len()) != (sent_by, piece.offset) {
                return None;
            }
            bytes.extend_from_slice(&piece.bytes);
            if !piece.is_last {
                return Some(piece.vote);
            }
            Snapshot { meta: piece.meta, snapshot: std::mem::take(bytes).freeze() }
        };
        self.host().mark("meta.snapshot_received");
        self.check_snapshot(leader, whole.snapshot.clone()).await?;
        *self.gate.seed_outdated_by.lock() = is_seed_outdated.then_some(leader);
        self.stop_if(leader, is_seed_outdated)?;
        Some(self.raft.install_full_snapshot(piece.vote, whole).await.ok()?.vote)
    }
}
