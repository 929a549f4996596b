//! The steps of an import, as every replica takes them.
//!
//! None is ever rejected. One that does not fit the import's progress does nothing, so each may be
//! sent twice or arrive late. The importer learns the outcome from a [`Status`](crate::Status).

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_layers::jobs::Job;
use stratum_layers::liveness::KeepAlive;
use stratum_layers::time::Timer;
use stratum_stack::{Abort, Addressed, Fault, Feature, Priority, Read, Txn, WallTime};
use stratum_types::wire;

use crate::{Importable, RecordOf, Rows, Summary};

const PROGRESS: &[u8] = b"i";
/// Followed by a serial number.
const DEFERRED: &[u8] = b"id";
const AFTER_DEFERRED: &[u8] = b"ie";
const JOB: Bytes = Bytes::from_static(b"import");
const ROWS_PER_STEP_MAX: usize = 2048;

/// Each names the source that it is for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step<Record> {
    Begin(Summary),
    /// Takes as many of the records as one step can. `first` counts those before them.
    Stage {
        source: Summary,
        first: u64,
        records: Vec<Record>,
    },
    /// `last_token` is the highest that the source may have given out.
    Publish {
        source: Summary,
        last_token: u64,
    },
    Discard(Summary),
    /// From a timer: goes on opening or discarding, so neither needs the importer.
    Continue,
}

impl<Record> Step<Record> {
    pub fn priority(&self) -> Priority {
        match self {
            Self::Begin(_) | Self::Stage { .. } => Priority::Data,
            Self::Publish { .. } | Self::Discard(_) | Self::Continue => Priority::Cleanup,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    Staging,
    /// It is published, and what was [`Deferred`] is being started.
    Opening,
    Discarding,
}

/// What must wait until a record is published, since it lets time run against its owner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Deferred {
    KeepAlive { id: u64, timeout: Duration, on_expiry: Addressed },
    Timer { key: Bytes, at: WallTime, command: Addressed },
}

/// It stays after an import has succeeded, so that the importer can still learn of that.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub source: Summary,
    /// There is none once the records are served.
    pub phase: Option<Phase>,
    pub staged: u64,
    /// Why the last step could not be taken.
    pub problem: Option<String>,
    /// Of the staged records. Once they are published, every later token is above it.
    pub highest_token: u64,
    /// Where opening or discarding goes on.
    next_deferred: u32,
    next_record: Bytes,
    /// It began in format 4 or later. Before that, it could share rows with an earlier import.
    #[serde(default)]
    pub(crate) has_own_rows: bool,
}

impl Progress {
    pub fn load(state: &impl Read) -> Result<Option<Self>, Fault> {
        state.get_value(PROGRESS)
    }
}

pub fn apply<R: Rows>(rows: &mut R, step: Step<RecordOf<R>>) -> Result<(), Fault> {
    let Some(progress) = Progress::load(rows.txn())?.filter(|it| it.phase.is_some()) else {
        return if let Step::Begin(source) = step { begin(rows, source) } else { Ok(()) };
    };
    let staging = (progress.phase == Some(Phase::Staging)).then_some(progress.source);
    let mut import = Import { rows, progress };
    match step {
        Step::Stage { source, first, records }
            if staging == Some(source) && first == import.progress.staged =>
        {
            import.stage(records)?;
        }
        Step::Publish { source, last_token }
            if staging == Some(source) && source.records == import.progress.staged =>
        {
            return import.publish(last_token);
        }
        Step::Discard(source) if staging == Some(source) => {
            import.enter(Some(Phase::Discarding))?;
            return import.go_on();
        }
        Step::Continue if staging.is_none() => return import.go_on(),
        _ => return Ok(()),
    }
    import.save();
    Ok(())
}

fn begin<R: Rows>(rows: &mut R, source: Summary) -> Result<(), Fault> {
    if R::Database::obstacle(rows.txn())?.is_none() {
        let has_own_rows = rows.txn().has(Feature::ImportsHaveOwnRows);
        let progress = Progress { source, has_own_rows, ..Default::default() };
        let mut import = Import { rows, progress };
        import.enter(Some(Phase::Staging))?;
        import.save();
    }
    Ok(())
}

struct Import<'a, R> {
    rows: &'a mut R,
    progress: Progress,
}

