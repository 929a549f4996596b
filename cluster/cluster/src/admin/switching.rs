//! Moving a shard's log to another kind of loglet. It is a seal like any other, so clients see a
//! short delay, and nothing is sealed until the next loglet has been seen to work.

use std::time::Duration;

use stratum_log::Change;
use stratum_loglets::{etcd, local, native};
use stratum_types::{LogId, NodeId};

use super::{AdminError, unavailable};
use crate::Node;
use crate::map::Reason;
use crate::placement::Placement;

/// A server checks its copies for a moment after each seal, and when the log is new.
const SETTLE_WAIT: Duration = Duration::from_secs(3);

impl Node {
    /// Goes on in a loglet of this kind. What the log already holds stays where it is, until it is
    /// trimmed. A local loglet needs the shard on one node: naming one as `only_on` gives up every
    /// other copy, until the next switch.
    pub async fn switch_log(
        &self,
        shard: LogId,
        kind: String,
        only_on: Option<NodeId>,
    ) -> Result<(), AdminError> {
        check_kind(&kind, only_on).map_err(AdminError::Invalid)?;
        if let Some(node) = only_on {
            self.confine(shard, node).await?;
        }
        let is_alone = self.settled_placement(shard).await?.nodes().len() == 1;
        self.reconfigure_by(shard, || self.plan_switch(shard, &kind)).await?;
        if is_alone && kind != local::KIND {
            self.unpin_shard(shard).await?;
        }
        Ok(())
    }

    async fn plan_switch(&self, shard: LogId, kind: &str) -> Result<Change, AdminError> {
        let placement = self.settled_placement(shard).await?;
        if kind == local::KIND && placement.nodes().len() != 1 {
            return Err(AdminError::Invalid(format!(
                "a local log is lost with its one disk; to give up all other copies of {shard}, \
                 name the node to keep with --only-on"
            )));
        }
        let change = Change::because(format!("an operator switched it to {kind}"));
        let servers = (!kind.starts_with(etcd::SCHEME)).then_some(placement.servers);
        Ok(Change { kind: Some(kind.into()), servers, ..change })
    }

    async fn settled_placement(&self, shard: LogId) -> Result<Placement, AdminError> {
        self.refresh_own_map().await?;
        self.replicas_of(shard).await?;
        let record = self.known_record(shard)?;
        if record.moving.is_some() || record.lineage.split.is_some() {
            return Err(unavailable(format!("{shard} is moving or splitting; try again soon")));
        }
        Ok(record.placement())
    }

    /// Shrinks a shard to one of its replicas, and pins it there, so that it is not given more.
    async fn confine(&self, shard: LogId, node: NodeId) -> Result<(), AdminError> {
        let now = self.settled_placement(shard).await?;
        if !now.replicas.contains(&node) {
            return Err(AdminError::Invalid(format!("{node} has no replica of {shard} to keep")));
        }
        self.retry_for(SETTLE_WAIT, || self.settle(shard, node, true, Default::default())).await?;
        let (id, to) =
            (self.host().random(), Placement { servers: vec![node], replicas: vec![node] });
        self.amend_shard(shard, |_, record| match record.lineage.split {
            Some(_) => Err(unavailable(format!("{shard} is splitting; try again soon"))),
            None => Ok(record.sent(id, &to, Reason::Operator)),
        })
        .await?;
        self.until_record(shard, |it| it.moving.as_ref().is_none_or(|it| it.id != id))
            .await
            .map(drop)
    }
}

fn check_kind(kind: &str, only_on: Option<NodeId>) -> Result<(), String> {
    let has_port =
        |member: &str| member.rsplit_once(':').is_some_and(|it| it.1.parse::<u16>().is_ok());
    let is_etcd = kind.strip_prefix(etcd::SCHEME).is_some_and(|all| all.split(',').all(has_port));
    if !is_etcd && ![local::KIND, native::KIND].contains(&kind) {
        Err(format!("{kind:?} is no loglet; name local, native or etcd://HOST:PORT,HOST:PORT"))
    } else if only_on.is_some() && kind != local::KIND {
        Err("--only-on is for a switch to local".into())
    } else {
        Ok(())
    }
}
