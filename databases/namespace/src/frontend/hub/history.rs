//! The last few seconds' events, for gateways that come from another replica. A gateway's clients do not
//! know of its move, so their watches must hear just what they would have heard without it.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use stratum_stack::View;

use super::ancestors::{Ancestors, Restrictions};
use super::clients::{Posted, acl_bytes, notice_bytes};
use super::unread::Reading;
use crate::frontend::hangup::Hangup;
use crate::machine::Notice;
use crate::model::{Change, SessionId, Zxid};

/// About four seconds at 25,000 writes a second.
const BYTES_MAX: usize = 16 << 20;
/// What one takes besides its notice.
const PAST_BYTES: usize = 80;
const DISMISSALS_MAX: usize = 1 << 18;

/// The session's connections from before `zxid` are void.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::frontend) struct Dismissal {
    pub zxid: Zxid,
    pub session: SessionId,
    pub why: Hangup,
}

pub(super) enum Past {
    Change(Arc<Notice>),
    /// It has the ACL that was replaced.
    AclReplaced(Arc<Notice>),
}

impl Past {
    fn notice(&self) -> &Arc<Notice> {
        let (Self::Change(notice) | Self::AclReplaced(notice)) = self;
        notice
    }

    fn ends_acl(&self) -> bool {
        !matches!(self, Self::Change(notice) if notice.change != Change::Deleted)
    }
}

#[derive(Default)]
pub(in crate::frontend) struct History {
    /// Of the last event. There is none until the first.
    last: Option<Zxid>,
    changes: VecDeque<Past>,
    bytes: usize,
    /// How many of the changes share each long ACL, by its address.
    sharers: HashMap<usize, usize>,
    dismissals: VecDeque<Dismissal>,
    /// Every change, and every dismissal, after these is here.
    changes_after: Zxid,
    dismissals_after: Zxid,
}

impl History {
    /// The replica is at `zxid`. If the events up to there were not heard, it begins anew.
    pub(super) fn reach(&mut self, zxid: Zxid) {
        if self.last != Some(zxid) {
            let (last, changes_after, dismissals_after) = (Some(zxid), zxid, zxid);
            *self = Self { last, changes_after, dismissals_after, ..Self::default() };
        }
    }

    /// Comes before the events of each command. An import or a recovery leaps over zxids.
    pub(super) fn begin(&mut self, zxid: Zxid) {
        if self.last != Some(zxid) {
            self.reach(Zxid(zxid.0 - 1));
            self.last = Some(zxid);
        }
    }

    pub(super) fn add(&mut self, past: Past) {
        self.bytes += self.count(past.notice(), 1);
        self.changes.push_back(past);
        while let Some(oldest) = self.changes.pop_front_if(|_| self.bytes > BYTES_MAX) {
            self.bytes -= self.count(oldest.notice(), -1);
            self.changes_after = oldest.notice().zxid;
        }
    }

    /// Counts a notice in or out, and gives the bytes that no other shares.
    fn count(&mut self, notice: &Notice, step: isize) -> usize {
        let (bytes, of_acl) = (PAST_BYTES + notice_bytes(notice), acl_bytes(&notice.acl));
        if of_acl == 0 {
            return bytes;
        }
        let address = Arc::as_ptr(&notice.acl).addr();
        let before = self.sharers.remove(&address).unwrap_or(0);
        let after = before.strict_add_signed(step);
        self.sharers.extend((after > 0).then_some((address, after)));
        if before.min(after) == 0 { bytes } else { bytes - of_acl }
    }

    pub(super) fn add_dismissal(&mut self, dismissal: Dismissal) {
        if self.dismissals.len() == DISMISSALS_MAX
            && let Some(oldest) = self.dismissals.pop_front()
        {
            self.dismissals_after = oldest.zxid;
        }
        self.dismissals.push_back(dismissal);
    }

    pub fn has_all_after(&self, zxid: Zxid) -> bool {
        let horizon = self.changes_after.max(self.dismissals_after);
        self.last.is_some_and(|last| (horizon..=last).contains(&zxid))
    }

    /// There are none if some have been forgotten.
    pub fn dismissals_after(&self, zxid: Zxid) -> Option<impl Iterator<Item = &Dismissal>> {
        let first = self.dismissals.partition_point(|it| it.zxid <= zxid);
        (self.dismissals_after <= zxid).then(|| self.dismissals.range(first..))
    }

    /// The changes after `zxid`. `view` is as of the last event.
    pub(super) fn replay(
        &self,
        view: &View,
        zxid: Zxid,
        has_recursive_watch: impl Fn(&Notice) -> bool,
        mut tell: impl FnMut(Posted),
    ) -> Option<Reading> {
        let all = self.changes.range(self.changes.partition_point(|it| it.notice().zxid <= zxid)..);
        let ended = all.clone().filter(|it| it.ends_acl()).map(Past::notice);
        let mut ancestors = Ancestors::new(view, ended.map(|it| (&*it.path, &it.acl)), false);
        for past in all {
            if past.ends_acl() {
                ancestors.end_acl(&past.notice().path, matches!(past, Past::Change(_)));
            }
            if let Past::Change(notice) = past {
                let restrictions = match has_recursive_watch(notice) {
                    true => ancestors.of(notice),
                    false => Restrictions::None,
                };
                tell(Posted { notice: notice.clone(), restrictions });
            }
        }
        ancestors.finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::acl::{Acl, Grant};

    fn change(history: &mut History, zxid: i64, path_bytes: usize) {
        let (zxid, path) = (Zxid(zxid), "/".repeat(path_bytes));
        history.begin(zxid);
        let notice = Notice { zxid, change: Change::Data, path, acl: Acl::Open.into() };
        history.add(Past::Change(notice.into()));
    }

    fn resumable(history: &History) -> Vec<i64> {
        (0..100).filter(|&zxid| history.has_all_after(Zxid(zxid))).collect()
    }

    #[test]
    fn an_acl_that_many_changes_share_counts_once() {
        let grant = Grant { id: "x".repeat(BYTES_MAX / 2), ..Grant::to_anyone(0) };
        let (mut history, acl) = (History::default(), Arc::new(Acl::Listed(vec![grant])));
        for zxid in (5..=7).map(Zxid) {
            history.begin(zxid);
            let notice = Notice { zxid, change: Change::Data, path: "/".into(), acl: acl.clone() };
            history.add(Past::Change(notice.into()));
        }
        assert_eq!(resumable(&history), [4, 5, 6, 7]);
        change(&mut history, 8, BYTES_MAX * 3 / 4);
        assert_eq!((resumable(&history), history.sharers.len()), (vec![7, 8], 0));
    }

    #[test]
    fn it_vouches_only_for_an_unbroken_run_that_it_still_has() {
        let mut history = History::default();
        assert_eq!(resumable(&history), [0; 0]);
        (5..=7).for_each(|zxid| change(&mut history, zxid, 1));
        assert_eq!(resumable(&history), [4, 5, 6, 7]);
        (8..=9).for_each(|zxid| change(&mut history, zxid, BYTES_MAX / 2));
        assert_eq!(resumable(&history), [8, 9]);
        change(&mut history, 50, 1);
        assert_eq!(resumable(&history), [49, 50]);
        history.reach(Zxid(60));
        assert_eq!(resumable(&history), [60]);
    }
}
