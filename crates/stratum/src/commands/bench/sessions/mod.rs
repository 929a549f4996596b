//! `stratum bench sessions`: what a crowd of namespace sessions costs, and how it is served.
//!
//! Each `member` of the crowd is one session, with an ephemeral node and a watch. A process may
//! open only so many files, so the crowd is split into `crew`s, each a process of its own. This
//! file gives them their orders, makes the changes, and watches the servers.

mod crew;
mod member;
mod report;

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, anyhow, ensure};
use clap::value_parser;
use serde::{Deserialize, Serialize};
use stratum_namespace::protocol::opcode::CLOSE_SESSION;
use stratum_namespace::testing::calls::{self, Body, Call, PERSISTENT};
use stratum_namespace::testing::client::{Client, Session, TIMEOUT};
use stratum_tls::{Dialer, Files};
use tokio::time::sleep;

use self::crew::{Crews, Order};
use self::report::{Change, Report};
use super::cpu::CpuMeter;
use super::driver;
use crate::cluster_file::Target;

/// A session that was lost has expired by this long after its timeout.
const EXPIRY_LAG_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, clap::Args, Serialize, Deserialize)]
#[group(id = "crowd")]
pub struct Options {
    /// They are spread evenly over the nodes
    #[arg(long, default_value_t = 60_000, value_parser = value_parser!(u32).range(1..))]
    sessions: u32,
    /// How many of them watch the node that changes. The others watch their own
    #[arg(long, default_value_t = 10_000, value_parser = value_parser!(u32).range(1..))]
    watchers: u32,
    /// How many changes to time, one after another
    #[arg(long, default_value_t = 10)]
    changes: u32,
    /// Each session's. It pings after a third of this, as Java's client does
    #[arg(long, default_value_t = 10, value_name = "SECONDS", value_parser = value_parser!(u64).range(4..=40))]
    timeout: u64,
    /// Sessions in each client process
    #[arg(long, default_value_t = 7_500, value_parser = value_parser!(u32).range(1..))]
    per_process: u32,
    /// Be one of those processes
    #[arg(long, hide = true)]
    crew: bool,
}

/// What every member must know.
#[derive(Clone, Serialize, Deserialize)]
struct Plan {
    options: Options,
    doors: Vec<String>,
    /// This run's own part of the namespace.
    root: String,
    tls: Option<Files>,
    #[serde(skip)]
    dialer: Dialer,
}

impl Plan {
    fn news(&self) -> String {
        format!("{}/news", self.root)
    }

    fn members(&self) -> String {
        format!("{}/members", self.root)
    }

    fn timeout(&self) -> Duration {
        Duration::from_secs(self.options.timeout)
    }
}

/// Prints the result, and fails if a session expired or was told anything wrong.
pub fn run(options: &Options, common: &driver::Options, target: &Target) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        if options.crew {
            return crew::obey().await;
        }
        ensure!(options.watchers <= options.sessions, "--watchers may not exceed --sessions");
        let doors = target.addresses(|node| node.zookeeper)?;
        ensure!(!doors.is_empty(), "no node serves the namespace");
        let root = format!("/bench-{:x}", rand::random::<u64>());
        let dialer = target.dialer()?;
        let tls = dialer.credentials().map(|it| it.files().clone());
        let plan = Plan { options: options.clone(), doors, root, tls, dialer };
        let mut run = Run { crews: Crews::start(&plan)?, plan, version: 0 };
        let idle = Duration::from_secs(common.seconds.into());
        run.measure(CpuMeter::of_servers(target), idle).await?.print(common.json);
        Ok(())
    })
}

struct Run {
    plan: Plan,
    crews: Crews,
    /// Of the node that changes.
    version: i32,
}

