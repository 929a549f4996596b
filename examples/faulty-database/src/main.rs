//! `stratum`, with a counter that has bugs. `docs/runbook.md#a-stuck-entry` is the way out.
//! With `LEDGER` in its environment, it has a bank with other bugs instead.

mod ledger;

use std::hint::black_box;
use std::process::ExitCode;
use std::time::Duration;

use axum::{Json, Router, routing::get};
use serde::{Deserialize, Serialize};
use stratum::node::config::Config;
use stratum::node::http_frontend::{Caller, Reply};
use stratum::node::{self, Node};
use stratum_layers::batching::Batching;
use stratum_stack::{Abort, Database, FailureKind, Fault, Layer, Read, Rule, Stack, Txn};

fn main() -> ExitCode {
    if std::env::var_os("LEDGER").is_some() {
        return stratum::main(ledger::WithLedger);
    }
    stratum::main(Faulty { is_mended: std::env::var_os("MENDED").is_some() })
}

#[derive(Clone, Copy)]
struct Faulty {
    /// Stands for a later build.
    is_mended: bool,
}

/// Each is meant to add one.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Command {
    Add,
    Panic,
    Hang,
    /// Seems to hang, and then finishes.
    Sleep,
    Overflow,
}

fn overflow_stack(depth: u64) -> u64 {
    if depth == u64::MAX { depth } else { black_box(overflow_stack(black_box(depth + 1))) }
}

fn count(state: &impl Read) -> Result<u64, Fault> {
    Ok(state.get_value(b"count")?.unwrap_or(0))
}

impl Database for Faulty {
    const NAME: &'static str = "faulty";
    type Command = Command;
    type Reply = u64;
    type Rejection = ();
    type Event = ();

    fn apply(&self, txn: &mut Txn, command: Command, _: &mut Vec<()>) -> Result<u64, Abort<()>> {
        let count = count(txn)? + 1;
        txn.put_value(b"count", &count);
        match command {
            Command::Panic if !self.is_mended => panic!("this is the bug"),
            Command::Hang if !self.is_mended => loop {
                std::thread::park();
            },
            Command::Sleep => {
                std::thread::sleep(Duration::from_secs(8));
                Ok(count)
            }
            Command::Overflow if !self.is_mended => Ok(overflow_stack(0)),
            _ => Ok(count),
        }
    }
}

/// A bug that no node starts with.
struct Misordered;

impl Layer for Misordered {
    const NAME: &'static str = "misordered";
    const RULES: &'static [Rule] = &[Batching::SEES_EACH_COMMAND];
    type Header = ();
}

impl stratum::Extension for Faulty {
    fn stack(&self, standard: Stack) -> Stack {
        match std::env::var_os("MISORDERED") {
            // Stands for a build from before the database was added.
            None if std::env::var_os("WITHOUT_DATABASE").is_some() => standard,
            None => standard.serve(*self),
            Some(_) => standard.serve(*self).layer_below(Batching::NAME, |_| Misordered),
        }
    }

    async fn serve(&self, node: &Node, config: &Config) -> anyhow::Result<()> {
        if std::env::var_os("READS_ON_CONTROL").is_some() {
            let disk = node.host().disk();
            node.host().run(async move { disk.space() }).await?;
        }
        if std::env::var_os("WITHOUT_DATABASE").is_some() {
            return Ok(());
        }
        let counter = node::serve_database::<Self>(node, config);
        let routes = Router::new().route("/count", get(read).post(write));
        node::serve_http_frontend(node, config, counter, routes).await
    }
}

async fn write(counter: Caller<Faulty>, Json(command): Json<Command>) -> Reply<Option<u64>> {
    Ok(Json(counter.propose(command).await?.ok()))
}

/// It asks this node's own replica and no other, so that it shows which ones are stuck.
async fn read(counter: Caller<Faulty>) -> Reply<u64> {
    let absent = || FailureKind::Unavailable.because("this node has no replica; ask another");
    let replica = counter.home_replica().ok_or_else(absent)?;
    let view = counter.view_of(&replica).await?;
    Ok(Json(counter.read_view(&replica, view, count).await?))
}
