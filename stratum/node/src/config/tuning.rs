//! The `[tuning]` section of a node's config file: its settings, their defaults and their bounds.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::ensure;
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};
use stratum_access::{CONNECTIONS_BYTES, MemoryLimits, ONE_CLIENT_CONNECTIONS};
use stratum_cluster::{ControllerSettings, LayerSettings};
use stratum_kv::frontend::RequestLimits;

use crate::store_memory::BUDGET_MIB_MIN;
use crate::typed::{duration, trimmed};

/// 16 TiB. A larger setting was meant in bytes, and would be no limit at all.
const MEMORY_MIB_MAX: usize = 16 << 20;

/// A write is one entry of the log, which it shares with other clients' writes.
const REQUEST_BYTES: RangeInclusive<usize> = 64 << 10..=4 << 20;
/// A shorter session might not outlast a failover.
const SESSION_TIMEOUTS: RangeInclusive<Duration> =
    Duration::from_secs(4)..=Duration::from_hours(24);

/// Earlier builds refuse a setting that they do not know, in a file or from the node that they join.
/// So one that the first release lacked is written only if it is not at its default.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// The most threads that serve clients. They start as the load needs them. The default is one
    /// for each core. Control work and apply get more if clients hold all of these.
    pub threads: Option<usize>,
    /// For the caches, write buffers and indexes that shards share. The default is half of the
    /// machine or of its control group, as far as other processes leave that much.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub store_memory_mib: Option<usize>,
    /// For the requests, replies and watches of all clients, at all ports.
    pub clients_memory_mib: usize,
    /// And of any one: all who show the same name, or without TLS all who call from one address.
    pub one_client_memory_mib: usize,
    /// How many connections one client may have to each port.
    #[serde(skip_serializing_if = "is_default_connections")]
    pub one_client_connections: usize,
    /// How many connections the ZooKeeper port takes. The default, and the most, is nine tenths of the
    /// limit on open files.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub zookeeper_connections_max: Option<usize>,
    /// For what all connections keep even when they are idle. One client may have four fifths.
    #[serde(skip_serializing_if = "is_default_connections_memory")]
    pub connections_memory_mib: usize,
    /// What tables may not use of the disk, beyond the room that compaction needs. The default is a
    /// fifth of the disk up to 1 GiB, and 2 GiB more for each TiB.
    pub disk_reserve_mib: Option<u64>,
    /// How long the MetaStore or a log waits for silent nodes before it does as `stratum resume`
    /// would. That spares an operator's command when machines reboot while others are dead. It is off
    /// by default, because a disk that is an older copy could then lose writes unnoticed. Turn it on
    /// where disks are never put back. See `journal/decisions/log/a-seal-counts-the-unsure.md`.
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "duration")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub resume_after: Option<Duration>,
    #[serde(skip_serializing, deserialize_with = "refuse_rollbacks_tolerated")]
    pub rollbacks_tolerated: (),
    /// A holder that dies stalls its shard this long. Under two commits' time, leases have gaps.
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "duration")]
    pub lease_term: Duration,
    /// How often stores are flushed, after which the log is trimmed. A busy one may wait four times
    /// that. One of over 1 GiB waits until its write buffer is full, up to 24 times that and four minutes.
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "duration")]
    pub flush_every: Duration,
    /// How long the log is kept for a replica that does not answer. By default that goes by the
    /// log's size. See `journal/decisions/replica/keeping-the-log-by-bytes.md`.
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "read_absence_max")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub absence_max: Option<Duration>,
    pub snapshot_mib_per_second: u64,
    /// While a log grows faster than this and the sequencer's links lag by 10 ms, its servers pass
    /// it on to each other, so that it sends one copy and not four. Raise it between regions.
    pub relay_above_mib_per_second: u64,
    /// A shard's reads are spread over its replicas once its leader's cores are full, or there are more
    /// a second than this. The default is 300,000 for each of `threads` (4 if not set).
    pub spread_reads_above: Option<u64>,
    /// How long the key-value store keeps past revisions. With "0s", only clients compact them.
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "duration")]
    pub kv_history: Duration,
    /// How many etcd leases there may be. Each takes about 180 bytes of every replica's memory. One
    /// client may have a quarter of them.
    #[serde(skip_serializing_if = "is_default_leases")]
    pub kv_leases_max: u64,
    /// As etcd's `--max-request-bytes`.
    #[serde(skip_serializing_if = "is_default_kv_request")]
    pub kv_request_bytes_max: usize,
    /// As etcd's `--max-txn-ops`.
    #[serde(skip_serializing_if = "is_default_txn_ops")]
    pub kv_txn_ops_max: usize,
    /// As ZooKeeper's `jute.maxbuffer`.
    #[serde(skip_serializing_if = "is_default_zookeeper_request")]
    pub zookeeper_request_bytes_max: usize,
    /// As ZooKeeper's `minSessionTimeout` and `maxSessionTimeout`.
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "duration")]
    #[serde(skip_serializing_if = "is_default_timeout_min")]
    pub zookeeper_session_timeout_min: Duration,
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "duration")]
    #[serde(skip_serializing_if = "is_default_timeout_max")]
    pub zookeeper_session_timeout_max: Duration,
    /// With TLS, the etcd and ZooKeeper ports also take callers who have a password and no certificate.
    /// It is off by default, since strangers can then guess passwords. Turn it on for clients that
    /// cannot be given certificates. See `journal/decisions/databases/users-and-passwords.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub passwords_replace_certificates: bool,
    /// `/zookeeper/config` lists the namespace's replicas, so that Curator follows them when they move.
    /// It is off by default, since Curator then drops the addresses that it was given. Turn it on if
    /// clients reach every node at its `host`. See `journal/decisions/databases/existing-clients.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub zookeeper_lists_servers: bool,
    /// A node with more than its share of ZooKeeper sessions hangs up on idle ones, so that they even
    /// out after a failover. It is off by default, since recipes such as Curator's `LeaderLatch` step
    /// down at any disconnection. Turn it on if clients bear that, and each has every replica's
    /// address. See `journal/decisions/databases/storms-and-herds.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub zookeeper_spreads_sessions: bool,
    /// How many TTL nodes the namespace may have. Each takes some of every replica's memory. One
    /// client may have a quarter of them.
    #[serde(skip_serializing_if = "is_default_ttl_nodes")]
    pub ttl_nodes_max: u64,
    /// How long a node may be down before others take its place. Make it longer than a reboot.
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "duration")]
    pub replace_after: Duration,
    /// How long no node must have joined or left, before shards move to even things out.
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "duration")]
    pub balance_after: Duration,
    /// The zone whose nodes lead the shards, wherever one of them can.
    #[serde(deserialize_with = "trimmed", skip_serializing_if = "Option::is_none")]
    pub leader_zone: Option<String>,
    /// A shard of tables that grows past this is split.
    pub split_above_mib: u64,
    /// So is one with more reads a second than this, if there are idle nodes. A write counts as
    /// five.
    pub split_above_load: u64,
    pub log_format: LogFormat,
}

