//! Replays ZooKeeper's transaction logs over a snapshot.
//!
//! A transaction has the values that it leads to, and not the differences. So whatever parts of it
//! the snapshot has already, the last to write a field leaves it right.

use std::fs::File;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use stratum_namespace::machine::{Lifetime, NodeRecord};
use stratum_namespace::model::acl::Acl;
use stratum_namespace::model::{Data, SessionId, Zxid, path};
use stratum_namespace::protocol::jute::{Decode, Garbled, Input};
use stratum_namespace::protocol::opcode::{
    CHECK, CLOSE_SESSION, CREATE, CREATE_CONTAINER, CREATE_TTL, CREATE2, DELETE, ERROR, MULTI,
    RECONFIG, SET_ACL, SET_DATA,
};
use stratum_stack::WallTime;

use super::archive::Archive;
use super::digest::Digest;
use super::history::History;
use super::tree::Tree;
use super::wall_time;
use crate::commands::import::progress_bar;

const MAGIC: i32 = i32::from_be_bytes(*b"ZKLG");
const VERSION: i32 = 2;
/// Only logs have these two.
const CREATE_SESSION: i32 = -10;
const DELETE_CONTAINER: i32 = 20;
const DAMAGED: &str = "it is cut short or damaged; copy it again";

/// Applies the transactions that `history` lacks.
pub fn replay(path: &Path, tree: Tree, history: &mut History) -> anyhow::Result<()> {
    let (mut archive, bar) = (Archive::new(File::open(path)?), progress_bar("replaying", None));
    if path.metadata()?.len() > 0 {
        let header: (i32, i32, i64) = archive.read()?.context(DAMAGED)?;
        ensure!(matches!(header, (MAGIC, VERSION, _)), "it is no ZooKeeper transaction log");
    }
    let mut is_empty = true;
    let flaw = loop {
        let bytes = match read_next(&mut archive)? {
            Next::Record(bytes) => bytes,
            Next::Torn => break Some("ends with an unfinished record"),
            _ if is_empty => break Some("is empty"),
            Next::Nothing => break Some("lacks the zeros that end a log"),
            Next::Padding => break None,
        };
        let mut input = Input(&bytes);
        let (session, _xid, zxid, time, kind): (_, i32, Zxid, _, _) = field(&mut input)?;
        if is_empty {
            history.begin_log_at(zxid);
        }
        if history.advance_to(zxid)? {
            let (session, stamp) = (SessionId(session), (zxid, wall_time(time)));
            Transaction { tree, session, stamp }.apply(kind, &mut input)?;
            if !matches!(kind, CHECK | ERROR) {
                history.digest = Digest::stated_in(input);
            }
        }
        is_empty = false;
        bar.inc(1);
    };
    if let Some(flaw) = flaw {
        history.doubt(format!("{} {flaw}", path.display()));
    }
    Ok(())
}

/// A log is filled with zeros before it is written.
enum Next {
    Record(bytes::Bytes),
    /// More zeros than begin any record, and nothing else.
    Padding,
    /// Part of a record, and then zeros. A crash leaves that, but so may a failed copy.
    Torn,
    /// The file is cut, or else ZooKeeper truncated it or wrote past the padding.
    Nothing,
}

fn read_next(archive: &mut Archive<File>) -> anyhow::Result<Next> {
    let end = match archive.read::<(i64, Data, Marker)>()? {
        Some((checksum, Some(bytes), Marker(b'B'))) => {
            ensure!(checksum == i64::from(adler2::adler32_slice(&bytes)), DAMAGED);
            return Ok(Next::Record(bytes));
        }
        Some((0, Some(bytes), Marker(0))) if bytes.is_empty() => Next::Padding,
        Some((checksum, Some(bytes), Marker(0))) if !begins_whole(&bytes, checksum) => Next::Torn,
        Some(_) => bail!(DAMAGED),
        None => Next::Nothing,
    };
    ensure!(archive.has_only_zeros_left()?, DAMAGED);
    Ok(end)
}

/// Whether a record ends sooner than its length says.
fn begins_whole(bytes: &[u8], checksum: i64) -> bool {
    let mut sum = adler2::Adler32::new();
    bytes.chunk_by(|_, &next| next != b'B').any(|piece| {
        let is_after_record = i64::from(sum.checksum()) == checksum;
        sum.write_slice(piece);
        is_after_record
    })
}

