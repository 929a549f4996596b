//! How far a watch has come. Clients keep these, across upgrades too: see `docs/formats.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::de::{Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use stratum_stack::{Database, Dataset, Era, Failure, FailureKind};
use stratum_types::wire;

use super::Scope;

/// Far more than a dataset has shards. A span takes fifty times as much memory as a made-up one
/// takes of a request.
const SPANS_MAX: usize = 1 << 14;
/// Each span that is being listed has a key here, and a cursor should fit in a URL.
const KEY_BYTES_MAX: usize = 8 << 10;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Cursor {
    pub scope: Scope,
    /// By first hash. They cover the scope's hashes, each once.
    #[serde(deserialize_with = "few_spans")]
    pub spans: BTreeMap<u64, Span>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Span {
    pub last_hash: u64,
    pub progress: Progress,
}

/// How far a watch has come with some hashes. It means the same on whichever shard has them.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Progress {
    /// It has the changes up to this version, as that era had them. With none, it starts at the
    /// last.
    pub after: Option<(Era, u64)>,
    /// It still wants a listing of the keys from this one on.
    pub list_from: Option<Bytes>,
}

#[derive(Serialize, Deserialize)]
enum Stored<C> {
    First(C),
}

impl Cursor {
    /// With a span for each shard. There is none if a sharded database lacks the dataset.
    pub fn new<D: Database>(
        scope: &Scope,
        dataset: Option<Arc<Dataset>>,
        lists: bool,
    ) -> Option<Self> {
        let ranges = match D::SHARDING.is_sharded() {
            true => dataset?.ranges.iter().map(|it| (it.first_hash, it.last_hash)).collect(),
            false => vec![(0, u64::MAX)],
        };
        let progress = Progress { after: None, list_from: lists.then(Bytes::new) };
        let spans = ranges.into_iter().filter_map(|(first, last)| {
            let (first, last_hash) =
                (first.max(*scope.hashes.start()), last.min(*scope.hashes.end()));
            (first <= last_hash).then(|| (first, Span { last_hash, progress: progress.clone() }))
        });
        Some(Self { scope: scope.clone(), spans: spans.collect() })
    }

    /// No bytes are no cursor.
    pub fn parse(bytes: &[u8]) -> Result<Option<Self>, Failure> {
        if bytes.is_empty() {
            return Ok(None);
        }
        let cursor = wire::decode(bytes).ok().map(|Stored::<Self>::First(cursor)| cursor);
        cursor.filter(|it| it.is_placed() && it.covers_its_hashes()).map(Some).ok_or_else(foreign)
    }

    pub fn to_bytes(&self) -> Bytes {
        wire::encode(&Stored::First(self))
    }

    /// Whether it says where to start, for every hash. If not, resuming from it could leave a gap.
    pub fn is_placed(&self) -> bool {
        self.spans.values().all(|span| span.progress.after.is_some())
    }

    /// Whether one more span may be part of the way through its listing.
    pub fn has_room_for_a_key(&self) -> bool {
        self.spans.values().map(|span| span.progress.key_bytes()).sum::<usize>() < KEY_BYTES_MAX
    }

    /// Whether this `progress` of a span would put a key in the cursor that it has no room for.
    pub fn is_too_full_for(&self, first: u64, progress: &Progress) -> bool {
        let adds_key = self.spans[&first].progress.is_before_listing() && progress.key_bytes() > 0;
        adds_key && !self.has_room_for_a_key()
    }

    /// Checks that a client's cursor can take the place of a `new` one.
    pub fn check(&self, new: &Self) -> Result<(), Failure> {
        let is_same_dataset = self.scope.dataset == new.scope.dataset;
        if is_same_dataset && self.scope != new.scope {
            return Err(foreign());
        }
        // Each span costs a job, so a made-up cursor must not have many. A true one has one for
        // each shard, or two while that is being split.
        if !is_same_dataset || self.spans.len() > 2 * new.spans.len() {
            let why = "the cursor is from another dataset, or an earlier one of this name";
            return Err(FailureKind::Expired.because(why));
        }
        Ok(())
    }

    fn covers_its_hashes(&self) -> bool {
        let (first, last) = self.scope.hashes.clone().into_inner();
        let end = self.spans.iter().try_fold(u128::from(first), |next, (&first, span)| {
            let follows = next == first.into() && first <= span.last_hash;
            follows.then(|| u128::from(span.last_hash) + 1)
        });
        end == Some(u128::from(last) + 1)
    }
}

impl Progress {
    pub fn is_before_listing(&self) -> bool {
        self.list_from.as_ref().is_some_and(Bytes::is_empty)
    }

    fn key_bytes(&self) -> usize {
        self.list_from.as_ref().map_or(0, Bytes::len)
    }
}

impl Span {
    /// The size of the keys in a job for this span.
    pub fn bytes(&self, scope: &Scope) -> usize {
        scope.prefix.len() + self.progress.key_bytes()
    }
}

fn few_spans<'de, D: Deserializer<'de>>(from: D) -> Result<BTreeMap<u64, Span>, D::Error> {
    struct FewSpans;

    impl<'de> Visitor<'de> for FewSpans {
        type Value = BTreeMap<u64, Span>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            write!(formatter, "{SPANS_MAX} spans at most")
        }

        fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<Self::Value, M::Error> {
            let mut spans = BTreeMap::new();
            for _ in 0..=SPANS_MAX {
                let Some((first, span)) = map.next_entry()? else { return Ok(spans) };
                spans.insert(first, span);
            }
            Err(Error::invalid_length(SPANS_MAX + 1, &self))
        }
    }

    from.deserialize_map(FewSpans)
}

fn foreign() -> Failure {
    FailureKind::Invalid.because("the cursor is not from a watch of these keys; check it")
}

#[cfg(test)]
mod tests {
    use stratum_stack::DatasetId;

    use super::*;

    #[test]
    fn a_cursor_with_too_many_spans_is_not_decoded() {
        let parses = |count: usize| {
            let (dataset, hashes) = (DatasetId(1), 1..=count as u64);
            let progress = Progress { after: Some((Era::default(), 0)), list_from: None };
            let span = |hash| (hash, Span { last_hash: hash, progress: progress.clone() });
            let spans = hashes.clone().map(span).collect();
            let scope = Scope { dataset, hashes, prefix: Bytes::new(), hash_offset: None };
            Cursor::parse(&Cursor { scope, spans }.to_bytes()).is_ok()
        };
        assert!(parses(SPANS_MAX) && !parses(SPANS_MAX + 1));
    }
}
