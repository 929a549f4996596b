//! A frontend's backend on any node: one stream to some node's [`upstream`](super::upstream).
//!
//! The gateway has all that belongs to a session's connection: its rights, its credentials, its watches
//! and its unanswered calls. So it can take them to another replica, and the client notices nothing.
//! `journal/decisions/databases/gateways.md` has the reasons.

mod inbox;
mod windows;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;
use stratum_access::Account;
use stratum_serving::hub::Walk;
use stratum_serving::stream::{Broken, Downstream, Lane, Record, Uplink, records};
use stratum_serving::{PATIENCE, Served};
use stratum_stack::{Answer, Format};
use stratum_store::Span;
use stratum_types::{LogId, NodeId, wire};
use tokio::sync::oneshot;

pub(super) use self::inbox::Inbox;
pub(super) use self::windows::Window;
use self::windows::Windows;
use super::Frontend;
use super::backend::{Backend, Condition, Freshness, Role, Standing};
use super::claimant::Claimant;
use super::connection::RemoteCalls;
use super::hangup::Hangup;
use super::hub::{Client, Hub, NoticeName, NoticeReader, Unread};
use super::mailbox::Mailbox;
use super::records::{NO_READER, Payer, Question, Remark, Renewal, down, put, up};
use crate::Namespace;
use crate::machine::Command;
use crate::model::{ConnectionEpoch, SessionId};

/// In each tick.
const UNWATCHED_MAX: usize = 8192;
/// Of each batch.
const PREFETCHED_MAX: usize = 256;

pub(super) struct Remote {
    pub uplink: Uplink<Namespace>,
    pub windows: Windows,
    served: Served<Namespace>,
    channels: Mutex<Channels>,
}

#[derive(Default)]
struct Channels {
    last: u64,
    inboxes: HashMap<u64, Arc<Inbox>>,
    questions: BTreeMap<u64, oneshot::Sender<Vec<u8>>>,
    /// How many `WATCHED` this stream has brought, and how many of those the replica knows it has.
    watches_heard: u64,
    watches_acknowledged: u64,
    /// Through the topics that this stream's replica has yet to be told.
    walk: Option<Walk>,
    /// Those that have yet to come, oldest first.
    late_restrictions: VecDeque<(NoticeName, Arc<Unread>)>,
}

impl Channels {
    /// Each pass takes no lock, so its cache misses overlap.
    fn prefetch_inboxes(&self, batch: &[u8]) {
        let addressed = records(batch).filter_map(|it| self.inboxes.get(&it.channel));
        let inboxes = SmallVec::<[_; PREFETCHED_MAX]>::from_iter(addressed.take(PREFETCHED_MAX));
        inboxes.iter().for_each(|&it| Span::of(&**it).prefetch());
        inboxes.iter().for_each(|it| Span::of(&*it.notices).prefetch());
    }
}

impl Remote {
    pub fn new(served: Served<Namespace>, shard: LogId) -> Self {
        let (windows, channels) = Default::default();
        Self { uplink: Uplink::new(served.clone(), shard), windows, served, channels }
    }

    pub fn close_channel(&self, channel: u64) {
        self.channels.lock().inboxes.remove(&channel);
    }

    /// It is lost if there is no stream just now.
    fn send_control(&self, write: impl FnOnce(&mut Vec<u8>)) {
        self.uplink.post(|outbox| outbox.put_control(self.uplink.stream(), write));
    }

    fn tell(&self, remark: &Remark) {
        self.send_control(|batch| put(batch, up::TELL, 0, remark));
    }

    /// These may be large, and keep their order.
    fn tell_of_topics(&self, remark: &Remark) {
        let write = |batch: &mut Vec<u8>| put(batch, up::TELL, 0, remark);
        self.uplink.post(|outbox| {
            outbox.put_behind_calls(self.uplink.stream(), Lane::SHARED, None, write)
        });
    }

    fn tell_of_hello(&self, claimant: &Claimant, client: &str, is_unanswered: bool) {
        if claimant.hello.resume.is_some() {
            let (claimant, client) = (claimant.clone(), client.into());
            self.tell(&Remark::Hello { claimant, client, is_unanswered });
        }
    }

