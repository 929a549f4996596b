//! One instance of a Stratum backup as a source.

use std::marker::PhantomData;

use anyhow::Context;
use stratum_cluster::Instance;
use stratum_import::{Importable, Phase, Progress, Summary};
use stratum_kv::Kv;
use stratum_namespace::Namespace;

use super::destination::Destination;
use super::scratch::{RECORDS, Scratch};
use super::{Reading, Source, counted, parse_instance, progress_bar, transfer};
use crate::Extension;
use crate::cluster_file::Target;
use crate::commands::backup::parts;
use crate::commands::backup::place::{Moment, shown};
use crate::commands::recover::Tokens;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    database: Database,
    #[command(flatten)]
    moment: Moment,
    /// The instance's name in the backup
    #[arg(long, value_name = "NAME", default_value = Instance::DEFAULT)]
    of: String,
    /// The named instance to restore into [default: the default one]
    #[arg(long, value_name = "NAME", value_parser = parse_instance)]
    instance: Option<String>,
    /// Drop an unfinished import, and serve the database as it was
    #[arg(long)]
    discard: bool,
    #[command(flatten)]
    tokens: Tokens,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Database {
    Kv,
    Namespace,
}

impl Args {
    pub fn run(&self, target: &Target, extension: &impl Extension) -> anyhow::Result<()> {
        match self.database {
            Database::Kv => self.import::<Kv>(target, extension),
            Database::Namespace => self.import::<Namespace>(target, extension),
        }
    }

    fn import<D: Importable>(
        &self,
        target: &Target,
        extension: &impl Extension,
    ) -> anyhow::Result<()> {
        let destination = Destination::<D>::of(target, self.instance.clone())?;
        let saved = Saved { args: self, target, extension, floor: 0, database: PhantomData };
        if self.discard {
            transfer::discard(destination)
        } else {
            transfer::import(saved, destination)
        }
    }
}

struct Saved<'a, D, E> {
    args: &'a Args,
    target: &'a Target,
    extension: &'a E,
    floor: u64,
    database: PhantomData<D>,
}

impl<D: Importable, E: Extension> Source for Saved<'_, D, E> {
    type Database = D;
    const IS_BACKUP: bool = true;

    fn read(&mut self, scratch: &Scratch) -> anyhow::Result<Reading> {
        let Args { moment, of, tokens, .. } = self.args;
        let point = moment.find_in(&moment.place.read()?.of_instance(Some(D::NAME), of)?)?;
        let rebuilt =
            parts::rebuild(&point, point.shards(), &scratch.source_folder(), self.extension)?;
        let view = rebuilt.shards.values().next().context("it has no shard")?.view_of(D::NAME)?;
        let phase = Progress::load(&view)?.and_then(|progress| progress.phase);
        anyhow::ensure!(
            phase.is_none_or(|phase| phase == Phase::Opening),
            "at {} an import into it was unfinished; name another moment with --at",
            shown(point.time)
        );
        let (mut count, bar) = (0u64, progress_bar("reading", None));
        for row in D::staged(&view, &[]) {
            let (_, record) = row?;
            if !D::is_leftover(&view, &record)? {
                scratch.put(&[&[RECORDS], &count.to_be_bytes()[..]].concat(), &record)?;
                count += 1;
                bar.inc(1);
            }
        }
        self.floor = parts::leap(self.target, &point, tokens)?.floor;
        let contents = format!("{}, as of {}", counted(count, "record"), shown(point.time));
        Ok(Reading { last_token: self.floor, contents, omissions: Vec::new() })
    }

    fn find_change(&mut self, _: Summary) -> anyhow::Result<Option<String>> {
        Ok(None)
    }

    fn floor(&self) -> u64 {
        self.floor
    }
}
