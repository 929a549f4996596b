//! A store that grew from one member. That member's disk may go back to when it was alone, and a
//! lone voter is its own quorum, so nothing on that disk would make it ask anybody.
//!
//! - Its seeds may name others. If they do not, it keeps a [`MembersFile`] apart from that disk,
//!   and writes it before it lets another member vote. It leads alone only with their consent.
//! - Should the file be lost too, a watermark tells of the growth until the machine reboots.
//! - Without either, it still listens at each start for nodes that miss it.
//! - If none runs, it waits for an operator, unless its [`GrowthIntent`] shows that it cannot have
//!   grown, or its disk is older than that.
//! - Nodes that know of the growth heed no store of one voter. Such a one stops for good as soon as
//!   it hears from them, since its history is no longer theirs.

use std::fmt::Debug;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_host::{Disk, Host, Instant, Watermark};
use stratum_net::Peers;
use stratum_types::{ClusterId, DataOwner, NodeId};
use tokio::sync::watch;

use crate::raft::{Address, MemberId, Membership};
use crate::recovery_survey::LEAP;
use crate::view::View;
use crate::{GrowthIntent, Settings};

const RETRY_PAUSE: Duration = Duration::from_secs(2);

/// A cluster calls once a second on a node that it misses.
const CALLERS_WAIT: Duration = Duration::from_millis(1500);

/// On a node that is no member, and so has no log to tell it: the cluster's ID, and `grown_at`.
const GROWN_PATH: &str = "grown";
/// An empty file, whose presence keeps a node from starting.
const FORKED_PATH: &str = "forked";
pub const FORKED: &str = "this node has run alone on a data folder from before its cluster grew, \
    and what it acknowledged meanwhile is not in the cluster; move all of the folder's contents \
    away, and it will copy its data from the others";

/// Where a node whose only seed is itself keeps its [`KnownMembers`]. Its calls may block. It shows
/// as its path.
pub trait MembersFile: Debug + Send + Sync {
    fn load(&self) -> io::Result<Option<KnownMembers>>;

    /// Durably, and whole or not at all.
    fn save(&self, members: &KnownMembers) -> io::Result<()>;
}

/// The store's voters, or those that are about to be.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KnownMembers {
    cluster: ClusterId,
    /// A membership that is earlier in the log does not replace these.
    since: u64,
    voters: Vec<(MemberId, Address)>,
}

/// Refuses a data folder that has forked, or is not of the cluster that the members file names. A
/// blank node joins that cluster. It may block.
pub fn check_growth(disk: &dyn Disk, settings: &Settings, owner: &DataOwner) -> io::Result<()> {
    if disk.read_whole(Path::new(FORKED_PATH))?.is_some() {
        return Err(io::Error::other(FORKED));
    }
    settings.members_file.as_deref().map_or(Ok(()), |file| load(file, owner).map(drop))
}

fn load(file: &dyn MembersFile, owner: &DataOwner) -> io::Result<Option<KnownMembers>> {
    let known = file.load()?;
    match &known {
        Some(KnownMembers { cluster, .. }) if !owner.join(*cluster) => {
            Err(io::Error::other(format!(
                "the data folder is another cluster's, since {file:?} says that this node is in \
                 cluster {cluster}; put this node's own data back, or move all of the folder's \
                 contents away and it will copy its data from the others"
            )))
        }
        _ => Ok(known),
    }
}

/// A note that cannot be read is as none, and is written again.
fn read_grown_at(disk: &dyn Disk, cluster: ClusterId) -> Option<u64> {
    let note = disk.read_whole(Path::new(GROWN_PATH)).ok()??;
    str::from_utf8(&note).ok()?.strip_prefix(&format!("{cluster} "))?.parse().ok()
}

/// It holds `grown_at`, on a node that keeps a members file.
fn watermark(disk: &dyn Disk, cluster: ClusterId) -> Watermark {
    disk.watermark_of(cluster.0)
}

/// Whether an operator's rebuilding lies between two indexes of the log. Nothing else goes so far.
fn is_rebuilt_between(earlier: u64, later: u64) -> bool {
    later.saturating_sub(earlier) > LEAP / 2
}

