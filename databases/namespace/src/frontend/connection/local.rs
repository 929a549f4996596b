//! A connection on a node with a replica.
//!
//! It serves writes and reads of one node at once. Writes are proposed without waiting for each other,
//! and a read is `parked` until the writes before it are answered. Anything else is deferred.

use std::sync::Arc;
use std::task::Context;

use stratum_access::{Permit, Right, SMALL_BYTES_MAX};
use stratum_frontend::COPIES;
use stratum_serving::Pinned;

use super::barriers::Barriers;
use super::delegate::Release;
use super::parked::ParkedReads;
use super::writes::Writes;
use super::{Connection, Deferred, ITEM_BYTES, Serve};
use crate::Namespace;
use crate::frontend::WHOLE;
use crate::frontend::backend::Backend;
use crate::frontend::hangup::Hangup;
use crate::frontend::listings::Listings;
use crate::frontend::local::Local;
use crate::model::Zxid;
use crate::protocol::{Kind, Request, Shape, Tagged, opcode};

pub(in crate::frontend) struct LocalCalls {
    /// For this client's calls.
    pub(super) pinned: Pinned<Namespace>,
    pub(super) listings: Arc<Listings>,
    pub(super) writes: Writes,
    pub(super) parked: ParkedReads,
    pub(super) barriers: Barriers,
    /// How many requests have had their rows prefetched.
    pub(super) prefetched: u64,
    /// The session has been closed, and its client has yet to be told.
    pub(super) closed_at: Option<Zxid>,
    pub(super) release: Release,
}

impl LocalCalls {
    /// For a client that may have seen all up to `zxid`.
    pub fn new(pinned: Pinned<Namespace>, listings: Arc<Listings>, zxid: Zxid) -> Self {
        let (parked, barriers, prefetched, closed_at, release) = Default::default();
        let writes = Writes::since(zxid);
        Self { pinned, listings, writes, parked, barriers, prefetched, closed_at, release }
    }
}

impl Serve for Local {
    type Calls = LocalCalls;

    fn serve_backlog(
        this: &mut Connection,
        permit: &Permit,
    ) -> Result<Option<Box<Deferred>>, Hangup> {
        this.serve_backlog(permit)
    }

    async fn serve_deferred(
        this: &mut Connection<'_>,
        deferred: Deferred,
        permit: &Permit,
    ) -> Result<(), Hangup> {
        match deferred {
            Deferred::Request(xid, request) => this.serve(xid, request, permit).await,
            Deferred::Read(read) => this.finish_read(read).await,
        }
    }

    fn is_settled(this: &Connection) -> bool {
        this.is_settled()
    }

    /// A player on another thread shows a run before it answers the writes in it.
    fn holds_notices(this: &Connection) -> bool {
        this.calls.writes.are_under_way()
    }

    fn send_replies(this: &mut Connection) -> Result<(), Hangup> {
        if !this.is_settled() {
            this.finish_writes()?;
        }
        this.release_notices_when_due()
    }

    fn renew(this: &mut Connection) {
        if !this.is_delegate() {
            let client = this.client;
            this.frontend.backend.keep_alive(this.epoch.session, client);
        }
    }

    fn hear_ping(this: &mut Connection) {
        this.pong();
    }

    fn hear_close(this: &mut Connection) {
        this.calls.writes.has_close_behind = true;
    }

    fn note_request(this: &mut Connection, kind: Kind) {
        if this.is_delegate() {
            this.calls.barriers.pass_until(this.received);
        } else if kind != Kind::Write {
            this.calls.barriers.want_for(this.received);
        }
    }

    fn note_reply(calls: &mut LocalCalls, zxid: Zxid) {
        calls.writes.last_zxid = calls.writes.last_zxid.max(zxid);
    }

    fn advance(this: &mut Connection, context: &mut Context) -> Result<bool, Hangup> {
        this.retry_writes_when_due(context)?;
        this.renew_while_close_waits(context);
        if this.mailbox.channel.as_ref().is_some_and(|it| it.outbox.is_winding_down()) {
            this.calls.writes.withdraw();
        }
        let is_release_due = this.is_delegate() && this.poll_release(context);
        Ok(this.calls.barriers.advance(&this.calls.pinned, context) || is_release_due)
    }

