//! A connection at a gateway. It passes its requests on in order, and keeps each until it has the reply.
//!
//! When the gateway changes replica they are sent again. A write keeps its number, so the log takes it only
//! if it has not yet. If it has, its answer is lost, and the connection ends. Until that is known no reply
//! is passed on, since a read before the write might show it. `testing/models/src/gateway.rs` checks this.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Context;
use std::time::Duration;

use stratum_access::{Permit, Right};
use stratum_frontend::{COPIES, Frame};
use stratum_host::Instant;
use stratum_serving::stream::{Lane, StreamNumber, put_record};
use stratum_store::Span;

use super::watching::bytes_of;
use super::{Connection, Deferred, ITEM_BYTES, Serve};
use crate::frontend::WHOLE;
use crate::frontend::gateway::{Inbox, Remote, Window};
use crate::frontend::hangup::Hangup;
use crate::frontend::hub::{Posted, Restrictions};
use crate::frontend::isolation_check::patience_max;
use crate::frontend::missed::Missed;
use crate::frontend::records::{Call, Caller, NO_READER, Pong, Renewal, put, up};
use crate::model::Zxid;
use crate::protocol::reply::Told;
use crate::protocol::{Kind, Request, Tagged, WatchRequest};

const IN_FLIGHT_BYTES_MAX: usize = 2 << 20;
/// Any more that wait for the replica get no pong.
const PINGS_MAX: usize = 1 << 14;
const RENEWAL_INTERVAL_MAX: Duration = Duration::from_secs(2);
/// The answer to a lone call may have so many bytes without credit. With more in flight each gets less.
const ROOM_MAX: usize = 32 << 10;
const ROOM_MIN: usize = 1 << 10;

pub(in crate::frontend) struct RemoteCalls {
    channel: u64,
    inbox: Arc<Inbox>,
    stream: StreamNumber,
    /// An encoded [`Caller`]. It is made again after each login.
    caller: Option<Box<[u8]>>,
    in_flight: VecDeque<InFlight>,
    window: Window,
    bytes: usize,
    writes: u64,
    /// These count the connection's requests: up to which this stream has taken, earlier ones have sent, and
    /// wait for a barrier.
    sent_until: u64,
    tried_until: u64,
    queued_until: u64,
    /// Up to the last write that a former replica may have applied.
    doubt_until: u64,
    /// Up to the last read that may have set a watch.
    watch_until: u64,
    /// Output that has not been passed on, and how much the replica is owed credit for.
    output: Vec<u8>,
    credit: usize,
    /// What the watches that are being restored have missed.
    missed: Vec<Missed>,
    missed_bytes: usize,
    /// The oldest notice whose restrictions it waits for. No reply that may show its change is passed on.
    awaited: Option<Box<Posted>>,
    /// Only the replica answers pings, so that no renewal of theirs is lost with the gateway.
    pings_sent: usize,
    pings_unsent: usize,
    next_pong: Pong,
    /// Until it has been left to the stream, which then owes it.
    owes_renewal: bool,
    renewed: Option<Instant>,
    heard: Instant,
}

struct InFlight {
    frame: Frame,
    purpose: Purpose,
    writes_before: u64,
    is_queued: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Read,
    ReadAndWatch,
    Write,
    Close,
    SetWatches,
    /// It checks or removes watches, which only the gateway knows. Nothing follows it until its reply.
    FindWatches,
}

impl RemoteCalls {
    pub fn new(channel: u64, inbox: Arc<Inbox>, stream: StreamNumber) -> Self {
        let (caller, in_flight, bytes, writes, output, credit) = Default::default();
        let (sent_until, tried_until, queued_until, doubt_until, watch_until) = Default::default();
        let (missed, missed_bytes, pings_sent, pings_unsent, owes_renewal, renewed, heard) =
            Default::default();
        Self {
            channel,
            inbox,
            stream,
            caller,
            in_flight,
            window: Window::default(),
            bytes,
            writes,
            sent_until,
            tried_until,
            queued_until,
            doubt_until,
            watch_until,
            output,
            credit,
            missed,
            missed_bytes,
            awaited: None,
            pings_sent,
            pings_unsent,
            next_pong: Pong::Later,
            owes_renewal,
            renewed,
            heard,
        }
    }
}

