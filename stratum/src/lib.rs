//! The `stratum` program.
//!
//! ```text
//! node       one server, which is the crate in `node/`
//! commands   one module for each other command
//! prelude    what a database of your own imports
//! ```

#[macro_use]
mod printing;

pub mod admin_client;
pub mod cluster_file;
pub mod commands;
mod https;
pub mod prelude;

use std::io::Write;
use std::process::ExitCode;

use clap::{CommandFactory, Parser};

pub use stratum_node::{self as node, Extension};

/// The whole program: reads the command line, and does what it says.
pub fn main(extension: impl Extension) -> ExitCode {
    Command::parse().run(extension).unwrap_or_else(|error| {
        eprintln!("stratum: {error:#}");
        ExitCode::FAILURE
    })
}

/// Several databases on one replicated log.
#[derive(Parser)]
#[command(name = "stratum", version)]
enum Command {
    /// Start a cluster on this machine, and keep it until interrupted
    Up(commands::up::Args),
    /// Run one node; or join, drain, remove or list nodes
    Node(commands::node::Args),
    /// Found a cluster on nodes that you have started yourself
    Init(commands::init::Args),
    /// Make a certificate authority, and certificates for nodes and clients
    Certs(commands::certs::Args),
    /// Give clients rights, take them away, and list them
    Access(commands::access::Args),
    /// Say what is wrong with the cluster, and what to do about it
    Status(commands::status::Args),
    /// Show the busiest keys, tables and clients
    Top(commands::top::Args),
    /// Limit the calls or the space of a client, a table or an instance
    Quota(commands::quota::Args),
    /// Create a table, and put, get, scan or delete its rows
    Table(commands::table::Args),
    /// Make, list, restore or drop further namespaces and key-value stores
    Instance(commands::instance::Args),
    /// Append to, follow, trim, seal or switch a log, and show its chain
    Log(commands::log::Args),
    /// Offer load at a fixed rate, check every answer, and report latency and CPU
    Bench(commands::bench::Args),
    /// Seal, move or verify shards
    Shard(commands::shard::Args),
    /// Switch a layer on or off, while the cluster serves
    Layer(commands::layer::Args),
    /// Hold an upgrade open, so that nodes can go back, or finalize it
    Upgrade(commands::upgrade::Args),
    /// End a wait for a minority of the nodes, and go on without them
    Resume(commands::resume::Args),
    /// Say what a cluster that has lost too many disks awaits, or go on without it
    Recover(commands::recover::Args),
    /// Back the cluster up to a folder or to S3, and check a backup
    Backup(commands::backup::Args),
    /// Build a new cluster from a backup, as it was at a chosen moment
    Restore(commands::backup::restore::Args),
    /// Move the data of an etcd or a ZooKeeper into the cluster
    Import(commands::import::Args),
    /// Read, write and watch the namespace, and hold its locks
    Ns(commands::ns::Args),
    /// Print the script that makes a shell complete these commands
    Completions { shell: clap_complete::Shell },
}

impl Command {
    fn run(self, extension: impl Extension) -> anyhow::Result<ExitCode> {
        if let Self::Up(_) | Self::Restore(_) = self {
            node::check_stack(&extension)?;
        }
        match self {
            Self::Up(args) => args.run()?,
            Self::Node(args) => args.run(extension)?,
            Self::Init(args) => args.run()?,
            Self::Certs(args) => args.run()?,
            Self::Access(args) => args.run()?,
            Self::Status(args) => return args.run(),
            Self::Top(args) => args.run()?,
            Self::Quota(args) => args.run()?,
            Self::Table(args) => args.run(&extension)?,
            Self::Instance(args) => args.run()?,
            Self::Log(args) => args.run()?,
            Self::Bench(args) => args.run()?,
            Self::Shard(args) => args.run()?,
            Self::Layer(args) => args.run()?,
            Self::Upgrade(args) => args.run()?,
            Self::Resume(args) => args.run()?,
            Self::Recover(args) => args.run()?,
            Self::Backup(args) => args.run()?,
            Self::Restore(args) => args.run()?,
            Self::Import(args) => args.run()?,
            Self::Ns(args) => return args.run(),
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Self::command(), "stratum", &mut script);
                std::io::stdout().write_all(&script)?;
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}
