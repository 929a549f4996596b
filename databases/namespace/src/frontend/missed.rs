//! What a persistent or recursive watch has missed between two connections. ZooKeeper tells
//! nothing.
//!
//! Each node that differs from what it was at the client's last zxid is told of once, by what
//! became of it. Events do not advance that zxid, so a client may hear again of a change that it
//! knows. `docs/namespace.md` has the exact promise.
//!
//! The client chooses that zxid, so this could serve as a listing. It therefore names only the
//! nodes that the client could find by listing, from the watched one down.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stratum_stack::{Fault, Feature, View};

use super::outlines::{Outlines, Walk};
use crate::machine::{Notice, planted_children};
use crate::model::acl::{Credentials, permission::READ};
use crate::model::{Change, SessionId, Zxid, path};
use crate::protocol::AddMode;
use crate::tree::{Node, Session, watches};

pub(super) struct Absence {
    /// It must be valid, or the ACLs on the way down from it would not be found.
    pub path: String,
    pub mode: AddMode,
    pub session: SessionId,
    pub since: Zxid,
    pub who: Credentials,
    /// Those that the watch covers, as far as this frontend remembers them, oldest first.
    pub deletions: Vec<Arc<Notice>>,
    pub has_all_deletions: bool,
    pub outlines: Arc<Outlines>,
}

/// A persistent watch may have missed its node's deletion, and the protocol has no event that says so.
pub(super) struct Untold;

impl Absence {
    /// In the order of the changes, so a parent is made before its child, and deleted after it.
    pub fn missed(&self, view: &View, now: Zxid) -> Result<Result<Vec<Missed>, Untold>, Fault> {
        let mut missed = self.deleted(view)?;
        match Node::load(view, &self.path)?.filter(|node| !self.is_new_and_hidden(node)) {
            Some(node) => {
                missed.extend(self.written(&self.path, &node));
                missed.extend(self.new_children(&node));
                if self.is_recursive() && self.may_read(&node) {
                    self.compare_below(view, now, &node, &mut missed)?;
                }
            }
            None if self.deletions.iter().any(|it| it.path == self.path) => {}
            None => match self.perhaps_deleted(view)? {
                Ok(deletion) => missed.extend(deletion),
                Err(untold) => return Ok(Err(untold)),
            },
        }
        missed.sort_by_key(|(zxid, ..)| *zxid);
        Ok(Ok(missed))
    }

    fn compare_below(
        &self,
        view: &View,
        now: Zxid,
        top: &Node,
        missed: &mut Vec<Missed>,
    ) -> Result<(), Fault> {
        // A recursive watch is told of children only if it cannot be told which were deleted.
        let mut in_doubt = BTreeSet::new();
        if self.may_have_lost_children(&self.path, top, true) {
            missed.push((top.children_changed, Change::Children, self.path.clone()));
            in_doubt.insert(self.path.clone());
        }
        let mut unlistable = BTreeSet::new();
        let compare = |path: String, node: Node| {
            let parent = path::lineage(&path).nth(1).unwrap_or(path::ROOT);
            if unlistable.contains(parent) || !self.may_read(&node) {
                unlistable.insert(path);
                return;
            }
            missed.extend(self.written(&path, &node));
            if self.may_have_lost_children(&path, &node, in_doubt.contains(parent)) {
                missed.push((node.children_changed, Change::Children, path.clone()));
                in_doubt.insert(path);
            }
        };
        if self.outlines.visit_changed(view, &self.path, self.since, compare)? == Walk::Cut {
            missed.push((now, Change::Children, self.path.clone()));
        }
        Ok(())
    }

