//! Transactions that move money among accounts, beside plain calls, listings, expiry, changes of settings
//! and drops.

mod accounts;
mod checker;

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use stratum_host::Task;
use stratum_layers::sessions::WriteId;
use stratum_serving::{Served, Transacted};
use stratum_stack::{DatasetId, Failure};
use stratum_table::frontend::Tables;
use stratum_table::{Command, Rejection, Table};
use stratum_table_api::pb::ScanTableRequest;
use stratum_types::{LogId, NodeId};

use self::accounts::Balance;
use self::checker::{Account, Call, CallId, OPENING_BALANCE};
use super::calling::{Ending, PATIENCE_MAX, Session};
use super::serving::Serving;
use super::table::{NAME, Receipts};
use super::workload::{Stage, Workload};
use crate::ms;

const ACCOUNTS: usize = 6;
const CLIENTS: usize = 5;
/// Clients then slow down. Receipts are kept, and a snapshot may come at only 15 KB a second.
const BUSY_TIME: Duration = super::FAULT_TIME.saturating_mul(2);
/// A table that is made and dropped again and again.
const DOOMED: &str = "doomed";

/// The moments at which a coordinator is struck.
pub const STEPS: [&str; 2] = ["transaction.prepared", "transaction.decided"];

pub struct Transfers {
    stage: Stage,
    calls: Mutex<Vec<Call>>,
}

/// What one call sends. Every try must have the same.
#[derive(Clone)]
enum Part {
    Look(Account),
    Pay { account: Account, amount: i64, needs_permit: bool },
    Permit { account: Account, ttl_ms: u64 },
    Note(DatasetId),
}

impl Part {
    fn command(&self, id: CallId) -> Command {
        match *self {
            Self::Look(account) => accounts::look(account),
            Self::Pay { account, amount, needs_permit } => {
                accounts::pay(account, id, amount, needs_permit)
            }
            Self::Permit { account, ttl_ms } => accounts::permit(account, ttl_ms),
            Self::Note(table) => accounts::note(table, id),
        }
    }
}

impl Transfers {
    pub fn new(stage: &Stage) -> Arc<Self> {
        Arc::new(Self { stage: stage.clone(), calls: Mutex::default() })
    }

    fn somewhere(&self) -> (NodeId, LogId) {
        (self.stage.any_node(), self.stage.shards[0])
    }

    fn begin(&self, parts: &[Part]) -> CallId {
        let amounts = parts.iter().filter_map(|part| match *part {
            Part::Pay { account, amount, .. } => Some((account, amount)),
            _ => None,
        });
        let mut calls = self.calls.lock();
        calls.push(Call {
            began: self.stage.sim.elapsed(),
            amounts: amounts.collect(),
            ..Call::default()
        });
        calls.len() - 1
    }

    fn note_answer(
        &self,
        id: CallId,
        is_applied: bool,
        rows: impl IntoIterator<Item = bytes::Bytes>,
    ) {
        let (call, seen) =
            (&mut self.calls.lock()[id], rows.into_iter().filter_map(accounts::seen_in).collect());
        if call.answered.is_some() {
            assert_eq!(
                (call.is_applied, &call.seen),
                (Some(is_applied), &seen),
                "FirstAnswer: call {id}"
            );
            return self.stage.sim.host().mark("client.transaction_answered_again");
        }
        (call.answered, call.is_applied, call.seen) =
            (Some(self.stage.sim.elapsed()), Some(is_applied), seen);
        if call.seen.len() == ACCOUNTS {
            let sum: i64 = call.seen.values().map(|it| it.balance).sum();
            assert_eq!(
                sum,
                OPENING_BALANCE * ACCOUNTS as i64,
                "Sum: call {id} saw {:?}",
                call.seen
            );
        }
    }

