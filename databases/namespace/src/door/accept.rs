//! Takes connections, and keeps their number bounded.
//!
//! At the limit, a newcomer takes the place of the oldest stranger: a connection that has not yet
//! said who it is. So a flood of silent connections cannot lock real clients out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stratum_host::{Connection, Listener, Task};
use tokio::sync::mpsc;

use super::Door;
use super::hangup::Hangup;
use super::socket::Socket;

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

pub(super) async fn keep_accepting(door: &Arc<Door>, mut listener: Box<dyn Listener>) {
    let (report, mut reports) = mpsc::unbounded_channel();
    let (mut connections, mut number) = (Connections::default(), 0);
    loop {
        door.traffic.connections.set(connections.len() as i64);
        let accepted = tokio::select! {
            biased;
            Some(progress) = reports.recv() => {
                connections.note(progress);
                continue;
            }
            accepted = listener.accept() => accepted,
        };
        let Ok((stream, address)) = accepted else {
            // Most likely the process is out of files.
            connections.evict_stranger();
            door.back_off().await;
            continue;
        };
        if door.handle.replica().is_leaving() {
            continue;
        }
        number += 1;
        if connections.len() < door.settings.connections_max || connections.evict_stranger() {
            let attending = attend(door.clone(), stream, address, number, report.clone());
            connections.strangers.insert(number, door.host().spawn(attending));
        } else {
            door.host().mark("namespace.full");
        }
        if number.is_multiple_of(ACCEPTS_PER_TURN) {
            stratum_host::yield_now().await;
        }
    }
}

/// A connection's whole life.
async fn attend(
    door: Arc<Door>,
    stream: Box<dyn Connection>,
    address: String,
    number: u64,
    report: mpsc::UnboundedSender<Progress>,
) {
    let mut socket = Socket::new(stream, door.budget.share());
    let Err(why) = async {
        let hello = door.hear_hello(&mut socket).await?;
        let _ = report.send(Progress::Greeted(number));
        // Boxed, since every idle connection would otherwise keep room for it.
        let connection = Box::pin(door.welcome(&mut socket, hello, address)).await?;
        connection.run().await
    }
    .await;
    door.host().mark(why.mark());
    door.traffic.hung_up(why);
    if why == Hangup::Finished {
        let _ = door.host().timeout(FAREWELL_WAIT, socket.flush()).await;
    }
    let _ = report.send(Progress::Ended(number));
}
