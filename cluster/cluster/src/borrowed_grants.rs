//! Another node's grants and users, for a node that has started while the MetaStore is down.
//!
//! A right counts as taken away once every node that is not drained has confirmed it. So a lender has
//! each such change, unless it is cut off and has been named for that, or drained. The borrower's last process
//! may have confirmed one that the lender lacks, so it takes nothing older than [its note](crate::grants_note).
//! A new disk has no note, so it also borrows nothing until a question to that process must have ended.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_log::{Version, Versioned};
use stratum_net::{Handler, Message, Request};
use stratum_stack::Feature;
use stratum_types::NodeId;
use tokio::sync::watch;

use crate::access::{CONFIRM_WAIT, Registers};
use crate::{MemberState, Node, Purpose};

const FIRST_WAIT: Duration = CONFIRM_WAIT.saturating_add(Duration::from_millis(500));
const ASK_PAUSE: Duration = Duration::from_secs(2);
const ANSWER_WAIT: Duration = Duration::from_secs(2);

/// Asks for the registers that are newer than these. A node that has none from the MetaStore itself, is
/// drained, or whose map lacks the asker, answers with none.
#[derive(Serialize, Deserialize)]
struct BorrowGrants(BTreeMap<String, Version>);

impl Message for BorrowGrants {
    const NAME: &'static str = "cluster.borrow_grants";
}

impl Request for BorrowGrants {
    type Reply = Option<BTreeMap<String, Versioned>>;
}

impl Node {
    /// For a node whose `registers` have come from the MetaStore.
    pub(crate) fn lend_grants(&self, registers: watch::Receiver<Registers>) -> Handler {
        let node = self.clone();
        self.peers().serve(move |from, BorrowGrants(known), responder| {
            let members = node.members();
            let is_heeded =
                |id| members.iter().any(|it| it.id == id && it.state != MemberState::Drained);
            let may_lend = is_heeded(node.id()) && members.iter().any(|it| it.id == from);
            let newer = may_lend.then(|| {
                let all = registers.borrow();
                let newer = all.iter().filter(|(key, it)| known.get(*key) < Some(&it.version));
                newer.map(|(key, it)| (key.clone(), it.clone())).collect()
            });
            responder.reply(&newer);
        })
    }

    /// Lenders are the replicas of instances, which would check this node's clients if it relayed them.
    pub(crate) async fn keep_borrowing_grants(&self, registers: &watch::Sender<Registers>) {
        self.host().sleep(FIRST_WAIT).await;
        let confirmed = self.read_grants_note().await.versions;
        let is_new_enough = |newer: &Registers| {
            let known = registers.borrow();
            let version_of = |key| newer.get(key).or(known.get(key)).map(|it| it.version);
            confirmed.iter().all(|(key, &it)| version_of(key).unwrap_or(Version::ZERO) >= it)
        };
        loop {
            for lender in self.lenders_of_grants() {
                let known =
                    registers.borrow().iter().map(|(key, it)| (key.clone(), it.version)).collect();
                let asking = self.peers().call(lender, &BorrowGrants(known), ANSWER_WAIT);
                if let Ok(Some(newer)) = asking.await
                    && is_new_enough(&newer)
                {
                    self.host().mark("cluster.borrowed_grants");
                    self.go_by_grants(registers, newer);
                    break;
                }
            }
            self.host().sleep(self.host().jitter(ASK_PAUSE)).await;
        }
    }

    fn lenders_of_grants(&self) -> Vec<NodeId> {
        let map = self.map_for_relays();
        let shards =
            map.find_shard(&Purpose::HOME).into_iter().chain(map.instances().map(|it| it.0));
        let replicas = shards.filter_map(|it| map.shards.get(&it)).flat_map(|it| &it.replicas);
        let others = replicas.copied().filter(|&it| it != self.id());
        let mut lenders = Vec::from_iter(others.filter(|_| self.format().has(Feature::Gateways)));
        lenders.sort_by_cached_key(|&it| self.peers().health_if_watched(it).is_down());
        lenders
    }
}
