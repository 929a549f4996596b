//! Judges a row that expires before the end that it names. Only one that was written in doubt may, and not
//! before its time to live and a second have passed since the time that the feed gives its write.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use stratum_table::{Change, Mutation};
use stratum_table_api::pb::Row;

use super::key;

/// So much of a doubt is never cut off a life.
const DOUBT_KEPT_MS: u64 = 1000;

#[derive(Default)]
pub struct Lives {
    /// By partition and sort key.
    rows: BTreeMap<(Bytes, Bytes), History>,
    /// By partition and version, the time of each change that a watcher saw.
    times: BTreeMap<(Bytes, u64), u64>,
}

#[derive(Default)]
struct History {
    /// The times to live of writes that have not been acknowledged.
    sent: Vec<u64>,
    /// Those of the others, by version.
    acknowledged: BTreeMap<u64, u64>,
    /// By version, the end that a watcher saw the row name, or zero.
    ends: BTreeMap<u64, u64>,
    /// The versions that a watcher saw change the end.
    renewals: BTreeSet<u64>,
}

/// The last time to live that a write gives each row, by sort key.
pub fn ttls_of(mutations: &[Mutation]) -> BTreeMap<Bytes, u64> {
    let ttl_of = |it: &Mutation| match it.change {
        Some(Change::PutFor { ttl_ms, .. } | Change::Update { ttl_ms: Some(ttl_ms @ 1..), .. }) => {
            Some((it.sort.clone(), ttl_ms))
        }
        _ => None,
    };
    mutations.iter().filter_map(ttl_of).collect()
}

impl Lives {
    pub fn note_sent(&mut self, partition: &Bytes, ttls: &BTreeMap<Bytes, u64>) {
        for (sort, &ttl) in ttls {
            self.rows.entry((partition.clone(), sort.clone())).or_default().sent.push(ttl);
        }
    }

    pub fn note_acknowledged(
        &mut self,
        partition: &Bytes,
        ttls: BTreeMap<Bytes, u64>,
        version: u64,
    ) {
        for (sort, ttl) in ttls {
            let history = self.rows.entry((partition.clone(), sort)).or_default();
            let sent = history.sent.iter().position(|&it| it == ttl).expect("it was sent");
            history.acknowledged.insert(version, history.sent.swap_remove(sent));
        }
    }

    /// A row of the listing has no time.
    pub fn note_seen(&mut self, row: &Row, time_ms: Option<u64>, is_renewal: bool) {
        self.times.extend(time_ms.map(|time| ((key(row).0, row.version), time)));
        let history = self.rows.entry(key(row)).or_default();
        history.ends.insert(row.version, row.expires_at_ms);
        history.renewals.extend(is_renewal.then_some(row.version));
    }

    /// The time of that change, or else of the last before it that a watcher saw.
    fn time_at_least(&self, partition: &Bytes, version: u64) -> u64 {
        let mut earlier = self.times.range((partition.clone(), 0)..=(partition.clone(), version));
        earlier.next_back().map_or(0, |(_, &time)| time)
    }

    /// A watcher that `has_seen_all` must know the write. Others may be ahead of it, or have lost the feed.
    pub fn may_be_cut_back(
        &self,
        row: &Row,
        time_ms: u64,
        has_seen_all: bool,
        acknowledged: &[(Bytes, u64)],
    ) -> bool {
        let (partition, history) = (key(row).0, &self.rows[&key(row)]);
        let fits = |version, ttl: &u64| {
            self.time_at_least(&partition, version) + ttl + DOUBT_KEPT_MS <= time_ms
        };
        let fits_any_sent = |version| history.sent.iter().any(|ttl| fits(version, ttl));

        // The life began after the row last named another end, and not before the last known one did.
        let other = history.ends.range(..row.version).rfind(|it| *it.1 != row.expires_at_ms);
        let first = other.map_or(0, |(version, _)| version + 1);
        let known = history.acknowledged.range(first..=row.version).next_back();
        let is_seen = history.renewals.range(first..=row.version).next().is_some();
        let first = known.map_or(first, |(&version, _)| version);
        let fits_known = known.is_some_and(|(&version, ttl)| fits(version, ttl));
        if !is_seen && has_seen_all {
            return false;
        } else if !is_seen {
            let may_be_unacknowledged = known.is_none() || first < row.version;
            return fits_known || (may_be_unacknowledged && fits_any_sent(first));
        }
        // A write that seems to keep the end may have named the same one anew.
        let is_unacknowledged = |version| !acknowledged.contains(&(partition.clone(), version));
        let mut seen = history.ends.range(first..=row.version).map(|(&version, _)| version);
        fits_known || seen.any(|version| is_unacknowledged(version) && fits_any_sent(version))
    }
}
