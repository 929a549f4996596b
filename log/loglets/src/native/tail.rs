//! The loglet's part of the read barrier. The sequencer has no say: it may be sealed unawares.

use std::time::Duration;

use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use stratum_log::{Offset, Unavailable};

use super::handle::Native;
use super::membership::Standing;
use super::messages::CheckTail;
use crate::wording::list;

const CHECK_TIME_MAX: Duration = Duration::from_millis(700);

impl Native {
    /// The highest tail in a majority of trusted, unsealed servers. Such a majority shares a server
    /// with every finished seal, so there is none, and with every commit, so none is missed.
    pub async fn check_tail(&self) -> Result<Offset, Unavailable> {
        let request = CheckTail(self.copy.id);
        let ask =
            |node| self.peers().call(node, &request, CHECK_TIME_MAX).map(move |it| (node, it));
        let asked = self.reachable_peers().filter(|node| self.membership.recorded(*node).is_some());
        let mut replies: FuturesUnordered<_> = asked.map(ask).collect();

        let (mut tail, mut open, mut sealed) = (Offset::ZERO, Vec::new(), 0);
        let own = (self.peers().identity().incarnation, self.copy.progress_if_open());
        let mut next = Some((self.peers().me(), Ok(own)));
        while let Some((node, reply)) = next {
            match reply {
                Ok((incarnation, Some(progress)))
                    if self.membership.standing(node, incarnation) == Standing::Trusted =>
                {
                    tail = tail.max(progress.tail);
                    open.push(node);
                }
                Ok((_, None)) if self.membership.contains(node) => sealed += 1,
                Ok(_) | Err(_) => {}
            }
            if open.len() >= self.membership.majority() {
                return Ok(tail);
            }
            if self.membership.servers.len() - sealed < self.membership.majority() {
                self.note_stopped();
                return Err(Unavailable(format!("segment {} is sealed", self.copy.id.segment)));
            }
            next = replies.next().await;
        }
        let others = list(self.membership.nodes().filter(|node| !open.contains(node)));
        Err(Unavailable(format!(
            "no majority confirms the tail: {others} cannot, or do not answer"
        )))
    }
}
