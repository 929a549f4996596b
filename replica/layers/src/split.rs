//! Gives ranges of hashes to a new shard, at one entry.
//!
//! After that entry the shard refuses those ranges, and each replica forks its store into the new
//! shard's replica on the same node. So all that the layers keep, such as sessions' answers, goes
//! along without their knowing. Both halves then sweep out what is the other's, and ask the reclaim
//! service for the space.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_host::Instant;
use stratum_stack::{
    Applied, Context, DatasetId, Entry, Failure, FailureKind, Fault, Feature, Freed, Layer,
    LayerTxn, Position, Read, Roles, Rule, Slice, Status, Sweep, View,
};
use stratum_types::{LogId, Mark, SegmentId};
use tokio::sync::watch;

use crate::time::Time;

/// The last fork, and the position of the state that it copies.
const FORK: &[u8] = b"fork";
/// Followed by a child shard's ID: where its log begins, and the position of the state that it copied.
const FORKED: &[u8] = b"child";
/// How far the sweep has come, while there is one.
const SWEEP: &[u8] = b"sweep";

const NOWHERE: u64 = u64::MAX;
/// A sweep rests this many times as long as its last step took, so it gives way on a busy shard.
const SWEEP_REST: u32 = 3;
const LEADER_CHECK: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fork {
    pub child: LogId,
    /// Where the child shard's log begins. It is past every position in the state that is copied.
    pub start: Position,
    pub slices: Vec<Slice>,
    /// The segment that the child shard's log begins with, if it has a salt.
    #[serde(default)]
    pub first_segment: Option<SegmentId>,
}

impl Fork {
    pub fn new(child: LogId, start: Mark, slices: Vec<Slice>) -> Self {
        let first_segment = start.is_salted().then_some(start.segment);
        Self { child, start: start.position, slices, first_segment }
    }

    pub fn starting_mark(&self) -> Mark {
        Mark { position: self.start, segment: self.first_segment.unwrap_or_default() }
    }
}

#[derive(Serialize, Deserialize)]
pub enum Header {
    Fork(Fork),
    /// Enough of this child shard's stores are durable.
    Release(LogId),
    Sweep,
    /// A dataset is about to be made on this child shard.
    Admit(DatasetId),
    /// From format 9 on.
    Close,
}

pub struct Split {
    context: Context<Self>,
    /// The fork that this replica has reached and not yet made, with its position.
    due: watch::Sender<Option<(Fork, Position)>>,
    /// That position again, for the player to check without a lock.
    held_at: AtomicU64,
    is_sweeping: watch::Sender<bool>,
    /// The child shard that the store had not released when it was loaded.
    unreleased: watch::Sender<Option<LogId>>,
}

impl Split {
    pub fn new(context: Context<Self>) -> Self {
        let (due, is_sweeping, unreleased) = Default::default();
        Self { context, due, held_at: AtomicU64::new(NOWHERE), is_sweeping, unreleased }
    }

    /// It happens once, however often it is asked for. Every replica must have one of the child
    /// shard's beside it, and none may leave until [`release`](Self::release).
    pub async fn fork(&self, fork: Fork) -> Result<(), Failure> {
        // Just after a start it would get the log's old time, and a restore would take it for that old.
        self.context.until_ready().await;
        self.context.propose(&Header::Fork(fork)).await.map(drop)
    }

    /// For both halves, just before a fork. The sweep keeps it up, so that each half rewrites the files
    /// that they share only once, without the other's rows.
    pub fn postpone_compaction(&self) {
        self.context.store().postpone_compaction();
    }

    /// Lets the log be trimmed again, once a quorum of the child shard's stores is durable.
    pub async fn release(&self, child: LogId) -> Result<(), Failure> {
        self.context.propose(&Header::Release(child)).await.map(drop)
    }

    /// Lets a child shard have a part of a new dataset, whose ID must have been drawn after the fork.
    pub async fn admit(&self, dataset: DatasetId) -> Result<(), Failure> {
        self.context.propose(&Header::Admit(dataset)).await.map(drop)
    }

    /// Has the shard refuse every command that is proposed from now on, since it is to be dropped.
    pub async fn close(&self) -> Result<(), Failure> {
        self.context.propose(&Header::Close).await.map(drop)
    }

    /// Names the child shard whenever a store is loaded that has yet to release one. The entry that
    /// does so may have been lost with the end of the log, in a recovery or a restore.
    pub fn unreleased(&self) -> watch::Receiver<Option<LogId>> {
        self.unreleased.subscribe()
    }

