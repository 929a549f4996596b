//! The keys and leases in an etcd snapshot, which is a bbolt file and then its SHA-256.

use std::fs::File;
use std::os::unix::fs::FileExt;

use anyhow::{Context, ensure};
use aws_lc_rs::digest::{self, SHA256, SHA256_OUTPUT_LEN};
use bytes::Bytes;
use prost::Message;
use stratum_kv::machine::Record;
use stratum_kv::pb::KeyValue;

use super::bolt::Bolt;
use crate::commands::import::scratch::{RECORDS, Scratch};
use crate::commands::import::{Reading, counted, progress_bar};

const KEYS: [u8; 2] = [RECORDS, b'k'];
const LEASES: [u8; 2] = [RECORDS, b'l'];
const FOREIGN: &str = "it is no etcd snapshot; make one with `etcdctl snapshot save`";
const CHUNK_BYTES: u64 = 1 << 20;

pub struct Contents {
    pub revision: i64,
    pub keys: u64,
    /// In order.
    pub leases: Vec<i64>,
    users: u64,
    roles: u64,
}

#[derive(Message)]
struct Lease {
    #[prost(int64, tag = "1")]
    id: i64,
    #[prost(int64, tag = "2")]
    ttl: i64,
}

/// Leaves each key's last version in `scratch`.
pub fn read(file: &File, scratch: &Scratch) -> anyhow::Result<Contents> {
    let bolt = Bolt::open(file)?.context(FOREIGN)?;
    check_hash(file)?;
    let (mut revision, bar) = (1, progress_bar("reading", None));
    // The key of a change is its revision, and ends with a `t` if it is a deletion.
    let has_keys = bolt.for_each("key", |stamp, change| {
        revision = revision.max(revision_in(&stamp)?);
        let KeyValue { key, create_revision, mod_revision, version, value, lease } =
            KeyValue::decode(change).context(FOREIGN)?;
        let row = [&KEYS[..], &key].concat();
        bar.inc(1);
        match stamp.get(17) {
            Some(b't') => scratch.delete(&row),
            // No client can put this. A restore with `--bump-revision` does, to hold its revision.
            _ if key.is_empty() => Ok(()),
            _ => scratch.put(
                &row,
                &Record::Key { key, value, create_revision, mod_revision, version, lease },
            ),
        }
    })?;
    // A compaction may have taken the last changes, if those were deletions.
    let has_meta = bolt.for_each("meta", |name, value| {
        if name == "finishedCompactRev" || name == "scheduledCompactRev" {
            revision = revision.max(revision_in(&value)?);
        }
        Ok(())
    })?;
    ensure!(has_keys && has_meta, FOREIGN);

    let mut leases = Vec::new();
    bolt.for_each("lease", |_, lease| {
        let Lease { id, ttl } = Lease::decode(lease).context(FOREIGN)?;
        leases.push(id);
        let row = [&LEASES[..], &id.to_be_bytes()].concat();
        scratch.put(&row, &Record::Lease { id, ttl_seconds: ttl })
    })?;
    leases.sort();
    let (users, roles) = (count(&bolt, "authUsers")?, count(&bolt, "authRoles")?);
    Ok(Contents { revision, keys: scratch.count(&KEYS)?, leases, users, roles })
}

impl Contents {
    pub fn describe(&self) -> Reading {
        let (keys, leases) =
            (counted(self.keys, "key"), counted(self.leases.len() as u64, "lease"));
        let (users, roles) = (counted(self.users, "user"), counted(self.roles, "role"));
        let logins = format!("{users} and {roles}; add them again with etcdctl");
        Reading {
            last_token: self.revision.unsigned_abs(),
            contents: format!("{keys} and {leases}, as of revision {}", self.revision),
            omissions: Vec::from_iter((self.users + self.roles > 0).then_some(logins)),
        }
    }
}

fn revision_in(stamp: &Bytes) -> anyhow::Result<i64> {
    Ok(i64::from_be_bytes(*stamp.first_chunk().context(FOREIGN)?))
}

fn count(bolt: &Bolt, bucket: &str) -> anyhow::Result<u64> {
    let mut count = 0;
    bolt.for_each(bucket, |_, _| {
        count += 1;
        Ok(())
    })?;
    Ok(count)
}

fn check_hash(file: &File) -> anyhow::Result<()> {
    let end = file.metadata()?.len().saturating_sub(SHA256_OUTPUT_LEN as u64);
    let (mut hash, bar) = (digest::Context::new(&SHA256), progress_bar("hashing", Some(end)));
    let (mut chunk, mut stated) = (Vec::new(), [0; SHA256_OUTPUT_LEN]);
    for start in (0..end).step_by(CHUNK_BYTES as usize) {
        chunk.resize(CHUNK_BYTES.min(end - start) as usize, 0);
        file.read_exact_at(&mut chunk, start)?;
        hash.update(&chunk);
        bar.set_position(start);
    }
    file.read_exact_at(&mut stated, end)?;
    ensure!(
        hash.finish().as_ref() == stated,
        "it does not end with its SHA-256. So it is cut short or damaged, or it is a member's db \
         file, which may lack the last writes; make a snapshot with `etcdctl snapshot save`"
    );
    Ok(())
}
