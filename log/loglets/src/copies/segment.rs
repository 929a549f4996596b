//! One node's copy of one loglet, and the rules for adding to it.
//!
//! **A copy holds every record from the commit point that it knows up to its tail.** It may have
//! holes, but only among committed records, which others hold. So "my tail is `t`" means that each
//! record below `t` is either committed or here, and that is all that a sequencer, a barrier or a
//! seal needs to know.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_log::{Chain, LogletId, Offset, Record, Salt, Segment};
use tokio::sync::{Notify, oneshot, watch};

use super::backfill::Keeper;
use super::headers;
use crate::storage::{Storage, Urgency, Write};

pub(crate) struct SegmentCopy {
    pub id: LogletId,
    storage: Storage,
    keeper: Arc<Keeper>,
    /// From the chain, or from a message that came before the chain did.
    header: OnceLock<Arc<Segment>>,
    /// Whether the header is on the disk, or is queued ahead of any further record.
    is_header_saved: AtomicBool,
    /// The tail, counting records that are not yet durable. It is never below `committed`, and
    /// falls only with a new incarnation. Every change to the copy is made under this lock, so that
    /// storage gets the writes in the order in which they were judged.
    received: Mutex<Offset>,
    committed: watch::Sender<Offset>,
    phase: watch::Sender<Phase>,
    /// Whether all the stores that it took before its seal are durable. Storage cannot say: it also
    /// calls a segment sealed once a later one is.
    has_drained: AtomicBool,
    grew: Notify,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Phase {
    Open,
    /// From the moment a seal is received, though it may not be durable yet.
    Sealed,
    /// The chain has recorded its end, or the log is quarantined.
    Ended,
}

/// Where a copy stands.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// Each record below this is either committed or durable here.
    pub tail: Offset,
    pub committed: Offset,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    /// It is sealed, or its disk has failed: it will never take these records.
    Closed,
    /// The records from this offset on must come first.
    Gap(Offset),
}

impl SegmentCopy {
    pub(super) fn load(id: LogletId, storage: Storage, keeper: Arc<Keeper>) -> Self {
        let durable = storage.summary(id);
        // Only what is committed is trimmed, and only an ended segment is trimmed whole.
        let (committed, phase) = match durable.trimmed {
            Offset::MAX => (durable.committed, Phase::Sealed),
            trimmed if durable.sealed => (durable.committed.max(trimmed), Phase::Sealed),
            trimmed => (durable.committed.max(trimmed), Phase::Open),
        };
        Self {
            received: Mutex::new(durable.tail.max(committed)),
            committed: watch::Sender::new(committed),
            phase: watch::Sender::new(phase),
            has_drained: AtomicBool::new(phase == Phase::Sealed),
            grew: Notify::new(),
            header: OnceLock::new(),
            is_header_saved: AtomicBool::new(false),
            id,
            storage,
            keeper,
        }
    }

    /// The header to send with records. A node that shares an unsalted segment may run a build that
    /// cannot read one.
    pub fn header_to_send(&self) -> Option<Arc<Segment>> {
        self.header.get().filter(|header| header.salt != Salt::NONE).cloned()
    }

    /// Takes the header that came with some records. Returns false if this copy is of another
    /// history's segment with the same number, in which case the records must be refused.
    #[must_use]
    pub fn accept_header(&self, header: Option<&Arc<Segment>>) -> bool {
        header.is_none_or(|header| {
            self.storage.fingerprint(self.id).is_none_or(|held| held == header.fingerprint())
                && self.header.get_or_init(|| header.clone()).salt == header.salt
        })
    }

    pub fn committed(&self) -> Offset {
        *self.committed.borrow()
    }

    pub fn watch_committed(&self) -> watch::Receiver<Offset> {
        self.committed.subscribe()
    }

    pub fn phase(&self) -> Phase {
        *self.phase.borrow()
    }

    pub async fn until(&self, phase: Phase) {
        let _ = self.phase.subscribe().wait_for(|now| *now >= phase).await;
    }

    /// Waits until it holds a record that it does not know to be committed.
    pub async fn until_uncommitted(&self) {
        loop {
            let grew = self.grew.notified();
            if self.received() > self.committed() {
                return;
            }
            grew.await;
        }
    }

    pub fn received(&self) -> Offset {
        *self.received.lock()
    }

    /// Waits until it has, or has passed over, all the records below `tail`.
    pub async fn until_received(&self, tail: Offset) {
        loop {
            let grew = self.grew.notified();
            if self.received() >= tail {
                return;
            }
            grew.await;
        }
    }

    /// Nothing once it is sealed: repairs raise the tail then, and must not count toward a commit.
    pub fn progress_if_open(&self) -> Option<Progress> {
        let _unchanging = self.received.lock();
        (self.phase() == Phase::Open).then(|| self.progress())
    }

    /// Takes a sequencer's records, and its word on what is committed. With no records, this only
    /// checks that nothing before `first` is missing.
    pub fn store(
        &self,
        first: Offset,
        committed: Offset,
        records: Vec<Record>,
        on_durable: impl FnOnce(Progress) + Send + 'static,
    ) -> Result<(), Refusal> {
        let mut received = self.received.lock();
        let is_committed = first + records.len() as u64 <= committed;
        let urgency = if is_committed { Urgency::Unawaited } else { Urgency::Awaited };
        let stored = match self.phase() {
            Phase::Open => {
                self.write(&mut received, first, committed, records, urgency, on_durable)
            }
            Phase::Sealed | Phase::Ended => Err(Refusal::Closed),
        };
        self.raise_committed(&mut received, committed);
        stored
    }

