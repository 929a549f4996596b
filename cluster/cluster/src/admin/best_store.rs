//! Which store a shard goes on from in a [recovery](super::recovery). It replaces all the others.
//!
//! A store that has met damage may only have been misread, and nothing in it tells. It is believed
//! if another has the same rows, as in an audit. Otherwise it replaces no store that has any: the
//! operator chooses, by moving the others away, which also keeps them.
//!
//! Stores that seem sound are read whole first, and compared. No node would take a copy of one with a
//! bad block, and every node would take that of one which differs unnoticed.

use std::collections::BTreeSet;

use futures::future::{join_all, try_join_all};
use stratum_layers::checksum::Checksum;
use stratum_log::Chain;
use stratum_stack::Replica;
use stratum_types::{LogId, NodeId, Position};

use super::orders::{Done, Order, Task};
use super::recovery::{PROBE_WAIT, SERVE_WAIT, START_WAIT};
use super::{AdminError, unavailable};
use crate::Node;
use crate::fleet::Census;

/// An audit also gives no digest if it could not begin, so one says little.
const FAILED_AUDITS_MAX: usize = 3;

pub(super) struct Best {
    pub node: NodeId,
    pub position: Position,
    /// Whether it has shown that it can read all of itself.
    pub is_read: bool,
    pub caveats: Vec<String>,
}

/// A replica's store, once it has played all that it can.
#[derive(Clone, Copy)]
struct Candidate {
    node: NodeId,
    position: Position,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Sound,
    /// It awaits an audit. It has no digest if it cannot read all of itself, or does not play.
    Suspect(Option<u128>),
    /// It has halted, or has met damage and has not been tried again.
    Unusable,
}

impl Node {
    pub(super) async fn best_store(
        &self,
        shard: LogId,
        nodes: &[NodeId],
    ) -> Result<Best, AdminError> {
        let mut unread = BTreeSet::new();
        let incarnation = |node| (node, self.peers().incarnation(node));
        loop {
            let before = Vec::from_iter(nodes.iter().copied().map(incarnation));
            let played = try_join_all(nodes.iter().map(|&node| self.play_out(shard, node))).await?;
            self.host().mark("recover.played_out");
            let stores = self.with_suspects(shard, played).await?;
            let trimmed = self.map().chains.get(&shard).map_or(Position::ZERO, Chain::trimmed);
            let chosen = choose(shard, &stores, trimmed, &unread).map_err(unavailable)?;
            // One that is behind the trim point does not play, and so makes no digest.
            let is_asked = chosen.state == State::Sound && chosen.position >= trimmed;
            let agreed = match is_asked {
                true => self.most_agreed(shard, &stores, chosen.position).await?,
                false => None,
            };
            let best @ Candidate { node, position, state } = agreed.unwrap_or(chosen);
            // After a start, a store that has met damage awaits no audit until it is tried again.
            if !before.contains(&incarnation(node)) {
                return Err(unavailable(format!("{node} has started again; repeat this command")));
            }
            let is_read = agreed.is_some() || matches!(state, State::Suspect(Some(_)));
            // If it has met damage it now says so. But an earlier build gives no digest either.
            if is_read || !is_asked || !unread.insert(node) {
                return Ok(Best {
                    node,
                    position,
                    is_read,
                    caveats: caveats(shard, &stores, best),
                });
            }
        }
    }

    /// Of the stores at `position` that seem sound, one with the rows that most of them have, since
    /// one may differ unnoticed. `None` if none gives a digest.
    async fn most_agreed(
        &self,
        shard: LogId,
        stores: &[Candidate],
        position: Position,
    ) -> Result<Option<Candidate>, AdminError> {
        let peers = self.peers().about(shard);
        let digest = async |&store: &Candidate| {
            Some((store, Checksum::digest_of(&peers, store.node, position).await?))
        };
        let is_rival = |it: &&Candidate| it.state == State::Sound && it.position == position;
        let asking = Vec::from_iter(stores.iter().filter(is_rival).map(digest));
        let digests = Vec::from_iter(join_all(asking).await.into_iter().flatten());
        let alike = |digest| digests.iter().filter(|it| it.1 == digest).count();
        let Some(&(best, most)) = digests.iter().max_by_key(|it| alike(it.1)) else {
            return Ok(None);
        };
        if digests.iter().all(|it| it.1 == most || alike(it.1) < alike(most)) {
            return Ok(Some(best));
        }
        let describe = |(it, digest): &(Candidate, _)| format!("{} has {digest:032x}", it.node);
        Err(unavailable(format!(
            "nothing shows which store is right: at {position} their digests differ: {}. {}",
            Vec::from_iter(digests.iter().map(describe)).join(", "),
            how_to_choose(shard)
        )))
    }

    /// Ends only if the store of `node`, which has skipped the gap, cannot read all of itself.
    pub(super) async fn until_unreadable(&self, shard: LogId, node: NodeId) -> AdminError {
        let mut failed = 0;
        while failed < FAILED_AUDITS_MAX {
            self.host().sleep(SERVE_WAIT).await;
            match self.order(node, Order(shard, Task::Verify)).await {
                Ok(Done::Verified(_, digests)) if digests.get(&node) == Some(&None) => failed += 1,
                Ok(_) => std::future::pending().await,
                Err(_) => {}
            }
        }
        unavailable(format!(
            "it goes on from the store of {node}, which cannot read all of itself, so no other node \
             takes a copy. That node's log names the damage. Save what it still serves, and restore \
             a backup. Or give up its rows: stop it, move stores/{shard} away, start it, and give \
             this command again"
        ))
    }

