//! How a command names a backup, and a point in it.

use std::io::{IsTerminal, Write, stderr, stdin, stdout};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, anyhow, ensure};
use humantime_serde::re::humantime::{format_rfc3339_millis, parse_rfc3339_weak};
use stratum_cluster::backup::{Contents, Destination, Fate, Named, Restorable, Waited, Wanted};
use stratum_services::backup::BackupError;
use stratum_stack::WallTime;

use crate::admin_client::AdminClient;
use crate::commands::{confirm, listed, runtime};
use crate::node::archive;
use crate::node::typed::parse_path;

/// For the last writes of what is to be restored, which may still be on their way.
const SHIPPING_WAIT: Duration = Duration::from_secs(10);
const CHECK_PAUSE: Duration = Duration::from_millis(200);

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
    /// Take the last restore point up to then. Such as 2027-01-31T09:30:00.250Z; in UTC unless it ends
    /// like +02:00 [default: the latest that there is]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    at: Option<WallTime>,
    /// Take the restore point of this number, whatever the clocks said; see `backup list --points`
    #[arg(long, value_name = "N", conflicts_with = "at")]
    point: Option<u64>,
    /// Accept a point in which some shard, such as one that was down, lacks its latest writes
    #[arg(long)]
    pub allow_behind: bool,
    /// In a backup from before format 8, take --at by the shards' own time, even if that was ahead of
    /// the wall clocks
    #[arg(long, requires = "at")]
    shard_time: bool,
}

#[derive(clap::Args)]
pub struct Consent {
    /// Do not ask before taking a point that is earlier than --at, or may lack writes that the backup should have
    #[arg(long)]
    pub yes: bool,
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
    /// Fails unless all that it takes to restore the whole cluster is there, and sound.
    pub fn verify(&self, has_consent: bool) -> anyhow::Result<Restorable> {
        verified(self.choose(&self.read()?, has_consent, &mut stdout())?)
    }

    fn read(&self) -> anyhow::Result<Contents> {
        Ok(self.place.read()?.allowing_behind(self.allow_behind))
    }

    /// For a restore of one table or instance into `cluster`. Unless a point is named, it takes the last
    /// state. If that may lack writes, it waits a while for the backup, and then asks.
    pub fn choose_named(
        &self,
        named: &Named,
        cluster: &AdminClient,
        has_consent: bool,
        notes: &mut impl Write,
    ) -> anyhow::Result<Restorable> {
        let runtime = runtime()?;
        let read = || anyhow::Ok(runtime.block_on(self.read()?.of(named))?);
        let mut contents = read()?;
        if self.at.is_some() || self.point.is_some() {
            return self.choose(&contents, has_consent, notes);
        }
        let fate: Option<Fate> = cluster.post("/v1/backup/fate", &(contents.id(), named))?;
        // The latest whole point of an instance that lives on is all that was asked for.
        let wanted = match named {
            Named::Dataset { .. } => runtime.block_on(contents.last_point())?,
            Named::Instance(_) => None,
        };
        let last = |contents: &Contents| {
            let mut chosen = runtime.block_on(contents.last(fate))?;
            if let Some(last) = wanted.filter(|_| chosen.point < wanted) {
                let why = format!("point {last} is the last that has it, and is not whole");
                chosen.shortfall.get_or_insert(why);
            }
            Ok(chosen)
        };
        let is_whole =
            |it: &Result<Restorable, _>| it.as_ref().is_ok_and(|it| it.shortfall.is_none());
        let (deadline, mut chosen) = (Instant::now() + SHIPPING_WAIT, last(&contents));
        if fate.is_some() && !is_whole(&chosen) {
            let path = format!("/v1/backup/wait?timeout_ms={}", SHIPPING_WAIT.as_millis());
            let _the_archive_will_show = cluster.post::<Waited>(&path, &());
        }
        while !is_whole(&chosen) {
            let is_last_look = Instant::now() >= deadline;
            contents = read()?;
            chosen = last(&contents);
            if is_last_look {
                break;
            }
            std::thread::sleep(CHECK_PAUSE);
        }
        let chosen = chosen.map_err(|why| refusal(why, &contents))?;
        note_behind(&chosen, notes)?;
        accept_shortfall(&chosen, has_consent, notes)?;
        Ok(chosen)
    }

