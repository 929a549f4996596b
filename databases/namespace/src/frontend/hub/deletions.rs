//! The latest deletions by path, for the lasting watches of clients that were between two
//! connections at the time. A replaced ACL is kept among them, as a [`Change::Data`] with the old
//! one, since it says who could see the deletions before it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;

use super::clients::notice_bytes;
use crate::machine::Notice;
use crate::model::{Change, Zxid, path};
use crate::tree::{Ending, Recalled};

const BYTES_MAX: usize = 16 << 20;
/// Roughly what one takes, besides its notice and another copy of its path.
const DELETION_BYTES: usize = 168;
const FEW: usize = 256;

#[derive(Default)]
pub(in crate::frontend) struct Deletions {
    /// By path, and by how many came before.
    by_path: BTreeMap<(String, u64), Arc<Notice>>,
    oldest_first: VecDeque<Arc<Notice>>,
    forgotten: u64,
    bytes: usize,
    /// Every deletion after this is here. There is none until the first event is heard.
    horizon: Option<Zxid>,
    is_recalled: bool,
}

impl From<Recalled> for Deletions {
    fn from(Recalled { horizon, endings }: Recalled) -> Self {
        let mut all = Self { horizon: Some(horizon), ..Self::default() };
        for (zxid, Ending { path, acl, is_deletion }) in endings {
            let change = if is_deletion { Change::Deleted } else { Change::Data };
            all.add(&Arc::new(Notice { zxid, change, path, acl: acl.into() }));
        }
        all
    }
}

impl Deletions {
    /// Those at `top`, or below it, that came after `since`, oldest first.
    pub fn after(&self, since: Zxid, top: &str, and_below: bool) -> Vec<Arc<Notice>> {
        let mut found =
            Vec::from_iter(self.near(since, top, and_below).filter(|(_, it)| it.zxid > since));
        found.sort_unstable_by_key(|&(number, _)| number);
        found.into_iter().map(|(_, notice)| notice.clone()).collect()
    }

    /// Whether [`after`](Self::after) would be more than a moment's work.
    pub fn are_many(&self, since: Zxid, top: &str, and_below: bool) -> bool {
        self.near(since, top, and_below).nth(FEW).is_some()
    }

    /// Those that `after` must look at.
    fn near(
        &self,
        since: Zxid,
        top: &str,
        and_below: bool,
    ) -> impl Iterator<Item = (u64, &Arc<Notice>)> {
        let prefix = path::join(top, "");
        let has_news = self.oldest_first.back().is_some_and(|newest| newest.zxid > since);
        let below = (self.by_path)
            .range((Bound::Excluded((prefix.clone(), u64::MAX)), Bound::Unbounded))
            .take_while(move |((path, _), _)| and_below && path.starts_with(&prefix));
        let all = self.by_path.range((top.into(), 0)..(top.into(), u64::MAX)).chain(below);
        all.take_while(move |_| has_news).map(|((_, number), notice)| (*number, notice))
    }

    pub fn has_all_after(&self, since: Zxid) -> bool {
        self.horizon.is_some_and(|horizon| horizon <= since)
    }

    /// Whether the store may have some that came after `since`, and before this frontend listened.
    pub(super) fn should_recall(&self, since: Zxid) -> bool {
        !self.has_all_after(since) && !self.is_recalled && self.forgotten == 0
    }

    /// Begins with what the store had at `zxid`, unless there has been a gap since.
    pub(super) fn begin_with(&mut self, stored: Option<Self>, zxid: Zxid) {
        if self.has_all_after(zxid) {
            if let Some(mut all) = stored {
                self.oldest_first.iter().filter(|it| it.zxid > zxid).for_each(|it| all.add(it));
                if all.horizon < self.horizon {
                    *self = all;
                }
            }
            self.is_recalled = true;
        }
    }

    /// Every event from this one on will be heard.
    pub(super) fn begin_at(&mut self, zxid: Zxid) {
        self.horizon.get_or_insert(Zxid(zxid.0 - 1));
    }

    pub(super) fn add(&mut self, deletion: &Arc<Notice>) {
        self.bytes += weight(deletion);
        let number = self.forgotten + self.oldest_first.len() as u64;
        self.by_path.insert((deletion.path.clone(), number), deletion.clone());
        self.oldest_first.push_back(deletion.clone());
        while let Some(oldest) = self.oldest_first.pop_front_if(|_| self.bytes > BYTES_MAX) {
            self.bytes -= weight(&oldest);
            self.horizon = Some(oldest.zxid);
            self.by_path.remove(&(oldest.path.clone(), self.forgotten));
            self.forgotten += 1;
        }
    }
}

fn weight(deletion: &Arc<Notice>) -> usize {
    DELETION_BYTES + notice_bytes(deletion) + deletion.path.len()
}
