//! `stratum-lab sessions`: what a crowd of namespace sessions costs, and how it is served.
//!
//! Each `member` of the crowd is one session, with an ephemeral node and a watch. A process may
//! open only so many files, so the crowd is split into `crew`s, each a process of its own. This
//! file gives them their orders, makes the changes, and watches the servers. Several machines
//! can each hold a part of one crowd: they keep in step through the namespace itself.

mod crew;
mod member;
mod report;

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, anyhow, ensure};
use clap::value_parser;
use serde::{Deserialize, Serialize};
use stratum_namespace::model::Code;
use stratum_namespace::protocol::opcode::CLOSE_SESSION;
use stratum_namespace::testing::calls::{self, Body, Call, PERSISTENT};
use stratum_namespace::testing::client::{Answer, Client, Session, TIMEOUT};
use stratum_tls::{Dialer, Files};
use tokio::time::sleep;

use self::crew::{Crews, Order};
use self::report::{Change, Report};
use stratum::cluster_file::Target;
use stratum::commands::bench::cpu::CpuMeter;
use stratum::commands::bench::driver;
use stratum::commands::bench::part::Part;
use stratum::commands::runtime;

/// A session that was lost has expired by this long after its timeout.
const EXPIRY_LAG_MAX: Duration = Duration::from_secs(2);
/// How long one part of a crowd waits for the others, and how often it looks.
const MEETING_WAIT: Duration = Duration::from_secs(180);
const MEETING_POLL: Duration = Duration::from_millis(100);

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
    /// Names a crowd that several machines hold. No earlier run may have used it
    #[arg(long, value_name = "NAME", requires = "part")]
    run: Option<String>,
    /// This machine's part of that crowd. The counts above are each part's. The parts take turns
    /// to make a change, so the difference between their clocks counts in the others' times
    #[arg(long, default_value = "1/1", requires = "run")]
    part: Part,
    /// Be one of the client processes
    #[arg(long, hide = true)]
    crew: bool,
}

/// What every member must know.
#[derive(Clone, Serialize, Deserialize)]
struct Plan {
    options: Options,
    frontends: Vec<String>,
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
        format!("{}/members-{}", self.root, self.options.part.index)
    }

    fn meetings(&self) -> String {
        format!("{}/meetings", self.root)
    }

    fn timeout(&self) -> Duration {
        Duration::from_secs(self.options.timeout)
    }
}

