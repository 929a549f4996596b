//! A frontend's way to a replica from a node that has none: one stream to some node's [`upstream`](super::upstream).
//!
//! The gateway has all that belongs to a client: its rights, its watchers' cursors and its unanswered
//! `calls`, among which `writes` are numbered. So it can take them to another replica, and the client
//! notices nothing. `testing/models/src/etcd_gateway.rs` has the rules.

mod calls;
mod writes;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use prost::Message;
use stratum_host::{Host, Instant};
use stratum_serving::Served;
use stratum_serving::stream::{
    Broken, Downstream, Lane, Record, TICK, Uplink, put_record, records,
};
use stratum_types::{NodeId, wire};
use tokio::sync::watch;

use self::calls::OpenCalls;
use self::writes::WriteSessions;
use super::PATIENCE;
use super::records::{Opening, Progress, down, up};
use super::watch::{Hub, Rules};
use crate::{Kv, pb};

/// With no word for so many ticks from a replica that is in touch, this is more than a failover.
const TICKS_TO_OUTAGE: u32 = 30;
/// And so many round trips more, which a change of replica takes.
const ROUND_TRIPS_TO_MOVE: u32 = 12;
/// A call is tried all the same at a gateway that is cut off, since the cut may be over.
const WAIT_WHEN_CUT_OFF: Duration = Duration::from_millis(150);
/// In each tick.
const UNSUBSCRIBED_MAX: usize = 8192;

pub(super) struct Gateway {
    host: Host,
    uplink: Uplink<Kv>,
    pub hub: Arc<Hub>,
    calls: Mutex<OpenCalls>,
    sessions: WriteSessions,
    /// The replica that last sent anything.
    member: AtomicU32,
    is_in_outage: AtomicBool,
    cut_offs: watch::Receiver<()>,
}

/// Drives a gateway. Its clients' streams end when this is dropped.
pub(super) struct Driver {
    gateway: Arc<Gateway>,
    cutting_off: watch::Sender<()>,
    /// The stream's last confirmation, and the ticks since. A gateway that was itself paused has had none.
    unconfirmed: Mutex<(Instant, u32)>,
}

impl Gateway {
    pub fn new(served: &Served<Kv>) -> (Arc<Self>, Driver) {
        let shard = served.instance_shard().expect("a gateway is for one instance");
        let (cutting_off, cut_offs) = watch::channel(());
        let (calls, sessions, member, is_in_outage, unconfirmed) = Default::default();
        let gateway = Arc::new(Self {
            host: served.host().clone(),
            uplink: Uplink::new(served.clone(), shard),
            hub: Arc::new(Rules::start_mirror(served.host())),
            calls,
            sessions,
            member,
            is_in_outage,
            cut_offs,
        });
        (gateway.clone(), Driver { gateway, cutting_off, unconfirmed })
    }

    pub fn member(&self) -> NodeId {
        NodeId(self.member.load(Relaxed))
    }

    /// As [`Pinned::cut_offs`](stratum_serving::Pinned::cut_offs). The stream stays open while any is kept.
    pub fn cut_offs(&self) -> watch::Receiver<()> {
        let mut cut_offs = self.cut_offs.clone();
        cut_offs.mark_unchanged();
        cut_offs
    }

    /// What distance adds to a call's time.
    fn travel_time(&self) -> Duration {
        self.uplink.usual_round_trip() * ROUND_TRIPS_TO_MOVE
    }

    /// Since a replica that was in touch with its shard last heard from here.
    pub fn time_unconfirmed(&self) -> Duration {
        self.host.now() - self.uplink.confirmed()
    }
}

impl Driver {
    pub async fn run(&self) {
        self.gateway.uplink.run(self).await;
    }

    /// Clients would be served elsewhere if this node is cut off. In an outage of the whole shard they
    /// are told so too, and those who come back may stay for a while.
    fn check_contact(&self, has_clients: bool) {
        let Gateway { uplink, is_in_outage, .. } = &*self.gateway;
        let (confirmed, ticks) = &mut *self.unconfirmed.lock();
        let has_news = std::mem::replace(confirmed, uplink.confirmed()) != *confirmed;
        *ticks = if has_news || !has_clients { 0 } else { *ticks + 1 };
        let moving = (uplink.round_trip() * ROUND_TRIPS_TO_MOVE).div_duration_f32(TICK) as u32;
        let ticks_in_outage = ticks.checked_sub(TICKS_TO_OUTAGE + moving);
        is_in_outage.store(uplink.is_cut_off() || ticks_in_outage.is_some(), Relaxed);
        if uplink.is_cut_off() || ticks_in_outage.is_some_and(|it| it % TICKS_TO_OUTAGE == 0) {
            self.gateway.host.mark("kv.gateway_cut_off");
            self.cutting_off.send_replace(());
        }
    }
}

impl Downstream for Driver {
    /// Every replica has the same history, so each can resume as well as any other.
    fn position(&self) -> u64 {
        0
    }

    fn write_opening(&self, batch: &mut Vec<u8>) {
        let opening = self.gateway.hub.with(|rules, all| {
            let topics = all.topics();
            rules.wants_previous &= !topics.is_empty();
            Opening { heard: rules.revision, topics, wants_previous: rules.wants_previous }
        });
        wire::encode_into(&opening, batch);
        self.gateway.calls.lock().forget_parts();
    }

    /// Each call sends itself again.
    fn resume(&self) {}

    fn take(&self, batch: &[u8]) -> Result<(), Broken> {
        let (gateway, mut events) = (&self.gateway, Vec::new());
        for Record { kind, channel, body } in records(batch) {
            match kind {
                down::EVENT => events.push(pb::Event::decode(body).map_err(|_| Broken)?),
                down::PROGRESS => {
                    let progress: Progress = wire::decode_message(body)?;
                    gateway.member.store(progress.member_id, Relaxed);
                    let events = std::mem::take(&mut events);
                    gateway.hub.publish(|rules, to| rules.hear_news(events, &progress, to));
                }
                down::PART => {
                    let (&left, part) = body.split_first_chunk().ok_or(Broken)?;
                    gateway.calls.lock().take_part(
                        channel,
                        part,
                        u64::from_le_bytes(left) as usize,
                    );
                }
                down::ANSWER => gateway.calls.lock().take_part(channel, body, body.len()),
                _ => return Err(Broken),
            }
        }
        Ok(())
    }

    fn tick(&self) -> bool {
        let gateway = &self.gateway;
        // One receiver is only for making others.
        let has_clients = self.cutting_off.receiver_count() > 1 || !gateway.calls.lock().is_empty();
        self.check_contact(has_clients);
        let wait_max = (gateway.uplink.is_cut_off().then_some(WAIT_WHEN_CUT_OFF))
            .or(gateway.is_in_outage.load(Relaxed).then_some(PATIENCE));
        gateway.calls.lock().end_overdue(gateway.host.now(), wait_max);
        gateway.sessions.forget_idle(gateway.host.now());
        // Under the hub's lock, so that it cannot overtake a new watcher's subscription.
        gateway.hub.with(|_, all| {
            let topics = all.take_unwanted(UNSUBSCRIBED_MAX);
            if !topics.is_empty() {
                let (uplink, stream) = (&gateway.uplink, gateway.uplink.stream());
                let write = |batch: &mut Vec<u8>| {
                    put_record(batch, up::UNSUBSCRIBE, 0, |body| wire::encode_into(&topics, body));
                };
                uplink.post(|outbox| outbox.put_behind_calls(stream, Lane::SHARED, None, write));
            }
        });
        has_clients
    }
}
