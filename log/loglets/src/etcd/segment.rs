//! One segment's keys, and each step on them. Steps are safe to repeat.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_log::{Offset, PAYLOAD_BYTES_MAX, Record, Unavailable};
use stratum_types::wire;

use super::client::Client;
use super::messages::{Compare, Keys, Step, Txn};

/// A batch has at most so many records, and takes no more once it has so many bytes.
pub(super) const BATCH_RECORDS_MAX: usize = 256;
pub(super) const BATCH_BYTES: usize = 256 << 10;
/// The largest batch, with room for its keys.
const REQUEST_BYTES_MAX: usize = PAYLOAD_BYTES_MAX + 2 * BATCH_BYTES;
const BATCHES_PER_READ_MAX: usize = 16;

const YES: Bytes = Bytes::from_static(b"yes");

pub(super) struct Segment {
    client: Arc<Client>,
    folder: Bytes,
    /// The largest of the last read. etcd limits an answer by its keys, and not by its bytes.
    batch_bytes: AtomicUsize,
}

/// A segment at one instant.
#[derive(Clone, Copy)]
pub(super) struct Head {
    pub is_open: bool,
    /// `None` once the segment has been erased, or if etcd has lost it.
    pub tail: Option<Offset>,
}

/// What came of an attempt to append.
pub(super) struct Attempt {
    pub head: Head,
    /// By this attempt, or by an earlier one.
    pub has_entered: bool,
    /// Another writer has been trying to.
    pub was_knocked: bool,
    /// The one that stands now.
    pub claim: Option<Claim>,
}

/// Keeps other writers from the tail, so that one whose news of it is always late gets a turn.
/// It serves only fairness: any writer may pass it, and the next batch to enter ends it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Claim {
    pub id: u64,
    pub wait_ms: u64,
}

impl Claim {
    /// How long others should wait, before they take its writer for dead.
    pub fn wait(&self) -> Duration {
        Duration::from_millis(self.wait_ms)
    }
}

impl Segment {
    pub fn new(client: Arc<Client>, folder: Bytes) -> Self {
        Self { client, folder, batch_bytes: BATCH_BYTES.into() }
    }

    /// Sends a request as large as any batch, in a branch that is not taken.
    pub async fn check_engine(&self) -> Result<(), Unavailable> {
        let otherwise = vec![Step::put(self.key("probe"), vec![0; REQUEST_BYTES_MAX].into())];
        let taken = self.client.transact(Txn { otherwise, ..Txn::default() }).await;
        let advice = "it needs free space, and --max-request-bytes=10485760";
        taken.map(drop).map_err(|why| Unavailable(format!("{why}; {advice}")))
    }

    /// This alone is sent only once. A spare copy could arrive after the segment was erased.
    pub async fn create(&self) -> Result<(), Unavailable> {
        let open = Step::put(self.key("open"), YES);
        let tail = Step::put(self.key("tail"), wire::encode(&Offset::ZERO));
        self.client.transact_once(Txn::of([open, tail])).await.map(drop)
    }

    pub async fn head(&self) -> Result<Head, Unavailable> {
        Ok(self.look_around(Vec::new(), Vec::new(), Duration::ZERO).await?.0)
    }

    /// It only deletes, which etcd allows even when it is full.
    pub async fn seal(&self) -> Result<Head, Unavailable> {
        let seal = Step::delete(Keys::only(self.key("open")));
        Ok(self.look_around(Vec::new(), vec![seal], Duration::ZERO).await?.0)
    }

    /// Adds `records` if the segment is open, its tail is `at`, and the claim that stands is
    /// `passing`. Otherwise it leaves `claiming`, if none stands. Until a writer is answered with
    /// another tail it must try the same records at the same place, and nothing else. A large
    /// batch is waited for up to `grace` longer than other calls are.
    pub async fn append(
        &self,
        writer: u64,
        at: Offset,
        records: &[Record],
        passing: Option<Claim>,
        claiming: Option<Claim>,
        grace: Duration,
    ) -> Result<Attempt, Unavailable> {
        let (end, knock) = (at + records.len() as u64, self.key("knock"));
        let receipt = self.key(&format!("writer/{writer:016x}"));
        let claim = self.key("claim");
        let claim_is = |wanted: Option<Claim>| match wanted {
            Some(wanted) => Compare::equals(claim.clone(), wire::encode(&wanted)),
            None => Compare::is_missing(claim.clone()),
        };
        let leave_claim = claiming.map(|own| {
            let put = Step::put(claim.clone(), wire::encode(&own));
            Step::nested(Txn { conditions: vec![claim_is(None)], ..Txn::of([put]) })
        });
        let race = Txn {
            conditions: vec![
                Compare::equals(self.key("tail"), wire::encode(&at)),
                claim_is(passing),
            ],
            then: vec![
                Step::put(self.batch_key(end), wire::encode(&(at, records))),
                Step::put(self.key("tail"), wire::encode(&end)),
                Step::put(receipt.clone(), wire::encode(&end)),
                Step::delete(Keys::only(knock.clone())),
                Step::delete(Keys::only(claim.clone())),
            ],
            otherwise: [Step::put(knock.clone(), YES)].into_iter().chain(leave_claim).collect(),
        };
        let conditions = vec![Compare::equals(self.key("open"), YES)];
        let step = Step::nested(Txn { conditions, ..Txn::of([Step::nested(race)]) });
        let steps = vec![step, Step::get(Keys::only(receipt)), Step::get(Keys::only(claim))];
        let (head, found) = self.look_around(vec![knock], steps, grace).await?;
        let has_entered = found[1] == Some(wire::encode(&end));
        let claim = found[2].as_deref().map(wire::decode_message).transpose().map_err(foreign)?;
        Ok(Attempt { head, has_entered, was_knocked: found[0].is_some(), claim })
    }

