//! Reads, and the watches that come with them.

use std::time::Duration;

use stratum_access::SMALL_BYTES_MAX;
use stratum_stack::{Abort, FailureKind, View};

use super::Connection;
use crate::frontend::hangup::Hangup;
use crate::frontend::hub::{Mode, Moment};
use crate::frontend::queries::{Reader, weight};
use crate::model::acl::{Credentials, permission::READ};
use crate::model::{Checked, Code, SessionId};
use crate::protocol::Query;
use crate::protocol::reply::Found;
use crate::tree::Node;

/// Paces a client's large answers to 500 MB a second.
const BYTE_TIME: Duration = Duration::from_nanos(1);
/// What a read that is not brief is taken to answer, until that is known.
const LONG_READ_BYTES: usize = 512 << 10;
/// A small multiRead may ask for the same large node again and again. Its reply is encoded in one
/// go.
const MULTI_BYTES_MAX: usize = 16 << 20;

impl Connection<'_> {
    /// Waits until the request being served may look at this replica: the session's earlier writes
    /// are applied, and so is all that anyone had been told of when the request arrived.
    pub(super) async fn until_fresh(&mut self) -> Result<(), Hangup> {
        let number = self.answered + self.writes.len() + 1;
        if number > self.fresh_until.max(self.writes.will_freshen()) {
            let arrived = self.received;
            if self.frontend.handle.try_read().is_none() {
                self.frontend.barriers.request(self.mailbox.clone(), arrived);
                self.until(|this| this.mailbox.fresh_until() == arrived).await?;
            }
            self.fresh_until = arrived;
        }
        self.until(|this| this.writes.is_empty()).await
    }

    pub(super) async fn read(&mut self, xid: i32, query: Query, watch: bool) -> Result<(), Hangup> {
        self.until_fresh().await?;
        let (Moment { view, zxid }, answer) = if watch {
            self.read_and_watch(&query)?
        } else {
            let moment = self.frontend.hub.moment()?;
            let answer = self.answer_if_short(&moment.view, &query);
            (moment, answer)
        };
        let bytes = answer.as_ref().map_or(LONG_READ_BYTES, bytes_of);
        let answer = match answer.filter(|_| bytes <= SMALL_BYTES_MAX) {
            Some(answer) => answer,
            None => Box::pin(self.answer_in_turn(view, query, bytes)).await?,
        };
        match answer {
            Ok(found) => self.reply(xid, zxid, Ok(found)),
            Err(Abort::Rejected(code)) => self.reply(xid, zxid, Err::<(), _>(code)),
            Err(Abort::Fault(fault)) => Err(self.frontend.handle.report(fault).into()),
        }
    }

    fn read_and_watch(&self, query: &Query) -> Result<(Moment, Option<Checked<Found>>), Hangup> {
        self.frontend.hub.at_moment(|view, clients| {
            let answer = self.answer_if_short(view, query);
            // The watch must be set at this moment, also if the answer is found later.
            let succeeds = |path| match &answer {
                Some(answer) => answer.is_ok(),
                None => Node::open(view, path, &self.credentials, READ).is_ok(),
            };
            match (query, &answer) {
                (Query::Exists(path), None | Some(Ok(_) | Err(Abort::Rejected(Code::NoNode)))) => {
                    clients.watch(self.epoch, Mode::Data, path)?;
                }
                (Query::Data(path), _) if succeeds(path) => {
                    clients.watch(self.epoch, Mode::Data, path)?;
                }
                (Query::Children { path, .. }, _) if succeeds(path) => {
                    clients.watch(self.epoch, Mode::Children, path)?;
                }
                _ => {}
            }
            Ok(answer)
        })
    }

    fn answer_if_short(&self, view: &View, query: &Query) -> Option<Checked<Found>> {
        view.briefly(|view| answer(view, self.epoch.session, &self.credentials, query))
    }

    /// A client's large answers are made at a limited rate, so that a crowd which asks for the same
    /// can read them before they fill its budget. None is kept while it waits.
    async fn answer_in_turn(
        &mut self,
        view: View,
        query: Query,
        expected_bytes: usize,
    ) -> Result<Checked<Found>, Hangup> {
        let account = self.socket.account().clone();
        self.meanwhile(account.pace(self.frontend.host(), BYTE_TIME * expected_bytes as u32))
            .await?;
        let (session, who) = (self.epoch.session, self.credentials.clone());
        let read = move |view: &View| answer(view, session, &who, &query);
        let answer = self.query(view, read, bytes_of).await?;
        Ok(answer.unwrap_or(Err(Code::MarshallingError.into())))
    }

    /// Runs a read that may take many rows. There is no answer if it takes too many. The answer is
    /// charged while it waits for this connection's turn, and must then be sent.
    pub(super) async fn query<T: Send + 'static>(
        &mut self,
        view: View,
        read: impl Fn(&View) -> T + Send + Sync + 'static,
        bytes_of: fn(&T) -> usize,
    ) -> Result<Option<T>, Hangup> {
        let (frontend, account) = (self.frontend, self.socket.account().clone());
        frontend.host().mark("namespace.long_read");
        let read = move |view: &View| {
            let found = read(view);
            account.try_hold(bytes_of(&found)).map(|charge| (found, charge))
        };
        match self.meanwhile(frontend.handle.query(self.client(), view, read)).await? {
            Err(failure) if failure.kind == FailureKind::OverBudget => Ok(None),
            found => Ok(Some(found??.0)),
        }
    }
}

fn bytes_of(answer: &Checked<Found>) -> usize {
    answer.as_ref().map_or(0, weight)
}

fn answer(view: &View, session: SessionId, who: &Credentials, query: &Query) -> Checked<Found> {
    match (Reader { view, session, who }).answer(query)? {
        found @ Found::Multi(_) if weight(&found) > MULTI_BYTES_MAX => {
            Err(Code::MarshallingError.into())
        }
        found => Ok(found),
    }
}
