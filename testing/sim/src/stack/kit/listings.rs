//! Listings of a whole dataset, each page through another node. The caller's listing travels inside
//! one of the kit's, which gives an item for every key, and says what state that came from.

use std::collections::BTreeSet;
use std::fmt::Debug;

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_host::sim::Sim;
use stratum_serving::{KeyRange, Listing, Served};
use stratum_stack::{Abort, Database, DatasetId, Failure, Fault, Read, View};
use stratum_types::{NodeId, wire};

use super::DATASETS;
use super::clients::Clients;
use super::placement::{place_of_key, show};
use super::reads::{Reader, State, keeping_only};
use crate::stack::calling::PATIENCE_MAX;

const LISTED_PAGES: &str = "kit.listed_pages";

pub struct Listings<L>(pub fn(&Sim) -> L);

#[derive(Clone, Serialize, Deserialize)]
#[serde(bound = "")]
struct Probe<L: Listing>(L);

#[derive(Serialize, Deserialize)]
struct Found {
    key: Bytes,
    /// That of the listing's prefix in the key.
    prefix_bytes: usize,
    state: State,
    /// The key has another item without the other partitions.
    reads_others: bool,
}

impl<L: Listing> Listing for Probe<L> {
    type Database = L::Database;
    const NAME: &'static str = L::NAME;
    const IS_IN_HASH_ORDER: bool = L::IS_IN_HASH_ORDER;
    type Item = (Found, Option<L::Item>);

    fn keys(&self, view: &View, dataset: DatasetId) -> Result<KeyRange, Abort<Failure>> {
        self.0.keys(view, dataset)
    }

    fn item(&self, view: &View, key: &[u8], value: Bytes) -> Result<Option<Self::Item>, Fault> {
        let place = place_of_key::<L::Database>(key);
        let item = self.0.item(view, key, value.clone())?;
        let alone = self.0.item(&keeping_only::<L::Database>(view, place), key, value);
        let keys = place.and_then(|place| self.keys(view, place.dataset).ok());
        let found = Found {
            key: Bytes::copy_from_slice(key),
            prefix_bytes: keys.map_or(0, |keys| keys.prefix.len()),
            state: State::of::<L::Database>(view, place),
            reads_others: alone.map(|it| wire::encode(&it)) != Ok(wire::encode(&item)),
        };
        Ok(Some((found, item)))
    }
}

#[async_trait]
impl<L: Listing + Debug> Reader<L::Database> for Listings<L> {
    fn register(&self, served: Served<L::Database>) -> Served<L::Database> {
        served.listing::<Probe<L>>()
    }

    async fn read(&self, clients: &Clients<L::Database>, mut node: NodeId) -> Result<(), Failure> {
        let (stage, record) = (&clients.stage, &*clients.record);
        // It takes several calls, so it is made less often than a query.
        if stage.is_under_load() && stage.sim.chance(0.8) {
            return Ok(());
        }
        let (listing, (dataset, name)) =
            ((self.0)(&stage.sim), *stage.sim.pick(&[DATASETS[0], DATASETS[0], DATASETS[1]]));
        let (began, wanted_before) = (record.journal.begin(), clients.wanted(&listing, dataset));
        let (mut listed, mut last, mut next) = (BTreeSet::new(), None, Some(Bytes::new()));
        while let Some(cursor) = next {
            let (id, probe, limit) =
                (record.journal.begin(), Probe(listing.clone()), *stage.sim.pick(&[1, 3, 20]));
            let reading = async move |served: Served<L::Database>| {
                served.read_all(name, probe, &cursor, limit).await
            };
            let page = stage.call((node, stage.shards[0]), PATIENCE_MAX, reading).await?;
            for (Found { key, prefix_bytes, state, reads_others }, _) in page.items {
                let shown = show(&key);
                assert!(
                    !reads_others,
                    "Placement: `item` of {listing:?} reads another partition than that of {shown}"
                );
                clients.saw(id, node, place_of_key::<L::Database>(&key), &state);
                let position = Some(key.slice(prefix_bytes..));
                assert!(last < position, "ListedOnce: {shown} came twice, or out of order");
                (last, _) = (position, listed.insert(key));
            }
            next = page.next;
            if next.is_some() && stage.is_under_load() {
                stage.sim.host().mark(LISTED_PAGES);
                node = stage.any_node();
            }
        }
        for key in clients.wanted(&listing, dataset).intersection(&wanted_before) {
            let was_there = record
                .rows
                .has_been_there(key, |it| record.journal.had_shown(began, it.shard, it.turn));
            let shown = show(key);
            assert!(!was_there || listed.contains(key), "ListedOnce: {listing:?} left out {shown}");
        }
        Ok(())
    }

    fn rare_paths(&self) -> Vec<(&'static str, &'static str)> {
        vec![(LISTED_PAGES, "had a listing of several pages; write more keys that it lists")]
    }
}

impl<D: Database> Clients<D> {
    /// The keys in a listing's range, as some replica of each shard has them now.
    fn wanted(&self, listing: &impl Listing, dataset: DatasetId) -> BTreeSet<Bytes> {
        let mut wanted = BTreeSet::new();
        for range in &self.layout().ranges {
            let view_at =
                |&node| self.stage.replica(node, range.shard)?.database::<D>()?.read_stale().ok();
            let Some(view) = self.stage.ids.iter().find_map(view_at) else { continue };
            let Ok(KeyRange { prefix, from, until }) = listing.keys(&view, dataset) else {
                continue;
            };
            for (key, _) in view.with_prefix(&prefix).map(Result::unwrap) {
                let position = &key[prefix.len()..];
                let is_in_range =
                    from[..] <= *position && until.as_ref().is_none_or(|it| *position < it[..]);
                if is_in_range && place_of_key::<D>(&key).is_some_and(|it| it.dataset == dataset) {
                    wanted.insert(key);
                }
            }
        }
        wanted
    }
}
