//! The digest of the whole tree, which ZooKeeper logs after each transaction from 3.6 on.

use stratum_namespace::machine::NodeRecord;
use stratum_namespace::protocol::jute::Input;

use super::snapshot::owner_for;
use super::tree::Tree;

const VERSION: i32 = 2;

/// The sum of the nodes' checksums.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Digest(i64);

impl Digest {
    /// `rest` is what a record has after its transaction.
    pub fn stated_in(mut rest: Input) -> Option<Self> {
        let (version, sum): (i32, i64) = rest.read().ok()?;
        (version == VERSION && rest.0.is_empty()).then_some(Self(sum))
    }

    pub fn of(tree: Tree) -> anyhow::Result<Self> {
        tree.nodes().try_fold(Self(0), |Self(sum), node| {
            Ok(Self(sum.wrapping_add(checksum_of(&node?).into())))
        })
    }
}

fn checksum_of(node: &NodeRecord) -> u32 {
    if node.path.starts_with("/zookeeper/") {
        return 0;
    }
    let ((czxid, ctime), (mzxid, mtime)) = (node.created, node.modified);
    let mut crc = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32IsoHdlc);
    crc.update(node.path.trim_end_matches('/').as_bytes());
    crc.update(node.data.as_deref().unwrap_or_default());
    crc.update([czxid, mzxid, node.children_changed].map(|it| it.0.to_be_bytes()).as_flattened());
    crc.update([ctime, mtime].map(|it| it.0.to_be_bytes()).as_flattened());
    let versions = [node.version, node.children_made, node.acl_version];
    crc.update(versions.map(i32::to_be_bytes).as_flattened());
    crc.update(&owner_for(node.lifetime).to_be_bytes());
    crc.finalize() as u32
}
