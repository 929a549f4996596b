//! Creating and cancelling a stream's watchers.

use bytes::Bytes;
use prost::Message;
use stratum_access::Right;
use tonic::Status;

use super::{NO_WATCH, Stream, WatchId, Watcher};
use crate::door::rights;
use crate::history::{Span, Totals, weight};
use crate::pb::{self, watch_request::Request};

const WATCHERS_WEIGHT_MAX: usize = 64 << 20;

impl Stream {
    pub(super) async fn serve(&mut self, request: pb::WatchRequest) -> Result<(), Status> {
        match request.request {
            Some(Request::Create(create)) => self.create(create).await?,
            Some(Request::Cancel(cancel)) => self.cancel(cancel.watch_id, Default::default()),
            Some(Request::Progress(_)) => self.owes_progress = true,
            None => {}
        }
        Ok(())
    }

    async fn create(&mut self, mut request: pb::WatchCreate) -> Result<(), Status> {
        let now = self.door.sound(Totals::load(&self.door.fresh_view().await?))?.revision;
        // Copied, or they would keep the whole buffer that they came in.
        request.key =
            Bytes::copy_from_slice(if request.key.is_empty() { &[0] } else { &request.key });
        request.range_end = Bytes::copy_from_slice(&request.range_end);
        let span = Span::new(&request.key, &request.range_end);
        let header = self.door.header(now);
        let created = pb::WatchResponse { header, created: true, ..Default::default() };
        if let Some(why) = self.objection(&request, &span) {
            let (watch_id, cancel_reason) = (NO_WATCH, why.into());
            self.outbox.push_back(pb::WatchResponse {
                watch_id,
                canceled: true,
                cancel_reason,
                ..created
            });
            return Ok(());
        }
        let mut watch_id = request.watch_id;
        while request.watch_id == 0
            && (watch_id < self.next_id || self.watchers.contains_key(&watch_id))
        {
            watch_id = self.next_id.max(watch_id + 1);
        }
        if request.watch_id == 0 {
            self.next_id = watch_id + 1;
        }
        let next = if request.start_revision == 0 { now + 1 } else { request.start_revision };
        self.door.hub.subscribe(&self.mailbox, watch_id, &span);
        self.watchers_weight += weight(request.encoded_len());
        self.watchers.insert(watch_id, Watcher { request, span, next, is_quiet: true });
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
        } else if self.watchers_weight >= WATCHERS_WEIGHT_MAX {
            Some("the stream has too many watches; open another")
        } else {
            None
        }
    }

    /// Ends a watch, with an answer that gives the `reason`.
    pub(super) fn cancel(&mut self, watch_id: WatchId, reason: pb::WatchResponse) {
        let Some(watcher) = self.watchers.remove(&watch_id) else { return };
        self.door.hub.unsubscribe(&self.mailbox, watch_id, &watcher.span);
        self.watchers_weight -= weight(watcher.request.encoded_len());
        self.behind.remove(&watch_id);
        let header = self.door.header(self.heard);
        self.outbox.push_back(pb::WatchResponse { header, watch_id, canceled: true, ..reason });
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        for (&id, watcher) in &self.watchers {
            self.door.hub.unsubscribe(&self.mailbox, id, &watcher.span);
        }
    }
}