/// What one node knows of its store's growth.
pub struct Growth {
    host: Host,
    started: Instant,
    pub intent: Arc<GrowthIntent>,
    file: Option<Arc<dyn MembersFile>>,
    /// What the file holds.
    known: Mutex<Option<KnownMembers>>,
    /// Held during a write of the file, so that writes land in order.
    saving: Arc<tokio::sync::Mutex<()>>,
    /// Why the last write failed, if it did.
    failure: Mutex<Option<String>>,
    /// The place in the log of the newest membership heard of in which no voter is alone.
    grown_at: Mutex<Option<u64>>,
    /// The same, as the data folder's note had it.
    noted_at_start: Option<u64>,
    /// The place in the log of the membership in which this node's member has gone on alone.
    alone_at: Mutex<Option<u64>>,
    /// Whether this node's member is a lone voter that has not been able to confirm that it is.
    is_doubted: AtomicBool,
    has_forked: watch::Sender<bool>,
}

impl Growth {
    pub async fn load(peers: &Peers, settings: &Settings) -> io::Result<Arc<Self>> {
        let (host, owner) = (peers.host().clone(), peers.owner().clone());
        let known = match settings.members_file.clone() {
            Some(file) => host.unblock(move || load(&*file, &owner)).await?,
            None => None,
        };
        for (id, address) in known.iter().flat_map(|it| &it.voters) {
            peers.suggest_address(id.node, address);
        }
        let (disk, cluster) = (host.disk(), peers.owner().cluster());
        let lacks_file = settings.members_file.is_some() && known.is_none();
        let reading = move || {
            let marked = cluster.filter(|_| lacks_file).and_then(|it| watermark(&*disk, it).get());
            (cluster.and_then(|it| read_grown_at(&*disk, it)), marked)
        };
        let (noted, marked) = host.unblock(reading).await;
        Ok(Arc::new(Self {
            started: host.now(),
            host,
            intent: GrowthIntent::load(peers, settings.members_file.is_some()).await?,
            file: settings.members_file.clone(),
            known: Mutex::new(known),
            saving: Arc::default(),
            failure: Mutex::default(),
            grown_at: Mutex::new(noted.max(marked)),
            noted_at_start: noted,
            alone_at: Mutex::default(),
            is_doubted: AtomicBool::new(false),
            has_forked: watch::Sender::new(false),
        }))
    }

    /// Those in the members file.
    pub fn nodes(&self) -> Vec<NodeId> {
        let known = self.known.lock();
        let mut nodes = Vec::from_iter(known.iter().flat_map(|it| &it.voters).map(|it| it.0.node));
        nodes.dedup();
        nodes
    }

    /// Returns once the members file, if this node keeps one, has these voters or later ones.
    pub async fn remember(
        &self,
        cluster: ClusterId,
        since: u64,
        voters: impl IntoIterator<Item = (MemberId, Address)>,
    ) -> Result<(), String> {
        let Some(file) = self.file.clone() else { return Ok(()) };
        let members = KnownMembers { cluster, since, voters: Vec::from_iter(voters) };
        let turn = self.saving.clone().lock_owned().await;
        if self.known.lock().as_ref().is_some_and(|known| known.since > since) {
            return Ok(());
        }
        let (saved, _turn) = self
            .host
            .unblock(move || {
                let explain = |error| {
                    format!(
                        "its only seed is itself, and it cannot write {file:?} ({error}), so it \
                         could not tell an old or foreign data folder from its own; set \
                         `members_file` in its config to a path outside `data` that it may write, \
                         or list the cluster's first five nodes in its `seeds`, and restart it"
                    )
                };
                (file.save(&members).map(|()| members).map_err(explain), turn)
            })
            .await;
        let earlier = std::mem::replace(&mut *self.failure.lock(), saved.as_ref().err().cloned());
        if let (None, Err(why)) = (earlier, &saved) {
            tracing::error!("this node is not protected: {why}");
        }
        saved.map(|members| *self.known.lock() = Some(members))
    }

    pub async fn remember_view(&self, view: View) -> Result<(), String> {
        let Some((cluster, since)) = view.cluster.zip(view.voters_since) else { return Ok(()) };
        self.remember(cluster, since, view.voters).await
    }

    /// Keeps the members file up to date, and begins one for a store that grew without it.
    pub async fn keep_file(self: Arc<Self>, mut views: watch::Receiver<View>) {
        let (mut written, mut marked) = (None, None);
        while self.file.is_some() {
            let view = views.borrow_and_update().clone();
            let growth = view.cluster.zip(*self.grown_at.lock());
            if let Some((cluster, at)) = growth.filter(|_| growth != marked) {
                let disk = self.host.disk();
                self.host.unblock(move || watermark(&*disk, cluster).set(at)).await;
                marked = growth;
            }
            let since = view.voters_since;
            if since != written && (view.voters.len() > 1 || self.known.lock().is_some()) {
                if self.remember_view(view).await.is_err() {
                    self.host.sleep(RETRY_PAUSE).await;
                    continue;
                }
                written = since;
            }
            let Ok(()) = views.changed().await else { return };
        }
    }