    /// Without consent to an earlier point than `--at`, it asks for that. What the point lacks goes to `notes`.
    fn choose(
        &self,
        contents: &Contents,
        has_consent: bool,
        notes: &mut impl Write,
    ) -> anyhow::Result<Restorable> {
        let refusal = |why| refusal(why, contents);
        let wanted =
            self.at.map(Wanted::At).or(self.point.map(Wanted::Point)).unwrap_or(Wanted::Latest);
        let chosen = runtime()?.block_on(contents.choose(wanted));
        if let Some(time) = self
            .at
            .filter(|_| !self.shard_time && !chosen.as_ref().is_ok_and(|it| it.point.is_some()))
        {
            let now = WallTime(0) + SystemTime::now().duration_since(SystemTime::UNIX_EPOCH)?;
            contents.check_unambiguous(time, now).map_err(refusal)?;
        }
        let chosen = chosen.map_err(refusal)?;
        note_behind(&chosen, notes)?;
        accept_shortfall(&chosen, has_consent, notes)?;
        if let Some((at, point)) = self.at.filter(|_| chosen.is_earlier).zip(chosen.point) {
            let earlier = format!(
                "point {point}, of {}, is {:.3} s earlier than {}, and lacks what was written in between",
                shown(chosen.time),
                (at - chosen.time).as_secs_f64(),
                shown(at)
            );
            ensure!(
                has_consent || can_ask(),
                "the nearest restore {earlier}; pass --yes or --point {point} to take it"
            );
            writeln!(notes, "The nearest restore {earlier}.")?;
            ensure!(has_consent || confirm("Take it?")?, "nothing was restored");
        }
        Ok(chosen)
    }
}

/// Reads all that it needs.
pub fn verified(chosen: Restorable) -> anyhow::Result<Restorable> {
    runtime()?.block_on(chosen.verify())?;
    let point = chosen.point.map(|number| format!(", in point {number}")).unwrap_or_default();
    let (time, shards) = (shown(chosen.time), chosen.shard_count());
    println!("The backup is sound for {time}: {shards} shards{point}.");
    Ok(chosen)
}

fn refusal(why: BackupError, contents: &Contents) -> anyhow::Error {
    anyhow!("{why}.\n{}", windows(contents).unwrap_or_default().trim_end())
}

fn note_behind(chosen: &Restorable, notes: &mut impl Write) -> std::io::Result<()> {
    if chosen.behind.is_empty() {
        return Ok(());
    }
    writeln!(notes, "These shards may lack their latest writes: {}.", listed(&chosen.behind))
}

fn accept_shortfall(
    chosen: &Restorable,
    has_consent: bool,
    notes: &mut impl Write,
) -> anyhow::Result<()> {
    let Some(why) = &chosen.shortfall else { return Ok(()) };
    let doubt =
        format!("the backup has it as of {}, but may lack later writes: {why}", shown(chosen.time));
    ensure!(
        has_consent || can_ask(),
        "{doubt}. Pass --yes to take it, or see `stratum backup status` and try again"
    );
    writeln!(notes, "Note: {doubt}.")?;
    ensure!(has_consent || confirm("Take it?")?, "nothing was restored");
    Ok(())
}

fn can_ask() -> bool {
    stdin().is_terminal() && stderr().is_terminal()
}

pub fn windows(contents: &Contents) -> anyhow::Result<String> {
    let line = |window: std::ops::RangeInclusive<WallTime>| {
        format!("Restorable from {} to {}\n", shown(*window.start()), shown(*window.end()))
    };
    let lines = String::from_iter(runtime()?.block_on(contents.windows())?.into_iter().map(line));
    Ok(if lines.is_empty() { "No moment is restorable.\n".into() } else { lines })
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
