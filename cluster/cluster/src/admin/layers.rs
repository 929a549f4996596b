//! Switching a layer for the whole cluster, and so for shards that are yet to be made.
//!
//! Each shard's log decides what is on there, and a split's child starts as a copy of its parent.
//! Any other new shard takes its switches from a record in the map, before it gets a dataset.
//! A backup has no such record, nor had the first release, so where that is silent a layer is off if
//! it is off on the home shard.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::try_join_all;
use stratum_layers::lease::Lease;
use stratum_stack::{Format, Layer};
use stratum_types::LogId;

use super::{AdminError, unavailable};
use crate::Node;
use crate::fleet::Census;
use crate::map::{Key, Purpose};

/// For a new shard's replicas to start.
const START_WAIT: Duration = Duration::from_secs(5);
/// For the home shard to start, or to get over a failure.
const HOME_WAIT: Duration = Duration::from_secs(30);
const ANSWER_WAIT: Duration = Duration::from_secs(1);
const UPGRADE_CHECK_PAUSE: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// Whether each layer is on, of those that an operator has switched everywhere.
type Switches = BTreeMap<String, bool>;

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
            (switches.insert(layer.clone(), on) != Some(on)).then_some(switches)
        };
        self.update(Key::Switches, note).await.map_err(unavailable)?;
        self.switch_the_rest(&layer, on, &mut switched).await?;
        Ok(switched)
    }

    /// The first release gave leases to each new shard, also once they had been switched off
    /// everywhere. All that shows that wish is the home shard. If it was meant for that shard alone,
    /// then this costs the others some speed, and never a wrong answer.
    pub(crate) async fn switch_leases_off_if_home_has(&self) -> Result<(), AdminError> {
        if self.retry_for(HOME_WAIT, || self.switches_of_home()).await?.contains_key(Lease::NAME) {
            tracing::info!("leases are off on the home shard, so they go off on every shard");
            self.switch_the_rest(Lease::NAME, false, &mut BTreeSet::new()).await?;
        }
        Ok(())
    }

    /// Does that once in the life of a cluster that the first release founded, when no node runs
    /// that any more. Afterwards an operator may switch each shard by itself.
    pub(crate) async fn check_leases_after_upgrade(&self) {
        let check = async || {
            let is_checked = self.read_record::<bool>(Key::LeasesChecked).await;
            if is_checked.map_err(unavailable)?.is_none() {
                self.switch_leases_off_if_home_has().await?;
                self.update(Key::LeasesChecked, |_| Some(true)).await.map_err(unavailable)?;
            }
            Ok::<_, AdminError>(())
        };
        while self.map().common_format() < Format::Second {
            self.host().sleep(UPGRADE_CHECK_PAUSE).await;
        }
        while let Err(why) = check().await {
            tracing::warn!("cannot yet make sure that leases are off where they should be: {why}");
            self.host().sleep(UPGRADE_CHECK_PAUSE).await;
        }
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
            let mut rest = Vec::from_iter(self.map().shards.keys().copied());
            rest.retain(|&shard| self.runs_stack(shard) && switched.insert(shard));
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
        let inherited = self.retry_for(HOME_WAIT, || self.switches_of_home()).await?;
        let mut given = Switches::new();
        loop {
            let recorded =
                self.read_record::<Switches>(Key::Switches).await.map_err(unavailable)?;
            let mut switches = inherited.clone();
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

    /// The layers that are off there. It goes by reports, since the first release gives those too.
    async fn switches_of_home(&self) -> Result<Switches, AdminError> {
        let Some(home) = self.map().find_shard(&Purpose::HOME) else { return Ok(Switches::new()) };
        let mut nodes = self.replicas_of(home).await?;
        nodes.retain(|&node| !self.peers().health_if_watched(node).is_down());
        let census = Census::take_directly(self.peers(), &nodes, ANSWER_WAIT).await;
        let reports = census.reports().remove(&home).unwrap_or_default();
        let serving = reports.into_values().filter(|it| it.is_serving(true));
        let foremost = serving.filter_map(|it| it.playing.as_ref()).max_by_key(|it| it.applied);
        let why = || format!("a new shard takes its layers from {home}, which does not serve now");
        let off = &foremost.ok_or_else(|| unavailable(why()))?.layers_off;
        Ok(off.iter().map(|layer| (layer.clone(), false)).collect())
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
