//! `stratum bench`.
//!
//! A [`Workload`](driver::Workload) says what one operation is, and checks its answer. The rest is
//! the same for every workload: `driver` offers operations on a `schedule`, a `recorder` times them
//! into a `tally`, `cpu` watches the servers, and `report` says what happened.

pub(super) mod cpu;
pub(super) mod driver;
mod fleet;
mod log;
mod part;
mod recorder;
mod report;
mod schedule;
mod sessions;
mod table;
mod tally;

use crate::cluster_file::Target;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    options: driver::Options,
    #[command(flatten)]
    table: table::Options,
    #[command(subcommand)]
    instead: Option<Instead>,
}

/// The workloads other than the table's.
#[derive(clap::Subcommand)]
enum Instead {
    /// Append to a bare log, and read it all back from several nodes
    Log(log::Options),
    /// Hold a crowd of namespace sessions: idle for --seconds, then notified, then reconnecting
    Sessions(sessions::Options),
    /// Start a large cluster here, measure it idle, and kill many of its nodes under load
    Fleet(fleet::Options),
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        match &self.instead {
            Some(Instead::Log(log)) => log::run(log, &self.options, &self.target),
            Some(Instead::Sessions(crowd)) => sessions::run(crowd, &self.options, &self.target),
            Some(Instead::Fleet(fleet)) => fleet::run(fleet, &self.options),
            None => {
                let part = self.table.fill;
                let tables = table::Tables::new(self.target.clone(), self.table)?;
                match part {
                    Some(part) => driver::on_own_runtime(tables.fill(part)),
                    None => driver::run(&tables, &self.options, &self.target),
                }
            }
        }
    }
}
