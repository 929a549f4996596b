//! Granting and revoking leases. The liveness layer decides when one has run out.

use std::time::Duration;

use stratum_layers::liveness::Watch;
use stratum_stack::Addressed;

use super::{Command, Edit, Kv};
use crate::Refusal::{LeaseExists, LeaseNotFound};
use crate::history::{Lease, LeaseId, Version};
use crate::refusal::Checked;

impl Edit<'_> {
    pub(super) fn grant(&mut self, id: LeaseId, ttl_seconds: i64) -> Checked {
        if id == 0 || Lease::load(self.txn, id)?.is_some() {
            return Err(LeaseExists.into());
        }
        Lease { ttl_seconds, keys_weight: 0 }.save(self.txn, id);
        let timeout = Duration::from_secs(ttl_seconds.unsigned_abs());
        let on_expiry = Addressed::to::<Kv>(&Command::Revoke(id));
        self.txn.ask(Watch::Start { id: id.cast_unsigned(), timeout, on_expiry });
        Ok(())
    }

    pub(super) fn revoke(&mut self, id: LeaseId) -> Checked {
        Lease::load(self.txn, id)?.ok_or(LeaseNotFound)?;
        for key in Lease::keys(self.txn, id).collect::<Result<Vec<_>, _>>()? {
            let before = Version::current(self.txn, &key)?;
            self.change(key, before, None)?;
        }
        Lease::erase(self.txn, id);
        self.txn.ask(Watch::Stop { id: id.cast_unsigned() });
        Ok(())
    }
}
