//! Proposes the servers and the sequencer of a log's next segment.

use std::collections::BTreeSet;

use stratum_log::{Change, LogletConfig, Unavailable};
use stratum_net::Peers;
use stratum_types::{LogId, NodeId};

use super::membership::{Membership, majority};
use super::survey::Outlooks;
use crate::wording::list;

pub(crate) async fn plan(
    peers: &Peers,
    log: LogId,
    current: &LogletConfig,
    change: &Change,
    shunned: Option<NodeId>,
    successor: Option<NodeId>,
) -> Result<LogletConfig, Unavailable> {
    let servers = change.servers.as_ref().unwrap_or(&current.servers);
    check_request(servers, change.sequencer)?;
    let enough = |outlooks: &Outlooks| {
        outlooks.count() >= majority(servers.len())
            && change.sequencer.is_none_or(|node| outlooks.answered(node))
    };
    let outlooks = Outlooks::gather(peers, servers.clone(), enough).await;

    let is_spared =
        |node| Some(node) != change.sequencer && outlooks.should_spare(node, servers.len());

    // A server that has just come back has catching up to do, and who reaches it says only who has
    // noticed it yet. Among those with time to spare reach comes first, so that a partial
    // partition ends with a sequencer that nobody minds.
    let membership = Membership::of(current);
    let recorded = |node| membership.as_ref().and_then(|membership| membership.recorded(node));
    let is_back = |node| {
        outlooks.incarnation_of(node).is_some_and(|incarnation| Some(incarnation) != recorded(node))
    };
    let is_sequencer_lost =
        current.sequencer.is_some_and(|it| outlooks.incarnation_of(it).is_none());
    let merit = |&(place, &node): &(usize, &NodeId)| {
        let spread = (place + log.0 as usize) % servers.len();
        let is_incumbent = Some(node) == current.sequencer;
        let reach = outlooks.reached_by(node).filter(|&other| !is_back(other)).count();
        let is_able = outlooks.answered(node) && !is_spared(node);
        // Just after a death, a longer reach only shows who has not noticed that yet.
        let is_planned = Some(node) == successor && outlooks.doubters_of(node).all(|it| it == node);
        let fitness = (is_able, !is_back(node), !outlooks.is_busy(node));
        let succeeds = is_planned && is_sequencer_lost && Some(node) != shunned;
        (fitness, succeeds, reach, is_incumbent, Some(node) != shunned, spread)
    };
    let best = servers.iter().enumerate().max_by_key(merit).map(|(_, node)| *node);
    let Some(sequencer) = change.sequencer.or(best).filter(|_| enough(&outlooks)) else {
        let silent = list(servers.iter().copied().filter(|node| !outlooks.answered(*node)));
        return Err(Unavailable(format!("a new segment needs more of {silent} to answer")));
    };
    let incarnation = |node| outlooks.incarnation_of(node).filter(|_| !is_spared(node));
    let servers = servers.iter().map(|&node| (node, incarnation(node))).collect();
    Ok(Membership { sequencer, servers }.config())
}

fn check_request(servers: &[NodeId], sequencer: Option<NodeId>) -> Result<(), Unavailable> {
    if servers.is_empty() || BTreeSet::from_iter(servers).len() < servers.len() {
        return Err(Unavailable("name one or more log servers, each once".into()));
    }
    match sequencer.filter(|node| !servers.contains(node)) {
        Some(node) => {
            Err(Unavailable(format!("{node} is not a log server, so it cannot sequence")))
        }
        None => Ok(()),
    }
}
