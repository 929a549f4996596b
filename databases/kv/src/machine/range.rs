//! Reading a range, with all of its options.

use std::cmp::Ordering;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_stack::Read;

use super::header;
use crate::Refusal::{Compacted, FutureRevision};
use crate::history::{Revision, Span, Totals, Version, in_order, scan, weight};
use crate::pb::range_request::SortTarget;
use crate::pb::{self, SortOrder};
use crate::refusal::Checked;

/// The revision to read at, unless it is the newest.
pub(super) fn past(
    state: &impl Read,
    request: &pb::RangeRequest,
    totals: &Totals,
) -> Checked<Option<Revision>> {
    totals.check_is_open()?;
    match request.revision {
        ..=0 => Ok(None),
        asked if asked > totals.revision => Err(FutureRevision.into()),
        asked if !totals.is_readable(state, asked)? => Err(Compacted.into()),
        asked => Ok((asked < totals.revision).then_some(asked)),
    }
}

pub fn range(
    state: &impl Read,
    totals: &Totals,
    request: &pb::RangeRequest,
) -> Checked<pb::RangeResponse> {
    let span = Span::new(&request.key, &request.range_end);
    let limit = usize::try_from(request.limit).ok().filter(|&it| it > 0).unwrap_or(usize::MAX);
    let mut best =
        Best { request, limit, found: Vec::new(), is_cut: false, weight: 0, declared: 0 };
    let mut count = 0;
    scan(state, &span, past(state, request, totals)?, |key, version| {
        count += 1;
        if request.count_only || !passes_filters(request, &version) {
            return Ok(());
        }
        let mut value = None;
        if request.sort_target() == SortTarget::Value {
            value = Some(version.value(state)?);
        }
        best.offer(Found { key, version, value }, state)
    })?;
    best.cut();

    let finish = |Found { key, version, value }| {
        let value = match value {
            _ if request.keys_only => Bytes::new(),
            Some(value) => value,
            None => version.value(state)?,
        };
        Ok(version.to_message(key, value))
    };
    let kvs = best.found.into_iter().map(finish).collect::<Checked<_>>()?;
    Ok(pb::RangeResponse { header: header(totals.revision), kvs, more: best.is_cut, count })
}

/// Whether a request asks for just the first few keys of a span, in the order of the keys.
pub fn is_page(request: &pb::RangeRequest) -> bool {
    let by_change = [request.min_mod_revision, request.max_mod_revision];
    let by_creation = [request.min_create_revision, request.max_create_revision];
    request.limit > 0
        && !request.range_end.is_empty()
        && !request.count_only
        && request.sort_target() == SortTarget::Key
        && request.sort_order() != SortOrder::Descend
        && [by_change, by_creation] == [[0; 2]; 2]
}

/// The start of a range, in the order of the keys.
#[derive(Default, Serialize, Deserialize)]
pub struct Page {
    #[serde(with = "super::as_protobufs")]
    pub kvs: Vec<pb::KeyValue>,
    /// Of the keys that were passed, whether or not they are in `kvs`.
    pub count: i64,
    /// Where the next page begins, unless this is the last.
    pub next: Option<Bytes>,
}

/// Passes at most `keys` of a range, and returns as many of those as its limit allows.
pub fn first_keys(
    state: &impl Read,
    totals: &Totals,
    request: &pb::RangeRequest,
    keys: usize,
) -> Checked<Page> {
    let (span, mut page) = (Span::new(&request.key, &request.range_end), Page::default());
    for row in in_order(state, &span, past(state, request, totals)?)? {
        let (key, version) = row?;
        if page.count as usize == keys {
            return Ok(Page { next: Some(key), ..page });
        }
        page.count += 1;
        if !request.count_only && (request.limit <= 0 || page.count <= request.limit) {
            state.keep(weight(key.len()))?;
            let value = if request.keys_only { Bytes::new() } else { version.value(state)? };
            page.kvs.push(version.to_message(key, value));
        }
    }
    Ok(page)
}

/// How many keys a span has at some revision, from one key on.
#[derive(Clone, Serialize, Deserialize)]
pub struct KnownCount {
    pub from: Bytes,
    pub keys: i64,
}

/// The same as [`range`] for a request that [is a page](is_page), and starts at or after a `known`
/// count. It reads one key past those that it returns.
pub fn next_page(
    state: &impl Read,
    totals: &Totals,
    request: &pb::RangeRequest,
    known: &KnownCount,
) -> Checked<pb::RangeResponse> {
    let (past, mut count) = (past(state, request, totals)?, known.keys);
    let skipped = Span { from: known.from.clone(), until: Some(request.key.clone()) };
    if !skipped.is_empty() {
        in_order(state, &skipped, past)?.try_for_each(|row| row.map(|_| count -= 1))?;
    }
    let Page { kvs, .. } = first_keys(state, totals, request, request.limit as usize)?;
    let more = count > request.limit;
    Ok(pb::RangeResponse { header: header(totals.revision), kvs, more, count })
}

fn passes_filters(request: &pb::RangeRequest, version: &Version) -> bool {
    let within = |revision, min, max| revision >= min && (max == 0 || revision <= max);
    within(version.modified.revision, request.min_mod_revision, request.max_mod_revision)
        && within(version.created, request.min_create_revision, request.max_create_revision)
}

struct Found {
    key: Bytes,
    version: Version,
    /// Only if the order depends on it.
    value: Option<Bytes>,
}

impl Found {
    fn weight(&self) -> usize {
        weight(self.key.len())
    }
}

/// The first `limit` keys in the order asked for, found in memory for twice as many.
struct Best<'a> {
    request: &'a pb::RangeRequest,
    limit: usize,
    found: Vec<Found>,
    /// Some were left out. Then the first `limit` of `found` are in order.
    is_cut: bool,
    /// Of `found`, and the most that it has been.
    weight: usize,
    declared: usize,
}

impl Best<'_> {
    fn offer(&mut self, found: Found, state: &impl Read) -> Checked {
        if !self.is_cut || order(self.request, &found, &self.found[self.limit - 1]).is_lt() {
            self.weight += found.weight();
            if self.weight > self.declared {
                state.keep(self.weight - std::mem::replace(&mut self.declared, self.weight))?;
            }
            self.found.push(found);
        }
        if self.found.len() / 2 >= self.limit {
            self.cut();
        }
        Ok(())
    }

    fn cut(&mut self) {
        self.found.sort_by(|a, b| order(self.request, a, b));
        for surplus in self.found.drain(self.limit.min(self.found.len())..) {
            self.weight -= surplus.weight();
            self.is_cut = true;
        }
    }
}

fn order(request: &pb::RangeRequest, a: &Found, b: &Found) -> Ordering {
    let ascending = match request.sort_target() {
        SortTarget::Key => a.key.cmp(&b.key),
        SortTarget::Version => a.version.number.cmp(&b.version.number),
        SortTarget::Create => a.version.created.cmp(&b.version.created),
        SortTarget::Mod => a.version.modified.revision.cmp(&b.version.modified.revision),
        SortTarget::Value => a.value.cmp(&b.value),
    };
    let descends = request.sort_order() == SortOrder::Descend;
    if descends { ascending.reverse() } else { ascending }.then_with(|| a.key.cmp(&b.key))
}