/// Of what a node says on its standard error.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    Text,
    /// One object a line.
    Json,
}

impl Default for Tuning {
    fn default() -> Self {
        let LayerSettings { snapshot, trim, lease, .. } = LayerSettings::default();
        let loglets = stratum_loglets::Settings::default();
        let namespace = stratum_namespace::frontend::Settings::default();
        let ControllerSettings {
            replace_after,
            balance_after,
            split_above_bytes,
            split_above_load,
        } = Default::default();
        Self {
            threads: None,
            store_memory_mib: None,
            clients_memory_mib: MemoryLimits::default().node_bytes >> 20,
            one_client_memory_mib: MemoryLimits::default().client_bytes >> 20,
            one_client_connections: ONE_CLIENT_CONNECTIONS,
            zookeeper_connections_max: None,
            connections_memory_mib: CONNECTIONS_BYTES >> 20,
            disk_reserve_mib: None,
            resume_after: None,
            rollbacks_tolerated: (),
            lease_term: lease.term,
            flush_every: trim.flush_every,
            absence_max: trim.absence_max,
            snapshot_mib_per_second: snapshot.bytes_per_second_max >> 20,
            relay_above_mib_per_second: loglets.relay_above_bytes_per_second >> 20,
            spread_reads_above: None,
            kv_history: Duration::from_secs(3600),
            kv_leases_max: 1_000_000,
            kv_request_bytes_max: RequestLimits::ETCD.bytes,
            kv_txn_ops_max: RequestLimits::ETCD.txn_ops,
            zookeeper_request_bytes_max: namespace.request_bytes_max,
            zookeeper_session_timeout_min: namespace.session_timeout_min,
            zookeeper_session_timeout_max: namespace.session_timeout_max,
            passwords_replace_certificates: false,
            zookeeper_lists_servers: false,
            zookeeper_spreads_sessions: false,
            ttl_nodes_max: namespace.ttl_nodes_max,
            replace_after,
            balance_after,
            leader_zone: None,
            split_above_mib: split_above_bytes >> 20,
            split_above_load,
            log_format: LogFormat::Text,
        }
    }
}