    /// Asks one replica after another, for as long as it takes.
    async fn ask<T: DeserializeOwned>(
        &self,
        account: &Account,
        question: Question,
    ) -> Result<T, Hangup> {
        if self.uplink.is_cut_off() {
            return Err(Hangup::CutOff);
        }
        let has_certificate = account.client() == account.payer();
        let asked = (Payer { name: account.client_name().into(), has_certificate }, question);
        let (answer, mut answered) = oneshot::channel();
        let open = OpenQuestion::new(self, answer);
        loop {
            let stream = self.uplink.stream();
            let write = |batch: &mut Vec<u8>| put(batch, up::ASK, open.channel, &asked);
            self.uplink.post(|outbox| outbox.put_urgent_call(stream, write));
            tokio::select! {
                biased;
                Ok(answer) = &mut answered => {
                    return wire::decode_message(&answer).unwrap_or(Err(Hangup::Unavailable));
                }
                () = self.uplink.until_stream_after(stream) => {}
            }
        }
    }
}

/// Withdraws a question whose asker has stopped waiting.
struct OpenQuestion<'a> {
    remote: &'a Remote,
    channel: u64,
}

impl<'a> OpenQuestion<'a> {
    fn new(remote: &'a Remote, answer: oneshot::Sender<Vec<u8>>) -> Self {
        let Channels { last, questions, .. } = &mut *remote.channels.lock();
        *last += 1;
        questions.insert(*last, answer);
        Self { remote, channel: *last }
    }
}

impl Drop for OpenQuestion<'_> {
    fn drop(&mut self) {
        let is_unanswered = self.remote.channels.lock().questions.remove(&self.channel).is_some();
        if is_unanswered {
            self.remote.send_control(|batch| put(batch, up::LEAVE, self.channel, &()));
        }
    }
}

impl Backend for Remote {
    fn is_open(&self) -> bool {
        true
    }

    fn node(&self) -> NodeId {
        self.uplink.node()
    }

    fn format(&self) -> Format {
        self.served.common_format()
    }

    async fn condition(&self) -> Option<Condition> {
        let asking = self.ask(self.served.account(), Question::Totals);
        let totals = self.served.host().timeout(PATIENCE, asking).await.ok()?.ok()?;
        let role = self.uplink.own_replica().map_or(Role::Observer, |it| Role::of(it.replica()));
        Some(Condition { totals, role })
    }

    async fn data_bytes(&self) -> Option<u64> {
        let asking = self.ask(self.served.account(), Question::DataBytes);
        self.served.host().timeout(PATIENCE, asking).await.ok()?.ok()
    }

    fn keep_alive(&self, session: SessionId, client: &str) {
        self.send_control(|batch| Renewal { session, client, pong: None }.put(batch, 0));
    }

    fn note_backlog(&self, client: Option<&str>) {
        self.tell(&Remark::Backlog(client.map(Into::into)));
    }

    fn renew_at_once(&self, claimant: &Claimant, client: &str) -> Result<bool, Hangup> {
        self.tell_of_hello(claimant, client, false);
        Ok(claimant.hello.resume.is_some())
    }

    fn hear_unanswered(&self, claimant: &Claimant, client: &str) {
        self.tell_of_hello(claimant, client, true);
    }

    async fn standing(
        &self,
        claimant: &Claimant,
        account: &Account,
        freshness: Freshness,
    ) -> Result<Standing, Hangup> {
        if claimant.hello.resume.is_none() && claimant.hello.last_seen.0 == 0 {
            return Ok(Standing { has_passed: true, held_since: None });
        }
        self.ask(account, Question::Standing(claimant.clone(), freshness)).await
    }

    async fn connect(
        &self,
        command: &Command,
        account: &Account,
        is_urgent: bool,
    ) -> Result<Answer<Namespace>, Hangup> {
        self.ask(account, Question::Connect { command: command.clone(), is_urgent }).await
    }

    fn attach(
        &self,
        hub: &Hub,
        client: Client,
        account: &Account,
    ) -> Result<(Mailbox, RemoteCalls), Hangup> {
        let mailbox = hub.attach_to_mirror(client, account)?;
        let inbox = Arc::new(Inbox::new(mailbox.notices.clone()));
        let Channels { last, inboxes, .. } = &mut *self.channels.lock();
        *last += 1;
        inboxes.insert(*last, inbox.clone());
        Ok((mailbox, RemoteCalls::new(*last, inbox, self.uplink.stream())))
    }

    async fn confirm_attached(
        &self,
        epoch: ConnectionEpoch,
        account: &Account,
    ) -> Result<(), Hangup> {
        self.ask(account, Question::IsHeld(epoch)).await
    }
}

impl Downstream for Frontend<Remote> {
    fn position(&self) -> u64 {
        self.hub.heard_until().map_or(0, |zxid| zxid.0.cast_unsigned())
    }

    fn write_opening(&self, batch: &mut Vec<u8>) {
        let channels = &mut *self.backend.channels.lock();
        let opening =
            self.hub.opening(channels.late_restrictions.iter().map(|it| it.0.clone()).collect());
        wire::encode_into(&opening, batch);
        channels.walk = (!opening.topics.is_empty()).then(Walk::default);
        (channels.watches_heard, channels.watches_acknowledged) = (0, 0);
    }

