//! What applications build on the namespace: locks and watches.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use futures::future::{join_all, join3};
use stratum_host::Host;
use stratum_namespace::model::{Code, Stat};
use stratum_namespace::protocol::opcode::{CLOSE_SESSION, CREATE2};
use stratum_namespace::testing::calls::{self, Call, EPHEMERAL};
use stratum_namespace::testing::client::{Answer, TIMEOUT};
use tokio::time::{sleep, timeout};

use super::namespace::{NODES, insist, is_session_gone, outcome, path};
use super::session::{PATIENCE, Session};
use super::{Load, RECOVERY_WAIT};
use crate::chaos::record::{Micros, Object, Op, Outcome, Request, Role, now};

/// Its holders release it.
const SHARED: Object = Object::Lock(0);
/// Their holders idle for a while, then vanish and leave them to expire. Each has two rivals.
const ABANDONED: Range<u32> = 1..7;
/// Short, so that faults do end some sessions.
pub const LOCK_TIMEOUT: Duration = Duration::from_secs(4);
const PINGING_MAX: Duration = Duration::from_secs(20);
const CONTENDERS: usize = 3;
const HOLD: Duration = Duration::from_millis(40);
const PAUSE: Duration = Duration::from_millis(10);
const WATCHERS: usize = 3;
const WATCHED: Range<u32> = NODES - 4..NODES;

pub async fn offer(load: &Load<'_>, host: &Host) {
    let session = |lasts| Session::new(host, &load.frontends.namespace, lasts);
    let contenders = (0..CONTENDERS).map(|_| contend(load, session(LOCK_TIMEOUT)));
    let watchers = (0..WATCHERS).map(|_| watch(load, session(TIMEOUT)));
    let rivals = ABANDONED.chain(ABANDONED).map(|lock| abandon(load, host, Object::Lock(lock)));
    join3(join_all(contenders), join_all(watchers), join_all(rivals)).await;
}

fn take(lock: &str) -> Call {
    calls::call(CREATE2, (lock, "", calls::open_acl(), EPHEMERAL))
}

fn held(stat: Stat) -> Outcome {
    Outcome::Applied { version: stat.czxid.0.cast_unsigned(), zxid: 0 }
}

async fn contend(load: &Load<'_>, mut session: Session<'_>) {
    let lock = path(load, SHARED);
    while !load.is_over() {
        session.connect().await;
        if let Some(Ok(taken)) = session.ask(take(&lock)).await {
            hold(load, &mut session, taken.stat.unwrap_or_default()).await;
        } else if owner(&mut session, &lock).await == Some(session.state.id) {
            // The answer to an earlier attempt was lost.
            session.ask(calls::delete(&lock)).await;
        }
        sleep(PAUSE).await;
    }
}

/// The hold counts only if the session is seen to outlive it, by getting a write through.
async fn hold(load: &Load<'_>, session: &mut Session<'_>, taken: Stat) {
    let (op, lock) = (Op::begin(Role::Recipe, SHARED, Request::Hold), path(load, SHARED));
    sleep(HOLD).await;
    while !load.is_over() {
        session.connect().await;
        if session.state.id != taken.ephemeral_owner {
            return;
        }
        let until = now();
        let Some(owner) = owner(session, &lock).await else { continue };
        match session.ask(calls::delete(&lock)).await {
            None => {}
            Some(Err(code)) if is_session_gone(code) => {}
            Some(_) if owner == session.state.id => {
                load.record(op.end_at(until, held(taken)));
            }
            Some(_) => load.record(op.end_at(until, Outcome::Rejected)),
        }
        return;
    }
}

/// Zero if there is no such node.
async fn owner(session: &mut Session<'_>, lock: &str) -> Option<i64> {
    match session.ask(calls::exists(lock)).await? {
        Ok(found) => Some(found.stat?.ephemeral_owner),
        Err(code) => (code == Code::NoNode as i32).then_some(0),
    }
}