    async fn play_out(&self, shard: LogId, node: NodeId) -> Result<Candidate, AdminError> {
        let playing = || self.order(node, Order(shard, Task::PlayOut));
        if let Done::At(position) = self.retry_for(START_WAIT, playing).await? {
            return Ok(Candidate { node, position, state: State::Sound });
        }
        let position = match self.order(node, Order(shard, Task::Stuck)).await? {
            Done::Stuck { applied, .. } => applied,
            _ => Position::ZERO,
        };
        Ok(Candidate { node, position, state: State::Unusable })
    }

    /// Finds which of those that have played await an audit.
    async fn with_suspects(
        &self,
        shard: LogId,
        stores: Vec<Candidate>,
    ) -> Result<Vec<Candidate>, AdminError> {
        let nodes = Vec::from_iter(stores.iter().map(|it| it.node));
        let census = Census::take_directly(self.peers(), &nodes, PROBE_WAIT).await;
        let reports = census.reports().remove(&shard).unwrap_or_default();
        let peers = self.peers().about(shard);
        let examine = async |store: Candidate| {
            let Candidate { node, position, state } = store;
            let report = reports.get(&node).ok_or_else(|| {
                unavailable(format!(
                    "{node} does not say whether its store has met damage; mend that node, or \
                     stop it to go on without, and give this command again"
                ))
            })?;
            let says_so = |problem: &String| problem.ends_with(Replica::AWAITS_AUDIT);
            if state == State::Unusable || !report.problem.as_ref().is_some_and(says_so) {
                return Ok(store);
            }
            let digest = Checksum::digest_of(&peers, node, position).await;
            Ok(Candidate { state: State::Suspect(digest), ..store })
        };
        join_all(stores.into_iter().map(examine)).await.into_iter().collect()
    }
}

impl Candidate {
    /// Sound, or with the rows that more suspects at its position have than any other rows.
    fn is_believed(&self, stores: &[Self]) -> bool {
        let State::Suspect(Some(_)) = self.state else { return self.state == State::Sound };
        let digested = || {
            let is_digested = |it: &&Self| matches!(it.state, State::Suspect(Some(_)));
            stores.iter().filter(|it| it.position == self.position).filter(is_digested)
        };
        let alike = |state| digested().filter(|it| it.state == state).count();
        let is_outvoted = |it: &Self| it.state == self.state || alike(it.state) < alike(self.state);
        alike(self.state) > 1 && digested().all(is_outvoted)
    }

    fn describe(&self) -> String {
        let state = match self.state {
            State::Sound => "is sound, but lacks entries that were trimmed".into(),
            State::Suspect(Some(digest)) => format!("has met damage, and has digest {digest:032x}"),
            State::Suspect(None) => "has met damage, and gives no digest".into(),
            State::Unusable => "cannot be used".into(),
        };
        format!("that of {} is at {} and {state}", self.node, self.position)
    }
}

/// If the best lacks entries that were trimmed, it is not chosen over one that cannot be used just
/// now, as after a bad read or on a full disk. Those in `unread` gave no digest, and lose a tie: a bad
/// sector leaves no other trace.
fn choose(
    shard: LogId,
    stores: &[Candidate],
    trimmed: Position,
    unread: &BTreeSet<NodeId>,
) -> Result<Candidate, String> {
    // The chain may be an old one, so an empty store is doubted even if it shows no trim.
    let is_full = |it: &Candidate| it.position >= trimmed && it.position > Position::ZERO;
    let is_unusable = |it: &Candidate| it.state == State::Unusable;
    let best = stores.iter().filter(|it| !is_unusable(it)).max_by_key(|it| {
        let is_believed = it.is_believed(stores);
        let (is_sound, may_be_read) = (it.state == State::Sound, !unread.contains(&it.node));
        (is_believed && is_full(it), it.position, is_believed, is_sound, may_be_read)
    });
    if let Some(Candidate { node, .. }) = stores.iter().find(|it| is_unusable(it))
        && !best.is_some_and(is_full)
    {
        return Err(format!(
            "{node} cannot use its store, which may be the last copy; mend what its log names, or \
             stop it and move stores/{shard} away, and give this command again"
        ));
    }
    let best = *best.ok_or("no replica can use its store")?;
    let rivals = stores.iter().filter(|it| is_unusable(it) || it.position > Position::ZERO);
    let rivals = Vec::from_iter(rivals.map(Candidate::describe));
    if rivals.len() > 1 && !best.is_believed(stores) {
        return Err(format!(
            "nothing shows which store is right: {}. Their nodes' logs name the damage. {}",
            rivals.join("; "),
            how_to_choose(shard)
        ));
    }
    Ok(best)
}

fn how_to_choose(shard: LogId) -> String {
    format!(
        "Start a node that has another, or keep one: stop the other nodes, move stores/{shard} away \
         there, and start them. Then give this command again"
    )
}

fn caveats(shard: LogId, stores: &[Candidate], best: Candidate) -> Vec<String> {
    let Candidate { node, position, state } = best;
    let doubt = match best.is_believed(stores) {
        true => "but has the same rows as another",
        false => "and could not be audited. Some of its rows may be wrong or missing",
    };
    let suspect = (state != State::Sound)
        .then(|| format!("{shard} goes on from the store of {node}, which has met damage {doubt}"));
    let further = stores.iter().max_by_key(|it| it.position).filter(|it| it.position > position);
    let lost = further.map(|Candidate { node: further, position: end, .. }| {
        format!(
            "{shard} lacks its entries from position {position} to {end}. Only the store of \
             {further} had them, which has met damage or has stopped"
        )
    });
    suspect.into_iter().chain(lost).collect()
}
