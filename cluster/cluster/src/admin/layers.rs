//! Switching a layer for the whole cluster, and so for shards that are yet to be made.
//!
//! Each shard's log decides what is on there, and a split's child starts as a copy of its parent.
//! Any other new shard takes its switches from a record in the map, before it gets a dataset.
//! A backup has no such record, so a restore records the layers that are off on all of its shards.
//!
//! Leases are off by default. They save each read a round trip, but a holder whose machine is frozen
//! with all its clocks serves stale reads. Switch them on only where that cannot happen. See
//! `journal/decisions/replica/leases-off-by-default.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::try_join_all;
use stratum_host::Task;
use stratum_layers::lease::Lease;
use stratum_stack::{Layer, Replica};
use stratum_types::LogId;

use super::{AdminError, unavailable};
use crate::Node;
use crate::fleet::Census;
use crate::map::{Key, Map, Purpose, ShardRecord, Switches};

/// For a new shard's replicas to start.
const START_WAIT: Duration = Duration::from_secs(5);
/// For a shard to start, or to get over a failure.
const SHARD_WAIT: Duration = Duration::from_secs(30);
const ANSWER_WAIT: Duration = Duration::from_secs(1);
const DEFAULT_RETRY_PAUSE: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

impl Node {
    /// Returns the shards that there are now.
    pub async fn switch_layer_everywhere(
        &self,
        layer: String,
        on: bool,
    ) -> Result<BTreeSet<LogId>, AdminError> {
        // The shards come first, since they know which layers there are.
        let mut switched = BTreeSet::new();
        self.switch_the_rest(&layer, on, &mut switched).await?;
        if switched.is_empty() {
            return Err(unavailable("no shard has layers yet; see `stratum status`"));
        }
        let note = |switches: Option<Switches>| {
            let mut switches = switches.unwrap_or_default();
            switches.insert(layer.clone(), on);
            Some(switches)
        };
        self.update(Key::Switches, note).await.map_err(unavailable)?;
        self.switch_the_rest(&layer, on, &mut switched).await?;
        Ok(switched)
    }

    /// Switches leases off everywhere, unless the map records a choice. The controller runs this, so
    /// it happens once after a founding, a restore, or an upgrade from a build that had leases on.
    ///
    /// The layer cannot simply start off: stores record their switches relative to how a layer
    /// starts, so that would turn leases on exactly where an operator had turned them off.
    pub(crate) async fn switch_leases_off_by_default(&self) {
        self.until_map(|map| map.find_shard(&Purpose::HOME).is_some()).await;
        while !self.map().has_lease_choice() {
            if let Err(why) = self.switch_layer_everywhere(Lease::NAME.into(), false).await {
                tracing::info!("leases are not in use, but cannot be switched off yet: {why}");
                self.host().sleep(DEFAULT_RETRY_PAUSE).await;
            }
        }
    }

    /// Waits for the default to be recorded, so that it cannot undo the operator's next command.
    /// Giving up is safe, since leases are suspended until then.
    pub(crate) async fn await_lease_default(&self) {
        let _ = self.host().timeout(SHARD_WAIT, self.until_map(Map::has_lease_choice)).await;
    }

    /// Keeps a replica from serving by lease until the map records a choice. By then its shard has
    /// been switched accordingly. The task ends the suspension.
    pub(crate) fn suspend_lease_until_chosen(&self, replica: &Replica) -> Option<Task> {
        let lease = replica.layer::<Lease>().filter(|_| !self.map().has_lease_choice())?;
        lease.set_suspended(true);
        let node = self.clone();
        Some(self.host().spawn(async move {
            node.until_map(Map::has_lease_choice).await;
            lease.set_suspended(false);
        }))
    }

    /// Goes on until the map has no other shard, since one may be made or split off meanwhile.
    async fn switch_the_rest(
        &self,
        layer: &str,
        on: bool,
        switched: &mut BTreeSet<LogId>,
    ) -> Result<(), AdminError> {
        loop {
            self.refresh_own_map().await?;
            // An unfinished instance may have no store. Its maker switches it.
            let open = |(&id, record): (&LogId, &ShardRecord)| record.holds_rows().then_some(id);
            let mut rest = Vec::from_iter(self.map().shards.iter().filter_map(open));
            rest.retain(|&shard| switched.insert(shard));
            if rest.is_empty() {
                return Ok(());
            }
            try_join_all(rest.iter().map(|&shard| self.switch_once_up(shard, layer, on))).await?;
        }
    }

