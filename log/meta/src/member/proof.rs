//! How a restarted member goes on when only a majority answers.
//!
//! The machine's watermark may prove that the file holds all that was synced *on this machine*. But
//! the member may have run on another since, and then have been put back to the disk that it left
//! here. It had no proof there, so before it took part it fenced a large quorum, and each of those
//! drew a new token for it. So the proof is whole once a majority still has the tokens that the
//! file holds, and the rest could not have been a large quorum in any membership that it missed.
//!
//! A member voids all tokens whenever its own file is in doubt, and collects them again when it has
//! reached its floor. But a member that is away cannot collect. So each has all the others hold the
//! *same* token for it, and one that voided its own takes it back if those that it fenced have it.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_types::NodeId;

use super::election::PROBE_TIME_MAX;
use super::gate::Admission;
use super::large_quorum::{ROUND_TIME_MAX, is_large_quorum};
use super::report::{Probe, Report};
use super::supervisor::IDLE_CHECK;
use super::{Member, majority};
use crate::protocol::request;
use crate::raft::{MemberId, Membership, Narrowing};
use crate::storage::{Change, Tokens};

/// Changes a member's token for `node`. It names the one to replace, lest it arrive late and undo a
/// fence.
#[derive(Serialize, Deserialize)]
pub struct AlignToken {
    node: NodeId,
    from: u64,
    to: u64,
}
request!(AlignToken, "meta.align_token", ());

/// Asks for the [memberships](crate::storage::Storage::memberships) that a member has been through.
#[derive(Serialize, Deserialize)]
pub struct ListMemberships;
request!(ListMemberships, "meta.list_memberships", Vec<Membership>);

/// Asks for the tokens that a member has issued, or that its file had if it is still polling.
#[derive(Serialize, Deserialize)]
pub struct ListTokens;
request!(ListTokens, "meta.list_tokens", Tokens);

/// What a member needs in order to get its tokens back after a restart with no proof.
#[derive(Default)]
pub struct Voided {
    /// Those that it had issued, as its file had them, but for the nodes that have fenced it since.
    issued: Mutex<Tokens>,
    /// The others' answers to its fence. They make a proof only once it has reached its floor.
    fenced: Mutex<BTreeMap<MemberId, u64>>,
}

impl Voided {
    pub fn new(issued: Tokens) -> Self {
        Self { issued: issued.into(), fenced: Mutex::default() }
    }
}

impl Member {
    /// Whether these answers show that this member's file holds all that it ever promised.
    pub(super) async fn is_proven_by(&self, reports: &[Report]) -> bool {
        let collected = self.storage.read(|contents| contents.collected.clone());
        let best = reports.iter().max_by_key(|report| report.last_log);
        let Some((&common, best)) = collected.get(&self.id).zip(best) else { return false };
        let confirms = |id| {
            let report = reports.iter().find(|report| report.id == id);
            report.map(|it| it.tokens.of(self.id.node)).is_some_and(|token| {
                id == self.id || token == common || collected.get(&id) == Some(&token)
            })
        };
        confirms(self.id)
            && majority(&best.membership, confirms)
            && self.memberships_missed(reports).await.is_some_and(|missed| {
                !self.could_have_rejoined(self.id, &missed, |id| !confirms(id))
            })
    }

    /// Whether `member` could have been admitted by itself and the `unsure` alone.
    fn could_have_rejoined(
        &self,
        member: MemberId,
        missed: &[Membership],
        is_unsure: impl Fn(MemberId) -> bool,
    ) -> bool {
        let tolerated = self.node.settings.rollbacks_tolerated;
        // A node runs one member at a time, so none is answered by the one that it replaces.
        let answers = |id: MemberId| id == member || (id.node != member.node && is_unsure(id));
        // A core may have been settled on by an entry that was never committed.
        let is_core =
            |it: Narrowing| it.core.contains(&member) && it.core.iter().copied().all(answers);
        missed.iter().any(|it| {
            is_large_quorum(it, member, tolerated, answers, |_| false)
                || Narrowing::of(it.membership()).is_some_and(is_core)
        })
    }

    /// Those that may have held while this member was away, unless its own is still the best.
    /// `None` if nobody can list them all.
    async fn memberships_missed(&self, reports: &[Report]) -> Option<Vec<Membership>> {
        let best = reports.iter().max_by_key(|report| report.last_log)?.membership.log_id();
        let mut own = self.storage.memberships();
        // Its newest may not have been committed yet.
        own.drain(..own.len().saturating_sub(2));
        let (since, newest) = (*own.first()?.log_id(), *own.last()?.log_id());
        if newest == *best {
            return Some(Vec::new());
        }
        let holders = reports.iter().filter(|report| report.membership.log_id() == best);
        let lists = join_all(holders.map(|it| self.call(it.id, ListMemberships, PROBE_TIME_MAX)));
        let is_whole = |list: &Vec<Membership>| {
            list.first().is_some_and(|it| *it.log_id() <= newest)
                && list.iter().any(|it| it.log_id() == best)
        };
        let list = lists.await.into_iter().flatten().find(is_whole)?;
        // If its newest has lasted, nobody settled on a core that the one before had only named.
        if list.iter().any(|it| *it.log_id() == newest) {
            own.retain(|it| *it.log_id() == newest || Narrowing::of(it.membership()).is_none());
        }
        self.host().mark("meta.memberships_missed");
        own.extend(list.into_iter().filter(|it| *it.log_id() > since));
        Some(own)
    }

