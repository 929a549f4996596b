//! What the map records of the instances of databases that are not sharded.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stratum_types::{LogId, NodeId};

use super::{Key, Map, Purpose, ShardRecord, from_json};

/// A name must fit in one label of a host name.
const NAME_BYTES_MAX: usize = 63;

/// One namespace, say, of the several that a cluster can have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Instance {
    pub database: String,
    /// No two instances share one, except that each database has a [default](Self::DEFAULT).
    pub name: String,
    /// Each node listens this far from its port for peers, so that nodes can share a machine.
    pub(crate) port_offset: i32,
}

/// Only an instance's shard is ever anything but open.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Stage {
    /// It has no clients yet, and holds nothing that could not be made again.
    Preparing,
    #[default]
    Open,
    /// Its record stays, so that its ID is not used again, and a node that was away deletes its copy.
    Dropped,
}

impl Stage {
    pub fn is_open(&self) -> bool {
        *self == Self::Open
    }
}

impl Instance {
    /// The name of the one that every cluster has, at each node's own port for the database.
    pub const DEFAULT: &str = "default";

    pub(crate) fn default_of(database: &str) -> Self {
        Self { database: database.into(), name: Self::DEFAULT.into(), port_offset: 0 }
    }

    pub fn check_name(name: &str) -> Result<(), String> {
        let is_plain =
            |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'-';
        let is_good = (1..=NAME_BYTES_MAX).contains(&name.len())
            && name.bytes().all(is_plain)
            && name.trim_matches('-') == name;
        is_good.then_some(()).ok_or_else(|| {
            format!(
                "an instance's name is 1 to {NAME_BYTES_MAX} small letters, digits and inner dashes"
            )
        })
    }

    pub fn is_default(&self) -> bool {
        self.name == Self::DEFAULT
    }

    /// What grants and status call it: `kv` for the default, and else as in `kv/staging`.
    pub fn qualified_name(&self) -> String {
        match self.is_default() {
            true => self.database.clone(),
            false => format!("{}/{}", self.database, self.name),
        }
    }

    /// A named instance's host and port on the node with this peer address, unless the port would be out
    /// of range.
    pub(crate) fn endpoint<'a>(&self, peer_address: &'a str) -> Option<(&'a str, u16)> {
        let (host, port) = split_address(peer_address)?;
        let port = u16::try_from(i32::from(port) + self.port_offset).ok()?;
        (port > 0).then_some((host, port))
    }
}

fn split_address(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    Some((host, port.parse().ok()?))
}

impl Map {
    /// The latest first.
    pub fn dropped_instances(&self) -> impl Iterator<Item = (LogId, Instance)> {
        self.dropped_records().filter_map(|(shard, record)| match record.purpose {
            Purpose::Instance(instance) => Some((shard, instance)),
            _ => None,
        })
    }

    /// The last dropped one of this name that had taken clients. Only drops from format 9 on tell that.
    pub fn last_closed_instance(&self, name: &str) -> Option<LogId> {
        let is_it = |record: &ShardRecord| {
            record.is_closing && matches!(&record.purpose, Purpose::Instance(it) if it.name == name)
        };
        self.dropped_records().find(|(_, record)| is_it(record)).map(|(shard, _)| shard)
    }

    fn dropped_records(&self) -> impl Iterator<Item = (LogId, ShardRecord)> {
        self.dropped_shards.iter().rev().filter_map(|&shard| {
            let register = self.registers.get(&Key::Shard(shard).to_string())?;
            Some((shard, from_json(&register.value).ok()?))
        })
    }

    /// Those that have a shard of their own.
    pub fn instances(&self) -> impl Iterator<Item = (LogId, &Instance, Stage)> {
        self.shards.iter().filter_map(|(&shard, record)| match &record.purpose {
            Purpose::Instance(instance) => Some((shard, instance, record.stage)),
            _ => None,
        })
    }

    /// The cluster's record never changes, so no node takes the home shard for the default's merely
    /// because it has not heard of the right one.
    pub fn default_shard_of(&self, database: &str) -> Option<LogId> {
        if !self.cluster.as_ref()?.apart_from_home.iter().any(|it| it == database) {
            return self.find_shard(&Purpose::HOME);
        }
        let mut open = self.instances().filter(|(.., stage)| stage.is_open());
        open.find(|(_, it, _)| it.database == database && it.is_default()).map(|(shard, ..)| shard)
    }

