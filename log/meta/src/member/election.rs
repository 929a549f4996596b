//! Replacing a leader. A candidate first *pre-votes*, which changes nobody's vote, and stands only
//! if a majority has lost the leader too and would elect its log. So a member that is cut off, or
//! has just come back, deposes nobody.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures::future::select_all;
use futures::stream::{self, Stream, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_host::{DiskPace, Instant};
use stratum_types::NodeId;

use super::report::{Probe, Report};
use super::{Member, majority};
use crate::protocol::request;
use crate::raft::{Ballot, LogId, MemberId};

pub const PROBE_TIME_MAX: Duration = Duration::from_secs(1);
const PRE_VOTE_TIME_MAX: Duration = Duration::from_secs(2);
const BID_TIME_MAX: Duration = Duration::from_secs(3);
/// How long a polled member gives a leader that the candidate has already found to be down.
const SECOND_OPINION_TIME_MAX: Duration = Duration::from_millis(100);
/// Between these, a candidate waits for further support as long as its majority took.
const SPARE_WAIT_MIN: Duration = Duration::from_millis(2);
const SPARE_WAIT_MAX: Duration = Duration::from_millis(20);
/// How long a candidate waits for better support, once that of doubtful disks would do.
const BETTER_SUPPORT_WAIT: Duration = Duration::from_millis(250);

/// A voter's answer to a pre-vote, which the candidate echoes when it asks for the vote. Only a voter
/// that runs a142a9c6 checks it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Stamp(u64);

#[derive(Clone, Serialize, Deserialize)]
pub struct PreVote {
    candidate: MemberId,
    last_log: Option<LogId>,
    /// The leader that the candidate finds down, if that is why it pre-votes.
    down: Option<NodeId>,
    /// The leader that asked the candidate to take over, if one did.
    invited_by: Option<Ballot>,
}
request!(PreVote, "meta.pre_vote", Support);

#[derive(Serialize, Deserialize)]
pub struct Support {
    stamp: Stamp,
    /// It may fail to write its vote, and the bid would then have to run out. A slow disk counts,
    /// since a disk that hangs looks only slow for its first seconds.
    has_doubtful_disk: bool,
}

/// This member's latest bid for leadership. Raft's network takes each voter's stamp from here.
#[derive(Default)]
pub struct Candidacy(Mutex<Bid>);

#[derive(Default)]
struct Bid {
    /// The candidate's ballot before it polled.
    before: Option<Ballot>,
    /// Of a bare majority, less those whose votes are in.
    stamps: BTreeMap<MemberId, Stamp>,
    /// Of its other supporters. They are asked too, but nobody waits for them.
    spares: BTreeMap<MemberId, Stamp>,
    /// No majority was to be had without a doubtful disk.
    needs_doubtful_disk: bool,
    expires: Instant,
}

impl Candidacy {
    /// A stamp of `voter`'s that was collected before `ballot` began.
    pub fn stamp(&self, voter: MemberId, ballot: Ballot) -> Option<Stamp> {
        let bid = self.0.lock();
        let stamp = bid.stamps.get(&voter).or(bid.spares.get(&voter));
        stamp.copied().filter(|_| Some(ballot) > bid.before)
    }

    pub fn answered(&self, voter: MemberId, ballot: Ballot) {
        let mut bid = self.0.lock();
        if Some(ballot) > bid.before {
            bid.stamps.remove(&voter);
        }
    }

    pub fn needs_doubtful_disk(&self) -> bool {
        self.0.lock().needs_doubtful_disk
    }

    pub fn awaits_votes(&self, now: Instant) -> bool {
        let bid = self.0.lock();
        !bid.stamps.is_empty() && now < bid.expires
    }
}

/// Calls wait on one `watch` of their peers' health, so a `FuturesUnordered` would send them in a random order.
fn as_they_end<F: Future>(calls: impl Iterator<Item = F>) -> impl Stream<Item = F::Output> {
    let next = |rest: Vec<_>| async move {
        let (answer, _, rest) = select_all(Some(rest).filter(|it| !it.is_empty())?).await;
        Some((answer, rest))
    };
    stream::unfold(calls.map(Box::pin).collect(), next).fuse()
}

impl Member {
    /// Stands for election if a pre-vote says that this member would win. `None` if it did not.
    pub(super) async fn campaign(&self, invited_by: Option<Ballot>) -> Option<()> {
        let me = self.report().await?;
        me.membership.voter_ids().find(|&id| id == self.id)?;
        self.learn_addresses(&me.membership);
        let down = Some(me.ballot.node_id.node).filter(|&node| self.peers().health(node).is_down());
        let pre_vote = &PreVote { candidate: self.id, last_log: me.last_log, down, invited_by };
        let ask =
            |id| async move { (id, self.call(id, pre_vote.clone(), PRE_VOTE_TIME_MAX).await) };
        let others = me.membership.voter_ids().filter(|&id| id != self.id);
        let mut asking = pin!(as_they_end(others.map(ask)));
        let (mut stamps, mut last_resort, began) = (BTreeMap::new(), Vec::new(), self.host().now());
        let (mut wait_ends, mut needs_doubtful_disk) = (None, false);
        while !majority(&me.membership, |id| id == self.id || stamps.contains_key(&id)) {
            let is_doubtful = |id| last_resort.iter().any(|(voter, _)| *voter == id);
            let supports = |id| id == self.id || stamps.contains_key(&id) || is_doubtful(id);
            // One whose last vote still hangs would never answer.
            if majority(&me.membership, supports) {
                wait_ends.get_or_insert(self.host().now() + BETTER_SUPPORT_WAIT);
            }
            let answer = match wait_ends {
                Some(end) => self.host().timeout_at(end, asking.next()).await.unwrap_or(None),
                None => asking.next().await,
            };
            match answer {
                Some((voter, Some(Support { stamp, has_doubtful_disk: false }))) => {
                    _ = stamps.insert(voter, stamp)
                }
                Some((voter, Some(Support { stamp, .. }))) => last_resort.push((voter, stamp)),
                Some((_, None)) => {}
                None => {
                    stamps.extend([last_resort.pop()?]);
                    needs_doubtful_disk = true;
                }
            }
        }
        // A disk that has only just begun to hang gives its support, and then no vote.
        let mut spares = BTreeMap::from_iter(last_resort);
        let gathering_spares = async {
            while let Some((voter, support)) = asking.next().await {
                spares.extend(support.map(|support| (voter, support.stamp)));
            }
        };
        let wait = (self.host().now() - began).clamp(SPARE_WAIT_MIN, SPARE_WAIT_MAX);
        let _ = self.host().timeout(wait, gathering_spares).await;
        let expires = self.host().now() + self.patience.stretch(BID_TIME_MAX);
        *self.candidacy.0.lock() =
            Bid { before: Some(me.ballot), stamps, spares, needs_doubtful_disk, expires };
        self.host().metrics().counter("meta_campaigns", "MetaStore elections stood in").inc();
        self.raft.trigger().elect(false).await.ok()
    }

    /// Supports a candidate that this member would vote for.
    pub(super) async fn answer_pre_vote(&self, pre_vote: PreVote) -> Option<Support> {
        let me = self.report().await?;
        if pre_vote.last_log < me.last_log {
            return None;
        }
        let is_free =
            pre_vote.invited_by == Some(me.ballot) || me.ballot.node_id == pre_vote.candidate;
        let is_doubted = pre_vote.down == Some(me.ballot.node_id.node);
        let leader = async {
            let probing = self.probe_leader(me.ballot);
            match is_doubted {
                true => self
                    .host()
                    .timeout(SECOND_OPINION_TIME_MAX * self.peers().slowdown(), probing)
                    .await
                    .ok()?,
                false => probing.await,
            }
        };
        if !is_free && leader.await.is_some() {
            self.host().mark("meta.leader_defended");
            return None;
        }
        let has_doubtful_disk =
            self.host().has_bad_disk() || self.host().disk_pace() != DiskPace::Prompt;
        drop(self.gate.voting.lock().await);
        Some(Support { stamp: Stamp::default(), has_doubtful_disk })
    }

    /// The report of whoever this member voted for with `ballot`, if that one leads or may yet.
    /// One whose disk hangs does not count, unless this member's is hardly better.
    pub(super) async fn probe_leader(&self, ballot: Ballot) -> Option<Report> {
        if ballot.node_id.is_nobody() {
            return None;
        }
        let report = self.call(ballot.node_id, Probe, PROBE_TIME_MAX).await?;
        let leads = (report.is_leading || report.is_standing) && report.ballot >= ballot;
        let has_failed = report.is_disk_hung && self.host().disk_pace() == DiskPace::Prompt;
        (leads && !has_failed && !self.growth().has_outgrown(&report.membership)).then_some(report)
    }
}
