//! Lists that are read in pages, at one revision.
//!
//! Every page must say how many keys are left, and counting them anew would make a list quadratic.
//! The keys at a revision never change, so the count from an earlier page is kept and adjusted.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_serving::Query;
use stratum_stack::{Fault, View};

use super::local::Local;
use super::queries::{Answered, Found};
use crate::history::{Revision, Span};
use crate::machine::{self, KnownCount, Proto};
use crate::{Kv, pb};

/// A list whose count has been pushed out counts again.
const COUNTS_MAX: usize = 1024;
/// Of a span's two ends together.
const KEY_BYTES_MAX: usize = 4096;

/// How many keys were left after the latest pages, oldest first.
#[derive(Default)]
pub(super) struct Listings(Mutex<VecDeque<Remainder>>);

struct Remainder {
    revision: Revision,
    until: Option<Bytes>,
    count: KnownCount,
}

/// A range request, and a count for the same revision and the same end.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct NextPage(Proto<pb::RangeRequest>, KnownCount);

impl Query for NextPage {
    type Database = Kv;
    const NAME: &'static str = "next page";
    type Answer = Found<pb::RangeRequest>;

    fn read(&self, view: &View) -> Result<Self::Answer, Fault> {
        let Self(Proto(request), known) = self;
        Found::in_view(view, |totals| machine::next_page(view, totals, request, known))
    }
}

impl Listings {
    /// The count that starts nearest before the span. A client that spreads its pages over several
    /// nodes has moved on since this one last saw it.
    fn nearest(&self, revision: Revision, span: &Span) -> Option<KnownCount> {
        let all = self.0.lock();
        let same = all.iter().filter(|it| it.revision == revision && it.until == span.until);
        let earlier = same.map(|it| &it.count).filter(|it| it.from <= span.from);
        earlier.max_by_key(|it| &it.from).cloned()
    }

    fn note(&self, revision: Revision, span: &Span, page: &pb::RangeResponse) {
        let Some(last) = page.kvs.last().filter(|_| page.more) else { return };
        if last.key.len() + span.until.as_ref().map_or(0, Bytes::len) > KEY_BYTES_MAX {
            return;
        }
        let from = [&last.key[..], &[0]].concat().into();
        let count = KnownCount { from, keys: page.count - page.kvs.len() as i64 };
        let until = span.until.as_deref().map(Bytes::copy_from_slice);
        let mut all = self.0.lock();
        if all.len() == COUNTS_MAX {
            all.pop_front();
        }
        all.push_back(Remainder { revision, until, count });
    }
}

impl Local {
    /// Like `read_from`, for a request that [is a page](machine::is_page).
    pub(super) async fn read_page(
        &self,
        needed: Revision,
        request: pb::RangeRequest,
    ) -> Answered<pb::RangeRequest> {
        let (asked, span) = (request.revision, Span::new(&request.key, &request.range_end));
        let (seen, page) = match self.listings.nearest(asked, &span).filter(|_| !span.is_empty()) {
            Some(known) => self.query_from(needed, NextPage(Proto(request), known)).await?,
            None => self.read_from(needed, request).await?,
        };
        self.listings.note(if asked > 0 { asked } else { seen }, &span, &page.0);
        Ok((seen, page))
    }
}
