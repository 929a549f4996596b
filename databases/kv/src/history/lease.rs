//! Leases, and the keys that end with each.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_stack::{Fault, Read, Txn};

use super::meter::{COMMAND_BYTES_MAX, weight};
use crate::Refusal::{LeaseFull, LeaseNotFound};
use crate::refusal::Checked;

const LEASE: u8 = b'l';
const ATTACHED: u8 = b'a';

/// Zero stands for no lease.
pub type LeaseId = i64;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Lease {
    pub ttl_seconds: i64,
    /// It is bounded, since an expiry deletes all of the keys at once and cannot be refused.
    pub keys_weight: usize,
}

impl Lease {
    pub fn load(state: &impl Read, id: LeaseId) -> Result<Option<Self>, Fault> {
        state.get_value(&row(LEASE, id, &[]))
    }

    pub fn save(&self, txn: &mut Txn, id: LeaseId) {
        txn.put_value(&row(LEASE, id, &[]), self);
    }

    pub fn erase(txn: &mut Txn, id: LeaseId) {
        txn.delete(&row(LEASE, id, &[]));
    }

    pub fn ids(state: &impl Read) -> impl Iterator<Item = Result<LeaseId, Fault>> {
        let id = |row: Bytes| row[1..].iter().fold(0, |id, &byte| id << 8 | LeaseId::from(byte));
        state.with_prefix(&[LEASE]).map(move |row| Ok(id(row?.0)))
    }

    pub fn keys(state: &impl Read, id: LeaseId) -> impl Iterator<Item = Result<Bytes, Fault>> {
        let prefix = row(ATTACHED, id, &[]);
        state.with_prefix(&prefix).map(move |row| Ok(row?.0.slice(prefix.len()..)))
    }

    pub fn move_key(txn: &mut Txn, key: &[u8], from: LeaseId, to: LeaseId) -> Checked {
        if from != to && from != 0 {
            let mut lease = Self::load(txn, from)?.ok_or(LeaseNotFound)?;
            lease.keys_weight -= weight(key.len());
            lease.save(txn, from);
            txn.delete(&row(ATTACHED, from, key));
        }
        if from != to && to != 0 {
            let mut lease = Self::load(txn, to)?.ok_or(LeaseNotFound)?;
            lease.keys_weight += weight(key.len());
            if lease.keys_weight > COMMAND_BYTES_MAX {
                return Err(LeaseFull.into());
            }
            lease.save(txn, to);
            txn.put(&row(ATTACHED, to, key), Bytes::new());
        }
        Ok(())
    }
}

fn row(kind: u8, id: LeaseId, key: &[u8]) -> Vec<u8> {
    [&[kind][..], &id.to_be_bytes(), key].concat()
}
