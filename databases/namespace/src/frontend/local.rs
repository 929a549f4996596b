//! A frontend's backend on a node that has a replica.

use std::sync::Arc;

use stratum_access::Account;
use stratum_layers::liveness::Liveness;
use stratum_serving::Pinned;
use stratum_stack::{Answer, BriefReader, Caller, FailureKind, Format, Handle, View};
use stratum_types::NodeId;

use super::backend::{Backend, Condition, Freshness, Role, Standing};
use super::claimant::Claimant;
use super::connection::LocalCalls;
use super::data_size::DataSize;
use super::hangup::Hangup;
use super::hub::{Attached, Client, Hub};
use super::mailbox::Mailbox;
use super::outlines::SharedOutlines;
use super::spreading::Moves;
use crate::Namespace;
use crate::machine::Command;
use crate::model::{ConnectionEpoch, SessionId};
use crate::tree::Totals;

pub(super) struct Local {
    pub pinned: Pinned<Namespace>,
    pub handle: Handle<Namespace>,
    pub liveness: Arc<Liveness>,
    pub outlines: SharedOutlines,
    pub moves: Moves,
    pub data_size: DataSize,
}

impl Backend for Local {
    fn is_open(&self) -> bool {
        !self.handle.replica().is_leaving()
    }

    fn node(&self) -> NodeId {
        self.handle.replica().node()
    }

    fn format(&self) -> Format {
        self.handle.replica().format()
    }

    async fn condition(&self) -> Option<Condition> {
        let replica = self.handle.replica();
        replica.check_writable().ok()?;
        let role = Role::of(replica);
        Some(Condition { totals: Totals::load(&self.handle.read_stale().ok()?).ok()?, role })
    }

    async fn data_bytes(&self) -> Option<u64> {
        Some(self.data_size.of(&self.handle).await)
    }

    fn keep_alive(&self, session: SessionId, client: &str) {
        self.liveness.keep_alive_for::<Namespace>(session.number(), client);
    }

    fn note_backlog(&self, client: Option<&str>) {
        match client {
            Some(client) => self.liveness.note_backlog_of::<Namespace>(client),
            None => self.liveness.note_backlog(),
        }
    }

    fn renew_at_once(&self, claimant: &Claimant, client: &str) -> Result<bool, Hangup> {
        let mut reader = BriefReader::new(self.handle.read_stale()?);
        let found = reader.read_at_once(|view| claimant.session(view));
        if let (Ok(Ok(Some(_))), Some(session)) = (&found, claimant.hello.resume) {
            self.keep_alive(session, client);
        }
        Ok(!matches!(found, Ok(Ok(None))))
    }

    fn hear_unanswered(&self, claimant: &Claimant, client: &str) {
        if self.renew_at_once(claimant, client) == Ok(true) {
            self.note_backlog(Some(client));
        }
    }

    /// After a restart every session's row is cold, so this outwaits a busy disk.
    async fn standing(
        &self,
        claimant: &Claimant,
        account: &Account,
        freshness: Freshness,
    ) -> Result<Standing, Hangup> {
        let view = match freshness {
            Freshness::Stale => self.handle.read_stale()?,
            Freshness::AfterBarrier => self.handle.read().await?,
        };
        let (claimant, pinned) = (claimant.clone(), self.pinned.by(account));
        let read = move |view: &View| Standing::of(view, &claimant);
        let standing = pinned.read_large(self.handle.hold(view), read, |_| 0).await?;
        Ok(standing.map_err(|fault| self.handle.report(fault))?)
    }

    async fn connect(
        &self,
        command: &Command,
        account: &Account,
        is_urgent: bool,
    ) -> Result<Answer<Namespace>, Hangup> {
        let (pinned, caller) = (self.pinned.by(account), Caller::default());
        loop {
            let proposing = pinned.propose(command).waiting(&caller);
            match if is_urgent { proposing.first() } else { proposing }.await {
                Err(failure) if failure.kind == FailureKind::Overloaded => {
                    pinned.until_disks_may_have_room().await
                }
                answer => return Ok(answer?),
            }
        }
    }

    fn attach(
        &self,
        hub: &Hub,
        client: Client,
        account: &Account,
    ) -> Result<(Mailbox, LocalCalls), Hangup> {
        let since = client.epoch.since;
        let Attached { mailbox, listings } = hub.attach(client, account)?;
        Ok((mailbox, LocalCalls::new(self.pinned.by(account), listings, since)))
    }

    /// The hub has looked, at the moment of attaching.
    async fn confirm_attached(&self, _: ConnectionEpoch, _: &Account) -> Result<(), Hangup> {
        Ok(())
    }
}
