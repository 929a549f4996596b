//! One answer's worth of a watcher's events. A revision is never cut in two, since a client that
//! reconnects goes on from the revision after the last that it saw.

use std::collections::BTreeSet;

use bytes::Bytes;
use prost::Message;
use serde::{Deserialize, Serialize};
use stratum_host::Host;
use stratum_stack::{BriefReader, Fault, View};

use super::PAGE_BYTES_MIN;
use super::history::Cursor;
use super::hub::Notice;
use crate::frontend::RequestLimits;
use crate::frontend::local::Local;
use crate::history::{
    Change, Deletion, KeyOrder, Revision, Span, Stamp, Totals, stamps_in, weight,
};
use crate::pb::{self, event::Kind};

const FRAGMENT_BYTES_MAX: usize = RequestLimits::ETCD.message_bytes();

/// What a watcher wants to hear of.
#[derive(Clone, Serialize, Deserialize)]
pub struct Interest {
    pub span: Span,
    pub wants_puts: bool,
    pub wants_deletions: bool,
    pub wants_previous: bool,
}

impl Interest {
    fn covers(&self, key: &[u8], kind: Kind) -> bool {
        self.span.contains(key)
            && if kind == Kind::Put { self.wants_puts } else { self.wants_deletions }
    }

    fn page_of(
        &self,
        view: &View,
        changes: impl Iterator<Item = Result<(Change, Option<Bytes>), Fault>>,
        work_max: usize,
    ) -> Result<Page, Fault> {
        let is_wanted = |key: &[u8], kind| self.covers(key, kind);
        Page::fill(view, changes, is_wanted, self.wants_previous, work_max)
    }
}

/// Where a page that is being filled would end.
#[derive(Default)]
struct Cut {
    revision: Revision,
    /// How many events came before that revision.
    whole_events: usize,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Page {
    #[serde(with = "crate::machine::as_protobufs")]
    pub events: Vec<pb::Event>,
    /// The size of the events that were made, and the weight of the changes that were looked at.
    pub work: usize,
    /// The first revision that did not fit.
    pub rest: Option<Revision>,
}

impl Page {
    /// Of what a replica's hub has posted.
    pub(super) fn of_applied(
        interest: &Interest,
        view: &View,
        posted: Vec<Notice>,
        work_max: usize,
    ) -> Result<Self, Fault> {
        interest.page_of(view, posted.into_iter().filter_map(Notice::into_change).map(Ok), work_max)
    }

    /// Of what a gateway's hub has posted.
    pub(super) fn of_told(interest: &Interest, posted: &[Notice], work_max: usize) -> Self {
        let (mut page, mut cut) = (Self::default(), Cut::default());
        for notice in posted {
            let Notice::Told(event) = notice else { continue };
            if page.ends_before(notice.revision(), &mut cut, work_max) {
                break;
            }
            if event.kv.as_ref().is_some_and(|kv| interest.covers(&kv.key, event.kind())) {
                let prev_kv = event.prev_kv.as_ref().filter(|_| interest.wants_previous).cloned();
                page.push(pb::Event { kind: event.kind, kv: event.kv.clone(), prev_kv });
            }
        }
        page
    }

    /// There is none if the watcher must wait.
    pub(super) async fn of_history(
        local: &Local,
        asked: &Cursor,
        view: &View,
        totals: &Totals,
    ) -> Result<Option<Self>, Fault> {
        if asked.next > totals.revision {
            return Ok(Some(Self::default()));
        }
        let unfinished = Deletion::first_holding_up(view, &asked.interest.span, asked.next)?;
        if unfinished == Some(asked.next) {
            Ok(None)
        } else if asked.page_bytes > PAGE_BYTES_MIN && KeyOrder::is_large(view, asked.next)? {
            Box::pin(Self::of_large_revision(local, asked, view)).await
        } else {
            Self::of_revisions(&local.host, asked, view, unfinished).map(Some)
        }
    }

    async fn of_large_revision(
        local: &Local,
        &Cursor { ref interest, next, page_bytes, .. }: &Cursor,
        view: &View,
    ) -> Result<Option<Self>, Fault> {
        let empty = Self { rest: Some(next + 1), ..Self::default() };
        // It does not hold this watcher up, so it is of other keys.
        if Deletion::all(view)?.any(|it| it.next.revision == next) {
            return Ok(Some(empty));
        }
        let Some(order) = local.key_order(view, next).await else { return Ok(None) };
        if !order.has_puts && !interest.wants_deletions {
            return Ok(Some(empty));
        }
        let changes = order.changes_in(view, &interest.span)?.map(|it| Ok((it?, None)));
        let page = interest.page_of(view, changes, page_bytes)?;
        Ok(Some(Self { rest: page.rest.or(empty.rest), work: page.work + PAGE_BYTES_MIN, ..page }))
    }

