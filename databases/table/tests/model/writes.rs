//! Random writes to few keys, and what they do to a plain map.

use std::collections::BTreeMap;
use std::time::Duration;

use prost::Message;
use stratum_host::sim::Sim;
use stratum_stack::DatasetId;
use stratum_table::{Change, Columns, Command, Mutation, Rejection};
use stratum_table_api::pb::{Condition, Key, Row, Value, condition::Test, value::Kind};

pub const TABLES: [DatasetId; 2] = [DatasetId(0xff), DatasetId(u32::MAX)];
/// Some are prefixes of others, and 0xff is where the arithmetic on ranges could slip.
pub const PARTITIONS: [&[u8]; 4] = [b"a", b"ab", b"\xff", b"a\xff\xff"];
pub const SORTS: [&[u8]; 6] = [b"", b"\0", b"b", b"b\0", b"\xff", b"\xff\xff"];
pub const COLUMNS: [&str; 3] = ["m", "n", "z"];
/// The model's time passes only in these. All else in a run takes under half of one.
pub const AGE: Duration = Duration::from_secs(60);

type Cells = BTreeMap<String, Value>;
/// A row's `expires_at_ms` is how many ages it has left here.
pub type Rows = BTreeMap<&'static [u8], Row>;

enum Step {
    Check,
    Put(Cells, u64),
    Update(Cells, Vec<String>, Option<u64>),
    Add(&'static str, i64),
    Delete,
}

pub struct Write {
    table: DatasetId,
    partition: &'static [u8],
    steps: Vec<(&'static [u8], Option<u64>, Step)>,
    /// For each step.
    conditions: Option<Vec<Vec<Condition>>>,
}

#[derive(Default)]
pub struct Model {
    pub partitions: BTreeMap<(DatasetId, &'static [u8]), Rows>,
    last_versions: BTreeMap<DatasetId, u64>,
    /// What each write left of each row that it changed, and whether that is gone.
    pub changes: Vec<(DatasetId, Row, bool)>,
    pub has_conditions: bool,
}

/// Leaves of a row's expiry only whether it has one.
pub fn timeless(row: Row) -> Row {
    Row { expires_at_ms: row.expires_at_ms.min(1), ..row }
}

fn integer(value: i64) -> Value {
    Value { kind: Some(Kind::Integer(value)) }
}

fn holds(condition: &Condition, row: Option<&Row>) -> bool {
    fn passes<T: PartialOrd>(found: T, test: Test, given: T) -> bool {
        match test {
            Test::Equal => found == given,
            Test::NotEqual => found != given,
            Test::Less => found < given,
            Test::AtMost => found <= given,
            Test::Greater => found > given,
            _ => found >= given,
        }
    }
    let found = row.and_then(|row| row.columns.get(&condition.column)?.kind.clone());
    match (found, condition.test(), condition.value.clone().and_then(|it| it.kind)) {
        (found, Test::Absent, _) => found.is_none(),
        (found, Test::Present, _) => found.is_some(),
        (Some(Kind::Blob(a)), test, Some(Kind::Blob(b))) => passes(a, test, b),
        (Some(Kind::Text(a)), test, Some(Kind::Text(b))) => passes(a, test, b),
        (Some(Kind::Flag(a)), test, Some(Kind::Flag(b))) => passes(a, test, b),
        (Some(Kind::Integer(a)), test, Some(Kind::Integer(b))) => passes(a, test, b),
        (Some(Kind::Real(a)), test, Some(Kind::Real(b))) => passes(a, test, b),
        // No real of the model's is near an integer that would be rounded.
        (Some(Kind::Integer(a)), test, Some(Kind::Real(b))) => passes(a as f64, test, b),
        (Some(Kind::Real(a)), test, Some(Kind::Integer(b))) => passes(a, test, b as f64),
        _ => false,
    }
}

/// Most hold, so that a write often gets past several.
fn random_condition(sim: &Sim, row: Option<&Row>) -> Condition {
    loop {
        let (column, (_, test)) = (sim.pick(&COLUMNS).to_string(), *sim.pick(&Test::SIGNS));
        let own = row.and_then(|row| row.columns.get(&column).cloned()).filter(|_| sim.chance(0.5));
        let value = own.unwrap_or_else(|| Value { kind: Some(random_value(sim)) });
        let value = (!matches!(test, Test::Absent | Test::Present)).then_some(value);
        let condition = Condition { column, test: test.into(), value };
        if holds(&condition, row) || sim.chance(0.1) {
            return condition;
        }
    }
}

impl Model {
    pub fn rows(&self, table: DatasetId, partition: &'static [u8]) -> Rows {
        self.partitions.get(&(table, partition)).cloned().unwrap_or_default()
    }

