//! `stratum bench`.
//!
//! A [`Workload`](driver::Workload) says what one operation is, and checks its answer. The rest is
//! the same for every workload: `driver` offers operations on a `schedule`, a `recorder` times them
//! into a `tally`, `cpu` watches the servers, and `report` says what happened.

mod cpu;
mod driver;
mod recorder;
mod report;
mod schedule;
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
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let nodes = self.target.addresses(|node| Some(node.table))?;
        driver::run(&table::Tables::new(nodes, self.table)?, &self.options, &self.target)
    }
}
