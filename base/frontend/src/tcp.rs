//! A protocol of its own on a listener: takes connections, and keeps their number bounded.
//!
//! At the limit, a newcomer takes the place of the oldest stranger: a connection that has not yet
//! said who it is. So a flood of silent connections cannot lock real clients out. If there is no
//! stranger, the newcomer is heard briefly before it is turned away, so that it can renew a session.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use stratum_access::{Admission, Entrance, OverBudget, Permit};
use stratum_host::{Gauge, Host, Task};
use tokio::sync::mpsc;

use crate::grpc::ACCEPT_PAUSE;
use crate::{FramedSocket, until_evicted};

/// A storm of connections leaves other tasks a turn after this many.
const ACCEPTS_PER_TURN: u64 = 16;
/// That turn lasts until the threads run dry, or this long. So clients that are already connected find only a
/// few newcomers ahead of them, and the first newcomers do not wait for the last.
const DRY_WAIT_MAX: Duration = Duration::from_millis(3);
/// After a storm has lasted this long, it is more urgent to hear everyone.
const PACED_TIME_MAX: Duration = Duration::from_millis(250);
/// Callers that wait to be accepted for this long, without a break, are a backlog.
const ACCEPT_WAIT_MAX: Duration = Duration::from_millis(50);

/// What [`serve_tcp`] does with its connections.
pub trait Protocol: Send + Sync + 'static {
    /// Keep it below the process's limit of open files, with room for the store and the peers.
    fn connections_max(&self) -> usize;

    /// While this is false, new connections are closed at once. So they are while the node stops.
    fn is_open(&self) -> bool;

    /// Serves one connection, in its client's share of the thread. It must check the caller's
    /// rights, and yield every millisecond or so.
    fn converse(&self, caller: Caller<'_>) -> impl Future<Output = ()> + Send;

    /// Hears who a caller is for whom there is no room. The connection is then closed. Once it is
    /// `greeted`, it no longer gives way to newer ones.
    fn hear_surplus(&self, _: Caller<'_>) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// The node is too busy to hear its callers promptly.
    fn note_backlog(&self) {}

    /// A connection of this client was turned away unheard.
    fn note_backlog_of(&self, _client: &str) {}

    /// A connection was turned away, or its `converse` was dropped.
    fn note_closed(&self, why: Closed);
}

pub struct Caller<'a> {
    pub socket: FramedSocket,
    pub permit: &'a Permit,
    pub address: String,
    /// Call it once the caller has said who it is, so that it no longer gives way to newcomers.
    pub greeted: &'a (dyn Fn() + Sync),
}

/// Why a connection cannot go on, whatever its protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Closed {
    ClientLeft,
    FrameTooLong,
    /// It was not admitted, or has just lost some right.
    Denied,
    /// Its client or the node holds too much memory, and this connection more than its share.
    NoRoom,
}

impl From<std::io::Error> for Closed {
    fn from(_: std::io::Error) -> Self {
        Self::ClientLeft
    }
}

impl From<OverBudget> for Closed {
    fn from(_: OverBudget) -> Self {
        Self::NoRoom
    }
}

/// What a connection's task tells the acceptor, by its number. Each is said once at most.
enum Progress {
    Greeted(u64),
    /// Its client, which it names, has reached a quota.
    Surplus(u64, String),
    Ended(u64),
}

#[derive(Default)]
struct Connections {
    strangers: BTreeMap<u64, Task>,
    known: BTreeMap<u64, Task>,
    /// Each with its client, if that is known.
    surplus: BTreeMap<u64, (Task, Option<String>)>,
    /// They have as many places again, so that they keep no newcomer from being heard. The latest is last.
    greeted_surplus: Vec<(u64, (Task, Option<String>))>,
}

impl Connections {
    fn len(&self) -> usize {
        self.strangers.len() + self.known.len()
    }

    fn note(&mut self, progress: Progress) {
        match progress {
            Progress::Greeted(number) => {
                self.known.extend(self.strangers.remove_entry(&number));
                self.greeted_surplus.extend(self.surplus.remove_entry(&number));
            }
            Progress::Surplus(number, client) => {
                let task = self.strangers.remove(&number);
                self.surplus.extend(task.map(|task| (number, (task, Some(client)))));
            }
            Progress::Ended(number) => {
                self.strangers.remove(&number);
                self.known.remove(&number);
                self.surplus.remove(&number);
                self.greeted_surplus.retain(|it| it.0 != number);
            }
        }
    }

    fn evict_surplus(&mut self, places: usize) -> Option<(Task, Option<String>)> {
        let evicted = if self.surplus.len() > places {
            self.surplus.pop_first()
        } else if self.greeted_surplus.len() > places {
            self.greeted_surplus.pop()
        } else {
            None
        };
        evicted.map(|(_, connection)| connection)
    }