    pub fn apply(&mut self, write: &Write) -> Result<(u64, Vec<Row>), Rejection> {
        let mut rows = self.rows(write.table, write.partition);
        for (mutation, (sort, expected, _)) in write.steps.iter().enumerate() {
            let row = rows.get(sort);
            let differs = expected.is_some_and(|it| it != row.map_or(0, |row| row.version));
            match &write.conditions {
                Some(all) if differs || !all[mutation].iter().all(|it| holds(it, row)) => {
                    let row = row.cloned().map(timeless).unwrap_or_default().encode_to_vec().into();
                    return Err(Rejection::Unmet { mutation, row });
                }
                None if differs => return Err(Rejection::VersionDiffers),
                _ => {}
            }
        }
        if write.steps.iter().all(|(.., step)| matches!(step, Step::Check)) {
            return Ok((0, Vec::new()));
        }
        let version = self.last_versions.get(&write.table).unwrap_or(&0) + 1;
        let (mut added, mut changed) = (Vec::new(), BTreeMap::new());
        for (mutation, &(sort, _, ref step)) in write.steps.iter().enumerate() {
            let key = Some(Key { partition: write.partition.into(), sort: sort.into() });
            let blank = Row { key, version, ..Row::default() };
            let mut row = Row { version, ..rows.get(sort).unwrap_or(&blank).clone() };
            match *step {
                Step::Check => continue,
                Step::Delete => {
                    rows.remove(sort);
                    changed.insert(sort, (write.table, blank, true));
                    continue;
                }
                Step::Put(ref cells, ages) => {
                    (row.columns, row.expires_at_ms) = (cells.clone(), ages)
                }
                Step::Update(ref cells, ref removed, ages) => {
                    row.columns.retain(|name, _| !removed.contains(name));
                    row.columns.extend(cells.clone());
                    row.expires_at_ms = ages.unwrap_or(row.expires_at_ms);
                }
                Step::Add(column, amount) => {
                    let Some(Kind::Integer(value)) =
                        row.columns.remove(column).unwrap_or(integer(0)).kind
                    else {
                        return Err(Rejection::NotAnInteger { mutation });
                    };
                    let sum = value.checked_add(amount);
                    let sum = sum.ok_or(Rejection::Overflow { mutation, value })?;
                    row.columns.insert(column.into(), integer(sum));
                    added.push(timeless(row.clone()));
                }
            }
            changed.insert(sort, (write.table, timeless(row.clone()), false));
            rows.insert(sort, row);
        }
        self.partitions.insert((write.table, write.partition), rows);
        self.last_versions.insert(write.table, version);
        self.changes.extend(changed.into_values());
        Ok((version, added))
    }

    /// Returns the keys of the rows that expire.
    pub fn pass_an_age(&mut self) -> Vec<(DatasetId, Key)> {
        let mut expired = Vec::new();
        for (&(table, _), rows) in &mut self.partitions {
            for (_, row) in rows.extract_if(.., |_, row| row.expires_at_ms == 1) {
                *self.last_versions.entry(table).or_default() += 1;
                expired.push((table, row.key.unwrap()));
            }
            rows.values_mut()
                .for_each(|row| row.expires_at_ms = row.expires_at_ms.saturating_sub(1));
        }
        expired
    }

