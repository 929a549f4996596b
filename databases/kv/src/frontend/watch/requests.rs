//! Creating and cancelling a stream's watchers.

use bytes::Bytes;
use stratum_access::Right;
use tonic::Status;

use super::hub::topic_of;
use super::page::Interest;
use super::{AwaitNews, NO_WATCH, PAGE_BYTES_MIN, Start, Stream, WatchId, Watcher};
use crate::frontend::rights;
use crate::history::Span;
use crate::pb::{self, event::Kind, watch_request::Request};

/// About what a watcher takes in its stream, besides its keys.
const WATCHER_BYTES: usize = 750;
const NO_ROOM: &str = "this client's watches hold too much of the node's memory; cancel some";

impl Stream {
    pub(super) async fn serve(&mut self, request: pb::WatchRequest) -> Result<(), Status> {
        match request.request {
            Some(Request::Create(create)) => self.create(create).await?,
            Some(Request::Cancel(cancel)) => self.cancel(cancel.watch_id, Default::default()),
            Some(Request::Progress(_)) => {
                self.frontend.ask(AwaitNews).await?;
                self.owes_progress = true;
            }
            None => {}
        }
        Ok(())
    }

    async fn create(&mut self, mut request: pb::WatchCreate) -> Result<(), Status> {
        let (totals, counts_imports) = self.frontend.ask(Start).await?;
        let now = totals.revision;
        // Copied, or they would keep the whole buffer that they came in.
        request.key =
            Bytes::copy_from_slice(if request.key.is_empty() { &[0] } else { &request.key });
        request.range_end = Bytes::copy_from_slice(&request.range_end);
        let filters = std::mem::take(&mut request.filters);
        let [wants_puts, wants_deletions] =
            [Kind::Put, Kind::Delete].map(|kind| !filters.contains(&kind.into()));
        let span = Span::new(&request.key, &request.range_end);
        let header = self.frontend.header(now);
        let created = pb::WatchResponse { header, created: true, ..Default::default() };
        let mut watch_id = request.watch_id;
        while request.watch_id == 0
            && (watch_id < self.next_id || self.watchers.contains_key(&watch_id))
        {
            watch_id = self.next_id.max(watch_id + 1);
        }
        let subscribe = || {
            let topic = topic_of(&span);
            self.frontend.hub.with(|rules, all| {
                rules.wants_previous |= request.prev_kv;
                all.subscribe(&self.mailbox, watch_id, topic)
            })
        };
        let objection = self.objection(&request, &span);
        if let Some(why) = objection.or_else(|| subscribe().err().map(|_| NO_ROOM)) {
            let (watch_id, cancel_reason) = (NO_WATCH, why.into());
            self.outbox.push_back(pb::WatchResponse {
                watch_id,
                canceled: true,
                cancel_reason,
                ..created
            });
            return Ok(());
        }
        if request.watch_id == 0 {
            self.next_id = watch_id + 1;
        }
        let next = if request.start_revision == 0 { now + 1 } else { request.start_revision };
        self.watchers_charge.set(self.watchers_charge.bytes() + bytes_of(&request));
        let watcher = Watcher {
            interest: Interest {
                span,
                wants_puts,
                wants_deletions,
                wants_previous: request.prev_kv,
            },
            request,
            next,
            records_imported: (counts_imports && next >= totals.earliest())
                .then_some(totals.records_imported),
            is_quiet: true,
            page_bytes: PAGE_BYTES_MIN,
            no_room_since: None,
        };
        self.watchers.insert(watch_id, watcher);
        self.behind.insert(watch_id);
        self.outbox.push_back(pb::WatchResponse { watch_id, ..created });
        Ok(())
    }

    fn objection(&self, request: &pb::WatchCreate, span: &Span) -> Option<&'static str> {
        if rights::span(&self.permit, Right::Read, &request.key, &request.range_end).is_err() {
            Some(rights::DENIED)
        } else if request.start_revision < 0 {
            Some("etcdserver: mvcc: required revision has been compacted")
        } else if span.is_empty() {
            Some("mvcc: watcher range is empty")
        } else if request.watch_id != 0 && self.watchers.contains_key(&request.watch_id) {
            Some("mvcc: duplicate watch ID provided on the WatchStream")
        } else if !self.watchers_charge.allows(self.watchers_charge.bytes() + bytes_of(request)) {
            Some(NO_ROOM)
        } else {
            None
        }
    }

    /// Ends a watch, with an answer that gives the `reason`.
    pub(super) fn cancel(&mut self, watch_id: WatchId, reason: pb::WatchResponse) {
        let Some(watcher) = self.watchers.remove(&watch_id) else { return };
        let topic = topic_of(&watcher.interest.span);
        self.frontend.hub.with(|_, all| all.unsubscribe(&self.mailbox, watch_id, topic));
        self.watchers_charge.set(self.watchers_charge.bytes() - bytes_of(&watcher.request));
        self.behind.remove(&watch_id);
        let header = self.frontend.header(self.heard);
        self.outbox.push_back(pb::WatchResponse { header, watch_id, canceled: true, ..reason });
    }
}

/// The span of one key has a second copy of it. The hub charges for the first.
pub(super) fn bytes_of(request: &pb::WatchCreate) -> usize {
    WATCHER_BYTES + request.key.len() + request.range_end.len()
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.frontend.hub.with(|_, all| all.close(&self.mailbox));
    }
}
