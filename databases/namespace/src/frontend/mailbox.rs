//! How the rest of the node reaches one connection. Nothing here ever waits for the client.

use std::sync::Arc;
use std::task::Context;

use parking_lot::Mutex;
use smallvec::SmallVec;
use stratum_serving::hub;
use stratum_stack::{Answer, Failure};

use super::hangup::Hangup;
use super::hub::{Posted, Rules};
use super::upstream::Channel;
use crate::Namespace;
use crate::model::Zxid;

/// Asks for all the notices that can be told so far.
pub(super) const LATEST: Zxid = Zxid(i64::MAX);

/// A write's number in its connection, and what came of it.
pub(super) type Outcome = (u64, Result<Answer<Namespace>, Failure>);
type Outcomes = SmallVec<[Outcome; 1]>;

/// Clones share it.
#[derive(Clone)]
pub(super) struct Mailbox {
    /// It wakes the connection for the `outcomes` too.
    pub notices: Arc<hub::Mailbox<Rules>>,
    outcomes: Arc<Mutex<Outcomes>>,
    /// A delegate has one. Its watches are the gateway's, which gets their notices.
    pub channel: Option<Arc<Channel>>,
}

/// For the senders.
impl Mailbox {
    pub fn new(notices: Arc<hub::Mailbox<Rules>>) -> Self {
        Self { notices, outcomes: Arc::default(), channel: None }
    }

    pub fn of_delegate(channel: Arc<Channel>) -> Self {
        Self { channel: Some(channel), ..Self::new(hub::Mailbox::unlisted()) }
    }

    pub fn answer(&self, outcome: Outcome) {
        self.outcomes.lock().push(outcome);
        self.notices.announce();
    }
}

/// For the connection.
impl Mailbox {
    /// The task is woken by whatever comes after this call.
    pub fn listen(&self, context: &Context) {
        self.notices.has_news(context);
    }

    pub fn take_outcomes(&self) -> Outcomes {
        std::mem::take(&mut self.outcomes.lock())
    }

    pub fn check_not_dismissed(&self, is_closing: bool) -> Result<(), Hangup> {
        self.notices.lapse().filter(|&why| !lets_finish(why, is_closing)).map_or(Ok(()), Err)
    }

    /// The next notice up to `zxid`. After a dismissal some may be missing, so that comes instead.
    pub fn take_notice(
        &self,
        zxid: Zxid,
        is_closing: bool,
    ) -> Result<Option<(hub::Label, Posted)>, Hangup> {
        let is_due = |label, it: &Posted| {
            it.notice.zxid <= zxid && !(zxid == LATEST && it.is_awaited_by(label))
        };
        self.notices.take_one(is_due, |why| lets_finish(why, is_closing))
    }
}

/// A client that has closed its session hears of what came before, and gets its answer.
fn lets_finish(why: Hangup, is_closing: bool) -> bool {
    is_closing && why == Hangup::SessionEnded
}