/// The last release wrote the value 1 into every config that it made, so that one is nobody's choice.
fn refuse_rollbacks_tolerated<'de, D: serde::Deserializer<'de>>(from: D) -> Result<(), D::Error> {
    match u64::deserialize(from) {
        Ok(1) => Ok(()),
        _ => Err(serde::de::Error::custom(
            "`rollbacks_tolerated` is gone, since any minority of disks may now go back. Delete it. \
             To go on without dead nodes with no operator, set `resume_after`",
        )),
    }
}

/// Earlier releases wrote "10s" into every config that they made, so that value is nobody's choice.
fn read_absence_max<'de, D: serde::Deserializer<'de>>(
    from: D,
) -> Result<Option<Duration>, D::Error> {
    let written: Option<Duration> = duration(from)?;
    Ok(written.filter(|&it| it != Duration::from_secs(10)))
}

fn is_default_connections(count: &usize) -> bool {
    *count == ONE_CLIENT_CONNECTIONS
}

fn is_default_connections_memory(mib: &usize) -> bool {
    *mib == Tuning::default().connections_memory_mib
}

fn is_default_leases(count: &u64) -> bool {
    *count == Tuning::default().kv_leases_max
}

fn is_default_kv_request(bytes: &usize) -> bool {
    *bytes == RequestLimits::ETCD.bytes
}

fn is_default_txn_ops(count: &usize) -> bool {
    *count == RequestLimits::ETCD.txn_ops
}

fn is_default_zookeeper_request(bytes: &usize) -> bool {
    *bytes == Tuning::default().zookeeper_request_bytes_max
}

fn is_default_timeout_min(timeout: &Duration) -> bool {
    *timeout == Tuning::default().zookeeper_session_timeout_min
}

fn is_default_timeout_max(timeout: &Duration) -> bool {
    *timeout == Tuning::default().zookeeper_session_timeout_max
}

fn is_default_ttl_nodes(count: &u64) -> bool {
    *count == Tuning::default().ttl_nodes_max
}

pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub(crate) fn open_files_max() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize)
}

impl Tuning {
    pub fn zookeeper_connections_max(&self) -> usize {
        self.zookeeper_connections_max.unwrap_or(usize::MAX).min(open_files_max() / 10 * 9)
    }

    pub fn layers(&self) -> LayerSettings {
        let mut layers = LayerSettings::default();
        layers.lease.term = self.lease_term;
        layers.checksum.readers_max = (self.threads() / 2).clamp(1, 8);
        layers.trim.flush_every = self.flush_every;
        layers.trim.absence_max = self.absence_max;
        layers.snapshot.bytes_per_second_max = self.snapshot_mib_per_second.saturating_mul(1 << 20);
        layers
    }

    pub fn memory_limits(&self) -> MemoryLimits {
        MemoryLimits {
            node_bytes: self.clients_memory_mib.saturating_mul(1 << 20),
            client_bytes: self.one_client_memory_mib.saturating_mul(1 << 20),
        }
    }

