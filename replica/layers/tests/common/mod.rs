//! A database that asks of the layers whatever a test tells it to.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_layers::liveness::KeepAlive;
use stratum_layers::time::Timer;
use stratum_stack::testing::TestShard;
use stratum_stack::{Abort, Addressed, Database, Description, Read, Txn, WallTime};

pub struct Bells;

#[derive(Clone, Serialize, Deserialize)]
pub enum Command {
    /// Notes the time under this number.
    Ring(u64),
    Set {
        key: u64,
        after: Duration,
        then: Box<Command>,
    },
    Cancel(u64),
    /// Rings `id` on expiry.
    Start {
        id: u64,
        timeout: Duration,
    },
    Stop(u64),
    /// Does it, and is then rejected.
    Regret(Box<Command>),
    /// Like `Start`, but its expiry leaves no room for another in the same entry.
    StartLarge {
        id: u64,
        timeout: Duration,
    },
    RingLong(u64),
    SuspendAll,
    RestartAll,
    /// Does nothing, after a poll of the clocks.
    Poll,
    /// Rings the bell after its time to live, and waits for no poll.
    Live(u64, Duration),
}

impl Database for Bells {
    const NAME: &'static str = "bells";
    type Command = Command;
    type Reply = WallTime;
    type Rejection = ();
    type Event = ();

    fn describe(command: &Command) -> Description {
        let needs_clock_poll = matches!(command, Command::Set { .. } | Command::Poll);
        Description { needs_clock_poll, ..Description::default() }
    }

    fn apply(
        &self,
        txn: &mut Txn,
        command: Command,
        _: &mut Vec<()>,
    ) -> Result<WallTime, Abort<()>> {
        let name = |key: u64| key.to_be_bytes().to_vec().into();
        match command {
            Command::Ring(bell) => {
                let mut rings: Vec<WallTime> =
                    txn.get_value(&bell.to_be_bytes())?.unwrap_or_default();
                rings.push(txn.now());
                txn.put_value(&bell.to_be_bytes(), &rings);
            }
            Command::Set { key, after, then } => {
                let (at, command) = (txn.now_at_most() + after, Addressed::to::<Self>(&then));
                txn.ask(Timer::Set { key: name(key), at, command });
            }
            Command::Poll => {}
            Command::Live(bell, ttl) => {
                let command = Addressed::to::<Self>(&Command::Ring(bell));
                txn.ask(Timer::After { key: name(bell), ttl, command });
            }
            Command::Cancel(key) => txn.ask(Timer::Cancel { key: name(key) }),
            Command::Start { id, timeout } => {
                let on_expiry = Addressed::to::<Self>(&Command::Ring(id));
                txn.ask(KeepAlive::Start { id, timeout, on_expiry });
            }
            Command::StartLarge { id, timeout } => {
                let on_expiry = Addressed::to::<Self>(&Command::RingLong(id));
                txn.ask(KeepAlive::Start { id, timeout, on_expiry });
            }
            Command::RingLong(bell) => {
                (0..3000).for_each(|_| txn.delete(b"nothing"));
                self.apply(txn, Command::Ring(bell), &mut Vec::new())?;
            }
            Command::Stop(id) => txn.ask(KeepAlive::Stop { id }),
            Command::SuspendAll => txn.ask(KeepAlive::SuspendAll),
            Command::RestartAll => txn.ask(KeepAlive::RestartAll),
            Command::Regret(command) => {
                self.apply(txn, *command, &mut Vec::new())?;
                return Err(Abort::Rejected(()));
            }
        }
        Ok(txn.now())
    }
}

/// Sends at once, and gives the time at which the command was applied.
pub fn send(
    shard: &TestShard,
    node: u32,
    command: Command,
) -> impl Future<Output = WallTime> + use<> {
    let sent = shard.database::<Bells>(node).propose(&command).into_future();
    async { sent.await.unwrap().unwrap_or_default() }
}

/// When a bell has rung, as far as a node has applied.
pub fn rings(shard: &TestShard, node: u32, bell: u64) -> Vec<WallTime> {
    let view = shard.database::<Bells>(node).read_stale().unwrap();
    view.get_value(&bell.to_be_bytes()).unwrap().unwrap_or_default()
}

pub async fn assert_replicas_agree(shard: &TestShard, replicas: u32) {
    for node in 2..=replicas {
        assert!(shard.contents(node).await == shard.contents(1).await, "n{node} differs from n1");
    }
}