impl Run {
    async fn measure(
        &mut self,
        mut servers: Option<CpuMeter>,
        idle: Duration,
    ) -> anyhow::Result<Report> {
        let paths = [self.plan.root.clone(), self.plan.news(), self.plan.members()];
        for path in &paths {
            self.ask(calls::create(path, PERSISTENT)).await?;
        }
        let Options { sessions, watchers, changes, .. } = self.plan.options;
        let mut report = Report { sessions, watchers, ..Report::default() };

        let kib_before = servers.as_ref().map(CpuMeter::resident_kib);
        report.joining_ms = self.timed(Order::Join)?;
        report.idle_cores = cores_used_over(idle, servers.as_mut()).await;
        report.kb_a_session = servers.as_ref().zip(kib_before).map(|(servers, before)| {
            servers.resident_kib().saturating_sub(before) as f64 * 1.024 / f64::from(sessions)
        });

        for _ in 0..changes {
            report.changes.push(self.change().await?);
        }

        report.moving_ms = self.timed(Order::Move)?;
        sleep(self.plan.timeout() + EXPIRY_LAG_MAX).await;
        self.timed(Order::Check)?;
        self.expect_members(sessions).await?;
        report.change_after_moving = self.change().await?;

        self.crews.tell(Order::Leave)?;
        report.dropped = self.crews.hear()?.dropped;
        self.expect_members(0).await?;
        for path in paths.iter().rev() {
            self.ask(calls::delete(path)).await?;
        }
        Ok(report)
    }

    /// Milliseconds until the last member has carried it out.
    fn timed(&mut self, order: Order) -> anyhow::Result<f64> {
        let began = SystemTime::now();
        self.crews.tell(order)?;
        Ok(milliseconds(began, self.crews.hear()?.finished))
    }

    /// The clock starts before the write is sent.
    async fn change(&mut self) -> anyhow::Result<Change> {
        self.version += 1;
        self.crews.tell(Order::Expect { version: self.version })?;
        let mut client = self.connect().await?;
        sleep(Duration::from_millis(200)).await;
        let began = SystemTime::now();
        finish_with(&mut client, calls::set(&self.plan.news(), "news")).await?;
        let done = self.crews.hear()?;
        Ok(Change {
            told_ms: milliseconds(began, done.told),
            read_ms: milliseconds(began, done.finished),
        })
    }

    async fn expect_members(&self, expected: u32) -> anyhow::Result<()> {
        let stat = self.ask(calls::exists(&self.plan.members())).await?.stat;
        let found = stat.context("a reply has no Stat")?.num_children;
        ensure!(found == expected as i32, "{found} ephemeral nodes exist, and {expected} should");
        Ok(())
    }

    async fn ask(&self, call: Call) -> anyhow::Result<Body> {
        finish_with(&mut self.connect().await?, call).await
    }

    async fn connect(&self) -> anyhow::Result<Client> {
        let door = &self.plan.doors[0];
        let connected = member::dial(&self.plan.dialer, door, Session::new(TIMEOUT)).await;
        connected.map_err(|_| anyhow!("{door} gives no session; see `stratum status`"))
    }
}

/// Makes one call, and ends the session.
async fn finish_with(client: &mut Client, call: Call) -> anyhow::Result<Body> {
    client.send([call.clone()]).await;
    let answer = client.reply().await.with_context(|| format!("no reply to {call:?}"))?;
    client.send([calls::call(CLOSE_SESSION, ())]).await;
    client.reply().await;
    answer.map_err(|code| anyhow!("{call:?} failed with {code}"))
}

async fn cores_used_over(time: Duration, mut servers: Option<&mut CpuMeter>) -> Option<f64> {
    let (began, before) = (Instant::now(), servers.as_mut().map(|servers| servers.read()));
    sleep(time).await;
    Some((servers?.read() - before?) / began.elapsed().as_secs_f64())
}

fn milliseconds(from: SystemTime, until: SystemTime) -> f64 {
    until.duration_since(from).unwrap_or_default().as_secs_f64() * 1e3
}
