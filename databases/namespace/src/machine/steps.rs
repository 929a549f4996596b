//! Creating, changing and deleting nodes.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use stratum_stack::{Feature, Read};

use super::{Create, Edit, Effect, Event, Step, TtlQuota, roots};
use crate::model::acl::permission::{ADMIN, CREATE, DELETE, READ, WRITE};
use crate::model::acl::{Acl, Credentials};
use crate::model::{Change, Checked, Code, SessionId, path};
use crate::tree::{Ending, Lifetime, Node, children, ephemerals, ttl_counts, watches};

/// ZooKeeper keeps a TTL in 40 bits.
const TTL_MILLISECONDS_MAX: i64 = (1 << 40) - 1;

impl Edit<'_> {
    pub(super) fn read_ahead<Body>(&self, steps: &[Step<impl AsRef<str>, Body>]) {
        let named = || steps.iter().flat_map(Step::paths_read).map(Node::range_of_row).collect();
        if let Some(ahead) = self.txn.read_ahead(named) {
            // Or a multi that fails at once could have any number of rows read.
            let mut seen = BTreeSet::new();
            let mut can_go = |path| Node::is_at_hand(&ahead, path) && seen.insert(path);
            let losing_a_child = steps.iter().filter_map(|step| match step {
                Step::Delete { path, .. } if can_go(path.as_ref()) => {
                    Some(path::split(path.as_ref()).ok()?.0)
                }
                _ => None,
            });
            children::read_ahead_for_removals(&ahead, losing_a_child);
        }
    }

    pub(super) fn take_step(
        &mut self,
        step: &Step<impl AsRef<str>, impl AsRef<[u8]>>,
        session: SessionId,
        who: &Credentials,
    ) -> Checked<Effect> {
        let path = step.path();
        match step {
            Step::Create(create) => self.create(create, session, who),
            Step::Delete { version, .. } => self.delete(path, *version, who),
            Step::SetData { data, version, .. } => {
                self.set_data(path, data.as_ref().map(AsRef::as_ref), *version, who)
            }
            Step::SetAcl { acl, version, .. } => self.set_acl(path, acl, *version, who),
            Step::Check { version, .. } => {
                path::validate(path)?;
                check_version(self.open(path, who, READ)?.version, *version)?;
                Ok(Effect::Done)
            }
        }
    }

    fn create(
        &mut self,
        create: &Create<impl AsRef<str>, impl AsRef<[u8]>>,
        session: SessionId,
        who: &Credentials,
    ) -> Checked<Effect> {
        let (lifetime, is_sequential) = create.mode(session)?;
        let stem = create.path.as_ref();
        let (parent_path, name) = path::split(stem)?;
        let acl = self.resolve(&create.acl, who)?;
        let mut parent = self.open(parent_path, who, CREATE)?;
        let path =
            if is_sequential { format!("{stem}{:010}", parent.children_made) } else { stem.into() };
        let name = &path[stem.len() - name.len()..];
        path::validate(&path)?;
        if self.load(&path)?.is_some() {
            return Err(Code::NodeExists.into());
        }
        self.check_is_no_quota(&path)?;
        if let Lifetime::Ephemeral(_) = parent.lifetime {
            return Err(Code::NoChildrenForEphemerals.into());
        }

        let mut node = Node::new(lifetime, acl, (self.zxid, self.time_for(lifetime)));
        let data = create.data.as_ref().map(|it| Bytes::copy_from_slice(it.as_ref()));
        let data_apart = node.set_data(self.txn, &path, data);
        children::add(self.txn, parent_path, &mut parent, name, &mut node);
        node.save(self.txn, &path);
        self.totals.nodes += 1;
        if let Lifetime::Ephemeral(owner) = lifetime {
            ephemerals::add(self.txn, owner, &path);
            self.totals.ephemerals += 1;
        }
        self.renew(&path, &node);
        let stat = node.stat();
        self.announce(Change::Created, &path, node, data_apart.map(Some));
        parent.children_made = parent.children_made.wrapping_add(1);
        self.save_parent(parent_path, parent);
        Ok(Effect::Created(path, stat))
    }

    pub(super) fn count_ttl_node(&mut self, path: &str, quota: &TtlQuota) -> Checked {
        let own = ttl_counts::add(self.txn, &mut self.totals, path, &quota.client)?;
        if own > quota.client_nodes_max || self.totals.ttl_nodes > quota.nodes_max {
            return Err(Code::QuotaExceeded.into());
        }
        Ok(())
    }

    fn resolve(&self, acl: &Acl, who: &Credentials) -> Checked<Acl> {
        self.txn.spend(2 * acl.work(0))?;
        Ok(acl.resolve(who)?)
    }

    fn delete(&mut self, path: &str, version: i32, who: &Credentials) -> Checked<Effect> {
        if roots::is_root(path) {
            return Err(Code::BadArguments.into());
        }
        let parent = self.open(path::split(path)?.0, who, DELETE)?;
        let node = self.load(path)?.ok_or(Code::NoNode)?;
        check_version(node.version, version)?;
        self.check_children_are_live(path, &node)?;
        if node.child_count() > 0 {
            return Err(Code::NotEmpty.into());
        }
        self.unlink(path, node, parent)?;
        Ok(Effect::Done)
    }

    /// Deletes a childless node on nobody's authority.
    pub(super) fn remove(&mut self, path: &str, node: Node) -> Checked {
        let parent = Node::load_known(self.txn, path::split(path)?.0)?;
        self.unlink(path, node, parent)
    }

    fn unlink(&mut self, path: &str, node: Node, mut parent: Node) -> Checked {
        let (parent_path, _) = path::split(path)?;
        let counts = (&mut self.totals, &mut self.moved_bytes);
        children::remove(self.txn, counts, (parent_path, &mut parent), (path, &node))?;
        node.erase(self.txn, path);
        self.totals.nodes -= 1;
        match node.lifetime {
            Lifetime::Persistent => {}
            Lifetime::Ephemeral(owner) => {
                ephemerals::remove(self.txn, owner, path);
                self.totals.ephemerals -= 1;
            }
            Lifetime::Container => self.cancel_reaping(path),
            Lifetime::Ttl(_) => {
                self.cancel_reaping(path);
                if self.txn.has(Feature::TtlNodesAreCounted) {
                    ttl_counts::remove(self.txn, &mut self.totals, path)?;
                }
            }
        }
        self.note_ending(path, &node, true);
        if self.totals.watches > 0 {
            watches::note_deletion(self.txn, path, self.zxid)?;
        }
        self.announce(Change::Deleted, path, node, None);
        self.schedule_reaping(parent_path, &parent);
        self.save_parent(parent_path, parent);
        Ok(())
    }

    fn note_ending(&mut self, path: &str, node: &Node, is_deletion: bool) {
        if let Some(endings) = &mut self.totals.endings {
            let ending = Ending { path: path.into(), acl: node.acl.clone(), is_deletion };
            endings.add(self.txn, self.zxid, ending);
        }
    }

    fn save_parent(&mut self, path: &str, mut parent: Node) {
        parent.children_changed = self.zxid;
        // Only a long multi gets so far.
        if self.txn.has(Feature::ParentDataIsSetApart) && self.txn.is_step_over() {
            parent.set_data_apart(self.txn, path);
        }
        parent.save(self.txn, path);
        self.announce(Change::Children, path, parent, None);
    }

    fn set_data(
        &mut self,
        path: &str,
        data: Option<&[u8]>,
        version: i32,
        who: &Credentials,
    ) -> Checked<Effect> {
        path::validate(path)?;
        let mut node = self.open(path, who, WRITE)?;
        check_version(node.version, version)?;
        self.check_is_no_quota(path)?;
        self.check_children_are_live(path, &node)?;
        node.version = node.version.wrapping_add(1);
        node.modified = (self.zxid, self.time_for(node.lifetime));
        let data_apart = node.set_data(self.txn, path, data.map(Bytes::copy_from_slice));
        node.save(self.txn, path);
        self.renew(path, &node);
        let stat = node.stat();
        self.announce(Change::Data, path, node, data_apart.map(Some));
        Ok(Effect::Updated(stat))
    }

    fn set_acl(
        &mut self,
        path: &str,
        acl: &Acl,
        version: i32,
        who: &Credentials,
    ) -> Checked<Effect> {
        path::validate(path)?;
        let acl = self.resolve(acl, who)?;
        let mut node = self.open(path, who, ADMIN)?;
        check_version(node.acl_version, version)?;
        self.check_children_are_live(path, &node)?;
        node.acl_version = node.acl_version.wrapping_add(1);
        self.note_ending(path, &node, false);
        let old = std::mem::replace(&mut node.acl, acl).into();
        node.save(self.txn, path);
        let (stat, image) = (node.stat(), self.image_of(node, None));
        self.events.push(Event::AclReplaced { zxid: self.zxid, path: path.into(), old, image });
        Ok(Effect::Updated(stat))
    }
}

