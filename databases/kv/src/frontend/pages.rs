//! Reads of any size, a page at a time and all at one revision: `RangeStream`, `Hash` and `HashKV`.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use prost::Message;
use serde::{Deserialize, Serialize};
use stratum_access::Charge;
use stratum_frontend::run_aside;
use stratum_stack::{Abort, View};
use tonic::{Code, Status};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::checks::check_range;
use super::local::{Local, ReadTotals};
use super::questions::Question;
use super::{Frontend, Streaming, overloaded, translate};
use crate::history::{Revision, Totals};
use crate::machine::{Page, Proto, first_keys};
use crate::pb;
use crate::pb::range_request::SortTarget;

/// Pages begin small, and grow or shrink towards this size.
const PAGE_BYTES: usize = 512 << 10;
const FIRST_PAGE_KEYS: usize = 8;
const PAGE_KEYS_MAX: usize = 1 << 14;

struct Pages {
    frontend: Arc<Frontend>,
    /// For the keys that are left, if any are. It names its revision.
    rest: Option<pb::RangeRequest>,
    page_keys: usize,
    /// Of the keys so far, whether they were returned or only counted.
    count: i64,
}

impl Frontend {
    /// As in etcd, only the last message has the header, `more` and the count. It has the last keys
    /// too, since Kubernetes reads no further once it has all that it asked for.
    pub async fn range_stream(
        self: Arc<Self>,
        request: pb::RangeRequest,
    ) -> Result<Streaming<pb::RangeStreamResponse>, Status> {
        check_range(&request)?;
        check_streamable(&request)?;
        let limit = Some(request.limit).filter(|&it| it > 0 && !request.count_only);
        let (totals, mut pages) = self.pages(request).await?;
        let (header, first) = (self.header(totals.revision), pages.next().await?);
        let messages = stream::try_unfold((first, pages), move |(page, mut pages)| async move {
            let Some((kvs, _charge)) = page else { return Ok(None) };
            let next = pages.next().await?.filter(|(kvs, _)| !kvs.is_empty());
            let mut part = pb::RangeResponse { kvs, ..Default::default() };
            if next.is_none() {
                let more = limit.is_some_and(|limit| pages.count > limit);
                part = pb::RangeResponse { header, more, count: pages.count, ..part };
            }
            Ok(Some((pb::RangeStreamResponse { range_response: Some(part) }, (next, pages))))
        });
        Ok(messages.boxed())
    }

    /// Hashes this replica's keys as they were at a revision, so that replicas can be compared.
    pub async fn hash(
        self: Arc<Self>,
        request: pb::HashRequest,
    ) -> Result<pb::HashResponse, Status> {
        let (key, range_end) = (Bytes::from_static(&[0]), Bytes::from_static(&[0]));
        let revision = request.revision;
        let all =
            pb::RangeRequest { key, range_end, revision, serializable: true, ..Default::default() };
        let ((totals, mut pages), mut hash) = (self.pages(all).await?, 0);
        while let Some((kvs, _charge)) = pages.next().await? {
            hash = kvs.iter().fold(hash, |hash, kv| xxh3_64_with_seed(&kv.encode_to_vec(), hash));
        }
        Ok(pb::HashResponse {
            header: self.header(totals.revision),
            hash: hash as u32,
            compact_revision: totals.compacted,
            hash_revision: or_newest(revision, &totals),
        })
    }

    async fn pages(
        self: &Arc<Self>,
        mut request: pb::RangeRequest,
    ) -> Result<(Totals, Pages), Status> {
        let mut totals = None;
        if request.serializable {
            totals = Some(self.ask(ReadTotals::Stale).await?);
        }
        let totals = match totals.filter(|it| it.revision >= request.revision) {
            Some(totals) => totals,
            None => self.ask(ReadTotals::Fresh).await?,
        };
        request.revision = or_newest(request.revision, &totals);
        let pages = Pages {
            frontend: self.clone(),
            rest: Some(request),
            page_keys: FIRST_PAGE_KEYS,
            count: 0,
        };
        Ok((totals, pages))
    }
}

impl Pages {
    /// Only the last can be empty.
    async fn next(&mut self) -> Result<Option<(Vec<pb::KeyValue>, Charge)>, Status> {
        while let Some(mut rest) = self.rest.take() {
            let (Page { kvs, count, next }, charge) = self.read(&rest).await?;
            self.count += count;
            if rest.limit > 0 {
                rest.limit -= kvs.len() as i64;
                rest.count_only |= rest.limit == 0;
            }
            self.rest = next.map(|key| pb::RangeRequest { key, ..rest });
            if !kvs.is_empty() || self.rest.is_none() {
                return Ok(Some((kvs, charge)));
            }
        }
        Ok(None)
    }

    async fn read(&mut self, rest: &pb::RangeRequest) -> Result<(Page, Charge), Status> {
        loop {
            let (frontend, keys) = (self.frontend.clone(), self.page_keys);
            let question = FirstKeys { of: Proto(rest.clone()), keys };
            let reading = async move { frontend.ask(question).await };
            let found = run_aside(&self.frontend.host, self.frontend.account(), reading, |found| {
                found.iter().map(Page::bytes).sum()
            });
            let too_large = match found.await {
                Ok((Ok(page), charge)) => {
                    self.page_keys = (keys * PAGE_BYTES / page.bytes().max(1))
                        .clamp(1, PAGE_KEYS_MAX.min(4 * keys));
                    return Ok((page, charge));
                }
                Ok((Err(why), _)) if why.code() == Code::ResourceExhausted => why,
                Ok((Err(why), _)) => return Err(why),
                Err(_) => overloaded(),
            };
            if keys == 1 {
                return Err(too_large);
            }
            self.page_keys = keys.div_ceil(16);
        }
    }
}

impl Page {
    fn bytes(&self) -> usize {
        self.kvs.iter().map(|kv| size_of_val(kv) + kv.key.len() + kv.value.len()).sum()
    }
}

/// The first so many keys of a range, which names its revision.
#[derive(Serialize, Deserialize)]
pub(super) struct FirstKeys {
    of: Proto<pb::RangeRequest>,
    keys: usize,
}

impl Question for FirstKeys {
    type Answer = Page;

    async fn answer(self, local: &Local) -> Result<Page, Status> {
        let Self { of: Proto(range), keys } = self;
        let read = move |view: &View| match first_keys(view, &Totals::load(view)?, &range, keys) {
            Ok(page) => Ok(Ok(page)),
            Err(Abort::Rejected(refusal)) => Ok(Err(refusal)),
            Err(Abort::Fault(fault)) => Err(fault),
        };
        Ok(local.pinned.read_stale(read).await.map_err(translate)??)
    }
}

fn or_newest(revision: Revision, totals: &Totals) -> Revision {
    if revision > 0 { revision } else { totals.revision }
}

/// etcd refuses the same, in the same words.
fn check_streamable(request: &pb::RangeRequest) -> Result<(), Status> {
    let filters = [
        request.min_mod_revision,
        request.max_mod_revision,
        request.min_create_revision,
        request.max_create_revision,
    ];
    let is_by_key =
        request.sort_target() == SortTarget::Key && request.sort_order() != pb::SortOrder::Descend;
    match (is_by_key, filters) {
        (true, [0, 0, 0, 0]) => Ok(()),
        (true, _) => Err(Status::unimplemented("RangeStream does not support revision filters")),
        _ => Err(Status::unimplemented("RangeStream does not support custom sort orders")),
    }
}
