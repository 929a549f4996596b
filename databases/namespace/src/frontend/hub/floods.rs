//! Finds the topics whose notices outrun a gateway's link. Replies must follow those, so every client of
//! the gateway would wait.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bytes::Bytes;
use stratum_serving::hub::Topic;
use stratum_serving::stream::{Broken, records};
use stratum_types::wire;

use super::modes;
use crate::frontend::records::down;
use crate::model::{Change, Zxid};

/// So many of a batch's notices are looked at, evenly spread.
const SAMPLED_NOTICES_MAX: usize = 4096;
const CANDIDATES_MAX: usize = 4096;

/// Lasting topics that a batch's notices may be for, each with its share of their bytes. The heaviest is
/// first, and of two that are equal, the narrower.
pub(in crate::frontend) fn heaviest_topics(batch: &[u8]) -> Result<Vec<(Topic, f64)>, Broken> {
    let notices = records(batch).filter(|it| it.kind == down::NOTICE);
    let step = notices.clone().count().div_ceil(SAMPLED_NOTICES_MAX).max(1);
    let (mut by_key, mut total) = (BTreeMap::<Bytes, usize>::new(), 0);
    for notice in notices.step_by(step) {
        let ((_, change, path), _) =
            wire::decode_message_prefix::<(Zxid, Change, String)>(notice.body)?;
        total += notice.body.len();
        modes::with_keys(change, &path, |keys| {
            for key in keys {
                *by_key.entry(Bytes::copy_from_slice(key)).or_default() += notice.body.len();
            }
        });
    }
    let mut by_prefix = BTreeMap::<Bytes, usize>::new();
    for (key, bytes) in &by_key {
        for end in (1..=key.len()).filter(|end| key[end - 1] == b'/') {
            *by_prefix.entry(key.slice(..end)).or_default() += bytes;
        }
    }
    let keys = by_key.into_iter().map(|(key, bytes)| (Topic::Key(key), bytes));
    let prefixes = by_prefix.into_iter().rev().map(|(key, bytes)| (Topic::Prefix(key), bytes));
    let mut all = Vec::from_iter(keys.chain(prefixes));
    all.sort_by_key(|&(_, bytes)| Reverse(bytes));
    all.truncate(CANDIDATES_MAX);
    Ok(all.into_iter().map(|(topic, bytes)| (topic, bytes as f64 / total as f64)).collect())
}
