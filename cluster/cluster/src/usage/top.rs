//! The busiest keys, tables and clients of the last few seconds.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_serving::{Collection, Sample};

use super::TICK;
use super::gather::{Gathered, Merge, NodeQuery};
use super::tally::{self, Tally};
use crate::Node;

pub const TOP_WINDOW: Duration = Duration::from_secs(5);
/// So many of one key's clients are named, and so many of its rows.
const SHARES_MAX: usize = 4;

/// Its counts are those of one [`TOP_WINDOW`].
#[derive(Default, Serialize, Deserialize)]
pub struct Top {
    pub all: Tally,
    pub keys: BTreeMap<(Collection, Vec<u8>), HotKey>,
    pub collections: BTreeMap<Collection, Tally>,
    pub clients: BTreeMap<String, Tally>,
    /// Of one copy of each collection.
    pub disk_bytes: BTreeMap<Collection, u64>,
}

impl Top {
    /// Each node names so many of each kind, and so does a sum of their answers.
    pub const NAMES_MAX: usize = 100;
}

#[derive(Default, Serialize, Deserialize)]
pub struct HotKey {
    pub tally: Tally,
    /// The calls of its busiest clients, and those to its busiest rows.
    pub clients: BTreeMap<String, u64>,
    pub rows: BTreeMap<Vec<u8>, u64>,
}

/// The samples of each of the last seconds.
#[derive(Clone, Default)]
pub(super) struct Window(VecDeque<Arc<Vec<Sample>>>);

impl Window {
    pub fn push(&mut self, samples: Vec<Sample>) {
        self.0.push_front(Arc::new(samples));
        self.0.truncate(TOP_WINDOW.div_duration_f64(TICK) as usize);
    }

    fn top(&self) -> Top {
        let samples = || self.0.iter().flat_map(|second| second.iter());
        let mut by_key = BTreeMap::<_, Vec<&Sample>>::new();
        for sample in samples().filter(|it| !it.key.is_empty()) {
            by_key.entry((&sample.key, &sample.collection)).or_default().push(sample);
        }
        keep_largest(&mut by_key, Top::NAMES_MAX, |all| {
            all.iter().map(|it| tally::load_of(it)).sum()
        });
        let keys = by_key.into_iter().map(|((key, collection), samples)| {
            ((collection.clone(), key.clone()), HotKey::of(&samples))
        });
        Top {
            all: tally::by(samples(), |_| ()).remove(&()).unwrap_or_default(),
            keys: keys.collect(),
            collections: busiest(tally::by(samples(), |it| &it.collection)),
            clients: busiest(tally::by(samples(), |it| &it.client)),
            disk_bytes: BTreeMap::new(),
        }
    }
}

impl HotKey {
    fn of(samples: &[&Sample]) -> Self {
        let mut hot = Self::default();
        for sample in samples {
            hot.tally.add(sample);
            *hot.clients.entry(sample.client.clone()).or_default() += u64::from(sample.weight);
            *hot.rows.entry(sample.row.clone()).or_default() += u64::from(sample.weight);
        }
        hot.trim();
        hot
    }

    fn trim(&mut self) {
        keep_largest(&mut self.clients, SHARES_MAX, |&calls| calls);
        keep_largest(&mut self.rows, SHARES_MAX, |&calls| calls);
    }
}

impl Merge for HotKey {
    fn absorb(&mut self, other: &Self) {
        self.tally.absorb(&other.tally);
        self.clients.absorb(&other.clients);
        self.rows.absorb(&other.rows);
        self.trim();
    }
}

impl Merge for Top {
    fn absorb(&mut self, other: &Self) {
        self.all.absorb(&other.all);
        self.keys.absorb(&other.keys);
        self.collections.absorb(&other.collections);
        self.clients.absorb(&other.clients);
        self.disk_bytes.absorb(&other.disk_bytes);
        keep_largest(&mut self.keys, Top::NAMES_MAX, |it| it.tally.load());
        keep_largest(&mut self.collections, Top::NAMES_MAX, Tally::load);
        keep_largest(&mut self.clients, Top::NAMES_MAX, Tally::load);
    }
}

fn busiest<Name: Ord + Clone>(mut all: BTreeMap<&Name, Tally>) -> BTreeMap<Name, Tally> {
    keep_largest(&mut all, Top::NAMES_MAX, Tally::load);
    all.into_iter().map(|(name, tally)| (name.clone(), tally)).collect()
}

/// Gives back the rest.
pub(super) fn keep_largest<K: Ord, V>(
    all: &mut BTreeMap<K, V>,
    count: usize,
    size: impl Fn(&V) -> u64,
) -> Vec<(K, V)> {
    if all.len() <= count {
        return Vec::new();
    }
    let mut sorted = Vec::from_iter(std::mem::take(all));
    sorted.sort_by_cached_key(|(_, value)| Reverse(size(value)));
    all.extend(sorted.drain(..count));
    sorted
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct AskTop;

impl NodeQuery for AskTop {
    const NAME: &'static str = "usage.top";
    type Answer = Top;

    async fn answer(&self, node: &Node) -> Top {
        let window = node.usage().window.lock().clone();
        let (mut top, sizes) =
            futures::join!(node.host().isolate(move || window.top()), node.sizes());
        for size in sizes.iter().filter(|it| it.is_at_leader) {
            *top.disk_bytes.entry(size.collection.clone()).or_default() += size.bytes;
        }
        top
    }
}

impl Node {
    /// Of the whole cluster.
    pub async fn top(&self) -> Gathered<Top> {
        self.gather(&AskTop).await
    }
}
