//! The keys that a request is about.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Span {
    pub from: Bytes,
    /// The first key past the span, if there is one.
    pub until: Option<Bytes>,
}

impl Span {
    /// By etcd's rule: no end means one key, and an end of one zero means all that follow.
    pub fn new(key: &Bytes, range_end: &Bytes) -> Self {
        let until = match range_end[..] {
            [] => Some([key, &[0][..]].concat().into()),
            [0] => None,
            _ => Some(range_end.clone()),
        };
        Self { from: key.clone(), until }
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        key >= self.from && self.until.as_ref().is_none_or(|until| key < until)
    }

    pub fn is_empty(&self) -> bool {
        !self.contains(&self.from)
    }

    pub fn is_one_key(&self) -> bool {
        self.until.as_ref().is_some_and(|until| until.strip_suffix(&[0]) == Some(&self.from))
    }
}
