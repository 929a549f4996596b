//! Lets all who list a node share one scan of its children, and one encoded list of their names.
//!
//! A listing is kept under the zxid at which the node's children last changed. So it never goes out
//! of date, and writes need not know of it. Each reader loads the node from its own view first, and
//! its rights are checked there.

use std::time::Duration;

use foldhash::fast::RandomState;
use quick_cache::sync::{Cache, DefaultLifecycle, PlaceholderGuard};
use quick_cache::{OptionsBuilder, Weighter};
use stratum_host::Host;
use stratum_stack::{Fault, Read, View, Work};

use crate::model::Zxid;
use crate::protocol::reply::Names;
use crate::tree::{Node, children};

/// One listing may take half of it.
const KEPT_BYTES_MAX: u64 = 32 << 20;
/// What a listing takes besides its path and its names.
const LISTING_BYTES: usize = 192;
/// Fewer children are looked up as quickly as their listing is kept.
const KEPT_CHILDREN_MIN: u32 = 4;
/// A scan of so many children leaves the connection's thread before it has begun.
const LONG_SCAN_CHILDREN_MIN: u32 = 512;
/// More than a read may do on that thread.
const LONG_SCAN_WORK: Work = 1 << 20;
/// A scan takes its turn among its own client's reads. Others wait only this long for it.
const OTHERS_SCAN_WAIT_MAX: Duration = Duration::from_millis(100);

/// One set of children that a node has had.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Version {
    path: Box<str>,
    children_changed: Zxid,
}

impl Version {
    fn of(path: &str, node: &Node) -> Self {
        Self { path: path.into(), children_changed: node.children_changed }
    }
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<Version, Names> for ByBytes {
    fn weight(&self, version: &Version, names: &Names) -> u64 {
        (LISTING_BYTES + version.path.len() + names.bytes()) as u64
    }
}

/// An import or a snapshot may give a zxid another meaning, so these must not be used across one.
pub(super) struct Listings(Cache<Version, Names, ByBytes, RandomState>);

/// A reader's promise to scan a node's children. Dropping it passes the work to one who waits.
pub(super) struct Scan<'a>(
    PlaceholderGuard<'a, Version, Names, ByBytes, RandomState, DefaultLifecycle<Version, Names>>,
);

impl Scan<'_> {
    pub fn share(self, names: &Names) {
        let _another_was_quicker = self.0.insert(names.clone());
    }
}

impl Default for Listings {
    fn default() -> Self {
        // A listing is asked for most while it is new, so new ones get half of the room.
        let mut options = OptionsBuilder::new();
        options.shards(1).weight_capacity(KEPT_BYTES_MAX).hot_allocation(0.5).ghost_allocation(0.0);
        let options = options.build().expect("the options are constants");
        Self(Cache::with_options(options, ByBytes, Default::default(), Default::default()))
    }
}

impl Listings {
    /// The names of the children of `node`, which `view` has at `path`.
    pub fn list(&self, view: &View, path: &str, node: &Node) -> Result<Names, Fault> {
        let count = node.child_count();
        let scan = || Names::gather(count, |push| children::visit_names(view, path, node, push));
        if count < KEPT_CHILDREN_MIN {
            return scan();
        }
        let version = Version::of(path, node);
        if let Some(names) = self.0.get(&version) {
            return Ok(names);
        }
        if count >= LONG_SCAN_CHILDREN_MIN {
            view.spend(LONG_SCAN_WORK)?;
        }
        scan().inspect(|names| self.0.insert(version, names.clone()))
    }

    /// Waits for whoever is scanning these children. If nobody is or has, the caller is to.
    pub async fn await_or_begin_scan(
        &self,
        host: &Host,
        path: &str,
        node: Node,
    ) -> Option<Scan<'_>> {
        let version = Version::of(path, &node);
        drop(node);
        let waiting = self.0.get_value_or_guard_async(&version);
        let scan = host.timeout(OTHERS_SCAN_WAIT_MAX, waiting).await.ok()?.err()?;
        host.mark("namespace.scanned_many_children");
        Some(Scan(scan))
    }
}
