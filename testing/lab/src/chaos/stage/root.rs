//! Changes to this machine that need root, and must not outlive the run.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, ensure};

/// A shell makes the change, waits for its input to close, and undoes the change. The kernel
/// closes that input however this process ends, even by `kill -9`.
pub struct RootChange(Child);

impl RootChange {
    /// Both are shell commands, which see `argument` as `$1`.
    pub fn make(change: &str, undo: &str, argument: &str) -> anyhow::Result<Self> {
        let script = format!(
            "trap '' INT TERM HUP PIPE; PATH=$PATH:/usr/sbin:/sbin
             {change} || exit; echo made; cat >/dev/null; {undo}"
        );
        let mut shell =
            Command::new(if rustix::process::geteuid().is_root() { "env" } else { "sudo" });
        shell.args(["sh", "-c", &script, "sh", argument]);
        let advice = || {
            format!(
                "cannot run `{change}` as root, which this scenario needs; run it as root or as \
                 a user who may sudo, after `scripts/setup test`"
            )
        };
        let child = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let (mut made, mut said) = (Self(child.with_context(advice)?), String::new());
        BufReader::new(made.0.stdout.take().expect("it is piped")).read_line(&mut said)?;
        ensure!(said == "made\n", advice());
        Ok(made)
    }
}

impl Drop for RootChange {
    fn drop(&mut self) {
        // This closes its input first.
        let _ = self.0.wait();
    }
}
