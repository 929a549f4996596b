//! One watcher's turn in a round of its stream: a page of what was posted to it, or of the history.

use std::time::Duration;

use stratum_host::Instant;
use tonic::{Code, Status};

use super::history::{Cursor, History, Turn};
use super::hub::Notice;
use super::page::{Interest, Page};
use super::{PAGE_BYTES_MIN, Stream, WatchId, Watcher, requests};
use crate::frontend::{Frontend, RequestLimits, Route};
use crate::history::{Revision, Totals};
use crate::pb;

/// Pages grow beyond this only for a revision that needs it.
const PAGE_BYTES: usize = 1 << 20;
/// A revision with twice this in events ends the watch.
const PAGE_BYTES_MAX: usize = 32 << 20;
/// A watch is cancelled if its client has no room for its next revision for this long. A revision
/// no larger than one put may only be waiting for its turn in a crowd, and gets longer.
const ROOM_WAIT_MAX: Duration = Duration::from_secs(10);
const ROOM_WAIT_IN_CROWD_MAX: Duration = Duration::from_secs(120);
const PUT_BYTES_MAX: usize = 2 * RequestLimits::ETCD.message_bytes();
/// A client catches up at 250 MB a second at most.
const BYTE_TIME: Duration = Duration::from_nanos(2);
/// A gateway asks for the first pages of several watchers at once, up to this much in their requests.
const CURSOR_BYTES_MAX: usize = 128 << 10;

impl Watcher {
    fn cursor(&self) -> Cursor {
        let Self { next, records_imported, page_bytes, .. } = *self;
        Cursor { interest: self.interest.clone(), next, records_imported, page_bytes }
    }

    /// Call it whenever there is no room for a page of so many bytes.
    fn has_waited_too_long_for(&mut self, bytes: usize, now: Instant) -> bool {
        let waited = now - *self.no_room_since.get_or_insert(now);
        waited > if bytes > PUT_BYTES_MAX { ROOM_WAIT_MAX } else { ROOM_WAIT_IN_CROWD_MAX }
    }
}

impl Frontend {
    /// `posted` has all of a watcher's events up to `heard`.
    fn page_of_posted(
        &self,
        interest: &Interest,
        posted: Vec<Notice>,
        heard: Revision,
    ) -> Result<Turn, Status> {
        let Route::Direct(local) = &self.route else {
            return Ok(Turn::Page(Page::of_told(interest, &posted, PAGE_BYTES), heard));
        };
        let view = local.stale_view()?;
        if !local.sound(Totals::load(&view))?.shows(heard) {
            return Ok(Turn::Stalled);
        }
        Ok(Turn::Page(local.sound(Page::of_applied(interest, &view, posted, PAGE_BYTES))?, heard))
    }
}

impl Stream {
    /// Sends a watcher one page of what was `posted`.
    pub(super) fn pass_on(&mut self, id: WatchId, posted: Vec<Notice>) -> Result<(), Status> {
        let Some(watcher) = self.watchers.get_mut(&id) else { return Ok(()) };
        watcher.next = posted[0].revision();
        let turn = self.frontend.page_of_posted(&watcher.interest, posted, self.heard);
        self.take_turn(id, turn, PAGE_BYTES)
    }

    /// Sends a watcher that is behind one page of the history, and perhaps some whose turns are next.
    pub(super) async fn catch_up(&mut self, id: WatchId) -> Result<(), Status> {
        let Some(&Watcher { page_bytes, .. }) = self.watchers.get(&id) else { return Ok(()) };
        let (frontend, mut ids) = (&self.frontend, vec![id]);
        if page_bytes > PAGE_BYTES_MIN {
            self.permit.account().pace(&frontend.host, BYTE_TIME * page_bytes as u32).await;
        } else if let Route::Gateway(..) = frontend.route {
            // After a gap all are behind, and a round trip for each would hold up the stream for seconds.
            let mut bytes = 0;
            let behind = self.turns.iter().filter(|(_, posted)| posted.is_empty());
            let watchers = behind.filter_map(|(id, _)| self.watchers.get_key_value(id));
            let next = watchers.take_while(|(_, it)| {
                bytes += requests::bytes_of(&it.request);
                it.page_bytes == page_bytes && bytes <= CURSOR_BYTES_MAX
            });
            ids.extend(next.map(|(&id, _)| id));
        }
        let cursors = ids.iter().map(|id| self.watchers[id].cursor()).collect();
        let turns = match frontend.ask(History { cursors, reaching: self.heard }).await {
            Ok(turns) => turns,
            Err(why) => return self.take_turn(id, Err(why), page_bytes),
        };
        ids.into_iter().zip(turns).try_for_each(|(id, turn)| {
            self.turns.remove(&id);
            self.take_turn(id, Ok(turn), page_bytes)
        })
    }

    /// For a page that was to have about `page_bytes`.
    fn take_turn(
        &mut self,
        id: WatchId,
        turn: Result<Turn, Status>,
        page_bytes: usize,
    ) -> Result<(), Status> {
        let Some(watcher) = self.watchers.get_mut(&id) else { return Ok(()) };
        let wanted_bytes = match turn {
            Ok(Turn::Page(page, newest)) => {
                self.work += page.work;
                let has_no_revision = page.rest == Some(watcher.next);
                if has_no_revision && page_bytes >= PAGE_BYTES_MAX {
                    let why = "one revision has too many events; read the keys again";
                    self.cancel_as_compacted(id, why);
                    return Ok(());
                }
                let held = self.page_charge.bytes() + self.answer_copies * page.bytes();
                if self.page_charge.try_set(held).is_ok() {
                    watcher.page_bytes = match page.rest {
                        Some(_) if has_no_revision => 2 * page_bytes,
                        Some(_) => (2 * page_bytes).min(PAGE_BYTES),
                        None => PAGE_BYTES_MIN,
                    };
                    watcher.no_room_since.take_if(|_| !has_no_revision);
                    self.send(id, page, newest);
                    return Ok(());
                }
                Some(page.bytes())
            }
            Ok(Turn::Stalled) => None,
            Ok(Turn::Compacted(compact_revision)) => {
                self.cancel(id, pb::WatchResponse { compact_revision, ..Default::default() });
                return Ok(());
            }
            // There was no room for it on its way to this gateway.
            Err(why) if why.code() == Code::ResourceExhausted => Some(2 * page_bytes),
            Err(why) => return Err(why),
        };
        let now = self.frontend.host.now();
        if wanted_bytes.is_some_and(|bytes| watcher.has_waited_too_long_for(bytes, now)) {
            let why = "this client holds too much of the node's memory for the events of one \
                revision; read the keys again, or raise one_client_memory_mib";
            self.cancel_as_compacted(id, why);
        } else {
            watcher.page_bytes = PAGE_BYTES_MIN;
            self.is_stalled = true;
            self.behind.insert(id);
        }
        Ok(())
    }

    /// Ends a watch whose next revision cannot be sent. etcd's client reports a cancellation only if
    /// it has a `compact_revision`, and that is also the error after which programs list again.
    fn cancel_as_compacted(&mut self, id: WatchId, why: &str) {
        let (compact_revision, cancel_reason) = (self.watchers[&id].next + 1, why.into());
        self.cancel(
            id,
            pb::WatchResponse { compact_revision, cancel_reason, ..Default::default() },
        );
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
        let header = self.frontend.header(watcher.next - 1);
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
}
