//! Table calls to a chosen node, each made once, for what a good client would hide.

use std::time::Duration;

use futures::future::{join, join_all};
use stratum_table_api::pb::mutation::{Add, Change, Put};
use stratum_table_api::pb::reply::Response;
use stratum_table_api::pb::value::Kind;
use stratum_table_api::pb::{self, Code, call};
use stratum_table_api::{Link, Lost, stub};
use tokio::time::{Instant, timeout};

use super::table::{COLUMN, COUNTERS, key};
use super::{HOT_KEYS, Load, value};
use crate::chaos::record::{Object, Op, Outcome, Request, Role};

pub const PROBES_A_SECOND: u32 = 100;
/// Longer than a pause, so that whatever a node says when it wakes is heard.
pub const PROBE_PATIENCE: Duration = Duration::from_secs(20);
const PROBE_VALUE_BYTES: u32 = 32;
const REPLAYS_A_SECOND: u32 = 100;
/// A write is sent again after at most this many others, so that faults fall in between.
const REPLAY_LAG_MAX: u64 = 200;

pub async fn offer(load: &Load<'_>) -> anyhow::Result<()> {
    let link =
        |frontend: &String| Link::new(frontend, load.frontends.dialer.clone(), PROBE_PATIENCE);
    let links = Vec::from_iter(load.frontends.table.iter().map(link));
    let probes = links.iter().map(|link| load.at_rate(PROBES_A_SECOND, move || probe(load, link)));
    join(join_all(probes), replay(load, &links)).await;
    Ok(())
}

async fn probe(load: &Load<'_>, link: &Link) {
    let object = Object::Row(rand::random_range(0..HOT_KEYS));
    if rand::random_ratio(4, 5) {
        let get = pb::GetRequest { table: load.name(), key: message_key(object) };
        let op = Op::begin(Role::Probe, object, Request::Read);
        return send(load, link, op, call::Request::Get(get)).await;
    }
    let stamp = load.new_stamp();
    let kind = Some(Kind::Blob(value::encode(stamp, PROBE_VALUE_BYTES).into()));
    let put = Put { columns: [(COLUMN.into(), pb::Value { kind })].into(), ..Default::default() };
    let op = Op::begin(Role::Probe, object, Request::Write(stamp));
    send(load, link, op, write(load, object, Change::Put(put), None)).await;
}

/// Each step adds to a counter under a new ID, and then under an ID that was used before.
async fn replay(load: &Load<'_>, links: &[Link]) {
    let Some(session) = &open_session(load).await else { return };
    let stamps = rand::random_range(1 << 62..1 << 63);
    let add = async |request: u64| {
        let object = Object::Counter(request as u32 % COUNTERS);
        let settled_below = request.saturating_sub(2 * REPLAY_LAG_MAX);
        let id =
            pb::WriteId { session: Clone::clone(session), request, settled_below, claim: false };
        let add = Change::Add(Add { column: COLUMN.into(), amount: 1 });
        let op = Op::begin(Role::Replay, object, Request::Write(stamps + request));
        let link = &links[rand::random_range(0..links.len())];
        send(load, link, op, write(load, object, add, Some(id))).await;
    };
    let mut newest = 0;
    let step = || {
        newest += 1;
        let lag =
            if rand::random() { 0 } else { rand::random_range(0..REPLAY_LAG_MAX.min(newest)) };
        let both = join(add(newest), add(newest - lag));
        async { both.await.0 }
    };
    load.at_rate(REPLAYS_A_SECOND, step).await;
}

async fn open_session(load: &Load<'_>) -> Option<bytes::Bytes> {
    for frontend in load.frontends.table.iter().cycle().take_while(|_| !load.is_over()) {
        let (mut stub, wait) =
            (stub(frontend, load.frontends.dialer.clone()), Duration::from_millis(500));
        match timeout(wait, stub.open_session(pb::OpenSessionRequest {})).await {
            Ok(Ok(opened)) => return Some(opened.into_inner().session),
            _ => tokio::time::sleep(wait / 10).await,
        }
    }
    None
}

fn message_key(object: Object) -> Option<pb::Key> {
    let stratum_client::Key { partition, sort } = key(object);
    Some(pb::Key { partition, sort })
}

fn write(load: &Load, object: Object, change: Change, id: Option<pb::WriteId>) -> call::Request {
    let mutation =
        pb::Mutation { key: message_key(object), change: Some(change), ..Default::default() };
    call::Request::Write(pb::WriteRequest {
        table: load.name(),
        id,
        mutations: vec![mutation],
        fence: None,
    })
}

async fn send(load: &Load<'_>, link: &Link, op: Op, request: call::Request) {
    let outcome = match link.call(&request, Instant::now() + PROBE_PATIENCE).await {
        Ok(Response::Get(pb::GetResponse { row: None })) => value::NOTHING,
        Ok(Response::Get(pb::GetResponse { row: Some(row) })) => match column(&row) {
            Some(Kind::Blob(blob)) => value::seen(row.version, blob),
            _ => Outcome::Garbled,
        },
        Ok(Response::Write(done)) if done.applied => match done.rows.first().and_then(column) {
            Some(Kind::Integer(sum)) => Outcome::Applied { version: sum.cast_unsigned(), zxid: 0 },
            _ => Outcome::Applied { version: done.version, zxid: 0 },
        },
        Ok(Response::Failure(failure)) if failure.code() == Code::OutcomeUnknown => {
            Outcome::Unknown
        }
        Ok(Response::Failure(failure)) => {
            load.recorder.complain(&failure.message);
            Outcome::Refused
        }
        Ok(_) => Outcome::Garbled,
        Err(Lost { may_have_arrived: true, .. }) => Outcome::Unknown,
        // No node saw it, so it says nothing of the cluster.
        Err(Lost { may_have_arrived: false, .. }) => return,
    };
    load.record(op.end(outcome));
}

fn column(row: &pb::Row) -> Option<&Kind> {
    row.columns.get(COLUMN)?.kind.as_ref()
}
