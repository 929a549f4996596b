//! The requests that are only about watches.

use super::Connection;
use super::reads::Disk;
use crate::frontend::hangup::Hangup;
use crate::frontend::hub::{Clients, Mode, Moment};
use crate::frontend::mailbox::Mailbox;
use crate::frontend::missed::Absence;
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
        let SetWatches { last_seen, data, absent, children, persistent, recursive } = watches;
        for (watched, paths) in
            [(Watched::Data, data), (Watched::Absence, absent), (Watched::Children, children)]
        {
            for path in paths {
                self.yield_if_turn_is_over().await?;
                self.warm_node(&path).await?;
                self.restore_one(watched, &path, last_seen)?;
            }
        }
        for (mode, paths) in [(AddMode::Persistent, persistent), (AddMode::Recursive, recursive)] {
            for path in paths.into_iter().filter(|path| !path::is_too_deep(path)) {
                self.yield_if_turn_is_over().await?;
                if path::validate(&path).is_ok() {
                    self.restore_lasting(path, mode, last_seen).await?;
                } else {
                    // No node has such a path, so nothing was missed. ZooKeeper keeps the watch.
                    let (hub, mailbox) = (&self.frontend.hub, &self.mailbox);
                    hub.at_moment(|_, clients| add_lasting(clients, mailbox, &path, mode))?;
                }
            }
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
    fn restore_one(&mut self, watched: Watched, path: &str, last_seen: Zxid) -> Result<(), Hangup> {
        let (moment, missed) = self.frontend.hub.at_moment(|view, clients| {
            let node =
                Node::load(view, path).map_err(|fault| self.frontend.handle.report(fault))?;
            let missed = missed(watched, node.as_ref(), last_seen);
            if missed.is_none() {
                let is_of_children = matches!(watched, Watched::Children);
                let mode = if is_of_children { Mode::Children } else { Mode::Data };
                clients.watch(&self.mailbox, mode, path)?;
            }
            Ok(missed)
        })?;
        if let Some(change) = missed {
            self.frontend.host().mark("namespace.missed_change");
            self.notify_up_to(moment.zxid)?;
            reply::notification(self.socket.output(), change, path);
        }
        Ok(())
    }

    /// Sets a persistent or recursive watch again, and tells it what it has missed.
    async fn restore_lasting(
        &mut self,
        path: String,
        mode: AddMode,
        since: Zxid,
    ) -> Result<(), Hangup> {
        let (frontend, who) = (self.frontend, self.credentials.clone());
        self.meanwhile(frontend.hub.recall_deletions(frontend.host(), since)).await??;
        let (is_recursive, mut turn) = (matches!(mode, AddMode::Recursive), None);
        let (Moment { view, zxid }, deletions, has_all_deletions) = loop {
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
        let in_short = vec![(Change::Children, absence.path.clone())];
        let bytes_of = |missed: &Result<Vec<(Change, String)>, _>| {
            missed.iter().flatten().map(|(_, path)| path.len() + size_of_val(path)).sum()
        };
        let view = frontend.handle.hold(view);
        let comparing = self.query(view, move |view| absence.missed(view), bytes_of);
        let missed = comparing.await?.unwrap_or(Ok(in_short));
        self.notify_up_to(zxid)?;
        for (change, path) in missed.map_err(|fault| frontend.handle.report(fault))? {
            frontend.host().mark("namespace.missed_by_lasting_watch");
            reply::notification(self.socket.output(), change, &path);
        }
        // One request may name the same large subtree again and again.
        self.charge();
        Ok(())
    }
}

fn add_lasting(
    clients: &mut Clients,
    mailbox: &Mailbox,
    path: &str,
    mode: AddMode,
) -> Result<(), Hangup> {
    modes(WatchKind::Lasting(mode)).iter().try_for_each(|&mode| clients.watch(mailbox, mode, path))
}

fn missed(watched: Watched, node: Option<&Node>, last_seen: Zxid) -> Option<Change> {
    match (watched, node) {
        (Watched::Absence, node) => node.map(|_| Change::Created),
        (_, None) => Some(Change::Deleted),
        (Watched::Data, Some(node)) => (node.modified.0 > last_seen).then_some(Change::Data),
        (Watched::Children, Some(node)) => {
            (node.children_changed > last_seen).then_some(Change::Children)
        }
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
