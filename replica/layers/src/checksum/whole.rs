//! The digest of a whole state, made at a pace that leaves the replica to its work.

use bytes::Bytes;
use stratum_host::Host;
use stratum_stack::{Fault, View};
use xxhash_rust::xxh3::Xxh3Default;

/// A few milliseconds' work.
const PART_BYTES_MAX: usize = 2 << 20;
/// So it takes a third of a core or of the disk's time, unless it is urgent or the replica is idle.
const REST_PER_WORK: u32 = 2;

pub(super) async fn digest(
    host: &Host,
    view: View,
    note_progress: impl Fn(),
    mut should_rest: impl FnMut() -> bool,
) -> Result<u128, Fault> {
    let (mut hasher, mut from) = (Xxh3Default::new(), Bytes::new());
    loop {
        note_progress();
        let (view, began) = (view.clone(), host.now());
        let hashing = move || hash_part(&view, &from, &mut hasher).map(|next| (hasher, next));
        match host.unblock(hashing).await? {
            (hashed, Some(next)) => (hasher, from) = (hashed, next),
            (hashed, None) => return Ok(hashed.digest128()),
        }
        if should_rest() {
            host.mark("checksum.rested");
            host.sleep((host.now() - began) * REST_PER_WORK).await;
        }
    }
}

/// Returns the key to go on from, if there is more.
fn hash_part(view: &View, from: &[u8], hasher: &mut Xxh3Default) -> Result<Option<Bytes>, Fault> {
    let mut bytes = 0;
    for row in view.everything_from(from) {
        let (key, value) = row?;
        if bytes >= PART_BYTES_MAX {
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
