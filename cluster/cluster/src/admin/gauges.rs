//! The metrics that say how a node is, and not what it has done. They are what alerts look at.

use stratum_host::Gauge;
use stratum_stack::{Headroom, Priority};
use stratum_types::LogId;

use crate::Node;

impl Node {
    /// A shard serves if this is 1 on any node. It stays at 0 once the shard has left this one.
    pub(crate) fn serving_gauge(&self, shard: LogId) -> Gauge {
        let help = "1 if this node can serve the shard, which has not stalled";
        self.host().metrics().labelled("shard", shard).gauge("shard_serving", help)
    }

    /// Call it before each scrape. It asks no other node.
    pub fn set_gauges(&self) {
        let set =
            |name, help, value: u64| _ = self.host().metrics().gauge(name, help).set(value as i64);
        let (own, meta) = (self.reports(), self.meta().status());
        for (&shard, report) in &own.shards {
            self.serving_gauge(shard).set(report.is_serving(self.runs_stack(shard)).into());
        }
        let shards = || own.shards.values();
        let playing = || shards().filter_map(|it| it.playing.as_ref());
        let down = shards().filter(|it| it.outage.is_some()).count();
        let impaired = shards().filter(|it| it.problem.is_some()).count();
        let lag = playing().map(|it| it.lag_seconds).fold(0, Ord::max);
        let delay = playing().map(|it| it.backup_delay_seconds).fold(0, Ord::max);
        let bytes = playing().map(|it| it.load.bytes).sum();
        set("shards_hosted", "Shards that this node has a part in", shards().count() as u64);
        set("shards_down", "Of those, the ones that it cannot use", down as u64);
        set("shards_impaired", "Of those, the ones for which it awaits something", impaired as u64);
        set("replica_lag_seconds", "How long entries wait for its slowest replica", lag);
        set("backup_delay_seconds", "How far behind their schedule its backups are", delay);
        let is_backed_up = self.map().has_backup_plan();
        set(
            "backup_running",
            "1 if a backup has been started, and not stopped",
            is_backed_up.into(),
        );
        set("store_bytes", "Size of its replicas' stores", bytes);
        set("storage_failed", "1 if it cannot write its log", own.disk.failure.is_some().into());
        let lost = own.disk.lost_entries.len() as u64;
        set("shards_with_lost_entries", "Shards that lost committed entries which it holds", lost);
        set("meta_caught_up", "1 if it hears the MetaStore", meta.caught_up.into());
        let help = "1 if it is a member that has long been behind, or cannot change the members";
        set(
            "meta_stalled",
            help,
            (meta.members.contains(&self.id()) && self.meta().stall().is_some()).into(),
        );
        set("meta_term", "The MetaStore's term, which grows with each election", meta.term);

        let refusing = |priority| shards().filter(|it| it.refused >= Some(priority)).count() as u64;
        set("shards_disk_full", "Shards that refuse new data", refusing(Priority::Data));
        let help = "Of those, the ones that refuse the namespace's and the key-value store's too";
        set("shards_disk_exhausted", help, refusing(Priority::Coordination));
        if let Some(space) = self.disk_budget().space() {
            let Headroom { spare_bytes, reserve_bytes } = self.disk_budget().last_headroom();
            set("disk_free_bytes", "Room for the data folder to grow", space.free_bytes);
            set("disk_size_bytes", "That, and what its file system holds", space.size_bytes);
            set("disk_reserve_bytes", "What new data may not use", reserve_bytes as u64);
            set("disk_spare_bytes", "What it still may", spare_bytes.max(0) as u64);
        }

        let map = self.map();
        let moving = map.shards.values().filter(|it| it.moving.is_some()).count();
        set("cluster_nodes", "Nodes on the map", map.nodes.len() as u64);
        let lost = map.roll.lost.difference(&map.roll.draining).count();
        set("cluster_nodes_lost", "Nodes that are being replaced", lost as u64);
        set("cluster_shards", "Shards on the map", map.shards.len() as u64);
        set("cluster_shards_moving", "Shards on their way to other nodes", moving as u64);
    }
}
