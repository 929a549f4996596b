//! What a connection does whenever it waits: takes in requests, answers pings, and sends what it
//! has. Nothing is sent until then, so all that is ready shares one system call.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use foldhash::HashSet;

use super::{Connection, Serve};
use crate::frontend::hangup::Hangup;
use crate::frontend::hub::{Clients, Mode, Posted, Restrictions};
use crate::frontend::mailbox::LATEST;
use crate::frontend::missed::Missed;
use crate::machine::Notice;
use crate::model::acl::permission::READ;
use crate::model::{Code, Zxid, path};
use crate::protocol::jute::Encode;
use crate::protocol::{Kind, is_close, reply};

/// With this much waiting, the socket is left unread, and TCP slows the client down.
const BACKLOG_MAX: u64 = 1024;
const BACKLOG_BYTES_MAX: usize = 1 << 20;

/// A connection that has more to do leaves the thread to others after this long.
const TURN_TIME: Duration = Duration::from_micros(200);

pub(super) fn if_ready<T>(poll: Poll<T>) -> Option<T> {
    if let Poll::Ready(result) = poll { Some(result) } else { None }
}

impl<B: Serve> Connection<'_, B> {
    /// Takes `step` whenever anything has happened, until it gives a result.
    pub(super) fn exchange_until<T>(
        &mut self,
        mut step: impl FnMut(&mut Self, &mut Context) -> Result<Option<T>, Hangup>,
    ) -> impl Future<Output = Result<T, Hangup>> {
        poll_fn(move |context| {
            B::prefetch(self);
            self.mailbox.listen(context);
            loop {
                if let Some(result) = step(self, context)? {
                    return Poll::Ready(Ok(result));
                }
                let has_more = self.exchange(context)? || self.must_yield;
                if !has_more || self.is_turn_over() {
                    if has_more {
                        context.waker().wake_by_ref();
                    }
                    (self.turn_began, self.must_yield) = (None, false);
                    return Poll::Pending;
                }
            }
        })
    }

    pub(super) async fn until(&mut self, is_met: impl Fn(&Self) -> bool) -> Result<(), Hangup> {
        self.exchange_until(|this, _| this.tell_news().map(|()| is_met(this).then_some(()))).await
    }

    /// Waits for the answer to a read. Later changes stay untold, since a client takes note of a
    /// watch only when it gets that answer.
    pub(super) async fn meanwhile<T>(
        &mut self,
        work: impl Future<Output = T>,
    ) -> Result<T, Hangup> {
        let mut work = std::pin::pin!(work);
        self.exchange_until(|_, context| Ok(if_ready(work.as_mut().poll(context)))).await
    }

    /// Once this is true, it stays so until the task has yielded.
    pub(super) fn is_turn_over(&mut self) -> bool {
        let now = self.frontend.host().now();
        self.must_yield |= now - *self.turn_began.get_or_insert(now) >= TURN_TIME;
        self.must_yield
    }

    /// Call it between steps. First it sends what is ready, and charges for what is left. It tells
    /// of no change.
    pub(super) async fn yield_if_turn_is_over(&mut self) -> Result<(), Hangup> {
        self.is_turn_over();
        self.exchange_until(|this, _| Ok((!this.must_yield).then_some(()))).await
    }

    /// Sends the replies that have come, and passes on the notices that are due.
    pub(super) fn tell_news(&mut self) -> Result<(), Hangup> {
        B::send_replies(self)?;
        self.notify_while_there_is_room()
    }

    /// Says whether anything has happened that the connection may be waiting for. If not, the task
    /// is woken when something does.
    fn exchange(&mut self, context: &mut Context) -> Result<bool, Hangup> {
        B::send_calls(self);
        let (was_congested, unsent) = (self.socket.is_congested(), self.socket.unsent_bytes());
        let _ = self.socket.poll_flush(context)?;
        // Whatever it waits for: a pong would tell the client that its session is safe here.
        self.mailbox.check_not_dismissed(self.is_closing)?;
        self.sasl.check_not_ended(context)?;
        let is_relieved = was_congested && !self.socket.is_congested();
        let is_stuck = self.congestion.as_ref().is_some_and(|it| it.is_stuck);
        let is_listening = self.has_room() || (is_stuck && self.has_room_for_bytes());
        let has_input = is_listening && self.socket.poll_receive(context)?.is_ready();
        // A client that hears from us stays here, and it is not its fault if its pings lie unread.
        let is_served_unheard = !is_listening && self.socket.unsent_bytes() < unsent;
        if has_input || is_relieved || is_served_unheard {
            B::renew(self);
            if let Some(congestion) = &mut self.congestion {
                congestion.moved = self.frontend.host().now();
            }
        }
        if has_input || is_relieved {
            self.take_requests()?;
        }
        let has_advanced = B::advance(self, context)?;
        self.charge();
        self.check_congestion(context)?;
        Ok(has_input || is_relieved || has_advanced)
    }

    pub(super) fn charge(&mut self) {
        self.socket.charge(B::held_bytes(&self.calls) + self.serving_bytes);
    }

    pub(super) fn has_room(&self) -> bool {
        self.received - self.begun < BACKLOG_MAX
            && !self.socket.is_congested()
            && self.has_room_for_bytes()
    }

    pub(super) fn has_room_for_bytes(&self) -> bool {
        self.socket.backlog_bytes() < BACKLOG_BYTES_MAX
            && (self.received == self.begun || self.socket.has_room())
    }

    pub(super) fn take_requests(&mut self) -> Result<(), Hangup> {
        let traffic = self.traffic;
        while let Some(frame) = self.socket.admit_frame(self.frontend.settings.request_bytes_max)? {
            traffic.received.inc();
            let kind = Kind::of(frame)?;
            if kind == Kind::Ping {
                B::hear_ping(self);
                continue;
            }
            let is_close = is_close(frame);
            self.received += 1;
            if is_close {
                B::hear_close(self);
            }
            B::note_request(self, kind);
            traffic.outstanding.inc();
            self.take_ticket();
        }
        Ok(())
    }

    pub(super) fn pong(&mut self) {
        reply::pong(self.socket.output());
        self.traffic.sent.inc();
    }

    /// Answers the next request, which saw the namespace as it was at `zxid`.
    pub(super) fn reply(
        &mut self,
        xid: i32,
        zxid: Zxid,
        result: Result<impl Encode, Code>,
    ) -> Result<(), Hangup> {
        self.reply_with(zxid, |output| reply::reply(output, xid, zxid, result))
    }

    pub(super) fn reply_with(
        &mut self,
        zxid: Zxid,
        encode: impl FnOnce(&mut Vec<u8>),
    ) -> Result<(), Hangup> {
        self.notify_up_to(zxid)?;
        let output = self.socket.output();
        let before = output.len();
        encode(output);
        let bytes = output.len() - before;
        self.note_reply(zxid, bytes);
        Ok(())
    }

    /// The reply is in the output, after the notices up to `zxid`.
    pub(super) fn note_reply(&mut self, zxid: Zxid, bytes: usize) {
        self.answered += 1;
        B::note_reply(&mut self.calls, zxid);
        let traffic = self.traffic;
        traffic.sent.inc();
        traffic.outstanding.dec();
        self.end_ticket(bytes);
    }

    pub(super) fn notify_up_to(&mut self, zxid: Zxid) -> Result<(), Hangup> {
        while self.notify_once(zxid, |_| ())? {}
        Ok(())
    }

    /// What does not fit stays in the mailbox, where it is shared, and counted.
    fn notify_while_there_is_room(&mut self) -> Result<(), Hangup> {
        let must_wait = |this: &Self| this.socket.is_congested() || B::holds_notices(this);
        while self.notify_once(if must_wait(self) { Zxid::default() } else { LATEST }, |_| ())? {}
        Ok(())
    }

    /// Says whether there was a notice. `on_told` sees it, if the client is sent it.
    pub(super) fn notify_once(
        &mut self,
        up_to: Zxid,
        on_told: impl FnOnce(&Notice),
    ) -> Result<bool, Hangup> {
        let Some((label, posted)) = self.mailbox.take_notice(up_to, self.is_closing)? else {
            return Ok(false);
        };
        let notice = &posted.notice;
        self.last_notified = notice.zxid;
        let is_due = if label == Mode::Recursive.label() {
            self.last_named.as_ptr() != Arc::as_ptr(notice) && self.could_list(&posted)?
        } else {
            self.last_named = Arc::downgrade(notice);
            true
        };
        if is_due && notice.acl.check(&self.credentials, READ).is_ok() {
            let zxid = if self.takes_event_zxids { notice.zxid } else { Zxid(-1) };
            reply::notification_at(self.socket.output(), zxid, notice.change, &notice.path);
            self.traffic.sent.inc();
            on_told(notice);
        }
        Ok(true)
    }

    /// What one watch has missed, another that was set a moment sooner may have heard. That is told once.
    pub(super) fn tell_missed(&mut self, missed: Vec<Missed>) -> Result<(), Hangup> {
        if missed.is_empty() {
            return Ok(());
        }
        let mut told = HashSet::default();
        for event @ (zxid, change, path) in &missed {
            while self
                .notify_once(*zxid, |it| _ = told.insert((it.zxid, it.change, it.path.clone())))?
            {
            }
            if !told.contains(event) {
                // A gateway needs the zxid, in order to do the same.
                let zxid = if self.mailbox.channel.is_some() { *zxid } else { Zxid(-1) };
                reply::notification_at(self.socket.output(), zxid, *change, path);
            }
        }
        Ok(())
    }

    /// Whether the client could have found the node by listing, from a recursive watch of its own. The
    /// notice may have waited, so this goes by the watches that it had at the change, as by the ACLs.
    fn could_list(&self, Posted { notice, restrictions }: &Posted) -> Result<bool, Hangup> {
        let restrictions = restrictions.so_far();
        if let Restrictions::Unknown | Restrictions::Late(_) = restrictions {
            // It connects again, and its watches are then compared with the tree.
            return Err(Hangup::Gap);
        }
        let shut = restrictions.iter().find(|it| it.acl.check(&self.credentials, READ).is_err());
        Ok(shut.is_none_or(|shut| {
            let (mailbox, number) = (&self.mailbox, self.mailbox.notices.last_taken());
            let mut below =
                path::lineage(&notice.path).take_while(|it| it.len() > shut.path_length);
            let was_watched = |clients: &mut Clients| {
                let leaving = |top| self.leaving_watch.as_ref().filter(|it| it.path == top);
                let since =
                    |top| leaving(top).map_or(clients.recursive_since(mailbox, top), |it| it.since);
                below.any(|top| since(top).is_some_and(|since| since < number))
            };
            self.frontend.hub.with_clients(was_watched).1
        }))
    }
}
