//! The requests that are only about watches.

use foldhash::HashSet;

use super::Connection;
use super::reads::Disk;
use crate::frontend::hangup::Hangup;
use crate::frontend::hub::{Clients, Mode, Moment};
use crate::frontend::mailbox::Mailbox;
use crate::frontend::missed::{Absence, Missed};
use crate::model::{Change, Code, Zxid, path};
use crate::protocol::reply::{self, Found};
use crate::protocol::{AddMode, SetWatches, WatchKind, WatchRequest};
use crate::tree::Node;

/// What a one-time watch was set on.
#[derive(Clone, Copy)]
enum Watched {
    Data,
    Absence,
    Children,
}

impl Connection<'_> {
    pub(super) async fn manage_watches(
        &mut self,
        xid: i32,
        request: WatchRequest,
    ) -> Result<(), Hangup> {
        self.until(|this| this.is_fresh() && this.is_settled()).await?;
        let (hub, mailbox) = (&self.frontend.hub, &self.mailbox);
        let (moment, found) = match request {
            WatchRequest::Restore(watches) => return Box::pin(self.restore(xid, *watches)).await,
            WatchRequest::Add(path, _) if path::is_too_deep(&path) => {
                return self.reply(xid, hub.moment()?.zxid, Err::<(), _>(Code::BadArguments));
            }
            WatchRequest::Add(path, mode) => {
                let (Moment { zxid, .. }, ()) =
                    hub.at_moment(|_, clients| add_lasting(clients, mailbox, &path, mode))?;
                // The body is an error code, which is always "none".
                return self.reply(xid, zxid, Ok(Found::Number(0)));
            }
            WatchRequest::Check(path, kind) => {
                hub.at_moment(|_, clients| Ok(clients.is_watching(mailbox, modes(kind), &path)))?
            }
            WatchRequest::Remove(path, kind) => {
                hub.at_moment(|_, clients| Ok(clients.unwatch(mailbox, modes(kind), &path)))?
            }
        };
        self.reply(xid, moment.zxid, if found { Ok(()) } else { Err(Code::NoWatcher) })
    }

    async fn restore(&mut self, xid: i32, watches: SetWatches) -> Result<(), Hangup> {
        let SetWatches { last_seen, data, absent, children, persistent, mut recursive } = watches;
        let has_lasting = !(persistent.is_empty() && recursive.is_empty());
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
        let (mut missed, mut seen) = (Vec::new(), HashSet::default());
        for (mode, paths) in [(AddMode::Recursive, recursive), (AddMode::Persistent, persistent)] {
            for path in paths.into_iter().filter(|path| !path::is_too_deep(path)) {
                self.yield_if_turn_is_over().await?;
                if path::validate(&path).is_ok() {
                    let mut more = self.restore_lasting(path, mode, last_seen).await?;
                    more.retain(|it| seen.insert(it.clone()));
                    self.serving_bytes += 2 * bytes_of(&more);
                    self.charge();
                    missed.append(&mut more);
                } else {
                    // No node has such a path, so nothing was missed. ZooKeeper keeps the watch.
                    let (hub, mailbox) = (&self.frontend.hub, &self.mailbox);
                    hub.at_moment(|_, clients| add_lasting(clients, mailbox, &path, mode))?;
                }
            }
        }
        missed.append(&mut fired);
        // A client's library hands each event to every lasting watcher that covers its node.
        if has_lasting {
            missed.sort_by_key(|(zxid, ..)| *zxid);
        }
        for (zxid, change, path) in missed {
            self.notify_up_to(zxid)?;
            reply::notification(self.socket.output(), change, &path);
        }
        // More of its watches may follow, so the client must not move its `last_seen` on yet.
        self.acknowledge(xid, Ok(())).await
    }

    /// So that loading the node under the hub's lock does not wait for the disk.
    async fn warm_node(&mut self, path: &str) -> Result<(), Hangup> {
        let view = self.frontend.handle.read_stale()?;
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
            let node =
                Node::load(view, &path).map_err(|fault| self.frontend.handle.report(fault))?;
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

    /// Sets a persistent or recursive watch again, and says what it has missed.
    async fn restore_lasting(
        &mut self,
        path: String,
        mode: AddMode,
        since: Zxid,
    ) -> Result<Vec<Missed>, Hangup> {
        let (frontend, who) = (self.frontend, self.credentials.clone());
        self.meanwhile(frontend.hub.recall_deletions(frontend.host(), since)).await??;
        let (is_recursive, mut turn) = (matches!(mode, AddMode::Recursive), None);
        let (Moment { view, zxid, .. }, deletions, has_all_deletions) = loop {
            let (moment, found) = frontend.hub.at_moment(|_, clients| {
                let all = clients.deletions;
                if turn.is_none() && all.are_many(since, &path, is_recursive) {
                    return Ok(None);
                }
                add_lasting(clients, &self.mailbox, &path, mode)?;
                Ok(Some((all.after(since, &path, is_recursive), all.has_all_after(since))))
            })?;
            if let Some((deletions, has_all)) = found {
                break (moment, deletions, has_all);
            }
            // Or else each of a client's sessions would hold a copy while it waits to compare.
            let pinned = self.pinned.clone();
            turn = Some(self.meanwhile(pinned.take_turn()).await?);
        };
        let outlines = frontend.outlines.join(&frontend.handle);
        let absence = Absence { path, mode, since, who, deletions, has_all_deletions, outlines };
        // If there is too much to compare, it is told no more than that something has changed.
        let in_short = vec![(zxid, Change::Children, absence.path.clone())];
        let view = frontend.handle.hold(view);
        let compare = move |view: &_| absence.missed(view, zxid);
        let missed = self.query(view, compare, |it| it.as_deref().map_or(0, bytes_of)).await?;
        let missed = missed.unwrap_or(Ok(in_short)).map_err(|it| frontend.handle.report(it))?;
        missed.iter().for_each(|_| frontend.host().mark("namespace.missed_by_lasting_watch"));
        Ok(missed)
    }
}

fn bytes_of(missed: &[Missed]) -> usize {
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