/// Prints the result, and fails if a session expired or was told anything wrong.
pub fn run(options: &Options, common: &driver::Options, target: &Target) -> anyhow::Result<()> {
    runtime()?.block_on(async {
        if options.crew {
            return crew::obey().await;
        }
        ensure!(options.watchers <= options.sessions, "--watchers may not exceed --sessions");
        let frontends = target.addresses(|node| node.zookeeper)?;
        ensure!(!frontends.is_empty(), "no node serves the namespace");
        let name = options.run.clone().unwrap_or_else(|| format!("{:x}", rand::random::<u64>()));
        let root = format!("/bench-{name}");
        let dialer = target.dialer()?;
        let tls = dialer.credentials().map(|it| it.files().clone());
        let plan = Plan { options: options.clone(), frontends, root, tls, dialer };
        let mut run = Run { crews: Crews::start(&plan)?, plan, version: 0, meetings: 0 };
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
    meetings: u32,
}

impl Run {
    async fn measure(
        &mut self,
        mut servers: Option<CpuMeter>,
        idle: Duration,
    ) -> anyhow::Result<Report> {
        let plan = &self.plan;
        let paths = [plan.root.clone(), plan.news(), plan.meetings(), plan.members()];
        for path in &paths {
            let made =
                exchange(&mut self.connect().await?, calls::create(path, PERSISTENT)).await?;
            let is_shared = *path != plan.members() && made == Err(Code::NodeExists as i32);
            ensure!(made.is_ok() || is_shared, "cannot make {path} ({made:?}); give a new --run");
        }
        let Options { sessions, watchers, changes, .. } = self.plan.options;
        let mut report = Report { sessions, watchers, ..Report::default() };

        let kib_before = servers.as_ref().map(CpuMeter::resident_kib);
        report.joining_ms = self.timed(Order::Join)?;
        eprintln!("{sessions} sessions joined in {:.0} ms", report.joining_ms);
        report.idle_cores = cores_used_over(idle, servers.as_mut()).await;
        report.kb_a_session = servers.as_ref().zip(kib_before).map(|(servers, before)| {
            servers.resident_kib().saturating_sub(before) as f64 * 1.024 / f64::from(sessions)
        });

        for _ in 0..changes {
            let change = self.change().await?;
            eprintln!("change {} was told in {:.0} ms", self.version, change.told_ms);
            report.changes.push(change);
        }

        self.meet().await?;
        report.moving_ms = self.timed(Order::Move)?;
        sleep(self.plan.timeout() + EXPIRY_LAG_MAX).await;
        self.timed(Order::Check)?;
        self.expect_members(sessions).await?;
        report.change_after_moving = self.change().await?;

        self.meet().await?;
        self.crews.tell(Order::Leave)?;
        report.dropped = self.crews.hear()?.dropped;
        self.expect_members(0).await?;
        // Of a shared crowd, other parts may still need them.
        for path in paths.iter().rev().filter(|_| self.plan.options.part.count == 1) {
            self.ask(calls::delete(path)).await?;
        }
        Ok(report)
    }

    /// Waits until every part has got this far. Each raises one node's version as it arrives.
    async fn meet(&mut self) -> anyhow::Result<()> {
        self.meetings += 1;
        let (path, all) = (self.plan.meetings(), self.meetings * self.plan.options.part.count);
        let (began, mut seen) = (Instant::now(), self.ask(calls::set(&path, "")).await?);
        while seen.version() < all as i32 {
            ensure!(began.elapsed() < MEETING_WAIT, "another part of the crowd has stopped");
            sleep(MEETING_POLL).await;
            seen = self.ask(calls::exists(&path)).await?;
        }
        Ok(())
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
        self.meet().await?;
        let Part { index, count } = self.plan.options.part;
        if self.version as u32 % count == index {
            let mut client = self.connect().await?;
            sleep(MEETING_POLL * 3).await;
            let now = serde_json::to_string(&SystemTime::now())?;
            finish_with(&mut client, calls::set(&self.plan.news(), &now)).await?;
        }
        let done = self.crews.hear()?;
        let began = serde_json::from_str(&self.ask(calls::get(&self.plan.news())).await?.text())?;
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
        for frontend in &self.plan.frontends {
            if let Ok(client) =
                member::dial(&self.plan.dialer, frontend, Session::new(TIMEOUT)).await
            {
                return Ok(client);
            }
        }
        Err(anyhow!("no node gives a session; see `stratum status`"))
    }
}

async fn finish_with(client: &mut Client, call: Call) -> anyhow::Result<Body> {
    exchange(client, call.clone()).await?.map_err(|code| anyhow!("{call:?} failed with {code}"))
}

/// Makes one call, and ends the session.
async fn exchange(client: &mut Client, call: Call) -> anyhow::Result<Answer> {
    client.send([call.clone()]).await;
    let answer = client.reply().await.with_context(|| format!("no reply to {call:?}"))?;
    client.send([calls::call(CLOSE_SESSION, ())]).await;
    client.reply().await;
    Ok(answer)
}

async fn cores_used_over(time: Duration, mut servers: Option<&mut CpuMeter>) -> Option<f64> {
    let (began, before) = (Instant::now(), servers.as_mut().map(|servers| servers.read()));
    sleep(time).await;
    Some((servers?.read() - before?) / began.elapsed().as_secs_f64())
}

fn milliseconds(from: SystemTime, until: SystemTime) -> f64 {
    until.duration_since(from).unwrap_or_default().as_secs_f64() * 1e3
}
