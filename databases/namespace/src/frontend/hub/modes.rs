//! ZooKeeper's kinds of watch, as topics.
//!
//! A node has one key for its data and one for its children. Each ends with a slash, so that it is
//! a prefix of the keys below the node and of no others.

use bytes::Bytes;
use smallvec::SmallVec;
use stratum_serving::hub::{Label, Topic};

use crate::model::{Change, path};

const DATA: u8 = b'd';
const CHILDREN: u8 = b'c';

#[derive(Clone, Copy, Debug)]
pub(in crate::frontend) enum Mode {
    /// Fires once, when the node comes, changes or goes.
    Data,
    /// Fires once, when a child comes or goes, or the node does.
    Children,
    /// A persistent watch is these two.
    LastingData,
    LastingChildren,
    /// Like `LastingData`, for the node and everything below it.
    Recursive,
}

impl Mode {
    pub const ALL: &[Self] =
        &[Self::Data, Self::Children, Self::LastingData, Self::LastingChildren, Self::Recursive];

    /// A notice comes once under each label, the lower first. Recursive watches have their own, since
    /// they may hear less than a watch that names the node.
    pub fn label(self) -> Label {
        matches!(self, Self::Recursive).into()
    }

    pub(super) fn topic(self, path: &str) -> Topic {
        let key = |aspect| Bytes::copy_from_slice(&key(aspect, path));
        match self {
            Self::Data => Topic::KeyOnce(key(DATA)),
            Self::Children => Topic::KeyOnce(key(CHILDREN)),
            Self::LastingData => Topic::Key(key(DATA)),
            Self::LastingChildren => Topic::Key(key(CHILDREN)),
            Self::Recursive => Topic::Prefix(key(DATA)),
        }
    }
}

/// The [label](Mode::label) of the mode that has this topic.
pub(super) fn label_of(topic: &Topic) -> Label {
    matches!(topic, Topic::Prefix(_)).into()
}

/// It is a range, and not a prefix.
pub(super) fn all_keys() -> Topic {
    Topic::range(Bytes::from_static(&[CHILDREN]), Some(Bytes::from_static(&[DATA + 1])))
}

/// Calls `publish` with the keys whose watches a change fires.
pub(super) fn with_keys<T>(change: Change, path: &str, publish: impl FnOnce(&[&[u8]]) -> T) -> T {
    match change {
        Change::Created | Change::Data => publish(&[&key(DATA, path)]),
        Change::Children => publish(&[&key(CHILDREN, path)]),
        Change::Deleted => publish(&[&key(DATA, path), &key(CHILDREN, path)]),
    }
}

/// A watch may be on a path that no node can have. It then has a key that no node has.
fn key(aspect: u8, path: &str) -> SmallVec<[u8; 128]> {
    let path = match path {
        path::ROOT => "",
        "" => "\0",
        _ => path,
    };
    let mut key = SmallVec::new();
    [&[aspect], path.as_bytes(), b"/"].iter().for_each(|part| key.extend_from_slice(part));
    key
}