    /// Voids every token from before this start, unless that is done: doing it at each try could
    /// spoil the fences of others for ever. Its own answer to its fence makes this durable.
    pub(super) fn void_tokens(&self) {
        let found = self.node.voided.issued.lock().usual;
        if self.storage.read(|contents| contents.issued.usual == found) {
            self.storage.change(Change::ResetTokens(self.host().random()));
        }
    }

    /// Voids this member's token for `node`, for good.
    pub(super) fn redraw_token(&self, node: NodeId) {
        let token = self.host().random();
        self.node.voided.issued.lock().redrawn.insert(node, token);
        self.storage.change(Change::Issue(node, token));
    }

    /// Takes back each voided token that all the others in a large quorum still have. Had its node
    /// rejoined by a fence that this member has forgotten, one of those would have answered it too.
    pub(super) async fn keep_tokens(&self, fenced: &[Report]) {
        let own = fenced.iter().map(|report| (report.id, report.tokens.of(self.id.node)));
        *self.node.voided.fenced.lock() = own.collect();
        let Some(missed) = self.memberships_missed(fenced).await else { return };
        let Some(best) = fenced.iter().max_by_key(|report| report.last_log) else { return };
        let others = || fenced.iter().filter(|report| report.id != self.id);
        let list = async |it: &Report| {
            let listed = self.call(it.id, ListTokens, PROBE_TIME_MAX).await;
            listed.unwrap_or_else(|| it.tokens.clone())
        };
        let theirs = join_all(others().map(list)).await;
        let issued = self.node.voided.issued.lock();
        for member in best.membership.voter_ids().filter(|id| id.node != self.id.node) {
            let token = issued.of(member.node);
            let is_unsure = |id| others().all(|report| report.id != id);
            if theirs.iter().all(|tokens| tokens.of(member.node) == token)
                && !self.could_have_rejoined(member, &missed, is_unsure)
            {
                self.host().mark("meta.token_kept");
                self.storage.change(Change::Issue(member.node, token));
            }
        }
    }

    /// A file in doubt will do for that, so members that reboot together keep their tokens too. To keep
    /// one can be wrong only if the asker has rolled back, and then the others have not.
    pub(super) fn list_tokens(&self) -> Tokens {
        match self.gate.admission() {
            Admission::None => self.node.voided.issued.lock().clone(),
            _ => self.storage.read(|contents| contents.issued.clone()),
        }
    }

    /// Gives a member that has reached its floor a proof, if it has none, before it shows as healthy.
    pub(super) async fn save_first_tokens(&self) -> Option<()> {
        let tokens = std::mem::take(&mut *self.node.voided.fenced.lock());
        if !tokens.is_empty() {
            self.storage.change(Change::Collect(tokens));
            self.storage.flush().await.ok()?;
        }
        Some(())
    }

    pub(super) async fn align_token(
        &self,
        AlignToken { node, from, to }: AlignToken,
    ) -> Option<()> {
        self.storage.read(|contents| contents.issued.of(node) == from).then_some(())?;
        self.storage.change(Change::Issue(node, to));
        self.storage.flush().await.ok()
    }

    /// Keeps the others' tokens up to date, and the same. A fence that arrives late changes one unseen.
    pub(super) async fn collect_tokens(&self) {
        while self.gate.admission() == Admission::Full {
            let (before, membership) = (self.circumstances(), self.server().membership_config);
            let probe = async |&id| (id, self.call(id, Probe, PROBE_TIME_MAX).await);
            let probes = membership.nodes().map(|(id, _)| probe(id));
            let answers = join_all(Vec::from_iter(probes)).await;
            let known = self.storage.read(|contents| contents.collected.clone());
            // Zero is what every new member has for everyone.
            let common = known.get(&self.id).copied().filter(|token| *token != 0);
            let (node, to) = (self.id.node, common.unwrap_or_else(|| self.host().random()));
            let (mut tokens, mut alignments) = (BTreeMap::new(), Vec::new());
            for (id, report) in answers {
                let token = report.map(|it| it.tokens.of(node));
                tokens.extend(token.or(known.get(&id).copied()).map(|token| (id, token)));
                let align = |from| self.call(id, AlignToken { node, from, to }, ROUND_TIME_MAX);
                alignments.extend(token.filter(|token| *token != to).map(align));
            }
            tokens.insert(self.id, to);
            if tokens != known {
                self.storage.change(Change::Collect(tokens));
                let Ok(()) = self.storage.flush().await else { return };
            }
            if membership.get_node(&self.id).is_some() {
                self.awaits_tokens.store(false, Relaxed);
            }
            join_all(alignments).await;
            tokio::select! {
                biased;
                () = self.until_changed(&before) => {}
                () = self.check_tokens.notified() => {}
                () = self.host().sleep(IDLE_CHECK) => {}
            }
        }
    }
}
