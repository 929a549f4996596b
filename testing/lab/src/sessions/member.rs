//! One session, which behaves as a ZooKeeper client does: it pings when idle, reads again when its
//! watch fires, and resumes at the next node when its connection fails.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, anyhow, bail, ensure};
use stratum_namespace::model::{Change, Code};
use stratum_namespace::protocol::opcode::{CLOSE_SESSION, PING};
use stratum_namespace::testing::calls::{self, Body, Call, EPHEMERAL};
use stratum_namespace::testing::client::{Answer, Client, Message, Refusal, Session, event};
use stratum_tls::Dialer;
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Plan;
use super::crew::{Done, Order};

const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Members take the frontends in turn. Roles go by rank, so that each is spread evenly over the
/// frontends, and over the crews.
impl Plan {
    pub(super) fn concerns(&self, member: u32, order: Order) -> bool {
        match order {
            Order::Expect { .. } => self.is_watcher(member),
            Order::Move => self.rank(member).is_multiple_of(3),
            Order::Join | Order::Check | Order::Leave => true,
        }
    }

    fn is_watcher(&self, member: u32) -> bool {
        let share = |count: u64| {
            count * u64::from(self.options.watchers) / u64::from(self.options.sessions)
        };
        share(self.rank(member)) != share(self.rank(member) + 1)
    }

    /// A member's place, when all are listed frontend by frontend.
    fn rank(&self, member: u32) -> u64 {
        let (frontends, all) = (self.frontends.len() as u64, u64::from(self.options.sessions));
        let (round, frontend) = (u64::from(member) / frontends, u64::from(member) % frontends);
        frontend * (all / frontends) + frontend.min(all % frontends) + round
    }
}

pub struct Member {
    plan: Arc<Plan>,
    number: u32,
    joining: Arc<Semaphore>,
    session: Session,
    client: Option<Client>,
    frontend: usize,
    is_watching: bool,
    /// When the watch fired, until that is reported.
    told: Option<SystemTime>,
    ping_due: Instant,
    dropped: u32,
}

impl Member {
    pub fn new(plan: Arc<Plan>, number: u32, joining: Arc<Semaphore>) -> Self {
        let (session, frontend, ping_due) =
            (Session::new(plan.timeout()), number as usize, Instant::now());
        let (client, is_watching, told, dropped) = Default::default();
        Self {
            plan,
            number,
            joining,
            session,
            client,
            frontend,
            is_watching,
            told,
            ping_due,
            dropped,
        }
    }

    pub async fn live(
        mut self,
        mut orders: mpsc::Receiver<Order>,
        report: mpsc::Sender<anyhow::Result<Done>>,
    ) {
        let living = async {
            while let Some(order) = self.idle(&mut orders).await? {
                let told = self.obey(order).await?.unwrap_or(SystemTime::UNIX_EPOCH);
                let done = Done { told, finished: SystemTime::now(), dropped: self.dropped };
                let _ = report.send(Ok(done)).await;
            }
            anyhow::Ok(())
        };
        if let Err(error) = living.await {
            let _ = report.send(Err(error.context(format!("session {}", self.number)))).await;
        }
    }

    async fn idle(&mut self, orders: &mut mpsc::Receiver<Order>) -> anyhow::Result<Option<Order>> {
        loop {
            let Some(client) = &mut self.client else { return Ok(orders.recv().await) };
            tokio::select! {
                biased;
                order = orders.recv() => return Ok(order),
                message = next_before(self.ping_due, client) => {
                    self.attend(message).await?;
                    ensure!(self.told.is_none() || !orders.is_empty(), "an event came with no change");
                }
            }
        }
    }

    /// Says when the event came, if one was expected.
    async fn obey(&mut self, order: Order) -> anyhow::Result<Option<SystemTime>> {
        match order {
            Order::Join => self.join().await?,
            Order::Expect { version } => {
                while self.told.is_none() {
                    self.receive().await?;
                }
                let read = self.watch().await?.version();
                ensure!(read == version, "it read version {read} after hearing of {version}");
                return Ok(self.told.take());
            }
            Order::Move => self.reconnect().await?,
            Order::Check => {
                let stat = self.ok(calls::exists(&self.own_path())).await?.stat;
                let owner = stat.map(|stat| stat.ephemeral_owner);
                ensure!(owner == Some(self.session.id), "its node belongs to {owner:?}");
            }
            Order::Leave => {
                let mut client = self.client.take().context("it has not joined")?;
                client.send([calls::call(CLOSE_SESSION, ())]).await;
                client.reply().await;
            }
        }
        ensure!(self.told.is_none(), "an event came with no change");
        Ok(None)
    }

    async fn join(&mut self) -> anyhow::Result<()> {
        let _turn = self.joining.clone().acquire_owned().await?;
        self.connect().await?;
        let made = self.ask(calls::create(&self.own_path(), EPHEMERAL)).await?;
        let was_made_before = self.dropped > 0 && made == Err(Code::NodeExists as i32);
        ensure!(made.is_ok() || was_made_before, "making its node gave {made:?}");
        self.watch().await?;
        // Real clients start at all times, so their pings do not come in waves.
        self.ping_due = Instant::now() + (self.session.timeout / 3).mul_f64(rand::random());
        Ok(())
    }

