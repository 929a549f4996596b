//! The digest of a whole state before [`DigestsAreSums`](stratum_stack::Feature::DigestsAreSums): one hash
//! of all rows in order, which only one thread can make.

use bytes::Bytes;
use stratum_host::Host;
use stratum_stack::{Fault, View};
use xxhash_rust::xxh3::Xxh3Default;

use super::pace::{BRIEF_PART_BYTES, Pace};

pub(super) async fn digest(host: &Host, view: View, mut pace: Pace<'_>) -> Result<u128, Fault> {
    let (mut hasher, mut from) = (Xxh3Default::new(), Bytes::new());
    loop {
        let (view, start) = (view.clone(), pace.begin_part(BRIEF_PART_BYTES));
        let hashing = move || hash_part(&view, &from, &mut hasher).map(|next| (hasher, next));
        match host.unblock(hashing).await? {
            (hashed, Some(next)) => (hasher, from) = (hashed, next),
            (hashed, None) => return Ok(hashed.digest128()),
        }
        pace.end_part(start).await;
    }
}

/// Returns the key to go on from, if there is more.
fn hash_part(view: &View, from: &[u8], hasher: &mut Xxh3Default) -> Result<Option<Bytes>, Fault> {
    let mut bytes = 0;
    for row in view.everything_from(from) {
        let (key, value) = row?;
        if bytes >= BRIEF_PART_BYTES {
            return Ok(Some(key));
        }
        for part in [key, value] {
            hasher.update(&(part.len() as u64).to_le_bytes());
            hasher.update(&part);
            bytes += part.len();
        }
    }
    Ok(None)
}
