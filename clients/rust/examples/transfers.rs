//! Moves money between two accounts at a time, at a fixed rate, and then checks the sum.
//!
//! ```text
//! transfers HOST:PORT,... TRANSFERS SECONDS ZIPF [PLAIN_CALLS [DEBITS]]
//! ```
//! All three are rates a second. With a `ZIPF` of 0 there is no skew. Plain calls are for rows of 600 bytes in the
//! accounts' partitions, and one in nine is a put. Debits take one from a single row, if it has any left.
//! Times count from when each call was due, and the first second does not count.

use std::error::Error;
use std::time::Duration;

use futures::TryStreamExt;
use rand_distr::{Distribution, Zipf};
use stratum_client::{Client, Condition, Mutation, Row, Transaction, Value};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

const TABLE: &str = "transfers";
const ACCOUNTS: f64 = 10e6;
const QUOTA: i64 = 1 << 40;
const WARM_UP: Duration = Duration::from_secs(1);
const KINDS: [&str; 4] = ["transfers", "gets", "puts", "debits"];
/// How many of each one thread can offer in a second, with time to spare.
const THREAD_RATES: [f64; 4] = [20e3, 60e3, 40e3, 40e3];

type Failed = Box<dyn Error + Send + Sync>;

#[derive(Clone)]
struct Load {
    nodes: String,
    rates: [f64; 4],
    zipf: Zipf<f64>,
    began: Instant,
    ends: Instant,
}

/// When a call was due, and when it succeeded, if it did.
type Timed = (Instant, Option<Instant>);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Failed> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let number = |index: usize| arguments.get(index).map_or(Ok(0.0), |it| it.parse::<f64>());
    let nodes = arguments.first().ok_or("name some nodes")?.clone();
    let client = Client::new(nodes.split(','))?;
    client.drop_table(TABLE).await?;
    client.create_table(TABLE, None).await?;
    let table = client.table(TABLE);
    table.put(("quota", ""), [("left", QUOTA)]).await?;

    let rates = [number(1)?, number(4)? * 8.0 / 9.0, number(4)? / 9.0, number(5)?];
    let threads = rates.iter().zip(THREAD_RATES).map(|(rate, max)| rate / max).sum::<f64>().ceil();
    let (rates, zipf) = (rates.map(|it| it / threads), Zipf::new(ACCOUNTS, number(3)?)?);
    let began = Instant::now();
    let ends = began + WARM_UP + Duration::from_secs_f64(number(2)?);
    let (load, mut offering) = (Load { nodes, rates, zipf, began, ends }, JoinSet::new());
    for load in std::iter::repeat_n(load.clone(), threads as usize) {
        offering.spawn_blocking(|| std::thread::spawn(|| load.offer_all()).join());
    }
    let mut calls = KINDS.map(|_| Vec::new());
    for offered in offering.join_all().await {
        let offered = offered.map_err(|_| "a thread has panicked")??;
        calls.iter_mut().zip(offered).for_each(|(all, more)| all.extend(more));
    }
    KINDS.iter().zip(&calls).for_each(|(kind, calls)| load.report(kind, calls));
    // A scan is not from one instant, and a transfer that got no answer may be under way.
    sleep(Duration::from_secs(4)).await;

    let debited = QUOTA - table.add(("quota", ""), "left", 0).await?;
    if !(calls[3].iter().flat_map(|it| it.1).count()..=calls[3].len()).contains(&(debited as usize))
    {
        return Err(format!("{debited} were debited").into());
    }
    let balance = |row: Row| match row.columns.get("balance") {
        Some(&Value::Integer(balance)) => balance,
        _ => 0,
    };
    match table.scan_all().try_fold(0, async |sum, row| Ok(sum + balance(row))).await? {
        0 => Ok(()),
        sum => Err(format!("the balances add up to {sum}").into()),
    }
}

impl Load {
    #[tokio::main(flavor = "current_thread")]
    async fn offer_all(self) -> Result<Vec<Vec<Timed>>, Failed> {
        let client = Client::new(self.nodes.split(','))?;
        Ok(futures::future::join_all((0..KINDS.len()).map(|kind| self.offer(&client, kind))).await)
    }

    async fn offer(&self, client: &Client, kind: usize) -> Vec<Timed> {
        let (mut calls, mut timed, rate) = (JoinSet::new(), Vec::new(), self.rates[kind]);
        for number in 0..(rate * (self.ends - self.began).as_secs_f64()) as u64 {
            let due = self.began + Duration::from_secs_f64(number as f64 / rate);
            if due > Instant::now() {
                sleep_until(due).await;
            }
            let call = call(client.clone(), kind, self.zipf);
            calls.spawn(async move { (due, call.await.ok().map(|()| Instant::now())) });
            timed.extend(std::iter::from_fn(|| calls.try_join_next()).flatten());
            tokio::task::consume_budget().await;
        }
        timed.extend(calls.join_all().await);
        timed
    }

    /// Only what was answered before the load ended counts as done.
    fn report(&self, kind: &str, calls: &[Timed]) {
        let counted = self.began + WARM_UP..self.ends;
        let done = calls.iter().flat_map(|it| it.1).filter(|it| counted.contains(it)).count();
        let calls = calls.iter().filter(|(due, _)| counted.contains(due));
        let mut times = Vec::from_iter(calls.clone().filter_map(|&(due, end)| Some(end? - due)));
        times.sort();
        if let [Some(p50), Some(p99)] = [50, 99].map(|it| times.get(times.len() * it / 100)) {
            let rate = done as f64 / (counted.end - counted.start).as_secs_f64();
            let failed = calls.count() - times.len();
            println!("{rate:.0} {kind} a second, {failed} failed; p50 {p50:.1?}, p99 {p99:.1?}");
        }
    }
}

async fn call(client: Client, kind: usize, zipf: Zipf<f64>) -> Result<(), stratum_client::Error> {
    let (table, account) = (client.table(TABLE), || zipf.sample(&mut rand::rng()).to_string());
    match KINDS[kind] {
        "gets" => table.get((account(), "note")).await.map(drop),
        "puts" => table.put((account(), "note"), [("text", "x".repeat(600))]).await.map(drop),
        "debits" => {
            let debit = Mutation::add("", "left", -1).only_if(Condition::at_least("left", 1));
            table.write("quota", [debit]).await.map(drop)
        }
        _ => {
            let from = account();
            let to = std::iter::repeat_with(account).find(|to| *to != from).unwrap_or_default();
            let [debit, credit] = [-1, 1].map(|amount| [Mutation::add("", "balance", amount)]);
            let transfer = Transaction::new().write(&table, from, debit).write(&table, to, credit);
            Box::pin(client.transact(transfer)).await.map(drop)
        }
    }
}
