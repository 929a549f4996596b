//! Carries out clients' operations on the leader, or passes them on to it.

use std::time::Duration;

use stratum_types::NodeId;

use super::{Member, Standing};
use crate::protocol::{Answer, Ask, Changes, Operation};
use crate::registers::{Command, Revision};

const OPERATION_TIME_MAX: Duration = Duration::from_secs(2);
/// How long a request waits here for an election, before its client tries another member.
const LEADER_WAIT_MAX: Duration = Duration::from_millis(250);

impl Member {
    /// `None` tells the client to try elsewhere. The operation may have been carried out.
    pub(super) async fn answer(&self, ask: Ask) -> Option<Answer> {
        let mut changes = self.node.standing.subscribe();
        let give_up = self.host().now() + LEADER_WAIT_MAX * self.peers().slowdown();
        loop {
            let standing = changes.borrow_and_update().clone();
            let answer = match standing {
                Standing::Leading => {
                    let work = self.while_leading(self.carry_out(ask.operation.clone()));
                    self.patience.timeout(OPERATION_TIME_MAX, work).await?.flatten()
                }
                Standing::Following { leader, .. } if ask.relay => {
                    self.relay(leader, ask.operation.clone()).await
                }
                // It may have won a moment ago, which a follower can be the first to know.
                Standing::Leaderless | Standing::Following { .. } => None,
                Standing::Outside | Standing::Failed(_) => return None,
            };
            if answer.is_some() || (standing == Standing::Leading && !changes.has_changed().ok()?) {
                return answer;
            }
            self.host().timeout(give_up - self.host().now(), changes.changed()).await.ok()?.ok()?;
        }
    }

    async fn relay(&self, leader: NodeId, operation: Operation) -> Option<Answer> {
        let mut standing = self.node.standing.subscribe();
        let has_left = |standing: &Standing| !matches!(standing, Standing::Following { leader: now, .. } if *now == leader);
        let ask = Ask { operation, relay: false };
        let answer = tokio::select! {
            biased;
            _ = standing.wait_for(has_left) => None,
            reply = self.patience.call(leader, ask, OPERATION_TIME_MAX) => {
                reply.ok().and_then(|reply| reply.answer)
            }
        };
        answer.inspect(|_| self.host().mark("meta.relayed"))
    }

    async fn carry_out(&self, operation: Operation) -> Option<Answer> {
        let yes_or_no = |yes| if yes { Answer::Yes } else { Answer::No };
        let is_open = self.node.feed.read(|registers| registers.is_open);
        match operation {
            Operation::IsSettled => {
                self.read_barrier().await?;
                Some(yes_or_no(self.is_settled()))
            }
            _ if !is_open => None,
            Operation::Read(keys) => {
                self.read_barrier().await?;
                let found = self.node.feed.read(|it| it.changed(&keys, Revision::ZERO).collect());
                Some(Answer::Registers(found))
            }
            Operation::ReadSince(keys, seen) => {
                self.read_barrier().await?;
                Some(Answer::Changes(self.node.feed.read(|it| Changes::page(it, &[(keys, seen)]))))
            }
            Operation::Swap(write) => {
                let _no_hand_over = self.writes.read().await;
                self.raft.client_write(Command::Swap(write)).await.ok()?.data.map(Answer::Swap)
            }
            // Nodes that know that the store has grown would not heed a lone voter.
            Operation::SetRoster(roster) if roster.len() == 1 && self.has_several_voters() => {
                Some(Answer::No)
            }
            Operation::SetRoster(roster) => {
                let _no_other_roster = self.roster_writes.lock().await;
                self.raft.client_write(Command::SetRoster(roster)).await.ok()?;
                self.check_roster.notify_one();
                Some(Answer::Yes)
            }
            // Success ends this leadership, so it is the successor that says yes, to the retry.
            Operation::HandOver(node) => {
                if node != self.id.node {
                    self.hand_over(node).await;
                }
                Some(yes_or_no(node == self.id.node))
            }
        }
    }
}