    async fn watch(&mut self) -> anyhow::Result<Body> {
        let read = self.ok(calls::get_and_watch(&self.watched_path())).await?;
        self.is_watching = true;
        Ok(read)
    }

    async fn ok(&mut self, call: Call) -> anyhow::Result<Body> {
        self.ask(call.clone()).await?.map_err(|code| anyhow!("{call:?} failed with {code}"))
    }

    /// Sends the call again on each new connection.
    async fn ask(&mut self, call: Call) -> anyhow::Result<Answer> {
        loop {
            let dropped = self.dropped;
            self.send(call.clone()).await;
            while self.dropped == dropped {
                if let Some(answer) = self.receive().await? {
                    return Ok(answer);
                }
            }
        }
    }

    async fn receive(&mut self) -> anyhow::Result<Option<Answer>> {
        let client = self.client.as_mut().context("it has not joined")?;
        let message = next_before(self.ping_due, client).await;
        self.attend(message).await
    }

    async fn attend(&mut self, heard: Heard) -> anyhow::Result<Option<Answer>> {
        match heard {
            Heard::Nothing => self.send(calls::call(PING, ())).await,
            Heard::Message(Message::Pong) => {}
            Heard::Message(Message::Reply(answer)) => return Ok(Some(*answer)),
            Heard::Message(Message::Event(heard)) => self.note(&heard)?,
            Heard::Closed => {
                self.dropped += 1;
                self.reconnect().await?;
            }
        }
        Ok(None)
    }

    fn note(&mut self, heard: &(i32, String)) -> anyhow::Result<()> {
        let is_awaited = self.is_watching && *heard == event(Change::Data, &self.watched_path());
        ensure!(is_awaited, "it got the event {heard:?}, which it was not waiting for");
        (self.is_watching, self.told) = (false, Some(SystemTime::now()));
        Ok(())
    }

    async fn send(&mut self, call: Call) {
        self.ping_due = Instant::now() + self.session.timeout / 3;
        if let Some(client) = &mut self.client {
            client.send([call]).await;
        }
    }

    /// Resumes the session at the next node, and restores its watch.
    async fn reconnect(&mut self) -> anyhow::Result<()> {
        loop {
            self.session = self.client.take().context("it has not joined")?.session;
            self.frontend += 1;
            self.connect().await?;
            let path = self.watched_path();
            let watched: &[&str] = if self.is_watching { &[&path] } else { &[] };
            self.send(calls::set_watches(self.session.last_seen, watched, &[], &[])).await;
            let client = self.client.as_mut().context("it has not joined")?;
            let (answer, missed) = (client.reply().await, std::mem::take(&mut client.events));
            missed.iter().try_for_each(|heard| self.note(heard))?;
            match answer {
                Some(Ok(_)) => return Ok(()),
                Some(Err(code)) => bail!("restoring its watch failed with {code}"),
                None => self.dropped += 1,
            }
        }
    }

    async fn connect(&mut self) -> anyhow::Result<()> {
        loop {
            let frontend = &self.plan.frontends[self.frontend % self.plan.frontends.len()];
            let connecting = dial(&self.plan.dialer, frontend, self.session.clone());
            match timeout(self.session.timeout / 3, connecting).await {
                Ok(Ok(client)) => {
                    (self.session, self.client) = (client.session.clone(), Some(client));
                    return Ok(());
                }
                Ok(Err(Refusal::Expired)) => bail!("it has expired"),
                Ok(Err(Refusal::Closed)) | Err(_) => {
                    (self.frontend, self.dropped) = (self.frontend + 1, self.dropped + 1);
                    sleep(RETRY_PAUSE.mul_f64(rand::random())).await;
                }
            }
        }
    }

    fn own_path(&self) -> String {
        format!("{}/{}", self.plan.members(), self.number)
    }

    fn watched_path(&self) -> String {
        if self.plan.is_watcher(self.number) { self.plan.news() } else { self.own_path() }
    }
}

/// The connection is reset when it is dropped. Closed in the usual way it would keep its port for a
/// minute, and with half of the ports to one frontend taken, Linux spends a millisecond on each
/// connect.
pub async fn dial(dialer: &Dialer, frontend: &str, session: Session) -> Result<Client, Refusal> {
    let stream = TcpStream::connect(frontend).await.map_err(|_| Refusal::Closed)?;
    stream.set_zero_linger().map_err(|_| Refusal::Closed)?;
    let stream = dialer.adopt(stream, frontend).await.map_err(|_| Refusal::Closed)?;
    Client::greet(Box::new(stream), session).await
}

enum Heard {
    Message(Message),
    Closed,
    Nothing,
}

async fn next_before(deadline: Instant, client: &mut Client) -> Heard {
    tokio::select! {
        biased;
        message = client.next() => message.map_or(Heard::Closed, Heard::Message),
        () = sleep_until(deadline) => Heard::Nothing,
    }
}
