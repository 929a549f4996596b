//! A replica's news for one gateway: the events of all its topics, each once, however many watch it.
//!
//! It is one cursor, as a watcher is. After a change of replica, or a lapse, it reads on from the history.
//! What it cannot tell in a plain page is a *gap*, and there the gateway's watchers ask for their own.

use std::sync::Arc;
use std::task::Context;

use bytes::Bytes;
use prost::Message;
use stratum_access::Account;
use stratum_serving::hub::{Label, Mail, Mailbox, Topic};
use stratum_serving::stream::put_record;
use stratum_stack::{Fault, View};
use stratum_types::wire;
use tonic::Status;

use super::History;
use super::hub::{Notice, Rules, topic_of};
use super::page::Page;
use crate::frontend::local::Local;
use crate::frontend::records::{Opening, Progress, down};
use crate::history::{Change, Deletion, KeyOrder, Revision, Span, Stamp, Totals};

const MAILBOX_BYTES_MAX: usize = 16 << 20;
/// A revision with twice this in events is a gap.
const PAGE_BYTES: usize = 1 << 20;
/// Further back, most watchers find their own few events sooner.
const REPLAYED_REVISIONS_MAX: Revision = 200_000;
const LABEL: Label = 0;

pub struct Follower {
    local: Local,
    mailbox: Arc<Mailbox<Rules>>,
    told: Revision,
    /// The mailbox lacks some of what came after `told`.
    is_behind: bool,
    wants_previous: bool,
}

impl Follower {
    pub fn open(local: Local, Opening { heard, topics, wants_previous }: Opening) -> Self {
        let is_behind = !topics.is_empty();
        let mailbox = local.hub.with(|_, all| {
            let mailbox = all.open(&Account::UNLIMITED, MAILBOX_BYTES_MAX);
            for topic in topics {
                let _it_has_no_budget = all.subscribe(&mailbox, LABEL, topic);
            }
            mailbox
        });
        Self { local, mailbox, told: heard, is_behind, wants_previous }
    }

    /// Has the pages reach the revision after which the news have all that their watchers want.
    pub fn subscribe_for(&mut self, history: History) -> History {
        let posted_after = self.local.hub.with(|rules, all| {
            for interest in history.cursors.iter().map(|it| &it.interest) {
                self.wants_previous |= interest.wants_previous;
                let _it_has_no_budget =
                    all.subscribe(&self.mailbox, LABEL, topic_of(&interest.span));
            }
            rules.revision
        });
        History { reaching: history.reaching.max(posted_after).max(self.told), ..history }
    }

    pub fn unsubscribe(&self, topics: Vec<Topic>) {
        self.local.hub.with(|_, all| {
            topics.into_iter().for_each(|it| _ = all.unsubscribe(&self.mailbox, LABEL, it));
        });
    }

    /// For its subscriptions. Its mailbox has a bound of its own.
    pub fn held_bytes(&self) -> usize {
        self.local.hub.with(|_, all| all.bytes_of(&self.mailbox))
    }

    /// If not, the task is woken when there are.
    pub fn has_news(&self, context: &Context) -> bool {
        self.mailbox.has_news(context)
    }

    pub fn write_news(&mut self, batch: &mut Vec<u8>) -> Result<(), Status> {
        let taken = self
            .local
            .hub
            .at_view(|view, rules, _| (view, self.mailbox.take_all(), rules.revision));
        let mut has_gap = false;
        // A replica that is rebuilding has nothing to tell, and its mailbox lapses.
        if let Ok((view, mail, revision)) = taken {
            self.is_behind |= mail.lapse().is_some();
            let page = match self.is_behind {
                true => self.replay(&view, revision),
                false => self.page_of(&view, mail).map(Some),
            };
            let page = self.local.sound(page)?.filter(|it| it.rest != Some(self.told + 1));
            has_gap = page.is_none();
            let Page { events, rest, .. } = page.unwrap_or_default();
            for event in events {
                put_record(batch, down::EVENT, 0, |body| event.encode_raw(body));
            }
            self.told = self.told.max(rest.map_or(revision, |rest| rest - 1));
            self.is_behind = rest.is_some();
            if self.is_behind {
                self.mailbox.announce();
            }
        }
        let member_id = self.local.handle.replica().node().0;
        let progress = Progress { revision: self.told, has_gap, member_id };
        put_record(batch, down::PROGRESS, 0, |body| wire::encode_into(&progress, body));
        Ok(())
    }

    fn page_of(&self, view: &View, mail: Mail<Rules>) -> Result<Page, Fault> {
        let news = mail.filter(|(_, notice)| notice.revision() > self.told);
        let changes = news.filter_map(|(_, notice)| Notice::into_change(notice)).map(Ok);
        Page::fill(view, changes, |_, _| true, self.wants_previous, PAGE_BYTES)
    }

    /// There is none if there must be a gap.
    fn replay(&self, view: &View, until: Revision) -> Result<Option<Page>, Fault> {
        let (next, totals) = (self.told + 1, Totals::load(view)?);
        if next > until {
            return Ok(Some(Page::default()));
        }
        let everything = Span { from: Bytes::new(), until: None };
        if next < totals.earliest()
            || totals.import.is_some()
            || until - next > REPLAYED_REVISIONS_MAX
            || Deletion::first_holding_up(view, &everything, next)?.is_some()
            || KeyOrder::is_large(view, next)?
        {
            self.local.host.mark("kv.news_had_gap");
            return Ok(None);
        }
        self.local.host.mark("kv.news_replayed");
        let spans = disjoint(self.local.hub.with(|_, all| all.topics_of(&self.mailbox)));
        let is_wanted = |key: &[u8], _| {
            let later = spans.partition_point(|it| it.from <= key);
            spans[..later].last().is_some_and(|it| it.contains(key))
        };
        let changes = Change::since(view, Stamp::first_of(next))
            .take_while(|it| it.as_ref().map_or(true, |it| it.stamp.revision <= until))
            .map(|it| Ok((it?, None)));
        Page::fill(view, changes, is_wanted, self.wants_previous, PAGE_BYTES).map(Some)
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.local.hub.with(|_, all| all.close(&self.mailbox));
    }
}

/// The keys of the topics, as spans that are in order and apart.
fn disjoint(topics: Vec<Topic>) -> Vec<Span> {
    let bounds = topics.iter().map(Topic::bounds);
    let mut spans = Vec::from_iter(bounds.map(|(from, until)| Span { from, until }));
    spans.sort_unstable_by(|one, other| one.from.cmp(&other.from));
    spans.dedup_by(|later, earlier| {
        let overlaps = earlier.contains(&later.from);
        if overlaps {
            let ends = earlier.until.take().zip(later.until.take());
            earlier.until = ends.map(|(one, other)| one.max(other));
        }
        overlaps
    });
    spans
}
