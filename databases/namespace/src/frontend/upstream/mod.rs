//! Serves gateways from this node's replica.
//!
//! One task takes each gateway's stream. All the reads that a turn brings share one barrier, in the `queue`, and the
//! usual ones are then answered right here, as `lookups`. So are `lone_writes`. Every other request goes to a
//! *delegate*, which is an ordinary [connection](super::connection) on a `channel`. So does whatever follows it from
//! the same client, until the delegate has answered all and retires. An idle session costs the replica
//! nothing, and a watch only what its topic does.

mod channel;
mod lone_writes;
mod lookups;
mod outbox;
mod pongs;
mod questions;
mod queue;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Context;

use bytes::Bytes;
use stratum_access::Account;
use stratum_frontend::FramedSocket;
use stratum_host::{Instant, Metrics};
use stratum_serving::stream::{Broken, Lane, Payers, Record, Responder, Upstream, records};
use stratum_stack::Caller as Waiter;
use stratum_types::wire;

pub(super) use self::channel::Channel;
use self::channel::ChannelSocket;
use self::lone_writes::LoneWrite;
pub(super) use self::outbox::Outbox;
use self::pongs::Pings;
use self::queue::Queue;
use super::Frontend;
use super::backend::Backend;
use super::connection::{Connection, Delegation};
use super::hangup::Hangup;
use super::mailbox::Mailbox;
use super::records::{Call, Caller, Opening, Renewal, up};
use super::traffic::Traffic;
use crate::model::Zxid;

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

    fn payers(&self) -> &Payers {
        &self.payers
    }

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
        let (queue, pings, lone_writes) = Default::default();
        Ok(Stream { frontend, all: self, outbox, queue, pings, lone_writes })
    }
}

pub(super) struct Stream {
    frontend: Arc<Frontend>,
    all: Arc<Gateways>,
    outbox: Arc<Outbox>,
    queue: Queue,
    pings: Pings,
    /// By channel.
    lone_writes: BTreeMap<u64, LoneWrite>,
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
                        && !self.try_lone_write(channel, &call)?
                    {
                        self.delegate(channel, &call)?;
                    }
                }
                up::RENEW => {
                    let Renewal { session, client, pong } = Renewal::decode(body)?;
                    self.frontend.backend.keep_alive(session, client);
                    if let Some(wanted) = pong {
                        self.pings.add(wanted, channel, session, self.frontend.host().now());
                    }
                }
                // It must follow the channel's calls, or those would have a delegate that nobody ends.
                up::LEAVE if is_queued || self.queue.has_batches() => is_queued = true,
                up::LEAVE => self.leave(channel),
                up::CREDIT => self.outbox.credit(channel, wire::decode_message(body)?),
                up::ASK => self.ask(channel, wire::decode_message(body)?),
                up::TELL => self.hear(wire::decode_message(body)?),
                _ => return Err(Broken),
            }
        }
        if is_queued {
            self.queue.add(batch);
        }
        Ok(())
    }

    fn write_control(&mut self, control: &mut Vec<u8>, confirmed: Instant) -> Result<(), Broken> {
        self.write_pongs(control, confirmed)
    }

    fn work(&mut self, context: &mut Context, is_full: bool) -> Result<bool, Broken> {
        self.serve_queue(context, is_full)?;
        // First, so that a later outcome wakes it.
        let has_news = self.outbox.notices.has_news(context);
        self.finish_lone_writes()?;
        if is_full {
            self.outbox.encode_notices()?;
        }
        Ok(has_news || !self.outbox.lock().batch.is_empty())
    }

    fn shed(&mut self, bytes_max: usize) -> Result<(), Broken> {
        if self.outbox.give_up_floods(&self.frontend.hub, bytes_max)? {
            self.frontend.host().mark("namespace.topic_given_up");
        }
        Ok(())
    }

    fn seal(&mut self, batch: &mut Vec<u8>) -> Result<(), Broken> {
        self.queue.note_sealed();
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

    fn held_bytes(&self) -> usize {
        let topics =
            self.frontend.hub.with_gateways(|_, _, all| all.bytes_of(&self.outbox.notices));
        topics + self.queue.bytes() + self.outbox.lock().batch.len()
    }

    fn wind_down(&mut self) {
        self.queue = Queue::default();
        self.outbox.wind_down();
        self.lone_writes.values_mut().for_each(LoneWrite::withdraw);
    }

    fn queued_since(&self) -> Option<Instant> {
        self.queue.since()
    }
}

impl Stream {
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
        self.start_delegate(number, (call, &[]), account, None).map(drop)
    }

    /// The call is a write that has been proposed, if somebody `waits` for it. Some frames may be `behind` it.
    fn start_delegate(
        &self,
        number: u64,
        (call, behind): (&Call, &[&[u8]]),
        account: Account,
        waits: Option<Waiter>,
    ) -> Result<Mailbox, Broken> {
        let caller = Caller::decode(call.caller)?;
        let lane = Lane::new(caller.client, number);
        let channel = Arc::new(Channel::new(lane, self.outbox.clone(), call.caller, &account));
        [call.frame].iter().chain(behind).for_each(|frame| channel.push(frame));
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
            let ends = (&mut socket, same.client_name());
            let serving =
                Connection::serve_delegated(&all.frontend, &all.uncounted, ends, delegation);
            tokio::select! {
                biased;
                ended = serving => ended.unwrap_or_else(|why| channel.hang_up(why)),
                () = same.until_evicted() => channel.hang_up(Hangup::NoRoom),
            }
        };
        let (host, mut contents) = (self.frontend.host(), self.outbox.lock());
        let task = host.spawn(account.schedule(host, serving));
        let replaced = contents.remove_delegate(number);
        contents.delegates.insert(number, (channel, task));
        drop(contents);
        drop(replaced);
        Ok(mailbox)
    }

    fn leave(&mut self, channel: u64) {
        self.lone_writes.remove(&channel);
        self.queue.forget(channel);
        let mut contents = self.outbox.lock();
        let stopped = (contents.remove_delegate(channel), contents.questions.remove(&channel));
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
