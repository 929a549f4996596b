//! Polls the wall clocks of the MetaStore's members. They label and expire points, and tell what a restored row has left.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use stratum_layers::time::{Bounds, count_votes};
use stratum_net::ReadNodeClock;

use crate::Node;

const ANSWER_WAIT: Duration = Duration::from_secs(1);
/// Once most have answered and they differ by more than this, the others are waited for too.
const SPREAD_NEGLIGIBLE: Duration = Duration::from_millis(20);

impl Node {
    /// The true time was between the bounds, unless most of those clocks are wrong.
    pub async fn poll_members_clocks(&self) -> Result<Bounds, String> {
        let (peers, members) = (self.peers(), self.meta().status().members);
        let may_answer =
            members.iter().filter(|&&member| !peers.health_if_watched(member).is_down());
        let mut answers = FuturesUnordered::from_iter(
            may_answer.map(|&member| peers.call(member, &ReadNodeClock, ANSWER_WAIT)),
        );
        let (mut walls, mut bounds) = (Vec::new(), None);
        while let Some(answer) = answers.next().await {
            walls.extend(answer);
            bounds = (walls.len() > members.len() / 2)
                .then(|| count_votes(walls.clone(), members.len()));
            if bounds.is_some_and(|it| it.latest - it.earliest <= SPREAD_NEGLIGIBLE) {
                break;
            }
        }
        bounds.ok_or_else(|| "too few of the MetaStore's members tell the time".into())
    }
}
