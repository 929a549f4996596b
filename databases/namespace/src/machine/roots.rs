//! The nodes that ZooKeeper is born with, which cannot be deleted.

use bytes::Bytes;
use stratum_stack::Feature;

use super::Edit;
use crate::model::acl::{Acl, Grant, permission};
use crate::model::path::{self, ROOT};
use crate::model::{Change, Checked, Code};
use crate::tree::{Lifetime, Node, children};

pub(super) const SYSTEM: &str = "/zookeeper";
pub(crate) const CONFIG: &str = "/zookeeper/config";
const QUOTA: &str = "/zookeeper/quota";

pub(super) fn is_root(path: &str) -> bool {
    [ROOT, SYSTEM, CONFIG, QUOTA].contains(&path)
}

/// How many children a node is born with. As in ZooKeeper, they do not count as made.
pub(crate) fn planted_children(path: &str) -> u32 {
    match path {
        ROOT => 1,
        SYSTEM => 2,
        _ => 0,
    }
}

impl Edit<'_> {
    /// Runs with the first command. Nobody can read before that, since a reader needs a session.
    pub(super) fn plant_roots(&mut self) {
        let blank = Node::new(Lifetime::Persistent, Acl::Open, Default::default());
        let [mut root, mut system, mut config, mut quota] = [(); 4].map(|()| blank.clone());
        config.acl = vec![Grant::to_anyone(permission::READ)].into();
        config.acl_version = -1;
        self.adopt(&mut root, SYSTEM, &mut system);
        self.adopt(&mut system, CONFIG, &mut config);
        self.adopt(&mut system, QUOTA, &mut quota);
        for (path, mut node) in [(ROOT, root), (SYSTEM, system), (CONFIG, config), (QUOTA, quota)] {
            node.set_data(self.txn, path, Some(Bytes::new()));
            node.save(self.txn, path);
            self.totals.nodes += 1;
        }
    }

    /// As in ZooKeeper, a last line gives the list's version, which is its zxid.
    pub(super) fn list_servers(&mut self, mut lines: String) -> Checked {
        let mut node = Node::load(self.txn, CONFIG)?.ok_or(Code::NoNode)?;
        if !lines.is_empty() {
            lines += &format!("version={:x}", self.zxid.0);
        }
        node.modified = (self.zxid, self.txn.now());
        let data = Some(Bytes::from(lines));
        node.set_data(self.txn, CONFIG, data.clone());
        node.save(self.txn, CONFIG);
        self.announce(Change::Data, CONFIG, node, Some(data));
        Ok(())
    }

    /// ZooKeeper's quotas are set by writing below this node. Nothing here would act on one.
    pub(super) fn check_is_no_quota(&self, path: &str) -> Result<(), Code> {
        let is_quota = path.strip_prefix(QUOTA).is_some_and(|rest| rest.starts_with('/'));
        if is_quota && self.txn.has(Feature::NamespaceRefusesQuotas) {
            Err(Code::Unimplemented)
        } else {
            Ok(())
        }
    }

    fn adopt(&mut self, parent: &mut Node, path: &str, child: &mut Node) {
        let (parent_path, name) = path::split(path).expect("these paths are constants");
        children::add(self.txn, parent_path, parent, name, child);
    }
}