/// The byte that ends a record.
struct Marker(u8);

impl Decode for Marker {
    fn decode(input: &mut Input) -> Result<Self, Garbled> {
        input.0.split_off_first().map(|&byte| Self(byte)).ok_or(Garbled)
    }
}

fn field<T: Decode>(input: &mut Input) -> anyhow::Result<T> {
    input.read().ok().context("it has a transaction in an unknown form")
}

struct Transaction<'a> {
    tree: Tree<'a>,
    session: SessionId,
    stamp: (Zxid, WallTime),
}

impl Transaction<'_> {
    fn apply(&self, kind: i32, input: &mut Input) -> anyhow::Result<()> {
        if kind != MULTI {
            return self.apply_one(kind, input);
        }
        let steps: Vec<(i32, Data)> = field(input)?;
        if steps.iter().any(|(kind, _)| *kind == ERROR) {
            return Ok(());
        }
        let apply =
            |(kind, body): (_, Data)| self.apply_one(kind, &mut Input(&body.unwrap_or_default()));
        steps.into_iter().try_for_each(apply)
    }

    fn apply_one(&self, kind: i32, input: &mut Input) -> anyhow::Result<()> {
        match kind {
            CREATE | CREATE2 | CREATE_CONTAINER | CREATE_TTL => self.create(kind, input),
            DELETE | DELETE_CONTAINER => self.delete(&field::<String>(input)?),
            SET_DATA | RECONFIG => {
                let (path, data, version): (String, _, _) = field(input)?;
                self.update(&path, |it| {
                    (it.data, it.version, it.modified) = (data, version, self.stamp)
                })
            }
            SET_ACL => {
                let (path, acl, version): (String, _, _) = field(input)?;
                self.update(&path, |it| (it.acl, it.acl_version) = (acl, version))
            }
            CREATE_SESSION => {
                let _timeout: i32 = field(input)?;
                self.tree.open_session(self.session)
            }
            CLOSE_SESSION => {
                // From 3.6 on it lists its nodes, which the snapshot may lack already.
                let listed: Vec<String> = input.read().unwrap_or_default();
                let owned = self.tree.close_session(self.session)?;
                listed.iter().chain(&owned).try_for_each(|path| self.delete(path))
            }
            CHECK | ERROR => Ok(()),
            _ => bail!("it has a transaction of the unknown type {kind}"),
        }
    }

    fn create(&self, kind: i32, input: &mut Input) -> anyhow::Result<()> {
        let (path, data, acl): (String, Data, Acl) = field(input)?;
        let is_ephemeral = matches!(kind, CREATE | CREATE2) && field(input)?;
        let siblings_made = field(input)?;
        let lifetime = match kind {
            CREATE_CONTAINER => Lifetime::Container,
            CREATE_TTL => Lifetime::Ttl(Duration::from_millis(field::<i64>(input)?.unsigned_abs())),
            _ if is_ephemeral => Lifetime::Ephemeral(self.session),
            _ => Lifetime::Persistent,
        };
        let (zxid, _) = self.stamp;
        self.update_parent(&path, |it| {
            (it.children_made, it.children_changed) = (siblings_made, zxid)
        })?;
        self.tree.put(NodeRecord {
            path,
            data,
            lifetime,
            acl,
            acl_version: 0,
            created: self.stamp,
            modified: self.stamp,
            version: 0,
            children_made: 0,
            children_changed: zxid,
        })
    }

    fn delete(&self, path: &str) -> anyhow::Result<()> {
        self.update_parent(path, |it| it.children_changed = self.stamp.0)?;
        self.tree.delete(path)
    }

    fn update_parent(
        &self,
        path: &str,
        change: impl FnOnce(&mut NodeRecord),
    ) -> anyhow::Result<()> {
        path::split(path).map_or(Ok(()), |(parent, _)| self.update(parent, change))
    }

    /// The snapshot lacks a node that a later transaction deletes.
    fn update(&self, path: &str, change: impl FnOnce(&mut NodeRecord)) -> anyhow::Result<()> {
        let Some(mut node) = self.tree.get(path)? else { return Ok(()) };
        change(&mut node);
        self.tree.put(node)
    }
}