    /// Adds records at the tail, for a loglet that has no other copy.
    pub fn append(&self, records: Vec<Record>, on_durable: impl FnOnce(Progress) + Send + 'static) {
        let mut received = self.received.lock();
        if self.phase() == Phase::Open {
            let first = *received;
            let _ = self.write(
                &mut received,
                first,
                Offset::ZERO,
                records,
                Urgency::Awaited,
                on_durable,
            );
        }
    }

    /// Takes records from another copy, seal or no seal. Resolves to whether they became durable.
    pub fn copy_in(
        &self,
        first: Offset,
        committed: Offset,
        records: Vec<Record>,
    ) -> impl Future<Output = bool> + Send + use<> {
        let (tell, durable) = oneshot::channel();
        let mut received = self.received.lock();
        let _ = self.write(&mut received, first, committed, records, Urgency::Awaited, |it| {
            _ = tell.send(it)
        });
        self.raise_committed(&mut received, committed);
        async { durable.await.is_ok() }
    }

    /// Refuses all stores from now on. Resolves once that is durable, and so is every store that
    /// came before it, or to nothing if the disk has failed.
    pub fn seal(self: &Arc<Self>) -> impl Future<Output = Option<Progress>> + Send + use<> {
        let (tell, durable) = oneshot::channel();
        let _unchanging = self.received.lock();
        self.enter(Phase::Sealed);
        // If a repeat took another sync, a disk that is slower than its caller's limit would never answer.
        if self.has_drained.load(SeqCst) && self.storage.summary(self.id).sealed {
            _ = tell.send(!self.storage.has_failed());
        } else {
            let copy = Arc::downgrade(self);
            self.storage.write(Write::Seal { loglet: self.id }, move |it| {
                copy.upgrade().inspect(|copy| _ = copy.has_drained.fetch_or(it.is_ok(), SeqCst));
                _ = tell.send(it.is_ok());
            });
        }
        let copy = self.clone();
        async move { (durable.await == Ok(true)).then(|| copy.progress()) }
    }

    /// For this node's own sequencer, which may announce a commit point only if this agrees. So
    /// the one that this copy knows when it is sealed is the last there will ever be.
    pub fn commit_if_open(&self, committed: Offset) -> bool {
        let mut received = self.received.lock();
        let open = self.phase() == Phase::Open;
        if open {
            self.raise_committed(&mut received, committed);
        }
        open
    }

    pub fn learn_committed(&self, committed: Offset) {
        self.raise_committed(&mut self.received.lock(), committed);
    }

    /// It never raises the tail, which would hide from a seal that the disks went back.
    pub fn trim(&self, before: Offset) {
        let mut received = self.received.lock();
        let before = before.min(*received);
        self.raise_committed(&mut received, before);
        let durable = self.storage.summary(self.id);
        if durable.trimmed < before.min(durable.tail) {
            self.keeper.trims.request(&self.storage, self.id, before);
        }
    }

    /// Goes back to what storage has recovered, since the records that it refused are gone.
    pub(super) fn forget_unsaved(&self) {
        let mut received = self.received.lock();
        *received = self.progress().tail;
        self.is_header_saved.store(false, SeqCst);
    }

    /// Learns from `chain` the segment's header, whether it has ended, and where.
    pub(super) fn follow(&self, chain: &Chain) {
        if let Some(segment) = chain.segment(self.id.segment) {
            self.header.get_or_init(|| Arc::new(segment.clone()));
        }
        if self.id.segment >= chain.live().number {
            return;
        }
        let mut received = self.received.lock();
        self.enter(Phase::Ended);
        if let Some(segment) = chain.segment(self.id.segment) {
            self.raise_committed(&mut received, chain.kept(segment).end);
        }
    }

    /// Takes no more records, from a sequencer or a repair.
    pub(super) fn close(&self) {
        let _unchanging = self.received.lock();
        self.enter(Phase::Ended);
    }

    fn progress(&self) -> Progress {
        let committed = self.committed();
        Progress { tail: self.storage.summary(self.id).tail.max(committed), committed }
    }

    fn write(
        &self,
        received: &mut Offset,
        first: Offset,
        committed: Offset,
        records: Vec<Record>,
        urgency: Urgency,
        on_durable: impl FnOnce(Progress) + Send + 'static,
    ) -> Result<(), Refusal> {
        let committed = committed.max(self.committed());
        if self.storage.has_failed() {
            return Err(Refusal::Closed);
        } else if first > committed.max(*received) {
            return Err(Refusal::Gap(committed.max(*received)));
        } else if records.is_empty() {
            return Ok(());
        } else if first > *received {
            self.keeper.note_hole();
        }
        if let Some(header) = self.header.get()
            && !self.is_header_saved.swap(true, SeqCst)
        {
            headers::save(&self.storage, self.id.log, header);
        }
        // What is reported is this write's own end, and not the tail when it is durable: by then
        // a seal may have come, and a repair after it.
        let tail = first + records.len() as u64;
        *received = tail.max(*received);
        self.storage.write_with(
            Write::Records { loglet: self.id, first, committed, records },
            urgency,
            move |it| {
                if it.is_ok() {
                    on_durable(Progress { tail, committed });
                }
            },
        );
        self.grew.notify_waiters();
        Ok(())
    }

    fn raise_committed(&self, received: &mut Offset, committed: Offset) {
        if committed > self.committed() {
            self.committed.send_replace(committed);
        }
        if committed > *received {
            *received = committed;
            self.grew.notify_waiters();
            self.keeper.note_hole();
        }
    }

    fn enter(&self, phase: Phase) {
        self.phase.send_if_modified(|now| std::mem::replace(now, phase.max(*now)) < phase);
    }
}

#[cfg(test)]
mod tests;
