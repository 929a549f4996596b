//! The ACLs above a node, as they were when it changed.
//!
//! A recursive watch hears only of the nodes that its client could find by listing, from the watched
//! one down. Applying a command does not read those ACLs, so the hub does, for the changes that such
//! a watch covers. It has the view after an apply batch, and the batch's events say what was before.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use stratum_stack::{BriefReader, Played, Slow, View};

use super::clients::acl_bytes;
use super::unread::{Reading, Step, Unread};
use crate::machine::{Event, Notice};
use crate::model::acl::{Acl, Credentials, permission::READ};
use crate::model::{Change, path};
use crate::tree::Node;

/// Bounds the look-ups for one apply batch, since they hold the hub's lock. It is room for about
/// 60,000 different ancestors.
const WORK_MAX: usize = 16 << 20;
/// Besides the bytes of the path, and the ACL.
const LOOK_UP_WORK: usize = 224;

/// The ancestors of a node that not everyone may list.
#[derive(Clone)]
pub(in crate::frontend) enum Restrictions {
    None,
    /// The nearest of them.
    Some(Arc<Restricted>),
    /// They could not be read, or were too much work.
    Unknown,
    /// They are being read from the disk, or were when the notice was posted.
    Late(Arc<Unread>),
}

pub(in crate::frontend) struct Restricted {
    pub path_length: usize,
    pub acl: Arc<Acl>,
    pub(super) above: Restrictions,
    /// Of its ACL and all those above.
    bytes: usize,
}

impl Restrictions {
    /// With one more, below the others.
    pub(super) fn and(self, path_length: usize, acl: Arc<Acl>) -> Self {
        let bytes = self.bytes() + acl_bytes(&acl);
        Self::Some(Arc::new(Restricted { path_length, acl, above: self, bytes }))
    }

    pub(super) fn bytes(&self) -> usize {
        self.nearest().map_or(0, |it| it.bytes)
    }

    /// They are [`Late`](Self::Late) only if they have yet to come.
    pub fn so_far(&self) -> &Self {
        if let Self::Late(unread) = self { unread.found().unwrap_or(self) } else { self }
    }

    pub fn awaited(&self) -> Option<&Arc<Unread>> {
        if let Self::Late(unread) = self.so_far() { Some(unread) } else { None }
    }

    /// Nearest first.
    pub fn iter(&self) -> impl Iterator<Item = &Restricted> {
        std::iter::successors(self.nearest(), |it| it.above.nearest())
    }

    fn nearest(&self) -> Option<&Restricted> {
        if let Self::Some(nearest) = self { Some(nearest) } else { None }
    }
}

/// Goes through one apply batch. Show it every event, in order, with [`pass`](Self::pass).
pub(super) struct Ancestors<'a> {
    view: &'a View,
    /// By path, the ACLs that later events of the batch end. The first is in force.
    ending: HashMap<&'a str, VecDeque<&'a Arc<Acl>>>,
    /// What holds for the children of each path.
    known: HashMap<&'a str, Restrictions>,
    work: usize,
    may_wait_for_disk: bool,
    /// It is empty until a row is cold.
    later: Vec<Step>,
}

impl<'a> Ancestors<'a> {
    pub fn before(played: &'a Played<Event>, may_wait_for_disk: bool) -> Self {
        Self::new(&played.view, played.events.iter().filter_map(ended_acl), may_wait_for_disk)
    }

    /// For any run of events that led to `view`, and `ended` these ACLs.
    pub fn new(
        view: &'a View,
        ended: impl Iterator<Item = (&'a str, &'a Arc<Acl>)>,
        may_wait_for_disk: bool,
    ) -> Self {
        let mut ending = HashMap::<_, VecDeque<_>>::default();
        for (path, acl) in ended {
            ending.entry(path).or_default().push_back(acl);
        }
        Self {
            view,
            ending,
            known: HashMap::default(),
            work: 0,
            may_wait_for_disk,
            later: Vec::new(),
        }
    }

    /// What is left to be [read aside](super::unread).
    pub fn finish(self) -> Option<Reading> {
        (!self.later.is_empty()).then(|| Reading { view: self.view.clone(), steps: self.later })
    }

    pub fn pass(&mut self, event: &'a Event) {
        if let Some((path, _)) = ended_acl(event) {
            self.end_acl(path, matches!(event, Event::Node(..)));
        }
    }

    pub fn end_acl(&mut self, path: &'a str, is_deletion: bool) {
        let ended = self.ending.entry(path).or_default().pop_front();
        if let Some(acl) = ended.filter(|_| !self.later.is_empty()) {
            self.later.push(Step::EndAcl { path: path.into(), acl: acl.clone(), is_deletion });
        }
        match is_deletion {
            // A node that is deleted has nothing below it.
            true => drop(self.known.remove(path)),
            false => self.known = HashMap::default(),
        }
    }

    pub fn of(&mut self, notice: &'a Arc<Notice>) -> Restrictions {
        let found = self.above(&notice.path);
        let Restrictions::Late(_) = found else { return found };
        let unread = Arc::<Unread>::default();
        self.later.push(Step::LookUp(notice.clone(), unread.clone()));
        Restrictions::Late(unread)
    }

    fn above(&mut self, path: &'a str) -> Restrictions {
        let above = || path::lineage(path).skip(1);
        let unknown = Vec::from_iter(above().take_while(|it| !self.known.contains_key(it)));
        let nearest_known = above().nth(unknown.len());
        let mut found = nearest_known.map_or(Restrictions::None, |it| self.known[it].clone());
        for ancestor in unknown.into_iter().rev() {
            if let Restrictions::Late(_) = found {
                break;
            }
            match self.acl_of(ancestor) {
                Ok(None) => return Restrictions::Unknown,
                Ok(Some(acl)) if acl.check(&Credentials::default(), READ).is_ok() => {}
                Ok(Some(acl)) => found = found.and(ancestor.len(), acl),
                Err(Cold) => found = Restrictions::Late(Arc::default()),
            }
            self.known.insert(ancestor, found.clone());
        }
        found
    }

    fn acl_of(&mut self, path: &str) -> Result<Option<Arc<Acl>>, Cold> {
        self.work += LOOK_UP_WORK + path.len();
        if self.work > WORK_MAX {
            return Ok(None);
        }
        if let Some(&acl) = self.ending.get(path).and_then(VecDeque::front) {
            return Ok(Some(acl.clone()));
        }
        let load = |view: &View| Node::load(view, path);
        let loaded = match BriefReader::new(self.view.clone()).read_at_once(load) {
            Err(Slow::Cold) if !self.may_wait_for_disk => return Err(Cold),
            brief => brief.unwrap_or_else(|_| load(self.view)),
        };
        let Ok(Some(Node { acl, .. })) = loaded else { return Ok(None) };
        self.work += acl_bytes(&acl).max(acl.work(0) as usize);
        Ok(Some(Arc::new(acl)))
    }
}

struct Cold;

fn ended_acl(event: &Event) -> Option<(&str, &Arc<Acl>)> {
    match event {
        Event::Node(it, _) if it.change == Change::Deleted => Some((&it.path, &it.acl)),
        Event::AclReplaced { path, old, .. } => Some((path, old)),
        _ => None,
    }
}
