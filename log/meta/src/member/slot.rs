//! The place for a member that every node has. It is taken in four ways only: by what the disk holds
//! at start, by an operator's founding, by a leader's enlisting, or by a pledge.
//!
//! A member keeps its ID across a start only if its machine proves that its file is whole. Otherwise
//! it begins a new life, which the leader swaps in for the old one.

use std::convert::Infallible;
use std::io;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use stratum_host::Task;
use stratum_net::{Handler, Peers, Responder};
use stratum_types::DataStamp;
use stratum_types::wire::Appended;
use tokio::sync::{Notify, Semaphore, SemaphorePermit, mpsc, watch};

use super::pledge::{Edit, Transfers};
use super::slot_messages::{AskCluster, Enlist, Enquire, Found, Occupancy, first_log};
use super::{Feed, Member, Shared, Standing};
use crate::protocol::Ask;
use crate::raft::MemberId;
use crate::refounding::keep_refounding;
use crate::status::explain;
use crate::storage::{self, Contents, Founding, Loaded, Storage};
use crate::view::Directory;
use crate::{Awaited, Settings};

/// Clients' operations in progress on one member. More are turned away.
const OPERATIONS_MAX: usize = 4096;

/// Edits that may wait for the one in progress. More are refused.
const EDITS_MAX: usize = 8;

struct Taken {
    founding: Founding,
    storage: Storage,
    edits: mpsc::Sender<Edit>,
}

pub struct MemberSlot {
    pub(super) node: Shared,
    /// Who this node becomes if it is empty.
    fresh: MemberId,
    taken: OnceLock<Taken>,
    /// The member, from when it has started until it fails.
    member: Mutex<Option<Arc<Member>>>,
    running: Mutex<Option<Task>>,
    room: Arc<Semaphore>,
    disk_failed: Notify,
    pub(super) transfers: Mutex<Transfers>,
    /// Its one permit is held while this node coordinates an attempt at refounding.
    coordinating: Semaphore,
    awaited: Mutex<Awaited>,
}

impl MemberSlot {
    pub async fn open(
        peers: Peers,
        settings: Settings,
        directory: Directory,
        standing: watch::Sender<Standing>,
    ) -> io::Result<Arc<Self>> {
        let contents = load(&peers).await?;
        let fresh = MemberId::new(peers.me(), peers.host().random());
        let feed = Arc::new(Feed::new(directory.clone()));
        let slot = Arc::new(Self {
            node: Shared { peers, settings, directory, feed, standing },
            fresh,
            taken: OnceLock::new(),
            member: Mutex::default(),
            running: Mutex::default(),
            room: Arc::new(Semaphore::new(OPERATIONS_MAX)),
            disk_failed: Notify::new(),
            transfers: Mutex::default(),
            coordinating: Semaphore::new(1),
            awaited: Mutex::default(),
        });
        if let Some(contents) = contents {
            slot.node.directory.growth().note(&contents.membership());
            slot.node.stand(Standing::Leaderless);
            slot.take(contents);
            slot.adopted_history();
        } else {
            slot.node.stand(Standing::Outside);
        }
        Ok(slot)
    }

    /// Stops the member, if there is one.
    pub fn close(&self) {
        self.running.lock().take();
        self.member.lock().take();
    }

    /// Waits until a write has failed and the member has stopped. Only a new slot can go on then.
    pub async fn until_disk_failed(&self) {
        self.disk_failed.notified().await;
    }

    pub fn standing(&self) -> watch::Receiver<Standing> {
        self.node.standing.subscribe()
    }

    pub fn member(&self) -> Option<Arc<Member>> {
        self.member.lock().clone()
    }

    /// All that this node holds as a member, which is nothing if it is empty.
    pub fn contents(&self) -> Option<Contents> {
        self.read(Contents::clone)
    }

    pub(super) fn read<T>(&self, look: impl FnOnce(&Contents) -> T) -> Option<T> {
        Some(self.taken.get()?.storage.read(look))
    }

    pub fn has_log(&self) -> bool {
        self.read(Contents::end).flatten().is_some()
    }

    pub fn peers(&self) -> &Peers {
        &self.node.peers
    }

    pub fn settings(&self) -> &Settings {
        &self.node.settings
    }

    pub fn directory(&self) -> &Directory {
        &self.node.directory
    }

