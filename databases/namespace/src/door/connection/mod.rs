//! One session's requests, taken in the order sent.
//!
//! Writes are proposed without waiting for each other. Anything else waits for the writes before
//! it, and holds back the writes after it. While it waits, `exchange` keeps the socket moving.

mod exchange;
mod reads;
mod watching;
mod writes;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use stratum_access::{Permit, Right};
use stratum_host::Instant;
use stratum_stack::ClientId;

use self::writes::Writes;
use super::hangup::Hangup;
use super::mailbox::Mailbox;
use super::socket::Socket;
use super::{Door, WHOLE};
use crate::machine::Command;
use crate::model::acl::Credentials;
use crate::model::{Code, Tenure, Zxid};
use crate::protocol::{Request, Shape, Tagged, opcode};
use crate::tree::Session;

/// A client that pipelines leaves other tasks a turn after this many requests.
const STEPS_PER_TURN: u64 = 128;
/// Work beyond an ordinary request's is done in turns of about this length, at the client's pace.
const TURN_TIME: Duration = Duration::from_micros(200);
/// About how long it takes to copy a byte, and to decode or look up one item of a list.
const BYTE_TIME: Duration = Duration::from_nanos(1);
const ITEM_TIME: Duration = Duration::from_micros(1);
/// A request or a reply up to this size is ordinary.
const ORDINARY_BYTES_MAX: usize = 16 << 10;

pub(super) struct Connection<'a> {
    door: &'a Door,
    socket: &'a mut Socket,
    mailbox: Arc<Mailbox>,
    tenure: Tenure,
    credentials: Credentials,
    /// Requests that have arrived and have not been begun, each with what it takes in memory.
    backlog: VecDeque<(Tagged, usize)>,
    backlog_bytes: usize,
    /// Of the request that is being served.
    serving_bytes: usize,
    writes: Writes,
    /// How many requests have arrived, and how many have been answered. Pings do not count.
    received: u64,
    answered: u64,
    /// This replica has applied all that was committed before this many requests had arrived.
    fresh_until: u64,
    /// The request that is being timed, and when it arrived.
    timed: Option<(u64, Instant)>,
    steps: u64,
    /// The work beyond the ordinary that has not been paced yet.
    unpaced: Duration,
    is_closing: bool,
    /// The session has been closed, and its client has yet to be told.
    closed_at: Option<Zxid>,
}

impl<'a> Connection<'a> {
    /// For a client that the hub has attached. Dropping this detaches it.
    pub fn new(
        door: &'a Door,
        socket: &'a mut Socket,
        mailbox: Arc<Mailbox>,
        tenure: Tenure,
        credentials: Credentials,
    ) -> Self {
        Self {
            door,
            socket,
            mailbox,
            tenure,
            credentials,
            backlog: VecDeque::new(),
            backlog_bytes: 0,
            serving_bytes: 0,
            writes: Writes::since(tenure.since),
            received: 0,
            answered: 0,
            fresh_until: 0,
            timed: None,
            steps: 0,
            unpaced: Duration::ZERO,
            is_closing: false,
            closed_at: None,
        }
    }

    pub async fn run(mut self, permit: &Permit) -> Result<Infallible, Hangup> {
        self.take_requests()?;
        loop {
            let has_work = |this: &Self| !this.backlog.is_empty() && !this.socket.is_congested();
            self.until(|this| has_work(this) || this.should_move()).await?;
            if self.should_move() {
                return Err(Hangup::Finished);
            }
            if let Some((mut request, bytes)) = self.backlog.pop_front() {
                self.backlog_bytes -= bytes;
                self.serving_bytes = bytes;
                self.expect_copying(bytes);
                self.pace().await?;
                if matches!(request.request, Request::Write(..))
                    && !permit.allows(Right::Write, WHOLE)
                {
                    request.request = Request::Refused(Code::NoAuth);
                }
                self.serve(request, bytes).await?;
                self.serving_bytes = 0;
            }
        }
    }

    fn client(&self) -> ClientId {
        self.socket.account().client()
    }

    /// The node is stopping, and the client is owed nothing, so it loses nothing by moving now.
    fn should_move(&self) -> bool {
        self.answered == self.received && self.door.handle.replica().is_leaving()
    }

    async fn serve(&mut self, Tagged { xid, request }: Tagged, bytes: usize) -> Result<(), Hangup> {
        match request {
            Request::Write(steps, shape) => {
                let (tenure, credentials) = (self.tenure, self.credentials.clone());
                let bytes = bytes + credentials.bytes();
                self.write(xid, Command::Write { tenure, credentials, steps }, shape, bytes).await
            }
            Request::Read { query, watch } => self.read(xid, query, watch).await,
            Request::Watch(request) => self.manage_watches(xid, request).await,
            Request::Auth { scheme, secret } => {
                let result = self.credentials.authenticate(&scheme, &secret.unwrap_or_default());
                self.acknowledge(xid, result).await?;
                result.map_err(|_| Hangup::Finished)
            }
            Request::Close => {
                self.is_closing = true;
                let shape = Shape::Single(opcode::CLOSE_SESSION);
                self.write(xid, Command::Close(self.tenure), shape, bytes).await?;
                self.until(|this| this.writes.is_empty()).await?;
                if let Some(zxid) = self.closed_at {
                    Box::pin(self.until_cleared()).await?;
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

    /// A session of very many ephemeral nodes loses them in steps, and its close is answered after.
    async fn until_cleared(&mut self) -> Result<(), Hangup> {
        let (door, session) = (self.door, self.tenure.session);
        while Session::is_ending(&door.handle.read_stale()?, session)
            .map_err(|fault| door.handle.report(fault))?
        {
            self.meanwhile(door.back_off()).await?;
        }
        Ok(())
    }

    /// Replies in turn, but with no zxid: a client that logs in on a new connection has yet to
    /// restore its watches, and must not think that it has heard of everything up to now.
    async fn acknowledge(&mut self, xid: i32, result: Result<(), Code>) -> Result<(), Hangup> {
        self.until(|this| this.writes.is_empty()).await?;
        self.reply(xid, Zxid::default(), result)
    }

    fn expect_copying(&mut self, bytes: usize) {
        if bytes > ORDINARY_BYTES_MAX {
            self.unpaced += BYTE_TIME * bytes as u32;
        }
    }

    /// Call it between steps. All connections share a thread with the node's protocols.
    async fn pace(&mut self) -> Result<(), Hangup> {
        self.steps += 1;
        if self.unpaced >= TURN_TIME {
            let (account, work) =
                (self.socket.account().clone(), std::mem::take(&mut self.unpaced));
            // Boxed, since every idle connection would otherwise keep room for it.
            Box::pin(self.meanwhile(account.pace(self.door.host(), work))).await?;
        } else if self.steps.is_multiple_of(STEPS_PER_TURN) {
            stratum_host::yield_now().await;
        }
        Ok(())
    }
}

impl Drop for Connection<'_> {
    fn drop(&mut self) {
        self.door.hub.detach(self.tenure);
        self.door.traffic.outstanding.dec_by((self.received - self.answered) as i64);
    }
}
