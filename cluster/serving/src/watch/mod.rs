//! Watching a prefix of a database's keys from any node: a listing, and then changes.
//!
//! A watch is only its `cursor`. For each span of hashes in that, it has one job at a time read the
//! next `stretch` of a replica's `history`. A job that finds nothing new waits for the `doorbell`.
//! So no replica keeps anything for a watcher, and one that is not read asks for no more. A `large`
//! stretch waits for its client's turn.

mod cursor;
mod doorbell;
mod history;
mod large;
mod stretch;

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use stratum_access::Charge;
use stratum_frontend::run_aside;
use stratum_host::{FutureSet, Instant, Task};
use stratum_stack::{Failure, FailureKind, Place, WallTime};

use self::cursor::{Cursor, Span};
pub(crate) use self::doorbell::Doorbells;
pub use self::history::{Scope, Watchable};
use self::large::SMALL_STRETCH_BYTES;
use self::stretch::{ReadStretch, Room, Stretch, WAIT_MAX};
use crate::Served;
use crate::limits::over_budget;

/// About what a job takes while it waits for a change, besides its keys.
const JOB_BYTES: usize = 7 << 10;
const BATCH_WRITES_MAX: usize = 1000;
/// A batch ends with the row or the write that takes it to its size. That is between these two,
/// and smaller for a watch of many shards, since each may have a batch waiting.
const BATCH_BYTES_MAX: usize = 1 << 20;
const BATCH_BYTES_MIN: usize = 64 << 10;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// What a watch sends at a time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// One partition's come in order, and one write's in one batch. Partitions have no order.
    pub changes: Vec<Change>,
    /// A watch that is given this goes on just after these changes, at any node.
    pub cursor: Bytes,
    /// The listing is complete, and so are the changes up to the moment when this watch began.
    pub is_synced: bool,
}

/// A key, and the value that it now has, both as the database stored them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub key: Bytes,
    /// There is none if the key was deleted, whether or not it had been there.
    pub value: Option<Bytes>,
    pub cause: Cause,
    /// Of the write, or for a listed key of its shard's last write. It grows within a partition.
    pub version: u64,
    /// When the write was made. It is zero for a listed key.
    pub time: WallTime,
    /// The ID that the changes of all parts of one transaction share.
    pub transaction: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// The key was there already.
    Listed,
    /// A client's command.
    Command,
    /// A timer or an expiry.
    Timer,
}

#[derive(Clone, Copy, Debug)]
pub struct WatchOptions {
    /// Whether a watch without a cursor begins with the keys that are there.
    pub lists: bool,
    /// How many listed keys and writes a batch may have. It is brought within 1 to 1,000.
    pub batch_size: usize,
}

impl Default for WatchOptions {
    fn default() -> Self {
        Self { lists: true, batch_size: BATCH_WRITES_MAX }
    }
}

/// It ends only with a failure.
pub type Batches = BoxStream<'static, Result<Batch, Failure>>;

impl<D: Watchable> Served<D> {
    /// Has this node serve watches, for itself and for other nodes. Every node must call it as it
    /// starts.
    #[must_use]
    pub fn answering_watches(self) -> Self {
        self.accept::<ReadStretch>();
        self
    }

    /// Sends the keys that begin with `prefix`, and then their changes, with no gap and no repeat.
    /// Give it no `cursor` to begin, or that of the last batch that was used to go on. There is a
    /// batch at once, and then one every few seconds at least, so that cursors stay young.
    /// Only a few of a client's large batches are on their way at once, and the rest wait.
    ///
    /// In a sharded database, a prefix that ends just before the hash in a key is for a whole
    /// dataset, and one that includes the hash is for one partition, or for a part of one.
    ///
    /// It fails as `Expired` if the history no longer reaches back to the cursor: forget what was
    /// sent, and begin again. After `Unavailable` or `Overloaded`, go on at another node.
    pub fn watch(&self, prefix: impl Into<Bytes>, cursor: &[u8]) -> Batches {
        self.watch_with(prefix, cursor, WatchOptions::default())
    }

