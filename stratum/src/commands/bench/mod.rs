//! `stratum bench`.
//!
//! A [`Workload`](driver::Workload) says what one operation is, and checks its answer. The rest is
//! the same for every workload: `driver` offers operations on a `schedule`, a `recorder` times them
//! into a `tally`, `cpu` watches the servers, and `report` says what happened.

pub mod cpu;
pub mod driver;
pub mod part;
mod recorder;
mod report;
mod schedule;
mod table;
pub mod tally;
pub mod traffic;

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
        let parts = (self.table.fill, self.table.read_back);
        let tables = table::Tables::new(self.target.clone(), self.table)?;
        match parts {
            (Some(part), _) => driver::on_own_runtime(tables.fill(part)),
            (_, Some(part)) => driver::on_own_runtime(tables.read_back(part)),
            _ => driver::run(&tables, &self.options, &self.target),
        }
    }
}
