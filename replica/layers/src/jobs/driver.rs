//! The leader proposes one step at a time. Databases take turns, and so do the jobs of each.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use stratum_host::Instant;
use stratum_stack::{Fault, JobRows, Read, Tag, View, after_prefix};
use stratum_types::wire;

use super::{Jobs, Record, Step};

/// So jobs take a third of the player's time at most.
const REST_PER_WORK: u32 = 2;
const REST_MIN: Duration = Duration::from_millis(10);
const LEADER_CHECK: Duration = Duration::from_millis(200);
/// For a job whose step has taken no row.
const IDLE_STEP_PAUSE: Duration = Duration::from_secs(1);
/// Longer than a job waits for its turn.
const OFFER_KEPT: Duration = Duration::from_secs(60);

/// This node's own, and no part of the replicated state. Keys are those of jobs' rows.
#[derive(Default)]
struct Turns {
    last_database: Bytes,
    /// By database.
    last_jobs: BTreeMap<Bytes, Bytes>,
    /// The first row of each job's last step, and when that may be offered again.
    offered: BTreeMap<Bytes, (Bytes, Instant)>,
    /// Until then the disks have no room for a step that names rows, or is [paced](super::Job::Paced).
    short_until: Instant,
}

enum Found {
    /// With the bytes that it is said to write.
    Step(Step, usize),
    OnlyPausedJobs,
    NoJob,
}

impl Jobs {
    pub(super) async fn keep_stepping(self: Arc<Self>) {
        let (host, mut turns) = (self.context.host(), Turns::default());
        loop {
            let Ok(view) = self.context.view() else {
                host.sleep(LEADER_CHECK).await;
                continue;
            };
            let jobs = self.clone();
            let found;
            (found, turns) = host.unblock(move || (jobs.find_step(view, &mut turns), turns)).await;
            match found {
                Ok(Found::Step(step, bytes)) => self.take_step(step, bytes, &mut turns).await,
                Ok(Found::OnlyPausedJobs) => {
                    _ = host.timeout(LEADER_CHECK, self.until_new_job()).await
                }
                Ok(Found::NoJob) => self.until_new_job().await,
                Err(fault) => {
                    self.context.report(fault);
                    host.sleep(IDLE_STEP_PAUSE).await;
                }
            }
        }
    }

    /// The command that asked for it may have done a step's work itself.
    async fn until_new_job(&self) {
        self.job_shown.notified().await;
        self.context.host().sleep(REST_MIN).await;
    }

    async fn take_step(&self, step: Step, paced_bytes: usize, turns: &mut Turns) {
        let host = self.context.host();
        self.context.until_ready().await;
        if self.context.propose(&step).await.is_err() {
            return host.sleep(LEADER_CHECK).await;
        }
        if paced_bytes > 0 || step.rows.cursor().is_some() {
            let bytes = wire::size(&step) + paced_bytes;
            turns.short_until = host.now() + self.context.quota().pause_after(bytes, host.now());
        }
        if let Some(first) = step.rows.cursor() {
            turns.offered.insert(step.job, (first.clone(), host.now() + IDLE_STEP_PAUSE));
        }
        let rest = *self.last_step_took.lock() * REST_PER_WORK;
        host.sleep(rest.clamp(REST_MIN, IDLE_STEP_PAUSE)).await;
    }

    /// On a follower, every job counts as paused. *Slow.*
    fn find_step(&self, view: View, turns: &mut Turns) -> Result<Found, Fault> {
        if view.skim(&[], None).next().is_none() {
            return Ok(Found::NoJob);
        } else if self.context.log().members().leader != self.context.me() {
            return Ok(Found::OnlyPausedJobs);
        }
        let Some((job, Record { step, range, changed_at, paced_bytes })) =
            turns.next(&view, self.context.host().now())?
        else {
            return Ok(Found::OnlyPausedJobs);
        };
        let found_at = view.position();
        let mut rows = match range {
            Some((from, until)) => self.context.find_job_rows(view, &step, (&from, &until))?,
            None => JobRows::default(),
        };
        // A job that is waiting is asked with one row whether it still is.
        if turns.offered.get(&job).is_some_and(|(first, _)| Some(first) == rows.cursor()) {
            rows.keep_first();
        }
        Ok(Found::Step(Step { job, job_changed_at: changed_at, found_at, rows }, paced_bytes))
    }
}

impl Turns {
    fn next(&mut self, view: &View, now: Instant) -> Result<Option<(Bytes, Record)>, Fault> {
        self.offered.retain(|_, (_, until)| now < *until + OFFER_KEPT);
        let mut databases = databases_with_jobs(view)?;
        let served = databases.partition_point(|database| *database <= self.last_database);
        databases.rotate_left(served);
        for database in databases {
            if let Some((job, record)) = self.next_of(view, &database, now)? {
                self.last_jobs.insert(database.clone(), job.clone());
                self.last_database = database;
                return Ok(Some((job, record)));
            }
        }
        Ok(None)
    }

    fn next_of(
        &self,
        view: &View,
        database: &Bytes,
        now: Instant,
    ) -> Result<Option<(Bytes, Record)>, Fault> {
        let after_last = [self.last_jobs.get(database).unwrap_or(database), &[0][..]].concat();
        let later = view.skim(&after_last, after_prefix(database).as_deref());
        for row in later.chain(view.skim(database, Some(&after_last))) {
            let (job, value) = row?;
            let record: Record = wire::decode(&value)?;
            if !self.is_paused(&job, &record, now) {
                return Ok(Some((job, record)));
            }
        }
        Ok(None)
    }

    fn is_paused(&self, job: &Bytes, record: &Record, now: Instant) -> bool {
        let Some((cursor, _)) = &record.range else {
            return record.paced_bytes > 0 && now < self.short_until;
        };
        now < self.short_until
            || self.offered.get(job).is_some_and(|(first, until)| first == cursor && now < *until)
    }
}

/// Their tags, in order.
fn databases_with_jobs(view: &View) -> Result<Vec<Bytes>, Fault> {
    let (mut databases, mut next) = (Vec::new(), view.skim(&[], None).next());
    while let Some(row) = next {
        let database = row?.0.slice(..size_of::<Tag>());
        next = after_prefix(&database).and_then(|from| view.skim(&from, None).next());
        databases.push(database);
    }
    Ok(databases)
}
