//! A service registry: instances register under a service's name, and expire unless they renew.
//!
//! Each service is a partition, so a lookup sees all of its instances at one moment.

use std::collections::BTreeMap;
use stratum::prelude::*;

/// A lookup answers with a whole service at once, so a service's size must have a bound.
pub const MAX_INSTANCES: u64 = 1000;

/// A service's instances, by their IDs. Watchers hear of every write to these rows.
pub const INSTANCES: Keyspace<String, Instance> = Keyspace::new(0);
/// How many instances a service has, so that registering need not read them all.
const COUNT: Keyspace<(), u64> = Keyspace::new(1);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Instance {
    pub address: String,
    #[serde(default)]
    pub metadata: BTreeMap<String, String>,
    /// How long it stays after it last registered or renewed.
    pub ttl_seconds: u32,
}

/// Acts on one instance. The reply is that instance, as it now is or as it last was.
#[derive(Debug, Serialize, Deserialize)]
pub struct Command {
    pub service: Partition,
    pub id: String,
    pub action: Action,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Action {
    /// Adds the instance, or replaces the one with this ID, and starts its TTL.
    Register(Instance),
    /// Starts the TTL again. It writes no row, so heartbeats do not disturb watchers.
    Renew,
    /// Removes the instance. Its timer sends this too, when the TTL has passed.
    Deregister,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rejection {
    /// It has expired, has deregistered, or never was there. It must register to come back.
    NotRegistered,
    /// The service already has [`MAX_INSTANCES`].
    ServiceFull,
}

pub struct Registry;
type Applied = Result<Instance, Abort<Rejection>>;

impl Database for Registry {
    const NAME: &'static str = "registry";
    const SHARDING: Sharding<Self::Command> = Sharding::of::<Self>();
    const NEEDS: &'static [&'static str] = &["time"];
    type Command = Command;
    type Reply = Instance;
    type Rejection = Rejection;
    type Event = Infallible;

    fn apply(&self, txn: &mut Txn, command: Command, _: &mut Vec<Infallible>) -> Applied {
        let Command { service, id, action } = command;
        match (action, INSTANCES.get(txn, &service, &id)?) {
            (Action::Register(instance), old) => {
                if old.is_none() {
                    count_in(txn, &service)?;
                }
                // Registering again with nothing changed is no news to watchers.
                if old.as_ref() != Some(&instance) {
                    INSTANCES.put(txn, &service, &id, &instance);
                }
                start_ttl(txn, service, id, &instance);
                Ok(instance)
            }
            (Action::Renew, Some(instance)) => {
                start_ttl(txn, service, id, &instance);
                Ok(instance)
            }
            (Action::Deregister, Some(instance)) => {
                count_out(txn, &service)?;
                INSTANCES.delete(txn, &service, &id);
                txn.ask(Timer::Cancel { key: INSTANCES.key(&service, &id).into() });
                Ok(instance)
            }
            (_, None) => Err(Abort::Rejected(Rejection::NotRegistered)),
        }
    }

    /// A watcher may be away for ten minutes, and still go on from its cursor.
    fn retention_of(key: &[u8]) -> Option<Duration> {
        INSTANCES.contains(key).then_some(Duration::from_secs(600))
    }

    /// Deregistering makes room, so it is let through when the disks are nearly full.
    fn describe(command: &Command) -> Description {
        let priority = match command.action {
            Action::Deregister => Priority::Cleanup,
            Action::Register(_) | Action::Renew => Priority::Data,
        };
        Description { priority, ..Description::default() }
    }
}

impl Sharded for Registry {
    fn place_of(command: &Command) -> Option<Place> {
        Some(command.service.place())
    }

    fn hash_in_key(key: &[u8]) -> Option<(DatasetId, usize)> {
        Partition::hash_in_key(key)
    }
}

impl Watchable for Registry {}

/// An instance has one timer, under its row's key, so this replaces any earlier deadline.
fn start_ttl(txn: &mut Txn, service: Partition, id: String, instance: &Instance) {
    let key = INSTANCES.key(&service, &id).into();
    let ttl = Duration::from_secs(instance.ttl_seconds.into());
    let command = Addressed::to::<Registry>(&Command { service, id, action: Action::Deregister });
    txn.ask(Timer::After { key, ttl, command });
}

fn count_in(txn: &mut Txn, service: &Partition) -> Result<(), Abort<Rejection>> {
    let count = COUNT.get(txn, service, &())?.unwrap_or(0);
    if count >= MAX_INSTANCES {
        return Err(Abort::Rejected(Rejection::ServiceFull));
    }
    COUNT.put(txn, service, &(), &(count + 1));
    Ok(())
}

/// The count goes with the last instance, so that a service that is gone takes no room.
fn count_out(txn: &mut Txn, service: &Partition) -> Result<(), Fault> {
    match COUNT.get(txn, service, &())? {
        Some(count @ 2..) => COUNT.put(txn, service, &(), &(count - 1)),
        _ => COUNT.delete(txn, service, &()),
    }
    Ok(())
}

/// A service's instances by their IDs. A service that nobody has heard of has none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lookup(pub Partition);

impl Query for Lookup {
    type Database = Registry;
    const NAME: &'static str = "lookup";
    type Answer = BTreeMap<String, Instance>;

    fn place(&self) -> Option<Place> {
        Some(self.0.place())
    }

    fn read(&self, view: &View) -> Result<Self::Answer, Fault> {
        INSTANCES.rows(view, &self.0).collect()
    }
}

/// Every instance, service by service. The services come in no useful order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AllInstances;

#[derive(Debug, Serialize, Deserialize)]
pub struct Listed {
    pub service: String,
    pub id: String,
    pub instance: Instance,
}

impl Listing for AllInstances {
    type Database = Registry;
    const NAME: &'static str = "all instances";
    const IS_IN_HASH_ORDER: bool = true;
    type Item = Listed;

    fn keys(&self, _: &View, dataset: DatasetId) -> Result<KeyRange, Abort<Failure>> {
        Ok(KeyRange::with_prefix(INSTANCES.dataset_prefix(dataset)))
    }

    fn item(&self, _: &View, key: &[u8], value: Bytes) -> Result<Option<Listed>, Fault> {
        let (service, id) = INSTANCES.decode_key(key)?;
        Ok(Some(Listed { service: service.name, id, instance: INSTANCES.decode_value(&value)? }))
    }
}
