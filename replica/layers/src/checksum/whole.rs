//! The digest of a whole state: the sum of a hash of each row. So each replica may divide the keys among
//! its threads as it likes.

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use stratum_host::Host;
use stratum_stack::{Fault, View};
use stratum_store::{END_OF_KEYS, Scrub, StoreError};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use super::pace::{BRIEF_PART_BYTES, LONG_PART_BYTES, Pace};

/// Keys whose rows have yet to be read.
struct Span {
    from: Bytes,
    until: Bytes,
}

/// It begins as one span. While a reader has none, what is left of another's is halved.
pub(super) async fn digest(host: &Host, view: View, mut pace: Pace<'_>) -> Result<u128, Fault> {
    let mut unread = vec![Span { from: Bytes::new(), until: END_OF_KEYS.into() }];
    let (mut reading, mut digest) = (FuturesUnordered::new(), 0_u128);
    loop {
        let should_halve = unread.len() + reading.len() < pace.readers;
        let bytes_max = if should_halve { BRIEF_PART_BYTES } else { pace.part_bytes };
        while reading.len() < pace.readers
            && let Some(span) = unread.pop()
        {
            let (view, start) = (view.clone(), pace.begin_part(bytes_max));
            let hashing = host.unblock(move || {
                let (sum, rest) = span.hash_part(&view, bytes_max)?;
                let spans = match rest {
                    Some(rest) if should_halve => rest.halve(&view)?,
                    rest => Vec::from_iter(rest),
                };
                Ok::<_, Fault>((sum, spans))
            });
            reading.push(hashing.map(|hashed| (start, hashed)));
        }
        let (start, hashed) = reading.next().await.expect("there was a span to read");
        let (sum, spans) = hashed?;
        digest = digest.wrapping_add(sum);
        if spans.len() > 1 {
            host.mark("checksum.span_halved");
        }
        unread.extend(spans);
        if unread.is_empty() && reading.is_empty() {
            return Ok(digest);
        }
        pace.end_part(start).await;
    }
}

/// Checks the disk, whose blocks the digest may have taken from a cache.
pub(super) async fn scrub(
    host: &Host,
    mut scrub: Box<dyn Scrub>,
    mut pace: Pace<'_>,
) -> Result<(), StoreError> {
    loop {
        // Each part reads ahead in every unmerged file, so a brief one would mostly do that.
        let start = pace.begin_part(LONG_PART_BYTES);
        let checking = move || scrub.check_part(LONG_PART_BYTES).map(|more| more.then_some(scrub));
        scrub = match host.unblock(checking).await? {
            Some(rest) => rest,
            None => return Ok(()),
        };
        pace.end_part(start).await;
    }
}

impl Span {
    /// Gives the sum for its first rows, and what is left of it.
    fn hash_part(self, view: &View, bytes_max: usize) -> Result<(u128, Option<Self>), Fault> {
        let (mut sum, mut bytes) = (0_u128, 0);
        for row in view.everything_from(&self.from) {
            let (key, value) = row?;
            if key >= self.until {
                break;
            } else if bytes >= bytes_max {
                return Ok((sum, Some(Self { from: key, ..self })));
            }
            // A seed makes hashing a long value dear, so only the key gets one.
            sum = sum.wrapping_add(xxh3_128_with_seed(&key, xxh3_64(&value)));
            bytes += key.len() + value.len();
        }
        Ok((sum, None))
    }

    fn halve(self, view: &View) -> Result<Vec<Self>, Fault> {
        let last = view.key_near_before(&self.until)?.unwrap_or_default();
        let middle = halfway(&self.from, &last).filter(|it| self.from < it && *it < self.until);
        let Some(middle) = middle else { return Ok(vec![self]) };
        let lower = Self { from: self.from, until: middle.clone() };
        Ok(vec![lower, Self { from: middle, until: self.until }])
    }
}

/// By the eight bytes after those that the keys share.
fn halfway(first: &[u8], last: &[u8]) -> Option<Bytes> {
    let shared = first.iter().zip(last).take_while(|(a, b)| a == b).count();
    let [low, high] = [first, last].map(|key| {
        u64::from_be_bytes(std::array::from_fn(|at| key.get(shared + at).copied().unwrap_or(0)))
    });
    (low < high).then(|| [&first[..shared], &low.midpoint(high).to_be_bytes()].concat().into())
}
