//! The requests that are only about watches.

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::HashSet;
use stratum_stack::HeldView;

use super::reads::Disk;
use super::{Connection, Serve};
use crate::frontend::hangup::Hangup;
use crate::frontend::hub::{Clients, Mode, Moment};
use crate::frontend::mailbox::Mailbox;
use crate::frontend::missed::{Absence, Missed, Untold};
use crate::model::{Change, Code, Zxid, path};
use crate::protocol::reply::Found;
use crate::protocol::{AddMode, SetWatches, WatchKind, WatchRequest};
use crate::tree::Node;

/// How much of what its watches have missed a connection may keep without its client's turn.
const OUT_OF_TURN_BYTES_MAX: usize = 16 << 10;
/// How much it may gather in order to sort it. More is told in batches, each in order.
const SORTED_BYTES_MAX: usize = 16 << 20;

type Turn = Box<dyn Send>;

/// A lasting watch that has been set again at `zxid`.
struct Restored {
    absence: Arc<Absence>,
    view: HeldView,
    zxid: Zxid,
}

/// What a one-time watch was set on.
#[derive(Clone, Copy)]
enum Watched {
    Data,
    Absence,
    Children,
}

/// A path whose watches are being removed. The notices from before that are told first, and judged by them.
pub(super) struct LeavingWatch {
    pub path: String,
    /// What [`Clients::recursive_since`] said of it.
    pub since: Option<u64>,
}

impl<B: Serve> Connection<'_, B> {
    /// Answers a request to check or to remove watches. The hub must have heard of all that came before it.
    pub(super) fn find_watches(&mut self, xid: i32, request: WatchRequest) -> Result<(), Hangup> {
        let (mailbox, leaving) = (&self.mailbox, &mut self.leaving_watch);
        let (zxid, is_found) = self.frontend.hub.with_clients(|clients| match request {
            WatchRequest::Check(path, kind) => clients.is_watching(mailbox, modes(kind), &path),
            WatchRequest::Remove(path, kind) => {
                let since = clients.recursive_since(mailbox, &path);
                let watch = leaving.insert(Box::new(LeavingWatch { path, since }));
                clients.unwatch(mailbox, modes(kind), &watch.path)
            }
            WatchRequest::Add(..) | WatchRequest::Restore(_) => unreachable!("it sets watches"),
        });
        self.reply(xid, zxid, if is_found { Ok(()) } else { Err(Code::NoWatcher) })?;
        self.leaving_watch = None;
        Ok(())
    }
}

