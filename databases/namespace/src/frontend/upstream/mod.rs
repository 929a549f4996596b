//! Serves gateways from this node's replica.
//!
//! One task takes each gateway's stream. All the reads that a turn brings share one barrier, and the
//! usual ones are then answered right here, as `lookups`. So are `lone_writes`. Every other request goes to a
//! *delegate*, which is an ordinary [connection](super::connection) on a `channel`. So does whatever follows it from
//! the same client, until the delegate has answered all and retires. An idle session costs the replica
//! nothing, and a watch only what its topic does.

mod channel;
mod lone_writes;
mod lookups;
mod outbox;
mod questions;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::Context;

use bytes::{Buf, Bytes};
use futures::FutureExt;
use futures::future::BoxFuture;
use stratum_access::Account;
use stratum_frontend::FramedSocket;
use stratum_host::{Instant, Metrics};
use stratum_serving::stream::{Broken, Payers, Record, Responder, Upstream, records};
use stratum_stack::Caller as Waiter;
use stratum_types::wire;

pub(super) use self::channel::Channel;
use self::channel::{BATCH_BYTES_FULL, ChannelSocket};
use self::lone_writes::LoneWrite;
pub(super) use self::outbox::Outbox;
use super::Frontend;
use super::backend::Backend;
use super::connection::{Connection, Delegation};
use super::hangup::Hangup;
use super::mailbox::Mailbox;
use super::records::{Call, Caller, Opening, Renewal, down, put, up};
use super::traffic::Traffic;
use crate::model::Zxid;
use crate::protocol::looked_up;
use crate::tree::Node;

/// About half a millisecond's work.
const CALLS_PER_TURN_MAX: usize = 256;
/// About as many cache misses as a core can have under way.
const PREFETCHED_MAX: usize = 16;

pub(super) struct Gateways {
    frontend: Arc<Frontend>,
    payers: Payers,
    /// For the delegates. Their requests are counted at the gateways.
    uncounted: Arc<Traffic>,
}

impl Gateways {
    pub fn new(frontend: Arc<Frontend>, payers: Payers) -> Self {
        Self { frontend, payers, uncounted: Arc::new(Traffic::new(Metrics::default())) }
    }
}

impl From<Hangup> for Broken {
    fn from(_: Hangup) -> Self {
        Self
    }
}

impl Upstream for Gateways {
    type Responder = Stream;

    fn can_resume(&self, position: u64) -> bool {
        position == 0 || self.frontend.hub.can_resume(Zxid(position.cast_signed()))
    }

    fn confirmed(&self) -> Instant {
        self.frontend.backend.liveness.confirmed()
    }

    fn open(self: Arc<Self>, opening: &[u8]) -> Result<Stream, Broken> {
        let opening: Opening = wire::decode_message(opening)?;
        let (frontend, since) = (self.frontend.clone(), opening.heard_until);
        let outbox = Arc::new(Outbox::new(frontend.hub.subscribe_gateway(opening)?, since));
        let (arrived, queue, lone_writes) = Default::default();
        Ok(Stream { frontend, all: self, outbox, arrived, queue, lone_writes })
    }
}

pub(super) struct Stream {
    frontend: Arc<Frontend>,
    all: Arc<Gateways>,
    outbox: Arc<Outbox>,
    /// The batches of this turn that have queued records.
    arrived: Vec<Bytes>,
    /// What is left of earlier ones, oldest first.
    queue: VecDeque<Queued>,
    /// By channel.
    lone_writes: BTreeMap<u64, LoneWrite>,
}

struct Queued {
    since: Instant,
    /// If that has yet to pass.
    barrier: Option<BoxFuture<'static, ()>>,
    batch: Bytes,
}

