//! Judges a row that expires before the end that it names. Only one that was written in doubt may, and not
//! before its time to live has passed since the time that the feed gives its write.

use std::collections::BTreeMap;

use bytes::Bytes;
use stratum_table::{Change, Mutation};
use stratum_table_api::pb::Row;

use super::key;

/// A row that was written in less doubt lives until the end that it names.
const DOUBT_MS_MIN: u64 = 1001;

/// By partition and sort key.
#[derive(Default)]
pub struct Lives(BTreeMap<(Bytes, Bytes), History>);

#[derive(Default)]
struct History {
    /// The times to live of writes that have not been acknowledged.
    sent: Vec<u64>,
    /// Those of the others, by version.
    acknowledged: BTreeMap<u64, u64>,
    /// By named end, the version and the time of each write that a watcher saw set it.
    renewals: BTreeMap<u64, BTreeMap<u64, u64>>,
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
            self.0.entry((partition.clone(), sort.clone())).or_default().sent.push(ttl);
        }
    }

    pub fn note_acknowledged(
        &mut self,
        partition: &Bytes,
        ttls: BTreeMap<Bytes, u64>,
        version: u64,
    ) {
        for (sort, ttl) in ttls {
            let history = self.0.entry((partition.clone(), sort)).or_default();
            let sent = history.sent.iter().position(|&it| it == ttl).expect("it was sent");
            history.acknowledged.insert(version, history.sent.swap_remove(sent));
        }
    }

    pub fn note_renewal(&mut self, row: &Row, time_ms: u64) {
        let renewals = &mut self.0.entry(key(row)).or_default().renewals;
        renewals.entry(row.expires_at_ms).or_default().insert(row.version, time_ms);
    }

    /// Nothing speaks against it if no watcher has seen the write.
    pub fn may_be_cut_back(&self, row: &Row, time_ms: u64) -> bool {
        let Some(history) = self.0.get(&key(row)) else { return false };
        let renewals = history.renewals.get(&row.expires_at_ms);
        renewals.and_then(|it| it.range(..=row.version).next_back()).is_none_or(
            |(version, written)| {
                let fits = |ttl: &u64| {
                    written + ttl <= time_ms && written + ttl + DOUBT_MS_MIN <= row.expires_at_ms
                };
                history
                    .acknowledged
                    .get(version)
                    .map_or_else(|| history.sent.iter().any(fits), fits)
            },
        )
    }
}
