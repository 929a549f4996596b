//! One session's requests, taken in the order sent.
//!
//! A connection is a state machine. Whenever it is woken, it serves requests for as long as none must
//! wait, and `exchange` then moves the socket. It [serves](Serve) them from a `local` replica, or at a
//! gateway passes them to a `remote` one. A [deferred](Deferred) request waits for all before it, and
//! holds back all after it.

mod barriers;
mod congestion;
mod delegate;
mod exchange;
mod growth;
mod local;
mod metering;
mod parked;
mod reads;
mod recording;
mod remote;
mod sasl;
mod watching;
mod writes;

use std::convert::Infallible;
use std::sync::Weak;
use std::task::Context;
use std::time::Duration;

use stratum_access::Permit;
use stratum_frontend::{Frame, FramedSocket};
use stratum_host::{Drain, Instant};
use stratum_types::Principal;

use self::congestion::Congestion;
pub(super) use self::delegate::Delegation;
pub(super) use self::growth::Growth;
pub(super) use self::local::LocalCalls;
pub(super) use self::reads::Disk;
use self::reads::SlowRead;
pub(super) use self::remote::RemoteCalls;
use self::watching::LeavingWatch;
pub(super) use self::writes::in_order;
use super::Frontend;
use super::hangup::Hangup;
use super::local::Local;
use super::mailbox::Mailbox;
use super::traffic::Traffic;
use crate::machine::Notice;
use crate::model::acl::Credentials;
use crate::model::{Code, ConnectionEpoch, Zxid};
use crate::protocol::{Kind, Request};

/// About what a request, or an item of one, takes besides its bytes.
const ITEM_BYTES: usize = 128;

/// How a connection has its requests served.
pub(super) trait Serve: Sized + Send + Sync + 'static {
    /// What it keeps of those that are under way.
    type Calls: Send;

    /// Serves requests until one must wait or is deferred, or the turn is over.
    fn serve_backlog(
        this: &mut Connection<Self>,
        permit: &Permit,
    ) -> Result<Option<Box<Deferred>>, Hangup>;

    fn serve_deferred(
        this: &mut Connection<Self>,
        deferred: Deferred,
        permit: &Permit,
    ) -> impl Future<Output = Result<(), Hangup>> + Send;

    /// Whether every request before the one that is being served has its reply.
    fn is_settled(this: &Connection<Self>) -> bool;

    /// Whether a reply is still to come that may be older than the notices which are here.
    fn holds_notices(this: &Connection<Self>) -> bool;

    /// Puts the replies that have come in the socket's output.
    fn send_replies(this: &mut Connection<Self>) -> Result<(), Hangup>;

    /// Its task has been woken, and most likely finds nothing of the connection in the processor's cache.
    fn prefetch(_: &Connection<Self>) {}

    fn send_calls(_: &mut Connection<Self>) {}

    /// For so long after a renewal it may leave others out. The session's timeout in the log is that
    /// much longer than the client's.
    fn renewal_interval(_timeout: Duration) -> Duration {
        Duration::ZERO
    }

    /// The client has been heard, or has been sent something while it could not be.
    fn renew(this: &mut Connection<Self>);

    fn hear_ping(this: &mut Connection<Self>);

    /// The client has asked to end its session, and may send nothing more.
    fn hear_close(_: &mut Connection<Self>) {}

    fn note_request(_: &mut Connection<Self>, _: Kind) {}

    fn note_reply(_: &mut Self::Calls, _: Zxid) {}

    /// Says whether anything has happened that it may be waiting for. If not, the task is woken when
    /// something does.
    fn advance(this: &mut Connection<Self>, context: &mut Context) -> Result<bool, Hangup>;

    fn held_bytes(calls: &Self::Calls) -> usize;

    /// The connection is ending.
    fn leave(this: &mut Connection<Self>);
}