    fn evict_stranger(&mut self) -> bool {
        self.strangers.pop_first().is_some()
    }
}

/// Serves until it is dropped, which closes every connection. `open` shows how many there are.
pub async fn serve_tcp(
    host: &Host,
    mut entrance: Entrance,
    protocol: Arc<impl Protocol>,
    open: &Gauge,
) {
    let connections_max = protocol.connections_max();
    entrance.capacity = Some(connections_max);
    entrance.admit_surplus(connections_max);
    let (report, mut reports) = mpsc::unbounded_channel();
    let (mut connections, mut number) = (Connections::default(), 0);
    let (mut waiting_since, mut was_idle) = (host.now(), true);
    loop {
        match connections.evict_surplus(entrance.surplus_max) {
            Some((_, Some(client))) => protocol.note_backlog_of(&client),
            Some((_, None)) => protocol.note_backlog(),
            None => {}
        }
        open.set(connections.len() as i64);
        let accepted = tokio::select! {
            biased;
            Some(progress) = reports.recv() => {
                connections.note(progress);
                continue;
            }
            accepted = entrance.accept() => accepted,
            never = async { was_idle = true; std::future::pending().await } => never,
        };
        if std::mem::take(&mut was_idle) {
            waiting_since = host.now();
        }
        let Ok((mut admission, address)) = accepted else {
            // Most likely the process is out of files.
            connections.evict_stranger();
            host.sleep(ACCEPT_PAUSE).await;
            continue;
        };
        if !protocol.is_open() || entrance.shutdown.is_closed() {
            continue;
        }
        number += 1;
        let (is_surplus, client) = match connections.len() < connections_max {
            true => peek(&mut admission),
            // The stranger counts against quotas until its task has gone.
            false if connections.evict_stranger() => (false, None),
            false => (true, peek(&mut admission).1),
        };
        let attending = attend(
            host.clone(),
            protocol.clone(),
            admission,
            address,
            is_surplus,
            number,
            report.clone(),
        );
        if is_surplus {
            host.mark("frontend.full");
            connections.surplus.insert(number, (host.spawn(attending), client));
        } else {
            connections.strangers.insert(number, host.spawn(attending));
        }
        if number.is_multiple_of(ACCEPTS_PER_TURN) {
            let paused = host.now();
            stratum_host::yield_now().await;
            while paused - waiting_since < PACED_TIME_MAX
                && host.now() - paused < DRY_WAIT_MAX
                && host.have_clients_work()
            {
                stratum_host::yield_now().await;
            }
            if host.now() - waiting_since > ACCEPT_WAIT_MAX {
                protocol.note_backlog();
            }
        }
    }
}

/// Whether it is known already that the caller will not be served, and its client. Such a caller must take
/// no place, or a burst of them would evict strangers that have one.
fn peek(admission: &mut Admission) -> (bool, Option<String>) {
    let Some(outcome) = admission.now_or_never() else { return (false, None) };
    let is_welcome = outcome.as_ref().is_ok_and(|(_, permit)| !permit.is_surplus());
    let client = outcome.as_ref().ok().map(|(_, permit)| permit.account().client_name().into());
    *admission = Box::pin(std::future::ready(outcome));
    (!is_welcome, client)
}

/// A connection's whole life.
async fn attend(
    host: Host,
    protocol: Arc<impl Protocol>,
    admission: Admission,
    address: String,
    is_surplus: bool,
    number: u64,
    report: mpsc::UnboundedSender<Progress>,
) {
    let closed = match admission.await {
        Ok((stream, ref permit)) => {
            let (protocol, same, report) = (protocol.clone(), permit.clone(), report.clone());
            let conversing = async move {
                let greeted = &|| drop(report.send(Progress::Greeted(number)));
                let socket = FramedSocket::new(stream, same.account());
                let caller = Caller { socket, permit: &same, address, greeted };
                if is_surplus || same.is_surplus() {
                    let _ =
                        report.send(Progress::Surplus(number, same.account().client_name().into()));
                    protocol.hear_surplus(caller).await;
                } else {
                    protocol.converse(caller).await;
                }
            };
            tokio::select! {
                biased;
                () = until_evicted(&host, permit) => Some(Closed::NoRoom),
                // In a task of its own, so that a request does not poll the other two.
                () = host.run(permit.account().schedule(&host, conversing)) => None,
                () = permit.until_narrowed() => Some(Closed::Denied),
            }
        }
        Err(_) => Some(Closed::Denied),
    };
    closed.into_iter().for_each(|why| protocol.note_closed(why));
    let _ = report.send(Progress::Ended(number));
}