impl<R: Rows> Import<'_, R> {
    fn enter(&mut self, phase: Option<Phase>) -> Result<(), Fault> {
        let txn = self.rows.txn();
        // No client can renew anything until the database is open.
        match (self.progress.phase, phase) {
            _ if !txn.has(Feature::ImportSuspendsExpiry) => {}
            (_, Some(Phase::Opening)) => txn.ask(KeepAlive::SuspendAll),
            (Some(Phase::Opening), _) => txn.ask(KeepAlive::RestartAll),
            _ => {}
        }
        (self.progress.phase, self.progress.problem) = (phase, None);
        self.rows.enter(phase)
    }

    fn save(&mut self) {
        self.rows.txn().put_value(PROGRESS, &self.progress);
    }

    fn stage(&mut self, records: Vec<RecordOf<R>>) -> Result<(), Fault> {
        self.progress.problem = None;
        for record in records {
            match self.stage_one(record) {
                Ok(()) if self.rows.txn().is_step_over() => break,
                Ok(()) => {}
                Err(Abort::Rejected(why)) => {
                    self.progress.problem = Some(why);
                    break;
                }
                Err(Abort::Fault(fault)) => return Err(fault),
            }
        }
        Ok(())
    }

    fn stage_one(&mut self, record: RecordOf<R>) -> Result<(), Abort<String>> {
        let named = |why| Abort::Rejected(format!("{} {why}", R::Database::name_of(&record)));
        R::Database::check(&record).map_err(named)?;
        let Progress { source, staged, highest_token, .. } = self.progress;
        let serial = i32::try_from(staged).ok().filter(|_| staged < source.records);
        let serial = serial.ok_or_else(|| Abort::Rejected("there are too many records".into()))?;
        let (serial, token) = (serial.cast_unsigned(), R::Database::token_of(&record));
        if let Some(deferred) = self.rows.stage(serial, record)? {
            self.rows.txn().put_value(&deferred_key(serial), &(serial, deferred));
        }
        (self.progress.staged, self.progress.highest_token) =
            (staged + 1, highest_token.max(token));
        Ok(())
    }

    fn publish(mut self, last_token: u64) -> Result<(), Fault> {
        let token = last_token.max(self.progress.highest_token);
        // A recovery makes tokens leap to the time in microseconds, which must be a leap ahead.
        if token > self.rows.txn().now().0.saturating_mul(1000) {
            self.progress.problem = Some(format!(
                "the source has counted to {token}, which is past the time in microseconds, so \
                 tokens could repeat after a recovery"
            ));
            self.save();
            return Ok(());
        }
        if self.rows.txn().has(Feature::ImportKeepsLastToken) {
            self.progress.highest_token = token;
        }
        self.rows.go_on_after(token, self.progress.staged)?;
        self.enter(Some(Phase::Opening))?;
        self.go_on()
    }

    fn go_on(mut self) -> Result<(), Fault> {
        let is_discarding = self.progress.phase == Some(Phase::Discarding);
        let is_done = self.clear_deferred(!is_discarding)? && (!is_discarding || self.unstage()?);
        if is_done {
            self.enter(None)?;
        } else {
            let command = Addressed::to::<R::Database>(&R::Database::command_for(Step::Continue));
            Job::ask_for_next(self.rows.txn(), JOB, command);
        }
        match is_done && is_discarding {
            true => self.rows.txn().delete(PROGRESS),
            false => self.save(),
        }
        Ok(())
    }

    /// Says whether none are left.
    fn clear_deferred(&mut self, starts_them: bool) -> Result<bool, Fault> {
        let txn = self.rows.txn();
        let rows = txn.skim(&deferred_key(self.progress.next_deferred), Some(AFTER_DEFERRED));
        let rows = rows.map(|row| Ok(wire::decode::<(u32, Deferred)>(&row?.1)?));
        let (step, next) = one_step(txn, rows)?;
        for (serial, deferred) in step {
            txn.delete(&deferred_key(serial));
            self.progress.next_deferred = serial + 1;
            match deferred {
                _ if !starts_them => {}
                Deferred::KeepAlive { id, timeout, on_expiry } => {
                    txn.ask(KeepAlive::Start { id, timeout, on_expiry });
                }
                Deferred::Timer { key, at, command } => txn.ask(Timer::Set { key, at, command }),
            }
        }
        Ok(next.is_none())
    }

    /// Says whether none are left.
    fn unstage(&mut self) -> Result<bool, Fault> {
        let txn = &*self.rows.txn();
        let (step, next) = one_step(txn, R::Database::staged(txn, &self.progress.next_record))?;
        step.into_iter().try_for_each(|(_, record)| self.rows.unstage(record))?;
        let Some((cursor, _)) = next else { return Ok(true) };
        self.progress.next_record = cursor;
        Ok(false)
    }
}

/// The items for one step, which are at least one if there are any, and the item after them.
fn one_step<T>(
    txn: &Txn,
    mut items: impl Iterator<Item = Result<T, Fault>>,
) -> Result<(Vec<T>, Option<T>), Fault> {
    let mut step = Vec::new();
    while let Some(item) = items.next().transpose()? {
        if step.len() == ROWS_PER_STEP_MAX || (txn.is_step_over() && !step.is_empty()) {
            return Ok((step, Some(item)));
        }
        step.push(item);
    }
    Ok((step, None))
}

fn deferred_key(serial: u32) -> Vec<u8> {
    [DEFERRED, &serial.to_be_bytes()].concat()
}
