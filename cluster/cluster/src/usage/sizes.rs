//! What each table and instance takes in this node's stores. It is measured only when it is asked for.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::Instant;
use stratum_serving::Collection;

use super::parts::Part;
use crate::Node;

const FRESH_FOR: Duration = Duration::from_secs(5);
/// If the disk takes longer, the last figures must do.
const MEASURING_WAIT: Duration = Duration::from_millis(200);

pub(super) struct Size {
    pub collection: Collection,
    pub bytes: u64,
    pub is_at_leader: bool,
}

#[derive(Default)]
pub(super) struct Sizes {
    last: Arc<Mutex<Arc<[Size]>>>,
    /// It is locked while they are measured.
    fresh_until: Arc<tokio::sync::Mutex<Instant>>,
}

impl Node {
    pub(super) async fn sizes(&self) -> Arc<[Size]> {
        let Sizes { last, fresh_until } = &self.usage().sizes;
        if let Ok(mut fresh_until) = fresh_until.clone().try_lock_owned()
            && self.host().now() >= *fresh_until
        {
            let (node, last) = (self.clone(), last.clone());
            let measuring = self.host().unblock(move || {
                let sizes = node.measure_sizes();
                (*last.lock(), *fresh_until) = (sizes, node.host().now() + FRESH_FOR);
            });
            let _ = self.host().timeout(MEASURING_WAIT, measuring).await;
        }
        last.lock().clone()
    }

    fn measure_sizes(&self) -> Arc<[Size]> {
        let (unsharded, map) = (self.ports().databases(), self.map());
        let instances = unsharded.iter().flat_map(|it| map.open_instances_of(it).into_values());
        let mut names = Vec::from_iter(instances.map(|it| (it.qualified_name(), String::new())));
        for (database, datasets) in &map.datasets {
            names.extend(datasets.keys().map(|table| (database.clone(), table.clone())));
        }
        drop(map);
        let parts = names.iter().flat_map(|(on, table)| self.parts_of(on, Some(table)));
        parts.filter_map(|part| self.size_of(part)).collect()
    }

    fn size_of(&self, Part { collection, shard, database, dataset }: Part) -> Option<Size> {
        let replica = self.replica(shard)?;
        let bytes = replica.disk_bytes_of(&database, dataset)?;
        Some(Size { collection, bytes, is_at_leader: replica.members().leader == self.id() })
    }
}