impl Responder for Stream {
    fn take(&mut self, batch: Bytes) -> Result<(), Broken> {
        let mut is_queued = false;
        for Record { kind, channel, body } in records(&batch) {
            match kind {
                up::CALL => {
                    let call = Call::decode(body)?;
                    if call.renews {
                        let caller = Caller::decode(call.caller)?;
                        self.frontend.backend.keep_alive(caller.epoch.session, caller.client);
                    }
                    is_queued |= call.is_queued;
                    if !call.is_queued
                        && !self.pass_to_delegate(channel, &call)?
                        && !self.try_lone_write(channel, body)?
                    {
                        self.delegate(channel, &call)?;
                    }
                }
                up::RENEW => {
                    let Renewal { session, client, wants_pong } = Renewal::decode(body)?;
                    self.frontend.backend.keep_alive(session, client);
                    if wants_pong {
                        put(&mut self.outbox.lock().batch, down::PONG, channel, &());
                    }
                }
                // It must follow the channel's calls, or those would have a delegate that nobody ends.
                up::LEAVE if is_queued || !(self.arrived.is_empty() && self.queue.is_empty()) => {
                    is_queued = true
                }
                up::LEAVE => self.leave(channel),
                up::CREDIT => {
                    let bytes = wire::decode_message(body)?;
                    self.outbox.lock().delegates.get(&channel).inspect(|it| it.0.credit(bytes));
                }
                up::ASK => self.ask(channel, wire::decode_message(body)?),
                up::TELL => self.hear(wire::decode_message(body)?),
                _ => return Err(Broken),
            }
        }
        self.arrived.extend(is_queued.then_some(batch));
        Ok(())
    }

    fn work(&mut self, context: &mut Context) -> Result<bool, Broken> {
        if !self.arrived.is_empty() {
            let mut barrier = self.frontend.backend.pinned.barrier().map(FutureExt::boxed);
            barrier.take_if(|barrier| barrier.poll_unpin(context).is_ready());
            let since = self.frontend.host().now();
            let queued = |batch| Queued { since, barrier: barrier.take(), batch };
            self.queue.extend(self.arrived.drain(..).map(queued));
        }
        let mut allowance = CALLS_PER_TURN_MAX;
        while let Some(Queued { barrier, .. }) = self.queue.front_mut()
            && barrier.as_mut().is_none_or(|barrier| barrier.poll_unpin(context).is_ready())
            && let Some(Queued { since, mut batch, .. }) = self.queue.pop_front()
        {
            let served = self.serve_queued(&batch, &mut allowance)?;
            batch.advance(served);
            if !batch.is_empty() {
                self.queue.push_front(Queued { since, barrier: None, batch });
                context.waker().wake_by_ref();
                break;
            }
        }
        // First, so that a later outcome wakes it.
        let has_news = self.outbox.notices.has_news(context);
        self.finish_lone_writes()?;
        Ok(has_news || !self.outbox.lock().batch.is_empty())
    }

    fn seal(&mut self, batch: &mut Vec<u8>) -> Result<(), Broken> {
        self.outbox.seal(&self.frontend.hub, batch)
    }

    fn is_settled(&self) -> bool {
        let contents = self.outbox.lock();
        self.queue.is_empty()
            && self.lone_writes.is_empty()
            && contents.batch.is_empty()
            && contents.delegates.is_empty()
            && contents.questions.is_empty()
            && !contents.writer.owes_restrictions()
    }

    fn wind_down(&mut self) {
        self.arrived.clear();
        self.queue.clear();
        self.outbox.wind_down();
        self.lone_writes.values_mut().for_each(LoneWrite::withdraw);
    }

    fn queued_since(&self) -> Option<Instant> {
        self.queue.front().map(|it| it.since)
    }
}

