//! ZooKeeper's rules for watches, on the serving crate's hub.
//!
//! Every view that a client is shown comes from here, after the notices up to that view have been
//! posted and before any later one has. So a notice precedes whatever shows its change, and a watch
//! fires for exactly the changes after the view that it was set on.

mod ancestors;
mod clients;
mod deletions;
mod encoding;
mod floods;
mod gateways;
mod history;
mod modes;
mod unread;
mod versions;

use std::sync::Arc;

use stratum_access::Account;
use stratum_host::Host;
use stratum_serving::hub;
use stratum_stack::{Handle, View};

pub(super) use self::ancestors::Restrictions;
pub(super) use self::clients::{Client, Clients, Posted, Rules};
use self::deletions::Deletions;
pub(super) use self::encoding::{NoticeReader, NoticeWriter};
pub(super) use self::floods::heaviest_topics;
pub(super) use self::gateways::{GATEWAY_LABEL, Subscribed, covers};
pub(super) use self::history::History;
pub(super) use self::modes::Mode;
pub(super) use self::unread::{NoticeName, Unread};
pub(super) use self::versions::{CLAIM_BYTES, Claim, Difference};
use super::Settings;
use super::hangup::Hangup;
use super::listings::Listings;
use super::mailbox::Mailbox;
use crate::Namespace;
use crate::model::{ConnectionEpoch, SessionId, Zxid};
use crate::tree::{Endings, Session, Totals};

pub(super) struct Hub {
    hub: hub::Hub<Rules>,
    notification_bytes_max: usize,
    recalling: tokio::sync::Mutex<()>,
}

/// The namespace at one instant.
pub(super) struct Moment {
    pub view: View,
    /// The last command in the view.
    pub zxid: Zxid,
    /// The sessions that have ended, and whose nodes in the view must not be shown.
    pub ending: Vec<SessionId>,
}

/// What a connection gets from the hub.
pub(super) struct Attached {
    pub mailbox: Mailbox,
    pub listings: Arc<Listings>,
}

impl Hub {
    pub fn new(handle: Handle<Namespace>, settings: Settings) -> Self {
        Self::of(hub::Hub::new(handle, Rules::default), settings)
    }

    fn of(hub: hub::Hub<Rules>, Settings { notification_bytes_max, .. }: Settings) -> Self {
        Self { hub, notification_bytes_max, recalling: Default::default() }
    }

    /// Needs no view, so a gateway can use it. It also gives the zxid of the last event.
    pub fn with_clients<T>(&self, work: impl FnOnce(&mut Clients) -> T) -> (Zxid, T) {
        self.hub.with(|rules, subscriptions| (rules.zxid, work(&mut rules.clients(subscriptions))))
    }

    /// The newest that this replica has. Every notice up to it is in its mailbox.
    pub fn moment(&self) -> Result<Moment, Hangup> {
        self.at_moment(|_, _| Ok(())).map(|(moment, ())| moment)
    }

    /// Like `moment`, and `work` may set watches at just that moment. It must be brief.
    pub fn at_moment<T>(
        &self,
        work: impl FnOnce(&View, &mut Clients) -> Result<T, Hangup>,
    ) -> Result<(Moment, T), Hangup> {
        self.hub.at_view(|view, rules, subscriptions| {
            let result = work(&view, &mut rules.clients(subscriptions))?;
            Ok((Moment { view, zxid: rules.zxid, ending: rules.ending.clone() }, result))
        })?
    }

    /// Reads from the store, once, the deletions that came before this frontend listened.
    pub async fn recall_deletions(&self, host: &Host, since: Zxid) -> Result<(), Hangup> {
        let is_wanted = || self.hub.with(|rules, _| rules.deletions.should_recall(since));
        if !is_wanted() {
            return Ok(());
        }
        let _alone = self.recalling.lock().await;
        if is_wanted() {
            let (view, zxid) = self
                .hub
                .at_view(|view, rules, _| {
                    let zxid = Totals::load(&view)?.zxid;
                    rules.deletions.begin_at(Zxid(zxid.0 + 1));
                    Ok((view, zxid))
                })?
                .map_err(|fault| self.hub.handle().report(fault))?;
            let recall = move || Ok(Endings::recall(&view)?.map(Deletions::from));
            let stored =
                host.unblock(recall).await.map_err(|fault| self.hub.handle().report(fault))?;
            self.hub.with(|rules, _| rules.deletions.begin_with(stored, zxid));
        }
        Ok(())
    }

    /// Like `moment`, and the node's later versions are recorded until the claim is released.
    pub fn claim(&self, path: &str) -> Result<(Moment, Claim), Hangup> {
        Ok(self.hub.at_view(|view, rules, _| {
            (
                Moment { view, zxid: rules.zxid, ending: rules.ending.clone() },
                rules.versions.claim(path, rules.zxid),
            )
        })?)
    }

    /// Says what the node was at `zxid`, which this replica must have applied.
    pub fn release(&self, claim: Claim, zxid: Zxid) -> Result<Difference, Hangup> {
        self.hub.with(|rules, _| rules.versions.release(claim, zxid))
    }

    /// Admits a client, unless it has lost its session since it got it.
    pub fn attach(&self, client: Client, account: &Account) -> Result<Attached, Hangup> {
        self.hub.at_view(|view, rules, subscriptions| {
            Session::check(&view, client.epoch).map_err(|_| Hangup::SessionMoved)?;
            // The last event may have been before the feed was opened, or in a gap.
            rules.zxid = Totals::load(&view).map_err(|fault| self.hub.handle().report(fault))?.zxid;
            let notices = subscriptions.open(account, self.notification_bytes_max);
            // No connection outlasts a gap.
            if rules.by_session.is_empty() {
                rules.ending =
                    Session::all_ending(&view).map_err(|fault| self.hub.handle().report(fault))?;
            }
            // Any earlier connection of the session went when this one's event was heard.
            rules.by_session.insert(client.epoch.session, (client, notices.clone()));
            Ok(Attached { mailbox: Mailbox::new(notices), listings: rules.listings.clone() })
        })?
    }

    pub fn detach(&self, epoch: ConnectionEpoch, mailbox: &Mailbox) {
        self.hub.with(|rules, subscriptions| {
            if rules.by_session.get(&epoch.session).is_some_and(|(it, _)| it.epoch == epoch) {
                rules.by_session.remove(&epoch.session);
            }
            subscriptions.close(&mailbox.notices);
        });
    }

    pub fn dismiss(&self, why: Hangup, chosen: impl Fn(&Client) -> bool) {
        self.hub.with(|rules, subscriptions| {
            for (_, (_, notices)) in rules.by_session.extract_if(.., |_, (it, _)| chosen(it)) {
                subscriptions.interrupt(&notices, why);
            }
        });
    }

    /// One of those that have ended, and still own nodes.
    pub fn any_ending_session(&self) -> Option<SessionId> {
        self.moment().ok()?.ending.pop()
    }

    pub fn session_count(&self) -> usize {
        self.hub.with(|rules, _| rules.by_session.len())
    }

    pub fn wake_all(&self) {
        self.hub.with(|rules, subscriptions| {
            rules.by_session.values().for_each(|(_, notices)| subscriptions.wake(notices));
        });
    }

    pub async fn keep_notifying(&self, host: &Host) {
        self.hub.run(host).await;
    }
}
