//! The hub's part in gateways. At a replica each is one subscriber. Its own hub is a mirror, which has
//! its clients' watches.
//!
//! A gateway may have too many topics to subscribe to in one step. So a new stream begins with one that
//! [covers](covers) every key. The topics follow in slices while calls go on, and then the cover is dropped.

use std::sync::Arc;

use stratum_access::Account;
use stratum_serving::hub::{self, Subscriptions, Topic, Walk};

use super::clients::{Client, Posted, Rules};
use super::history::Dismissal;
use super::modes;
use super::{Hub, Settings};
use crate::frontend::hangup::Hangup;
use crate::frontend::mailbox::Mailbox;
use crate::frontend::records::Opening;
use crate::machine::Notice;
use crate::model::Zxid;
use crate::tree::{Session, Totals};

/// A gateway is sent each notice once, however many of its topics have it.
pub(in crate::frontend) const GATEWAY_LABEL: hub::Label = 0;

/// In an opening, and in each slice. To subscribe to so many takes about 2 ms.
const SLICE_TOPICS_MAX: usize = 1024;

/// Each has every key. With the second, the ACLs above every changed node are looked up too, as if a
/// recursive watch were on it.
pub(in crate::frontend) fn covers() -> [Topic; 2] {
    [modes::all_keys(), Topic::Prefix(Default::default())]
}

type Notices = Arc<hub::Mailbox<Rules>>;

pub(in crate::frontend) struct Subscribed {
    pub notices: Notices,
    /// The mailbox has the notices after this.
    pub zxid: Zxid,
    /// Those before, that the gateway has not heard. There are none if they have been forgotten.
    pub missed: Option<Vec<Posted>>,
    /// For the opening's late notices.
    pub owed: Vec<super::Restrictions>,
}

/// At a replica.
impl Hub {
    pub fn can_resume(&self, heard_until: Zxid) -> bool {
        self.hub.at_view(|view, rules, _| {
            Totals::load(&view).is_ok_and(|totals| {
                rules.history.reach(totals.zxid);
                rules.history.has_all_after(heard_until)
            })
        }) == Ok(true)
    }

    pub fn subscribe_gateway(&self, opening: Opening) -> Result<Subscribed, Hangup> {
        self.hub.at_view(|view, rules, subscriptions| {
            let report = |fault| self.hub.handle().report(fault);
            // The last event may have been before the feed was opened, or in a gap.
            rules.zxid = Totals::load(&view).map_err(report)?.zxid;
            rules.ending = Session::all_ending(&view).map_err(report)?;
            rules.history.reach(rules.zxid);

            // The stream empties it whenever it is woken, and bounds what it has taken.
            let notices = subscriptions.open(&Account::UNLIMITED, usize::MAX);
            let owed = rules.readings.take_over(&opening.late, &rules.history, &view);
            let since = opening.heard_until.unwrap_or(rules.zxid);
            let mut missed = rules.history.has_all_after(since).then(Vec::new);
            if let Some(missed) = missed.as_mut().filter(|_| !opening.topics.is_empty()) {
                for topic in opening.topics {
                    subscriptions.subscribe(&notices, GATEWAY_LABEL, topic)?;
                }
                let is_below_prefix = |Notice { change, path, .. }: &Notice| {
                    let is_below = |key: &&[u8]| subscriptions.has_prefix_of(key);
                    modes::with_keys(*change, path, |keys| keys.iter().any(is_below))
                };
                let tell = |posted| missed.push(posted);
                rules.readings.add(rules.history.replay(&view, since, is_below_prefix, tell));
            }
            Ok(Subscribed { notices, zxid: rules.zxid, missed, owed })
        })?
    }

    /// Runs `work` with every notice up to its zxid in the gateways' mailboxes, and no later one.
    pub fn with_gateways<T>(
        &self,
        work: impl FnOnce(Zxid, &super::History, &mut Subscriptions<Rules>) -> T,
    ) -> T {
        self.hub.with(|rules, subscriptions| work(rules.zxid, &rules.history, subscriptions))
    }
}

/// At a gateway.
impl Hub {
    pub fn mirror(settings: Settings) -> Self {
        Self::of(hub::Hub::mirror(Rules::default()), settings)
    }

    pub fn attach_to_mirror(&self, client: Client, account: &Account) -> Result<Mailbox, Hangup> {
        self.hub.with(|rules, subscriptions| {
            let session = client.epoch.session;
            match rules.by_session.get(&session) {
                Some((it, _)) if it.epoch > client.epoch => return Err(Hangup::SessionMoved),
                Some((_, earlier)) => subscriptions.interrupt(earlier, Hangup::SessionMoved),
                None => {}
            }
            let notices = subscriptions.open(account, self.notification_bytes_max);
            rules.by_session.insert(session, (client, notices.clone()));
            Ok(Mailbox::new(notices))
        })
    }

    /// There is none while no session is attached.
    pub fn heard_until(&self) -> Option<Zxid> {
        self.hub.with(|rules, _| (!rules.by_session.is_empty()).then_some(rules.zxid))
    }

    pub fn opening(&self, late: Vec<super::NoticeName>) -> Opening {
        let heard_until = self.heard_until();
        let topics = self.hub.with(|_, subscriptions| {
            let [plain, recursive] = covers();
            match subscriptions.prefixes(SLICE_TOPICS_MAX) {
                _ if subscriptions.count() == 0 => Vec::new(),
                Some(prefixes) => [prefixes, vec![plain]].concat(),
                None => vec![recursive],
            }
        });
        Opening { heard_until, topics, late }
    }

    /// It is empty at the end of the walk.
    pub fn next_slice(&self, walk: &mut Walk) -> Vec<Topic> {
        Vec::from_iter(self.hub.with(|_, all| all.walk(walk, SLICE_TOPICS_MAX)))
    }

    /// They must be all that there are of their zxids.
    pub fn hear_notices(&self, notices: impl Iterator<Item = Posted>) {
        self.hub.publish(|rules, fan_out| {
            for posted in notices {
                let Notice { zxid, change, path, .. } = &*posted.notice;
                rules.zxid = *zxid;
                modes::with_keys(*change, path, |keys| fan_out.publish(keys, &posted));
            }
        });
    }

    pub fn hear_watched(&self, by: Option<&Notices>, topic: Topic) {
        self.hub.with(|_, subscriptions| {
            if let Some(notices) = by
                && subscriptions.subscribe(notices, modes::label_of(&topic), topic.clone()).is_err()
            {
                subscriptions.interrupt(notices, Hangup::TooManyWatches);
            }
            subscriptions.give_up(topic);
        });
    }

    pub fn hear_given_up(&self, topic: &Topic) {
        self.hub.with(|_, subscriptions| subscriptions.interrupt_holders(topic, Hangup::TooSlow));
    }

    pub fn hear_dismissal(&self, Dismissal { zxid, session, why }: Dismissal) {
        self.hub.with(|rules, subscriptions| {
            if rules.by_session.get(&session).is_some_and(|(it, _)| it.epoch.since < zxid)
                && let Some((_, notices)) = rules.by_session.remove(&session)
            {
                subscriptions.interrupt(&notices, why);
            }
        });
    }

    pub fn hear_progress(&self, zxid: Zxid) {
        self.hub.with(|rules, _| rules.zxid = zxid);
    }

    pub fn take_unwanted(&self, count: usize) -> Vec<Topic> {
        self.hub.with(|_, subscriptions| subscriptions.take_unwanted(count))
    }
}
