//! Lets a crowd of recursive watches that move at once share one walk of a large tree.
//!
//! Each watch is compared with its own view. An outline says when each node last changed, as of
//! that view or a later one. So it has every node that the watch must be told of, except those that
//! have been deleted since, of which the watch hears in the usual way.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use stratum_stack::{Fault, Handle, Read, View};

use crate::Namespace;
use crate::model::{Zxid, path};
use crate::tree::Node;

/// A recursive watch is compared with this many nodes at most.
const COMPARED_MAX: usize = 100_000;
/// Or with fewer, if their paths and ACLs come to this much.
const COMPARED_BYTES_MAX: usize = 16 << 20;
/// A smaller tree gets no outline. A read of this many has left the connection's thread.
const OUTLINED_MIN: usize = 2048;
/// To look one node up costs about as much as to walk over this many.
const LOOKUP_COST: usize = 8;
/// For each changed path, so that a long list of them leaves the connection's thread.
const PATH_WORK: u64 = 256;
/// Is spent before a walk that is known to be large, so that it waits for a long read's turn at once.
/// Otherwise each of a crowd would first walk as far as a short read may, and in vain.
const LONG_READ_WORK: u64 = 64 << 20;
const KEPT_BYTES_MAX: usize = 64 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Walk {
    Whole,
    /// The tree has too many nodes, and the rest were not looked at.
    Cut,
}

/// They are of use only to watches that are waiting, so they go with the last of those.
#[derive(Default)]
pub(super) struct SharedOutlines(Mutex<Weak<Outlines>>);

impl SharedOutlines {
    pub fn join(&self, handle: &Handle<Namespace>) -> Arc<Outlines> {
        let mut shared = self.0.lock();
        let (oldest_first, large_tops) = Default::default();
        let new = || Arc::new(Outlines { handle: handle.clone(), oldest_first, large_tops });
        let outlines = shared.upgrade().unwrap_or_else(new);
        *shared = Arc::downgrade(&outlines);
        outlines
    }
}

pub(super) struct Outlines {
    handle: Handle<Namespace>,
    oldest_first: Mutex<VecDeque<Arc<Outline>>>,
    large_tops: Mutex<BTreeSet<String>>,
}

struct Outline {
    top: String,
    position: u64,
    /// The nodes below `top`, by the last change to each or to its children.
    by_change: Vec<(Zxid, String)>,
    walk: Walk,
    bytes: usize,
}

impl Outlines {
    /// Visits at least the nodes below `top` that have changed after `since`, and those above them.
    /// A parent comes before its children.
    pub fn visit_changed(
        self: &Arc<Self>,
        view: &View,
        top: &str,
        since: Zxid,
        mut visit: impl FnMut(String, Node),
    ) -> Result<Walk, Fault> {
        let fits = |it: &&Arc<Outline>| it.top == top && it.position >= view.position().0;
        let outline = self.oldest_first.lock().iter().find(fits).cloned();
        if let Some(outline) = &outline
            && let Some(paths) = outline.few_changed(view, since)?
        {
            for path in paths {
                if let Some(node) = Node::load(view, path)? {
                    visit(path.into(), node);
                }
            }
            return Ok(outline.walk);
        }
        if self.large_tops.lock().contains(top) {
            view.spend(LONG_READ_WORK)?;
        }
        let mut count = 0;
        let walk = walk(view, top, |path, node| {
            count += 1;
            if count == OUTLINED_MIN {
                self.large_tops.lock().insert(top.into());
            }
            visit(path, node);
        })?;
        let has_company = Arc::strong_count(self) > 1;
        if count >= OUTLINED_MIN {
            self.handle.host().mark("namespace.walked_large_tree");
            // The newest view, so that it serves all who wait. It costs about what that walk did.
            if let (None, true, Ok(newest)) = (outline, has_company, self.handle.read_stale()) {
                self.keep(Outline::of(&newest, top)?);
            }
        }
        Ok(walk)
    }

    fn keep(&self, outline: Outline) {
        let mut kept = self.oldest_first.lock();
        kept.retain(|it| it.top != outline.top || it.position > outline.position);
        kept.push_back(Arc::new(outline));
        while kept.iter().map(|it| it.bytes).sum::<usize>() > KEPT_BYTES_MAX {
            kept.pop_front();
        }
    }
}

impl Outline {
    fn of(view: &View, top: &str) -> Result<Self, Fault> {
        let mut by_change = Vec::new();
        let walk = walk(view, top, |path, node| {
            by_change.push((node.modified.0.max(node.children_changed), path));
        })?;
        by_change.sort_unstable_by_key(|(zxid, _)| *zxid);
        let bytes = by_change.iter().map(|it| size_of_val(it) + it.1.len()).sum();
        Ok(Self { top: top.into(), position: view.position().0, by_change, walk, bytes })
    }

    /// With the nodes between them and the top. There are none if a walk would be quicker.
    fn few_changed(&self, view: &View, since: Zxid) -> Result<Option<BTreeSet<&str>>, Fault> {
        let changed = &self.by_change[self.by_change.partition_point(|(zxid, _)| *zxid <= since)..];
        let (mut paths, paths_max) = (BTreeSet::new(), self.by_change.len() / LOOKUP_COST);
        if changed.len() > paths_max {
            return Ok(None);
        }
        for (_, path) in changed {
            view.spend(PATH_WORK + path.len() as u64)?;
            let mut above = path::lineage(path).take_while(|it| it.len() > self.top.len());
            above.all(|it| paths.insert(it));
        }
        Ok((paths.len() <= paths_max).then_some(paths))
    }
}

/// In the order of their paths.
fn walk(view: &View, top: &str, mut visit: impl FnMut(String, Node)) -> Result<Walk, Fault> {
    let (mut count, mut bytes) = (0, 0);
    for row in Node::all_below(view, top) {
        let (path, node) = row?;
        bytes += path.len() + 32 * node.acl.entries();
        if count == COMPARED_MAX || bytes > COMPARED_BYTES_MAX {
            return Ok(Walk::Cut);
        }
        count += 1;
        visit(path, node);
    }
    Ok(Walk::Whole)
}
