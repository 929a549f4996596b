//! What a layer may do outside `apply`, and what a service may do.

use std::marker::PhantomData;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use stratum_host::{Host, Instant};
use stratum_net::Peers;
use stratum_store::{Incoming, Store};
use stratum_types::{LogId, NodeId, Position};
use tokio::sync::watch;

use crate::replica::{Event, READY_CHECK, Shared};
use crate::{
    Addressed, DiskQuota, Entries, Failure, Fault, Format, JobRows, Layer, Log, Outcome, Passage,
    Proposal, Service, Status, Tag, TimeNeed, Trimmed, View, skip,
};

/// Given to a layer or a service when it is made.
pub struct Context<T> {
    shared: Arc<Shared>,
    tag: Tag,
    owner: PhantomData<fn(T)>,
}

impl<T> Clone for Context<T> {
    fn clone(&self) -> Self {
        Self { shared: self.shared.clone(), tag: self.tag, owner: PhantomData }
    }
}

/// For layers and services. A service has no keys, so its views serve only for their position and
/// for [`View::everything`].
impl<T> Context<T> {
    pub(crate) fn new(shared: Arc<Shared>, name: &str) -> Self {
        Self { shared, tag: Tag::of(name), owner: PhantomData }
    }

    /// The layer's keyspace as this replica has applied it, which may be old.
    pub fn view(&self) -> Result<View, Failure> {
        Ok(self.shared.view()?.of(self.tag))
    }

    /// The layer's keyspace with everything that was committed before this call.
    pub async fn barrier(&self) -> Result<View, Failure> {
        Ok(self.shared.barrier().await?.of(self.tag))
    }

    /// An entry that is proposed after this call is applied in this format, or a later one.
    pub fn format(&self) -> Format {
        self.shared.format()
    }

    /// Changes with every apply batch that is played, and when the replica stops or resumes.
    pub fn status(&self) -> watch::Receiver<Status> {
        self.shared.status.subscribe()
    }

    /// When this replica last tried its store again after [damage](Fault::Damaged), if it ever has.
    pub fn store_retried(&self) -> Option<Instant> {
        *self.shared.store_retried.lock()
    }

    /// Whether that damage may have left wrong rows, and the layers have yet to
    /// [examine](crate::Roles::examines) the store. Until then it plays, and nobody gets a view.
    pub fn is_unaudited(&self) -> bool {
        self.shared.is_unaudited()
    }

    /// Whether this replica has [stepped down](crate::Replica::set_stepped_down).
    pub fn is_stepped_down(&self) -> bool {
        self.shared.status.borrow().is_stepped_down()
    }

    /// Makes the player ask again whether to [hold](crate::Roles::holds_apply) apply back.
    pub fn nudge(&self) {
        self.shared.nudged.notify_one();
    }

    /// Stops this replica.
    pub fn report(&self, fault: Fault) {
        self.shared.report(fault);
    }

    /// How many reads and commands this replica has served since it started.
    pub fn calls_served(&self) -> u64 {
        self.shared.counts.reads.load(Relaxed) + self.shared.counts.writes.load(Relaxed)
    }

    /// How much of the log this replica has played since it started.
    pub fn bytes_played(&self) -> u64 {
        self.shared.counts.bytes_played.load(Relaxed)
    }

    pub fn host(&self) -> &Host {
        self.shared.peers.host()
    }

    /// Reaches this shard's layers on other nodes.
    pub fn peers(&self) -> &Peers {
        &self.shared.peers
    }

    pub fn me(&self) -> NodeId {
        self.shared.peers.me()
    }

    pub fn shard(&self) -> LogId {
        self.shared.shard
    }

    /// The host's metrics, labelled with this shard.
    pub fn metrics(&self) -> &stratum_host::Metrics {
        &self.shared.metrics
    }

    pub fn log(&self) -> &dyn Log {
        &*self.shared.log
    }

    pub fn quota(&self) -> &DiskQuota {
        &self.shared.quota
    }

    /// For flushes and checkpoints. Only the player writes.
    pub fn store(&self) -> Arc<dyn Store> {
        self.shared.store.clone()
    }