    /// Waits until this replica stands at a fork. It stays there until it is told to
    /// [`go_on`](Self::go_on), after a restart too.
    pub async fn until_forking(&self) -> (Fork, Position) {
        let (mut due, mut status) = (self.due.subscribe(), self.context.status());
        loop {
            let _ = due.wait_for(Option::is_some).await;
            let Some((fork, position)) = due.borrow().clone() else { continue };
            let is_there = |now: &Status| now.view().is_ok_and(|it| it.position() == position);
            tokio::select! {
                biased;
                _ = due.changed() => {}
                _ = status.wait_for(is_there) => return (fork, position),
            }
        }
    }

    /// The child shard of the fork that this replica has reached and not yet made.
    pub fn child_due(&self) -> Option<LogId> {
        self.due.borrow().as_ref().map(|(fork, _)| fork.child)
    }

    /// Where the log of `child` begins, and its parent's position just after the fork. Both halves know
    /// that of a fork which was committed before this call, unless it was before format 8.
    pub async fn find_fork(&self, child: LogId) -> Result<Option<(Mark, Position)>, Failure> {
        let view = self.context.barrier().await?;
        let finding = move || {
            let last =
                view.get_value::<(Fork, Position)>(FORK)?.filter(|(fork, _)| fork.child == child);
            let found = view.get_value(&forked_key(child))?;
            match found.or(last.map(|(fork, after)| (fork.starting_mark(), after))) {
                None if view.ownership().has_child(child) => Err(FailureKind::Unavailable
                    .because(format!("it is not known where {child} forked"))),
                found => Ok(found),
            }
        };
        self.context.host().unblock(finding).await
    }

    pub fn go_on(&self, from: Position) {
        let _ = self.held_at.compare_exchange(from.0, NOWHERE, SeqCst, SeqCst);
        self.due.send_if_modified(|due| due.take_if(|(_, position)| *position == from).is_some());
        self.context.nudge();
    }

    /// Whether the store still has keys of the other half.
    pub fn is_sweeping(&self) -> bool {
        *self.is_sweeping.borrow()
    }

    fn stop_at(&self, due: Option<(Fork, Position)>) {
        self.held_at.store(due.as_ref().map_or(NOWHERE, |(_, position)| position.0), SeqCst);
        self.due.send_replace(due);
    }

    /// For a store that skips lost entries. The splits among them must stand, so `given` has what each
    /// child shard took, oldest first. The store never answers for those rows again, and sweeps them out.
    pub fn after_loss(txn: &mut LayerTxn, given: Vec<(LogId, Vec<Slice>)>) {
        for (child, slices) in given {
            let mut ownership = txn.ownership().clone();
            if !ownership.has_child(child) {
                ownership.cede(&slices, child);
                txn.set_ownership(ownership);
                txn.put_value(SWEEP, &Sweep::default());
            }
        }
    }

    /// For the copy that stands in for a descendant whose stores are lost. The store that is copied is
    /// left as it is.
    pub fn before_replacing(
        txn: &mut LayerTxn,
        child: LogId,
        slices: Vec<Slice>,
    ) -> Result<(), Fault> {
        let fork = Fork { child, start: txn.position() + 1, slices, first_segment: None };
        // A store that stands at a fork has ceded those rows, and has swept none of them yet.
        if let Some((_, after)) = txn.get_value::<(Fork, Position)>(FORK)?
            && after == txn.position()
        {
            txn.put_value(FORK, &(fork, after));
            return Ok(());
        }
        Self::record_fork(txn, &fork, txn.position()).map_err(|why| Fault::Fatal(why.message))
    }

    fn apply_fork(&self, txn: &mut LayerTxn, fork: Fork) -> Result<(), Failure> {
        let after = txn.position() + 1;
        if txn.ownership().has_child(fork.child) {
            return Ok(());
        }
        Self::record_fork(txn, &fork, after)?;
        if txn.has(Feature::RestorePoints) {
            txn.put_value(&forked_key(fork.child), &(fork.starting_mark(), after));
        }
        txn.end_batch();
        self.is_sweeping.send_replace(true);
        self.stop_at(Some((fork, after)));
        Ok(())
    }