    /// `None` if this node is coordinating an attempt at refounding already.
    pub fn begin_coordinating(&self) -> Option<SemaphorePermit<'_>> {
        self.coordinating.try_acquire().ok()
    }

    /// Whom this member's last survey found the store to wait for.
    pub fn awaited(&self) -> Awaited {
        self.awaited.lock().clone()
    }

    pub fn set_awaited(&self, awaited: Awaited) {
        let is_alone = || self.read(|it| it.membership().voter_ids().count()) == Some(1);
        self.node.directory.growth().set_doubted(!awaited.is_empty() && is_alone());
        if std::mem::replace(&mut *self.awaited.lock(), awaited.clone()) != awaited
            && !awaited.is_empty()
        {
            tracing::info!("MetaStore: it awaits {}", explain(&awaited));
            self.node.peers.host().mark("meta.refounding_waits");
        }
    }

    pub fn listen(self: &Arc<Self>) -> Vec<Handler> {
        let peers = &self.node.peers;
        let [a, b, c, d, e] = std::array::from_fn(|_| self.clone());
        let owner = peers.owner().clone();
        let mut handlers = vec![
            peers.serve(move |_, AskCluster, responder| responder.reply(&owner.cluster())),
            peers.serve(move |_, Enquire, responder| responder.reply(&a.occupancy())),
            peers.serve(move |_, found, responder| b.found(found, responder)),
            peers.serve(move |_, enlist, responder| c.enlist(enlist, responder)),
            peers.serve(move |_, ask, responder| d.ask(ask, responder)),
            peers.serve(move |from, poll, responder| e.node.feed.poll(from, poll, responder)),
        ];
        handlers.extend(self.listen_for_refounding());
        handlers
    }

    pub fn occupancy(&self) -> Occupancy {
        self.read(|it| Occupancy::Taken(it.founding, it.me)).unwrap_or(Occupancy::Empty(self.fresh))
    }

    fn found(self: &Arc<Self>, found: Found, responder: Responder<Found>) {
        if found.founder == self.fresh
            && let Some(taken) = self.take(first_log(found)).or(self.taken.get())
        {
            responder.reply(&taken.founding);
        }
    }

    fn enlist(self: &Arc<Self>, Enlist(request): Enlist, responder: Responder<Enlist>) {
        let (founding, Appended(history)) = request;
        if self.node.directory.join(founding.cluster())
            && self.join_history(history)
            && let Some(id) = self.take_if_empty(founding)
            && !matches!(*self.node.standing.borrow(), Standing::Failed(_))
            && (!self.node.peers.host().has_bad_disk() || self.is_crawling_newcomer(id))
        {
            responder.reply(&id);
        }
    }

    /// A disk that crawls seems to hang in each write. If its node fell silent then, the leader would
    /// drop it before it had stored anything. Once it votes, it is passed by like any other.
    fn is_crawling_newcomer(&self, id: MemberId) -> bool {
        self.node.peers.host().is_disk_crawling()
            && !self.node.directory.view().voters.contains_key(&id)
    }

    pub(super) fn submit(&self, edit: Edit) {
        if let Some(taken) = self.taken.get() {
            let _refused_if_dropped = taken.edits.try_send(edit);
        }
    }

    /// The ID of this node's member, which is a new one if the slot was empty. `None` if this node is
    /// in another cluster.
    pub(super) fn take_if_empty(self: &Arc<Self>, founding: Founding) -> Option<MemberId> {
        if self.read(|_| ()).is_none() {
            self.node.directory.note_joining();
        }
        let blank = Contents::blank(founding, self.fresh, self.peers().history());
        Some(self.take(blank)?.storage.read(|it| it.me))
    }

    fn ask(&self, ask: Ask, responder: Responder<Ask>) {
        let directory = self.node.directory.clone();
        let reply = move |generation, answer| responder.reply(&directory.reply(generation, answer));
        let (Some(member), Ok(place)) = (self.member(), self.room.clone().try_acquire_owned())
        else {
            return reply(self.node.directory.generation(), None);
        };
        let answering = async move {
            reply(member.history.generation(), member.answer(ask).await);
            drop(place);
        };
        self.node.peers.host().spawn(answering).detach();
    }

    /// Starts a member on `contents`, unless the slot is taken. Returns who has it, unless this
    /// node is in another cluster.
    fn take(self: &Arc<Self>, contents: Contents) -> Option<&Taken> {
        if !self.node.directory.join(contents.founding.cluster()) {
            return None;
        }
        Some(self.taken.get_or_init(|| {
            let (founding, storage) = (contents.founding, Storage::new(contents));
            let (edits, submitted) = mpsc::channel(EDITS_MAX);
            let sitting = self.clone().sit(storage.clone(), submitted);
            *self.running.lock() = Some(self.node.peers.host().spawn(sitting));
            Taken { founding, storage, edits }
        }))
    }

    async fn sit(self: Arc<Self>, storage: Storage, edits: mpsc::Receiver<Edit>) {
        let host = self.node.peers.host();
        let (why, is_disk) = tokio::select! {
            biased;
            error = storage.clone().write(host.clone()) => {
                (format!("a disk that works, after a failure in writing meta/log: {error}"), true)
            }
            Err(why) = self.serve(&storage, edits) => {
                (format!("a restart, after a failure in {why}"), false)
            }
            never = keep_refounding(&self) => match never {},
        };
        tracing::error!("this MetaStore member is out, and awaits {why}");
        host.mark("meta.member_failed");
        self.node.stand(Standing::Failed(why));
        let member = self.member.lock().take();
        if let Some(member) = member {
            // Followers must hear of it: this node still answers their pings.
            member.nudge_all();
            let _ = member.raft.shutdown().await;
        }
        if is_disk {
            self.disk_failed.notify_one();
        }
    }

    /// Runs a member, and another after each edit, until one fails.
    async fn serve(
        &self,
        storage: &Storage,
        mut edits: mpsc::Receiver<Edit>,
    ) -> Result<Infallible, String> {
        let host = self.node.peers.host();
        let flush = async || storage.flush().await.map_err(|error| error.to_string());
        let is_allowed = |edit: &Edit| {
            let adopted = self.adopted_history();
            storage.read(|contents| edit.is_allowed(contents, &adopted))
        };
        flush().await?;
        loop {
            let member = Member::start(self.node.clone(), storage.clone()).await?;
            let handlers = member.listen();
            *self.member.lock() = Some(member.clone());
            let next_edit = async {
                loop {
                    let edit = edits.recv().await.expect("the slot holds the sender");
                    if is_allowed(&edit) {
                        return edit;
                    }
                }
            };
            let edit = tokio::select! {
                biased;
                why = member.run() => {
                    member.gate.seed_outdated_by().map(Edit::DropSeed).filter(is_allowed).ok_or(why)?
                }
                edit = next_edit => edit,
            };
            drop(handlers);
            self.node.stand(Standing::Leaderless);
            member.stop().await;
            // Raft may have voted as it stopped.
            if is_allowed(&edit) {
                storage.rewrite(|contents| edit.apply(contents, host.random()));
                flush().await?;
                self.set_awaited(Awaited::default());
                host.mark(edit.acknowledge(self.stored_state()));
            }
        }
    }
}

