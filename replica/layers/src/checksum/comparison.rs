//! Comparing digests between replicas.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use stratum_net::{Message, Peers, Request};
use stratum_stack::{Context, Members, Position};
use stratum_types::NodeId;

use super::Checksum;

/// How long a replica is waited for that is silent or behind. One at work is waited for.
pub(super) const PATIENCE: Duration = Duration::from_secs(3);
/// How long others are waited for before a replica's state is copied on its own word.
pub(super) const LONE_PATIENCE: Duration = Duration::from_secs(30);
/// How long a few replicas are waited for, before all are asked.
const BRIEF_PATIENCE: Duration = Duration::from_millis(200);
const ASK_PAUSE_MAX: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Question {
    /// The rolling digest after the entry at this position.
    Rolling(Position),
    /// The digest of the state before this position.
    Whole(Position),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum DigestReply {
    Digest(u128),
    Working,
    Behind,
    /// It skipped that position, has forgotten it, or could not read its disk.
    Unknown,
}

impl Message for Question {
    const NAME: &'static str = "checksum.question";
    const IS_ROUTINE: bool = true;
}

impl Request for Question {
    type Reply = DigestReply;
}

/// A replica is out of service until there are two digests of the state before this position, and
/// what it must then catch up grows meanwhile.
#[derive(Serialize, Deserialize)]
pub(super) struct Hurry(pub Position);

impl Message for Hurry {
    const NAME: &'static str = "checksum.hurry";
}

/// The leader is spared, since it is the busiest.
pub(super) fn hurry(context: &Context<Checksum>, position: Position) {
    let Members { replicas, leader, .. } = context.log().members();
    let is_spared = |node| node == leader && node != context.me() && replicas.len() > 3;
    for &node in replicas.iter().filter(|&&node| !is_spared(node)) {
        context.peers().send(node, &Hurry(position));
    }
}

/// Another replica that promptly gives this one's digest. It is the leader only if no other does.
pub(super) async fn find_partner(
    context: &Context<Checksum>,
    question: Question,
    mine: u128,
) -> Option<NodeId> {
    let Members { replicas, leader, .. } = context.log().members();
    let opinion_of =
        async |node| (node, ask(context.peers(), node, question, BRIEF_PATIENCE).await);
    let others = replicas.into_iter().filter(|&node| node != context.me());
    let (mut opinions, mut partner) = (FuturesUnordered::from_iter(others.map(opinion_of)), None);
    while partner.is_none_or(|it| it == leader)
        && let Some((node, digest)) = opinions.next().await
    {
        partner = (digest == Some(mine)).then_some(node).or(partner);
    }
    partner
}

pub(super) async fn own_digest(context: &Context<Checksum>, question: Question) -> Option<u128> {
    ask(context.peers(), context.me(), question, PATIENCE).await
}

/// Succeeds once any other replica has this one's digest: damage is not copied unless this has
/// passed, so two do not share it. It also succeeds if no other has a digest at all, since the
/// last copy of a shard must be passed on, whatever it is.
pub(super) async fn seek_second_opinion(
    context: &Context<Checksum>,
    question: Question,
    mine: u128,
) -> Result<(), String> {
    let others = context.log().members().replicas.into_iter().filter(|&node| node != context.me());
    // They have been waited for already, and the last copy is in danger until it is passed on.
    let is_dead = |node| context.log().is_given_up(node) && context.peers().health(node).is_down();
    let until_dead = async |node| {
        while !is_dead(node) {
            context.host().sleep(ASK_PAUSE_MAX).await;
        }
    };
    let opinion_of = async |node| {
        tokio::select! {
            biased;
            () = until_dead(node) => None,
            digest = ask(context.peers(), node, question, LONE_PATIENCE) => digest,
        }
    };
    let mut digests: FuturesUnordered<_> = others.map(opinion_of).collect();
    let mut is_disputed = false;
    while let Some(digest) = digests.next().await {
        if digest == Some(mine) {
            return Ok(());
        }
        is_disputed |= digest.is_some();
    }
    if is_disputed {
        context.host().mark("checksum.copy_refused");
        return Err("its state differs from that of every other replica that answers".into());
    }
    context.host().mark("checksum.lone_witness");
    Ok(())
}

/// Whether this replica and just enough of those that follow it make a majority for `mine`. If so, the
/// others need not be asked.
pub(super) async fn has_bare_majority(
    context: &Context<Checksum>,
    question: Question,
    mine: u128,
) -> bool {
    let mut others = context.log().members().replicas;
    let needed = others.len() / 2;
    let Some(own_place) = others.iter().position(|&node| node == context.me()) else {
        return false;
    };
    others.rotate_left(own_place);
    others.remove(0);
    others.retain(|&node| !context.peers().health_if_watched(node).is_down());
    let Some(asked) = others.get(..needed) else { return false };
    let opinion_of = |&node| ask(context.peers(), node, question, BRIEF_PATIENCE);
    join_all(asked.iter().map(opinion_of)).await.iter().all(|&digest| digest == Some(mine))
}

/// Every replica's answer, this one's included.
pub(super) async fn gather(
    context: &Context<Checksum>,
    question: Question,
) -> BTreeMap<NodeId, Option<u128>> {
    let replicas = context.log().members().replicas;
    let digests =
        join_all(replicas.iter().map(|&node| ask(context.peers(), node, question, PATIENCE))).await;
    replicas.into_iter().zip(digests).collect()
}

pub(super) async fn ask(
    peers: &Peers,
    node: NodeId,
    question: Question,
    patience: Duration,
) -> Option<u128> {
    let host = peers.host();
    let (mut give_up, mut pause) = (host.now() + patience, Duration::from_millis(10));
    while host.now() < give_up {
        match peers.call(node, &question, give_up - host.now()).await {
            Ok(DigestReply::Digest(digest)) => return Some(digest),
            Ok(DigestReply::Unknown) => return None,
            Ok(DigestReply::Working) => give_up = host.now() + patience,
            Ok(DigestReply::Behind) | Err(_) => {}
        }
        host.sleep(pause).await;
        pause = (pause * 2).min(ASK_PAUSE_MAX);
    }
    None
}
