//! Making an instance.
//!
//! Its shard's record is first written as preparing. The maker then reads the map afresh, and either
//! drops each rival that is still preparing or gives way to it. Of two rivals, the later writer sees
//! the earlier, and a record that was dropped is never opened. So no two open instances share a name
//! or a port.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_log::Chain;
use stratum_stack::TokenFloor;
use stratum_types::{LogId, Position};

use super::InstanceChange;
use crate::admin::unavailable;
use crate::map::{Key, ShardRecord, Stage, Switches};
use crate::{AdminError, Instance, Node, Purpose};

/// Each costs every node a port, and five nodes a store.
const INSTANCES_MAX: usize = 256;
/// For the new shard to take its first entries.
pub(super) const START_WAIT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewInstance {
    pub database: String,
    pub name: String,
    /// On the first node. Where another node's own ports are higher, this one is higher by as much.
    pub port: u16,
}

/// Where a new instance's log begins. Past zero, its replicas wait for a store.
#[derive(Clone, Copy, Default)]
pub(crate) struct Beginning {
    pub log_start: Position,
    /// With one, they [make that store](super::floor) themselves.
    pub floor: Option<TokenFloor>,
}

impl Node {
    /// Returns once every node that answers takes its clients.
    pub async fn create_instance(&self, new: NewInstance) -> Result<InstanceChange, AdminError> {
        let instance = self.check_new_instance(new).await?;
        let shard = self.make_empty_instance(&instance).await?;
        self.announce_instance(shard, &instance).await
    }

    /// Finishes the restore of a cluster whose record keeps some defaults off the home shard.
    pub(crate) async fn make_default_instances(&self) -> Result<(), AdminError> {
        for database in self.databases_apart_from_home() {
            if self.map().default_shard_of(&database).is_none() {
                let instance = Instance::default_of(&database);
                self.make_instance(&instance, Beginning::default(), |_| async { Ok(()) }).await?;
            }
        }
        Ok(())
    }

    /// It changes nothing.
    pub(crate) async fn check_new_instance(
        &self,
        new: NewInstance,
    ) -> Result<Instance, AdminError> {
        let NewInstance { database, name, port } = new;
        Instance::check_name(&name).map_err(AdminError::Invalid)?;
        if name == Instance::DEFAULT {
            return Err(AdminError::Invalid(name_is_taken(&name)));
        }
        let databases = self.ports().databases();
        if !databases.contains(&&*database) {
            let why = format!("{database:?} has no instances; name {}", databases.join(" or "));
            return Err(AdminError::Invalid(why));
        }
        self.refresh_whole_map().await?;
        let port_offset = self.map().port_offset(port);
        let port_offset = port_offset.ok_or_else(|| unavailable("no node has joined yet"))?;
        let instance = Instance { database, name, port_offset };
        self.check_room_on_map(&instance).map_err(AdminError::Invalid)?;
        self.check_port_is_free(&instance).await.map(|()| instance)
    }

    /// What is left of an earlier attempt at the very same instance is no obstacle.
    fn check_room_on_map(&self, instance: &Instance) -> Result<(), String> {
        let map = self.map();
        let mut rivals = map.rivals_of(instance).into_iter();
        if let Some((_, rival, _)) = rivals.find(|(_, it, stage)| stage.is_open() || it != instance)
        {
            Err(conflict(instance, &rival))
        } else if let Some(node) =
            map.nodes.keys().find(|&&it| map.address_of(instance, it).is_none())
        {
            Err(format!("on {node} the port would not be from 1 to 65535; take another"))
        } else if map.instances().count() >= INSTANCES_MAX {
            Err(format!("a cluster may have {INSTANCES_MAX} instances; drop one first"))
        } else {
            Ok(())
        }
    }