impl Serve for Remote {
    type Calls = RemoteCalls;

    fn serve_backlog(
        this: &mut Connection<Self>,
        permit: &Permit,
    ) -> Result<Option<Box<Deferred>>, Hangup> {
        this.tell_news()?;
        while !this.drain.is_asked()
            && this.has_room_for_call()
            && let Some((kind, frame_bytes)) = this.peek()?
        {
            if let Some(deferred) = this.begin_call(kind, permit)? {
                this.serving_bytes = COPIES * frame_bytes;
                return Ok(Some(deferred));
            }
            if this.begun < this.received && this.is_turn_over() {
                break;
            }
        }
        let is_drained = this.drain.is_asked() && this.answered == this.begun;
        if is_drained { Err(Hangup::Finished) } else { Ok(None) }
    }

    async fn serve_deferred(
        this: &mut Connection<'_, Self>,
        deferred: Deferred,
        permit: &Permit,
    ) -> Result<(), Hangup> {
        let Deferred::Request(xid, request) = deferred else { unreachable!("it reads no row") };
        this.serve_without_replica(xid, request, permit).await?;
        this.calls.caller = None;
        Ok(())
    }

    fn prefetch(this: &Connection<Self>) {
        let calls = &this.calls;
        [Span::of(this), Span::of(this.socket)].into_iter().for_each(Span::prefetch);
        let (in_flight, caller) = (calls.in_flight.as_slices().0, calls.caller.as_deref());
        let elsewhere = [
            Span::of(&*this.mailbox.notices),
            Span::of(&*calls.inbox),
            Span::of(this.socket.stream()),
            Span::of(caller.unwrap_or_default()),
            Span::at(in_flight.as_ptr()),
        ];
        elsewhere.into_iter().for_each(Span::prefetch);
    }

    fn is_settled(this: &Connection<Self>) -> bool {
        this.calls.in_flight.is_empty()
    }

    fn holds_notices(this: &Connection<Self>) -> bool {
        !this.calls.in_flight.is_empty()
    }

    fn send_replies(this: &mut Connection<Self>) -> Result<(), Hangup> {
        // First, so that the inbox has all that earlier streams have brought.
        let stream = this.frontend.backend.uplink.stream();
        let hangup = this.empty_inbox()?;
        let held_from = this.await_restrictions();
        if this.answered + this.calls.replies_before_doubt(this.answered) >= this.calls.doubt_until
        {
            this.pass_output_on(held_from)?;
        }
        if held_from.is_some() && !this.calls.output.is_empty() && stream == this.calls.stream {
            return Ok(());
        }
        hangup.map_or(Ok(()), Err)?;
        if stream != this.calls.stream { this.change_stream(stream) } else { Ok(()) }
    }

    /// Each renewal takes some of the expiry leader's control task, which read barriers wait for.
    fn renewal_interval(timeout: Duration) -> Duration {
        (timeout / 10).min(RENEWAL_INTERVAL_MAX)
    }

    fn renew(this: &mut Connection<Self>) {
        let (calls, now) = (&mut this.calls, this.frontend.host().now());
        if calls.renewed.is_none_or(|then| now - then >= Self::renewal_interval(this.timeout)) {
            (calls.owes_renewal, calls.renewed) = (true, Some(now));
        }
        calls.heard = now;
    }

    fn hear_ping(this: &mut Connection<Self>) {
        this.calls.pings_unsent = PINGS_MAX.min(this.calls.pings_unsent + 1);
    }

    fn send_calls(this: &mut Connection<Self>) {
        this.send_up(true);
    }

    fn advance(this: &mut Connection<Self>, _: &mut Context) -> Result<bool, Hangup> {
        Ok(this.calls.owes_renewal)
    }

    fn held_bytes(calls: &RemoteCalls) -> usize {
        COPIES * calls.bytes + calls.output.capacity() + calls.missed_bytes
    }