impl Connection<'_> {
    pub(super) async fn manage_watches(
        &mut self,
        xid: i32,
        request: WatchRequest,
    ) -> Result<(), Hangup> {
        self.until(|this| this.is_fresh() && this.is_settled()).await?;
        let recorded = match &request {
            WatchRequest::Add(path, AddMode::Persistent) => {
                Box::pin(self.record_watch(path)).await?
            }
            WatchRequest::Remove(
                path,
                WatchKind::Any | WatchKind::Lasting(AddMode::Persistent),
            ) => Box::pin(self.drop_record(path)).await?,
            _ => Ok(()),
        };
        let (hub, mailbox) = (&self.frontend.hub, &self.mailbox);
        if recorded.is_err() {
            return self.reply(xid, hub.moment()?.zxid, recorded);
        }
        match request {
            WatchRequest::Restore(watches) => Box::pin(self.restore(xid, *watches)).await,
            WatchRequest::Add(path, _) if path::is_too_deep(&path) => {
                self.reply(xid, hub.moment()?.zxid, Err::<(), _>(Code::BadArguments))
            }
            WatchRequest::Add(path, mode) => {
                let (Moment { zxid, .. }, ()) =
                    hub.at_moment(|_, clients| add_lasting(clients, mailbox, &path, mode))?;
                // The body is an error code, which is always "none".
                self.reply(xid, zxid, Ok(Found::Number(0)))
            }
            // The gateway has the watches, and looks for itself.
            _ if self.is_delegate() => self.reply(xid, hub.moment()?.zxid, Ok(())),
            request => self.find_watches(xid, request),
        }
    }

    async fn restore(&mut self, xid: i32, watches: SetWatches) -> Result<(), Hangup> {
        let SetWatches { last_seen, data, absent, children, persistent, mut recursive } = watches;
        let lasting_count = persistent.len() + recursive.len();
        let mut newly_recorded = self.record_restored(&persistent).await?;
        let mut fired = Vec::new();
        for (watched, paths) in
            [(Watched::Data, data), (Watched::Absence, absent), (Watched::Children, children)]
        {
            for path in paths {
                self.yield_if_turn_is_over().await?;
                self.warm_node(&path).await?;
                fired.extend(self.restore_one(watched, path, last_seen)?);
            }
        }
        // Within one multi, the order is that of the widest watch.
        recursive.sort_unstable();
        let recursive = recursive.into_iter().map(|path| (path, AddMode::Recursive));
        let persistent = persistent.into_iter().map(|path| (path, AddMode::Persistent));
        let mut lasting = Vec::from_iter(recursive.chain(persistent));
        lasting.retain(|(path, _)| !path::is_too_deep(path));
        let mut missed = self.restore_lasting(lasting, last_seen, &mut newly_recorded).await?;
        let are_merged = lasting_count + usize::from(!fired.is_empty()) > 1;
        missed.append(&mut fired);
        // A client's library hands each event to every lasting watcher that covers its node.
        if are_merged {
            missed.sort_by_cached_key(place_in_order);
        }
        self.tell_missed(missed)?;
        self.backdate_records(newly_recorded, last_seen).await?;
        // More of its watches may follow, so the client must not move its `last_seen` on yet.
        self.acknowledge(xid, Ok(())).await
    }

    /// So that loading the node under the hub's lock does not wait for the disk.
    async fn warm_node(&mut self, path: &str) -> Result<(), Hangup> {
        let view = self.frontend.backend.handle.read_stale()?;
        if Disk::Avoided.read(&view, |view| Node::load(view, path)).is_err() {
            let path = path.to_owned();
            self.warm(view, move |view| drop(Node::load(view, &path))).await?;
        }
        Ok(())
    }

    /// Fires a one-time watch if its change came while the client was away, or else sets it again.
    fn restore_one(
        &mut self,
        watched: Watched,
        path: String,
        last_seen: Zxid,
    ) -> Result<Option<Missed>, Hangup> {
        let (moment, missed) = self.frontend.hub.at_moment(|view, clients| {
            let node = Node::load(view, &path)
                .map_err(|fault| self.frontend.backend.handle.report(fault))?;
            let missed = missed(watched, node.as_ref(), last_seen);
            if missed.is_none() {
                let is_of_children = matches!(watched, Watched::Children);
                let mode = if is_of_children { Mode::Children } else { Mode::Data };
                clients.watch(&self.mailbox, mode, &path)?;
            }
            Ok(missed)
        })?;
        Ok(missed.map(|(zxid, change)| {
            self.frontend.host().mark("namespace.missed_change");
            (zxid.unwrap_or(moment.zxid), change, path)
        }))
    }

    /// Sets persistent and recursive watches again, and says what they have missed. Of `undeleted`, it leaves
    /// the paths that have missed no deletion.
    ///
    /// Only in its client's turn does a connection keep a long list while it waits to compare. Or else
    /// the lists of a client's sessions would all grow together, and none could be sent.
    async fn restore_lasting(
        &mut self,
        watches: Vec<(String, AddMode)>,
        since: Zxid,
        undeleted: &mut BTreeSet<String>,
    ) -> Result<Vec<Missed>, Hangup> {
        let (mut missed, mut seen) = (Vec::new(), HashSet::default());
        let (count, mut bytes) = (watches.len(), 0);
        let _kept_for_the_crowd =
            self.frontend.backend.outlines.join(&self.frontend.backend.handle);
        let mut turn = self.take_turn_if_needed(&watches, since).await?;
        for (number, (path, mode)) in (1..).zip(watches) {
            self.yield_if_turn_is_over().await?;
            if path::validate(&path).is_err() {
                // No node has such a path, so nothing was missed. ZooKeeper keeps the watch.
                let (hub, mailbox) = (&self.frontend.hub, &self.mailbox);
                hub.at_moment(|_, clients| add_lasting(clients, mailbox, &path, mode))?;
                continue;
            }
            let restored = self.set_again(path, mode, since, &mut turn, false).await?;
            let mut more = loop {
                let is_free = turn.is_some() || number == count;
                let room = if is_free { usize::MAX } else { OUT_OF_TURN_BYTES_MAX - bytes };
                match self.compare(&restored, room).await? {
                    Some(more) => break more,
                    None => turn = Some(self.take_turn().await?),
                }
            };
            for (_, change, path) in &more {
                self.frontend.host().mark("namespace.missed_by_lasting_watch");
                if *change == Change::Deleted {
                    undeleted.remove(path);
                }
            }
            more.retain(|it| seen.insert(it.clone()));
            bytes += bytes_of(&more);
            self.serving_bytes += 2 * bytes_of(&more);
            self.charge();
            missed.append(&mut more);
            if bytes > SORTED_BYTES_MAX {
                missed.sort_by_cached_key(place_in_order);
                self.tell_missed(std::mem::take(&mut missed))?;
                self.serving_bytes -= 2 * std::mem::take(&mut bytes);
                seen.clear();
                self.charge();
            }
        }
        self.serving_bytes -= 2 * bytes;
        Ok(missed)
    }

    /// Finds that out before any watch is set, since their events would pile up during the wait.
    async fn take_turn_if_needed(
        &mut self,
        watches: &[(String, AddMode)],
        since: Zxid,
    ) -> Result<Option<Turn>, Hangup> {
        let (mut room, mut turn) = (OUT_OF_TURN_BYTES_MAX, None);
        for (path, mode) in
            watches.iter().filter(|it| watches.len() > 1 && path::validate(&it.0).is_ok())
        {
            self.yield_if_turn_is_over().await?;
            let trial = self.set_again(path.clone(), *mode, since, &mut turn, true).await?;
            if turn.is_some() {
                break;
            }
            let missed = self.compare(&trial, room).await?;
            drop(trial);
            let Some(missed) = missed else { return self.take_turn().await.map(Some) };
            room -= bytes_of(&missed);
        }
        Ok(turn)
    }

    async fn take_turn(&mut self) -> Result<Turn, Hangup> {
        let pinned = self.calls.pinned.clone();
        Ok(Box::new(self.meanwhile(pinned.take_turn()).await?))
    }

    async fn set_again(
        &mut self,
        path: String,
        mode: AddMode,
        since: Zxid,
        turn: &mut Option<Turn>,
        is_trial: bool,
    ) -> Result<Restored, Hangup> {
        let (frontend, who) = (self.frontend, self.credentials.clone());
        self.meanwhile(frontend.hub.recall_deletions(frontend.host(), since)).await??;
        let is_recursive = matches!(mode, AddMode::Recursive);
        let (Moment { view, zxid, .. }, deletions, has_all_deletions) = loop {
            let (moment, found) = frontend.hub.at_moment(|_, clients| {
                let all = clients.deletions;
                if turn.is_none() && all.are_many(since, &path, is_recursive) {
                    return Ok(None);
                }
                if !is_trial {
                    add_lasting(clients, &self.mailbox, &path, mode)?;
                }
                Ok(Some((all.after(since, &path, is_recursive), all.has_all_after(since))))
            })?;
            if let Some((deletions, has_all)) = found {
                break (moment, deletions, has_all);
            }
            *turn = Some(self.take_turn().await?);
        };
        let outlines = frontend.backend.outlines.join(&frontend.backend.handle);
        let absence = Absence {
            path,
            mode,
            session: self.epoch.session,
            since,
            who,
            deletions,
            has_all_deletions,
            outlines,
        };
        Ok(Restored { absence: Arc::new(absence), view: frontend.backend.handle.hold(view), zxid })
    }

    /// What the watch has missed, unless that takes more bytes than there is `room` for.
    async fn compare(
        &mut self,
        restored: &Restored,
        room: usize,
    ) -> Result<Option<Vec<Missed>>, Hangup> {
        let (absence, zxid) = (restored.absence.clone(), restored.zxid);
        let if_it_fits = move |missed: Vec<Missed>| (bytes_of(&missed) <= room).then_some(missed);
        // If there is too much to compare, it is told no more than that something has changed.
        let in_short = if_it_fits(vec![(zxid, Change::Children, absence.path.clone())]);
        let compare = move |view: &_| absence.missed(view, zxid).map(|it| it.map(if_it_fits));
        let comparing = self.query(restored.view.clone(), compare, |found| {
            found.iter().flatten().flatten().map(|missed| bytes_of(missed)).sum()
        });
        let missed = comparing.await?.unwrap_or(Ok(Ok(in_short)));
        match missed.map_err(|fault| self.frontend.backend.handle.report(fault))? {
            Ok(missed) => Ok(missed),
            Err(Untold) => Err(self.forfeit_session().await),
        }
    }
}

