//! An operator's way past an entry that panics or hangs on every replica.
//!
//! Each replica that is stuck there says that it has never applied the entry, and will store
//! nothing past it without [confirming](Node::confirm_applied) that. The skip and the confirmation
//! are changes to one record, so whichever comes second is refused.

use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_log::MetaError;
use stratum_stack::Skip;
use stratum_types::{LogId, NodeId, Position};

use super::orders::{Done, Order, Task};
use super::{AdminError, unavailable};
use crate::Node;
use crate::map::{Key, ShardRecord};

const ANSWER_WAIT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SkipRequest {
    pub position: Position,
    /// Replicas that cannot say that they never applied it. The operator vouches for them.
    #[serde(default)]
    pub without: Vec<NodeId>,
    /// Whether to skip even a part of a transaction that has committed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub accept_loss: bool,
}

impl Node {
    /// Returns the nodes on which the entry hangs. Only a restart gets those going again.
    pub async fn skip_entry(
        &self,
        shard: LogId,
        SkipRequest { position, without, accept_loss }: SkipRequest,
    ) -> Result<Vec<NodeId>, AdminError> {
        self.refresh_own_map().await?;
        let replicas = self.replicas_of(shard).await?;
        let ask =
            |&node| self.host().timeout(ANSWER_WAIT, self.order(node, Order(shard, Task::Stuck)));
        let answers = join_all(replicas.iter().map(ask)).await;
        let (mut skip, mut hung, mut has_applied, mut doubts) = (None, vec![], None, vec![]);
        let mut is_promised = None;
        for (&node, answer) in replicas.iter().zip(answers) {
            let doubt = match answer {
                Ok(Ok(Done::Stuck { applied, .. })) if applied > position => {
                    has_applied = Some(node);
                    continue;
                }
                Ok(Ok(Done::Stuck { entry: Some(entry), .. }))
                    if entry.skip.position == position =>
                {
                    // If they fail at different commands, only the whole entry covers them all.
                    let differs = skip.is_some_and(|skip| skip != entry.skip);
                    skip = Some(if differs {
                        Skip { command: None, ..entry.skip }
                    } else {
                        entry.skip
                    });
                    is_promised = is_promised.max(entry.is_promised);
                    hung.extend(entry.panic.is_none().then_some(node));
                    if entry.was_never_applied {
                        continue;
                    }
                    "may have applied it before it restarted"
                }
                Ok(Ok(_)) => "is not stuck there",
                _ => "does not answer",
            };
            if !without.contains(&node) {
                doubts.push(format!("{node} {doubt}"));
            }
        }

        let invalid = |why: String| Err(AdminError::Invalid(why));
        self.amend_shard(shard, |_, mut record| {
            let is_given = |it: &Skip| it.position == position && skip.is_none_or(|new| new == *it);
            if record.skips.iter().any(is_given) {
                return Ok(record);
            }
            if has_applied.is_some() || position < record.skips_closed_below {
                let who = has_applied.map_or("a replica".into(), |node| node.to_string());
                return invalid(format!(
                    "{who} has applied entry {position} of {shard}, so it cannot be skipped; \
                     restart the replicas that are stuck, with the build that applied it"
                ));
            }
            let Some(skip) = skip else {
                return invalid(format!("no replica of {shard} is stuck at entry {position}"));
            };
            if !doubts.is_empty() {
                return invalid(format!(
                    "{}. A client may have been told of the entry there. Wait for them, or name \
                     them with --without if they never ran a build that can apply it",
                    doubts.join(", ")
                ));
            }
            if let Some(loss) = loss_by(skip, is_promised).filter(|_| !accept_loss) {
                return invalid(format!(
                    "{loss}. Its client may have been told that it was applied, and a retry will \
                     be. A skip loses this part for good, and the other parts stay. To keep it, \
                     restart the nodes with a build that can apply it. To lose it, add --accept-loss"
                ));
            }
            if record.replicas != replicas {
                return Err(unavailable(format!("{shard} has just moved; try again")));
            }
            record.skips.push(skip);
            Ok(record)
        })
        .await?;
        tracing::warn!("an operator has skipped entry {position} of {shard}");
        Ok(hung)
    }

    /// See [`Log::confirm`](stratum_stack::Log::confirm).
    pub(crate) async fn confirm_applied(
        &self,
        shard: LogId,
        until: Position,
        skips: &[Skip],
    ) -> Result<bool, MetaError> {
        let mut agrees = false;
        self.update(Key::Shard(shard), |record: Option<ShardRecord>| {
            let record = record.filter(|record| record.skips == skips);
            agrees = record.is_some();
            let record = record.filter(|record| record.skips_closed_below < until)?;
            Some(ShardRecord { skips_closed_below: until, ..record })
        })
        .await?;
        Ok(agrees)
    }
}

/// What a client was promised, and the skip would or might take away.
fn loss_by(skip: Skip, is_promised: Option<bool>) -> Option<String> {
    let command = format!("command {} of entry {}", skip.command?, skip.position);
    match is_promised {
        Some(false) => None,
        Some(true) => Some(format!("{command} is a part of a transaction that has committed")),
        None => Some(format!(
            "until the upgrade to format 9 has ended, no node can tell whether {command} is a part \
             of a transaction that has committed"
        )),
    }
}
