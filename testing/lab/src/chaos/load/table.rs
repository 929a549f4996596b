//! The table's load, through the client that applications use, with its sessions and retries.

use std::time::Instant;

use futures::{StreamExt, stream};
use stratum_client::{Client, Error, Key, Mutation, Row, Scan, Table, Value};

use super::{Load, RECOVERY_WAIT, draw_key, value};
use crate::chaos::record::{Object, Op, Outcome, Request, Role};

pub const COLUMN: &str = "v";
pub const COUNTERS: u32 = 64;
const PAIRS: u32 = 64;
const HALVES: [&str; 2] = ["a", "b"];
const PAIR_BYTES: u32 = 32;
/// Filling and reading back keep about this much in flight.
const BULK_BYTES: u32 = 4 << 20;

/// Each object has a partition of its own.
pub fn key(object: Object) -> Key {
    (format!("{object:?}"), HALVES[0]).into()
}

pub async fn prepare(load: &Load<'_>) -> anyhow::Result<()> {
    let settings = stratum_client::Settings { deadline: RECOVERY_WAIT, ..Default::default() };
    let client =
        Client::with_dialer(&load.frontends.table, settings, load.frontends.dialer.clone())?;
    client.create_table(&load.name(), load.options.shards).await?;
    let user = &User { load, table: client.table(&load.name()), role: Role::Recipe };
    user.table.get(key(Object::Row(0))).await?;
    if load.options.fill {
        let rows = stream::iter(0..load.options.keys).map(Object::Row);
        rows.for_each_concurrent(at_once(load), |row| user.write(row, None)).await;
    }
    Ok(())
}

pub async fn offer(load: &Load<'_>, rate: u32) -> anyhow::Result<()> {
    let user = User::connect(load, Role::Load)?;
    load.at_rate(rate, || user.operate()).await;
    Ok(())
}

pub async fn read_back(load: &Load<'_>) -> anyhow::Result<()> {
    let (user, began) = (&User::connect(load, Role::ReadBack)?, Instant::now());
    let objects = (0..load.options.keys).map(Object::Row);
    let objects = objects.chain((0..PAIRS).map(Object::Pair));
    let objects = objects.chain((0..COUNTERS).map(Object::Counter));
    let answered = &std::cell::Cell::new(began);
    let insist = |object| async move {
        while answered.get().elapsed() < RECOVERY_WAIT {
            if user.read(object).await.is_answered() {
                return answered.set(Instant::now());
            }
        }
    };
    stream::iter(objects).for_each_concurrent(at_once(load), insist).await;
    Ok(())
}

fn at_once(load: &Load) -> usize {
    (BULK_BYTES / load.options.value_bytes).min(1024) as usize
}

struct User<'a> {
    load: &'a Load<'a>,
    table: Table,
    role: Role,
}

impl<'a> User<'a> {
    fn connect(load: &'a Load, role: Role) -> anyhow::Result<Self> {
        Ok(Self {
            load,
            table: Client::with_dialer(
                &load.frontends.table,
                Default::default(),
                load.frontends.dialer.clone(),
            )?
            .table(&load.name()),
            role,
        })
    }

    async fn operate(&self) {
        let object = match rand::random_range(0..10) {
            0 => Object::Pair(draw_key(PAIRS)),
            1 | 2 => Object::Counter(draw_key(COUNTERS)),
            _ => Object::Row(self.load.draw_row()),
        };
        if self.load.draws_read() {
            self.read(object).await;
        } else {
            // Boxed, so that the many reads do not each take a write's room.
            Box::pin(self.change(object)).await;
        }
    }

    async fn change(&self, object: Object) {
        if matches!(object, Object::Counter(_)) || rand::random_ratio(7, 8) {
            self.write(object, None).await;
        } else if let Outcome::Saw { version, .. } = self.read(object).await.outcome {
            self.write(object, Some(version)).await;
        }
    }

    async fn read(&self, object: Object) -> Op {
        let op = Op::begin(self.role, object, Request::Read);
        let outcome = if let Object::Pair(_) = object {
            let page = self.table.page(Scan::of(key(object).partition)).await;
            page.map(|page| seen_in_pair(object, &page.rows))
        } else {
            let row = self.table.get(key(object)).await;
            row.map(|row| row.map_or(value::NOTHING, |row| seen(object, &row)))
        };
        self.finish(op, outcome)
    }

    async fn write(&self, object: Object, expected: Option<u64>) {
        let stamp = self.load.new_stamp();
        let put = |sort, bytes| {
            let put = Mutation::put(sort, [(COLUMN, value::encode(stamp, bytes))]);
            expected.into_iter().fold(put, Mutation::if_version)
        };
        let mutations = match object {
            Object::Counter(_) => vec![Mutation::add(HALVES[0], COLUMN, 1)],
            Object::Pair(_) => HALVES.map(|half| put(half, PAIR_BYTES)).into(),
            _ => vec![put(HALVES[0], self.load.options.value_bytes)],
        };
        let request =
            expected.map_or(Request::Write(stamp), |expected| Request::Swap { stamp, expected });
        let op = Op::begin(self.role, object, request);
        let written = self.table.write(key(object).partition, mutations).await;
        let outcome =
            written.map(|written| match written.rows.first().map(|it| seen(object, it)) {
                None => Outcome::Applied { version: written.version, zxid: 0 },
                Some(Outcome::Saw { version, .. }) => Outcome::Applied { version, zxid: 0 },
                Some(other) => other,
            });
        self.finish(op, outcome);
    }

    fn finish(&self, op: Op, outcome: Result<Outcome, Error>) -> Op {
        let op = op.end(outcome.unwrap_or_else(|error| match error {
            Error::VersionDiffers => Outcome::Rejected,
            Error::OutcomeUnknown(_) => Outcome::Unknown,
            _ => Outcome::Refused,
        }));
        self.load.record(op);
        op
    }
}

fn seen(object: Object, row: &Row) -> Outcome {
    match (object, row.columns.get(COLUMN)) {
        _ if row.key.partition != key(object).partition => Outcome::Garbled,
        (Object::Counter(_), Some(&Value::Integer(sum))) => {
            Outcome::Saw { version: sum.cast_unsigned(), stamp: 0 }
        }
        (_, Some(Value::Blob(value))) => value::seen(row.version, value),
        _ => Outcome::Garbled,
    }
}

fn seen_in_pair(object: Object, rows: &[Row]) -> Outcome {
    match rows {
        [] => value::NOTHING,
        [a, b] if (a.version, &a.columns) == (b.version, &b.columns) => seen(object, a),
        _ => Outcome::Garbled,
    }
}
