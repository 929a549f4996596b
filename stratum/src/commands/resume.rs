//! `stratum resume`.

use anyhow::ensure;
use stratum_cluster::Resumed;
use stratum_log::{Awaited, resume_command};
use stratum_types::NodeId;

use super::listed;
use crate::admin_client::AdminClient;
use crate::cluster_file::Target;
use crate::node::http::Resume;
use crate::node::name::parse_id;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Count these nodes' disks as lost, if they do not answer. `stratum status` names them
    #[arg(long, value_delimiter = ',', value_name = "NODES", value_parser = parse_id)]
    without: Vec<NodeId>,
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let request = Resume { without: self.without.into_iter().collect() };
        let Resumed { meta_store, shards, waiting } =
            AdminClient::of(&self.target)?.post("/v1/resume", &request)?;
        if meta_store {
            println!("The MetaStore has resumed.");
        }
        if !shards.is_empty() {
            println!("These shards have resumed: {}.", listed(shards));
        }
        for (shard, awaited) in &waiting {
            println!("{shard} still waits. {}", explain(awaited));
        }
        ensure!(waiting.is_empty(), "some shards still wait");
        println!("Nothing waits.");
        Ok(())
    }
}

fn explain(Awaited { silent, lost, can_resume }: &Awaited) -> String {
    let advice = match can_resume {
        true => format!("To go on, run `{}`.", resume_command(silent)),
        false => "Those are too many: bring some back, or see `stratum recover`.".into(),
    };
    format!("Silent: {}. Empty or old: {}. {advice}", listed(silent), listed(lost))
}
