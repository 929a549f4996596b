//! Faults of processes and of the network between them. Clients can always reach every node.

use std::fmt::Write;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Context;
use rustix::process::Signal;
use stratum_types::NodeId;

use super::Stage;
use super::root::RootChange;
use crate::chaos::record::{Micros, now};
use stratum::cluster_file::NodeEntry;
use stratum::commands::listed;

/// Shorter than it takes to be thought dead, so that a slow node stays in the way.
const SLOW_STOPPED: Duration = Duration::from_millis(90);
const SLOW_RUNNING: Duration = Duration::from_millis(10);
const LOSS: &str = "numgen random mod 100 < 15";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Healing starts it again.
    Kill,
    Pause,
    /// It runs for a tenth of the time.
    Slow,
    /// From every other node.
    Cut,
    /// What it sends is lost.
    Mute,
    /// What it is sent is lost.
    Deafen,
    /// From two of the healthy nodes, which the rest still reach.
    CutFromSome,
    /// Some packets are lost each way, so TCP is slow.
    Lossy,
}

impl Fault {
    pub const ALL: [Self; 8] = {
        use Fault::*;
        [Kill, Pause, Slow, Cut, Mute, Deafen, CutFromSome, Lossy]
    };
}

/// A fault that is in force.
#[must_use]
pub struct Inflicted {
    fault: Fault,
    victims: Vec<NodeId>,
    since: Micros,
    _rules: Option<RootChange>,
    _brake: Option<Brake>,
}

impl Inflicted {
    fn words(&self) -> String {
        format!("{:?} {}", self.fault, listed(&self.victims))
    }
}

impl Stage<'_> {
    pub fn inflict(&mut self, fault: Fault, victims: &[NodeId]) -> anyhow::Result<Inflicted> {
        let (since, mut rules, mut brake) = (now(), None, None);
        match fault {
            Fault::Kill => {
                victims.iter().for_each(|&node| self.cluster.node(node).signal(Signal::KILL));
                victims.iter().for_each(|&node| self.cluster.kill(node));
            }
            Fault::Pause => victims.iter().for_each(|&node| self.cluster.pause(node)),
            Fault::Slow => {
                let nodes = victims.iter().map(|&node| self.cluster.node(node).clone());
                brake = Some(Brake::on(nodes.collect()));
            }
            _ => rules = Some(self.drop_packets(fault, victims)?),
        }
        let victims = victims.into();
        let inflicted = Inflicted { fault, victims, since, _rules: rules, _brake: brake };
        eprintln!("{}", inflicted.words());
        Ok(inflicted)
    }

    pub fn heal(&mut self, inflicted: Inflicted) -> anyhow::Result<()> {
        self.mark(inflicted.since, inflicted.words());
        for &node in &inflicted.victims {
            match inflicted.fault {
                Fault::Kill => self.cluster.restart(node)?,
                Fault::Pause => self.cluster.resume(node),
                _ => {}
            }
        }
        Ok(())
    }

    /// Keeps a fault in force for as long as `act` takes.
    pub fn with_fault<T>(
        &mut self,
        fault: Fault,
        victims: &[NodeId],
        act: impl FnOnce(&mut Self) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let inflicted = self.inflict(fault, victims)?;
        let result = act(self).with_context(|| format!("in `{}`", inflicted.words()));
        self.heal(inflicted).and(result)
    }

    /// The rules name only this cluster's own loopback addresses.
    fn drop_packets(&self, fault: Fault, victims: &[NodeId]) -> anyhow::Result<RootChange> {
        let peers = match fault {
            Fault::CutFromSome => self.others(victims).into_iter().take(2).collect(),
            _ => self.cluster.ids(),
        };
        let chance = if fault == Fault::Lossy { LOSS } else { "" };
        let mut rules = String::new();
        for &victim in victims {
            for &peer in peers.iter().filter(|&&peer| peer != victim) {
                let outward = (fault != Fault::Deafen).then_some([victim, peer]);
                let inward = (fault != Fault::Mute).then_some([peer, victim]);
                for link in outward.into_iter().chain(inward) {
                    let [from, to] = link.map(|node| &self.cluster.node(node).host);
                    writeln!(rules, "ip saddr {from} ip daddr {to} {chance} drop")?;
                }
            }
        }
        let table = format!("table ip stratum_chaos_{:x}", rand::random::<u64>());
        let chain = format!("chain faults {{\ntype filter hook input priority 0\n{rules}}}");
        let (add, delete) = ("echo \"$1\" | nft -f -", format!("nft delete {table}"));
        RootChange::make(add, &delete, &format!("{table} {{\n{chain}\n}}"))
    }
}

/// Stops and wakes processes in turn, until it is dropped.
struct Brake(Option<(mpsc::Sender<()>, JoinHandle<()>)>);

impl Brake {
    fn on(nodes: Vec<NodeEntry>) -> Self {
        let (held, released) = mpsc::channel();
        let braking = thread::spawn(move || {
            while released.recv_timeout(SLOW_RUNNING) == Err(RecvTimeoutError::Timeout) {
                nodes.iter().for_each(|node| node.signal(Signal::STOP));
                thread::sleep(SLOW_STOPPED);
                nodes.iter().for_each(|node| node.signal(Signal::CONT));
            }
        });
        Self(Some((held, braking)))
    }
}

impl Drop for Brake {
    fn drop(&mut self) {
        if let Some((held, braking)) = self.0.take() {
            drop(held);
            let _ = braking.join();
        }
    }
}
