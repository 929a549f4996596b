//! The command that runs under a lock, with every process that it starts.

use std::io::{IsTerminal, stdin};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, bail};
use rustix::io::Errno;
use rustix::process::{
    Pid, Signal, WaitOptions, WaitStatus, getpid, kill_process, kill_process_group,
    set_child_subreaper, wait,
};
use tokio::signal::unix::{self, SignalKind};

const KILL_PAUSE: Duration = Duration::from_millis(10);

pub(super) struct Job {
    pid: Pid,
    /// A group takes a signal all at once, but it could not read a terminal.
    has_group: bool,
    /// Children that this process had before, such as the `tee` of a shell's `> >(tee log)`.
    others: Vec<Pid>,
    child_ended: unix::Signal,
}

impl Job {
    pub fn start(words: &[String], token: i64) -> anyhow::Result<Self> {
        let (program, arguments) = words.split_first().context("name a command after `--`")?;
        let (mut command, has_group) = (Command::new(program), !stdin().is_terminal());
        command.args(arguments).env("STRATUM_FENCING_TOKEN", token.to_string());
        if has_group {
            command.process_group(0);
        }
        // Its orphans then stay below this process, where they can be found.
        set_child_subreaper(Some(getpid()))?;
        let others = descendants(&[])?.iter().map(|it| it.pid).collect();
        let child_ended = unix::signal(SignalKind::child())?;
        let child = command.spawn().with_context(|| format!("cannot run {program}"))?;
        Ok(Self { pid: Pid::from_child(&child), has_group, others, child_ended })
    }

    /// Until the command itself ends. It reaps orphans meanwhile, and is safe to cancel.
    pub async fn wait(&mut self) -> std::io::Result<WaitStatus> {
        loop {
            match wait(WaitOptions::NOHANG)? {
                Some((pid, status)) if pid == self.pid => return Ok(status),
                Some(_orphan) => {}
                None => _ = self.child_ended.recv().await,
            }
        }
    }

    pub fn signal(&self, signal: Signal) {
        if self.has_group {
            let _ = kill_process_group(self.pid, signal);
            return;
        }
        // The terminal has sent its interrupt to the rest already.
        let all = (signal != Signal::INT).then(|| descendants(&self.others).unwrap_or_default());
        let rest = all.iter().flatten().map(|it| it.pid).filter(|&pid| pid != self.pid);
        for pid in [self.pid].into_iter().chain(rest) {
            let _ = kill_process(pid, signal);
        }
    }

    /// Returns once nothing of it runs, not even what has left its group.
    pub async fn kill(&self) -> anyhow::Result<()> {
        self.signal(Signal::KILL);
        // One look can miss a process that is started meanwhile, by a parent that then ends.
        let (mut quiet_looks, mut survivor) = (0, None);
        while quiet_looks < 2 {
            quiet_looks += 1;
            for Process { pid, is_running, .. } in descendants(&self.others)? {
                match kill_process(pid, Signal::KILL) {
                    _ if !is_running => {}
                    Err(Errno::PERM) => survivor = Some(pid),
                    _ => quiet_looks = 0,
                }
            }
            tokio::time::sleep(KILL_PAUSE).await;
        }
        let Some(pid) = survivor else { return Ok(()) };
        bail!("the command's process {pid} is another user's, and still runs; stop it now")
    }
}

#[derive(Clone, Copy)]
struct Process {
    pid: Pid,
    parent: Pid,
    is_running: bool,
}

impl Process {
    fn read(entry: std::fs::DirEntry) -> Option<Self> {
        let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
        let stat = std::fs::read(entry.path().join("stat")).ok()?;
        // They follow its name, which is in brackets and may have any bytes.
        let stat = String::from_utf8_lossy(&stat);
        let mut fields = stat.rsplit_once(')')?.1.split_whitespace();
        let is_running = fields.next()? != "Z";
        Some(Self { pid, parent: Pid::from_raw(fields.next()?.parse().ok()?)?, is_running })
    }
}

/// Every process below this one, parents first, but for `spared` and those below them.
fn descendants(spared: &[Pid]) -> anyhow::Result<Vec<Process>> {
    let entries = std::fs::read_dir("/proc").context("cannot list the processes in /proc")?;
    let mut rest = Vec::from_iter(entries.flatten().filter_map(Process::read));
    let (mut found, mut parents) = (Vec::new(), vec![getpid()]);
    while let Some(parent) = parents.pop() {
        for child in rest.extract_if(.., |it| it.parent == parent && !spared.contains(&it.pid)) {
            parents.push(child.pid);
            found.push(child);
        }
    }
    Ok(found)
}
