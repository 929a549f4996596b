//! Runs background work in steps. A database supplies one bounded step, as a command. This layer keeps each
//! job's cursor in the store, and its leader (`driver.rs`) proposes the steps, by turns.

mod driver;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_stack::{
    Addressed, Applied, Context, Entry, FailureKind, Fault, Feature, JobRows, Layer, LayerTxn,
    Position, Read, Roles, Rule, Txn, View,
};
use tokio::sync::Notify;

use crate::time::{Time, Timer};

/// A step is void if its rows were found so many entries ago. A recovery leaves a far longer gap, and may
/// bring back a row that the step's proposer saw deleted.
const STEP_AGE_MAX: u64 = 1 << 24;

/// What a database may ask. Each database has keys of its own for its jobs, which should be short. After a
/// split a job goes on in each half that takes its step.
#[derive(Clone, Debug)]
pub enum Job {
    /// Applies `step` until it has [taken](Txn::next_job_row) each row with `from <= key < until` that is
    /// there from now until its turn. It must not reject. One that takes no row is tried again a second
    /// later. If a job with this key is under way, that one goes on instead. It needs the third format.
    Over {
        key: Bytes,
        step: Addressed,
        from: Bytes,
        until: Bytes,
    },
    /// Applies `step` once, which may ask for the next. It replaces any job with this key.
    Next {
        key: Bytes,
        step: Addressed,
    },
    /// The same for a step that adds about so many `bytes`. While the disks are short it waits for
    /// their compactions, as the steps of [`Over`](Self::Over) do. It needs the eighth format.
    Paced {
        key: Bytes,
        step: Addressed,
        bytes: usize,
    },
    Cancel {
        key: Bytes,
    },
}

impl Job {
    /// Like [`Txn::ask`], and also right for entries from before the third format, when timers gave the
    /// next step.
    pub fn ask_for_next(txn: &mut Txn, key: Bytes, step: Addressed) {
        match txn.has(Feature::Jobs) {
            true => txn.ask(Self::Next { key, step }),
            false => {
                txn.ask(Timer::Set { key, at: txn.now() + Duration::from_millis(1), command: step })
            }
        }
    }
}

/// A job's row, whose key is the tag of its database and then its own key.
#[derive(Serialize, Deserialize)]
struct Record {
    step: Addressed,
    /// From the cursor to the end. There is none for a [`Job::Next`].
    range: Option<(Bytes, Bytes)>,
    changed_at: Position,
    /// Zero unless it is a [`Job::Paced`].
    paced_bytes: usize,
}

#[derive(Serialize, Deserialize)]
pub struct Step {
    /// The key of the job's row.
    job: Bytes,
    /// As in the record that it was made for.
    job_changed_at: Position,
    /// Of the view in which the job and its rows were found.
    found_at: Position,
    rows: JobRows,
}

pub struct Jobs {
    context: Context<Self>,
    /// Whether the apply batch has added a job. The driver is woken once it can see that.
    has_new_job: AtomicBool,
    job_shown: Notify,
    /// This node's own, and no part of the replicated state.
    last_step_took: Mutex<Duration>,
}

impl Jobs {
    pub fn new(context: Context<Self>) -> Self {
        let (has_new_job, job_shown, last_step_took) = Default::default();
        Self { context, has_new_job, job_shown, last_step_took }
    }
}

impl Layer for Jobs {
    const NAME: &'static str = "jobs";
    const RULES: &'static [Rule] = &[
        Rule::Needs(Time::NAME, "timers gave the steps in earlier formats"),
        Time::STAMPS_ITS_ENTRIES,
    ];
    type Header = Step;

    fn apply(&self, txn: &mut LayerTxn, step: Step, rest: Entry) -> Applied {
        let Step { job, job_changed_at, found_at, mut rows } = step;
        // Two leaders may each have proposed it, or the job may have been replaced.
        let is_current = |record: &Record| {
            record.changed_at == job_changed_at && txn.position() < found_at + STEP_AGE_MAX
        };
        let Some(mut record) = txn.get_value(&job)?.filter(is_current) else {
            self.context.host().mark("jobs.step_void");
            return rest.apply(txn);
        };
        let began = self.context.host().now();
        let outcome = rest.revive(&record.step).apply_to_rows(txn, &mut rows)?;
        *self.last_step_took.lock() = self.context.host().now() - began;
        if outcome.as_ref().is_err_and(|why| why.kind == FailureKind::Held) {
            return rest.apply(txn);
        }
        // A step fails if an operator has skipped it, or if it is another shard's after a split.
        match record.range.as_mut().zip(rows.cursor()).filter(|_| outcome.is_ok()) {
            Some(((from, _), cursor)) => {
                (*from, record.changed_at) = (cursor.clone(), txn.position());
                txn.put_value(&job, &record);
            }
            None => txn.delete(&job),
        }
        rest.apply(txn)
    }

    fn load(&self, _: &View) -> Result<(), Fault> {
        self.job_shown.notify_one();
        Ok(())
    }

    fn roles(roles: &mut Roles<Self>) {
        roles.takes_asks(Self::serve_asks).follows_apply(Self::played).runs(Self::keep_stepping);
        roles.names_job_rows(|step| step.rows);
    }
}

/// Its roles.
impl Jobs {
    fn serve_asks(&self, txn: &mut LayerTxn) -> Result<(), Fault> {
        for (asker, job) in txn.take_asks() {
            let (Job::Over { key, .. }
            | Job::Next { key, .. }
            | Job::Paced { key, .. }
            | Job::Cancel { key }) = &job;
            let row = [&asker.bytes(), &key[..]].concat();
            let (step, range, paced_bytes) = match job {
                Job::Over { .. } if txn.get(&row)?.is_some() => continue,
                Job::Over { step, from, until, .. } => (step, Some((from, until)), 0),
                Job::Next { step, .. } => (step, None, 0),
                Job::Paced { step, bytes, .. } => (step, None, bytes),
                Job::Cancel { .. } => {
                    txn.delete(&row);
                    continue;
                }
            };
            let changed_at = txn.position();
            txn.put_value(&row, &Record { step, range, changed_at, paced_bytes });
            self.has_new_job.store(true, Relaxed);
        }
        Ok(())
    }

    fn played(&self, _: &View) {
        if self.has_new_job.swap(false, Relaxed) {
            self.job_shown.notify_one();
        }
    }
}
