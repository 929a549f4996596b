//! One session's watches. Each fires once, and before any reply shows the change.

use std::collections::BTreeMap;

use stratum_namespace::model::{Code, Zxid};
use stratum_namespace::testing::calls::{Call, set_watches};
use stratum_namespace::testing::client::Answer;

use super::registers::path;
use crate::stack::history::{CallId, Key};

/// For each watched register, the read that set the watch, and the last change that it showed.
#[derive(Default)]
pub struct Watches(BTreeMap<Key, (CallId, Option<Zxid>)>);

/// What an answer to a read says of the node's last change, if it says anything.
fn last_change(answer: &Answer) -> Option<Option<Zxid>> {
    match answer {
        Ok(body) => Some(Some(body.stat?.mzxid)),
        Err(code) => (*code == Code::NoNode as i32).then_some(None),
    }
}

impl Watches {
    pub fn has(&self, key: Key) -> bool {
        self.0.contains_key(&key)
    }

    pub fn set(&mut self, key: Key, read: CallId, answer: &Answer) {
        self.0.extend(last_change(answer).map(|change| (key, (read, change))));
    }

    /// Returns the read that set the watch.
    pub fn fire(&mut self, fired: &str) -> CallId {
        let watch = self.0.extract_if(.., |&key, _| path(key) == fired).next();
        watch.unwrap_or_else(|| panic!("WatchesFireOnce: nothing watches {fired}")).1.0
    }

    /// Objects if a read shows a change that a watch is still waiting for.
    pub fn check(&self, key: Key, answer: &Answer) -> Result<(), String> {
        match (self.0.get(&key), last_change(answer)) {
            (Some((read, then)), Some(now)) if *then != now => Err(format!(
                "NoMissedChange: call {read} watches {then:?} of {key}, which is now at {now:?}"
            )),
            _ => Ok(()),
        }
    }

    /// The first request on a new connection.
    pub fn restore(&self, last_seen: Zxid) -> Call {
        let paths = |is_there: bool| -> Vec<_> {
            let chosen = self.0.iter().filter(|(_, (_, change))| change.is_some() == is_there);
            chosen.map(|(&key, _)| path(key)).collect()
        };
        let (present, absent) = (paths(true), paths(false));
        set_watches(last_seen, &borrowed(&present), &borrowed(&absent), &[])
    }
}

fn borrowed(paths: &[String]) -> Vec<&str> {
    paths.iter().map(String::as_str).collect()
}
