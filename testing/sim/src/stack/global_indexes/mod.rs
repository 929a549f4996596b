//! Writes, transactions and look-ups through a table's frontend, while its global indexes are built and dropped.
//!
//! `email` has a unique index throughout. The others come and go. Each client has rows that only it writes, so it
//! knows what a look-up must find, and all of them contend for the shared rows, and for the values.

mod comparison;
mod people;

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use stratum_host::Task;
use stratum_layers::sessions::WriteId;
use stratum_serving::Served;
use stratum_stack::{Failure, FailureKind};
use stratum_table::Table;
use stratum_table::frontend::{Tables, call_alone, open_without_port};
use stratum_table_api::pb::call::Request;
use stratum_table_api::pb::reply::Response;
use stratum_table_api::pb::{self, Code};
use stratum_types::{LogId, NodeId};

use self::comparison::EntryCount;
use self::people::{EMAIL, EMAILS, Edit, NAME, Person, TEAM, TEAMS, Values};
use super::calling::{Ending, PATIENCE_MAX, Session};
use super::history::CallId;
use super::serving::Serving;
use super::workload::{Stage, Workload};
use crate::ms;

const CLIENTS: usize = 4;
const SHARED_ROWS: u64 = 3;
/// The indexes that come and go, each with whether it is unique. The second can meet no duplicate.
const PASSING: [(&[&str], bool); 2] = [(&[TEAM], false), (&[EMAIL, TEAM], true)];

pub struct GlobalIndexes {
    stage: Stage,
    /// Whether each write took effect, if that is known. A row names the last that changed it.
    verdicts: Mutex<Vec<Option<bool>>>,
}

impl GlobalIndexes {
    pub fn new(stage: &Stage) -> Arc<Self> {
        Arc::new(Self { stage: stage.clone(), verdicts: Mutex::new(vec![Some(true)]) })
    }

    fn somewhere(&self) -> (NodeId, LogId) {
        (self.stage.any_node(), self.stage.shards[0])
    }

    /// Only a failure that is final is a response.
    async fn call(&self, request: Request) -> Result<Response, Failure> {
        let calling = async move |served| Ok(call_alone(served, b"secret", request).await);
        match self.stage.call(self.somewhere(), PATIENCE_MAX, calling).await? {
            Response::Failure(why) if why.code() == Code::OutcomeUnknown => {
                Err(FailureKind::OutcomeUnknown.because(why.message))
            }
            Response::Failure(why) if why.code() != Code::Invalid => {
                Err(FailureKind::Unavailable.because(why.message))
            }
            response => Ok(response),
        }
    }