    /// The child shard is to copy the state at `after`.
    fn record_fork(txn: &mut LayerTxn, fork: &Fork, after: Position) -> Result<(), Failure> {
        let mut ownership = txn.ownership().clone();
        let are_own = fork.slices.iter().all(|&slice| ownership.can_cede(slice));
        if after >= fork.start || !are_own {
            return Err(FailureKind::Invalid.because("the split does not fit the shard's state"));
        }
        ownership.cede(&fork.slices, fork.child);
        ownership.has_dependant = true;
        txn.set_ownership(ownership);
        txn.put_value(FORK, &(fork, after));
        txn.put_value(SWEEP, &Sweep::default());
        Ok(())
    }

    fn apply_release(txn: &mut LayerTxn, child: LogId) -> Result<(), Fault> {
        if txn.get_value::<(Fork, Position)>(FORK)?.is_some_and(|(fork, _)| fork.child == child) {
            let mut ownership = txn.ownership().clone();
            ownership.has_dependant = false;
            txn.set_ownership(ownership);
            txn.delete(FORK);
        }
        Ok(())
    }

    fn apply_sweep(&self, txn: &mut LayerTxn, entry: &Entry) -> Result<(), Fault> {
        let Some(from) = txn.get_value(SWEEP)? else { return Ok(()) };
        // The entry is small and its work is not, so many in one apply batch would hold up the
        // shard.
        txn.end_batch();
        match entry.sweep(txn, from)? {
            Some(next) => txn.put_value(SWEEP, &next),
            None => {
                txn.delete(SWEEP);
                txn.ask(Freed(self.context.store().size() / 2));
                self.is_sweeping.send_replace(false);
                self.context.host().mark("split.swept");
            }
        }
        Ok(())
    }

    async fn keep_sweeping(self: Arc<Self>) {
        let (host, mut is_sweeping) = (self.context.host(), self.is_sweeping.subscribe());
        while is_sweeping.wait_for(|&is_sweeping| is_sweeping).await.is_ok() {
            let leads = self.context.log().members().leader == self.context.me();
            let began = host.now();
            self.postpone_compaction();
            let has_swept = leads && self.context.propose(&Header::Sweep).await.is_ok();
            let rest = (SWEEP_REST * (host.now() - began)).min(LEADER_CHECK);
            host.sleep(if has_swept { rest } else { LEADER_CHECK }).await;
        }
    }
}

fn forked_key(child: LogId) -> Vec<u8> {
    [FORKED, &child.0.to_be_bytes()].concat()
}

impl Layer for Split {
    const NAME: &'static str = "split";
    const RULES: &'static [Rule] = &[
        Rule::Needs(
            Freed::SERVICE,
            "each half of a split asks it for the space of the other half's rows",
        ),
        Time::STAMPS_ITS_ENTRIES,
    ];
    type Header = Header;

    fn apply(&self, txn: &mut LayerTxn, header: Header, rest: Entry) -> Applied {
        match header {
            Header::Fork(fork) => {
                return Ok(self.apply_fork(txn, fork).map(|()| Default::default()));
            }
            Header::Release(child) => Self::apply_release(txn, child)?,
            Header::Sweep => self.apply_sweep(txn, &rest)?,
            Header::Admit(dataset) => txn.admit(dataset),
            Header::Close => txn.set_closed(true),
        }
        rest.apply(txn)
    }

    fn load(&self, view: &View) -> Result<(), Fault> {
        let last = view.get_value::<(Fork, Position)>(FORK)?;
        self.unreleased.send_replace(last.as_ref().map(|(fork, _)| fork.child));
        self.stop_at(last.filter(|(_, position)| *position == view.position()));
        self.is_sweeping.send_replace(view.get(SWEEP)?.is_some());
        Ok(())
    }

    fn roles(roles: &mut Roles<Self>) {
        roles.on_fork(Self::on_fork).holds_apply(Self::hold).runs(Self::keep_sweeping);
    }
}

/// Its roles.
impl Split {
    fn on_fork(&self, txn: &mut LayerTxn) -> Result<(), Fault> {
        let lost = || Fault::Damaged("the store has lost a split".into());
        let (fork, _): (Fork, Position) = txn.get_value(FORK)?.ok_or_else(lost)?;
        txn.delete(FORK);
        txn.set_ownership(txn.ownership().for_child(fork.slices));
        Ok(())
    }

    fn hold(&self, position: Position) -> Option<Instant> {
        (position.0 == self.held_at.load(SeqCst)).then(|| self.context.host().now() + LEADER_CHECK)
    }
}