    pub fn watch_with(
        &self,
        prefix: impl Into<Bytes>,
        cursor: &[u8],
        options: WatchOptions,
    ) -> Batches {
        let opening = Watch::open(self.clone(), prefix.into(), Cursor::parse(cursor), options);
        let next = |mut watch: Watch<D>| async { Ok(Some((watch.next().await?, watch))) };
        stream::once(opening).map_ok(move |it| stream::try_unfold(it, next)).try_flatten().boxed()
    }

    /// Reads a stretch at the shard with the first of the job's hashes, for as many as that has.
    async fn read_stretch(
        &self,
        mut job: ReadStretch,
        is_under_way: bool,
    ) -> Result<Stretch, Failure> {
        let Scope { dataset, hashes, .. } = &mut job.scope;
        let place =
            D::SHARDING.is_sharded().then_some(Place { dataset: *dataset, hash: *hashes.start() });
        if let Some(Place { dataset, hash }) = place {
            // A shard knows only what it has given away, and not where its range ended before that.
            let known = self.known_by_id(dataset).ok_or_else(dropped)?;
            *hashes = hash..=known.range_of(hash).last_hash.min(*hashes.end());
        }
        if !is_under_way {
            return self.perform(place, &job).await;
        }
        // A watch that is under way outlasts a replica's short absence, as in a move.
        let served = self.within(self.work_time + WAIT_MAX);
        let trying = async {
            loop {
                match served.perform(place, &job).await {
                    Err(why) if why.kind == FailureKind::Unavailable => {}
                    outcome => return outcome,
                }
                self.host().sleep(self.host().jitter(RETRY_PAUSE)).await;
            }
        };
        served.patiently(trying).await
    }
}

/// A large stretch comes with the task that holds its turn.
type Fetched = (Stretch, Option<Task>);

struct Watch<D: Watchable> {
    served: Served<D>,
    cursor: Cursor,
    batch_size: usize,
    /// Each gives its span's first hash too.
    jobs: FutureSet<(u64, Result<Fetched, Failure>)>,
    /// The spans whose last stretch was large, or would have been. Their next may be too.
    busy: BTreeSet<u64>,
    /// The spans whose listing waits for room in the cursor. They have no job, and the rest do.
    queued: Vec<u64>,
    /// The turn of the last batch, which has been sent once the next is asked for.
    sending: Option<Task>,
    /// The spans that have not yet been read to their end by this watch.
    behind: BTreeSet<u64>,
    /// When the last batch was made, and whether it was synced.
    last_batch: Option<(Instant, bool)>,
    _charge: Charge,
}

impl<D: Watchable> Watch<D> {
    async fn open(
        served: Served<D>,
        prefix: Bytes,
        given: Result<Option<Cursor>, Failure>,
        options: WatchOptions,
    ) -> Result<Self, Failure> {
        // Even where the replica is here, or the mistake would show only in a large cluster.
        served.channel::<ReadStretch>().map_err(|_| {
            FailureKind::Invalid.because("call `Served::answering_watches` as the node starts")
        })?;
        let (scope, given) = (Scope::of::<D>(prefix)?, given?);
        // A made-up cursor may be large, and is held while the map is refreshed.
        let mut charge = served.account.hold(0);
        charge.try_set(given.as_ref().map_or(0, bytes_of_jobs)).map_err(over_budget)?;
        let known = || Cursor::new::<D>(&scope, served.known_by_id(scope.dataset), options.lists);
        let fits = |new: &Cursor| given.as_ref().is_none_or(|given| given.check(new).is_ok());
        let mut cursor = match known().filter(fits) {
            Some(new) => new,
            // It may be this node's map that is out of date, and not the cursor.
            None => served.refresh().await.and_then(|()| known().ok_or_else(dropped))?,
        };
        if let Some(given) = given {
            given.check(&cursor)?;
            served.host().mark("watch.resumed");
            cursor = given;
        }
        charge.try_set(bytes_of_jobs(&cursor)).map_err(over_budget)?;
        let mut watch = Self {
            _charge: charge,
            behind: cursor.spans.keys().copied().collect(),
            batch_size: options.batch_size.clamp(1, BATCH_WRITES_MAX),
            jobs: FutureSet::default(),
            busy: BTreeSet::new(),
            queued: Vec::new(),
            sending: None,
            last_batch: None,
            served,
            cursor,
        };
        watch.ask_all();
        Ok(watch)
    }

    fn ask_all(&mut self) {
        Vec::from_iter(self.cursor.spans.keys().copied()).into_iter().for_each(|it| self.ask(it));
    }