    async fn administer<T: Send + 'static, F>(
        &self,
        work: impl FnOnce(Tables) -> F,
    ) -> Result<T, String>
    where
        F: Future<Output = Result<T, pb::Failure>> + Send + 'static,
    {
        let calling = |served: Served<Table>| {
            let working = work(Tables::new(served));
            async move { working.await.map_err(|why| FailureKind::Unavailable.because(why.message)) }
        };
        self.stage.call(self.somewhere(), PATIENCE_MAX, calling).await.map_err(|why| why.message)
    }

    async fn create(&self, (columns, is_unique): (&[&str], bool)) -> Result<bool, String> {
        let columns = people::names(columns);
        self.administer(async move |it| it.create_global_index(NAME, &columns, is_unique).await)
            .await
    }

    async fn send(
        &self,
        id: CallId,
        edits: &[(Person, Edit)],
        once: Option<WriteId>,
    ) -> Result<(), Failure> {
        let is_applied = match self.call(people::request(id, edits, once)).await? {
            Response::Write(written) => written.applied,
            Response::Transact(transacted) => transacted.applied,
            Response::Failure(why) if why.is_duplicate() => {
                self.stage.sim.host().mark("client.duplicate");
                false
            }
            other => panic!("Answered: write {id} got {other:?}"),
        };
        let first = self.verdicts.lock()[id].replace(is_applied);
        assert!(first.is_none_or(|it| it == is_applied), "FirstAnswer: write {id}, {edits:?}");
        Ok(())
    }

    /// Says whether it took effect, if that is known.
    async fn write(&self, session: &Session, edits: &[(Person, Edit)]) -> Option<bool> {
        let id = {
            let mut verdicts = self.verdicts.lock();
            verdicts.push(None);
            verdicts.len() - 1
        };
        let session = self.stage.sim.chance(0.9).then_some(session);
        session.inspect(|it| it.begin(id));
        if let Ending::Refused =
            self.stage.persist(session, id, |once| self.send(id, edits, once)).await
        {
            self.verdicts.lock()[id].get_or_insert(false);
        }
        self.verdicts.lock()[id]
    }

    /// All pages. It fails if there is no such index, or that is not ready.
    async fn look_up(&self, wanted: &Values) -> Result<Vec<Person>, String> {
        let (mut found, limit) = (Vec::new(), self.stage.sim.below(3) as u32);
        let mut page = Some(bytes::Bytes::new());
        while let Some(from) = page {
            let rows = match self.call(people::look_up(wanted, from, limit)).await {
                Ok(Response::LookUp(rows)) => rows,
                other => return Err(format!("{other:?}")),
            };
            for (person, values, _) in rows.rows.iter().map(people::read) {
                assert!(people::has_all(&values, wanted), "Matches: {person} for {wanted:?}");
                assert!(!found.contains(&person), "Once: {person} for {wanted:?}");
                found.push(person);
            }
            page = rows.next;
        }
        Ok(found)
    }

    /// Looks up some of `values`, for a row that stays as it is meanwhile.
    async fn check_look_up(&self, (person, has): (Person, &Values), values: &Values) {
        let columns = *self.stage.sim.pick(&[&[EMAIL], PASSING[0].0, PASSING[1].0]);
        let Some(wanted) = people::project(values, columns) else { return };
        let Ok(found) = self.look_up(&wanted).await else { return };
        let is_due = people::has_all(has, &wanted);
        assert_eq!(
            found.contains(&person),
            is_due,
            "Found: {person} has {has:?}, and {wanted:?} gave {found:?}"
        );
        self.stage.sim.host().mark(if columns == [EMAIL] {
            "client.looked_up"
        } else {
            "client.looked_up_in_built"
        });
    }

    fn random_edit(&self) -> Edit {
        let sim = &self.stage.sim;
        let (email, team) = ((EMAIL, sim.below(EMAILS) as i64), (TEAM, sim.below(TEAMS) as i64));
        match sim.below(8) {
            0 => Edit::Delete,
            1 => Edit::Update(Values::new()),
            2 => Edit::Update([team].into()),
            3 | 4 => Edit::Update([email].into()),
            5 => Edit::Put([team].into()),
            _ => Edit::Put([email, team].into()),
        }
    }

    async fn keep_writing(self: Arc<Self>, client: usize) {
        let (stage, sim) = (&self.stage, &self.stage.sim);
        let (session, gap_max) = (Session::open(sim), *sim.pick(&[ms(100), ms(400), ms(1000)]));
        let mut fresh = (1..).map(|number| Person(1000 * (client as u64 + 1) + number));
        let mut own = BTreeMap::<Person, Values>::new();
        while stage.is_under_load() {
            own.extend(fresh.by_ref().take(2 - own.len()).map(|it| (it, Values::new())));
            let mut two = Vec::from_iter(own.clone());
            sim.shuffle(&mut two);
            let shared = (Person(sim.below(SHARED_ROWS)), self.random_edit());
            let edits = match sim.below(6) {
                0 | 1 => vec![shared],
                2 => vec![shared, (two[0].0, self.random_edit())],
                3 => vec![
                    (two[0].0, Edit::Put(two[1].1.clone())),
                    (two[1].0, Edit::Put(two[0].1.clone())),
                ],
                _ => vec![(two[0].0, self.random_edit())],
            };
            let verdict = self.write(&session, &edits).await;
            for (person, edit) in edits {
                // It may yet change, so it is left to the last comparison.
                let Some((old, is_applied)) = own.remove(&person).zip(verdict) else { continue };
                let new = if is_applied { edit.made_to(&old) } else { old.clone() };
                for values in [&new, &old, &edit.made_to(&old)] {
                    self.check_look_up((person, &new), values).await;
                }
                own.insert(person, new);
            }
            let gap_max = if sim.elapsed() < 2 * super::FAULT_TIME { gap_max } else { ms(4000) };
            sim.sleep(sim.between(ms(0)..gap_max)).await;
        }
    }

    async fn keep_changing_indexes(self: Arc<Self>) {
        let sim = &self.stage.sim;
        while self.stage.is_under_load() {
            let index = *sim.pick(&PASSING);
            let columns = people::names(index.0);
            let _may_fail = match sim.chance(0.7) {
                true => self.create(index).await,
                false => {
                    self.administer(async move |it| it.drop_global_index(NAME, &columns).await)
                        .await
                }
            };
            sim.sleep(sim.between(ms(0)..ms(4000))).await;
        }
    }
}

#[async_trait]
impl Workload for GlobalIndexes {
    fn shard(&self) -> LogId {
        self.stage.shards[0]
    }

    fn answer(&self, serving: &Serving) {
        open_without_port(serving.of().answering_each::<EntryCount>());
    }

    async fn prepare(&self) {
        self.stage.create::<Table>(NAME).await;
        while self.create((&[EMAIL], true)).await.is_err() {
            self.stage.sim.sleep(ms(100)).await;
        }
    }

    fn start_clients(self: Arc<Self>) -> Vec<Task> {
        let host = self.stage.sim.host();
        let clients = (0..CLIENTS).map(|client| host.spawn(self.clone().keep_writing(client)));
        clients.chain([host.spawn(self.clone().keep_changing_indexes())]).collect()
    }

    async fn check_settled(&self) -> Result<(), String> {
        self.compare_with_rows().await
    }
}