    fn resume(&self) {
        let channels = self.backend.channels.lock();
        let mut waiting = Vec::from_iter(channels.inboxes.iter().filter(|(_, it)| it.is_awaited()));
        // A simulation must replay exactly.
        waiting.sort_unstable_by_key(|(channel, _)| **channel);
        waiting.iter().for_each(|(_, inbox)| inbox.notices.announce());
    }

    /// No connection sees its output before the hub has all the notices that may precede it.
    fn take(&self, batch: &[u8]) -> Result<(), Broken> {
        let channels = &mut *self.backend.channels.lock();

        channels.prefetch_inboxes(batch);

        self.tell_hub(batch, channels)?;
        for Record { kind, channel, body } in records(batch).filter(|it| it.kind <= down::ANSWER) {
            match (kind, channels.inboxes.get(&channel)) {
                (down::OUTPUT | down::METERED_OUTPUT, Some(inbox)) => inbox.add(|it| {
                    it.output.extend_from_slice(body);
                    it.metered_bytes += if kind == down::OUTPUT { 0 } else { body.len() };
                }),
                (down::METERED_OUTPUT, None) => {
                    self.backend.send_control(|batch| put(batch, up::CREDIT, channel, &NO_READER))
                }
                (down::PONG, Some(inbox)) => inbox.add(|it| it.has_pong = true),
                (down::HANG_UP, Some(inbox)) => {
                    let why = wire::decode_message(body)?;
                    inbox.add(|it| it.hangup = Some(why));
                }
                (down::ANSWER, _) => {
                    let _ = channels.questions.remove(&channel).map(|it| it.send(body.into()));
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn unanswered_calls(&self) -> u64 {
        self.traffic.outstanding.get().try_into().unwrap_or(0)
    }

    fn tick(&self) -> bool {
        let Remote { uplink, windows, channels, .. } = &self.backend;
        windows.forget_unused();
        if uplink.is_cut_off() {
            self.hub.dismiss(Hangup::CutOff, |_| true);
        }
        self.dismiss_the_unrenewed(uplink.confirmed(), uplink.usual_round_trip());

        let channels = &mut *channels.lock();
        let (watches_heard, topics) =
            (channels.watches_heard, self.hub.take_unwanted(UNWATCHED_MAX));
        if std::mem::replace(&mut channels.watches_acknowledged, watches_heard) != watches_heard
            || !topics.is_empty()
        {
            self.backend.tell_of_topics(&Remark::Unwatch { watches_heard, topics });
        }
        if let Some(walk) = &mut channels.walk {
            let slice = self.hub.next_slice(walk);
            channels.walk.take_if(|_| slice.is_empty());
            self.backend.tell_of_topics(&Remark::Slice(slice));
        }
        !(channels.inboxes.is_empty() && channels.questions.is_empty())
    }
}

impl Frontend<Remote> {
    fn tell_hub(&self, batch: &[u8], channels: &mut Channels) -> Result<(), Broken> {
        let (mut notices, mut reader) =
            (Vec::new(), NoticeReader::new(&mut channels.late_restrictions));
        for Record { kind, channel, body } in records(batch).filter(|it| it.kind > down::ANSWER) {
            if !matches!(kind, down::NOTICE | down::ACL | down::ANCESTOR) && !notices.is_empty() {
                self.hub.hear_notices(notices.drain(..));
            }
            match kind {
                down::NOTICE => notices.push(reader.notice(body)?),
                down::ACL => reader.take_acl(body)?,
                down::ANCESTOR => reader.take_ancestor(body)?,
                down::RESTRICTIONS => reader.take_restrictions(body)?,
                down::WATCHED => {
                    let inbox = channels.inboxes.get(&channel);
                    inbox.inspect(|it| it.arrivals.lock().has_new_watch = true);
                    channels.watches_heard += 1;
                    self.hub.hear_watched(inbox.map(|it| &it.notices), wire::decode_message(body)?);
                }
                down::DISMISSAL => self.hub.hear_dismissal(wire::decode_message(body)?),
                down::GIVEN_UP => self.hub.hear_given_up(&wire::decode_message(body)?),
                down::PROGRESS => self.hub.hear_progress(wire::decode_message(body)?),
                down::GAP => {
                    self.host().mark("namespace.gateway_missed_changes");
                    self.hub.dismiss(Hangup::Gap, |_| true);
                }
                _ => return Err(Broken),
            }
        }
        Ok(())
    }
}