    fn ask(&mut self, first: u64) {
        let Span { last_hash, progress } = self.cursor.spans[&first].clone();
        let is_large = self.busy.contains(&first);
        let share = (2 * BATCH_BYTES_MAX / self.cursor.spans.len().max(2)).max(BATCH_BYTES_MIN);
        let room = Room {
            // Until the whole cursor is placed nothing can be sent, so nothing is fetched.
            writes: if progress.after.is_some() { self.batch_size } else { 0 },
            bytes: if is_large { share } else { SMALL_STRETCH_BYTES },
            is_large,
        };
        let scope = Scope { hashes: first..=last_hash, ..self.cursor.scope.clone() };
        let waits = !is_large && !self.behind.contains(&first);
        let job = ReadStretch { scope, progress, room, waits };
        let (served, is_under_way) = (self.served.clone(), self.last_batch.is_some());
        self.jobs.push(async move {
            let (host, account) = (served.host().clone(), served.account.clone());
            let reading = async move {
                match is_large {
                    true => Box::pin(served.read_large_stretch(job, is_under_way)).await,
                    false => Ok((served.read_stretch(job, is_under_way).await?, None)),
                }
            };
            let bytes_of = |read: &Result<Fetched, _>| read.as_ref().map_or(0, |it| it.0.bytes());
            let read = run_aside(&host, &account, reading, bytes_of).await;
            (first, read.map_err(over_budget).and_then(|(read, _charge)| read))
        });
    }

    async fn next(&mut self) -> Result<Batch, Failure> {
        loop {
            self.sending = None;
            let (first, read) =
                self.jobs.next().await.expect("a span is queued only behind one that has a job");
            let (stretch, turn) = read?;
            if self.cursor.is_too_full_for(first, &stretch.progress) {
                self.queued.push(first);
                continue;
            }
            self.sending = turn;
            let is_put_off = stretch.is_full && stretch.changes.is_empty();
            let (was_placed, changes) = (self.cursor.is_placed(), self.advance(first, stretch));
            // Placing the cursor fetches nothing, so that is news only if there is nothing to fetch.
            if !was_placed && !self.behind.is_empty() || is_put_off && self.last_batch.is_none() {
                continue;
            }
            let (now, was_synced) =
                (self.served.host().now(), self.last_batch.is_some_and(|it| it.1));
            let is_synced = was_synced || self.behind.is_empty();
            let is_due = self.last_batch.is_none_or(|(then, _)| now - then >= WAIT_MAX / 2);
            if is_due || is_synced != was_synced || !changes.is_empty() {
                self.last_batch = Some((now, is_synced));
                return Ok(Batch { changes, cursor: self.cursor.to_bytes(), is_synced });
            }
        }
    }

    /// Moves a span on, and asks for more. What a split has taken from it becomes a span of its own.
    fn advance(&mut self, first: u64, stretch: Stretch) -> Vec<Change> {
        match stretch.is_full || stretch.bytes() > SMALL_STRETCH_BYTES {
            true => self.busy.insert(first),
            false => self.busy.remove(&first),
        };
        let Stretch { changes, last_hash, progress, is_all, .. } = stretch;
        let was_placed = self.cursor.is_placed();
        let before = self.cursor.spans.insert(first, Span { last_hash, progress });
        if is_all {
            self.behind.remove(&first);
        }
        if let Some(rest) = before.filter(|before| last_hash < before.last_hash) {
            self.served.host().mark("watch.followed_split");
            self.cursor.spans.insert(last_hash + 1, rest);
            self.behind.insert(last_hash + 1);
            self.ask(last_hash + 1);
        }
        if was_placed {
            self.ask(first);
        } else if self.cursor.is_placed() {
            self.ask_all();
        }
        if let Some(queued) = self.queued.pop_if(|_| self.cursor.has_room_for_a_key()) {
            self.ask(queued);
        }
        changes
    }
}

fn bytes_of_jobs(cursor: &Cursor) -> usize {
    cursor.spans.values().map(|it| JOB_BYTES + 3 * it.bytes(&cursor.scope)).sum()
}

fn dropped() -> Failure {
    FailureKind::NoSuchDataset.because("the dataset was dropped; look it up anew")
}
