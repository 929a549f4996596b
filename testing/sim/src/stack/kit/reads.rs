//! Reads. Each of the caller's queries travels inside one of the kit's, which also says what state
//! it was answered from.

use std::fmt::Debug;
use std::marker::PhantomData;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use stratum_host::sim::Sim;
use stratum_serving::{Query, Served};
use stratum_stack::{Database, DatasetId, Failure, FailureKind, Fault, Place, Position, Tag, View};
use stratum_types::{NodeId, wire};

use super::clients::{ACCEPTED, Clients};
use super::placement::{place_of_key, show_place};
use super::recorder::Recorder;
use crate::stack::history::CallId;

/// One kind of read, with its type erased.
#[async_trait]
pub trait Reader<D: Database>: Send + Sync {
    /// Has a node answer it.
    fn register(&self, served: Served<D>) -> Served<D>;

    /// Makes one up, reads through this node, and checks the result.
    async fn read(&self, clients: &Clients<D>, node: NodeId) -> Result<(), Failure>;

    /// The marks that some seed must reach, each with what it means.
    fn rare_paths(&self) -> Vec<(&'static str, &'static str)> {
        Vec::new()
    }
}

/// The state that a read was answered from.
#[derive(Serialize, Deserialize)]
pub struct State {
    position: Position,
    digest: u64,
    /// The hashes that it owned, of the dataset that was read.
    owned: (u64, u64),
}

impl State {
    pub fn of<D: Database>(view: &View, place: Option<Place>) -> Self {
        let owned =
            place.map_or((0, u64::MAX), |it| view.ownership().hashes(it.dataset).into_inner());
        let digest = Recorder::digest_of(Tag::of(D::NAME), view);
        Self { position: view.position(), digest, owned }
    }
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Probe<Q: Query>(pub Q);

#[derive(Serialize, Deserialize)]
pub struct Probed {
    state: State,
    /// The query has another answer without the partitions that it does not name.
    reads_others: bool,
}

impl<Q: Query> Query for Probe<Q> {
    type Database = Q::Database;
    const NAME: &'static str = Q::NAME;
    type Answer = (Probed, Q::Answer);

    fn place(&self) -> Option<Place> {
        self.0.place()
    }

    fn is_large(&self) -> bool {
        self.0.is_large()
    }

    fn read(&self, view: &View) -> Result<Self::Answer, Fault> {
        let (place, answer) = (self.place(), self.0.read(view)?);
        let reads_others = Q::Database::SHARDING.is_sharded() && {
            let alone = self.0.read(&keeping_only::<Q::Database>(view, place));
            alone.map(|it| wire::encode(&it)) != Ok(wire::encode(&answer))
        };
        Ok((Probed { state: State::of::<Q::Database>(view, place), reads_others }, answer))
    }
}

/// As if splits had taken every other partition away.
pub fn keeping_only<D: Database>(view: &View, place: Option<Place>) -> View {
    view.keeping(move |key| place_of_key::<D>(key).is_none_or(|it| Some(it) == place))
}

/// A query that reads nothing, so that every database has reads.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Glance<D>(Option<(DatasetId, u64)>, PhantomData<D>);

impl<D> Glance<D> {
    pub fn at(place: Option<Place>) -> Self {
        Self(place.map(|it| (it.dataset, it.hash)), PhantomData)
    }
}

impl<D> Clone for Glance<D> {
    fn clone(&self) -> Self {
        Self(self.0, PhantomData)
    }
}

impl<D: Database> Query for Glance<D> {
    type Database = D;
    const NAME: &'static str = "kit.glance";
    type Answer = ();

    fn place(&self) -> Option<Place> {
        self.0.map(|(dataset, hash)| Place { dataset, hash })
    }

    fn read(&self, _: &View) -> Result<(), Fault> {
        Ok(())
    }
}

pub struct Queries<Q>(pub fn(&Sim) -> Q);

#[async_trait]
impl<Q: Query + Debug> Reader<Q::Database> for Queries<Q> {
    fn register(&self, served: Served<Q::Database>) -> Served<Q::Database> {
        served.answering::<Probe<Q>>()
    }

    async fn read(&self, clients: &Clients<Q::Database>, node: NodeId) -> Result<(), Failure> {
        let (query, id) = ((self.0)(&clients.stage.sim), clients.record.journal.begin());
        let place = query.place();
        let shard = clients.shard_of(place, &format!("`place` of {query:?}"));
        let (probed, _) = clients.stage.read((node, shard), Probe(query.clone())).await?;
        let named = place.map_or("no place".into(), show_place);
        assert!(
            !probed.reads_others,
            "Placement: `place` gives {named} for the query {query:?}, but it reads another \
             partition. It has another answer once a split has taken that away"
        );
        clients.saw(id, node, place, &probed.state);
        Ok(())
    }
}

impl<D: Database> Clients<D> {
    pub async fn glance(&self, node: NodeId, place: Option<Place>) -> Result<(), Failure> {
        let (id, shard) = (self.record.journal.begin(), self.shard_of(place, "the kit"));
        let (probed, ()) = self.stage.read((node, shard), Probe(Glance::<D>::at(place))).await?;
        self.saw(id, node, place, &probed.state);
        Ok(())
    }

    /// The same, at this node's own replica.
    pub async fn glance_here(&self, node: NodeId, place: Option<Place>) -> Result<(), Failure> {
        let (id, shard) = (self.record.journal.begin(), self.shard_of(place, "the kit"));
        let glance = Probe(Glance::<D>::at(place));
        let (probed, ()) = self.stage.read_replica((node, shard), glance).await?;
        self.saw(id, node, place, &probed.state);
        Ok(())
    }

    /// Passing over a call that can never succeed would leave it untested, and the test green. A few
    /// commands come first, since a wrong `hash_in_key` is better explained by those.
    pub fn expect_possible(&self, failure: &Failure) {
        let is_final = matches!(failure.kind, FailureKind::Invalid | FailureKind::NoSuchDataset);
        assert!(
            !is_final || self.stage.sim.marked(ACCEPTED) < 4,
            "a call failed for good: {failure}"
        );
    }

    /// Read `id`, of this place, was answered from this state.
    pub fn saw(&self, id: CallId, node: NodeId, place: Option<Place>, state: &State) {
        let (journal, (first, last)) = (&self.record.journal, state.owned);
        let is_owned = place.is_none_or(|it| (first..=last).contains(&it.hash));
        assert!(is_owned, "Linearizable: read {id} was answered from rows that were given away");
        let shard = journal.child_at(first).unwrap_or_else(|| self.first_shard_of(place));
        journal.reached(node, shard, state.position, state.digest);
        journal.saw(id, shard, state.position);
    }
}
