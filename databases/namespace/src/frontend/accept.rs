//! Takes connections, and keeps their number bounded.
//!
//! At the limit, a newcomer takes the place of the oldest stranger: a connection that has not yet
//! said who it is. So a flood of silent connections cannot lock real clients out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stratum_access::{Admission, Entrance, Permit, Right};
use stratum_frontend::until_evicted;
use stratum_host::{Connection, Task};
use tokio::sync::mpsc;

use super::hangup::Hangup;
use super::socket::Socket;
use super::{Frontend, WHOLE};

/// A storm of connections leaves other tasks a turn after this many.
const ACCEPTS_PER_TURN: u64 = 16;
/// How long a client may take over the last bytes that it is sent.
const FAREWELL_WAIT: Duration = Duration::from_secs(5);

/// What a connection's task tells the acceptor, by its number. Each is said once at most.
enum Progress {
    Greeted(u64),
    Ended(u64),
}

#[derive(Default)]
struct Connections {
    strangers: BTreeMap<u64, Task>,
    known: BTreeMap<u64, Task>,
}

impl Connections {
    fn len(&self) -> usize {
        self.strangers.len() + self.known.len()
    }

    fn note(&mut self, progress: Progress) {
        match progress {
            Progress::Greeted(number) => self.known.extend(self.strangers.remove_entry(&number)),
            Progress::Ended(number) => {
                self.strangers.remove(&number);
                self.known.remove(&number);
            }
        }
    }

    fn evict_stranger(&mut self) -> bool {
        self.strangers.pop_first().is_some()
    }
}

pub(super) async fn keep_accepting(frontend: &Arc<Frontend>, mut entrance: Entrance) {
    let (report, mut reports) = mpsc::unbounded_channel();
    let (mut connections, mut number) = (Connections::default(), 0);
    loop {
        frontend.traffic.connections.set(connections.len() as i64);
        let accepted = tokio::select! {
            biased;
            Some(progress) = reports.recv() => {
                connections.note(progress);
                continue;
            }
            accepted = entrance.accept() => accepted,
        };
        let Ok((admission, address)) = accepted else {
            // Most likely the process is out of files.
            connections.evict_stranger();
            frontend.back_off().await;
            continue;
        };
        if frontend.handle.replica().is_leaving() {
            continue;
        }
        number += 1;
        if connections.len() < frontend.settings.connections_max || connections.evict_stranger() {
            let attending = attend(frontend.clone(), admission, address, number, report.clone());
            connections.strangers.insert(number, frontend.host().spawn(attending));
        } else {
            frontend.host().mark("namespace.full");
        }
        if number.is_multiple_of(ACCEPTS_PER_TURN) {
            stratum_host::yield_now().await;
        }
    }
}

/// A connection's whole life.
async fn attend(
    frontend: Arc<Frontend>,
    admission: Admission,
    address: String,
    number: u64,
    report: mpsc::UnboundedSender<Progress>,
) {
    let why = match admission.await {
        Ok((stream, permit)) if permit.allows(Right::Read, WHOLE) => {
            let greeted = || drop(report.send(Progress::Greeted(number)));
            let account = permit.account();
            tokio::select! {
                biased;
                () = until_evicted(frontend.host(), &permit) => Hangup::NoRoom,
                why = account.schedule(frontend.host(), converse(&frontend, stream, &permit, address, greeted)) => why,
                () = permit.until_narrowed() => Hangup::Denied,
            }
        }
        _ => Hangup::Denied,
    };
    if why != Hangup::Finished {
        frontend.note_hangup(why);
    }
    let _ = report.send(Progress::Ended(number));
}

async fn converse(
    frontend: &Frontend,
    stream: Box<dyn Connection>,
    permit: &Permit,
    address: String,
    greeted: impl FnOnce(),
) -> Hangup {
    let mut socket = Socket::new(stream, permit.account());
    let Err(why) = async {
        let hello = frontend.hear_hello(&mut socket).await?;
        greeted();
        // Boxed, since every idle connection would otherwise keep room for it.
        let connection = Box::pin(frontend.welcome(&mut socket, hello, address)).await?;
        connection.run(permit).await
    }
    .await;
    if why == Hangup::Finished {
        frontend.note_hangup(why);
        let _ = frontend.host().timeout(FAREWELL_WAIT, socket.close()).await;
    }
    why
}

impl Frontend {
    fn note_hangup(&self, why: Hangup) {
        self.host().mark(why.mark());
        self.traffic.hung_up(why);
    }
}