    fn held_bytes(calls: &LocalCalls) -> usize {
        COPIES * calls.writes.bytes() + calls.parked.bytes()
    }

    fn leave(this: &mut Connection) {
        this.calls.parked.abandon(&this.frontend.hub);
        if !this.is_delegate() {
            this.frontend.hub.detach(this.epoch, &this.mailbox);
        }
    }
}

impl Connection<'_> {
    fn serve_backlog(&mut self, permit: &Permit) -> Result<Option<Box<Deferred>>, Hangup> {
        self.tell_news()?;
        // Pings stay in the backlog too while it is congested, which bounds their pongs.
        while !self.socket.is_congested()
            && let Some((kind, frame_bytes)) = self.peek()?
        {
            let is_due = match kind {
                Kind::Write => {
                    !permit.drain().is_asked() && self.calls.writes.has_room_for(frame_bytes)
                }
                Kind::Lookup => self.calls.barriers.is_fresh(self.begun + 1),
                Kind::Ping | Kind::Other => true,
            };
            if !is_due {
                break;
            }
            if kind == Kind::Lookup && self.calls.prefetched <= self.begun {
                self.prefetch();
            }
            if let Some(deferred) = self.begin_next(kind, permit)? {
                self.serving_bytes = COPIES * frame_bytes;
                return Ok(Some(deferred));
            }
            if self.begun < self.received && self.is_turn_over() {
                break;
            }
        }
        let is_drained = permit.drain().is_asked() && self.answered == self.begun;
        if is_drained || self.should_move() { Err(Hangup::Finished) } else { Ok(None) }
    }

    fn begin_next(&mut self, kind: Kind, permit: &Permit) -> Result<Option<Box<Deferred>>, Hangup> {
        let frame = self.take_request();
        self.adopt_subject(permit);
        let may_write = kind == Kind::Write && permit.check(Right::Write, WHOLE).is_ok();
        let Tagged { xid, mut request } = Tagged::decode(&frame, may_write)?;
        self.meter(&mut request, frame.len());
        match request {
            Request::Write(steps, shape) => {
                self.write(xid, frame.into_boxed_slice(), shape, Some(steps));
                Ok(None)
            }
            Request::Read { query, watch } if kind == Kind::Lookup => {
                self.try_read(xid, query, watch)
            }
            request => Ok(Some(Deferred::Request(xid, request.into_owned()).into())),
        }
    }

    /// Whether no write is in flight, and no read is parked.
    pub(super) fn is_settled(&self) -> bool {
        self.calls.writes.is_empty() && self.calls.parked.is_empty()
    }

    /// The client is owed nothing, so it can move now if the node is stopping or crowded. A delegate
    /// then has no more to do.
    fn should_move(&self) -> bool {
        let Local { handle, moves, .. } = &self.frontend.backend;
        self.answered == self.received
            && match &self.mailbox.channel {
                Some(channel) => self.socket.received().is_empty() && !channel.has_input(),
                None => handle.replica().is_leaving() || moves.take_one(),
            }
    }

    async fn serve(
        &mut self,
        xid: i32,
        request: Request<'static>,
        permit: &Permit,
    ) -> Result<(), Hangup> {
        // What it takes now that it is decoded is charged before the thread turns to anything else.
        let swelling = ITEM_BYTES * request.items();
        if swelling > SMALL_BYTES_MAX {
            self.socket.account().check_room_for(swelling)?;
            self.serving_bytes += swelling;
            self.charge();
        }
        match request {
            Request::Read { query, watch } => self.read(xid, query, watch).await,
            Request::Watch(request) => {
                self.takes_event_zxids |= request.sets_lasting();
                self.manage_watches(xid, request).await
            }
            Request::Close => {
                self.is_closing = true;
                let shape = Shape::Single(opcode::CLOSE_SESSION);
                self.until(|this| this.calls.writes.has_room_for(0)).await?;
                self.write(xid, Box::default(), shape, None);
                self.until(Self::is_settled).await?;
                if let Some(zxid) = self.calls.closed_at {
                    Box::pin(self.meanwhile(self.until_cleared(self.epoch.session))).await??;
                    self.reply(xid, zxid, Ok(()))?;
                }
                Err(Hangup::Finished)
            }
            request => self.serve_without_replica(xid, request, permit).await,
        }
    }
}
