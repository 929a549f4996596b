//! The Rust client's driver, which runs in the test's own process.

use std::panic::AssertUnwindSafe;
use std::sync::mpsc::Sender;

use futures::{FutureExt, TryStreamExt};
use stratum_client::{Client, Error, Mutation, Row, Scan, Table, Transaction, Value, Watch};
use tokio::runtime::{Builder, Runtime};

use super::driver::{Answer, Order};

pub struct Driver {
    client: Client,
    runtime: Runtime,
}

impl Driver {
    pub fn new<'a>(nodes: impl Iterator<Item = &'a str>) -> Self {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        Self { client: runtime.block_on(async { Client::new(nodes).unwrap() }), runtime }
    }

    pub fn serve(&self, order: Order, answers: Sender<Answer>) {
        let table = self.client.table("t").within(order.timeout);
        let table = if order.token > 0 { table.fenced("lock", order.token) } else { table };
        let client = self.client.clone();
        self.runtime.spawn(async move {
            let say = |outcome: &str, text| answers.send(Answer { outcome: outcome.into(), text });
            let serving = serve(client, table, order, |value| drop(say("ok", value)));
            let _ = match AssertUnwindSafe(serving).catch_unwind().await {
                Ok(Ok(())) => Ok(()),
                Ok(Err(Some(Error::ConditionFailed(it)))) => {
                    say("ConditionFailed", it.mutation.to_string())
                }
                Ok(Err(Some(error))) => {
                    say(format!("{error:?}").split('(').next().unwrap(), error.to_string())
                }
                Ok(Err(None)) | Err(_) => say("Failed", String::new()),
            };
        });
    }
}

/// There is no error if a transaction's body has failed by itself.
async fn serve(
    client: Client,
    table: Table,
    order: Order,
    say: impl Fn(String),
) -> Result<(), Option<Error>> {
    let text = |key: &[u8]| String::from_utf8_lossy(key).into_owned();
    let key = (&order.partition, &order.sort);
    match order.verb {
        "add" => say(table.add(key, "n", 1).await?.to_string()),
        "get" => say(table.get(key).await?.as_ref().map_or(0, sum).to_string()),
        "scan" => {
            let rows = table.scan(Scan::of(&order.partition).page_rows(2));
            say(rows.map_ok(|row| text(&row.key.sort)).try_collect::<Vec<_>>().await?.join(","));
        }
        "watch" => {
            let mut watcher = table.watch(Watch::table());
            loop {
                let rows = watcher.next().await?.changes.into_iter().map(|change| change.row);
                let words = rows.map(|row| format!("{}={}", text(&row.key.partition), sum(&row)));
                say(Vec::from_iter(words).join(","));
            }
        }
        "create" => {
            say(client.create_table(&order.partition, None).await.map(|_| String::new())?)
        }
        "transact" => say(joined(transact(&client, order).await?)),
        "transaction" => say(joined(transaction(&client, order).await?)),
        verb => panic!("the Rust client cannot {verb}"),
    }
    Ok(())
}

/// Each step's table, name and partition.
fn steps(client: &Client, order: &Order) -> Vec<(Table, String, String)> {
    let mut table = client.table("t");
    let step = |step: &str| {
        let (name, argument) = step.split_once(':').unwrap_or((step, ""));
        table = match (name, argument) {
            ("fence", "0") => client.table("t"),
            ("fence", token) => table.fenced("lock", token.parse().unwrap()),
            ("other", _) => Client::new(["127.0.0.1:1"]).unwrap().table("t"),
            _ => table.clone(),
        };
        (table.clone(), name.into(), argument.into())
    };
    order.partition.split(',').map(step).collect()
}

fn mutation(name: &str, sort: &str) -> Option<Mutation> {
    match name {
        "add" => Some(Mutation::add(sort, "n", 1)),
        "put" => Some(Mutation::put(sort, [("n", 1)])),
        "absent" => Some(Mutation::check(sort, 0)),
        _ => None,
    }
}

async fn transact(client: &Client, order: Order) -> Result<Vec<Option<Row>>, Error> {
    let mut whole = Transaction::new();
    for (table, name, partition) in steps(client, &order) {
        whole = match &*name {
            "get" => whole.get(&table, (partition, &order.sort)),
            "once" => whole.once("own", 7),
            _ => whole.write(&table, partition, mutation(&name, &order.sort)),
        };
    }
    let committed = client.transact(whole).await?;
    Ok(committed.found.into_iter().chain(committed.added.into_iter().map(Some)).collect())
}

async fn transaction(client: &Client, order: Order) -> Result<Vec<Option<Row>>, Option<Error>> {
    let steps = steps(client, &order);
    let body = async move |draft: &mut stratum_client::Draft| {
        let mut found = Vec::new();
        for (table, name, partition) in steps.clone() {
            match &*name {
                "get" => found.push(draft.get(&table, (partition, order.sort.clone())).await?),
                "fail" => return Err(None),
                "crash" => panic!("as the script says"),
                _ => draft.write(&table, partition, mutation(&name, &order.sort)),
            }
        }
        Ok(found)
    };
    client.transaction(body).await
}

fn joined(rows: Vec<Option<Row>>) -> String {
    Vec::from_iter(rows.iter().map(|row| row.as_ref().map_or(0, sum).to_string())).join(",")
}

fn sum(row: &Row) -> i64 {
    let Value::Integer(sum) = row.columns["n"] else { panic!("{row:?} has no sum") };
    sum
}