/// What the disk holds, if that makes this node a member.
async fn load(peers: &Peers) -> io::Result<Option<Contents>> {
    let (host, disk) = (peers.host(), peers.host().disk());
    match host.unblock(move || storage::load(&*disk)).await? {
        Loaded::Missing => Ok(None),
        Loaded::Corrupt => {
            tracing::error!(
                "meta/log is corrupt; it was set aside, and this node rejoins as empty"
            );
            host.mark("meta.corrupt_file");
            Ok(None)
        }
        Loaded::Found { mut contents, torn_tail, is_intact } => {
            let (cluster, node) = (contents.founding.cluster(), contents.me.node);
            peers.owner().check("meta/log", DataStamp { cluster, node })?;
            // A lone voter is its own quorum. With a new ID it must refound, and so ask around first.
            let is_alone = contents.membership().voter_ids().eq([contents.me]);
            if !is_intact || is_alone || contents.predates_lives() {
                contents.begin_life(host.random());
                host.mark("meta.new_life");
            }
            if contents.is_rolled_back {
                tracing::error!(
                    "meta/log is an older or a partial copy, so this member must catch up before it counts"
                );
                host.mark("meta.rollback_found");
            }
            if torn_tail {
                host.mark("meta.torn_tail");
            }
            Ok((contents.vote.is_some() || contents.end().is_some()).then_some(*contents))
        }
    }
}
