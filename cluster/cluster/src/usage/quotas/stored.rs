//! About what each quota of space has used, on the map. So a node that starts knows a full table as soon as
//! it knows the table, though a count may take minutes.

use serde::{Deserialize, Serialize};

use super::shares::Totals;
use super::{Quota, QuotaSubject};
use crate::Node;
use crate::map::Key;

/// A count is stored again once it has moved by one part in so many of its quota, or has crossed that.
const STEP_PARTS: u64 = 16;

/// In the order of their subjects.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoredCounts(Vec<(QuotaSubject, u64)>);

impl StoredCounts {
    pub(super) fn of(&self, subject: &QuotaSubject) -> u64 {
        self.0.binary_search_by_key(&subject, |it| &it.0).map_or(0, |index| self.0[index].1)
    }

    fn after(&self, quotas: &[Quota], totals: &Totals) -> Self {
        let counts = quotas.iter().filter_map(|Quota { subject, bytes, .. }| {
            let (limit, old) = ((*bytes)?, self.of(subject));
            let total = totals.get(subject).copied().unwrap_or_default();
            let new = total.used.bytes.unwrap_or(old.max(total.bytes_at_least));
            let has_moved =
                old.abs_diff(new) > limit / STEP_PARTS || (old >= limit) != (new >= limit);
            Some((subject.clone(), if has_moved { new } else { old }))
        });
        Self(counts.filter(|&(_, bytes)| bytes > 0).collect())
    }
}

impl Node {
    /// For the MetaStore's leader, which tries again a second later.
    pub(super) async fn store_counts(&self, totals: &Totals) {
        let changed = {
            let map = self.map();
            Some(map.quota_counts.after(&map.quotas, totals)).filter(|it| *it != map.quota_counts)
        };
        if changed.is_some()
            && let Err(why) = self.update(Key::QuotaCounts, |_| changed.clone()).await
        {
            tracing::debug!("cannot store the quotas' counts: {why}");
        }
    }
}
