//! The Watch service: one stream, and its watchers.
//!
//! A watcher is a cursor in the history. While it is behind it reads the store, a `page` at a time,
//! and only as fast as its client takes them. Once it has caught up it lives on what the `hub`
//! posts. If that breaks off, it is behind again. So it misses nothing until it is compacted away,
//! and then it is told.

mod hub;
mod page;
mod requests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use stratum_access::Permit;
use stratum_door::Share;
use stratum_host::Instant;
use stratum_stack::Abort;
use tonic::Status;

pub(super) use self::hub::Hub;
use self::hub::Mailbox;
use self::page::Page;
use super::{Door, Streaming, no_leader};
use crate::history::{Change, Revision, Span, Stamp, Totals};
use crate::machine::Event;
use crate::pb;

const PROGRESS_PAUSE: Duration = Duration::from_secs(5);
/// For a watcher that is behind and cannot go on: the replica is rebuilding, or memory is short.
const STALL_PAUSE: Duration = Duration::from_millis(50);

type WatchId = i64;
/// In an answer that is about no one watch.
const NO_WATCH: WatchId = -1;

struct Watcher {
    request: pb::WatchCreate,
    span: Span,
    /// It has been sent all that it wants before this. Unless it is behind, it has also been sent,
    /// or is about to be, all up to [`Stream::heard`].
    next: Revision,
    /// It has had no events since progress was last reported.
    is_quiet: bool,
}

struct Stream {
    door: Arc<Door>,
    permit: Permit,
    requests: Streaming<pb::WatchRequest>,
    mailbox: Arc<Mailbox>,
    watchers: BTreeMap<WatchId, Watcher>,
    watchers_weight: usize,
    next_id: WatchId,
    behind: BTreeSet<WatchId>,
    /// The mailbox has been emptied up to this revision.
    heard: Revision,
    /// Whose turn is still to come in this round, with the events that were posted to each.
    turns: BTreeMap<WatchId, Vec<Arc<Event>>>,
    outbox: VecDeque<pb::WatchResponse>,
    share: Share,
    is_stalled: bool,
    owes_progress: bool,
    progress_due: Instant,
}

impl Door {
    /// A client that `wants_leader` gives up when its node is cut off. Any other finds another.
    pub fn watch(
        self: Arc<Self>,
        requests: Streaming<pb::WatchRequest>,
        wants_leader: bool,
    ) -> Streaming<pb::WatchResponse> {
        self.watch_within(Permit::UNLIMITED, requests, wants_leader)
    }

    pub(super) fn watch_within(
        self: Arc<Self>,
        permit: Permit,
        requests: Streaming<pb::WatchRequest>,
        wants_leader: bool,
    ) -> Streaming<pb::WatchResponse> {
        let mut cut_off = self.cut_off.clone();
        cut_off.mark_unchanged();
        let stream = Stream {
            // A client that has no more to ask may still listen.
            requests: requests.chain(stream::pending()).boxed(),
            mailbox: self.hub.open_mailbox(),
            watchers: BTreeMap::new(),
            watchers_weight: 0,
            next_id: 0,
            behind: BTreeSet::new(),
            heard: 0,
            turns: BTreeMap::new(),
            outbox: VecDeque::new(),
            share: self.budget.share(),
            is_stalled: false,
            owes_progress: false,
            progress_due: self.host.now() + PROGRESS_PAUSE,
            door: self,
            permit,
        };
        let responses =
            stream::try_unfold(stream, |mut it| async { Ok(Some((it.respond().await?, it))) });
        let explain = move |status: Status| match status.code() == tonic::Code::Unavailable {
            true if !wants_leader => Status::unavailable("this node is cut off; try another"),
            _ => status,
        };
        let served = responses.take_until(async move { cut_off.changed().await });
        served.chain(stream::iter([Err(no_leader())])).map(move |it| it.map_err(explain)).boxed()
    }
}

impl Stream {
    async fn respond(&mut self) -> Result<pb::WatchResponse, Status> {
        loop {
            if let Some(response) = self.outbox.pop_front() {
                return Ok(response);
            }
            self.share.hold(0);
            match self.turns.pop_first() {
                Some((id, posted)) => self.take_turn(id, posted)?,
                None if self.report_progress() => {}
                None => self.begin_round().await?,
            }
        }
    }

