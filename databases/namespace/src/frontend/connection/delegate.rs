//! A connection that serves a gateway's client for as long as that has requests under way.
//!
//! The gateway has checked the client's rights, and keeps its watches. The stream renews its session,
//! and has passed a barrier for each read.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Context;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use stratum_access::Permit;
use stratum_frontend::FramedSocket;
use stratum_stack::Caller;

use super::{Connection, LocalCalls};
use crate::frontend::Frontend;
use crate::frontend::hangup::Hangup;
use crate::frontend::mailbox::Mailbox;
use crate::frontend::traffic::Traffic;
use crate::frontend::upstream::Channel;
use crate::model::ConnectionEpoch;
use crate::model::acl::Credentials;
use crate::protocol::reply;

const RELEASE_INTERVAL: Duration = Duration::from_millis(50);

/// A gateway holds a client's notices back while that has calls under way. If those wait for long, and
/// have no zxid yet, the delegate lets the notices go.
#[derive(Default)]
pub(super) enum Release {
    #[default]
    Needless,
    After(BoxFuture<'static, ()>),
    Due,
}

pub(in crate::frontend) struct Delegation {
    pub channel: Arc<Channel>,
    pub mailbox: Mailbox,
    /// It waits for the first request, which is a write that has been proposed. Its outcome comes to the mailbox.
    pub adopted: Option<Caller>,
    pub epoch: ConnectionEpoch,
    pub credentials: Credentials,
    pub writes_before: u64,
}

impl<'a> Connection<'a> {
    /// Ends when it has retired, or with the reason to hang up on the client.
    pub async fn serve_delegated(
        frontend: &'a Frontend,
        traffic: &'a Traffic,
        (socket, client): (&'a mut FramedSocket, &'a str),
        Delegation { channel, mailbox, adopted, epoch, credentials, writes_before }: Delegation,
    ) -> Result<(), Hangup> {
        let (zxid, listings) = frontend.hub.with_clients(|it| it.listings.clone());
        let mut calls =
            LocalCalls::new(frontend.backend.pinned.by(socket.account()), listings, zxid);
        calls.writes.go_on_from(writes_before, adopted);
        let attached = (mailbox, calls);
        // Only the gateway can tell that a client is too slow.
        let mut this =
            Self::new(frontend, (socket, client), attached, epoch, Duration::MAX, credentials);
        this.traffic = traffic;
        loop {
            let Err(why) = this.run(&Permit::UNLIMITED).await;
            if matches!(why, Hangup::Finished | Hangup::Unavailable) {
                poll_fn(|context| this.socket.poll_flush(context)).await?;
                this.charge();
            }
            if why != Hangup::Finished || this.is_closing {
                return Err(why);
            }
            let must_stay = this.calls.writes.is_growth_limited();
            if poll_fn(|context| channel.poll_retire(context, must_stay)).await {
                return Ok(());
            }
            (this.turn_began, this.must_yield) = (None, false);
        }
    }

    /// Says whether one has just become due.
    pub(super) fn poll_release(&mut self, context: &mut Context) -> bool {
        let release = &mut self.calls.release;
        if self.answered == self.begun || self.calls.writes.are_under_way() {
            *release = Release::Needless;
        } else if let Release::Needless = release {
            *release = Release::After(self.frontend.host().sleep(RELEASE_INTERVAL));
        }
        let Release::After(pause) = release else { return false };
        let is_due = pause.poll_unpin(context).is_ready();
        if is_due {
            *release = Release::Due;
        }
        is_due
    }

    /// For wherever another connection would tell its client of changes.
    pub(super) fn release_notices_when_due(&mut self) -> Result<(), Hangup> {
        if let Release::Due = self.calls.release
            && !self.calls.writes.are_under_way()
            && !self.socket.is_congested()
        {
            self.calls.release = Release::Needless;
            self.last_notified = self.frontend.hub.moment()?.zxid;
            reply::release(self.socket.output(), self.last_notified);
        }
        Ok(())
    }

    pub(super) fn is_delegate(&self) -> bool {
        self.mailbox.channel.is_some()
    }
}