    /// Gives the cluster's switches to those of `shards` that hold nothing yet. The others have had
    /// them, and an operator may have switched one of those by itself since.
    pub(crate) async fn switch_unused_shards(&self, shards: &[LogId]) -> Result<(), AdminError> {
        if self.unused_among(shards).is_empty() {
            return Ok(());
        }
        let mut given = Switches::new();
        loop {
            let recorded =
                self.read_record::<Switches>(Key::Switches).await.map_err(unavailable)?;
            // The default may not have reached the record yet.
            let mut switches = Switches::from([(Lease::NAME.into(), false)]);
            switches.extend(recorded.into_iter().flatten());
            if switches == given {
                return Ok(());
            }
            let unused = self.unused_among(shards);
            for (layer, &on) in &switches {
                let switch = |shard| async move {
                    match self.switch_once_up(shard, layer, on).await {
                        // That node's build lacks the layer, as in an upgrade that brings or removes it.
                        Err(AdminError::Invalid(_)) if !on => Ok(()),
                        result => result,
                    }
                };
                try_join_all(unused.iter().copied().map(switch)).await?;
            }
            given = switches;
        }
    }

    /// For a restore, once `shards` have their stores. Leases are left to their default.
    pub(crate) async fn record_layers_off_on(
        &self,
        shards: impl Iterator<Item = LogId>,
    ) -> Result<(), AdminError> {
        let mut common: Option<BTreeSet<String>> = None;
        for shard in shards {
            let off = self.retry_for(SHARD_WAIT, || self.layers_off_on(shard)).await?;
            let common = common.get_or_insert_with(|| off.clone());
            common.retain(|layer| off.contains(layer) && layer != Lease::NAME);
            if common.is_empty() {
                return Ok(());
            }
        }
        let note = |switches: Option<Switches>| {
            let mut all = Switches::from_iter(common.clone()?.into_iter().map(|it| (it, false)));
            all.extend(switches.into_iter().flatten());
            Some(all)
        };
        self.update(Key::Switches, note).await.map(drop).map_err(unavailable)
    }

    async fn layers_off_on(&self, shard: LogId) -> Result<BTreeSet<String>, AdminError> {
        let mut nodes = self.replicas_of(shard).await?;
        nodes.retain(|&node| !self.peers().health_if_watched(node).is_down());
        let census = Census::take_directly(self.peers(), &nodes, ANSWER_WAIT).await;
        let reports = census.reports().remove(&shard).unwrap_or_default();
        let serving = reports.into_values().filter(|it| it.is_serving(true));
        let foremost = serving.filter_map(|it| it.playing.as_ref()).max_by_key(|it| it.applied);
        let silent = || unavailable(format!("{shard} does not serve, so its layers are not known"));
        Ok(foremost.ok_or_else(silent)?.layers_off.iter().cloned().collect())
    }

    fn unused_among(&self, shards: &[LogId]) -> BTreeSet<LogId> {
        let (map, mut unused) = (self.map(), BTreeSet::from_iter(shards.iter().copied()));
        let datasets = map.datasets.values().flat_map(BTreeMap::values);
        let used = datasets.flat_map(|dataset| &dataset.ranges).map(|range| range.shard);
        used.chain(map.find_shard(&Purpose::HOME)).for_each(|shard| _ = unused.remove(&shard));
        unused
    }

    async fn switch_once_up(&self, shard: LogId, layer: &str, on: bool) -> Result<(), AdminError> {
        let deadline = self.host().now() + START_WAIT;
        loop {
            match self.switch_layer(shard, layer.into(), on).await {
                Err(AdminError::Unavailable(why)) if self.host().now() >= deadline => {
                    return Err(unavailable(format!("cannot switch {layer} on {shard}: {why}")));
                }
                Err(AdminError::Unavailable(_)) => self.host().sleep(RETRY_PAUSE).await,
                result => return result,
            }
        }
    }
}
