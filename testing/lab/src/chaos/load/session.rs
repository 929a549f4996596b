//! A namespace session that moves from frontend to frontend, as a ZooKeeper client's does.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use stratum_host::Host;
use stratum_namespace::testing::calls::Call;
use stratum_namespace::testing::client::{self, Answer, Client, Event, Refusal};
use tokio::time::{sleep, timeout};

/// How long a frontend may keep a client waiting before the client tries another.
pub const PATIENCE: Duration = Duration::from_secs(1);
const REDIAL_PAUSE: Duration = Duration::from_millis(20);

pub struct Session<'a> {
    host: &'a Host,
    frontends: &'a [String],
    pub state: client::Session,
    pub client: Option<Client>,
    /// Another for every connection in this process.
    pub connection: u32,
    /// Those of earlier connections that were not yet taken.
    events: Vec<Event>,
}

impl<'a> Session<'a> {
    pub fn new(host: &'a Host, frontends: &'a [String], timeout: Duration) -> Self {
        let state = client::Session::new(timeout);
        Self { host, frontends, state, client: None, connection: 0, events: Vec::new() }
    }

    /// Tries one frontend, unless it is connected. A session that has expired gives way to a new
    /// one.
    pub async fn connect(&mut self) -> Option<&mut Client> {
        static CONNECTIONS: AtomicU32 = AtomicU32::new(1);
        if self.client.is_none() {
            let frontend = &self.frontends[rand::random_range(0..self.frontends.len())];
            match timeout(PATIENCE, Client::connect(self.host, frontend, self.state.clone())).await
            {
                Ok(Ok(client)) => {
                    (self.state, self.client) = (client.session.clone(), Some(client));
                    self.connection = CONNECTIONS.fetch_add(1, Relaxed);
                }
                Ok(Err(Refusal::Expired)) => self.state = client::Session::new(self.state.timeout),
                Ok(Err(Refusal::Closed)) | Err(_) => sleep(REDIAL_PAUSE).await,
            }
        }
        self.client.as_mut()
    }

    pub fn hang_up(&mut self) {
        if let Some(client) = self.client.take() {
            self.state = client.session;
            self.events.extend(client.events);
        }
    }

    pub fn take_events(&mut self) -> Vec<Event> {
        self.events.extend(self.client.iter_mut().flat_map(|client| client.events.drain(..)));
        std::mem::take(&mut self.events)
    }

    /// Uses only the present connection, and hangs up if no answer comes.
    pub async fn ask(&mut self, call: Call) -> Option<Answer> {
        let client = self.client.as_mut()?;
        let asking = timeout(PATIENCE, async {
            client.send([call]).await;
            client.reply().await
        });
        let answer = asking.await.ok().flatten();
        if answer.is_none() {
            self.hang_up();
        }
        answer
    }
}
