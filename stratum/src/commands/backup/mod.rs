//! `stratum backup` and `stratum restore`.

mod legacy;
pub(super) mod place;
pub mod restore;

use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use humantime_serde::re::humantime::format_duration;
use stratum_cluster::backup::{BackupStatus, Plan, Waited};
use stratum_services::backup::Schedule;
use stratum_stack::WallTime;

use self::place::{Moment, Place, shown};
use crate::admin_client::{AdminClient, Forbidden};
use crate::cluster_file::Target;
use crate::commands::{listed, runtime};
use crate::node::typed::parse_duration;

const POLL_PAUSE: Duration = Duration::from_millis(200);
/// As long as a log is kept for a slow archive.
const CALL_TIME_MAX: Duration = Duration::from_secs(300);

const DEFAULT_KEEP: Duration = Duration::from_secs(7 * 24 * 3600);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Back up from now on, or change where to and how
    Start {
        #[command(flatten)]
        place: Place,
        /// How often the log is shipped, and so about how much is lost with the whole cluster
        #[arg(long, default_value = "10s", value_parser = parse_duration)]
        ship_every: Duration,
        /// A restore replays up to this much of the log
        #[arg(long, default_value = "6h", value_parser = parse_duration)]
        snapshot_every: Duration,
        /// Any point this far back stays restorable [default: 7d, or the running plan's if longer]
        #[arg(long, value_parser = parse_duration)]
        keep: Option<Duration>,
    },
    /// Ship no more. What was shipped stays
    Stop,
    /// Show how far the backup has come, by what is in it
    Status,
    /// Wait until the backup holds all that is written now, and print the time to restore to
    Wait {
        #[arg(long, default_value = "1h", value_parser = parse_duration)]
        timeout: Duration,
    },
    /// Show to which times a backup can be restored. It needs no cluster
    List {
        #[command(flatten)]
        place: Place,
        /// Show each restore point, with its number and any shards that are behind in it
        #[arg(long)]
        points: bool,
    },
    /// Read and check all that a restore would use. It needs no cluster
    Verify(Moment),
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let admin = || AdminClient::of(&self.target);
        match self.command {
            Command::Start { place, ship_every, snapshot_every, keep } => {
                let path = format!("/v1/backup/start?keep_is_default={}", keep.is_none());
                let keep = keep.unwrap_or(DEFAULT_KEEP);
                let schedule = Schedule { ship_every, snapshot_every, keep };
                let plan = Plan { destination: place.destination()?, schedule };
                admin()?.post::<()>(&path, &plan)?;
                println!("Backing up to {}; see `stratum backup status`.", plan.destination.url);
            }
            Command::Stop => admin()?.post("/v1/backup/stop", &())?,
            Command::Status => print_status(&status(&admin()?)?),
            Command::Wait { timeout } => println!("{}", shown(wait(&admin()?, timeout)?)),
            Command::List { place, points: false } => print!("{}", place::windows(&place.read()?)?),
            Command::List { place, points: true } => print_points(&place)?,
            Command::Verify(moment) => _ = moment.verify(true)?,
        }
        Ok(())
    }
}

fn status(admin: &AdminClient) -> anyhow::Result<BackupStatus> {
    admin.post("/v1/backup/status", &())
}

fn print_points(place: &Place) -> anyhow::Result<()> {
    for point in runtime()?.block_on(place.read()?.points())? {
        let behind = point.behind().next().map(|_| format!("  behind: {}", listed(point.behind())));
        println!("{:<10} {}{}", point.number, shown(point.label), behind.unwrap_or_default());
    }
    Ok(())
}

/// The map and each shard, with how far it is saved.
fn parts(status: &BackupStatus) -> impl Iterator<Item = (String, Option<WallTime>)> {
    let shards = status.shards.iter().map(|(shard, &time)| (shard.to_string(), time));
    [("the map".to_owned(), status.map)].into_iter().chain(shards)
}

fn print_status(status: &BackupStatus) {
    let Some(Plan { destination, schedule }) = &status.plan else {
        return println!("Backups are off.");
    };
    let [ship, snapshot, keep] =
        [schedule.ship_every, schedule.snapshot_every, schedule.keep].map(format_duration);
    println!(
        "To {}: the log every {ship}, snapshots every {snapshot}, kept for {keep}.",
        destination.url
    );
    for (part, time) in parts(status) {
        let Some(time) = time else {
            println!("  {part}: not saved yet");
            continue;
        };
        let is_late = status.now - time > 3 * schedule.ship_every + Duration::from_secs(5);
        let late = if is_late { "; it is BEHIND, and its leader's log says why" } else { "" };
        println!("  {part}: saved up to {} ({:.1?} ago){late}", shown(time), status.now - time);
    }
}

fn wait(admin: &AdminClient, timeout: Duration) -> anyhow::Result<WallTime> {
    let (began, mut for_moment) = (Instant::now(), legacy::Waiting::default());
    loop {
        let waited = began.elapsed();
        let found = match status(admin) {
            Ok(status) => {
                status.plan.as_ref().context("backups are off; use `stratum backup start`")?;
                match status.takes_points {
                    true => wait_for_point(admin, timeout.saturating_sub(waited)),
                    false => for_moment.find_moment(admin, &status, waited),
                }
            }
            Err(why) => Err(why),
        };
        match found {
            Ok(time) => return Ok(time),
            Err(why) if why.is::<Forbidden>() => return Err(why),
            Err(why) => ensure!(began.elapsed() < timeout, "{why}"),
        }
        std::thread::sleep(POLL_PAUSE);
    }
}

fn wait_for_point(admin: &AdminClient, patience: Duration) -> anyhow::Result<WallTime> {
    // A new call sees a change of the plan.
    let millis = patience.min(CALL_TIME_MAX).as_millis();
    match admin.post(&format!("/v1/backup/wait?timeout_ms={millis}"), &())? {
        Waited::Whole { label, .. } => Ok(label),
        Waited::Lacking(why) => Err(anyhow!(why)),
    }
}