    /// Makes a shard, and opens it once `fill` has succeeded.
    pub(crate) async fn make_instance<F: Future<Output = Result<(), AdminError>>>(
        &self,
        instance: &Instance,
        beginning: Beginning,
        fill: impl FnOnce(LogId) -> F,
    ) -> Result<LogId, AdminError> {
        let shard = self.record_preparing(instance, beginning).await?;
        let opening = async {
            if self.is_maker_superseded(&instance.name).await? {
                return Ok(Stage::Dropped);
            }
            self.displace_rivals(shard, instance).await?;
            if !instance.is_default() {
                // One that was checked before a namesake was dropped may have been saved since.
                self.revoke_grants_on(&instance.qualified_name()).await?;
            }
            fill(shard).await?;
            let own = [shard];
            let switch = || self.retry_for(START_WAIT, || self.switch_unused_shards(&own));
            let recorded = || self.read_record::<Switches>(Key::Switches);
            let before = recorded().await.ok();
            switch().await?;
            let stage = self.end_preparing(shard, Stage::Open).await?;
            // A switch of all shards passes over one that is still preparing.
            if stage.is_open() && (before.is_none() || recorded().await.ok() != before) {
                switch().await?;
            }
            Ok(stage)
        };
        let failure = tokio::select! {
            biased;
            () = self.until_map(|map| map.dropped_shards.contains(&shard)) => None,
            opened = opening => match opened {
                Ok(Stage::Open) => return Ok(shard),
                other => other.err(),
            },
        };
        match (self.end_preparing(shard, Stage::Dropped).await, failure) {
            (Ok(Stage::Open), _) => Ok(shard),
            (_, Some(why)) => Err(why),
            (_, None) => Err(AdminError::Invalid(format!(
                "{:?} was dropped meanwhile, or another command took its name or its port",
                instance.name
            ))),
        }
    }

    async fn record_preparing(
        &self,
        instance: &Instance,
        beginning: Beginning,
    ) -> Result<LogId, AdminError> {
        let unfit = self.nodes_unfit_for_new_shards().await;
        loop {
            let purpose = Purpose::Instance(instance.clone());
            let loglet = self.first_loglets([&purpose], |node| unfit.contains(&node)).pop();
            let loglet = loglet.ok_or_else(|| unavailable("no node can take a shard"))?;
            let record = ShardRecord::new(purpose, loglet.servers.clone());
            let Beginning { log_start: start, floor: first_floor } = beginning;
            let record = ShardRecord { stage: Stage::Preparing, first_floor, ..record };
            let shard = self.claim_log(Chain::starting_at(start, loglet, self.new_salt())).await?;
            // Whoever makes a table's shard may take a chain that has no record yet.
            let claim = |taken: Option<ShardRecord>| taken.is_none().then(|| record.clone());
            if self.update(Key::Shard(shard), claim).await.map_err(unavailable)? {
                return Ok(shard);
            }
        }
    }

    /// Among those that are preparing, the highest ID wins. So a repeat replaces what was cut short.
    async fn displace_rivals(&self, own: LogId, instance: &Instance) -> Result<(), AdminError> {
        self.refresh_map().await.map_err(unavailable)?;
        let rivals = self.map().rivals_of(instance);
        for (shard, rival, _) in rivals {
            if shard > own
                || shard < own && self.end_preparing(shard, Stage::Dropped).await?.is_open()
            {
                return Err(AdminError::Invalid(conflict(instance, &rival)));
            }
        }
        Ok(())
    }

    /// Moves a shard on to `stage` if it is still preparing. Returns the stage that it is in then.
    async fn end_preparing(&self, shard: LogId, stage: Stage) -> Result<Stage, AdminError> {
        let mut found = Stage::Dropped;
        let change = |record: Option<ShardRecord>| {
            let record = record?;
            found = record.stage;
            (found == Stage::Preparing).then_some(ShardRecord { stage, ..record })
        };
        let is_changed = self.update(Key::Shard(shard), change).await.map_err(unavailable)?;
        Ok(if is_changed { stage } else { found })
    }

    pub(crate) async fn announce_instance(
        &self,
        shard: LogId,
        instance: &Instance,
    ) -> Result<InstanceChange, AdminError> {
        let dropped = || unavailable(format!("{:?} was made, and dropped at once", instance.name));
        let instance = self.describe(&self.map(), shard, instance).ok_or_else(dropped)?;
        Ok(InstanceChange { instance, unconfirmed: self.confirm_stage(shard, Stage::Open).await })
    }
}

fn conflict(wanted: &Instance, rival: &Instance) -> String {
    match wanted.name == rival.name {
        true => name_is_taken(&rival.name),
        false => format!("the instance {:?} uses that port; take another", rival.name),
    }
}

fn name_is_taken(name: &str) -> String {
    format!("there is already an instance {name:?}; take another name")
}
