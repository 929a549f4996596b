//! Builds global indexes on a table under load, and then compares the nodes' CPU for each kind of call.
//!
//! ```text
//! look_ups HOST:PORT,... PID,... SHARDS ROWS READS_A_SECOND WRITES_A_SECOND SECONDS
//! ```
//! The nodes must be processes of this machine. Every answer is checked.

use std::error::Error;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use stratum_client::{Client, LookUp, Query, Row, Table, Value};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const TABLE: &str = "look_ups";
/// How many rows have each value of `team`.
const TEAM_ROWS: u32 = 10;
/// So many clients make a flood, each with so many calls in flight.
const FLOODERS: usize = 4;
const CALLERS: usize = 2048;
/// Of `/proc/PID/stat`.
const TICK_MICROSECONDS: f64 = 10_000.0;

type Outcome = Result<(), stratum_client::Error>;

struct Bench {
    table: Table,
    pids: Vec<String>,
    rows: u32,
    seconds: f64,
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [nodes, pids, numbers @ ..] = &arguments[..] else { return Err("name some nodes".into()) };
    let numbers = numbers.iter().map(|it| it.parse()).collect::<Result<Vec<u32>, _>>()?;
    let [shards, rows, reads, writes, seconds] = numbers[..] else {
        return Err("give five numbers".into());
    };
    let client = Client::new(nodes.split(','))?;
    client.drop_table(TABLE).await?;
    client.create_table(TABLE, Some(shards)).await?;
    let (table, pids) = (client.table(TABLE), pids.split(',').map(String::from).collect());
    let loading = stream::iter(0..rows).map(|number| put(table.clone(), number));
    loading.buffer_unordered(512).try_collect::<()>().await?;
    let bench = Bench { table: table.clone(), pids, rows, seconds: seconds.into() };

    bench.offer("puts with no index", writes, put).await;
    let building = async {
        let began = Instant::now();
        table.create_unique_index(&["email"]).await?;
        table.await_global_index(&["email"]).await?;
        println!("built {:.0} rows a second", f64::from(rows) / began.elapsed().as_secs_f64());
        Outcome::Ok(())
    };
    let (built, ..) = tokio::join!(
        building,
        bench.offer("gets beside the build", reads / 4, get),
        bench.offer("moves beside the build", writes / 4, rename)
    );
    built?;
    table.create_global_index(&["team"]).await?;
    table.await_global_index(&["team"]).await?;
    bench.offer("puts that move nothing", writes, put).await;
    bench.offer("updates of another column", writes, update).await;
    bench.offer("moves", writes, rename).await;
    for _ in 0..3 {
        bench.offer("gets", reads, get).await;
        bench.offer("unique look-ups", reads, look_up).await;
    }
    let flooders = (0..FLOODERS).map(|_| Client::new(nodes.split(',')).map(|it| it.table(TABLE)));
    let flooders = flooders.collect::<Result<Vec<_>, _>>()?;
    for _ in 0..3 {
        bench.flood("gets", &flooders, get).await;
        bench.flood("unique look-ups", &flooders, look_up).await;
    }
    bench.offer("look-ups of ten rows", reads / 10, look_up_team).await;
    table.create_index("email").await?;
    table.await_index("email").await?;
    bench.offer("queries of a plain index", reads / 50, query).await;
    Ok(())
}