    /// Some records from the start of `range`, which must be committed. They come to about
    /// `bytes_wanted`, if batches are as large as they were last time.
    pub async fn read(
        &self,
        range: Range<Offset>,
        bytes_wanted: usize,
    ) -> Result<Vec<Record>, Unavailable> {
        // etcd counts all keys up to the end, whatever the limit, so the end is kept near.
        let until = self.batch_key(range.start + BATCH_RECORDS_MAX as u64 + 1);
        let batches = bytes_wanted.div_ceil(self.batch_bytes.load(Relaxed));
        let limit = batches.clamp(1, BATCHES_PER_READ_MAX) as i64;
        let keys = Keys { key: self.batch_key(range.start + 1), until, limit };
        let reply = self.client.transact(Txn::of([Step::get(keys)])).await?;
        let found = Vec::from_iter(reply.into_values().flatten());
        self.batch_bytes.store(found.iter().map(Bytes::len).fold(1, usize::max), Relaxed);
        let (mut records, mut next) = (Vec::new(), range.start);
        for value in found {
            let (first, batch): (Offset, Vec<Record>) = wire::decode(&value).map_err(foreign)?;
            if first > next || next >= range.end {
                break;
            }
            let wanted = batch.into_iter().skip((next - first) as usize);
            records.extend(wanted.take((range.end - next) as usize));
            next = range.start + records.len() as u64;
        }
        if records.is_empty() {
            return Err(Unavailable(format!("etcd has no record {next} of this segment")));
        }
        Ok(records)
    }

    pub async fn watch_tail(&self) -> Option<impl futures::Stream<Item = Offset> + use<>> {
        let values = self.client.watch(self.key("tail")).await?;
        Some(futures::StreamExt::filter_map(values, async |value| wire::decode(&value).ok()))
    }

    pub async fn trim(&self, before: Offset) -> Result<(), Unavailable> {
        self.delete(self.batch_key(Offset::ZERO), self.batch_key(before + 1)).await
    }

    pub async fn erase(&self) -> Result<(), Unavailable> {
        self.delete(self.key(""), self.key("~")).await
    }

    async fn delete(&self, key: Bytes, until: Bytes) -> Result<(), Unavailable> {
        self.client.transact(Txn::of([Step::delete(Keys { key, until, limit: 0 })])).await.map(drop)
    }

    /// Gets some keys, takes some steps, and reads the head, all at one instant. Also returns what
    /// each get found.
    async fn look_around(
        &self,
        before: Vec<Bytes>,
        steps: Vec<Step>,
        grace: Duration,
    ) -> Result<(Head, Vec<Option<Bytes>>), Unavailable> {
        let get = |key| Step::get(Keys::only(key));
        let head = [self.key("open"), self.key("tail")].map(get);
        let steps = Vec::from_iter(before.into_iter().map(get).chain(steps).chain(head));
        let gets = steps.iter().filter(|step| step.is_get()).count();
        let reply = self.client.transact_with_grace(Txn::of(steps), grace).await?;
        let found = Vec::from_iter(reply.into_values().map(|mut values| values.pop()));
        let Some([open, tail]) = found.get(gets - 2..) else { return Err(foreign("too short")) };
        let tail = tail.as_deref().map(wire::decode).transpose().map_err(foreign)?;
        Ok((Head { is_open: open.is_some(), tail }, found))
    }

    fn key(&self, name: &str) -> Bytes {
        [&self.folder[..], name.as_bytes()].concat().into()
    }

    fn batch_key(&self, end: Offset) -> Bytes {
        self.key(&format!("batch/{:016x}", end.0))
    }
}

fn foreign(why: impl std::fmt::Display) -> Unavailable {
    Unavailable(format!("etcd's answer makes no sense ({why}); let nothing else write /stratum/"))
}
