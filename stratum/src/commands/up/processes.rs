//! The node processes of a local cluster.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::anyhow;
use futures::future::{join_all, select_all};
use rustix::process::{Pid, Signal, kill_process};
use stratum_types::NodeId;
use tokio::process::{Child, Command};

use super::plan::config_path;
use crate::node::config::Config;

const STOP_WAIT: Duration = Duration::from_secs(3);

pub(super) struct Process {
    pub node: NodeId,
    pub pid: u32,
    pub argv: Vec<String>,
    log: PathBuf,
    child: Child,
}

impl Process {
    fn start(dir: &Path, node: NodeId) -> anyhow::Result<Self> {
        let (program, config) = (std::env::current_exe()?, config_path(dir, node));
        let argv = [
            program.display().to_string(),
            "node".into(),
            "--config".into(),
            config.display().to_string(),
        ];
        let log = dir.join(format!("{node}.log"));
        let output = File::options().create(true).append(true).open(&log)?;
        let mut command = Command::new(&argv[0]);
        command.args(&argv[1..]).stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output);
        let child = command.kill_on_drop(true).spawn()?;
        Ok(Self { node, pid: child.id().unwrap_or_default(), argv: argv.into(), log, child })
    }

    async fn stop(mut self) {
        if let Some(pid) = self.child.id().and_then(|pid| Pid::from_raw(pid as i32)) {
            // All are stopping, so there is nobody to hand over to.
            let _ = kill_process(pid, Signal::INT);
        }
        // A paused node never sees the first signal.
        if tokio::time::timeout(STOP_WAIT, self.child.wait()).await.is_err() {
            let _ = self.child.kill().await;
        }
    }
}

/// It may be interrupted between one and the next.
pub(super) async fn start_all(
    dir: &Path,
    configs: &[Config],
    processes: &mut Vec<Process>,
) -> anyhow::Result<()> {
    for config in configs {
        processes.push(Process::start(dir, config.node)?);
        tokio::task::yield_now().await;
    }
    Ok(())
}

/// Waits for one of the processes to end, removes it, and says how it ended.
pub(super) async fn next_exit(processes: &mut Vec<Process>) -> anyhow::Error {
    if processes.is_empty() {
        return std::future::pending().await;
    }
    let (status, index, _) =
        select_all(processes.iter_mut().map(|it| Box::pin(it.child.wait()))).await;
    let Process { node, log, .. } = processes.remove(index);
    let how = status.map_or_else(|error| error.to_string(), |status| status.to_string());
    let text = fs::read_to_string(&log).unwrap_or_default();
    let complaint = text.lines().last().and_then(|line| line.strip_prefix("stratum: "));
    anyhow!(
        "{node} has ended ({how}): {}",
        complaint.map_or(format!("see {}", log.display()), Into::into)
    )
}

pub(super) async fn stop_all(processes: Vec<Process>) {
    join_all(processes.into_iter().map(Process::stop)).await;
}
