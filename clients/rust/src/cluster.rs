//! Which cluster a client is for.
//!
//! It is the one that gave the first routes. A restore makes a new one at the old addresses, but so does a removed
//! node's machine that is used again. So only the seeds are believed, and only if most of them agree.

use std::collections::BTreeMap;
use std::io;

use parking_lot::Mutex;
use stratum_table_api::{ClusterName, Dial};
use stratum_tls::Dialer;

/// So many seeds are enough, even if they are not most. A client asks only a few.
const QUORUM_MAX: usize = 3;

pub(crate) struct Cluster {
    name: ClusterName,
    /// The other cluster that each seed has said that it is of, or nothing.
    seeds: Mutex<BTreeMap<String, String>>,
}

/// Its connections' calls name the cluster.
#[derive(Clone)]
pub(crate) struct NamingDialer(Dialer, ClusterName);

impl Cluster {
    pub fn new(seeds: &[String]) -> Self {
        let seeds = seeds.iter().map(|address| (address.clone(), String::new())).collect();
        Self { name: ClusterName::default(), seeds: Mutex::new(seeds) }
    }

    pub fn dialer(&self, dialer: Dialer) -> NamingDialer {
        NamingDialer(dialer, self.name.clone())
    }

    /// For the ID that came with routes.
    pub fn learn(&self, id: &str) {
        let _alone = self.seeds.lock();
        if !id.is_empty() && !self.name.is_known() {
            self.name.set(id);
        }
    }

    /// For the message of any failure.
    pub fn note_failure(&self, address: &str, message: &str) {
        let Some(id) = ClusterName::in_refusal(message).filter(|it| !it.is_empty()) else { return };
        let mut seeds = self.seeds.lock();
        let Some(said) = seeds.get_mut(address).filter(|_| !self.name.is(id)) else { return };
        id.clone_into(said);
        if seeds.values().filter(|it| *it == id).count() >= QUORUM_MAX.min(seeds.len() / 2 + 1) {
            seeds.values_mut().for_each(String::clear);
            self.name.set(id);
        }
    }
}

impl Dial for NamingDialer {
    type Connection = <Dialer as Dial>::Connection;

    async fn dial(&self, address: &str) -> io::Result<Self::Connection> {
        self.0.dial(address).await
    }

    fn cluster(&self) -> ClusterName {
        self.1.clone()
    }
}
