//! The read rounds of format 7: each loglet calls its servers by itself. The next release deletes this.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_log::{LogletId, Offset, Unavailable};
use stratum_net::{Handler, Message, Request};
use stratum_types::{Incarnation, NodeId};

use crate::copies::{Copies, Progress};
use crate::native::handle::Native;
use crate::native::membership::Standing;
use crate::wording::list;

const CHECK_TIME_MAX: Duration = Duration::from_millis(700);
/// A bare majority has this long to answer, before the other servers are asked too. It is the most
/// that a slow server adds to a read. Where no round trip is so short, every round asks them all.
const HEDGE_AFTER: Duration = Duration::from_millis(2);

/// The majority that answered a loglet's last round.
pub(in crate::native) type LastConfirmers = Mutex<Vec<NodeId>>;

/// Is answered with the server's progress, unless it is sealed.
#[derive(Serialize, Deserialize)]
struct CheckTail(LogletId);

impl Message for CheckTail {
    const NAME: &'static str = "native.check_tail";
}

impl Request for CheckTail {
    type Reply = (Incarnation, Option<Progress>);
}

pub(super) fn serve(copies: Arc<Copies>) -> Handler {
    copies.peers.clone().serve(move |_, CheckTail(loglet), responder| {
        let incarnation = copies.peers.identity().incarnation;
        responder.reply(&(incarnation, copies.of(loglet).progress_if_open()));
    })
}

impl Native {
    pub(super) async fn check_tail_by_calls(&self) -> Result<Offset, Unavailable> {
        let (request, majority) = (CheckTail(self.copy.id), self.membership.majority());
        let ask = |node| self.peers().call_unlimited(node, &request).map(move |it| (node, it));
        let (mut unasked, mut replies) = (self.peers_to_ask().into_iter(), FuturesUnordered::new());
        let (mut alarm, mut alarms) = (self.host().sleep(HEDGE_AFTER), 0);

        let (mut open, mut sealed) = (Vec::<(NodeId, Progress)>::new(), Vec::new());
        // Storage is reopened by a control task too, so no new incarnation begins between these.
        let own = (self.peers().identity().incarnation, self.copy.progress_if_open());
        let mut next = Some((self.peers().me(), Ok(own)));
        while let Some((node, reply)) = next {
            match reply {
                // It was asked twice.
                _ if sealed.contains(&node) || open.iter().any(|it| it.0 == node) => {}
                Ok((incarnation, Some(progress)))
                    if self.membership.standing(node, incarnation) == Standing::Trusted =>
                {
                    open.push((node, progress));
                }
                Ok((_, None)) if self.membership.contains(node) => sealed.push(node),
                Ok(_) | Err(_) => {}
            }
            if open.len() >= majority {
                *self.last_confirmers.lock() = open.iter().map(|(node, _)| *node).collect();
                return Ok(self.commit_bound(&open));
            }
            if self.membership.servers.len() - sealed.len() < majority {
                self.note_stopped();
                return Err(Unavailable(format!("segment {} is sealed", self.copy.id.segment)));
            }
            let lacking = majority.saturating_sub(open.len() + replies.len());
            replies.extend(unasked.by_ref().take(lacking).map(ask));
            next = loop {
                tokio::select! {
                    biased;
                    reply = replies.next() => break reply,
                    () = &mut alarm => {}
                }
                alarms += 1;
                if alarms > 1 {
                    // Where a majority is up, the calls were lost or the links are slow. So it asks
                    // once more, and still takes the first answers.
                    let peers = self.peers_to_ask();
                    if alarms > 2 || peers.len() + 1 < majority {
                        break None;
                    }
                    unasked = peers.into_iter();
                }
                alarm = self.host().sleep(CHECK_TIME_MAX);
                let hedged = unasked.by_ref().inspect(|_| self.host().mark("native.tail_hedged"));
                replies.extend(hedged.map(ask));
            };
        }
        let others =
            list(self.membership.nodes().filter(|node| open.iter().all(|it| it.0 != *node)));
        Err(Unavailable(format!(
            "no majority confirms the tail: {others} cannot, or do not answer"
        )))
    }

    /// The sequencer comes first, and then those that were quickest in the last round.
    fn peers_to_ask(&self) -> Vec<NodeId> {
        let is_recorded = |node: &NodeId| self.membership.recorded(*node).is_some();
        let mut peers = Vec::from_iter(self.reachable_peers().filter(is_recorded));
        let quickest = self.last_confirmers.lock();
        peers.sort_by_key(|node| (*node != self.membership.sequencer, !quickest.contains(node)));
        peers
    }

    fn commit_bound(&self, majority: &[(NodeId, Progress)]) -> Offset {
        match majority.iter().find(|(node, _)| *node == self.membership.sequencer) {
            Some((_, progress)) => progress.committed,
            None => majority.iter().map(|(_, it)| it.tail).fold(Offset::ZERO, Offset::max),
        }
    }
}
