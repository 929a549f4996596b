//! A loglet on an outside engine: an etcd cluster orders and keeps the records, and no node does.
//!
//! Its kind is etcd's address, as `etcd://host:port,host:port`. Each segment has a folder of keys:
//!
//! ```text
//! open         there until the segment is sealed
//! tail         how many records it has; if this is missing, so is the segment
//! batch/END    a run of records, named for the offset after its last
//! writer/ID    where one handle's last batch ended, which settles an append that got no answer
//! knock        left by a writer that lost the race for the tail, so that the winner gives way
//! claim        left by a writer that has gone on losing; the others wait for it, for a while
//! ```
//!
//! Every step is one etcd transaction, so there is no protocol here: [`segment`] has the steps,
//! [`handle`] takes them, and [`client`] speaks the part of etcd's API that is in [`messages`].

mod client;
mod handle;
mod messages;
mod metered;
mod segment;
pub mod testing;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_log::{Chain, Change, Loglet, LogletConfig, Unavailable};
use stratum_net::Peers;
use stratum_types::LogId;

use self::client::Client;
use self::segment::Segment;

/// What the kind of such a loglet begins with.
pub const SCHEME: &str = "etcd://";

const ERASE_TRIES: u32 = 10;
const ERASE_PAUSE: Duration = Duration::from_secs(10);

/// A node's connections to etcd clusters, by their addresses.
pub(crate) struct Engines {
    peers: Peers,
    clients: Mutex<BTreeMap<String, Arc<Client>>>,
}

impl Engines {
    pub fn new(peers: Peers) -> Self {
        Self { peers, clients: Mutex::default() }
    }

    /// Makes an empty segment, which proves that etcd answers and takes writes. Its folder is new,
    /// so it means nothing until a chain names it.
    pub async fn plan(
        &self,
        log: LogId,
        kind: &str,
        current: &LogletConfig,
        change: &Change,
    ) -> Result<LogletConfig, Unavailable> {
        if change.servers.is_some() || change.sequencer.is_some() {
            let why = format!("a log on {kind} has no servers or sequencer of ours to choose");
            return Err(Unavailable(why));
        }
        let (cluster, name) = (&self.peers.identity().cluster, self.peers.host().random());
        let details = format!("/stratum/{cluster}/{log}/{name:016x}/").into();
        let config =
            LogletConfig { kind: kind.into(), servers: Vec::new(), sequencer: None, details };
        let segment = self.segment(&config);
        segment.head().await?;
        if current.kind != kind {
            segment.check_engine().await?;
        }
        segment.create().await.map(|()| config)
    }

    pub fn open(&self, config: &LogletConfig) -> Arc<dyn Loglet> {
        handle::open(&self.peers, self.segment(config))
    }

    /// Deletes the segments that a chain has let go of. Every node of the log tries, for a while.
    pub fn erase_dropped(&self, earlier: &Chain, chain: &Chain) {
        let on_etcd = earlier.segments().iter().filter(|it| it.config.kind.starts_with(SCHEME));
        let ended = on_etcd.filter(|it| it.number < chain.live().number);
        for dropped in ended.filter(|it| chain.segment(it.number).is_none()) {
            let (segment, host) = (self.segment(&dropped.config), self.peers.host().clone());
            let erasing = async move {
                for _ in 0..ERASE_TRIES {
                    match segment.erase().await {
                        Ok(()) => break,
                        Err(_) => host.sleep(ERASE_PAUSE).await,
                    }
                }
            };
            self.peers.host().spawn(erasing).detach();
        }
    }

    fn segment(&self, config: &LogletConfig) -> Segment {
        let connect = || {
            let members = config.kind[SCHEME.len()..].split(',').map(String::from).collect();
            Arc::new(Client::new(self.peers.host().clone(), members))
        };
        let client = self.clients.lock().entry(config.kind.clone()).or_insert_with(connect).clone();
        Segment::new(client, config.details.clone())
    }
}
