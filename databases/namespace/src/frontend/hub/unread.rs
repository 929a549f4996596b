//! Ancestors that are not in memory are read aside, since every client needs the hub's lock.
//!
//! Their notices are posted at once, and the [`Restrictions`] follow. Only a client whose recursive watch
//! has such a notice waits for that, with its later notices and replies. All of them share the reads.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_host::Host;
use stratum_serving::hub;
use stratum_stack::View;
use tokio::sync::Notify;

use super::Hub;
use super::ancestors::{Ancestors, Restrictions};
use super::clients::Rules;
use super::history::History;
use crate::machine::Notice;
use crate::model::Zxid;
use crate::model::acl::Acl;

/// Each keeps a view. They are several seconds of a busy replica's apply batches.
const WAITING_MAX: usize = 4096;
/// Nobody is charged for restrictions that come late, so longer ones count as unknown.
const BYTES_MAX: usize = 4 << 10;

/// Restrictions that are still to come.
#[derive(Default)]
pub(in crate::frontend) struct Unread {
    found: OnceLock<Restrictions>,
    waiting: Mutex<Vec<Weak<hub::Mailbox<Rules>>>>,
}

impl Unread {
    pub fn found(&self) -> Option<&Restrictions> {
        self.found.get()
    }

    pub fn resolve(&self, found: Restrictions) {
        let _ = self.found.set(found);
        let waiting = std::mem::take(&mut *self.waiting.lock());
        waiting.iter().filter_map(Weak::upgrade).for_each(|it| it.announce());
    }

    /// Wakes the subscriber once they have come.
    pub fn announce_to(&self, subscriber: &Arc<hub::Mailbox<Rules>>) {
        let mut waiting = self.waiting.lock();
        match self.found() {
            Some(_) => subscriber.announce(),
            None => waiting.push(Arc::downgrade(subscriber)),
        }
    }
}

/// Several notices of one multi may have the same.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::frontend) struct NoticeName(Zxid, i32, String);

impl NoticeName {
    pub(super) fn of(notice: &Notice) -> Self {
        Self(notice.zxid, notice.change as i32, notice.path.clone())
    }
}

/// What [`Ancestors`] was shown, from its first cold row on.
pub(super) struct Reading {
    pub view: View,
    pub steps: Vec<Step>,
}

pub(super) enum Step {
    EndAcl { path: String, acl: Arc<Acl>, is_deletion: bool },
    LookUp(Arc<Notice>, Arc<Unread>),
}

impl Reading {
    /// *Slow.*
    fn run(&self) -> Vec<Restrictions> {
        let ended = self.steps.iter().filter_map(|step| match step {
            Step::EndAcl { path, acl, .. } => Some((path.as_str(), acl)),
            Step::LookUp(..) => None,
        });
        let (mut ancestors, mut found) = (Ancestors::new(&self.view, ended, true), Vec::new());
        for step in &self.steps {
            match step {
                Step::EndAcl { path, is_deletion, .. } => ancestors.end_acl(path, *is_deletion),
                Step::LookUp(notice, _) => found.push(ancestors.of(notice)),
            }
        }
        found
    }

    fn resolve(self, found: Vec<Restrictions>) {
        let mut found = found.into_iter();
        for step in self.steps {
            if let Step::LookUp(_, unread) = step {
                let found = found.next().filter(|it| it.bytes() <= BYTES_MAX);
                unread.resolve(found.unwrap_or(Restrictions::Unknown));
            }
        }
    }
}

/// Oldest first.
#[derive(Default)]
pub(super) struct Readings {
    waiting: Mutex<VecDeque<Reading>>,
    added: Notify,
}

impl Readings {
    pub fn add(&self, reading: Option<Reading>) {
        let Some(reading) = reading else { return };
        let mut waiting = self.waiting.lock();
        if waiting.len() < WAITING_MAX {
            waiting.push_back(reading);
            self.added.notify_one();
        } else {
            reading.resolve(Vec::new());
        }
    }

    /// The restrictions of notices that another replica has sent. `view` is as of the history's last event.
    pub fn take_over(
        &self,
        late: &[NoticeName],
        history: &History,
        view: &View,
    ) -> Vec<Restrictions> {
        let (mut counts, mut found) = (BTreeMap::new(), BTreeMap::<_, VecDeque<_>>::new());
        late.iter().for_each(|name| *counts.entry(name).or_insert(0) += 1);
        let since = late.first().map(|NoticeName(zxid, ..)| Zxid(zxid.0 - 1));
        if let Some(since) = since.filter(|&it| history.has_all_after(it)) {
            let is_late = |notice: &Notice| counts.contains_key(&NoticeName::of(notice));
            self.add(history.replay(view, since, is_late, |posted| {
                if is_late(&posted.notice) {
                    let alike = found.entry(NoticeName::of(&posted.notice)).or_default();
                    alike.push_back(posted.restrictions);
                }
            }));
        }
        // Otherwise it is not known which of them are meant.
        found.retain(|name, alike| alike.len() == counts[name]);
        let take = |name| found.get_mut(name).and_then(VecDeque::pop_front);
        late.iter().map(take).map(|it| it.unwrap_or(Restrictions::Unknown)).collect()
    }
}

impl Hub {
    pub async fn keep_reading_ancestors(&self, host: &Host) {
        let readings = self.hub.with(|rules, _| rules.readings.clone());
        loop {
            readings.added.notified().await;
            let all = std::mem::take(&mut *readings.waiting.lock());
            let reading = move || Vec::from_iter(all.into_iter().map(|it| (it.run(), it)));
            host.mark("namespace.ancestors_read_aside");
            for (found, reading) in host.unblock(reading).await {
                reading.resolve(found);
            }
        }
    }
}
