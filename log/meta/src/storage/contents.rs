//! What a member must remember.

use std::collections::BTreeMap;

use bytes::Bytes;
use openraft::{EntryPayload, LogIdOptionExt};
use serde::{Deserialize, Serialize};
use stratum_types::{ClusterId, DiskId, History, NodeId, wire};

use crate::raft::{Ballot, Entry, LogId, MemberId, Membership, SnapshotMeta, Vote};
use crate::registers::Registers;

/// Tells one MetaStore from another, so that their logs are never mixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founding {
    pub random: u64,
    /// A hash of what the operator asked for, by which a retry is recognised.
    pub request: u64,
}

impl Founding {
    pub fn cluster(self) -> ClusterId {
        ClusterId(self.random)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Snapshot {
    pub meta: SnapshotMeta,
    pub registers: Bytes,
}

/// Part of the restart rule of earlier formats. It is read, and never used.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tokens {
    usual: u64,
    redrawn: BTreeMap<NodeId, u64>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Contents {
    pub founding: Founding,
    pub me: MemberId,
    pub vote: Option<Vote>,
    /// It covers at least what was purged.
    pub snapshot: Option<Snapshot>,
    pub purged: Option<LogId>,
    /// By index, with no gap, from just after `purged`.
    pub entries: BTreeMap<u64, Entry>,
    issued: Tokens,
    /// As unused as [`Tokens`].
    collected: BTreeMap<MemberId, u64>,
    /// It began empty, or its machine found the file to be an older copy, and it has not caught up since.
    pub is_rolled_back: bool,
    /// Names this file through all of the member's lives. Formats 1 and 2 have none.
    file_id: Option<DiskId>,
    /// The history that the log, the vote and the ID belong to.
    pub history: History,
    /// Raft is not told of this at a start. It only shows whether a snapshot lacks committed entries.
    committed: Option<LogId>,
    /// It [is rolled back](Self::is_rolled_back) because its machine found an older copy.
    pub was_put_back: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Change {
    Vote(Vote),
    Append(Vec<Entry>),
    TruncateAfter(Option<LogId>),
    Purge(LogId),
    /// This and the next two changed the [`Tokens`] of earlier formats.
    ResetTokens(u64),
    Issue(NodeId, u64),
    Collect(BTreeMap<MemberId, u64>),
    Commit(LogId),
}

impl Contents {
    pub fn blank(founding: Founding, me: MemberId, history: History) -> Self {
        let (vote, snapshot, purged, entries, issued, collected) = Default::default();
        Self {
            founding,
            me,
            vote,
            snapshot,
            purged,
            entries,
            issued,
            collected,
            is_rolled_back: true,
            file_id: Some(me.disk()),
            history,
            committed: None,
            was_put_back: false,
        }
    }

    /// Becomes an empty member of another history.
    pub fn set_aside(&mut self, history: History, random: u64) {
        self.begin_life(random);
        *self = Self { file_id: self.file_id, ..Self::blank(self.founding, self.me, history) };
    }

    /// Whether the log is a rebuilt store's seed, with no leader's entry after it.
    pub fn is_bare_seed(&self) -> bool {
        let seed = self.history.rebuildings().last();
        seed.zip(self.end()).is_some_and(|(seed, end)| end.index == seed.index)
    }

    /// Whether the log is a refounding's seed, with no leader's entry after it.
    pub fn holds_only_a_seed(&self) -> bool {
        self.seed().is_some() && self.end() == self.seed()
    }

    /// The end of the snapshot, if that is a seed.
    fn seed(&self) -> Option<LogId> {
        let SnapshotMeta { last_log_id, last_membership: members } = &self.snapshot.as_ref()?.meta;
        let end = last_log_id.as_ref()?;
        // A seed's ballot is no member's.
        let is_seed =
            *members.log_id() == Some(*end) && members.get_node(&end.leader_id.node_id).is_none();
        is_seed.then_some(*end)
    }

    /// Takes a new ID. The log and the vote stay: dropping either could lose a write.
    pub fn begin_life(&mut self, random: u64) {
        self.file_id = Some(self.file_id());
        self.me = MemberId::new(self.me.node, random);
    }

    /// Whether the build that wrote this let a member keep its ID though it might have forgotten.
    pub fn predates_lives(&self) -> bool {
        self.file_id.is_none()
    }

    pub fn file_id(&self) -> DiskId {
        self.file_id.unwrap_or(self.me.disk())
    }

    pub fn ballot(&self) -> Option<Ballot> {
        self.vote.map(|vote| vote.leader_id)
    }

    /// The last log ID, even if it is that of a snapshot which Raft has yet to purge the log for.
    pub fn end(&self) -> Option<LogId> {
        self.last_log_id().max(self.snapshot_end())
    }

    /// The last entry that is known to be committed. No seed is, until an entry after it is.
    pub fn committed(&self) -> Option<LogId> {
        self.committed.max(self.snapshot_end().filter(|_| self.seed().is_none()))
    }

    /// Replaces the log. What was committed must stay in every later state of the same history.
    pub fn install(&mut self, seed: Snapshot, history: History) {
        self.committed = self.committed().filter(|_| history == self.history);
        self.entries.clear();
        (self.purged, self.snapshot, self.history) = (seed.meta.last_log_id, Some(seed), history);
    }

    pub fn snapshot_end(&self) -> Option<LogId> {
        self.snapshot.as_ref()?.meta.last_log_id
    }

    pub fn last_log_id(&self) -> Option<LogId> {
        self.entries.last_key_value().map(|(_, entry)| entry.log_id).or(self.purged)
    }

    /// Grows with each term and each entry.
    pub fn reach(&self) -> u64 {
        self.vote.map_or(0, |vote| vote.leader_id.term) + self.last_log_id().next_index()
    }

    /// The newest, committed or not. Without a log it has no nodes.
    pub fn membership(&self) -> Membership {
        let logged = self.after_snapshot().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(it) => Some(Membership::new(Some(entry.log_id), it.clone())),
            _ => None,
        });
        logged
            .or_else(|| Some(self.snapshot.as_ref()?.meta.last_membership.clone()))
            .unwrap_or_default()
    }

    /// The registers as they would be if the whole log were committed.
    pub fn registers(&self) -> Option<Registers> {
        let decoded = self.snapshot.as_ref().map(|snapshot| wire::decode(&snapshot.registers));
        let mut registers: Registers = decoded.transpose().ok()?.unwrap_or_default();
        for entry in self.after_snapshot() {
            if let EntryPayload::Normal(command) = &entry.payload {
                registers.apply(command.clone());
            }
        }
        Some(registers)
    }

    fn after_snapshot(&self) -> impl DoubleEndedIterator<Item = &Entry> {
        let end = self.snapshot_end();
        self.entries.values().filter(move |entry| Some(entry.log_id) > end)
    }

    /// Call this when a leader has added to the log. A member's ID is newer than its rollback, so a
    /// log that names the ID holds all that was committed before the rollback.
    pub(super) fn note_progress(&mut self) {
        if self.is_rolled_back && !self.predates_lives() {
            self.is_rolled_back = self.membership().get_node(&self.me).is_none();
            self.was_put_back &= self.is_rolled_back;
        }
    }

    pub fn apply(&mut self, change: Change) {
        match change {
            Change::Vote(vote) => self.vote = Some(vote),
            Change::Append(entries) => {
                self.entries.extend(entries.into_iter().map(|entry| (entry.log_id.index, entry)));
                self.note_progress();
            }
            Change::TruncateAfter(last) => drop(self.entries.split_off(&last.next_index())),
            Change::Purge(last) => {
                self.entries = self.entries.split_off(&(last.index + 1));
                self.purged = Some(last);
            }
            Change::Commit(last) if Some(last) == self.seed() => {}
            Change::Commit(last) => self.committed = self.committed.max(Some(last)),
            Change::ResetTokens(_) | Change::Issue(..) | Change::Collect(_) => {}
        }
    }
}