/// Within one multi, a child is deleted before its parent, and made after it.
fn place_in_order((zxid, change, path): &Missed) -> (Zxid, isize) {
    let depth = path.matches('/').count() as isize;
    match change {
        Change::Deleted => (*zxid, -depth),
        Change::Children => (*zxid, isize::MAX),
        _ => (*zxid, depth),
    }
}

pub(super) fn bytes_of(missed: &[Missed]) -> usize {
    size_of_val(missed) + missed.iter().map(|(.., path)| path.len()).sum::<usize>()
}

fn add_lasting(
    clients: &mut Clients,
    mailbox: &Mailbox,
    path: &str,
    mode: AddMode,
) -> Result<(), Hangup> {
    modes(WatchKind::Lasting(mode)).iter().try_for_each(|&mode| clients.watch(mailbox, mode, path))
}

/// The tree does not say when a node was deleted.
fn missed(
    watched: Watched,
    node: Option<&Node>,
    last_seen: Zxid,
) -> Option<(Option<Zxid>, Change)> {
    let if_new = |zxid, change| (zxid > last_seen).then_some((Some(zxid), change));
    match (watched, node) {
        (Watched::Absence, node) => node.map(|node| (Some(node.created.0), Change::Created)),
        (_, None) => Some((None, Change::Deleted)),
        (Watched::Data, Some(node)) => if_new(node.modified.0, Change::Data),
        (Watched::Children, Some(node)) => if_new(node.children_changed, Change::Children),
    }
}

fn modes(kind: WatchKind) -> &'static [Mode] {
    match kind {
        WatchKind::Children => &[Mode::Children],
        WatchKind::Data => &[Mode::Data],
        WatchKind::Lasting(AddMode::Persistent) => &[Mode::LastingData, Mode::LastingChildren],
        WatchKind::Lasting(AddMode::Recursive) => &[Mode::Recursive],
        WatchKind::Any => Mode::ALL,
    }
}