    fn leave(this: &mut Connection<Self>) {
        // A client may leave without waiting for the answer to its close.
        this.send_up(this.is_closing);
        let (backend, account, calls) =
            (&this.frontend.backend, this.socket.account(), &this.calls);
        let RemoteCalls { stream, channel, .. } = *calls;
        backend.close_channel(channel);
        let is_close_sent = this.is_closing && calls.sent_until == this.begun;
        let lane = Lane::new(this.client, channel);
        backend.uplink.post(|outbox| {
            if !is_close_sent {
                outbox.withdraw(stream, channel);
                outbox.put_behind_calls(stream, lane, None, |it| put(it, up::LEAVE, channel, &()));
            } else if !calls.in_flight.is_empty() {
                let write = |batch: &mut Vec<u8>| put(batch, up::CREDIT, channel, &NO_READER);
                outbox.put_behind_calls(stream, lane, Some(account.hold(calls.bytes)), write);
            }
        });
        this.frontend.hub.detach(this.epoch, &this.mailbox);
    }
}

impl RemoteCalls {
    /// How many whole replies it has. It counts only as far as the doubt goes, and no request before
    /// that is about watches.
    fn replies_before_doubt(&self, answered: u64) -> u64 {
        Told::all(&self.output)
            .filter(|it| !it.is_release)
            .take(self.doubt_until.saturating_sub(answered) as usize)
            .count() as u64
    }
}