    async fn begin_round(&mut self) -> Result<(), Status> {
        let host = &self.door.host;
        let pause = match std::mem::take(&mut self.is_stalled) {
            true => host.sleep(STALL_PAUSE),
            false if self.behind.is_empty() => host.sleep_until(self.progress_due),
            false => Box::pin(stratum_host::yield_now()),
        };
        let request = tokio::select! {
                    biased;
                    request = self.requests.next() => request,
                    () = pause => None,
        () = self.mailbox.filled.notified() => None,
                };
        if let Some(request) = request {
            self.serve(request?).await?;
        }

        let (mail, revision) = self.door.hub.collect(&self.mailbox);
        for (id, event) in mail.events {
            let at = event.change.stamp.revision;
            let is_news = self.watchers.get(&id).is_some_and(|it| at >= it.next) && at > self.heard;
            if is_news && !self.behind.contains(&id) {
                self.turns.entry(id).or_default().push(event);
            }
        }
        if let Some(whole) = mail.broken_after {
            self.door.host.mark("kv.watch_fell_behind");
            for (&id, watcher) in
                self.watchers.iter_mut().filter(|(id, _)| self.behind.insert(**id))
            {
                let first_posted = self.turns.get(&id).map(|it| it[0].change.stamp.revision);
                watcher.next = watcher.next.max(first_posted.unwrap_or(whole.max(self.heard) + 1));
            }
        }
        self.heard = self.heard.max(revision);
        self.turns.extend(self.behind.iter().map(|&id| (id, Vec::new())));
        Ok(())
    }

    /// Sends a watcher one page: of what was `posted`, or of the history if it is behind.
    fn take_turn(&mut self, id: WatchId, posted: Vec<Arc<Event>>) -> Result<(), Status> {
        let Some(watcher) = self.watchers.get_mut(&id) else { return Ok(()) };
        let view = self.door.stale_view()?;
        let totals = self.door.sound(Totals::load(&view))?;
        if let Some(first) = posted.first() {
            watcher.next = first.change.stamp.revision;
        }
        let (page, newest) = if totals.revision < self.heard {
            (Ok(None), self.heard)
        } else if !posted.is_empty() {
            let changes = posted.iter().map(|it| Ok((it.change.clone(), it.value.clone())));
            (Page::fill(watcher, &view, changes).map(Some), self.heard)
        } else if watcher.next >= totals.compacted {
            let changes = Change::since(&view, Stamp::first_of(watcher.next));
            (
                Page::fill(watcher, &view, changes.map(|it| Ok((it?, None)))).map(Some),
                totals.revision,
            )
        } else {
            self.cancel(
                id,
                pb::WatchResponse { compact_revision: totals.compacted, ..Default::default() },
            );
            return Ok(());
        };
        match page {
            Ok(Some(page)) if self.share.allows(page.bytes) => self.send(id, page, newest),
            Ok(_) => {
                self.is_stalled = true;
                self.behind.insert(id);
            }
            Err(Abort::Rejected(_)) => {
                let cancel_reason = "one revision has too many events; read the keys again".into();
                self.cancel(id, pb::WatchResponse { cancel_reason, ..Default::default() });
            }
            Err(Abort::Fault(fault)) => return self.door.sound(Err(fault)),
        }
        Ok(())
    }

    /// Unless the page says otherwise, it has all of the watcher's events up to `newest`.
    fn send(&mut self, watch_id: WatchId, page: Page, newest: Revision) {
        let Some(watcher) = self.watchers.get_mut(&watch_id) else { return };
        watcher.next = watcher.next.max(page.rest.unwrap_or(newest + 1));
        watcher.is_quiet &= page.events.is_empty();
        match page.rest {
            Some(_) => self.behind.insert(watch_id),
            None => self.behind.remove(&watch_id),
        };
        self.share.hold(page.bytes);
        let header = self.door.header(watcher.next - 1);
        let mut parts = page.parts(watcher.request.fragment).into_iter().peekable();
        while let Some(events) = parts.next() {
            let fragment = parts.peek().is_some();
            self.outbox.push_back(pb::WatchResponse {
                header,
                watch_id,
                fragment,
                events,
                ..Default::default()
            });
        }
    }

    /// Says whether there was any to report. A client resumes from the revision that it is told, so
    /// no watcher may be short of it, or past it.
    fn report_progress(&mut self) -> bool {
        let (now, header) = (self.door.host.now(), self.door.header(self.heard));
        let progress = |watch_id| pb::WatchResponse { header, watch_id, ..Default::default() };
        let is_level =
            |id: &WatchId, it: &Watcher| !self.behind.contains(id) && it.next <= self.heard + 1;
        if self.owes_progress && self.watchers.iter().all(|(id, it)| is_level(id, it)) {
            self.owes_progress = false;
            self.outbox.push_back(progress(NO_WATCH));
        }
        if now >= self.progress_due {
            self.progress_due = now + PROGRESS_PAUSE;
            for (id, watcher) in &mut self.watchers {
                let was_quiet = std::mem::replace(&mut watcher.is_quiet, true);
                if was_quiet && watcher.request.progress_notify && is_level(id, watcher) {
                    self.outbox.push_back(progress(*id));
                }
            }
        }
        !self.outbox.is_empty()
    }
}
