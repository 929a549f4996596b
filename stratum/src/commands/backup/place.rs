//! How a command names a backup, and a moment in it.

use std::time::{Duration, SystemTime};

use anyhow::{Context, anyhow};
use humantime_serde::re::humantime::{format_rfc3339_millis, parse_rfc3339_weak};
use stratum_cluster::backup::{Contents, Destination};
use stratum_stack::WallTime;

use crate::commands::runtime;
use crate::node::archive;
use crate::node::typed::parse_path;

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
    /// Such as 2027-01-31T09:30:00.250Z; in UTC unless it ends like +02:00 [default: the latest that there is]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    at: Option<WallTime>,
    /// Take --at by the shards' own time, even if that was ahead of the wall clocks
    #[arg(long, requires = "at")]
    shard_time: bool,
}

impl Place {
    pub fn destination(&self) -> anyhow::Result<Destination> {
        let url = match self.url.contains("://") {
            true => self.url.clone(),
            false => std::path::absolute(parse_path(&self.url)?)?.display().to_string(),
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
        self.verify_in(&self.place.read()?)
    }

    /// The same, for a part of the backup.
    pub fn verify_in(&self, contents: &Contents) -> anyhow::Result<WallTime> {
        let refusal = |why| anyhow!("{why}.\n{}", windows(contents).trim_end());
        let time = self.at.map_or_else(|| contents.latest(), Ok).map_err(refusal)?;
        let now = WallTime(0) + SystemTime::now().duration_since(SystemTime::UNIX_EPOCH)?;
        if self.at.is_some() && !self.shard_time {
            contents.check_unambiguous(time, now).map_err(refusal)?;
        }
        let runtime = runtime()?;
        let point = runtime.block_on(contents.at(time)).map_err(refusal)?;
        runtime.block_on(point.verify())?;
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

/// `humantime` passes over whatever follows a fraction, so the zone is taken off first.
fn parse_time(text: &str) -> anyhow::Result<WallTime> {
    let after_seconds = text.get("2027-01-31T09:30:00".len()..).unwrap_or_default();
    let is_digit = |it: char| it.is_ascii_digit();
    let zone =
        after_seconds.strip_prefix('.').map_or(after_seconds, |it| it.trim_start_matches(is_digit));
    let local = parse_rfc3339_weak(&text[..text.len() - zone.len()])?;
    let ahead = minutes_ahead(zone).context("end the time with Z, or with a zone like +02:00")?;
    let local = local.duration_since(SystemTime::UNIX_EPOCH)?.as_millis() as u64;
    local.checked_add_signed(-ahead * 60_000).map(WallTime).context("it is before 1970")
}

fn minutes_ahead(zone: &str) -> Option<i64> {
    let number = |digits: [u8; 2], limit| {
        let value = |sum, digit: &u8| Some(10 * sum + i64::from(char::from(*digit).to_digit(10)?));
        digits.iter().try_fold(0, value).filter(|&number| number < limit)
    };
    match *zone.as_bytes() {
        [] | [b'Z'] => Some(0),
        [sign @ (b'+' | b'-'), h1, h2, b':', m1, m2] => {
            let minutes = 60 * number([h1, h2], 24)? + number([m1, m2], 60)?;
            Some(if sign == b'+' { minutes } else { -minutes })
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_times_zone_is_obeyed_or_the_time_is_refused() {
        let parsed = |end: &str| parse_time(&format!("2027-01-31T11:30:00{end}")).ok().map(shown);
        for (end, utc) in [
            (".250+02:00", "09:30:00.250"),
            (".250999-05:30", "17:00:00.250"),
            ("+02:00", "09:30:00.000"),
            (".25Z", "11:30:00.250"),
            ("", "11:30:00.000"),
        ] {
            assert_eq!(parsed(end), Some(format!("2027-01-31T{utc}Z")), "{end}");
        }
        for end in [".250+0200", ".250+02", ".250 CET", ".250Z+02:00", "+24:00", ".2é", "5"] {
            assert_eq!(parsed(end), None, "{end}");
        }
    }
}