impl Connection<'_, Remote> {
    fn has_room_for_call(&mut self) -> bool {
        let (calls, windows) = (&mut self.calls, &self.frontend.backend.windows);
        let is_last = |it: &InFlight| matches!(it.purpose, Purpose::FindWatches | Purpose::Close);
        calls.window.has_room(calls.in_flight.len(), windows, self.socket.account())
            && !self.socket.is_congested()
            && self.answered >= calls.doubt_until
            && calls.bytes < IN_FLIGHT_BYTES_MAX
            && !calls.in_flight.back().is_some_and(is_last)
    }

    /// Every write is decoded here too, since one that is garbled must take no number.
    fn begin_call(&mut self, kind: Kind, permit: &Permit) -> Result<Option<Box<Deferred>>, Hangup> {
        let frame = self.take_request();
        if self.calls.caller.is_none() {
            self.adopt_subject(permit);
            let (client, has_certificate) = (self.client, permit.has_certificate());
            self.calls.caller =
                Some(Caller::encode(self.epoch, client, has_certificate, &self.credentials));
        }
        let may_write = kind == Kind::Write && permit.check(Right::Write, WHOLE).is_ok();
        let Tagged { xid, mut request } = Tagged::decode(&frame, may_write)?;
        self.meter(&mut request, frame.len());
        let purpose = match request {
            Request::Read { watch: false, .. } => Purpose::Read,
            Request::Read { watch: true, .. } => Purpose::ReadAndWatch,
            Request::Write(..) => Purpose::Write,
            Request::Close => Purpose::Close,
            Request::Watch(WatchRequest::Check(..) | WatchRequest::Remove(..)) => {
                Purpose::FindWatches
            }
            Request::Watch(request) => {
                self.takes_event_zxids |= request.sets_lasting();
                Purpose::SetWatches
            }
            request => return Ok(Some(Deferred::Request(xid, request.into_owned()).into())),
        };
        self.is_closing |= purpose == Purpose::Close;
        let calls = &mut self.calls;
        let is_queued = kind != Kind::Write || self.answered < calls.queued_until;
        if is_queued {
            calls.queued_until = self.begun;
        }
        calls.bytes += frame.len() + ITEM_BYTES;
        calls.in_flight.push_back(InFlight {
            frame,
            purpose,
            writes_before: calls.writes,
            is_queued,
        });
        calls.writes += u64::from(kind == Kind::Write);
        Ok(None)
    }

    /// What the stream does not take now is sent on the next.
    fn send_up(&mut self, with_calls: bool) {
        let (calls, answered) = (&mut self.calls, self.answered);
        let uplink = &self.frontend.backend.uplink;
        let is_awaited = calls.in_flight.len() + calls.pings_sent + calls.pings_unsent > 0;
        // A stream that began just before has not woken it.
        if calls.inbox.set_awaited(is_awaited) && uplink.stream() != calls.stream {
            self.mailbox.notices.announce();
        }
        let first_unsent = calls.sent_until.saturating_sub(answered) as usize;
        let has_calls = with_calls && first_unsent < calls.in_flight.len();
        let wants_pong = calls.pings_sent == 0 && calls.pings_unsent > 0;
        let credit = if self.socket.is_congested() { 0 } else { calls.credit };
        if !(has_calls || calls.owes_renewal || wants_pong || credit > 0) {
            return;
        }
        let (session, client) = (self.epoch.session, self.client);
        let RemoteCalls { stream, channel, next_pong, .. } = *calls;
        let renewal =
            |pong| move |batch: &mut Vec<u8>| Renewal { session, client, pong }.put(batch, channel);
        let lane = Lane::new(client, channel);
        uplink.post(|outbox| {
            let is_pinged = wants_pong && outbox.put_ping(stream, renewal(Some(next_pong)));
            if is_pinged {
                calls.pings_sent = std::mem::take(&mut calls.pings_unsent);
            }
            if std::mem::take(&mut calls.owes_renewal) {
                let lapses = calls.heard
                    + Remote::renewal_interval(self.timeout)
                    + patience_max(self.timeout);
                outbox.owe(lapses, is_pinged, renewal(None));
            }
            if credit > 0 && outbox.put_control(stream, |it| put(it, up::CREDIT, channel, &credit))
            {
                calls.credit -= credit;
            }
            let caller = calls.caller.as_deref().unwrap_or_default();
            for (index, it) in calls.in_flight.iter().enumerate().skip(first_unsent) {
                let (&InFlight { writes_before, is_queued, .. }, frame) = (it, &*it.frame);
                let room = (ROOM_MAX / (index + 1)).max(ROOM_MIN);
                let call = Call { is_queued, renews: false, writes_before, room, caller, frame };
                let write = |batch: &mut Vec<u8>| {
                    put_record(batch, up::CALL, channel, |it| call.encode(it))
                };
                if !(has_calls && outbox.put_call(stream, lane, write)) {
                    break;
                }
                calls.sent_until = answered + index as u64 + 1;
            }
        });
    }

    /// Answers pings. It returns why the replica has hung up, if it has.
    fn empty_inbox(&mut self) -> Result<Option<Hangup>, Hangup> {
        let calls = &mut self.calls;
        let mut arrivals = calls.inbox.arrivals.lock();
        match calls.output.is_empty() {
            true => calls.output = std::mem::take(&mut arrivals.output),
            false => calls.output.extend(std::mem::take(&mut arrivals.output)),
        }
        calls.credit += std::mem::take(&mut arrivals.metered_bytes);
        if std::mem::take(&mut arrivals.has_new_watch) {
            let sent =
                calls.in_flight.range(..calls.sent_until.saturating_sub(self.answered) as usize);
            let last = sent.map(|it| it.purpose).rposition(|it| it == Purpose::ReadAndWatch);
            calls.watch_until = last.map_or(0, |index| self.answered + index as u64 + 1);
        }
        let (has_pong, hangup) = (std::mem::take(&mut arrivals.has_pong), arrivals.hangup);
        drop(arrivals);
        if has_pong {
            self.mailbox.check_not_dismissed(self.is_closing)?;
            self.calls.next_pong = Pong::Later;
            (0..std::mem::take(&mut self.calls.pings_sent)).for_each(|_| self.pong());
        }
        Ok(hangup)
    }

    /// The zxid of the first notice that cannot be told yet. The connection is woken when it can.
    fn await_restrictions(&mut self) -> Option<Zxid> {
        let (awaited, notices) = (&mut self.calls.awaited, &self.mailbox.notices);
        if awaited.as_ref().is_none_or(|it| it.restrictions.awaited().is_none()) {
            *awaited = notices.find(|label, it| it.is_awaited_by(label)).map(Box::new);
            if let Restrictions::Late(unread) = &awaited.as_ref()?.restrictions {
                unread.announce_to(notices);
            }
        }
        awaited.as_ref().map(|it| it.notice.zxid)
    }

    fn pass_output_on(&mut self, held_from: Option<Zxid>) -> Result<(), Hangup> {
        let (mut output, mut passed) = (std::mem::take(&mut self.calls.output), 0);
        for told in Told::all(&output) {
            // That is answered here, as of the latest notice.
            let finds_watches = |it: &InFlight| it.purpose == Purpose::FindWatches;
            let is_latest = self.calls.in_flight.front().is_some_and(finds_watches);
            if held_from.is_some_and(|zxid| told.zxid >= zxid || is_latest) {
                self.frontend.host().mark("namespace.reply_waited_for_ancestors");
                break;
            }
            passed += told.frame.len();
            // A client may give its request the number that notifications have.
            let sets_watches = |it: &&InFlight| it.purpose == Purpose::SetWatches;
            match self
                .calls
                .in_flight
                .front()
                .filter(sets_watches)
                .and_then(|_| told.notification())
            {
                Some(missed) => {
                    self.calls.missed_bytes += bytes_of(std::slice::from_ref(&missed));
                    self.calls.missed.push(missed);
                }
                None => {
                    let missed = std::mem::take(&mut self.calls.missed);
                    self.calls.missed_bytes = 0;
                    self.tell_missed(missed)?;
                    match told.is_release {
                        true => self.notify_up_to(told.zxid)?,
                        false => self.pass_reply_on(&told)?,
                    }
                }
            }
        }
        if passed < output.len() {
            output.drain(..passed);
            self.calls.output = output;
        } else if passed > 0 && self.calls.in_flight.is_empty() {
            self.calls.in_flight.shrink_to(1);
        }
        Ok(())
    }

    fn pass_reply_on(&mut self, told: &Told) -> Result<(), Hangup> {
        let call = self.calls.in_flight.pop_front().ok_or(Hangup::Unavailable)?;
        self.calls.bytes -= call.frame.len() + ITEM_BYTES;
        if call.purpose == Purpose::FindWatches && told.is_success {
            let Request::Watch(request) = Tagged::decode(&call.frame, false)?.request else {
                unreachable!("it has been decoded before")
            };
            return self.find_watches(told.xid, request);
        }
        self.reply_with(told.zxid, |output| output.extend_from_slice(told.frame))?;
        if call.purpose == Purpose::Close { Err(Hangup::Finished) } else { Ok(()) }
    }

    /// A request about watches cannot be sent again. It may have set one that the client does not know of
    /// yet, told half of what they missed, or left a command on its way to the log. Nor can writes before
    /// a close, since the log forgets the numbers of a session that has ended.
    fn change_stream(&mut self, stream: StreamNumber) -> Result<(), Hangup> {
        let (calls, answered, uplink) =
            (&mut self.calls, self.answered, &self.frontend.backend.uplink);
        let unsent = uplink.post(|outbox| outbox.withdraw(calls.stream, calls.channel)) as u64;
        assert!(unsent <= calls.sent_until, "{unsent} of {} calls are unsent", calls.sent_until);
        calls.tried_until = calls.tried_until.max(calls.sent_until - unsent);
        let tried =
            calls.in_flight.iter().take(calls.tried_until.saturating_sub(answered) as usize);
        let last_write = tried.clone().rposition(|it| it.purpose == Purpose::Write);
        if answered < calls.watch_until
            || tried.clone().any(|it| {
                !matches!(it.purpose, Purpose::Read | Purpose::ReadAndWatch | Purpose::Write)
            })
            || (self.is_closing && last_write.is_some())
        {
            return Err(Hangup::Unavailable);
        }
        if let Some(index) = last_write {
            self.frontend.host().mark("namespace.write_sent_again");
            calls.doubt_until = answered + index as u64 + 1;
        }
        (calls.stream, calls.sent_until, calls.output, calls.credit) =
            (stream, answered, vec![], 0);
        calls.pings_unsent += std::mem::take(&mut calls.pings_sent);
        calls.next_pong = Pong::First;
        Ok(())
    }
}
