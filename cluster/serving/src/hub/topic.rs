//! The keys that a subscription is for.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_stack::after_prefix;

/// All subscribers of one key or prefix share the work of finding it, and one list of its notices.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Topic {
    Prefix(Bytes),
    Key(Bytes),
    /// Its first notice ends the subscription.
    KeyOnce(Bytes),
    /// Made by [`range`](Self::range). Each is compared with every key that has its stem.
    Range(Arc<KeyRange>),
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyRange {
    pub(super) from: Bytes,
    until: Option<Bytes>,
}

impl Topic {
    /// The keys with `from <= key < until`, as a key or a prefix if that is what they are.
    pub fn range(from: Bytes, until: Option<Bytes>) -> Self {
        let range = KeyRange { from, until };
        let stem = range.stem();
        match range.until.as_deref().and_then(<[u8]>::split_last) {
            Some((0, key)) if key == range.from => Self::Key(range.from),
            _ if !range.contains(&range.from) => Self::Range(Arc::new(range)),
            Some((_, start)) if stem == range.from && start.len() + 1 == stem.len() => {
                Self::Prefix(stem)
            }
            None if range.until.is_none() && range.from.is_empty() => Self::Prefix(stem),
            _ => Self::Range(Arc::new(range)),
        }
    }

    /// Its first key, and the first that is past it, if there is one.
    pub fn bounds(&self) -> (Bytes, Option<Bytes>) {
        let until = match self {
            Self::Prefix(prefix) => after_prefix(prefix).map(|it| Bytes::copy_from_slice(&it)),
            Self::Key(key) | Self::KeyOnce(key) => Some([key, &[0][..]].concat().into()),
            Self::Range(range) => range.until.clone(),
        };
        (self.first_key().clone(), until)
    }

    /// No key of the topic is before this one.
    pub(super) fn first_key(&self) -> &Bytes {
        match self {
            Self::Prefix(key) | Self::Key(key) | Self::KeyOnce(key) => key,
            Self::Range(range) => &range.from,
        }
    }

    /// Roughly what a subscription takes in memory, if no other has its topic.
    pub(super) fn bytes(&self) -> usize {
        let besides = match self {
            Self::Range(range) => 256 + range.until.as_ref().map_or(0, Bytes::len),
            _ => 0,
        };
        448 + self.first_key().len() + besides
    }
}

impl KeyRange {
    pub(super) fn contains(&self, key: &[u8]) -> bool {
        key >= self.from && self.until.as_ref().is_none_or(|until| key < until)
    }

    /// A long prefix that all of its keys have.
    pub(super) fn stem(&self) -> Bytes {
        let until = self.until.as_deref().unwrap_or_default();
        let shared = self.from.iter().zip(until).take_while(|(a, b)| a == b).count();
        let is_one_step = match (self.from.get(shared), &until[shared..]) {
            (Some(first), &[end]) => first.checked_add(1) == Some(end),
            _ => false,
        };
        self.from.slice(..shared + usize::from(is_one_step))
    }
}
