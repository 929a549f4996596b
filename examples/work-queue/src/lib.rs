//! A work queue. A worker claims a job for a while, and if it does not finish, another gets it.

use std::convert::Infallible;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_layers::time::Timer;
use stratum_stack::{Abort, Addressed, Database, Fault, Read, Txn};

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Command {
    Push { work: String },
    Claim { seconds: u16 },
    Finish { id: u64, attempt: u64 },
    Release { id: u64, attempt: u64 },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Job {
    pub id: u64,
    /// How often it has been claimed. Only the latest claim may finish it.
    pub attempt: u64,
    pub work: String,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rejection {
    NothingWaiting,
    NotYourClaim,
}

const LAST_ID: &[u8] = b"last id";
const WAITING: &[u8] = b"waiting/";
const CLAIMED: &[u8] = b"claimed/";

/// Big-endian, so that the oldest job sorts first.
fn key(list: &[u8], id: u64) -> Vec<u8> {
    [list, &id.to_be_bytes()].concat()
}

pub struct Queue;

impl Database for Queue {
    const NAME: &'static str = "work-queue";
    const NEEDS: &'static [&'static str] = &["time"];
    type Command = Command;
    type Reply = Job;
    type Rejection = Rejection;
    type Event = Infallible;

    fn apply(&self, txn: &mut Txn, command: Command, _: &mut Vec<Infallible>) -> Applied {
        match command {
            Command::Push { work } => {
                let id = txn.get_value::<u64>(LAST_ID)?.unwrap_or(0) + 1;
                txn.put_value(LAST_ID, &id);
                Ok(put(txn, WAITING, Job { id, attempt: 0, work }))
            }
            Command::Claim { seconds } => claim(txn, Duration::from_secs(seconds.into())),
            Command::Finish { id, attempt } => end_claim(txn, id, attempt),
            Command::Release { id, attempt } => {
                end_claim(txn, id, attempt).map(|job| put(txn, WAITING, job))
            }
        }
    }
}

type Applied = Result<Job, Abort<Rejection>>;

fn put(txn: &mut Txn, list: &[u8], job: Job) -> Job {
    txn.put_value(&key(list, job.id), &job);
    job
}

fn claim(txn: &mut Txn, time: Duration) -> Applied {
    let job = next_job(txn)?.ok_or(Abort::Rejected(Rejection::NothingWaiting))?;
    let (id, attempt) = (job.id, job.attempt + 1);
    txn.delete(&key(WAITING, id));
    let command = Addressed::to::<Queue>(&Command::Release { id, attempt });
    txn.ask(Timer::Set { key: key(CLAIMED, id).into(), at: txn.now() + time, command });
    Ok(put(txn, CLAIMED, Job { attempt, ..job }))
}

fn end_claim(txn: &mut Txn, id: u64, attempt: u64) -> Applied {
    let claimed = txn.get_value::<Job>(&key(CLAIMED, id))?.filter(|job| job.attempt == attempt);
    txn.delete(&key(CLAIMED, id));
    txn.ask(Timer::Cancel { key: key(CLAIMED, id).into() });
    claimed.ok_or(Abort::Rejected(Rejection::NotYourClaim))
}

/// The job that a claim would get. It reads a transaction and a view alike.
pub fn next_job(state: &impl Read) -> Result<Option<Job>, Fault> {
    let Some(oldest) = state.with_prefix(WAITING).next() else { return Ok(None) };
    state.get_value(&oldest?.0)
}
