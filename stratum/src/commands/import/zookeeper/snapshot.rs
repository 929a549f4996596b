//! A ZooKeeper snapshot: sessions, ACLs, the nodes from the root down, and a checksum.
//!
//! It was written while the tree changed. So it has every transaction up to the zxid in its name,
//! and parts of later ones.

use std::collections::HashMap;
use std::fs::File;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use stratum_namespace::machine::{Lifetime, NodeRecord};
use stratum_namespace::model::acl::Acl;
use stratum_namespace::model::{Data, SessionId, Zxid, path};

use super::archive::Archive;
use super::tree::Tree;
use super::wall_time;
use crate::commands::import::progress_bar;

const MAGIC: i32 = i32::from_be_bytes(*b"ZKSN");
const VERSION: i32 = 2;
const OPEN_ACL: i64 = -1;
const CONTAINER_OWNER: i64 = i64::MIN;
/// The owner of a TTL node is this, and then the TTL in 40 bits.
const TTL_OWNER: u64 = 0xff_0000;
const FOREIGN: &str = "it is no ZooKeeper snapshot, or it is compressed. Unpack a .gz with gunzip";
const DAMAGED: &str = "it is cut short or damaged; copy it again, or name an earlier snapshot";

/// Returns the highest zxid in it.
pub fn read(path: &Path, tree: Tree) -> anyhow::Result<Zxid> {
    let file = File::open(path)?;
    let bar = progress_bar("reading", Some(file.metadata()?.len()));
    let mut archive = Archive::new(file);
    let header: Option<(i32, i32, i64)> = archive.read()?;
    ensure!(matches!(header, Some((MAGIC, VERSION, _))), FOREIGN);
    let sessions: Vec<(i64, i32)> = archive.read()?.context(DAMAGED)?;
    sessions.into_iter().try_for_each(|(id, _timeout)| tree.open_session(SessionId(id)))?;
    let acls: Vec<(i64, Acl)> = archive.read()?.context(DAMAGED)?;
    let acls: HashMap<_, _> = acls.into_iter().chain([(OPEN_ACL, Acl::Open)]).collect();

    let mut highest = Zxid::default();
    loop {
        // The root's path is empty here, and a slash ends the list.
        let path: String = archive.read()?.context(DAMAGED)?;
        if path == path::ROOT {
            break;
        }
        let ((data, acl), (czxid, mzxid, ctime, mtime), versions, (owner, pzxid)): Stored =
            archive.read()?.context(DAMAGED)?;
        let (version, children_made, acl_version) = versions;
        highest = highest.max(czxid).max(mzxid).max(pzxid);
        tree.put(NodeRecord {
            path: if path.is_empty() { path::ROOT.into() } else { path },
            data,
            lifetime: lifetime_of(owner, tree)?,
            // One that is newer than the list of ACLs is in the log. An empty one is never imported.
            acl: acls.get(&acl).cloned().unwrap_or(Acl::Listed(Vec::new())),
            acl_version,
            created: (czxid, wall_time(ctime)),
            modified: (mzxid, wall_time(mtime)),
            version,
            children_made,
            children_changed: pzxid,
        })?;
        bar.set_position(archive.position());
    }
    let checksum = archive.checksum();
    ensure!(archive.read()? == Some((checksum, path::ROOT.to_owned())), DAMAGED);
    Ok(highest)
}

type Stored = ((Data, i64), (Zxid, Zxid, i64, i64), (i32, i32, i32), (i64, Zxid));

fn lifetime_of(owner: i64, tree: Tree) -> anyhow::Result<Lifetime> {
    let (session, bits) = (SessionId(owner), owner.cast_unsigned());
    Ok(match owner {
        0 => Lifetime::Persistent,
        CONTAINER_OWNER => Lifetime::Container,
        // The sessions of server 255 may look the same.
        _ if bits >> 40 == TTL_OWNER && !tree.has_session(session)? => {
            Lifetime::Ttl(Duration::from_millis(bits ^ (TTL_OWNER << 40)))
        }
        _ => Lifetime::Ephemeral(session),
    })
}

/// What ZooKeeper stores as the owner of such a node.
pub fn owner_for(lifetime: Lifetime) -> i64 {
    match lifetime {
        Lifetime::Persistent => 0,
        Lifetime::Container => CONTAINER_OWNER,
        Lifetime::Ttl(ttl) => (TTL_OWNER << 40 | ttl.as_millis() as u64).cast_signed(),
        Lifetime::Ephemeral(session) => session.0,
    }
}