    /// Whether any layer that is on has a part in [`examine`](Self::examine).
    pub fn has_examiner(&self) -> bool {
        let levels = self.shared.levels.get().and_then(Weak::upgrade);
        levels.is_some_and(|it| it.switched_on(&it.hooks.examine).next().is_some())
    }
}

impl<L: Layer> Context<L> {
    /// Sends an entry of the layer's own, now, through the layers below it and ahead of waiting
    /// commands. The outcome comes once this replica has played it.
    pub fn propose(&self, header: &L::Header) -> impl Future<Output = Outcome> + Send + use<L> {
        self.shared.inbox.push_urgent(Proposal::of(self.tag, header))
    }

    /// Waits, as commands do, for the layers that [delay the start](crate::Roles::delays_start) or
    /// [read the time](crate::Roles::reads_time).
    pub async fn until_ready(&self) {
        let levels = || self.shared.levels.get().and_then(Weak::upgrade);
        while let Some(levels) = levels()
            && (levels.check_ready().is_err()
                || levels.read_time(TimeNeed::default()).await.is_err())
        {
            self.host().sleep(READY_CHECK).await;
        }
    }

    /// Waits until this replica has applied, or given up on, all that it was sending to the log.
    pub async fn until_sent_are_answered(&self) {
        self.shared.inbox.until_sent_are_answered().await;
    }

    /// What an entry from the [log](Self::log) has for this layer. No layer below it may rewrite entries.
    pub fn header_in(&self, entry: &[u8]) -> Passage<L::Header> {
        let levels = self.shared.levels.get().and_then(Weak::upgrade);
        levels.and_then(|levels| Passage::of(entry, self.tag, &levels)).unwrap_or(Passage::Bare)
    }

    /// The first rows from one key and until another that the job with this `step` wants. *Slow.*
    pub fn find_job_rows(
        &self,
        view: View,
        step: &Addressed,
        range: (&[u8], &[u8]),
    ) -> Result<JobRows, Fault> {
        let levels = self.shared.levels.get().and_then(Weak::upgrade);
        levels
            .ok_or_else(|| Fault::Fatal("it is not running".into()))?
            .find_job_rows(view, step, range)
    }

    /// Like [`view`](Self::view), if `vouches` says so while that view is still the latest.
    pub fn view_if(&self, vouches: impl FnOnce() -> bool) -> Option<View> {
        Some(self.shared.view_if(vouches)?.of(self.tag))
    }
}

impl<S: Service> Context<S> {
    /// Sends an entry that does nothing, ahead of waiting commands, so that every replica moves on to a
    /// new view. The outcome comes once this replica has played it.
    pub fn propose_nothing(&self) -> impl Future<Output = Outcome> + Send + use<S> {
        self.shared.inbox.push_urgent(Proposal::joining(std::iter::empty()))
    }

    /// Has every layer that is on [examine](crate::Roles::examines) this replica's state. While the
    /// store is unsalted, those that are off do too, since nothing else tells one of a lost history.
    pub async fn examine(&self) -> Result<(), String> {
        let levels = self.shared.levels.get().and_then(Weak::upgrade).ok_or("it is not running")?;
        let is_unsalted = self.view().is_ok_and(|view| !view.mark().is_salted());
        for (level, examine) in &levels.hooks.examine {
            if is_unsalted || levels[*level].is_on() {
                examine().await?;
            }
        }
        Ok(())
    }

    /// Has every layer that is on [examine](crate::Roles::examines_writes) this replica's writes.
    pub async fn examine_writes(&self) -> Result<(), String> {
        let levels = self.shared.levels.get().and_then(Weak::upgrade).ok_or("it is not running")?;
        for examine in levels.switched_on(&levels.hooks.examine_writes) {
            examine().await?;
        }
        Ok(())
    }

