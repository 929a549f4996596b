//! One node's handle on one native loglet.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use stratum_host::{Host, Instant, Task};
use stratum_log::{
    Awaited, Condition, Loglet, LogletConfig, LogletId, Offset, Record, Unavailable,
};
use stratum_net::Peers;
use stratum_types::NodeId;
use tokio::sync::{mpsc, watch};

use super::membership::Membership;
use super::messages::Hurry;
use super::monitor::Symptoms;
use super::read_rounds::{LastConfirmers, ReadRounds};
use super::seal::Evidence;
use super::sequencer::{Event, Inbox};
use super::server::Service;
use super::shared_reads::SharedReads;
use super::thrifty::HURRY_PERIOD;
use crate::copies::{Copies, Phase, SegmentCopy};

/// What the handle shares with its tasks. Each neighbouring file adds one part of its work.
pub(super) struct Native {
    pub copies: Arc<Copies>,
    /// On a node that is not a server it holds no records, but still knows the commit point.
    pub copy: Arc<SegmentCopy>,
    pub membership: Membership,
    pub symptoms: watch::Sender<Symptoms>,
    pub condition: watch::Sender<Condition>,
    pub last_confirmers: LastConfirmers,
    pub shared_reads: SharedReads,
    next_hurry: Mutex<Instant>,
}

struct Handle {
    native: Arc<Native>,
    read_rounds: Arc<ReadRounds>,
    servers: Vec<NodeId>,
    way_in: WayIn,
    _tasks: Vec<Task>,
}

enum WayIn {
    Sequencer(Inbox),
    /// What waits here is bounded by the appender.
    Forwarder(mpsc::UnboundedSender<Vec<Record>>),
}

pub(crate) fn open(
    service: &Service,
    id: LogletId,
    config: &LogletConfig,
) -> Result<Arc<dyn Loglet>, Unavailable> {
    let bad = || Unavailable(format!("segment {} has a bad native config", id.segment));
    let native = Arc::new(Native {
        copies: service.copies.clone(),
        copy: service.copies.of(id),
        membership: Membership::of(config).ok_or_else(bad)?,
        symptoms: watch::Sender::default(),
        condition: watch::Sender::default(),
        last_confirmers: Mutex::default(),
        shared_reads: SharedReads::default(),
        next_hurry: Mutex::default(),
    });
    let mut tasks = vec![
        native.until_ended(|native| async move { native.follow_commits().await }),
        native.until_ended(|native| async move { native.monitor().await }),
        native.until_ended(|native| async move { native.watch_for_stalls().await }),
    ];
    if native.membership.contains(native.peers().me()) {
        let probing =
            |it: Arc<Native>| async move { match it.host().probe_disk_while_idle().await {} };
        tasks.push(native.until_ended(probing));
    }
    if native.membership.sequencer == native.peers().me() {
        let (patience, blockage) = (service.settings.seal_out_after, service.blockage.clone());
        let for_two = service.settings.seal_out_two_after.min(patience);
        tasks.push(native.until_ended(|it| async move {
            futures::join!(
                it.watch_for_deaths(patience, for_two),
                it.watch_for_deafness(&blockage),
                it.watch_for_lost_packets(&blockage)
            );
        }));
    }
    let way_in =
        service.sequencer(id, &native.membership).map(WayIn::Sequencer).unwrap_or_else(|| {
            let (give, given) = mpsc::unbounded_channel();
            let blockage = service.blockage.clone();
            tasks.push(native.until_ended(|it| async move { it.forward(&blockage, given).await }));
            WayIn::Forwarder(give)
        });
    let (read_rounds, servers) = (service.read_rounds.clone(), config.servers.clone());
    Ok(Arc::new(Handle { native, read_rounds, servers, way_in, _tasks: tasks }))
}

impl Native {
    pub fn peers(&self) -> &Peers {
        &self.copies.peers
    }

    pub fn host(&self) -> &Host {
        self.copies.host()
    }

    pub fn is_down(&self, node: NodeId) -> bool {
        self.peers().health(node).is_down()
    }

    /// The servers, other than this node, that are not known to be down.
    pub fn reachable_peers(&self) -> impl Iterator<Item = NodeId> {
        self.membership.nodes().filter(|node| *node != self.peers().me() && !self.is_down(*node))
    }

    /// See [`Loglet::hurry`].
    pub fn hurry(&self) {
        let (me, sequencer) = (self.peers().me(), self.membership.sequencer);
        let (mut next, now) = (self.next_hurry.lock(), self.host().now());
        if now >= *next && me != sequencer && self.membership.contains(me) {
            *next = now + HURRY_PERIOD;
            self.peers().send(sequencer, &Hurry(self.copy.id));
        }
    }

    /// Spawns work that is needed only while the segment is live.
    fn until_ended<F>(self: &Arc<Self>, work: impl FnOnce(Arc<Self>) -> F) -> Task
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (copy, work) = (self.copy.clone(), work(self.clone()));
        self.host().spawn(async move {
            tokio::select! {
                biased;
                () = copy.until(Phase::Ended) => {}
                () = work => {}
            }
        })
    }
}

#[async_trait]
impl Loglet for Handle {
    fn append(&self, records: Vec<Record>) {
        // Either is closed only once the loglet has stopped, and then the records are to be lost.
        match &self.way_in {
            WayIn::Sequencer(inbox) => drop(inbox.events.send(Event::Append(records))),
            WayIn::Forwarder(give) => drop(give.send(records)),
        }
    }

    fn reserve_round(&self, last_append: Instant, overlaps: bool, is_patient: bool) -> Instant {
        match &self.way_in {
            WayIn::Sequencer(inbox) => {
                inbox.cadence.lock().reserve(last_append, overlaps, is_patient)
            }
            WayIn::Forwarder(_) => last_append,
        }
    }

    fn committed(&self) -> watch::Receiver<Offset> {
        self.native.copy.watch_committed()
    }

    fn hurry(&self) {
        self.native.hurry();
    }

    fn has_uncommitted(&self) -> bool {
        self.native.copy.received() > self.native.copy.committed()
    }

    async fn read(
        &self,
        range: Range<Offset>,
        bytes_max: usize,
    ) -> Result<Vec<Record>, Unavailable> {
        let Native { copies, copy, .. } = &*self.native;
        if self.native.may_share(&range) {
            return self.native.read_shared(range, bytes_max).await;
        }
        copies.read(copy.id, &self.servers, range, bytes_max).await
    }

    async fn check_tail(&self) -> Result<Offset, Unavailable> {
        self.native.hurry();
        self.read_rounds.check_tail(&self.native).await
    }

    fn trim(&self, before: Offset) {
        self.native.copy.trim(before);
    }

    async fn check_sealable(&self, without: Option<&BTreeSet<NodeId>>) -> Result<(), Unavailable> {
        self.native.check_sealable(without).await
    }

    async fn seal(&self, without: Option<&BTreeSet<NodeId>>) -> Result<Offset, Unavailable> {
        self.native.seal(Evidence::Conclusive { without }).await
    }

    async fn awaited(&self) -> Awaited {
        self.native.survey_for_seal(None).await.err().unwrap_or_default()
    }

    async fn seal_accepting_loss(
        &self,
        without: Option<&BTreeSet<NodeId>>,
    ) -> Result<Offset, Unavailable> {
        self.native.seal(Evidence::WhateverIsLeft { without }).await
    }

    fn condition(&self) -> watch::Receiver<Condition> {
        self.native.condition.subscribe()
    }
}
