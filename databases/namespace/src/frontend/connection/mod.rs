//! One session's requests, taken in the order sent.
//!
//! A connection is a state machine. Whenever it is woken, it serves writes and reads of one node for
//! as long as none must wait, and `exchange` then moves the socket. Writes are proposed without
//! waiting for each other, and a read is `parked` until the writes before it are answered.
//! Anything else is [deferred](Deferred): it waits for all before it, and holds back all after it.

mod barriers;
mod congestion;
mod exchange;
mod growth;
mod parked;
mod reads;
mod recording;
mod sasl;
mod watching;
mod writes;

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use stratum_access::{Permit, Right, SMALL_BYTES_MAX};
use stratum_frontend::{COPIES, Frame, FramedSocket};
use stratum_host::Instant;
use stratum_serving::Pinned;
use stratum_types::Principal;

use self::barriers::Barriers;
use self::congestion::Congestion;
use self::parked::ParkedReads;
use self::reads::SlowRead;
use self::writes::Writes;
use super::hangup::Hangup;
use super::hub::Attached;
use super::listings::Listings;
use super::mailbox::Mailbox;
use super::{Frontend, WHOLE};
use crate::Namespace;
use crate::machine::Notice;
use crate::model::acl::Credentials;
use crate::model::{Code, ConnectionEpoch, Zxid};
use crate::protocol::{Kind, Request, Shape, Tagged, opcode};

/// About what a request, or an item of one, takes besides its bytes.
const ITEM_BYTES: usize = 128;

pub(super) struct Connection<'a> {
    frontend: &'a Frontend,
    /// For this client's calls.
    pinned: Pinned<Namespace>,
    socket: &'a mut FramedSocket,
    mailbox: Mailbox,
    listings: Arc<Listings>,
    epoch: ConnectionEpoch,
    /// The session's.
    timeout: Duration,
    congestion: Option<Box<Congestion>>,
    credentials: Credentials,
    sasl: sasl::Sasl,
    /// The last notice for a watch that names its node. A recursive watch does not tell of it again.
    last_named: Weak<Notice>,
    /// Of the last notice. No later reply may show an older state.
    last_notified: Zxid,
    /// Of the request that is being served.
    serving_bytes: usize,
    writes: Writes,
    parked: ParkedReads,
    /// How many requests have arrived, have had their rows prefetched, have left the socket's
    /// backlog, and have been answered. Pings do not count.
    received: u64,
    prefetched: u64,
    begun: u64,
    answered: u64,
    barriers: Barriers,
    /// The request that is being timed, and when it arrived.
    timed: Option<(u64, Instant)>,
    /// Since when it has had the thread.
    turn_began: Option<Instant>,
    must_yield: bool,
    /// ZooKeeper 3.9 gives each event its zxid. An older C client would resume after that zxid, and
    /// could miss its other events. So only clients with lasting watches, which that one lacks, get it.
    takes_event_zxids: bool,
    is_closing: bool,
    /// The session has been closed, and its client has yet to be told.
    closed_at: Option<Zxid>,
}

/// A request that may have to wait for something besides its barrier, or room for a write.
enum Deferred {
    Request(i32, Request<'static>),
    Read(SlowRead),
}

impl<'a> Connection<'a> {
    /// For a client that the hub has attached. Dropping this detaches it.
    pub fn new(
        frontend: &'a Frontend,
        pinned: Pinned<Namespace>,
        socket: &'a mut FramedSocket,
        Attached { mailbox, listings }: Attached,
        epoch: ConnectionEpoch,
        timeout: Duration,
        credentials: Credentials,
    ) -> Self {
        Self {
            frontend,
            pinned,
            socket,
            mailbox,
            listings,
            epoch,
            timeout,
            congestion: None,
            credentials,
            sasl: Default::default(),
            last_named: Weak::new(),
            last_notified: Zxid::default(),
            serving_bytes: 0,
            writes: Writes::since(epoch.since),
            parked: ParkedReads::default(),
            received: 0,
            prefetched: 0,
            begun: 0,
            answered: 0,
            barriers: Barriers::default(),
            timed: None,
            turn_began: None,
            must_yield: false,
            takes_event_zxids: false,
            is_closing: false,
            closed_at: None,
        }
    }

    pub async fn run(&mut self, permit: &Permit) -> Result<Infallible, Hangup> {
        // This tells the expiry leader where the client is.
        self.frontend.keep_alive(self.epoch.session, self.socket.account());
        self.take_requests()?;
        loop {
            let deferred = self.exchange_until(|this, _| this.serve_backlog(permit)).await?;
            // Boxed, since every idle connection would otherwise keep room for it.
            Box::pin(self.serve_deferred(*deferred, permit)).await?;
            self.serving_bytes = 0;
        }
    }