    fn random_parts(&self) -> Vec<Part> {
        let (sim, mut all) = (&self.stage.sim, Vec::from_iter(0..ACCOUNTS));
        sim.shuffle(&mut all);
        let pay = |index: usize, amount| Part::Pay {
            account: all[index],
            amount,
            needs_permit: sim.chance(0.1),
        };
        let permit =
            |index: usize| Part::Permit { account: all[index], ttl_ms: 1 + sim.below(600) };
        let amount = sim.below(60) as i64;
        let mut parts = match sim.below(12) {
            0 => Vec::from_iter(all.iter().map(|&it| Part::Look(it))),
            1 | 2 => vec![pay(0, 0)],
            3 => vec![permit(0), permit(1)],
            4 => vec![pay(0, -2 * amount), pay(1, amount), pay(2, amount), Part::Look(all[3])],
            _ => vec![pay(0, -amount), pay(1, amount)],
        };
        let doomed = self.stage.newest::<Table>(DOOMED).filter(|_| sim.chance(0.2));
        parts.extend(doomed.map(|table| Part::Note(table.id)));
        sim.shuffle(&mut parts);
        parts
    }

    /// A lone part is a plain write.
    async fn send(&self, id: CallId, parts: &[Part], once: Option<WriteId>) -> Result<(), Failure> {
        let mut commands = Vec::from_iter(parts.iter().map(|part| part.command(id)));
        let sending = async move |served: Served<Table>| {
            let first = commands.remove(0);
            if !commands.is_empty() {
                let transacting =
                    commands.into_iter().fold(served.transact(first), |it, next| it.and(next));
                return once.into_iter().fold(transacting, |it, once| it.with(once)).await;
            }
            Ok(
                match once.into_iter().fold(served.propose(first), |it, once| it.with(once)).await?
                {
                    Ok(written) => Transacted::Applied(vec![written]),
                    Err(rejection) => Transacted::Rejected { part: 0, rejection },
                },
            )
        };
        match self.stage.call(self.somewhere(), PATIENCE_MAX, sending).await? {
            Transacted::Applied(all) => {
                self.note_answer(id, true, all.into_iter().flat_map(|it| it.found))
            }
            Transacted::Rejected { part, rejection: Rejection::Unmet { row, .. } } => {
                let Part::Pay { account, amount, .. } = parts[part] else {
                    panic!("Rejected: part {part}")
                };
                let is_covered =
                    |(of, seen): (_, checker::Seen)| of != account || seen.balance + amount >= 0;
                assert!(
                    !accounts::seen_in(row.clone()).is_some_and(is_covered),
                    "Rejected: call {id}"
                );
                self.stage.sim.host().mark("client.transaction_rejected");
                self.note_answer(id, false, [row]);
            }
            Transacted::Rejected { part, rejection } => {
                panic!("Rejected: part {part}: {rejection}")
            }
            Transacted::Reorder { .. } => panic!("it was not asked to reorder"),
        }
        Ok(())
    }

    async fn get(&self, account: Account) -> Result<bool, Failure> {
        let id = self.begin(&[]);
        let (row, has_permit) = self.stage.read(self.somewhere(), Balance(account)).await?;
        self.note_answer(id, true, [row]);
        Ok(has_permit)
    }

    /// Each account of a page is a read of its own.
    async fn list(&self) {
        let began = self.stage.sim.elapsed();
        let request = ScanTableRequest { table: NAME.into(), ..Default::default() };
        let listing = async move |served| Ok(Tables::new(served).scan_table(&request).await);
        let Ok(Ok(page)) = self.stage.call(self.somewhere(), PATIENCE_MAX, listing).await else {
            return;
        };
        let answered = Some(self.stage.sim.elapsed());
        let seen = page.rows.into_iter().filter_map(accounts::seen_in);
        self.calls.lock().extend(seen.map(|it| Call {
            began,
            answered,
            seen: [it].into(),
            ..Call::default()
        }));
    }

    pub async fn keep_transferring(self: Arc<Self>) {
        let (stage, sim) = (&self.stage, &self.stage.sim);
        let (session, gap_max) = (Session::open(sim), *sim.pick(&[ms(50), ms(400), ms(1000)]));
        while stage.is_under_load() {
            let parts = self.random_parts();
            let (id, session) = (self.begin(&parts), sim.chance(0.8).then_some(&*session));
            session.inspect(|it| it.begin(id + 1));
            if let Ending::Refused =
                stage.persist(session, id + 1, |once| self.send(id, &parts, once)).await
            {
                self.calls.lock()[id].is_applied.get_or_insert(false);
            }
            // At once, while the other parts are most likely unfinished.
            match (sim.below(20), sim.pick(&parts)) {
                (0, _) => self.list().await,
                (1..10, &Part::Pay { account, .. }) => drop(self.get(account).await),
                _ => {}
            }
            let gap_max = if sim.elapsed() < BUSY_TIME { gap_max } else { ms(4000) };
            sim.sleep(sim.between(ms(0)..gap_max)).await;
        }
    }