    /// A watcher of a few keys finds its changes by their versions. If each of a crowd read every
    /// key's changes, the history could grow faster than they catch up. The page ends before an
    /// `unfinished` revision.
    fn of_revisions(
        host: &Host,
        &Cursor { ref interest, next, page_bytes: work_max, .. }: &Cursor,
        view: &View,
        unfinished: Option<Revision>,
    ) -> Result<Self, Fault> {
        let mut work_left = work_max;
        // Keys that were deleted weigh nothing, and a range may have millions. A brief read gives up
        // at those. It must wait for the disk, or a watcher of a cold key would never find it.
        let mut stamps = Ok(None);
        BriefReader::new(view.clone())
            .warm(|view| stamps = stamps_in(view, &interest.span, next, &mut work_left));
        let stamps = stamps.inspect_err(|_| host.mark("kv.versions_were_slow"));
        let is_whole = |stamp: &Stamp| unfinished.is_none_or(|it| stamp.revision < it);
        let page = match stamps.ok().flatten() {
            Some(stamps) => {
                let changes = stamps
                    .into_iter()
                    .take_while(is_whole)
                    .map(|it| Ok((Change::at(view, it)?, None)));
                interest.page_of(view, changes, work_max)?
            }
            None => {
                let changes = Change::since(view, Stamp::first_of(next))
                    .take_while(|it| it.as_ref().map_or(true, |it| is_whole(&it.stamp)));
                interest.page_of(view, changes.map(|it| Ok((it?, None))), work_max)?
            }
        };
        Ok(Self { work: page.work + work_max - work_left, rest: page.rest.or(unfinished), ..page })
    }

    /// Each change comes with its value, or else `view` has that.
    pub(super) fn fill(
        view: &View,
        changes: impl Iterator<Item = Result<(Change, Option<Bytes>), Fault>>,
        is_wanted: impl Fn(&[u8], Kind) -> bool,
        wants_previous: bool,
        work_max: usize,
    ) -> Result<Self, Fault> {
        let (mut page, mut cut) = (Self::default(), Cut::default());
        let mut unsorted = BTreeSet::new();
        for change in changes {
            let (change, value) = change?;
            let mod_revision = change.stamp.revision;
            if page.ends_before(mod_revision, &mut cut, work_max) {
                break;
            }
            unsorted.extend(change.stamp.is_unsorted().then_some(mod_revision));
            let kind = if change.after.is_some() { Kind::Put } else { Kind::Delete };
            if !is_wanted(&change.key, kind) {
                page.work += weight(change.key.len());
                continue;
            }
            let previous = wants_previous.then(|| change.previous(view)).transpose()?.flatten();
            let Change { key, after, .. } = change;
            let prev_kv = match previous {
                Some(old) => old.value_if_kept(view)?.map(|it| old.to_message(key.clone(), it)),
                None => None,
            };
            let kv = match after {
                Some(new) => new.to_message(key, value.map_or_else(|| new.value(view), Ok)?),
                None => pb::KeyValue { key, mod_revision, ..Default::default() },
            };
            page.push(pb::Event { kind: kind.into(), kv: Some(kv), prev_kv });
        }
        unsorted.into_iter().for_each(|revision| page.sort_by_key(revision));
        Ok(page)
    }

    /// Call it before each change. A page ends with the revision that takes its work to `work_max`,
    /// or without one that would take it far beyond.
    fn ends_before(&mut self, revision: Revision, cut: &mut Cut, work_max: usize) -> bool {
        let is_new = revision != cut.revision;
        if is_new {
            *cut = Cut { revision, whole_events: self.events.len() };
        }
        if self.work >= if is_new { work_max } else { 2 * work_max } {
            self.events.truncate(cut.whole_events);
            self.rest = Some(revision);
        }
        self.rest.is_some()
    }

    fn push(&mut self, event: pb::Event) {
        self.work += weight(event.encoded_len());
        self.events.push(event);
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
        if !may_fragment || self.work <= FRAGMENT_BYTES_MAX {
            return Vec::from_iter(Some(self.events).filter(|it| !it.is_empty()));
        }
        let (mut parts, mut bytes) = (Vec::<Vec<_>>::new(), 0);
        for event in self.events {
            bytes += weight(event.encoded_len());
            match parts.last_mut() {
                Some(part) if bytes <= FRAGMENT_BYTES_MAX => part.push(event),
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
