//! A node's side of every native loglet: as a log server, and as the home of sequencers.
//!
//! It needs no chain. Each message says enough, so a new segment works from its first message.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use stratum_log::{LogletId, SegmentNumber};
use stratum_net::{Handler, Peers, Request, Responder};
use stratum_types::{Incarnation, LogId, NodeId};

use super::blockage::Blockage;
use super::forwarder::FORWARD_TIME_MAX;
use super::membership::{Membership, Witness, majority};
use super::messages::*;
use super::read_rounds::ReadRounds;
use super::sequencer::{Event, Inbox, Sequencer};
use crate::Settings;
use crate::copies::{Copies, Phase, Refusal, SegmentCopy};

/// With this much waiting for the disk, stores are dropped as if the network had lost them.
const QUEUED_BYTES_MAX: usize = 128 << 20;
/// How long a relayed store waits for those that it overtook. The sequencer resends much sooner.
const TURN_WAIT_MAX: Duration = Duration::from_secs(3);
/// How long a node that awaits a commit is kept waiting.
pub(super) const AWAIT_TIME_MAX: Duration = Duration::from_secs(5);

pub(crate) struct Service {
    pub(super) copies: Arc<Copies>,
    pub(super) settings: Settings,
    pub(super) blockage: Arc<Blockage>,
    pub read_rounds: Arc<ReadRounds>,
    pub is_busy: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
    /// The latest sequencer of each log. It stays when it stops, so that it never starts again.
    sequencers: Mutex<BTreeMap<LogId, (SegmentNumber, Inbox)>>,
}

impl Service {
    pub fn new(copies: Arc<Copies>, settings: Settings) -> Arc<Self> {
        let (blockage, (is_busy, sequencers)) =
            (Blockage::new(copies.peers.clone()), Default::default());
        let read_rounds = ReadRounds::new(copies.clone());
        Arc::new(Self { copies, settings, blockage, read_rounds, is_busy, sequencers })
    }

    pub fn serve(self: &Arc<Self>) -> Vec<Handler> {
        let (storing, relaying, acking) = (self.copies.clone(), self.copies.clone(), self.clone());
        let hurrying = self.clone();
        let own = [
            self.peers().on(move |sequencer, message: Store| {
                store(&storing, &storing.of(message.loglet), sequencer, message);
            }),
            self.peers().on(move |_, relayed| relay(&relaying, relayed)),
            self.peers().on(move |server, Ack { loglet, verdict }| {
                acking.tell_sequencer(loglet, Event::Ack(server, verdict))
            }),
            self.peers().on(move |server, Hurry(loglet)| {
                hurrying.tell_sequencer(loglet, Event::Hurry(server))
            }),
            self.answer(Self::forward),
            self.answer(Self::await_commit),
            self.answer(Self::survey),
            self.answer(Self::seal),
            self.answer(Self::repair),
        ];
        own.into_iter().chain(self.blockage.serve()).collect()
    }

    fn answer<R: Request>(self: &Arc<Self>, handle: fn(&Self, R, Responder<R>)) -> Handler {
        let service = self.clone();
        self.peers().serve(move |_, request, responder| handle(&service, request, responder))
    }

    fn peers(&self) -> &Peers {
        &self.copies.peers
    }

    fn incarnation(&self) -> Incarnation {
        self.peers().identity().incarnation
    }

    fn witness(&self) -> Witness {
        Witness {
            incarnation: self.incarnation(),
            intact_since: self.copies.storage.intact_since(),
        }
    }

    /// Replies with what `work` comes to, if anything.
    fn reply_later<R: Request>(
        &self,
        responder: Responder<R>,
        work: impl Future<Output = Option<R::Reply>> + Send + 'static,
    ) {
        let replying = async move {
            if let Some(reply) = work.await {
                responder.reply(&reply);
            }
        };
        self.copies.host().spawn(replying).detach();
    }

    /// The way to a loglet's sequencer, if that is this node in this incarnation. It starts at
    /// first use.
    pub(super) fn sequencer(&self, id: LogletId, membership: &Membership) -> Option<Inbox> {
        if !membership.is_sequencer(self.peers().me(), self.incarnation()) {
            return None;
        }
        let mut sequencers = self.sequencers.lock();
        if sequencers.get(&id.log).is_none_or(|(latest, _)| *latest < id.segment) {
            sequencers.insert(id.log, (id.segment, Sequencer::start(self, id, membership)));
        }
        let (latest, inbox) = &sequencers[&id.log];
        (*latest == id.segment && !inbox.events.is_closed()).then(|| inbox.clone())
    }

    fn tell_sequencer(&self, loglet: LogletId, event: Event) {
        let sequencers = self.sequencers.lock();
        if let Some((_, inbox)) = sequencers.get(&loglet.log).filter(|it| it.0 == loglet.segment) {
            let _ = inbox.events.send(event);
        }
    }

    fn forward(&self, forward: Forward, responder: Responder<Forward>) {
        let sequencer = forward.membership.sequencer;
        if sequencer == self.peers().me() {
            let header = forward.header.as_ref();
            if header.is_some() && !self.copies.of(forward.loglet).accept_header(header) {
                return responder.reply(&Forwarded::Stopped);
            }
            match self.sequencer(forward.loglet, &forward.membership) {
                Some(inbox) => drop(inbox.events.send(Event::Forward(forward, responder))),
                None => responder.reply(&Forwarded::Stopped),
            }
        } else if !self.peers().health(sequencer).is_down() {
            self.copies.host().mark("native.forward_relayed");
            let relayed = self.peers().call(sequencer, &forward, FORWARD_TIME_MAX);
            self.reply_later(responder, async { relayed.await.ok() });
        }
    }

