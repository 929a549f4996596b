//! Granting and revoking leases. The liveness layer decides when one has run out.

use std::time::Duration;

use bytes::Bytes;
use stratum_layers::jobs::Job;
use stratum_layers::liveness::KeepAlive;
use stratum_stack::Addressed;

use super::{Command, Edit, Kv, LeaseQuota};
use crate::Refusal::{Denied, LeaseExists, LeaseNotFound, TooManyLeases};
use crate::history::{Lease, LeaseId, Span, Version};
use crate::refusal::Checked;

/// More than a step can delete.
const KEYS_LISTED_MAX: usize = 4096;

impl Edit<'_> {
    pub(super) fn grant(
        &mut self,
        id: LeaseId,
        ttl_seconds: i64,
        quota: Option<LeaseQuota>,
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
        Lease { ttl_seconds, client: quota.map(|it| it.client) }.save(self.txn, id);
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

    /// It skips all the keys of a prefix or a span at once, since a lease may have very many.
    pub(super) fn revoke_within(
        &mut self,
        id: LeaseId,
        prefixes: &[String],
        spans: &[Span],
    ) -> Checked {
        Lease::load(self.txn, id)?.ok_or(LeaseNotFound)?;
        let first_from = |from: &[u8]| Lease::keys(self.txn, id, from).next().transpose();
        let mut next = first_from(&[])?;
        while let Some(key) = next {
            let nearest = spans[..spans.partition_point(|it| it.from <= key)].last();
            if let Some(span) = nearest.filter(|it| it.contains(&key)) {
                next = span.until.as_deref().map_or(Ok(None), first_from)?;
                continue;
            }
            next = match prefixes.iter().map(String::as_bytes).find(|it| key.starts_with(it)) {
                Some([]) => None,
                // A prefix is text, which has no byte 0xff, so the last byte has a successor.
                Some([first @ .., last]) => first_from(&[first, &[last + 1]].concat())?,
                None if Version::current(self.txn, &key)?.is_some() => return Err(Denied.into()),
                // A large deletion has taken it.
                None => first_from(&[&key[..], &[0]].concat())?,
            };
        }
        self.revoke(id)
    }

    /// Deletes the keys of a lease that has ended: some two thousand in one revision, and the rest
    /// in further steps.
    pub(super) fn detach(&mut self, id: LeaseId, from: Bytes) -> Checked {
        let (mut keys, mut rest) = (Vec::new(), None);
        for key in Lease::keys(self.txn, id, &from) {
            if keys.len() == KEYS_LISTED_MAX || (self.txn.is_step_over() && !keys.is_empty()) {
                rest = Some(key?);
                break;
            }
            keys.push(key?);
        }
        for (done, key) in keys.into_iter().enumerate() {
            if self.txn.is_step_over() && done > 0 {
                rest = Some(key);
                break;
            }
            if let Some(before) = self.version_to_change(&key)? {
                self.change(key, Some(before), None);
            }
        }
        if rest.is_some() || !from.is_empty() {
            Lease::set_ending(self.txn, id, rest.is_some());
        }
        if let Some(from) = rest {
            self.detach_later(id, from);
        }
        Ok(())
    }

    pub(super) fn detach_later(&mut self, id: LeaseId, from: Bytes) {
        let key = Bytes::copy_from_slice(&id.to_be_bytes());
        let command = Addressed::to::<Kv>(&Command::Detach { id, from });
        Job::ask_for_next(self.txn, key, command);
    }
}
