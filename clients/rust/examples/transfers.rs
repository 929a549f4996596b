//! Moves money between two accounts at a time, at a fixed rate, and then checks the sum.
//!
//! ```text
//! transfers HOST:PORT,... TRANSFERS_A_SECOND SECONDS ZIPF [GETS_A_SECOND]
//! ```
//! With a `ZIPF` of 0 there is no skew. Times count from when each call was due.

use std::error::Error;
use std::time::Duration;

use futures::TryStreamExt;
use rand_distr::{Distribution, Zipf};
use stratum_client::{Client, Mutation, Row, Table, Transaction, Value};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

const TABLE: &str = "transfers";
const ACCOUNTS: f64 = 10e6;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let number = |index: usize| arguments.get(index).map_or(Ok(0.0), |it| it.parse::<f64>());
    let client = Client::new(arguments.first().ok_or("name some nodes")?.split(','))?;
    client.drop_table(TABLE).await?;
    client.create_table(TABLE, None).await?;
    let (table, seconds, zipf) =
        (client.table(TABLE), number(2)?, Zipf::new(ACCOUNTS, number(3)?)?);
    let account = move || zipf.sample(&mut rand::rng()).to_string();
    transfer(client.clone(), table.clone(), "a".into(), "b".into()).await?;

    let transfers = offer("transfers", number(1)?, seconds, || {
        let from = account();
        let to = std::iter::repeat_with(account).find(|to| *to != from).unwrap_or_default();
        transfer(client.clone(), table.clone(), from, to)
    });
    let gets = offer("gets", number(4)?, seconds, || {
        let (table, account) = (table.clone(), account());
        async move { table.get((account, "")).await.map(drop) }
    });
    futures::join!(transfers, gets);
    // A scan is not from one instant, and a transfer that got no answer may be under way.
    sleep(Duration::from_secs(4)).await;

    let balance = |row: Row| if let Value::Integer(it) = row.columns["balance"] { it } else { 0 };
    match table.scan_all().try_fold(0, async |sum, row| Ok(sum + balance(row))).await? {
        0 => Ok(()),
        sum => Err(format!("the balances add up to {sum}").into()),
    }
}

async fn transfer(
    client: Client,
    table: Table,
    from: String,
    to: String,
) -> Result<(), stratum_client::Error> {
    let [debit, credit] = [-1, 1].map(|amount| [Mutation::add("", "balance", amount)]);
    client
        .transact(Transaction::new().write(&table, from, debit).write(&table, to, credit))
        .await
        .map(drop)
}

async fn offer<F>(name: &str, rate: f64, seconds: f64, call: impl Fn() -> F)
where
    F: Future<Output = Result<(), stratum_client::Error>> + Send + 'static,
{
    let (began, mut calls) = (Instant::now(), JoinSet::new());
    for number in 0..(rate * seconds) as u64 {
        let (due, call) = (began + Duration::from_secs_f64(number as f64 / rate), call());
        if let Some(early) = due.checked_duration_since(Instant::now()) {
            sleep(early).await;
        }
        calls.spawn(async move { call.await.map(|()| due.elapsed()) });
    }
    let (outcomes, took) = (calls.join_all().await, began.elapsed().as_secs_f64());
    let mut times = Vec::from_iter(outcomes.iter().flatten());
    times.sort();
    if let [Some(p50), Some(p99)] = [50, 99].map(|it| times.get(times.len() * it / 100)) {
        let (done, failed) = (times.len() as f64 / took, outcomes.len() - times.len());
        println!("{done:.0} {name} a second, {failed} failed; p50 {p50:.1?}, p99 {p99:.1?}");
    }
}
