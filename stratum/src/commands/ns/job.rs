//! The command that runs under a lock, with every process that it starts.

use std::io::{IsTerminal, Write, stderr, stdin};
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
/// Nothing tells when a process has left the session.
const LOOK_PAUSE: Duration = Duration::from_millis(100);

pub(super) struct Job {
    pid: Pid,
    /// This program's own process.
    own: Process,
    /// A group takes a signal all at once, but it could not read a terminal.
    has_group: bool,
    /// Children that this process had before, such as the `tee` of a shell's `> >(tee log)`.
    others: Vec<Pid>,
    child_ended: unix::Signal,
    /// The command's own, once it has ended.
    status: Option<WaitStatus>,
    was_signalled: bool,
}

impl Job {
    pub fn start(words: &[String], variables: [(&str, String); 2]) -> anyhow::Result<Self> {
        let (program, arguments) = words.split_first().context("name a command after `--`")?;
        let (mut command, has_group) = (Command::new(program), !stdin().is_terminal());
        command.args(arguments).envs(variables);
        if has_group {
            command.process_group(0);
        }
        // Its orphans then stay below this process, where they can be found.
        set_child_subreaper(Some(getpid()))?;
        let own = Process::read(getpid()).context("cannot read /proc")?;
        let others = descendants(&[])?.iter().map(|it| it.pid).collect();
        let child_ended = unix::signal(SignalKind::child())?;
        let child = command.spawn().with_context(|| format!("cannot run {program}"))?;
        let pid = Pid::from_child(&child);
        Ok(Self { pid, own, has_group, others, child_ended, status: None, was_signalled: false })
    }

    /// Until the command has ended, and all that it started. A daemon, which has a session of its
    /// own, may stay if the command ended by itself. It is safe to cancel.
    pub async fn wait(&mut self) -> anyhow::Result<WaitStatus> {
        let status = self.wait_for_command().await?;
        let is_cut_short = self.was_signalled || status.signaled();
        let session = self.own.session;
        let is_awaited = |it: &Process| it.is_running && (is_cut_short || it.session == session);
        // One look can miss a process that is started meanwhile, by a parent that then ends.
        let (mut quiet_looks, mut pauses) = (0, 0);
        while quiet_looks < 2 {
            quiet_looks += 1;
            if let Some(step) = descendants(&self.others)?.into_iter().find(is_awaited) {
                (quiet_looks, pauses) = (0, pauses + 1);
                if pauses == 10 {
                    tell_of(step.pid);
                }
                tokio::time::sleep(LOOK_PAUSE).await;
            }
            while let Ok(Some(_orphan)) = wait(WaitOptions::NOHANG) {}
        }
        Ok(status)
    }

    /// It reaps orphans meanwhile.
    async fn wait_for_command(&mut self) -> std::io::Result<WaitStatus> {
        loop {
            if let Some(status) = self.status {
                return Ok(status);
            }
            match wait(WaitOptions::NOHANG)? {
                Some((pid, status)) => self.status = (pid == self.pid).then_some(status),
                None => _ = self.child_ended.recv().await,
            }
        }
    }

    pub fn signal(&mut self, signal: Signal) {
        self.was_signalled = true;
        let all = descendants(&self.others).unwrap_or_default();
        // A group is signalled whole, which also reaches a process that is just being started.
        let leaders = all.iter().map(|it| it.pid).chain(self.has_group.then_some(self.pid));
        let mut groups = Vec::new();
        for leader in leaders {
            if !groups.contains(&Some(leader)) && kill_process_group(leader, signal).is_ok() {
                groups.push(Some(leader));
            }
        }
        // The terminal has sent its interrupt to the rest of this program's group already.
        let is_told = |it: &Process| {
            signal == Signal::INT && it.group == self.own.group && it.pid != self.pid
        };
        for process in all.iter().filter(|it| !groups.contains(&it.group) && !is_told(it)) {
            let _ = kill_process(process.pid, signal);
        }
    }

    /// Returns once nothing of it runs, not even what has left its group.
    pub async fn kill(&mut self) -> anyhow::Result<()> {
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

/// The write fails after a hangup, and blocks behind a pager. The lock must be watched all the same.
fn tell_of(pid: Pid) {
    let words = format!("the command has ended, and the lock is kept until its process {pid} has");
    let _ = std::thread::Builder::new().spawn(move || writeln!(stderr(), "{words}"));
}

#[derive(Clone, Copy)]
struct Process {
    pid: Pid,
    /// These are unknown if they are in another PID namespace.
    parent: Option<Pid>,
    group: Option<Pid>,
    session: Option<Pid>,
    is_running: bool,
}

impl Process {
    fn read(pid: Pid) -> Option<Self> {
        let stat = std::fs::read(format!("/proc/{pid}/stat")).ok()?;
        // They follow its name, which is in brackets and may have any bytes.
        let stat = String::from_utf8_lossy(&stat);
        let mut fields = stat.rsplit_once(')')?.1.split_whitespace();
        // The state is only its first thread's, which may end before the others.
        let has_more_threads = fields.clone().nth(17)?.parse::<u32>().ok()? > 1;
        let is_running = fields.next()? != "Z" || has_more_threads;
        let mut next_pid = || Pid::from_raw(fields.next()?.parse().ok()?);
        Some(Self { pid, parent: next_pid(), group: next_pid(), session: next_pid(), is_running })
    }
}

/// Every process below this one, parents first, but for `spared` and those below them.
fn descendants(spared: &[Pid]) -> anyhow::Result<Vec<Process>> {
    let entries = std::fs::read_dir("/proc").context("cannot list the processes in /proc")?;
    let pid_of =
        |entry: std::fs::DirEntry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?);
    let mut rest = Vec::from_iter(entries.flatten().filter_map(pid_of).filter_map(Process::read));
    let (mut found, mut parents) = (Vec::new(), vec![getpid()]);
    while let Some(parent) = parents.pop() {
        for child in
            rest.extract_if(.., |it| it.parent == Some(parent) && !spared.contains(&it.pid))
        {
            parents.push(child.pid);
            found.push(child);
        }
    }
    Ok(found)
}
