//! One answer's worth of a watcher's events. A revision is never cut in two, since a client that
//! reconnects goes on from the revision after the last that it saw.

use std::collections::BTreeSet;

use bytes::Bytes;
use prost::Message;
use stratum_host::Host;
use stratum_stack::{BriefReader, Fault, View};

use super::{PAGE_BYTES_MIN, Watcher};
use crate::frontend::{Frontend, RequestLimits};
use crate::history::{Change, Deletion, KeyOrder, Revision, Stamp, Totals, stamps_in, weight};
use crate::pb::{self, event::Kind};

const FRAGMENT_BYTES_MAX: usize = RequestLimits::ETCD.message_bytes();

#[derive(Default)]
pub struct Page {
    pub events: Vec<pb::Event>,
    /// The size of the events that were made, and the weight of the changes that were looked at.
    pub work: usize,
    /// The first revision that did not fit.
    pub rest: Option<Revision>,
}

impl Page {
    /// There is none if the watcher must wait.
    pub async fn of_history(
        frontend: &Frontend,
        watcher: &Watcher,
        view: &View,
        totals: &Totals,
        work_max: usize,
    ) -> Result<Option<Self>, Fault> {
        if watcher.next > totals.revision {
            return Ok(Some(Self::default()));
        }
        let unfinished = Deletion::first_holding_up(view, &watcher.span, watcher.next)?;
        if unfinished == Some(watcher.next) {
            Ok(None)
        } else if work_max > PAGE_BYTES_MIN && KeyOrder::is_large(view, watcher.next)? {
            Box::pin(Self::of_large_revision(frontend, watcher, view, work_max)).await
        } else {
            Self::of_revisions(&frontend.host, watcher, view, unfinished, work_max).map(Some)
        }
    }

    async fn of_large_revision(
        frontend: &Frontend,
        watcher: &Watcher,
        view: &View,
        work_max: usize,
    ) -> Result<Option<Self>, Fault> {
        let empty = Self { rest: Some(watcher.next + 1), ..Self::default() };
        // It does not hold this watcher up, so it is of other keys.
        if Deletion::all(view)?.any(|it| it.next.revision == watcher.next) {
            return Ok(Some(empty));
        }
        let Some(order) = frontend.key_order(view, watcher.next).await else { return Ok(None) };
        if !order.has_puts && watcher.request.filters.contains(&Kind::Delete.into()) {
            return Ok(Some(empty));
        }
        let changes = order.changes_in(view, &watcher.span)?.map(|it| Ok((it?, None)));
        let page = Self::fill(watcher, view, changes, work_max)?;
        Ok(Some(Self { rest: page.rest.or(empty.rest), work: page.work + PAGE_BYTES_MIN, ..page }))
    }

    /// A watcher of a few keys finds its changes by their versions. If each of a crowd read every
    /// key's changes, the history could grow faster than they catch up. The page ends before an
    /// `unfinished` revision.
    fn of_revisions(
        host: &Host,
        watcher: &Watcher,
        view: &View,
        unfinished: Option<Revision>,
        work_max: usize,
    ) -> Result<Self, Fault> {
        let mut work_left = work_max;
        // Keys that were deleted weigh nothing, and a range may have millions. A brief read gives up
        // at those. It must wait for the disk, or a watcher of a cold key would never find it.
        let mut stamps = Ok(None);
        BriefReader::new(view.clone())
            .warm(|view| stamps = stamps_in(view, &watcher.span, watcher.next, &mut work_left));
        let stamps = stamps.inspect_err(|_| host.mark("kv.versions_were_slow"));
        let is_whole = |stamp: &Stamp| unfinished.is_none_or(|it| stamp.revision < it);
        let page = match stamps.ok().flatten() {
            Some(stamps) => {
                let changes = stamps
                    .into_iter()
                    .take_while(is_whole)
                    .map(|it| Ok((Change::at(view, it)?, None)));
                Self::fill(watcher, view, changes, work_max)?
            }
            None => {
                let changes = Change::since(view, Stamp::first_of(watcher.next))
                    .take_while(|it| it.as_ref().map_or(true, |it| is_whole(&it.stamp)));
                Self::fill(watcher, view, changes.map(|it| Ok((it?, None))), work_max)?
            }
        };
        Ok(Self { work: page.work + work_max - work_left, rest: page.rest.or(unfinished), ..page })
    }

    /// Each change comes with its value, or else `view` has that. The page ends with the revision
    /// that takes its work to `work_max`, or without one that would take it far beyond.
    pub fn fill(
        watcher: &Watcher,
        view: &View,
        changes: impl Iterator<Item = Result<(Change, Option<Bytes>), Fault>>,
        work_max: usize,
    ) -> Result<Self, Fault> {
        let (mut page, mut last, mut whole_events) = (Self::default(), 0, 0);
        let mut unsorted = BTreeSet::new();
        for change in changes {
            let (change, value) = change?;
            let Change { stamp, key, after, .. } = change.clone();
            if stamp.revision != last {
                (last, whole_events) = (stamp.revision, page.events.len());
                if page.work >= work_max {
                    page.rest = Some(last);
                    break;
                }
            } else if page.work >= 2 * work_max {
                page.events.truncate(whole_events);
                page.rest = Some(last);
                break;
            }
            unsorted.extend(stamp.is_unsorted().then_some(last));
            let kind = if after.is_some() { Kind::Put } else { Kind::Delete }.into();
            if !watcher.span.contains(&key) || watcher.request.filters.contains(&kind) {
                page.work += weight(key.len());
                continue;
            }
            let prev_kv =
                match watcher.request.prev_kv.then(|| change.previous(view)).transpose()?.flatten()
                {
                    Some(old) => old.value_if_kept(view)?.map(|it| old.to_message(key.clone(), it)),
                    None => None,
                };
            let kv = match after {
                Some(new) => new.to_message(key, value.map_or_else(|| new.value(view), Ok)?),
                None => pb::KeyValue { key, mod_revision: last, ..Default::default() },
            };
            let event = pb::Event { kind, kv: Some(kv), prev_kv };
            page.work += weight(event.encoded_len());
            page.events.push(event);
        }
        unsorted.into_iter().for_each(|revision| page.sort_by_key(revision));
        Ok(page)
    }

    fn sort_by_key(&mut self, revision: Revision) {
        let [from, until] = [revision, revision + 1].map(|bound| {
            self.events
                .partition_point(|it| it.kv.as_ref().is_some_and(|kv| kv.mod_revision < bound))
        });
        self.events[from..until].sort_by_key(|it| it.kv.as_ref().map(|kv| kv.key.clone()));
    }

    pub fn bytes(&self) -> usize {
        bytes_of(&self.events)
    }

    /// The events, in one part unless the client can put fragments together.
    pub fn parts(self, may_fragment: bool) -> Vec<Vec<pb::Event>> {
        let (mut parts, mut bytes) = (Vec::<Vec<_>>::new(), 0);
        for event in self.events {
            bytes += weight(event.encoded_len());
            match parts.last_mut() {
                Some(part) if !may_fragment || bytes <= FRAGMENT_BYTES_MAX => part.push(event),
                _ => {
                    bytes = weight(event.encoded_len());
                    parts.push(vec![event]);
                }
            }
        }
        parts
    }
}

/// What they take in memory.
pub fn bytes_of(events: &[pb::Event]) -> usize {
    events.iter().map(|event| size_of_val(event) + event.encoded_len()).sum()
}
