//! `stratum import`.
//!
//! ```text
//! etcd, zookeeper  read a source, whole, into the
//! scratch          store on this machine's disk, from which
//! transfer         stages its records, verifies them and publishes them, by calls to the
//! destination      cluster
//! ```

mod destination;
mod etcd;
mod files;
mod scratch;
mod server;
mod transfer;
mod zookeeper;

use std::path::PathBuf;

use anyhow::ensure;
use indicatif::{ProgressBar, ProgressStyle};
use stratum_cluster::Instance;
use stratum_import::{Importable, Summary};

use self::destination::Destination;
use self::scratch::Scratch;
use self::server::{Credentials, Server};
use crate::cluster_file::Target;

#[derive(clap::Args)]
#[command(after_help = "The database must be empty, and refuses its clients until the import is \
over. If an import stops, run it again to go on. docs/import.md has the steps of a cut-over.")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Move an etcd's keys and leases into the key-value store
    Etcd(Options),
    /// Move a ZooKeeper's nodes and sessions into the namespace
    Zookeeper {
        #[command(flatten)]
        options: Options,
        #[command(flatten)]
        logs: zookeeper::LogOptions,
        #[command(flatten)]
        owners: zookeeper::Owners,
        /// For --from: accept that containers and TTL nodes become persistent
        #[arg(long, requires = "from")]
        without_ttls: bool,
    },
}

#[derive(clap::Args)]
#[group(skip)]
#[command(group(clap::ArgGroup::new("source").required(true)))]
struct Options {
    /// A running server, as host:port
    #[arg(long, value_name = "ADDRESS", group = "source")]
    from: Option<String>,
    /// A file of `etcdctl snapshot save`; or ZooKeeper's dataDir, or a snapshot in it
    #[arg(long, value_name = "PATH", group = "source")]
    snapshot: Option<PathBuf>,
    /// Drop an unfinished import, and serve the database as it was
    #[arg(long, group = "source")]
    discard: bool,
    /// The named instance to import into [default: the default one]
    #[arg(long, value_name = "NAME", value_parser = parse_instance)]
    instance: Option<String>,
    #[command(flatten)]
    credentials: Credentials,
}

/// Where records come from.
trait Source {
    type Database: Importable;

    /// Gives `scratch` every record.
    fn read(&mut self, scratch: &Scratch) -> anyhow::Result<Reading>;

    /// How it now differs from what was read, if it does.
    fn find_change(&mut self, read: Summary) -> anyhow::Result<Option<String>>;
}

struct Reading {
    /// The highest zxid or revision that the source may have given out.
    last_token: u64,
    /// Such as "3 keys and 1 lease".
    contents: String,
    /// What the source has that is not imported.
    omissions: Vec<String>,
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        match self.command {
            Command::Etcd(options) => options.run(&self.target, etcd::Live::new, etcd::Saved::new),
            Command::Zookeeper { options, logs, owners, without_ttls } => {
                ensure!(
                    options.from.is_none() || without_ttls,
                    "nothing was imported: a running ZooKeeper does not say which nodes are \
                     containers or have a TTL, so those would stay for good. Import its dataDir \
                     with --snapshot, or accept that with --without-ttls"
                );
                let owners = owners.for_cluster(self.target.dialer()?.credentials().is_some())?;
                let live = |server| zookeeper::Live::new(server, owners.clone());
                let saved = |path| zookeeper::Saved::new(path, logs, owners.clone());
                options.run(&self.target, live, saved)
            }
        }
    }
}

impl Options {
    fn run<Live: Source, Saved: Source<Database = Live::Database>>(
        self,
        target: &Target,
        live: impl FnOnce(Server) -> Live,
        saved: impl FnOnce(PathBuf) -> Saved,
    ) -> anyhow::Result<()> {
        let destination = Destination::of(target, self.instance)?;
        match (self.from, self.snapshot) {
            (Some(address), _) => {
                transfer::import(live(Server::new(&address, self.credentials)?), destination)
            }
            (_, Some(path)) => transfer::import(saved(path), destination),
            (None, None) => transfer::discard(destination),
        }
    }
}

fn parse_instance(name: &str) -> Result<String, String> {
    Instance::check_name(name).map(|()| name.into())
}

/// It draws only on a terminal, and is cleared when it is dropped.
fn progress_bar(task: &'static str, total: Option<u64>) -> ProgressBar {
    let (bar, template) = match total {
        Some(total) => (ProgressBar::new(total), "{prefix:12} {wide_bar} {percent}%  {eta} left"),
        None => (ProgressBar::no_length(), "{prefix:12} {spinner} {human_pos}"),
    };
    let style = ProgressStyle::with_template(template).expect("the template is right");
    bar.with_style(style).with_prefix(task)
}

/// "1 key", or "2 keys".
fn counted(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}