    async fn keep_changing_tables(self: Arc<Self>) {
        let sim = &self.stage.sim;
        while self.stage.is_under_load() {
            let (choice, retention_ms) = (sim.below(4), *sim.pick(&[0, 5000]));
            let changing = async move |served: Served<Table>| {
                let tables = Tables::new(served.clone());
                match choice {
                    0 => drop(tables.configure_feed(NAME, retention_ms).await),
                    1 => drop(served.drop_dataset(DOOMED, None).await),
                    _ => drop(served.create(DOOMED, 1).await),
                }
                Ok(())
            };
            let _may_fail = self.stage.call(self.somewhere(), PATIENCE_MAX, changing).await;
            sim.sleep(sim.between(ms(0)..ms(2000))).await;
        }
    }

    /// Each account's receipts, after a read-only transaction has checked the sum.
    pub async fn read_writers(&self) -> Result<Vec<Vec<CallId>>, Failure> {
        let (all, mut writers) = (Vec::from_iter((0..ACCOUNTS).map(Part::Look)), Vec::new());
        self.send(self.begin(&all), &all, None).await?;
        for account in 0..ACCOUNTS {
            writers
                .push(self.stage.read(self.somewhere(), Receipts(accounts::name(account))).await?);
        }
        Ok(writers)
    }

    /// For a restored cluster, which may lack any later call.
    pub fn check_restored(&self, writers: &[Vec<CallId>]) -> Result<(), String> {
        let forget_answer = |call: &Call| Call {
            is_applied: call.is_applied.filter(|is_applied| !is_applied),
            amounts: call.amounts.clone(),
            ..Call::default()
        };
        checker::check(&Vec::from_iter(self.calls.lock().iter().map(forget_answer)), writers)
    }

    fn check_nothing_is_held(&self) -> Result<(), String> {
        for shard in self.stage.known_shards() {
            for replica in self.stage.ids.iter().filter_map(|&node| self.stage.replica(node, shard))
            {
                let view = replica.database::<Table>().map(|it| it.read_stale());
                if view.is_some_and(|view| view.is_ok_and(|it| it.has_holds())) {
                    return Err(format!("{shard} on {} has an intent or a record", replica.node()));
                }
            }
        }
        Ok(())
    }
}

#[async_trait]
impl Workload for Transfers {
    fn shard(&self) -> LogId {
        self.stage.shards[0]
    }

    fn answer(&self, serving: &Serving) {
        Tables::new(serving.of::<Table>().answering::<Balance>().transacting());
    }

    async fn prepare(&self) {
        let served = self.stage.served::<Table>(self.stage.any_node()).expect("it is up");
        for account in 0..ACCOUNTS {
            let opened = served.within(PATIENCE_MAX).propose(accounts::open(account)).await;
            opened.expect("nothing is wrong yet").expect("a plain add");
        }
    }

    fn start_clients(self: Arc<Self>) -> Vec<Task> {
        let host = self.stage.sim.host();
        let clients = (0..CLIENTS).map(|_| host.spawn(self.clone().keep_transferring()));
        clients.chain([host.spawn(self.clone().keep_changing_tables())]).collect()
    }

    async fn check_settled(&self) -> Result<(), String> {
        for account in 0..ACCOUNTS {
            if self.get(account).await.map_err(|why| why.message)? {
                return Err(format!("RowsExpire: account {account} still has its permit"));
            }
        }
        self.check_nothing_is_held()
    }

    async fn finish(&self, _: NodeId) -> Result<(), String> {
        let writers = self.read_writers().await.map_err(|why| why.message)?;
        let verdict = checker::check(&self.calls.lock(), &writers);
        verdict.unwrap_or_else(|why| panic!("{why}"));
        Ok(())
    }
}