pub(super) struct Connection<'a, B: Serve = Local> {
    frontend: &'a Frontend<B>,
    traffic: &'a Traffic,
    calls: B::Calls,
    socket: &'a mut FramedSocket,
    /// The name on the socket's account. To find it there would miss the cache.
    client: &'a str,
    /// The permit's, for the same reason.
    drain: Drain,
    mailbox: Mailbox,
    epoch: ConnectionEpoch,
    /// The session's.
    timeout: Duration,
    congestion: Option<Box<Congestion>>,
    credentials: Credentials,
    sasl: sasl::Sasl,
    /// The last notice for a watch that names its node. A recursive watch does not tell of it again.
    last_named: Weak<Notice>,
    leaving_watch: Option<Box<LeavingWatch>>,
    /// Of the last notice. No later reply may show an older state.
    last_notified: Zxid,
    /// Of the request that is being served.
    serving_bytes: usize,
    /// How many requests have arrived, have left the socket's backlog, and have been answered.
    /// Pings do not count.
    received: u64,
    begun: u64,
    answered: u64,
    tickets: metering::Tickets,
    /// Since when it has had the thread.
    turn_began: Option<Instant>,
    must_yield: bool,
    /// ZooKeeper 3.9 gives each event its zxid. An older C client would resume after that zxid, and
    /// could miss its other events. So only clients with lasting watches, which that one lacks, get it.
    takes_event_zxids: bool,
    is_closing: bool,
}

/// A request that may have to wait for something besides its barrier, or room for a write.
pub(super) enum Deferred {
    Request(i32, Request<'static>),
    Read(SlowRead),
}

impl<'a, B: Serve> Connection<'a, B> {
    /// For a client that the hub has attached. Dropping this detaches it.
    pub fn new(
        frontend: &'a Frontend<B>,
        (socket, client): (&'a mut FramedSocket, &'a str),
        (mailbox, calls): (Mailbox, B::Calls),
        epoch: ConnectionEpoch,
        timeout: Duration,
        credentials: Credentials,
    ) -> Self {
        Self {
            frontend,
            traffic: &frontend.traffic,
            calls,
            socket,
            client,
            drain: Drain::NEVER,
            mailbox,
            epoch,
            timeout,
            congestion: None,
            credentials,
            sasl: Default::default(),
            last_named: Weak::new(),
            leaving_watch: None,
            last_notified: Zxid::default(),
            serving_bytes: 0,
            received: 0,
            begun: 0,
            answered: 0,
            tickets: Default::default(),
            turn_began: None,
            must_yield: false,
            takes_event_zxids: false,
            is_closing: false,
        }
    }

    pub async fn run(&mut self, permit: &Permit) -> Result<Infallible, Hangup> {
        self.drain = permit.drain().clone();
        // This tells the expiry leader where the client is.
        B::renew(self);
        self.take_requests()?;
        loop {
            let deferred = self.exchange_until(|this, _| B::serve_backlog(this, permit)).await?;
            // Boxed, since every idle connection would otherwise keep room for it.
            let serving = async {
                B::serve_deferred(self, *deferred, permit).await?;
                self.yield_if_turn_is_over().await
            };
            Box::pin(serving).await?;
            self.serving_bytes = 0;
        }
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

    /// Credentials go into the log with each write.
    fn adopt_subject(&mut self, permit: &Permit) {
        if let Principal::Client(name) = permit.principal()
            && self.credentials.x509.is_none()
        {
            self.credentials.x509 = name.subject.clone();
        }
    }

    /// For a request that is about the connection alone, or is refused.
    async fn serve_without_replica(
        &mut self,
        xid: i32,
        request: Request<'static>,
        permit: &Permit,
    ) -> Result<(), Hangup> {
        match request {
            Request::Auth { scheme, secret } => {
                let result = self.credentials.authenticate(&scheme, &secret.unwrap_or_default());
                self.acknowledge(xid, result).await?;
                result.map_err(|_| Hangup::Finished)
            }
            Request::Sasl(token) => Box::pin(self.take_sasl_step(xid, token, permit)).await,
            Request::Refused(code) => self.acknowledge(xid, Err(code)).await,
            Request::Unknown => {
                self.acknowledge(xid, Err(Code::Unimplemented)).await?;
                Err(Hangup::Finished)
            }
            Request::Write(..) | Request::Close | Request::Read { .. } | Request::Watch(_) => {
                unreachable!("the backend serves it")
            }
        }
    }

    /// Replies in turn, but with no zxid: a client that logs in on a new connection has yet to
    /// restore its watches, and must not think that it has heard of everything up to now.
    async fn acknowledge(&mut self, xid: i32, result: Result<(), Code>) -> Result<(), Hangup> {
        self.until(B::is_settled).await?;
        self.reply(xid, Zxid::default(), result)
    }
}

impl<B: Serve> Drop for Connection<'_, B> {
    fn drop(&mut self) {
        B::leave(self);
        self.traffic.outstanding.dec_by((self.received - self.answered) as i64);
    }
}