    fn await_commit(&self, request: AwaitCommit, responder: Responder<AwaitCommit>) {
        let (host, copy) = (self.copies.host().clone(), self.copies.of(request.loglet));
        let incarnation = self.incarnation();
        self.reply_later(responder, async move {
            let mut committed = copy.watch_committed();
            let _ =
                host.timeout(AWAIT_TIME_MAX, committed.wait_for(|it| *it > request.known)).await;
            Some((incarnation, copy.committed()))
        });
    }

    fn survey(&self, Survey(nodes): Survey, responder: Responder<Survey>) {
        if !self.copies.storage.has_failed() {
            let needed = majority(nodes.len());
            let is_deaf = self.blockage.is_deaf_to(nodes.iter().copied());
            let reached = nodes.into_iter().filter(|node| !self.peers().health(*node).is_down());
            // Nobody else can see this, since the pings pass.
            let (blocked, clear): (Vec<_>, Vec<_>) =
                reached.clone().partition(|node| self.blockage.is_blocked(*node));
            let cannot_commit = !blocked.is_empty() && clear.len() < needed;
            let bad_disks =
                reached.clone().filter(|node| self.peers().has_bad_disk(*node)).collect();
            let reaches = reached.map(|node| (node, self.peers().incarnation(node))).collect();
            let is_busy =
                cannot_commit || is_deaf || self.is_busy.get().is_some_and(|is_busy| is_busy());
            let (witness, is_write_overdue) =
                (self.witness(), self.peers().host().is_write_overdue());
            responder.reply(&Outlook { is_busy, is_write_overdue, witness, reaches, bad_disks });
        }
    }

    fn seal(&self, Seal(loglet): Seal, responder: Responder<Seal>) {
        let (witness, sealed) = (self.witness(), self.copies.of(loglet).seal());
        self.reply_later(responder, async move { Some((witness, sealed.await?)) });
    }

    fn repair(&self, repair: Repair, responder: Responder<Repair>) {
        let copy = self.copies.of(repair.loglet);
        if !copy.accept_header(repair.header.as_ref()) {
            return;
        }
        match copy.phase() {
            // Storage keeps order, so the seal is durable before the records are.
            Phase::Open => drop(copy.seal()),
            Phase::Sealed => {}
            Phase::Ended => return,
        }
        let durable = copy.copy_in(repair.first, repair.committed, repair.records);
        self.reply_later(responder, async { durable.await.then_some(()) });
    }
}

/// Passes the others' stores on at once, and handles this node's own when its turn has come.
fn relay(copies: &Arc<Copies>, mut relayed: Relayed) {
    let mut own = None;
    for addressee in std::mem::take(&mut relayed.to) {
        if addressee.server == copies.peers.me() {
            own = Some(addressee);
        } else {
            copies.host().mark("native.store_relayed");
            relayed.to = vec![addressee];
            copies.peers.send(addressee.server, &relayed);
        }
    }
    let Some(Addressee { incarnation, after, .. }) = own else { return };
    let Relayed { sequencer, loglet, first, committed, records, header, .. } = relayed;
    let (copy, own) = (
        copies.of(loglet),
        Store { loglet, incarnation, first, committed, records, probe: None, header },
    );
    if copy.received() >= after {
        return store(copies, &copy, sequencer, own);
    }
    let (host, copies) = (copies.host(), copies.clone());
    host.mark("native.store_awaited_its_turn");
    let waiting = async move {
        let _ = copies.host().timeout(TURN_WAIT_MAX, copy.until_received(after)).await;
        store(&copies, &copy, sequencer, own);
    };
    host.spawn(waiting).detach();
}

/// Handles a store. The sequencer calls this for its own node's copy, which saves encoding it.
pub(super) fn store(copies: &Copies, copy: &SegmentCopy, sequencer: NodeId, store: Store) {
    let Store { loglet, incarnation, first, committed, records, probe, header } = store;
    let peers = copies.peers.clone();
    let ack = move |verdict| _ = peers.send(sequencer, &Ack { loglet, verdict });
    if incarnation != copies.peers.identity().incarnation {
        copies.host().mark("native.store_for_another_life");
        return ack(AppendOutcome::Closed);
    }
    if !copy.accept_header(header.as_ref()) {
        copies.host().mark("native.store_of_another_history");
        return ack(AppendOutcome::Closed);
    }
    if !records.is_empty() && copies.storage.queued_bytes() > QUEUED_BYTES_MAX {
        return copy.learn_committed(committed);
    }
    let (records, ack_later) = (Arc::unwrap_or_clone(records), ack.clone());
    match (
        copy.store(first, committed, records, move |it| ack_later(AppendOutcome::Stored(it))),
        probe,
    ) {
        (Err(Refusal::Closed), _) => ack(AppendOutcome::Closed),
        (Err(Refusal::Gap(from)), Some(pass)) => ack(AppendOutcome::Lost(from, pass)),
        (Ok(()), Some(_)) => {
            ack(copy.progress_if_open().map_or(AppendOutcome::Closed, AppendOutcome::Stored))
        }
        (Err(Refusal::Gap(_)) | Ok(()), None) => {}
    }
}