    /// A database's instances that clients may use, with its default.
    pub fn open_instances_of(&self, database: &str) -> BTreeMap<LogId, Instance> {
        let open = self.instances().filter(|(_, it, at)| it.database == database && at.is_open());
        let default =
            self.default_shard_of(database).map(|it| (it, Instance::default_of(database)));
        open.map(|(shard, instance, _)| (shard, instance.clone())).chain(default).collect()
    }

    /// Until an instance is open it may have no store, and then no move of it can end.
    pub fn check_holds_nothing_unfinished(&self, node: NodeId) -> Result<(), String> {
        let mut unfinished = self.instances().filter(|(.., stage)| !stage.is_open());
        match unfinished.find(|&(shard, ..)| self.puts_log_on(shard, node)) {
            None => Ok(()),
            Some((shard, Instance { name, .. }, _)) => Err(format!(
                "{node} holds {shard}, of the unfinished instance {name:?}. Wait for the command \
                 that makes it; if that was cut short, repeat it, or drop the instance"
            )),
        }
    }

    /// Where clients reach an instance on a node.
    pub fn address_of(&self, instance: &Instance, node: NodeId) -> Option<String> {
        let record = self.nodes.get(&node)?;
        if instance.is_default() {
            return record.frontends.get(&instance.database).cloned();
        }
        instance.endpoint(&record.peer_address).map(|(host, port)| format!("{host}:{port}"))
    }

    /// The offset at which the first node listens on `port`.
    pub fn port_offset(&self, port: u16) -> Option<i32> {
        let (_, first) = self.nodes.iter().find(|(node, _)| !self.roll.draining.contains(node))?;
        Some(i32::from(port) - i32::from(split_address(&first.peer_address)?.1))
    }

    /// For named instances that were made on nodes with other addresses.
    pub fn check_ports_differ(&self, instances: &[&Instance]) -> Result<(), String> {
        let own =
            self.nodes.values().flat_map(|it| it.frontends.values().chain([&it.peer_address]));
        let mut taken = BTreeSet::from_iter(own.filter_map(|it| split_address(it)));
        for instance in instances {
            let all = self.nodes.values().filter_map(|it| instance.endpoint(&it.peer_address));
            for (host, port) in all {
                if !taken.insert((host, port)) {
                    return Err(format!(
                        "the instance {:?} would share {host}:{port} with another port of the \
                         cluster; restore onto empty nodes that have addresses of their own, or \
                         onto one node",
                        instance.name
                    ));
                }
            }
        }
        Ok(())
    }

    /// Whether they have one name, or one port on some machine.
    pub fn are_rivals(&self, wanted: &Instance, other: &Instance) -> bool {
        if wanted.is_default() || other.is_default() {
            return other == wanted;
        }
        let peers = || self.nodes.values().map(|record| &*record.peer_address);
        let endpoints = BTreeSet::from_iter(peers().filter_map(|it| wanted.endpoint(it)));
        other.name == wanted.name
            || peers().filter_map(|it| other.endpoint(it)).any(|it| endpoints.contains(&it))
    }

    pub fn rivals_of(&self, wanted: &Instance) -> Vec<(LogId, Instance, Stage)> {
        let rivals = self.instances().filter(|(_, other, _)| self.are_rivals(wanted, other));
        rivals.map(|(shard, other, stage)| (shard, other.clone(), stage)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::{NodeRecord, ShardRecord};

    #[test]
    fn nodes_that_share_a_machine_get_different_ports_and_any_overlap_is_a_conflict() {
        let node = |(id, address): (u32, &str)| {
            let (frontends, location) = Default::default();
            (
                NodeId(id),
                NodeRecord {
                    peer_address: address.into(),
                    frontends,
                    location,
                    labels: Default::default(),
                },
            )
        };
        let nodes = [(1, "a:7004"), (2, "a:7014"), (3, "b:7024")].map(node).into();
        let mut map = Map { nodes, ..Map::default() };
        let at = |map: &Map, name: &str, port| Instance {
            database: "kv".into(),
            name: name.into(),
            port_offset: map.port_offset(port).unwrap(),
        };
        let red = at(&map, "red", 2379);
        let addresses = [1, 2, 3].map(|id| map.address_of(&red, NodeId(id)).unwrap());
        assert_eq!(addresses, ["a:2379", "a:2389", "b:2399"]);

        map.shards.insert(LogId(2), ShardRecord::new(Purpose::Instance(red), Vec::new()));
        let is_taken = |port| !map.rivals_of(&at(&map, "blue", port)).is_empty();
        assert_eq!([2369, 2379, 2380, 2389, 2399].map(is_taken), [true, true, false, true, false]);
    }
}