impl Bench {
    /// Times count from when each call was due.
    async fn offer<F>(&self, name: &str, rate: u32, call: impl Fn(Table, u32) -> F)
    where
        F: Future<Output = Outcome> + Send + 'static,
    {
        let (began, ticks, mut calls) = (Instant::now(), self.ticks(), JoinSet::new());
        for number in 0..(f64::from(rate) * self.seconds) as u32 {
            let due = began + Duration::from_secs_f64(f64::from(number) / f64::from(rate));
            if due > Instant::now() {
                sleep_until(due).await;
            }
            let call = call(self.table.clone(), rand::random_range(0..self.rows));
            calls.spawn(async move { call.await.map(|()| due.elapsed()) });
        }
        let (outcomes, took) = (calls.join_all().await, began.elapsed().as_secs_f64());
        let mut times = Vec::from_iter(outcomes.iter().flatten());
        times.sort();
        let [p50, p99] =
            [50, 99].map(|it| times.get(times.len() * it / 100).map_or(Duration::MAX, |it| **it));
        let (done, failed) = (times.len() as f64, outcomes.len() - times.len());
        let cpu = (self.ticks() - ticks) as f64 * TICK_MICROSECONDS / done;
        println!(
            "{name}: {:.0} a second, {failed} failed; p50 {p50:.1?}, p99 {p99:.1?}; {cpu:.1} us each",
            done / took
        );
    }

    /// At a fixed rate, much of the CPU is what a node spends however few calls come. Here little is.
    async fn flood<F>(&self, name: &str, tables: &[Table], call: fn(Table, u32) -> F)
    where
        F: Future<Output = Outcome> + Send + 'static,
    {
        let (end, ticks, rows) =
            (Instant::now() + Duration::from_secs_f64(self.seconds), self.ticks(), self.rows);
        let mut callers = JoinSet::new();
        for caller in 0..FLOODERS * CALLERS {
            let table = tables[caller % tables.len()].clone();
            callers.spawn(async move {
                let mut done = 0u32;
                while Instant::now() < end {
                    done +=
                        u32::from(call(table.clone(), rand::random_range(0..rows)).await.is_ok());
                }
                done
            });
        }
        let done = f64::from(callers.join_all().await.into_iter().sum::<u32>());
        let cpu = (self.ticks() - ticks) as f64 * TICK_MICROSECONDS / done;
        println!("a flood of {name}: {:.0} a second; {cpu:.2} us each", done / self.seconds);
    }

    fn ticks(&self) -> u64 {
        let of = |pid| {
            let stat =
                std::fs::read_to_string(format!("/proc/{pid}/stat")).expect("it is a process");
            let user_and_system =
                stat.rsplit(')').take(1).flat_map(str::split_whitespace).skip(11).take(2);
            user_and_system.map(|it| it.parse::<u64>().expect("it is a number")).sum::<u64>()
        };
        self.pids.iter().map(of).sum()
    }
}

fn email(number: u32) -> Value {
    format!("user-{number}@example.org").into()
}

fn check(row: Option<Row>, number: u32) {
    assert_eq!(row.expect("every row is there").key.partition, number.to_string());
}

async fn put(table: Table, number: u32) -> Outcome {
    let (team, text) = (i64::from(number / TEAM_ROWS), "x".repeat(500));
    let columns = [("email", email(number)), ("team", team.into()), ("text", text.into())];
    table.put((number.to_string(), ""), columns).await.map(drop)
}

async fn update(table: Table, number: u32) -> Outcome {
    table.add((number.to_string(), ""), "visits", 1).await.map(drop)
}

/// It is for rows of their own, so that the others stay as they were.
async fn rename(table: Table, number: u32) -> Outcome {
    let email = format!("{}@example.org", rand::random::<u64>());
    table.update((format!("renamed-{}", number % 10_000), ""), [("email", email)]).await.map(drop)
}

async fn get(table: Table, number: u32) -> Outcome {
    table.get((number.to_string(), "")).await.map(|row| check(row, number))
}

async fn look_up(table: Table, number: u32) -> Outcome {
    table.look_up_one([("email", email(number))]).await.map(|row| check(row, number))
}

async fn look_up_team(table: Table, number: u32) -> Outcome {
    let rows = table.look_up(LookUp::of([("team", i64::from(number / TEAM_ROWS))]));
    rows.try_collect().await.map(|rows: Vec<_>| assert_eq!(rows.len(), TEAM_ROWS as usize))
}

async fn query(table: Table, number: u32) -> Outcome {
    let rows = table.query(Query::by("email").equal_to(email(number)));
    rows.try_collect().await.map(|mut rows: Vec<_>| check(rows.pop(), number))
}
