//! Harnesses that start real clusters, load them and break them. None of it is in the server.
//!
//! ```text
//! scratch_cluster   real nodes in a temporary folder, for these harnesses and for tests
//! chaos             faults under load, checked against the promises
//! log, sessions     benchmarks of a bare log, and of many namespace sessions
//! echo              the control for a benchmark over a network
//! fleet             a large cluster on one machine
//! ```

mod chaos;
mod echo;
mod fleet;
mod log;
pub mod scratch_cluster;
mod sessions;

use std::path::PathBuf;

use anyhow::ensure;
use stratum::cluster_file::Target;
use stratum::commands::bench::{driver, traffic};

/// Load and faults for Stratum's own developers.
#[derive(clap::Parser)]
#[command(name = "stratum-lab", version)]
pub enum Command {
    /// Break things under load, record what clients see, and check it against the promises
    Chaos(chaos::Args),
    /// Append to a bare log, and read it all back from several nodes
    Log(Benchmark<log::Options>),
    /// Hold many namespace sessions: idle for --seconds, then notified, then reconnecting
    Sessions(Benchmark<sessions::Options>),
    /// Start a large cluster here, measure it idle, and kill many of its nodes under load
    Fleet(Benchmark<fleet::Options>),
    /// Send the traffic of `stratum bench` to echo servers, with rows of 600 bytes
    Echo(Benchmark<traffic::Options>),
    /// Answer `echo` at once
    EchoServer { address: String },
}

#[derive(clap::Args)]
pub struct Benchmark<Own: clap::Args> {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    pace: driver::Options,
    #[command(flatten)]
    own: Own,
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Chaos(args) => args.run(),
            Self::Log(it) => log::run(&it.own, &it.pace, &it.target),
            Self::Sessions(it) => sessions::run(&it.own, &it.pace, &it.target),
            Self::Fleet(it) => fleet::run(&it.own, &it.pace),
            Self::Echo(it) => echo::run(it.own, &it.pace, &it.target),
            Self::EchoServer { address } => echo::serve(&address),
        }
    }
}

/// The server to try: the one that was built beside this program.
fn program() -> anyhow::Result<PathBuf> {
    let program = std::env::current_exe()?.with_file_name("stratum");
    ensure!(program.exists(), "{} is missing; run `make build`", program.display());
    Ok(program)
}