    /// Serves requests until one must wait or is deferred, or the turn is over.
    fn serve_backlog(&mut self, permit: &Permit) -> Result<Option<Box<Deferred>>, Hangup> {
        self.tell_news()?;
        // Pings stay in the backlog too while it is congested, which bounds their pongs.
        while !self.socket.is_congested()
            && let Some((kind, frame_bytes)) = self.peek()?
        {
            let is_due = match kind {
                Kind::Write => !permit.drain().is_asked() && self.writes.has_room_for(frame_bytes),
                Kind::Lookup => self.barriers.is_fresh(self.begun + 1),
                Kind::Ping | Kind::Other => true,
            };
            if !is_due {
                break;
            }
            if kind == Kind::Lookup && self.prefetched <= self.begun {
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

    /// The kind and the length of the next request. The pings before it were answered as they came.
    fn peek(&mut self) -> Result<Option<(Kind, usize)>, Hangup> {
        loop {
            let Some(frame) = self.socket.backlog().next() else { return Ok(None) };
            match Kind::of(frame)? {
                Kind::Ping => drop(self.socket.take_frame()),
                kind => return Ok(Some((kind, frame.len()))),
            }
        }
    }

    /// Follows a [`peek`](Self::peek) that found one.
    fn take_request(&mut self) -> Frame {
        self.begun += 1;
        self.socket.take_frame().expect("it has been peeked at")
    }

    fn begin_next(&mut self, kind: Kind, permit: &Permit) -> Result<Option<Box<Deferred>>, Hangup> {
        let frame = self.take_request();
        self.adopt_subject(permit);
        let may_write = kind == Kind::Write && permit.check(Right::Write, WHOLE).is_ok();
        let Tagged { xid, request } = Tagged::decode(&frame, may_write)?;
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
    fn is_settled(&self) -> bool {
        self.writes.is_empty() && self.parked.is_empty()
    }

    /// The node is stopping or crowded, and the client is owed nothing, so it can move now.
    fn should_move(&self) -> bool {
        self.answered == self.received
            && (self.frontend.handle.replica().is_leaving() || self.frontend.moves.take_one())
    }

    /// Credentials go into the log with each write.
    fn adopt_subject(&mut self, permit: &Permit) {
        if let Principal::Client(name) = permit.principal()
            && self.credentials.x509.is_none()
        {
            self.credentials.x509 = name.subject.clone();
        }
    }

    async fn serve_deferred(&mut self, deferred: Deferred, permit: &Permit) -> Result<(), Hangup> {
        match deferred {
            Deferred::Request(xid, request) => self.serve(xid, request, permit).await?,
            Deferred::Read(read) => self.finish_read(read).await?,
        }
        self.yield_if_turn_is_over().await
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
            Request::Write(..) => unreachable!("a write is never deferred"),
            Request::Read { query, watch } => self.read(xid, query, watch).await,
            Request::Watch(request) => {
                self.takes_event_zxids |= request.sets_lasting();
                self.manage_watches(xid, request).await
            }
            Request::Auth { scheme, secret } => {
                let result = self.credentials.authenticate(&scheme, &secret.unwrap_or_default());
                self.acknowledge(xid, result).await?;
                result.map_err(|_| Hangup::Finished)
            }
            Request::Sasl(token) => Box::pin(self.take_sasl_step(xid, token, permit)).await,
            Request::Close => {
                self.is_closing = true;
                let shape = Shape::Single(opcode::CLOSE_SESSION);
                self.until(|this| this.writes.has_room_for(0)).await?;
                self.write(xid, Box::default(), shape, None);
                self.until(Self::is_settled).await?;
                if let Some(zxid) = self.closed_at {
                    Box::pin(self.meanwhile(self.until_cleared(self.epoch.session))).await??;
                    self.reply(xid, zxid, Ok(()))?;
                }
                Err(Hangup::Finished)
            }
            Request::Refused(code) => self.acknowledge(xid, Err(code)).await,
            Request::Unknown => {
                self.acknowledge(xid, Err(Code::Unimplemented)).await?;
                Err(Hangup::Finished)
            }
        }
    }

    /// Replies in turn, but with no zxid: a client that logs in on a new connection has yet to
    /// restore its watches, and must not think that it has heard of everything up to now.
    async fn acknowledge(&mut self, xid: i32, result: Result<(), Code>) -> Result<(), Hangup> {
        self.until(Self::is_settled).await?;
        self.reply(xid, Zxid::default(), result)
    }
}

impl Drop for Connection<'_> {
    fn drop(&mut self) {
        self.parked.abandon(&self.frontend.hub);
        self.frontend.hub.detach(self.epoch, &self.mailbox);
        self.frontend.traffic.outstanding.dec_by((self.received - self.answered) as i64);
    }
}
