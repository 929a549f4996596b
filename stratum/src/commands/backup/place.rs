//! How a command names a backup, and a moment in it.

use std::time::{Duration, SystemTime};

use anyhow::{Context, anyhow};
use humantime_serde::re::humantime::{format_rfc3339_millis, parse_rfc3339_weak};
use stratum_cluster::backup::{Contents, Destination};
use stratum_stack::WallTime;

use crate::archive;
use crate::commands::runtime;

#[derive(clap::Args)]
pub struct Place {
    /// s3://bucket/prefix, or a folder that every node shares. S3's credentials come from the
    /// environment (AWS_ACCESS_KEY_ID and so on) or the machine's role, here and on each node
    url: String,
    /// For an S3 that is not Amazon's, such as https://minio.example.net:9000
    #[arg(long)]
    endpoint: Option<String>,
    #[arg(long)]
    region: Option<String>,
}

#[derive(clap::Args)]
pub struct Moment {
    #[command(flatten)]
    pub place: Place,
    /// In UTC, such as 2027-01-31T09:30:00.250Z [default: the latest that there is]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    at: Option<WallTime>,
}

impl Place {
    pub fn destination(&self) -> anyhow::Result<Destination> {
        let url = match self.url.contains("://") {
            true => self.url.clone(),
            false => std::path::absolute(&self.url)?.display().to_string(),
        };
        let (endpoint, region) = (self.endpoint.clone(), self.region.clone());
        let destination = Destination { url, endpoint, region };
        archive::check(&destination).map_err(|why| anyhow!(why)).map(|()| destination)
    }

    pub fn read(&self) -> anyhow::Result<Contents> {
        let archive = archive::open(&self.destination()?).map_err(|why| anyhow!(why))?;
        runtime()?
            .block_on(Contents::read(archive))
            .with_context(|| format!("cannot use {}", self.url))
    }
}

impl Moment {
    /// Fails unless all that it takes to restore this moment is there, and sound.
    pub fn verify(&self) -> anyhow::Result<WallTime> {
        let contents = self.place.read()?;
        let refusal = |why| anyhow!("{why}.\n{}", windows(&contents).trim_end());
        let time = self.at.map_or_else(|| contents.latest(), Ok).map_err(refusal)?;
        let now = WallTime(0) + SystemTime::now().duration_since(SystemTime::UNIX_EPOCH)?;
        self.at.map_or(Ok(()), |at| contents.check_not_jumped_over(at, now)).map_err(refusal)?;
        let point = contents.at(time).map_err(refusal)?;
        runtime()?.block_on(point.verify())?;
        println!("The backup is sound for {}: {} shards.", shown(time), point.shard_count());
        Ok(time)
    }
}

pub fn windows(contents: &Contents) -> String {
    let line = |window: std::ops::RangeInclusive<WallTime>| {
        format!("Restorable from {} to {}\n", shown(*window.start()), shown(*window.end()))
    };
    let lines = String::from_iter(contents.windows().into_iter().map(line));
    if lines.is_empty() { "No moment is restorable.\n".into() } else { lines }
}

pub fn shown(time: WallTime) -> String {
    format_rfc3339_millis(SystemTime::UNIX_EPOCH + Duration::from_millis(time.0)).to_string()
}

fn parse_time(text: &str) -> anyhow::Result<WallTime> {
    Ok(WallTime(0) + parse_rfc3339_weak(text)?.duration_since(SystemTime::UNIX_EPOCH)?)
}
