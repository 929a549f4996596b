//! What a member must remember.

use std::collections::BTreeMap;

use bytes::Bytes;
use openraft::{EntryPayload, LogIdOptionExt};
use serde::{Deserialize, Serialize};
use stratum_types::{ClusterId, NodeId};

use crate::raft::{Entry, LogId, MemberId, Membership, SnapshotMeta, Vote};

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

/// The token that a member has for each other node. It draws a new one when that node fences it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tokens {
    pub usual: u64,
    pub redrawn: BTreeMap<NodeId, u64>,
}

impl Tokens {
    pub fn of(&self, node: NodeId) -> u64 {
        self.redrawn.get(&node).copied().unwrap_or(self.usual)
    }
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
    pub issued: Tokens,
    /// The others' tokens for this member. It is empty unless the rest holds all that it promised.
    pub collected: BTreeMap<MemberId, u64>,
    /// Its machine found the file to be an older copy, and it has not caught up since.
    pub is_rolled_back: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Change {
    Vote(Vote),
    Append(Vec<Entry>),
    TruncateAfter(Option<LogId>),
    Purge(LogId),
    /// Voids every token, issued or collected. The number is random.
    ResetTokens(u64),
    Issue(NodeId, u64),
    Collect(BTreeMap<MemberId, u64>),
}

impl Contents {
    pub fn blank(founding: Founding, me: MemberId) -> Self {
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
            is_rolled_back: false,
        }
    }

    pub fn is_blank(&self) -> bool {
        self.entries.is_empty() && self.snapshot.is_none()
    }

    pub fn last_log_id(&self) -> Option<LogId> {
        self.entries.last_key_value().map(|(_, entry)| entry.log_id).or(self.purged)
    }

    /// Grows with each term and each entry.
    pub fn reach(&self) -> u64 {
        self.vote.map_or(0, |vote| vote.leader_id.term) + self.last_log_id().next_index()
    }

    /// The newest, committed or not.
    pub fn membership(&self) -> Option<Membership> {
        self.memberships().pop()
    }

    /// That of the snapshot, and each one after it.
    pub fn memberships(&self) -> Vec<Membership> {
        let meta = self.snapshot.as_ref().map(|snapshot| &snapshot.meta);
        let later = self.entries.range(meta.and_then(|it| it.last_log_id).next_index()..);
        let logged = later.filter_map(|(_, entry)| match &entry.payload {
            EntryPayload::Membership(it) => Some(Membership::new(Some(entry.log_id), it.clone())),
            _ => None,
        });
        meta.map(|it| it.last_membership.clone()).into_iter().chain(logged).collect()
    }

    pub fn apply(&mut self, change: Change) {
        match change {
            Change::Vote(vote) => self.vote = Some(vote),
            Change::Append(entries) => {
                self.entries.extend(entries.into_iter().map(|entry| (entry.log_id.index, entry)));
            }
            Change::TruncateAfter(last) => drop(self.entries.split_off(&last.next_index())),
            Change::Purge(last) => {
                self.entries = self.entries.split_off(&(last.index + 1));
                self.purged = Some(last);
            }
            Change::ResetTokens(usual) => {
                self.issued = Tokens { usual, redrawn: BTreeMap::new() };
                self.collected.clear();
            }
            Change::Issue(node, token) => drop(self.issued.redrawn.insert(node, token)),
            Change::Collect(tokens) => self.collected = tokens,
        }
    }
}
