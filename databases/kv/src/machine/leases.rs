//! Granting and revoking leases. The liveness layer decides when one has run out.

use std::time::Duration;

use bytes::Bytes;
use stratum_layers::jobs::Job;
use stratum_layers::liveness::KeepAlive;
use stratum_stack::{Addressed, Feature};

use super::{Command, Edit, Kv, LeaseQuota};
use crate::Refusal::{Denied, LeaseExists, LeaseNotFound, TooManyLeases};
use crate::history::{Deletion, Lease, LeaseId, Span};
use crate::refusal::Checked;

/// More than a step can delete.
const KEYS_LISTED_MAX: usize = 4096;
/// Leaves most of a step for deleting them, however long they are.
const BYTES_LISTED_MAX: usize = 1 << 20;
/// A key is written four times as it is deleted, and full disks have the steps wait for their compactions.
const BYTES_LISTED_ON_FULL_DISKS_MAX: usize = 64 << 10;
/// Nothing paces the first step, and many leases may end at once. This lets it free a few locks.
const BYTES_LISTED_FIRST_ON_FULL_DISKS_MAX: usize = 512;

impl Edit<'_> {
    pub(super) fn grant(
        &mut self,
        id: LeaseId,
        ttl_seconds: i64,
        quota: Option<LeaseQuota>,
        owner: Option<String>,
    ) -> Checked {
        if id == 0 || Lease::load(self.txn, id)?.is_some() || Lease::is_ending(self.txn, id)? {
            return Err(LeaseExists.into());
        }
        if let Some(quota) = &quota {
            let (own, all) = Lease::count(self.txn, &quota.client, 1)?;
            if own > quota.client_leases_max || all > quota.leases_max {
                return Err(TooManyLeases.into());
            }
        }
        Lease { ttl_seconds, client: quota.map(|it| it.client), owner }.save(self.txn, id);
        let timeout = Duration::from_secs(ttl_seconds.unsigned_abs());
        let on_expiry = Addressed::to::<Kv>(&Command::Revoke(id));
        self.txn.ask(KeepAlive::Start { id: id.cast_unsigned(), timeout, on_expiry });
        Ok(())
    }

    pub(super) fn revoke(&mut self, id: LeaseId) -> Checked {
        if let Some(client) = Lease::load(self.txn, id)?.ok_or(LeaseNotFound)?.client {
            Lease::count(self.txn, &client, -1)?;
        }
        Lease::erase(self.txn, id);
        self.txn.ask(KeepAlive::Stop { id: id.cast_unsigned() });
        self.detach(id, Bytes::new())
    }

    pub(super) fn revoke_within(
        &mut self,
        id: LeaseId,
        prefixes: &[String],
        spans: &[Span],
    ) -> Checked {
        Lease::load(self.txn, id)?.ok_or(LeaseNotFound)?;
        if Lease::has_key_beyond(self.txn, id, prefixes, spans)? {
            return Err(Denied.into());
        }
        self.revoke(id)
    }

    /// Deletes the keys of a lease that has ended: some two thousand at once, and the rest in
    /// further steps. From format 4 on those are hidden meanwhile, and have the same revision.
    pub(super) fn detach(&mut self, id: LeaseId, from: Bytes) -> Checked {
        let (mut keys, mut rest) = (Vec::new(), None);
        let is_first_step = from.is_empty();
        let mut bytes_left = if self.is_paced() && is_first_step {
            BYTES_LISTED_FIRST_ON_FULL_DISKS_MAX
        } else if self.is_paced() {
            BYTES_LISTED_ON_FULL_DISKS_MAX
        } else if self.txn.has(Feature::EndingStepsAreBounded) {
            BYTES_LISTED_MAX
        } else {
            usize::MAX
        };
        for key in Lease::keys(self.txn, id, &from) {
            let (key, is_full) = (key?, keys.len() == KEYS_LISTED_MAX || bytes_left == 0);
            if is_full || (self.txn.is_step_over() && !keys.is_empty()) {
                rest = Some(key);
                break;
            }
            bytes_left = bytes_left.saturating_sub(key.len());
            keys.push(key);
        }
        let first = keys.first().cloned().unwrap_or_default();
        for (done, key) in keys.into_iter().enumerate() {
            if self.txn.is_step_over() && done > 0 {
                rest = Some(key);
                break;
            }
            if let Some(before) = self.version_to_change(&key)? {
                self.change(key, Some(before), None);
            }
        }
        match rest {
            None if is_first_step => {}
            None => {
                if self.txn.has(Feature::SweepWaitsForDeletion)
                    && let Some(deletion) = Deletion::of_lease(self.txn, id)?
                {
                    self.put_off_sweep_of(&deletion);
                }
                Lease::set_ending(self.txn, id, false);
            }
            Some(_) if !self.txn.has(Feature::LeaseEndsAtOnce) => {
                Lease::set_ending(self.txn, id, true)
            }
            Some(_) if is_first_step => {
                let span = Lease::span_from(self.txn, id, &first)?;
                self.begin_deletion(span, id).save(self.txn);
            }
            Some(_) => {}
        }
        if let Some(from) = rest {
            self.detach_later(id, from);
        }
        Ok(())
    }

    pub(super) fn detach_later(&mut self, id: LeaseId, from: Bytes) {
        let key = Bytes::copy_from_slice(&id.to_be_bytes());
        let command = Addressed::to::<Kv>(&Command::Detach { id, from });
        if self.is_paced() {
            let bytes = 2 * BYTES_LISTED_ON_FULL_DISKS_MAX;
            return self.txn.ask(Job::Paced { key, step: command, bytes });
        }
        Job::ask_for_next(self.txn, key, command);
    }

    fn is_paced(&self) -> bool {
        self.txn.is_disk_full() && self.txn.has(Feature::LeaseEndsArePaced)
    }
}