    /// Those that the client could have seen, by the ACLs of their time and by those of now.
    fn deleted(&self, view: &View) -> Result<Vec<Missed>, Fault> {
        // It goes back in time. These say whether each node could be read then, and whether it
        // could be listed, all the way down from the watched one.
        let (mut was_readable, mut was_open) = (BTreeMap::new(), BTreeMap::<&str, bool>::new());
        let (mut told, mut missed) = (BTreeSet::new(), Vec::new());
        for Notice { zxid, change, path, acl } in self.deletions.iter().rev().map(Arc::as_ref) {
            let could_read = acl.check(&self.who, READ).is_ok();
            let is_as_later = was_readable.insert(path.as_str(), could_read) == Some(could_read);
            if *change != Change::Deleted {
                if !is_as_later && was_open.contains_key(path.as_str()) {
                    was_open.clear();
                }
                continue;
            }
            was_open.remove(path.as_str());
            let above = || path::lineage(path).skip(1).take_while(|it| it.len() >= self.path.len());
            let unknown = Vec::from_iter(above().take_while(|it| !was_open.contains_key(it)));
            let mut is_listed = above().nth(unknown.len()).is_none_or(|known| was_open[known]);
            for ancestor in unknown.into_iter().rev() {
                let now = Node::load(view, ancestor)?.map(|node| self.may_read(&node));
                let then = was_readable.get(ancestor).copied().or(now);
                is_listed &= then == Some(true) && now != Some(false);
                was_open.insert(ancestor, is_listed);
            }
            if is_listed
                && could_read
                && told.insert(path)
                && Node::load(view, path)?.is_none_or(|node| self.is_new_and_hidden(&node))
            {
                missed.push((*zxid, Change::Deleted, path.clone()));
            }
        }
        missed.reverse();
        Ok(missed)
    }

    fn written(&self, path: &str, node: &Node) -> Option<Missed> {
        let (zxid, change) = [(node.created.0, Change::Created), (node.modified.0, Change::Data)]
            .into_iter()
            .find(|(zxid, _)| *zxid > self.since)?;
        self.may_read(node).then(|| (zxid, change, path.into()))
    }

    /// Whether the deletion of a child may have been forgotten. A new node whose parent is in that
    /// doubt may have had an earlier life, of whose children the tree knows nothing.
    fn may_have_lost_children(&self, path: &str, node: &Node, is_parent_in_doubt: bool) -> bool {
        let ever_had = node.children_made.cast_unsigned().wrapping_add(planted_children(path));
        let has_lost_some = ever_had != node.child_count() && node.children_changed > self.since;
        let may_be_remade = is_parent_in_doubt && node.created.0 > self.since;
        !self.has_all_deletions && (has_lost_some || may_be_remade)
    }

    fn new_children(&self, node: &Node) -> Option<Missed> {
        let has_changed = node.children_changed > self.since && node.children_made != 0;
        (has_changed && !self.is_recursive() && self.may_read(node))
            .then(|| (node.children_changed, Change::Children, self.path.clone()))
    }

    /// The watched node is not there, and its deletion may have been forgotten. A persistent
    /// watch's record says whether there was one.
    fn perhaps_deleted(&self, view: &View) -> Result<Result<Option<Missed>, Untold>, Fault> {
        let event = |zxid, change| Ok(Ok(Some((zxid, change, self.path.clone()))));
        if self.has_all_deletions {
            return Ok(Ok(None));
        }
        if !self.is_recursive() {
            let deleted = watches::last_deletion(view, &self.path)?;
            if deleted > self.since {
                return event(deleted, Change::Deleted);
            } else if self.was_recorded(view)? {
                return Ok(Ok(None));
            }
        }
        match self.latest_possible_deletion(view)? {
            None => Ok(Ok(None)),
            Some(zxid) if self.is_recursive() => event(zxid, Change::Children),
            Some(_) if view.has(Feature::PersistentWatchesAreRecorded) => Ok(Err(Untold)),
            // Until then no command can refuse a session.
            Some(zxid) => event(zxid, Change::Deleted),
        }
    }

    /// Whether the watch has been on record for as long as it has been missing changes.
    fn was_recorded(&self, view: &View) -> Result<bool, Fault> {
        Ok(watches::since(view, self.session, &self.path)?.is_some_and(|it| it <= self.since)
            || Session::load(view, self.session)?.is_some_and(|it| it.is_fully_recorded))
    }

    /// There is none if the nearest node above shows that it has lost no child.
    fn latest_possible_deletion(&self, view: &View) -> Result<Option<Zxid>, Fault> {
        let mut above = path::lineage(&self.path);
        let nearest = above.find_map(|path| Some((path, Node::load(view, path).transpose()?)));
        let Some((path, node)) = nearest else { return Ok(None) };
        let node = node?;
        Ok(self.may_have_lost_children(path, &node, true).then_some(node.children_changed))
    }

    /// The client is not told that such a node was made, so it must hear if another went before it.
    fn is_new_and_hidden(&self, node: &Node) -> bool {
        node.created.0 > self.since && !self.may_read(node)
    }

    fn may_read(&self, node: &Node) -> bool {
        node.acl.check(&self.who, READ).is_ok()
    }

    fn is_recursive(&self) -> bool {
        matches!(self.mode, AddMode::Recursive)
    }
}

pub(super) type Missed = (Zxid, Change, String);
