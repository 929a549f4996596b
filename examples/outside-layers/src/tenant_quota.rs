//! Limits how many bytes each tenant writes to a shard in a day, in all databases together. A tenant
//! is a client, by the name in its certificate.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_layers::{batching::Batching, sessions::Sessions, time::Time};
use stratum_stack::{
    Applied, Entry, FailureKind, Layer, LayerTxn, Priority, Proposal, Read, Rule, WallTime,
};

const DAY: Duration = Duration::from_secs(24 * 3600);

/// Bytes a day, by tenant. A client that is not listed has no limit.
pub struct TenantQuota(pub BTreeMap<String, u64>);

/// The limit goes in the log, so that replicas agree even while their settings differ.
#[derive(Serialize, Deserialize)]
pub struct Allowance {
    tenant: String,
    bytes_max: u64,
}

/// One row for each tenant. Its day begins with its first write.
#[derive(Serialize, Deserialize)]
struct Usage {
    until: WallTime,
    bytes: u64,
}

impl Layer for TenantQuota {
    const NAME: &'static str = "tenant_quota";
    const RULES: &'static [Rule] = &[
        Batching::SEES_EACH_COMMAND,
        Sessions::ANSWERS_RETRIES_FIRST,
        Rule::Needs(Time::NAME, "a tenant's day must end"),
    ];

    type Header = Allowance;

    fn wrap(&self, proposals: &mut Vec<Proposal>) {
        // A tenant may always delete, and open and close its sessions.
        for proposal in proposals.iter_mut().filter(|it| it.priority() != Priority::Cleanup) {
            if let Some((tenant, &bytes_max)) = self.0.get_key_value(proposal.sender()) {
                proposal.wrap::<Self>(&Allowance { tenant: tenant.clone(), bytes_max });
            }
        }
    }

    fn apply(&self, txn: &mut LayerTxn, allowance: Allowance, rest: Entry) -> Applied {
        let (&Allowance { ref tenant, bytes_max }, now) = (&allowance, txn.now());
        let usage = txn.get_value::<Usage>(tenant.as_bytes())?.filter(|usage| now < usage.until);
        let Usage { until, bytes } = usage.unwrap_or(Usage { until: now + DAY, bytes: 0 });
        let total = Cell::new(bytes);
        let outcome = rest.review::<Self>(txn, &allowance, |effect| {
            let sizes =
                effect.writes().map(|(key, value)| key.len() + value.map_or(0, |v| v.len()));
            let wanted = bytes + sizes.sum::<usize>() as u64;
            if !effect.is_trial {
                total.set(wanted);
            }
            if wanted <= bytes_max {
                return Ok(());
            }
            let (database, minutes) = (effect.database, (until - now).as_secs().div_ceil(60));
            Err(FailureKind::OverQuota.because(format!(
                "this write to {database} would take {tenant} past its quota of {bytes_max} bytes \
                 a day; write less, or wait {minutes} minutes"
            )))
        })?;
        if outcome.is_ok() && total.get() > bytes {
            txn.put_value(tenant.as_bytes(), &Usage { until, bytes: total.get() });
        }
        Ok(outcome)
    }
}
