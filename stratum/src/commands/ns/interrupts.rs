//! The signals that ask a program to end. They go to the command, which keeps the lock meanwhile.

use std::future::poll_fn;
use std::task::Poll;

use anyhow::Context;
use rustix::process::Signal;
use tokio::signal::unix::{self, SignalKind};

pub(super) struct Interrupts(Vec<(Signal, unix::Signal)>);

impl Interrupts {
    /// One that is ignored, as under `nohup`, stays so, and the command inherits that.
    pub fn catch() -> anyhow::Result<Self> {
        let (ignored, mut caught) = (ignored_signals()?, Vec::new());
        for signal in [Signal::INT, Signal::TERM, Signal::HUP] {
            if ignored & (1 << (signal.as_raw() - 1)) == 0 {
                caught.push((signal, unix::signal(SignalKind::from_raw(signal.as_raw()))?));
            }
        }
        Ok(Self(caught))
    }

    pub async fn next(&mut self) -> Signal {
        poll_fn(|context| {
            for (signal, arrivals) in &mut self.0 {
                if arrivals.poll_recv(context).is_ready() {
                    return Poll::Ready(*signal);
                }
            }
            Poll::Pending
        })
        .await
    }
}

/// Bit 0 stands for signal 1.
fn ignored_signals() -> anyhow::Result<u64> {
    let status = std::fs::read_to_string("/proc/self/status").context("cannot read /proc")?;
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    Ok(u64::from_str_radix(mask.context("/proc names no ignored signals")?.trim(), 16)?)
}