impl Stream {
    /// Returns how many bytes of the batch it has done with.
    fn serve_queued(&mut self, batch: &[u8], allowance: &mut usize) -> Result<usize, Broken> {
        let mut retirements = self.outbox.lock().retirements;
        let (mut moment, listings) =
            self.frontend.hub.at_moment(|_, it| Ok(it.listings.clone()))?;
        let (mut rest, mut prefetched, mut lookups) = (batch, 0, 0);
        while *allowance > 0 && !rest.is_empty() {
            if prefetched == 0 {
                if self.outbox.lock().batch.len() >= BATCH_BYTES_FULL {
                    break;
                }
                let next = records(rest).take(PREFETCHED_MAX).filter(|it| it.kind == up::CALL);
                let paths = next.filter_map(|it| looked_up(Call::decode(it.body).ok()?.frame));
                Node::prefetch(&moment.view, paths);
                prefetched = PREFETCHED_MAX;
            }
            (*allowance, prefetched) = (*allowance - 1, prefetched - 1);
            let Record { kind, channel, body } = Record::take(&mut rest).ok_or(Broken)?;
            if kind == up::LEAVE {
                self.leave(channel);
            } else if kind == up::CALL
                && let call @ Call { is_queued: true, .. } = Call::decode(body)?
                && !self.pass_to_delegate(channel, &call)?
            {
                // A delegate that has just retired may have shown its client a later state.
                let latest = self.outbox.lock().retirements;
                if std::mem::replace(&mut retirements, latest) != latest {
                    moment = self.frontend.hub.moment()?;
                }
                match self.try_lookup((&mut moment, &listings), channel, &call)? {
                    true => lookups += 1,
                    false => self.delegate(channel, &call)?,
                }
            }
        }
        self.frontend.backend.handle.count_reads(lookups);
        Ok(batch.len() - rest.len())
    }

    /// Says whether the channel has one. A client logs in only when all its calls have their answers,
    /// so a delegate with other credentials has nothing left to do.
    fn pass_to_delegate(&mut self, channel: u64, call: &Call) -> Result<bool, Broken> {
        self.adopt_lone_write(channel)?;
        let contents = self.outbox.lock();
        let known = contents.delegates.get(&channel).filter(|(it, _)| *it.caller == *call.caller);
        Ok(known.inspect(|(it, _)| it.push(call.frame)).is_some())
    }

    fn delegate(&self, number: u64, call: &Call) -> Result<(), Broken> {
        let caller = Caller::decode(call.caller)?;
        let account = self.all.payers.open_account(caller.client, caller.has_certificate);
        self.start_delegate(number, call, account, None).map(drop)
    }

    /// The call is a write that has been proposed, if somebody `waits` for it.
    fn start_delegate(
        &self,
        number: u64,
        call: &Call,
        account: Account,
        waits: Option<Waiter>,
    ) -> Result<Mailbox, Broken> {
        let caller = Caller::decode(call.caller)?;
        let channel = Arc::new(Channel::new(number, self.outbox.clone(), call.caller, &account));
        channel.push(call.frame);
        let mailbox = Mailbox::of_delegate(channel.clone());
        let delegation = Delegation {
            channel: channel.clone(),
            mailbox: mailbox.clone(),
            adopted: waits,
            epoch: caller.epoch,
            credentials: caller.credentials()?,
            writes_before: call.writes_before,
        };
        let (all, same) = (self.all.clone(), account.clone());
        let serving = async move {
            let channel = delegation.channel.clone();
            let mut socket = FramedSocket::new(Box::new(ChannelSocket(channel.clone())), &same);
            let serving =
                Connection::serve_delegated(&all.frontend, &all.uncounted, &mut socket, delegation);
            tokio::select! {
                biased;
                ended = serving => ended.unwrap_or_else(|why| channel.hang_up(why)),
                () = same.until_evicted() => channel.hang_up(Hangup::NoRoom),
            }
        };
        let (host, mut contents) = (self.frontend.host(), self.outbox.lock());
        let task = host.spawn(account.schedule(host, serving));
        let replaced = contents.delegates.insert(number, (channel, task));
        drop(contents);
        drop(replaced);
        Ok(mailbox)
    }

    fn leave(&mut self, channel: u64) {
        self.lone_writes.remove(&channel);
        let mut contents = self.outbox.lock();
        let stopped = (contents.delegates.remove(&channel), contents.questions.remove(&channel));
        drop(contents);
        drop(stopped);
    }
}

/// The tasks and the channels refer to the outbox.
impl Drop for Stream {
    fn drop(&mut self) {
        let stopped = std::mem::take(&mut *self.outbox.lock());
        drop(stopped);
        let hub = &self.frontend.hub;
        hub.with_gateways(|_, _, subscriptions| subscriptions.close(&self.outbox.notices));
    }
}
