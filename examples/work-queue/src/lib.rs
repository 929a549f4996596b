//! Work queues. A worker claims a job for a while, and if it does not finish, another gets it.

use stratum::prelude::*;

#[derive(Debug, Serialize, Deserialize)]
pub struct Command {
    pub queue: Partition,
    pub action: Action,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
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

const LAST_ID: Keyspace<(), u64> = Keyspace::new(0);
pub const WAITING: Keyspace<u64, Job> = Keyspace::new(1);
const CLAIMED: Keyspace<u64, Job> = Keyspace::new(2);

pub struct Queues;
type Applied = Result<Job, Abort<Rejection>>;

impl Database for Queues {
    const NAME: &'static str = "work-queue";
    const SHARDING: Sharding<Self::Command> = Sharding::of::<Self>();
    const NEEDS: &'static [&'static str] = &["time"];
    type Command = Command;
    type Reply = Job;
    type Rejection = Rejection;
    type Event = Infallible;

    fn apply(&self, txn: &mut Txn, command: Command, _: &mut Vec<Infallible>) -> Applied {
        let queue = &command.queue;
        let job = match command.action {
            Action::Push { work } => {
                let id = LAST_ID.get(txn, queue, &())?.unwrap_or(0) + 1;
                LAST_ID.put(txn, queue, &(), &id);
                Job { id, attempt: 0, work }
            }
            Action::Claim { seconds } => return claim(txn, queue, seconds),
            Action::Finish { id, attempt } => return end_claim(txn, queue, id, attempt),
            Action::Release { id, attempt } => end_claim(txn, queue, id, attempt)?,
        };
        WAITING.put(txn, queue, &job.id, &job);
        Ok(job)
    }

    fn retention_of(key: &[u8]) -> Option<Duration> {
        WAITING.contains(key).then_some(Duration::from_secs(600))
    }
}

impl Sharded for Queues {
    fn place_of(command: &Command) -> Option<Place> {
        Some(command.queue.place())
    }

    fn hash_in_key(key: &[u8]) -> Option<(DatasetId, usize)> {
        Partition::hash_in_key(key)
    }
}
impl Watchable for Queues {}

fn claim(txn: &mut Txn, queue: &Partition, seconds: u16) -> Applied {
    let oldest = WAITING.rows(txn, queue).next().transpose()?;
    let (id, mut job) = oldest.ok_or(Abort::Rejected(Rejection::NothingWaiting))?;
    job.attempt += 1;
    WAITING.delete(txn, queue, &id);
    CLAIMED.put(txn, queue, &id, &job);
    let action = Action::Release { id, attempt: job.attempt };
    let command = Addressed::to::<Queues>(&Command { queue: queue.clone(), action });
    let ttl = Duration::from_secs(seconds.into());
    txn.ask(Timer::After { key: CLAIMED.key(queue, &id).into(), ttl, command });
    Ok(job)
}

fn end_claim(txn: &mut Txn, queue: &Partition, id: u64, attempt: u64) -> Applied {
    let claimed = CLAIMED.get(txn, queue, &id)?.filter(|job| job.attempt == attempt);
    CLAIMED.delete(txn, queue, &id);
    txn.ask(Timer::Cancel { key: CLAIMED.key(queue, &id).into() });
    claimed.ok_or(Abort::Rejected(Rejection::NotYourClaim))
}

/// The job that a claim on this queue would get.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NextJob(pub Partition);
impl Query for NextJob {
    type Database = Queues;
    const NAME: &'static str = "next job";
    type Answer = Option<Job>;

    fn place(&self) -> Option<Place> {
        Some(self.0.place())
    }

    fn read(&self, view: &View) -> Result<Option<Job>, Fault> {
        Ok(WAITING.rows(view, &self.0).next().transpose()?.map(|(_id, job)| job))
    }
}

/// Every waiting job, with the name of its queue.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AllWaiting;
impl Listing for AllWaiting {
    type Database = Queues;
    const NAME: &'static str = "all waiting";
    const IS_IN_HASH_ORDER: bool = true;
    type Item = (String, Job);

    fn keys(&self, _: &View, dataset: DatasetId) -> Result<KeyRange, Abort<Failure>> {
        Ok(KeyRange::with_prefix(WAITING.dataset_prefix(dataset)))
    }

    fn item(&self, _: &View, key: &[u8], value: Bytes) -> Result<Option<Self::Item>, Fault> {
        let (queue, _id) = WAITING.decode_key(key)?;
        Ok(Some((queue.name, WAITING.decode_value(&value)?)))
    }
}
