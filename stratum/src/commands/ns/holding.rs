//! Runs a command for as long as a lock is certainly held. `lock` and `elect` share it.
//!
//! If this process is itself paused or killed, nothing stops the command. That is what the fencing
//! token is for: it grows from each holder to the next, so a resource can refuse an old one.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use tokio::time::{Instant, sleep, timeout_at};
use zookeeper_client::Error;

use super::interrupts::Interrupts;
use super::job::Job;
use super::queue::Queue;
use super::{at, retrying};
use crate::commands::fencing_tokens;

/// From this timeout up, a node that cannot renew a session stops answering within a third of it.
/// So with a check every tenth, a session lasts for over half of its timeout after any check.
pub(super) const SESSION_SECONDS_MIN: u64 = 6;
const CHECKS_PER_TIMEOUT: u32 = 10;
/// As a shell reports a death by signal: this, plus the signal's number.
const SIGNALLED: i32 = 128;

pub(super) struct Claim<'a> {
    pub queue: Queue<'a>,
    /// The data of this claim's node.
    pub name: &'a str,
    pub wait: Duration,
}

impl Claim<'_> {
    /// The lock is given up when the session is closed.
    pub async fn run(&self, command: &[String]) -> anyhow::Result<ExitCode> {
        let (path, mut interrupts) = (self.queue.path, Interrupts::catch()?);
        let node = tokio::select! {
            signal = interrupts.next() => return Ok(exit_code(SIGNALLED + signal.as_raw())),
            node = self.queue.reach_front(self.name.as_bytes(), self.wait) => {
                node.map_err(at(path))?.with_context(|| format!("{path} is still held by another"))?
            }
        };
        let (token, certain_until) = self.check(&node).await?;
        let mut job = Job::start(command, fencing_tokens::variables(path, token.try_into()?)?)?;
        let mut losing = std::pin::pin!(self.until_in_doubt(&node, certain_until));
        loop {
            tokio::select! {
                status = job.wait() => {
                    let status = status?;
                    let signalled = SIGNALLED + status.terminating_signal().unwrap_or(0);
                    return Ok(exit_code(status.exit_status().unwrap_or(signalled)));
                }
                signal = interrupts.next() => job.signal(signal),
                why = &mut losing => {
                    job.kill().await.with_context(|| format!("{path} may have passed to another"))?;
                    bail!("the command was killed, since {path} may have passed to another: {why}");
                }
            }
        }
    }

    /// The fencing token, and until when nobody else can have the lock.
    async fn check(&self, node: &str) -> anyhow::Result<(i64, Instant)> {
        let ask = async || {
            let sent = Instant::now();
            let stat = self.queue.client.check_stat(node).await?.ok_or(Error::NoNode)?;
            Ok((stat.czxid, sent + self.queue.client.session_timeout() / 2))
        };
        retrying(&ask).await.map_err(at(node))
    }

    async fn until_in_doubt(&self, node: &str, mut certain_until: Instant) -> anyhow::Error {
        loop {
            let checking = async {
                sleep(self.queue.client.session_timeout() / CHECKS_PER_TIMEOUT).await;
                self.check(node).await
            };
            match timeout_at(certain_until, checking).await {
                Ok(Ok((_, until))) => certain_until = until,
                Ok(Err(why)) => return why,
                Err(_) => return anyhow!("the cluster does not answer"),
            }
        }
    }
}

fn exit_code(status: i32) -> ExitCode {
    ExitCode::from(status as u8)
}
