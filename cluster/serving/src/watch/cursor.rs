//! How far a watch has come. Clients keep these, across upgrades too: see `docs/formats.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_stack::{Database, Dataset, Era, Failure, FailureKind};
use stratum_types::wire;

use super::Scope;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Cursor {
    pub scope: Scope,
    /// By first hash. They cover the scope's hashes, each once.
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
        let ranges = match D::IS_SHARDED {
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

impl Span {
    /// The size of the keys in a job for this span.
    pub fn bytes(&self, scope: &Scope) -> usize {
        scope.prefix.len() + self.progress.list_from.as_ref().map_or(0, Bytes::len)
    }
}

fn foreign() -> Failure {
    FailureKind::Invalid.because("the cursor is not from a watch of these keys; check it")
}
