//! Bare logs: shards with no stack on them, which clients use by name.

use stratum_types::{LogId, NodeId};

use crate::admin::unavailable;
use crate::{AdminError, Node, Purpose};

const NAME_BYTES_MAX: usize = 255;
/// A log lasts for good, and every node knows of it, so a client in a loop must not make many.
const BARE_LOGS_MAX: usize = 1024;

impl Node {
    /// Finds the bare log with this name, or makes it.
    pub async fn create_bare_log(&self, name: &str) -> Result<LogId, AdminError> {
        match self.find_bare_log(name).await {
            Err(AdminError::NotFound(_)) => {}
            found => return found,
        }
        self.refresh_whole_map().await?;
        if self.bare_log_count() >= BARE_LOGS_MAX {
            let why = format!("a cluster may have {BARE_LOGS_MAX} logs; use one of those");
            return Err(AdminError::Invalid(why));
        }
        self.ensure_shard(Purpose::Bare(name.into())).await.map_err(unavailable)
    }

    /// It never finds a shard that has a stack, whatever the name.
    pub async fn find_bare_log(&self, name: &str) -> Result<LogId, AdminError> {
        check_name(name)?;
        let purpose = Purpose::Bare(name.into());
        if self.find_shard(&purpose).is_none() || self.check_seeds(&self.map()).is_err() {
            self.refresh_own_map().await?;
        }
        self.find_shard(&purpose).ok_or_else(|| {
            AdminError::NotFound(format!("there is no log {name:?}; check the name, or create it"))
        })
    }

    /// The nodes that keep a shard's log open, each with the address of one of its frontends. The
    /// sequencer comes first, and those that seem down last.
    pub fn hosts_of(&self, shard: LogId, frontend: &str) -> Vec<(NodeId, String)> {
        let map = self.map();
        let nodes = map.shards.get(&shard).into_iter().flat_map(|record| &record.replicas);
        let with_address =
            |node: &NodeId| Some((*node, map.nodes.get(node)?.frontends.get(frontend)?.clone()));
        let mut hosts = Vec::from_iter(nodes.filter_map(with_address));
        hosts.sort_by_cached_key(|&(node, _)| {
            (self.peers().health_if_watched(node).is_down(), Some(node) != map.sequencer(shard))
        });
        hosts
    }

    pub async fn until_not_hosting(&self, shard: LogId) {
        let _ = self.hosted().subscribe().wait_for(|hosted| !hosted.contains_key(&shard)).await;
    }

    fn bare_log_count(&self) -> usize {
        self.map().shards.values().filter(|it| matches!(it.purpose, Purpose::Bare(_))).count()
    }
}

fn check_name(name: &str) -> Result<(), AdminError> {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    let why = if !(1..=NAME_BYTES_MAX).contains(&name.len()) || !name.bytes().all(is_plain) {
        format!(
            "a log's name is 1 to {NAME_BYTES_MAX} letters, digits, dots, dashes or underscores"
        )
    } else if name.parse::<LogId>().is_ok() {
        format!("{name} is a shard's ID; only bare logs are open to clients, and by their names")
    } else {
        return Ok(());
    };
    Err(AdminError::Invalid(why))
}