    /// Waits until this replica shows all that its store has now, which may be an apply batch more.
    pub async fn until_store_is_shown(&self) -> Result<(), String> {
        let store = self.store();
        let stored = self.host().unblock(move || View::at_cursor(store.snapshot())).await;
        let position = stored.map_err(|fault| fault.to_string())?.position();
        self.shared.catch_up_to(position).await.map(drop).map_err(|why| why.message)
    }

    /// Replaces the state of a replica that [needs a snapshot](crate::Condition::NeedsSnapshot), which
    /// then plays on.
    pub async fn install(&self, checkpoint: Box<dyn Incoming>) -> Result<(), Fault> {
        let shared = self.shared.clone();
        let installing =
            move || checkpoint.install().map(|()| shared.tell(Event::Unaudited(false)));
        self.shared.rescue(installing).await
    }

    /// Has a replica that plays go on from what `checkpoint` has absorbed, if that is further on.
    pub async fn skip_ahead(&self, checkpoint: Box<dyn Incoming>) -> Result<(), Fault> {
        self.shared.offer_shortcut(checkpoint).await
    }

    /// See [`Replica::lag`](crate::Replica::lag).
    pub fn lag(&self) -> Duration {
        self.shared.lag.lock().at(self.host().now())
    }

    /// Says that no other replica has a store to give. One that [needs a
    /// snapshot](crate::Condition::NeedsSnapshot) since it met [damage](Fault::Damaged) tries its own again.
    pub fn note_no_donor(&self) {
        self.shared.no_donor.notify_waiters();
    }

    /// Says whether the snapshot that this replica needs is too large for its disk.
    pub fn set_lacks_room(&self, lacks_room: bool) {
        self.shared.tell(Event::LacksRoom(lacks_room));
    }

    /// Empties the store of a replica that [needs a snapshot](crate::Condition::NeedsSnapshot), to make
    /// room for another.
    pub async fn discard_store(&self) -> Result<(), Fault> {
        self.shared.discard_store().await
    }

    /// Asks that the log be kept from `position` on, for as long as the result is.
    pub fn pin(&self, position: Position) -> TrimPin {
        self.shared.pins.lock().push(position);
        TrimPin { shared: self.shared.clone(), position }
    }

    /// The earliest position that a service on this replica has pinned.
    pub fn pinned(&self) -> Option<Position> {
        self.shared.pins.lock().iter().min().copied()
    }

    /// For the replica whose work moves the pins of all: when that should next be done. Once that has
    /// passed, those pins give way before the disks fill.
    pub fn set_pins_due(&self, due: Option<Instant>) {
        *self.shared.pins_due.lock() = due;
    }

    pub fn pins_due(&self) -> Option<Instant> {
        *self.shared.pins_due.lock()
    }

    /// Like [`Log::read`], but only entries that this replica has applied, each in the form in
    /// which it did. An entry that no replica has applied may yet be [skipped](crate::Skip).
    pub async fn read_applied(&self, from: Position, bytes_max: usize) -> Result<Entries, Trimmed> {
        loop {
            let mut status = self.status();
            let is_past = |now: &Status| now.view().is_ok_and(|view| view.position() > from);
            let view = status.wait_for(is_past).await.ok().and_then(|it| it.view().ok().cloned());
            let view = view.expect("it was just seen playing");
            let until = view.position();
            let skips = self.host().unblock(move || skip::stored(&view)).await;
            let Ok(skips) = skips.map_err(|fault| self.report(fault)) else { continue };
            let read = self.shared.log.read_marked(from, bytes_max).await?;
            let applied = (from.0..until.0).zip(read.payloads);
            let payloads = applied.map(|(at, entry)| skip::fold(&skips, Position(at), entry));
            return Ok(Entries { payloads: payloads.collect(), ..read });
        }
    }
}

pub struct TrimPin {
    shared: Arc<Shared>,
    position: Position,
}

impl TrimPin {
    pub fn position(&self) -> Position {
        self.position
    }
}

impl Drop for TrimPin {
    fn drop(&mut self) {
        let mut pins = self.shared.pins.lock();
        if let Some(index) = pins.iter().position(|&pin| pin == self.position) {
            pins.swap_remove(index);
        }
    }
}
