//! `stratum backup` and `stratum restore`.

pub(super) mod place;
pub mod restore;
mod waiting;

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use humantime_serde::re::humantime::format_duration;
use stratum_cluster::backup::{BackupStatus, Plan};
use stratum_services::backup::Schedule;
use stratum_stack::WallTime;

use self::place::{Moment, Place, shown};
use self::waiting::Waiting;
use crate::admin_client::{AdminClient, Forbidden};
use crate::cluster_file::Target;
use crate::node::typed::parse_duration;

const POLL_PAUSE: Duration = Duration::from_millis(200);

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
        /// Any moment this far back stays restorable [default: 7d, or the running plan's if longer]
        #[arg(long, value_parser = parse_duration)]
        keep: Option<Duration>,
    },
    /// Ship no more. What was shipped stays
    Stop,
    /// Show how far the backup has come, by what is in it
    Status,
    /// Wait until the backup holds all that is written now, and print that moment
    Wait {
        #[arg(long, default_value = "1h", value_parser = parse_duration)]
        timeout: Duration,
    },
    /// Show to which moments a backup can be restored. It needs no cluster
    List(Place),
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
            Command::List(place) => print!("{}", place::windows(&place.read()?)),
            Command::Verify(moment) => _ = moment.verify()?,
        }
        Ok(())
    }
}

fn status(admin: &AdminClient) -> anyhow::Result<BackupStatus> {
    admin.post("/v1/backup/status", &())
}

/// That each part is saved up to a moment does not say that all before it is still there.
fn check_restorable(admin: &AdminClient, moment: WallTime) -> anyhow::Result<()> {
    let path = format!("/v1/backup/status?restorable={}", moment.0);
    admin.post::<BackupStatus>(&path, &()).map(drop)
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
    let (began, mut waiting) = (Instant::now(), Waiting::default());
    loop {
        let waited = began.elapsed();
        let awaited = match status(admin) {
            Ok(status) => {
                status.plan.as_ref().context("backups are off; use `stratum backup start`")?;
                match waiting.note(&status, waited) {
                    Ok(moment) => match check_restorable(admin, moment) {
                        Ok(()) => return Ok(moment),
                        Err(why) => {
                            waiting = Waiting::default();
                            why.to_string()
                        }
                    },
                    Err(awaited) => awaited,
                }
            }
            Err(why) if why.is::<Forbidden>() => return Err(why),
            Err(why) => why.to_string(),
        };
        ensure!(began.elapsed() < timeout, "{awaited}");
        std::thread::sleep(POLL_PAUSE);
    }
}