fn check_version(current: i32, expected: i32) -> Result<(), Code> {
    if expected == -1 || expected == current { Ok(()) } else { Err(Code::BadVersion) }
}

impl<Path: AsRef<str>, Body> Step<Path, Body> {
    fn path(&self) -> &str {
        let (Self::Create(Create { path, .. })
        | Self::Delete { path, .. }
        | Self::SetData { path, .. }
        | Self::SetAcl { path, .. }
        | Self::Check { path, .. }) = self;
        path.as_ref()
    }

    /// Of the nodes that its path alone decides.
    pub(super) fn paths_read(&self) -> impl Iterator<Item = &str> {
        let opens_parent = matches!(self, Self::Create(_) | Self::Delete { .. });
        let parent = opens_parent.then(|| path::split(self.path()).ok()).flatten();
        parent.map(|(parent, _)| parent).into_iter().chain([self.path()])
    }

    pub(crate) fn has_ttl(&self) -> bool {
        matches!(self, Self::Create(create) if create.ttl >= 0)
    }

    /// To set a node's data renews any TTL that it has.
    pub(crate) fn may_start_ttl(&self) -> bool {
        self.has_ttl() || matches!(self, Self::SetData { .. })
    }
}

impl<Path, Body> Create<Path, Body> {
    pub(crate) fn is_ephemeral(&self) -> bool {
        matches!(self.flags, 1 | 3)
    }

    /// The node's lifetime, and whether its name gets a number.
    fn mode(&self, session: SessionId) -> Result<(Lifetime, bool), Code> {
        let lifetime = match (self.flags, self.ttl) {
            (0 | 2, ..0) => Lifetime::Persistent,
            (1 | 3, ..0) => Lifetime::Ephemeral(session),
            (4, ..0) => Lifetime::Container,
            (5 | 6, 1..=TTL_MILLISECONDS_MAX) => {
                Lifetime::Ttl(Duration::from_millis(self.ttl as u64))
            }
            _ => return Err(Code::BadArguments),
        };
        Ok((lifetime, matches!(self.flags, 2 | 3 | 6)))
    }
}