    pub fn loglets(&self) -> stratum_loglets::Settings {
        stratum_loglets::Settings {
            relay_above_bytes_per_second: self.relay_above_mib_per_second.saturating_mul(1 << 20),
            ..Default::default()
        }
    }

    pub fn controller(&self) -> ControllerSettings {
        ControllerSettings {
            replace_after: self.replace_after,
            balance_after: self.balance_after,
            split_above_bytes: self.split_above_mib.saturating_mul(1 << 20),
            split_above_load: self.split_above_load,
        }
    }

    /// With two at least, a task that holds its thread does not hold up every client.
    pub fn threads(&self) -> usize {
        self.threads.unwrap_or_else(|| cores().max(2))
    }

    pub fn spread_reads_above(&self) -> u64 {
        self.spread_reads_above.unwrap_or(300_000 * self.threads.unwrap_or(4) as u64)
    }

    pub(super) fn check(&self) -> anyhow::Result<()> {
        let brief = Duration::from_millis(10);
        ensure!(self.threads() > 0, "`threads` must be 1 or more");
        ensure!(
            self.store_memory_mib.is_none_or(|it| it >= BUDGET_MIB_MIN),
            "`store_memory_mib` must be {BUDGET_MIB_MIN} or more"
        );
        ensure!(self.clients_memory_mib >= 64, "`clients_memory_mib` must be 64 or more");
        ensure!(self.one_client_memory_mib >= 16, "`one_client_memory_mib` must be 16 or more");
        ensure!(self.one_client_connections >= 16, "`one_client_connections` must be 16 or more");
        ensure!(
            self.zookeeper_connections_max.is_none_or(|it| it >= 16),
            "`zookeeper_connections_max` must be 16 or more"
        );
        ensure!(self.connections_memory_mib >= 64, "`connections_memory_mib` must be 64 or more");
        ensure!(self.lease_term >= brief, "`lease_term` must be {brief:?} or more");
        ensure!(self.flush_every >= brief, "`flush_every` must be {brief:?} or more");
        ensure!(self.replace_after.as_secs() >= 1, "`replace_after` must be 1s or more");
        ensure!(self.split_above_mib > 0, "`split_above_mib` must be 1 or more");
        ensure!(self.snapshot_mib_per_second > 0, "`snapshot_mib_per_second` must be 1 or more");
        // Zero switches `kv_history` off, and would make these act at once.
        ensure!(
            self.resume_after != Some(Duration::ZERO),
            "to switch `resume_after` off, delete it"
        );
        ensure!(self.split_above_load > 0, "`split_above_load` must be 1 or more");
        let memory = [
            ("store_memory_mib", self.store_memory_mib.unwrap_or(0)),
            ("clients_memory_mib", self.clients_memory_mib),
            ("one_client_memory_mib", self.one_client_memory_mib),
            ("connections_memory_mib", self.connections_memory_mib),
        ];
        for (name, mib) in memory {
            ensure!(mib < MEMORY_MIB_MAX, "`{name}` counts mebibytes, and {mib} are too many");
        }
        self.check_protocol_limits()
    }

    pub(super) fn check_protocol_limits(&self) -> anyhow::Result<()> {
        for (name, value, allowed) in [
            ("kv_request_bytes_max", self.kv_request_bytes_max, REQUEST_BYTES),
            ("kv_txn_ops_max", self.kv_txn_ops_max, 1..=RequestLimits::OPS_IN_ALL_MAX),
            ("zookeeper_request_bytes_max", self.zookeeper_request_bytes_max, REQUEST_BYTES),
        ] {
            let (least, most) = (allowed.start(), allowed.end());
            ensure!(allowed.contains(&value), "`{name}` must be from {least} to {most}");
        }
        let timeouts = [self.zookeeper_session_timeout_min, self.zookeeper_session_timeout_max];
        ensure!(
            timeouts.is_sorted() && timeouts.iter().all(|it| SESSION_TIMEOUTS.contains(it)),
            "`zookeeper_session_timeout_min` and `_max` must be in that order, from 4s to 24h"
        );
        Ok(())
    }
}