    /// Sees that a node which is no member still knows of the growth after a restart.
    pub async fn keep_note(self: Arc<Self>, me: NodeId, mut views: watch::Receiver<View>) {
        let mut written = self.noted_at_start;
        while views.changed().await.is_ok() {
            let (view, grown_at) = (views.borrow_and_update().clone(), *self.grown_at.lock());
            if let Some((cluster, at)) = view.cluster.zip(grown_at)
                && written.is_none_or(|written| is_rebuilt_between(written, at))
                && !(view.voters.is_empty() || view.nodes().contains(&me))
            {
                let (disk, note) = (self.host.disk(), format!("{cluster} {at}"));
                let writing = move || disk.replace_whole(Path::new(GROWN_PATH), note.as_bytes());
                if self.host.unblock(writing).await.is_ok() {
                    written = grown_at;
                } else {
                    self.host.sleep(RETRY_PAUSE).await;
                    views.mark_changed();
                }
            }
        }
    }

    /// Whether nothing in this node's config, members file or data folder names another member.
    pub fn knows_no_other(&self) -> bool {
        self.file.is_some() && self.nodes().len() <= 1 && self.grown_at.lock().is_none()
    }

    /// Whether nothing but an operator's word can show that this lone voter's store has not grown.
    pub fn awaits_operator(&self) -> bool {
        self.knows_no_other() && self.intent.may_have_grown_unseen()
    }

    /// A node that knows no other may have lost all that did. This gives a cluster that runs the
    /// time to call.
    pub async fn listen_for_callers(&self) {
        let listened = self.host.now() - self.started;
        if self.knows_no_other() && listened < CALLERS_WAIT {
            self.host.sleep(CALLERS_WAIT - listened).await;
        }
    }

    pub fn failure(&self) -> Option<String> {
        self.failure.lock().clone()
    }

    /// What an operator must know who means to found another cluster on this node.
    pub fn advice_on_founding(&self) -> Option<String> {
        let file = self.file.as_ref().filter(|_| self.known.lock().is_some())?;
        Some(format!(
            "this node rejoins its cluster when the others run; only if that is gone for good, \
             delete {file:?} and restart it on an empty data folder"
        ))
    }

    /// A change begins only when the last is committed. So once a log has a membership without a
    /// lone voter, committed or not, the store has grown for good.
    pub fn note(&self, membership: &Membership) {
        if membership.get_joint_config().iter().all(|voters| voters.len() > 1) {
            self.note_growth(membership.log_id().map(|id| id.index));
        }
    }

    pub fn note_growth(&self, at: Option<u64>) {
        let mut grown_at = self.grown_at.lock();
        *grown_at = at.max(*grown_at);
    }

    /// Whether a membership of so many voters, at this index, has missed the growth. A higher index
    /// does not excuse it, since a lone voter raises that at each start. Only a rebuilding does.
    pub fn is_outgrown(&self, voters: usize, at: Option<u64>) -> bool {
        let has_missed = |grown_at| !is_rebuilt_between(grown_at, at.unwrap_or(0));
        voters == 1 && self.grown_at.lock().is_some_and(has_missed)
    }

    pub fn has_outgrown(&self, membership: &Membership) -> bool {
        self.is_outgrown(membership.voter_ids().count(), membership.log_id().map(|id| id.index))
    }

    pub fn set_alone_at(&self, at: Option<u64>) {
        *self.alone_at.lock() = at;
    }

    /// Whether this node's member has gone on alone, though the store had grown.
    pub fn is_alone_in_error(&self) -> bool {
        let alone_at = *self.alone_at.lock();
        alone_at.is_some() && self.is_outgrown(1, alone_at)
    }

    pub fn set_doubted(&self, is_doubted: bool) {
        self.is_doubted.store(is_doubted, Relaxed);
    }

    pub fn doubt(&self) -> Option<&'static str> {
        self.is_doubted.load(Relaxed).then_some(
            "this node's data folder knows of no other member, so it may be from before the \
             cluster grew, or another cluster's",
        )
    }

    /// Marks the data folder if it can, since the next start would know no better than this one.
    pub async fn note_fork(&self) {
        self.host.mark("meta.forked");
        let disk = self.host.disk();
        let marking = self.host.unblock(move || disk.replace_whole(Path::new(FORKED_PATH), &[]));
        let _ = self.host.timeout(RETRY_PAUSE, marking).await;
        self.has_forked.send_replace(true);
    }

    pub async fn until_forked(&self) {
        let _ = self.has_forked.subscribe().wait_for(|has_forked| *has_forked).await;
    }
}
