//! The local loglet: one node and one disk, with no network on the way to a commit.
//!
//! A record is committed when it is durable, so the loglet carries on after a restart. It does not
//! survive its disk. After a start that cannot prove the disk whole, it goes on in a new segment, so
//! that no segment ever has two entries at one position.
//!
//! Other nodes can read it, which is how a log grows from local to native.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use stratum_host::Task;
use stratum_log::{Change, Condition, Loglet, LogletConfig, LogletId, Offset, Record, Unavailable};
use stratum_net::Peers;
use stratum_types::wire::Appended;
use stratum_types::{BootId, DiskId, Incarnation, NodeId, wire};
use tokio::sync::watch;

use crate::copies::{Copies, Phase, SegmentCopy};

pub const KIND: &str = "local";
/// How long whoever sealed it is given to finish the job.
const SEAL_GRACE: Duration = Duration::from_millis(200);

/// The first loglet of a log on `node`. It holds nothing: `node` replaces it with one that names
/// its disk.
pub fn founding(node: NodeId) -> LogletConfig {
    config(node, None, None)
}

/// The disk and the boot on which the segment opened. Formats before the third record no boot.
type Details = (Option<DiskId>, Appended<Option<BootId>>);

fn config(node: NodeId, disk: Option<DiskId>, boot: Option<BootId>) -> LogletConfig {
    let details = wire::encode::<Details>(&(disk, Appended(boot)));
    LogletConfig { kind: KIND.into(), servers: vec![node], sequencer: Some(node), details }
}

pub(crate) fn plan(peers: &Peers, change: &Change) -> Result<LogletConfig, Unavailable> {
    let me = peers.me();
    let mut named = change.servers.iter().flatten().chain(&change.sequencer);
    if named.any(|node| *node != me) {
        return Err(Unavailable(format!("{me} can open a local loglet only on itself")));
    }
    let Incarnation { disk, boot } = peers.identity().incarnation;
    Ok(config(me, Some(disk), Some(boot)))
}

pub(crate) fn open(
    copies: &Arc<Copies>,
    id: LogletId,
    config: &LogletConfig,
) -> Result<Arc<dyn Loglet>, Unavailable> {
    let details = wire::decode::<Details>(&config.details);
    let (Some(owner), Ok((disk, Appended(boot)))) = (config.sequencer, details) else {
        return Err(Unavailable(format!("segment {} has a bad local config", id.segment)));
    };
    let now = copies.storage.incarnation();
    let is_proven = boot.is_some_and(|boot| boot.lineage() == now.boot.lineage());
    let access = match disk {
        _ if owner != copies.peers.me() => Access::Barred(format!("only {owner} serves this log")),
        None => Access::Founding,
        Some(disk) if disk == now.disk && is_proven => Access::Own,
        // Whoever puts the only disk back to an older copy has no other to wait for.
        Some(disk) if disk.origin() == now.disk.origin() => Access::Unproven,
        Some(_) => Access::without_disk(owner),
    };
    let copy = copies.of(id);
    let condition = watch::Sender::new(access.condition());
    let watcher = matches!(access, Access::Own | Access::Unproven).then(|| {
        copy.learn_committed(copies.storage.summary(id).tail);
        copies.host().spawn(watch_over(copies.clone(), copy.clone(), condition.clone()))
    });
    Ok(Arc::new(Local {
        copies: copies.clone(),
        copy,
        owner,
        access,
        condition,
        _watcher: watcher,
    }))
}

struct Local {
    copies: Arc<Copies>,
    copy: Arc<SegmentCopy>,
    owner: NodeId,
    access: Access,
    condition: watch::Sender<Condition>,
    _watcher: Option<Task>,
}

enum Access {
    Own,
    /// The disk may have gone back, so the segment can only be read and sealed.
    Unproven,
    Founding,
    /// It can only be read from here, for this reason.
    Barred(String),
}

impl Access {
    fn without_disk(owner: NodeId) -> Self {
        Self::Barred(format!("{owner} no longer has the one disk that held this log"))
    }

    fn condition(&self) -> Condition {
        match self {
            Self::Own => Condition::Sound,
            Self::Unproven => {
                Condition::Halted { why: "its only server restarted".into(), turn: Duration::ZERO }
            }
            Self::Founding => {
                Condition::Halted { why: "the log is new".into(), turn: Duration::ZERO }
            }
            Self::Barred(why) => Condition::OutOfReach(Unavailable(why.clone())),
        }
    }
}

async fn watch_over(copies: Arc<Copies>, copy: Arc<SegmentCopy>, tell: watch::Sender<Condition>) {
    let (storage, disk) = (&copies.storage, copies.storage.disk_id());
    while storage.disk_id().origin() == disk.origin() {
        let sealing = async {
            copy.until(Phase::Sealed).await;
            let why = "a seal is unfinished".into();
            tell.send_replace(Condition::Halted { why, turn: SEAL_GRACE });
            std::future::pending().await
        };
        let failure = tokio::select! {
            biased;
            failure = storage.until_failed() => failure,
            never = sealing => never,
        };
        let why = Unavailable(format!("the log's only disk has failed: {failure}"));
        tell.send_replace(Condition::OutOfReach(why));
        // Records were lost, so no later one may follow them into this segment.
        drop(copy.seal());
        storage.until_working().await;
    }
    tell.send_replace(Access::without_disk(copies.peers.me()).condition());
}

impl Local {
    async fn seal_copy(&self) -> Result<Offset, Unavailable> {
        let sealed = self.copy.seal().await;
        sealed.map(|it| it.tail).ok_or(Unavailable("the log's only disk has failed".into()))
    }
}

#[async_trait]
impl Loglet for Local {
    fn append(&self, records: Vec<Record>) {
        if let Access::Own = self.access {
            // Storage keeps the callback, and the copy keeps storage.
            let copy = Arc::downgrade(&self.copy);
            self.copy.append(records, move |durable| {
                copy.upgrade().inspect(|copy| copy.learn_committed(durable.tail));
            });
        }
    }

    fn committed(&self) -> watch::Receiver<Offset> {
        self.copy.watch_committed()
    }

    async fn read(
        &self,
        range: Range<Offset>,
        bytes_max: usize,
    ) -> Result<Vec<Record>, Unavailable> {
        self.copies.read(self.copy.id, &[self.owner], range, bytes_max).await
    }

    async fn check_tail(&self) -> Result<Offset, Unavailable> {
        let open = matches!(self.access, Access::Own) && self.copy.phase() == Phase::Open;
        open.then(|| self.copy.committed()).ok_or(Unavailable("the segment is not open".into()))
    }

    fn trim(&self, before: Offset) {
        self.copy.trim(before);
    }

    async fn check_sealable(&self, _: Option<&BTreeSet<NodeId>>) -> Result<(), Unavailable> {
        match &*self.condition.borrow() {
            Condition::OutOfReach(why) => Err(why.clone()),
            _ => Ok(()),
        }
    }

    async fn seal(&self, _: Option<&BTreeSet<NodeId>>) -> Result<Offset, Unavailable> {
        self.check_sealable(None).await?;
        self.seal_copy().await
    }

    /// Whatever disk the owner has now stands in for the one that held the log.
    async fn seal_accepting_loss(
        &self,
        _: Option<&BTreeSet<NodeId>>,
    ) -> Result<Offset, Unavailable> {
        if self.owner != self.copies.peers.me() {
            self.check_sealable(None).await?;
        }
        self.seal_copy().await
    }

    fn condition(&self) -> watch::Receiver<Condition> {
        self.condition.subscribe()
    }
}
