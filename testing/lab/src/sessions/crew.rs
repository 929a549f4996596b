//! The processes that hold the sessions. Each reads its orders as lines of JSON, and answers each
//! order with one line once all of its members have carried it out.

use std::io::{BufRead, BufReader, Write};
use std::ops::Range;
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use stratum_tls::Dialer;
use tokio::sync::{Semaphore, mpsc};

use super::Plan;
use super::member::Member;

/// The first connections are made this many at a time. Those after a move are made all at once.
const JOINING_MAX: usize = 256;
/// A member that takes longer over an order never will finish it.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Open a session, make an ephemeral node, and set a watch.
    Join,
    /// For the watchers: wait for an event, read this version, and watch again.
    Expect {
        version: i32,
    },
    /// For a third: drop the connection, and resume at the next node.
    Move,
    /// Make sure that the session still owns its node.
    Check,
    Leave,
}

/// How one member carried out an order, or the worst of many.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Done {
    /// When the event came, if one was expected.
    pub told: SystemTime,
    pub finished: SystemTime,
    /// How many connections have failed, from the start.
    pub dropped: u32,
}

impl Done {
    const NOTHING: Self =
        Self { told: SystemTime::UNIX_EPOCH, finished: SystemTime::UNIX_EPOCH, dropped: 0 };

    fn and(self, other: Self) -> Self {
        Self {
            told: self.told.max(other.told),
            finished: self.finished.max(other.finished),
            dropped: self.dropped + other.dropped,
        }
    }
}

/// The crews, as the bench sees them. Dropping this ends them.
pub struct Crews(Vec<Crew>);

struct Crew {
    process: Child,
    orders: ChildStdin,
    answers: BufReader<ChildStdout>,
}

impl Crews {
    pub fn start(plan: &Plan) -> anyhow::Result<Self> {
        let (all, each) = (plan.options.sessions, plan.options.per_process);
        let shares = (0..all).step_by(each as usize).map(|at| at..all.min(at.saturating_add(each)));
        shares.map(|members| Crew::start(plan, members)).collect::<Result<_, _>>().map(Self)
    }

    pub fn tell(&mut self, order: Order) -> anyhow::Result<()> {
        self.0.iter_mut().try_for_each(|crew| write_line(&mut crew.orders, &order))
    }

    /// Blocks until the last order has been carried out.
    pub fn hear(&mut self) -> anyhow::Result<Done> {
        self.0.iter_mut().try_fold(Done::NOTHING, |all, crew| {
            let done = read_line(&mut crew.answers)?;
            Ok(all.and(done.context("a client process has failed, for the reason above")?))
        })
    }
}

impl Crew {
    fn start(plan: &Plan, members: Range<u32>) -> anyhow::Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["sessions", "--crew"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = command.spawn()?;
        let pipes = process.stdin.take().zip(process.stdout.take());
        let (orders, answers) = pipes.context("a client process has no pipes")?;
        let mut crew = Self { process, orders, answers: BufReader::new(answers) };
        write_line(&mut crew.orders, &(plan, members)).map(|()| crew)
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

/// A crew's own side. It ends with its input, or when a member finds something wrong.
pub async fn obey() -> anyhow::Result<()> {
    stratum::node::allow_all_open_files();
    let (mut plan, numbers): (Plan, Range<u32>) = read_input().await?.context("no plan came")?;
    plan.dialer = plan.tls.clone().map(Dialer::with_tls).transpose()?.unwrap_or_default();
    let (plan, joining) = (Arc::new(plan), Arc::new(Semaphore::new(JOINING_MAX)));
    let (report, mut reports) = mpsc::channel(numbers.len().max(1));
    let members: Vec<_> = numbers
        .map(|number| {
            let (tell, orders) = mpsc::channel(1);
            let member = Member::new(plan.clone(), number, joining.clone());
            tokio::spawn(member.live(orders, report.clone()));
            (number, tell)
        })
        .collect();

    while let Some(order) = read_input().await? {
        let concerned = members.iter().filter(|(number, _)| plan.concerns(*number, order));
        let told = concerned.map(|(_, tell)| tell.try_send(order)).filter(Result::is_ok).count();
        let mut all = Done::NOTHING;
        for left in (1..=told).rev() {
            let done = tokio::time::timeout(PATIENCE, reports.recv()).await.ok().flatten();
            all =
                all.and(done.with_context(|| format!("{left} sessions are stuck at {order:?}"))??);
        }
        // A member that fails between orders takes no more of them, and has left word.
        reports.try_recv().ok().transpose()?;
        write_line(&mut std::io::stdout(), &all)?;
    }
    Ok(())
}

async fn read_input<T>() -> anyhow::Result<Option<T>>
where
    T: serde::de::DeserializeOwned + Send + 'static,
{
    tokio::task::spawn_blocking(|| read_line(&mut std::io::stdin().lock())).await?
}

fn read_line<T: serde::de::DeserializeOwned>(from: &mut impl BufRead) -> anyhow::Result<Option<T>> {
    from.lines().next().map(|line| Ok(serde_json::from_str(&line?)?)).transpose()
}

fn write_line(to: &mut impl Write, value: &impl Serialize) -> anyhow::Result<()> {
    Ok(to.write_all((serde_json::to_string(value)? + "\n").as_bytes())?)
}