/// A session lives for its timeout after it was asked for, even if its client says no more.
async fn abandon(load: &Load<'_>, host: &Host, object: Object) {
    let (lock, mut last) = (path(load, object), None);
    while !load.is_over() {
        let (mut session, asked) =
            (Session::new(host, &load.frontends.namespace, LOCK_TIMEOUT), now());
        session.connect().await;
        if let Some(Ok(taken)) = session.ask(take(&lock)).await {
            let op = Op::begin(Role::Recipe, object, Request::Hold);
            let until = asked + session.state.timeout.as_micros() as Micros;
            let until = until.max(only_ping(load, &mut session).await);
            if op.began < until {
                load.record(op.end_at(until, held(taken.stat.unwrap_or_default())));
            }
            last = Some(session.state.id);
        } else {
            session.ask(calls::call(CLOSE_SESSION, ())).await;
        }
        sleep(40 * PAUSE).await;
    }
    if let Some(last) = last {
        await_expiry(load, Session::new(host, &load.frontends.namespace, TIMEOUT), object, last)
            .await;
    }
}

/// An idle holder believes in its lock for as long as its pings are answered, even by a node that
/// is cut off. Returns when the last such ping was sent.
async fn only_ping(load: &Load<'_>, session: &mut Session<'_>) -> Micros {
    let (end, mut believed) = (Instant::now() + PINGING_MAX.mul_f64(rand::random()), 0);
    while let Some(client) = &mut session.client
        && Instant::now() < end
        && !load.is_over()
    {
        let sent = now();
        let Ok(true) = timeout(PATIENCE, client.ping()).await else { break };
        believed = sent;
        sleep(10 * PAUSE).await;
    }
    believed
}

async fn await_expiry(load: &Load<'_>, mut session: Session<'_>, object: Object, abandoned: i64) {
    let (op, began) = (Op::begin(Role::ReadBack, object, Request::AwaitExpiry), Instant::now());
    while began.elapsed() < RECOVERY_WAIT {
        session.connect().await;
        if owner(&mut session, &path(load, object)).await.is_some_and(|it| it != abandoned) {
            return load.record(op.end(super::value::NOTHING));
        }
        sleep(5 * PAUSE).await;
    }
    load.record(op.end(Outcome::Unknown));
}

/// Keeps watches as a cache does, and looks behind them: a change must not show before its event.
async fn watch(load: &Load<'_>, session: Session<'_>) {
    let mut watcher = Watcher { load, session, armed: BTreeMap::new(), armed_in: (0, 0) };
    while !load.is_over() {
        watcher.round().await;
        sleep(PAUSE).await;
    }
    // Writes have stopped, so this round looks for the last change.
    insist(&mut watcher.session, calls::exists("/")).await;
    watcher.round().await;
}

struct Watcher<'a> {
    load: &'a Load<'a>,
    session: Session<'a>,
    /// The version at which each watch that has not fired was set.
    armed: BTreeMap<String, u64>,
    /// The session and the connection that have those watches.
    armed_in: (i64, u32),
}

impl Watcher<'_> {
    async fn round(&mut self) -> Option<()> {
        self.session.connect().await?;
        self.carry_watches_over().await?;
        for object in WATCHED.map(Object::Node) {
            let path = path(self.load, object);
            let op = Op::begin(Role::Recipe, object, Request::Read);
            let was_armed = self.armed.contains_key(&path);
            let get = if was_armed { calls::get(&path) } else { calls::get_and_watch(&path) };
            let seen = outcome(op.request, self.ask(get).await?);
            let request = match (self.armed.get(&path), seen) {
                (Some(&watched), _) => Request::Audit { watched },
                (None, Outcome::Saw { version, .. }) if !was_armed => {
                    self.armed.insert(path, version);
                    Request::Read
                }
                _ => Request::Read,
            };
            self.load.record(Op { request, ..op }.end(seen));
        }
        Some(())
    }

    async fn carry_watches_over(&mut self) -> Option<()> {
        let (id, connection) = (self.session.state.id, self.session.connection);
        if self.armed_in.0 != id {
            self.armed.clear();
        } else if self.armed_in.1 != connection {
            let paths = Vec::from_iter(self.armed.keys().map(String::as_str));
            let call = calls::set_watches(self.session.state.last_seen, &paths, &[], &[]);
            self.ask(call).await?.ok()?;
        }
        self.armed_in = (id, connection);
        Some(())
    }

    async fn ask(&mut self, call: Call) -> Option<Answer> {
        let answer = self.session.ask(call).await;
        for (_, path) in self.session.take_events() {
            self.armed.remove(&path);
        }
        answer
    }
}
