//! Lets the readers on a node that holds no records share their fetches.
//!
//! A replica that writes reads each record twice at about the same time: its player does, and so does
//! its appender, which looks for its own.

use std::collections::VecDeque;
use std::ops::Range;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use stratum_log::{Offset, Record, Unavailable};

use super::handle::Native;
use crate::copies::Phase;

/// Two readers at the tail are seldom further apart.
const FETCHES_MAX: usize = 4;
/// A longer fetch is of a reader that is catching up, which nobody at the tail should wait for.
const RECORDS_MAX: u64 = 256;
/// A fetch that brought more is not kept once it has ended.
const KEPT_BYTES_MAX: usize = 256 << 10;

type Fetch = Shared<BoxFuture<'static, Result<Vec<Record>, Unavailable>>>;

/// The latest fetches, ended or not, each with what it asked for.
#[derive(Default)]
pub(super) struct SharedReads(Mutex<VecDeque<(Range<Offset>, Fetch)>>);

impl Native {
    pub fn may_share(&self, range: &Range<Offset>) -> bool {
        !self.membership.contains(self.peers().me())
            && self.copy.phase() != Phase::Ended
            && range.end - range.start <= RECORDS_MAX
    }

    pub async fn read_shared(
        &self,
        range: Range<Offset>,
        bytes_max: usize,
    ) -> Result<Vec<Record>, Unavailable> {
        let (copies, id) = (self.copies.clone(), self.copy.id);
        let (servers, asked) = (Vec::from_iter(self.membership.nodes()), range.clone());
        let own = async move { copies.read(id, &servers, asked, bytes_max).await };
        if let Some(records) = self.shared_reads.join(&range, bytes_max).await {
            self.host().mark("native.fetch_shared");
            return Ok(records);
        }
        self.shared_reads.begin(range, own.boxed().shared()).await
    }
}

impl SharedReads {
    async fn join(&self, wanted: &Range<Offset>, bytes_max: usize) -> Option<Vec<Record>> {
        let covers = |(asked, _): &&(Range<Offset>, Fetch)| asked.contains(&wanted.start);
        let (asked, fetch) = self.0.lock().iter().rfind(covers).cloned()?;
        let (records, mut bytes) = (fetch.await.ok()?.into_iter(), 0);
        let records = records.skip((wanted.start - asked.start) as usize);
        let records = records.take((wanted.end - wanted.start) as usize).take_while(|record| {
            let fits = bytes == 0 || bytes + record.weight() <= bytes_max;
            bytes += record.weight();
            fits
        });
        Some(Vec::from_iter(records)).filter(|records| !records.is_empty())
    }

    async fn begin(&self, asked: Range<Offset>, fetch: Fetch) -> Result<Vec<Record>, Unavailable> {
        {
            let mut fetches = self.0.lock();
            if fetches.len() == FETCHES_MAX {
                fetches.pop_front();
            }
            fetches.push_back((asked.clone(), fetch.clone()));
        }
        let outcome = fetch.await;
        let bytes = |records: &Vec<Record>| records.iter().map(Record::weight).sum::<usize>();
        if !outcome.as_ref().is_ok_and(|records| bytes(records) <= KEPT_BYTES_MAX) {
            self.0.lock().retain(|(other, _)| *other != asked);
        }
        outcome
    }
}
