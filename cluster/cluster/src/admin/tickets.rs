//! Keeps a command that its operator has given up on from undoing a later one.
//!
//! A request can arrive late, and a node can freeze half-way through one. So each subject has a register,
//! and a command brings the version that its caller has just been told: its ticket. Its first change
//! spends the ticket, which voids all others. Only a caller who still waits can bring a new one.

use std::sync::Arc;

use bytes::Bytes;
use stratum_log::{MetaError, MetaStore, Swap, Version, Versioned};
use stratum_types::{LogId, NodeId};
use tokio::sync::{Mutex, Notify};

use super::{AdminError, unavailable};
use crate::Node;
use crate::map::{from_json, to_json};

/// Commands on one subject can undo each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    Access,
    Backup,
    Instances,
    Layers,
    Upgrade,
    Node(NodeId),
    Shard(LogId),
}

impl Subject {
    fn key(self) -> String {
        match self {
            Self::Access => "tickets/access".into(),
            Self::Backup => "tickets/backup".into(),
            Self::Instances => "tickets/instances".into(),
            Self::Layers => "tickets/layers".into(),
            Self::Upgrade => "tickets/upgrade".into(),
            Self::Node(node) => format!("tickets/{node}"),
            Self::Shard(shard) => format!("tickets/{shard}"),
        }
    }
}

/// Its register has the ticket that was valid after the last drop of that name had spent its own.
fn drop_key(instance: &str) -> String {
    format!("tickets/instances/{instance}")
}

fn dropped_at(register: &Versioned) -> u64 {
    from_json(&register.value).unwrap_or(0)
}

pub enum Ticketed<T> {
    Ran(T),
    /// The command may have begun. It can be given again with this ticket.
    Void(u64),
}

struct Ticket {
    key: String,
    brought: Version,
    /// What the register is at, unless another command has come first.
    expected: Mutex<Version>,
    voided: Notify,
}

tokio::task_local! {
    static TICKET: Arc<Ticket>;
    /// The ticket that was valid when a command that only adds began.
    static BEGAN_AT: u64;
}

impl Node {
    /// A command that brings no ticket voids others, and is never void itself.
    pub async fn run_with_ticket<T>(
        &self,
        subject: Subject,
        ticket: Option<u64>,
        command: impl Future<Output = T>,
    ) -> Result<Ticketed<T>, AdminError> {
        let Some(brought) = ticket.map(Version) else {
            self.void_tickets(subject).await?;
            return Ok(Ticketed::Ran(command.await));
        };
        let version = self.valid_ticket(subject).await?;
        if brought != version {
            return Ok(Ticketed::Void(version.0));
        }
        let (expected, voided) = (Mutex::new(brought), Notify::new());
        let ticket = Arc::new(Ticket { key: subject.key(), brought, expected, voided });
        let running = TICKET.scope(ticket.clone(), async {
            let outcome = command.await;
            // One that found nothing to change must void the others too.
            if *ticket.expected.lock().await == brought {
                self.check_ticket().await.map_err(unavailable)?;
            }
            Ok(Ticketed::Ran(outcome))
        });
        tokio::select! {
            biased;
            outcome = running => outcome,
            () = ticket.voided.notified() => Ok(Ticketed::Void(self.valid_ticket(subject).await?.0)),
        }
    }

    /// For a command that only adds, and cannot be given again once it has begun. It voids no other.
    pub async fn begin_with_ticket<T>(
        &self,
        subject: Subject,
        ticket: Option<u64>,
        command: impl Future<Output = T>,
    ) -> Result<Ticketed<T>, AdminError> {
        let Version(valid) = self.valid_ticket(subject).await?;
        if ticket.is_some_and(|brought| brought != valid) {
            return Ok(Ticketed::Void(valid));
        }
        Ok(Ticketed::Ran(BEGAN_AT.scope(valid, command).await))
    }

    /// Supersedes every command that has begun to make an instance of this name, however far it has come.
    /// One that has recorded its shard is then on the map, and any other will find this note.
    pub(crate) async fn supersede_makers_of(&self, instance: &str) -> Result<(), AdminError> {
        self.check_ticket().await.map_err(unavailable)?;
        let (key, Version(spent)) =
            (drop_key(instance), self.valid_ticket(Subject::Instances).await?);
        let mut register = self.meta().read(&key).await.map_err(unavailable)?;
        while dropped_at(&register) < spent {
            let swapping = self.meta().swap(&key, register.version, to_json(&spent));
            let (Swap::Done(now) | Swap::Lost(now)) = swapping.await.map_err(unavailable)?;
            register = now;
        }
        Ok(())
    }

    /// Call it once the instance's shard is recorded.
    pub(crate) async fn is_maker_superseded(&self, instance: &str) -> Result<bool, AdminError> {
        let Ok(began_at) = BEGAN_AT.try_with(|ticket| *ticket) else { return Ok(false) };
        let register = self.meta().read(&drop_key(instance)).await.map_err(unavailable)?;
        Ok(dropped_at(&register) > began_at)
    }

    async fn valid_ticket(&self, subject: Subject) -> Result<Version, AdminError> {
        self.refresh_own_map().await?;
        Ok(self.meta().read(&subject.key()).await.map_err(unavailable)?.version)
    }

    pub(crate) async fn void_tickets(&self, subject: Subject) -> Result<(), AdminError> {
        let (key, version) = (subject.key(), self.valid_ticket(subject).await?);
        // If this loses, the winner has voided them.
        self.meta().swap(&key, version, Bytes::new()).await.map(drop).map_err(unavailable)
    }

    /// Never returns within a command whose ticket is void. Call it after reading what is to be changed,
    /// and make the change depend on that reading, so that no later command fits between the two.
    /// For that, a command must write its record even if it finds nothing to change.
    pub(crate) async fn check_ticket(&self) -> Result<(), MetaError> {
        let Ok(ticket) = TICKET.try_with(Arc::clone) else { return Ok(()) };
        let mut expected = ticket.expected.lock().await;
        if *expected == ticket.brought {
            if let Swap::Done(spent) =
                self.meta().swap(&ticket.key, *expected, Bytes::new()).await?
            {
                *expected = spent.version;
                return Ok(());
            }
        } else if self.meta().read(&ticket.key).await?.version == *expected {
            return Ok(());
        }
        ticket.voided.notify_one();
        std::future::pending().await
    }
}