    pub fn random_write(&self, sim: &Sim) -> Write {
        let (table, partition) = (*sim.pick(&TABLES), *sim.pick(&PARTITIONS));
        let rows = self.rows(table, partition);
        let steps = (0..=sim.below(3)).map(|_| {
            let sort = *sim.pick(&SORTS);
            let current = rows.get(sort).map_or(0, |row| row.version);
            let expected = sim.chance(0.3).then(|| *sim.pick(&[current, current, current, 0, 1]));
            (sort, expected, random_step(sim))
        });
        let steps = Vec::from_iter(steps);
        let some_of = |row| Vec::from_iter((0..sim.below(4)).map(|_| random_condition(sim, row)));
        let conditions = (self.has_conditions && sim.chance(0.4))
            .then(|| steps.iter().map(|(sort, ..)| some_of(rows.get(sort))).collect());
        Write { table, partition, steps, conditions }
    }
}

fn random_amount(sim: &Sim) -> i64 {
    *sim.pick(&[0, 1, -7, i64::MAX, i64::MIN])
}

/// Many of the blobs differ only past what an index keeps of them. The longest make a row large.
pub fn random_value(sim: &Sim) -> Kind {
    let blob =
        vec![*sim.pick(&[0, 7, 0xff]); *sim.pick(&[0, 1, 2, 255, 256, 257, 300, 7000, 7001])];
    let kinds = [
        Kind::Integer(random_amount(sim)),
        Kind::Integer(random_amount(sim)),
        Kind::Blob(blob.into()),
        Kind::Text(sim.pick(&["", "\0", "a", "a\0", "ab"]).to_string()),
        Kind::Real(*sim.pick(&[0.0, -0.0, -1.5, 1e-9, f64::INFINITY, f64::MIN])),
        Kind::Flag(sim.chance(0.5)),
    ];
    sim.pick(&kinds).clone()
}

fn random_step(sim: &Sim) -> Step {
    let names = || COLUMNS.iter().filter(|_| sim.chance(0.5)).map(|name| name.to_string());
    let cells = || names().map(|name| (name, Value { kind: Some(random_value(sim)) })).collect();
    let ages = || *sim.pick(&[0, 0, 1, 2]);
    match sim.below(8) {
        0 => Step::Check,
        1 => Step::Delete,
        2 | 3 => Step::Add(COLUMNS[sim.below(3) as usize], random_amount(sim)),
        4 | 5 => Step::Update(cells(), names().collect(), sim.chance(0.4).then(ages)),
        _ => Step::Put(cells(), ages()),
    }
}

pub fn command(write: &Write) -> Command {
    let age_ms = AGE.as_millis() as u64;
    let ttl = |ages: u64| (ages * age_ms).saturating_sub(age_ms / 2);
    let mutations = write.steps.iter().map(|&(sort, if_version, ref step)| {
        let encode = |cells: &Cells| Columns::encode(cells.clone());
        let change = match *step {
            Step::Check => None,
            Step::Put(ref cells, 0) => Some(Change::Put(encode(cells))),
            Step::Put(ref cells, ages) => {
                Some(Change::PutFor { columns: encode(cells), ttl_ms: ttl(ages) })
            }
            Step::Update(ref cells, ref remove, ages) => Some(Change::Update {
                columns: encode(cells),
                remove: remove.iter().cloned().collect(),
                ttl_ms: ages.map(ttl),
            }),
            Step::Add(column, amount) => Some(Change::Add { column: column.into(), amount }),
            Step::Delete => Some(Change::Delete),
        };
        Mutation { sort: sort.into(), if_version, change }
    });
    let (table, partition, mutations) = (write.table, write.partition.into(), mutations.collect());
    let Some(all) = &write.conditions else {
        return Command::Write { table, partition, mutations };
    };
    let conditions = all.iter().map(|it| it.iter().cloned().collect()).collect();
    Command::WriteIf { table, partition, mutations, conditions, gets: Vec::new() }
}
