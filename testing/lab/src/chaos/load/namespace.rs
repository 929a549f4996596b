//! The namespace's load: sessions that pipeline gets and sets.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::future::{join, join_all};
use stratum_host::Host;
use stratum_host::real::{self, Tcp};
use stratum_namespace::model::Code;
use stratum_namespace::protocol::opcode::SET_DATA;
use stratum_namespace::testing::calls::{self, ANY_VERSION, Call, PERSISTENT};
use stratum_namespace::testing::client::{Answer, Client, TIMEOUT};
use tokio::time::{timeout, timeout_at};

use super::direct::{PROBE_PATIENCE, PROBES_A_SECOND};
use super::session::{PATIENCE, Session};
use super::{HOT_KEYS, Load, Pace, RECOVERY_WAIT, draw_key, recipes, value};
use crate::chaos::record::{Object, Op, Outcome, Request, Role, now};
use stratum::node::network;

pub const NODES: u32 = 64;
/// A write waits for its session's earlier reads, and they for earlier writes. So on a slow disk
/// one session cannot go much faster than this.
const RATE_A_SESSION: u32 = 50;
const UNANSWERED_MAX: usize = 2000;
const VALUE_BYTES: u32 = 32;

pub fn path(load: &Load, object: Object) -> String {
    format!("/{}/{object:?}", load.name())
}

pub async fn prepare(load: &Load<'_>) -> anyhow::Result<()> {
    with_host(load, async |host| {
        let mut session = Session::new(host, &load.frontends.namespace, TIMEOUT);
        let nodes = (0..NODES).map(|key| path(load, Object::Node(key)));
        for path in [format!("/{}", load.name())].into_iter().chain(nodes) {
            let create = calls::create(&path, PERSISTENT);
            let answer = insist(&mut session, create).await.context("the namespace is silent")?;
            if let Some(code) = answer.err().filter(|&code| code != Code::NodeExists as i32) {
                anyhow::bail!("cannot create {path}: error {code}");
            }
        }
        Ok(())
    })
    .await
}

pub async fn offer(load: &Load<'_>) -> anyhow::Result<()> {
    with_host(load, async |host| {
        let (frontends, sessions) =
            (&load.frontends.namespace, load.options.namespace_rate.div_ceil(RATE_A_SESSION));
        let users = (0..sessions).map(|_| (&frontends[..], Role::Load, RATE_A_SESSION, PATIENCE));
        let probes =
            frontends.chunks(1).map(|it| (it, Role::Probe, PROBES_A_SECOND, PROBE_PATIENCE));
        let pipelines = users.chain(probes).map(|(frontends, role, rate, patience)| {
            let pipeline = Pipeline { load, role, rate, patience, unanswered: VecDeque::new() };
            pipeline.run(Session::new(host, frontends, TIMEOUT))
        });
        join(join_all(pipelines), recipes::offer(load, host)).await;
        Ok(())
    })
    .await
}

pub async fn read_back(load: &Load<'_>) -> anyhow::Result<()> {
    with_host(load, async |host| {
        let mut session = Session::new(host, &load.frontends.namespace, TIMEOUT);
        for object in (0..NODES).map(Object::Node) {
            let op = Op::begin(Role::ReadBack, object, Request::Read);
            let get = calls::get(&path(load, object));
            let Some(answer) = insist(&mut session, get).await else { break };
            load.record(op.end(outcome(op.request, answer)));
        }
        Ok(())
    })
    .await
}

/// The bare client dials through a host, and a host wants a folder.
async fn with_host(
    load: &Load<'_>,
    work: impl AsyncFnOnce(&Host) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    if load.frontends.namespace.is_empty() {
        return Ok(());
    }
    let folder = tempfile::tempdir()?;
    let network = network::over(Tcp { source: None }, load.frontends.dialer.credentials().cloned());
    work(&real::host_on(network, folder.path())?).await
}

pub async fn insist(session: &mut Session<'_>, call: Call) -> Option<Answer> {
    let began = Instant::now();
    while began.elapsed() < RECOVERY_WAIT {
        session.connect().await;
        if let Some(answer) = session.ask(call.clone()).await {
            return Some(answer);
        }
    }
    None
}

pub fn is_session_gone(code: i32) -> bool {
    code == Code::SessionExpired as i32 || code == Code::SessionMoved as i32
}

/// Of a get or a set.
pub fn outcome(request: Request, answer: Answer) -> Outcome {
    let body = match answer {
        Ok(body) => body,
        Err(code) if is_session_gone(code) => return Outcome::Refused,
        Err(_) => return Outcome::Garbled,
    };
    let (stat, data) = (body.stat.unwrap_or_default(), body.data.unwrap_or_default());
    let version = stat.version as u64;
    match request {
        Request::Write(_) => Outcome::Applied { version, zxid: stat.mzxid.0.cast_unsigned() },
        _ if version == 0 && data.is_empty() => value::NOTHING,
        _ => value::seen(version, &data),
    }
}

struct Pipeline<'a> {
    load: &'a Load<'a>,
    role: Role,
    rate: u32,
    patience: Duration,
    unanswered: VecDeque<Op>,
}

impl Pipeline<'_> {
    async fn run(mut self, mut session: Session<'_>) {
        while !self.load.is_over() {
            session.connect().await;
            let Some(client) = &mut session.client else { continue };
            self.converse(client, session.connection).await;
            session.hang_up();
            for op in self.unanswered.drain(..) {
                self.load.record(op.end(Outcome::Unknown));
            }
        }
    }

    /// Returns when the load is over, or the connection is no more use.
    async fn converse(&mut self, client: &mut Client, connection: u32) -> Option<()> {
        let mut pace = Pace::new(self.rate);
        while !(self.load.is_over() && self.unanswered.is_empty()) {
            let room = if self.load.is_over() { 0 } else { UNANSWERED_MAX - self.unanswered.len() };
            let calls =
                Vec::from_iter((0..pace.take_due().min(room)).map(|_| self.draw(connection)));
            timeout(self.patience, client.send(calls)).await.ok()?;
            let until = tokio::time::Instant::now() + pace.pause();
            while let Ok(answer) = timeout_at(until, client.reply()).await {
                let (answer, op) = (answer?, self.unanswered.pop_front()?);
                self.load.record(op.end(outcome(op.request, answer)));
            }
            let waited = self.unanswered.front().map_or(0, |oldest| now() - oldest.began);
            if Duration::from_micros(waited) > self.patience {
                break;
            }
        }
        None
    }

    fn draw(&mut self, connection: u32) -> Call {
        let is_probe = self.role == Role::Probe;
        let object = Object::Node(draw_key(if is_probe { HOT_KEYS } else { NODES }));
        let path = path(self.load, object);
        let (request, call) = if is_probe || self.load.draws_read() {
            (Request::Read, calls::get(&path))
        } else {
            let stamp = self.load.new_stamp();
            let data = Some(bytes::Bytes::from(value::encode(stamp, VALUE_BYTES)));
            (Request::Write(stamp), calls::call(SET_DATA, (path.as_str(), data, ANY_VERSION)))
        };
        self.unanswered.push_back(Op { connection, ..Op::begin(self.role, object, request) });
        call
    }
}
