//! Reads, and the watches that come with them.

use stratum_access::SMALL_BYTES_MAX;
use stratum_stack::{Abort, FailureKind, View};

use super::{BYTE_TIME, Connection, TURN_TIME};
use crate::door::hangup::Hangup;
use crate::door::hub::{Mode, Moment};
use crate::door::queries::{Reader, weight};
use crate::model::acl::permission::READ;
use crate::model::{Checked, Code};
use crate::protocol::Query;
use crate::protocol::reply::Found;
use crate::tree::Node;

/// What a read that is not brief is taken to answer, until that is known.
const LONG_READ_BYTES: usize = 512 << 10;
/// A small multiRead may ask for the same large node again and again. Its reply is encoded in one go.
const MULTI_BYTES_MAX: usize = 16 << 20;

impl Connection<'_> {
    /// Waits until the request being served may look at this replica: the session's earlier writes
    /// are applied, and so is all that anyone had been told of when the request arrived.
    pub(super) async fn until_fresh(&mut self) -> Result<(), Hangup> {
        let number = self.answered + self.writes.len() + 1;
        if number > self.fresh_until.max(self.writes.will_freshen()) {
            let arrived = self.received;
            if self.door.handle.try_read().is_none() {
                self.door.barriers.request(self.mailbox.clone(), arrived);
                self.until(|this| this.mailbox.fresh_until() == arrived).await?;
            }
            self.fresh_until = arrived;
        }
        self.until(|this| this.writes.is_empty()).await
    }

    pub(super) async fn read(&mut self, xid: i32, query: Query, watch: bool) -> Result<(), Hangup> {
        // The size of their answers does not show how much they read.
        if matches!(query, Query::Multi(_) | Query::Descendants(_) | Query::Ephemerals { .. }) {
            self.unpaced += TURN_TIME / 2;
            self.pace().await?;
        }
        self.until_fresh().await?;
        let (Moment { view, zxid }, answer) = if watch {
            self.read_and_watch(&query)?
        } else {
            let moment = self.door.hub.moment()?;
            let answer = self.answer_if_short(&moment.view, &query);
            (moment, answer)
        };
        let bytes = |answer: &Checked<Found>| answer.as_ref().map_or(0, weight);
        let expected_bytes = answer.as_ref().map_or(LONG_READ_BYTES, bytes);
        let answer = match answer.filter(|_| expected_bytes <= SMALL_BYTES_MAX) {
            Some(answer) => answer,
            None => Box::pin(self.answer_in_turn(view, query, expected_bytes)).await?,
        };
        match answer {
            Ok(found) => self.reply(xid, zxid, Ok(found)),
            Err(Abort::Rejected(code)) => self.reply(xid, zxid, Err::<(), _>(code)),
            Err(Abort::Fault(fault)) => Err(self.door.handle.report(fault).into()),
        }
    }

    fn read_and_watch(&self, query: &Query) -> Result<(Moment, Option<Checked<Found>>), Hangup> {
        self.door.hub.at_moment(|view, clients| {
            let answer = self.answer_if_short(view, query);
            // The watch must be set at this moment, also if the answer is found later.
            let succeeds = |path| match &answer {
                Some(answer) => answer.is_ok(),
                None => Node::open(view, path, &self.credentials, READ).is_ok(),
            };
            match (query, &answer) {
                (Query::Exists(path), None | Some(Ok(_) | Err(Abort::Rejected(Code::NoNode)))) => {
                    clients.watch(self.tenure, Mode::Data, path)?;
                }
                (Query::Data(path), _) if succeeds(path) => {
                    clients.watch(self.tenure, Mode::Data, path)?;
                }
                (Query::Children { path, .. }, _) if succeeds(path) => {
                    clients.watch(self.tenure, Mode::Children, path)?;
                }
                _ => {}
            }
            Ok(answer)
        })
    }

    fn answer_if_short(&self, view: &View, query: &Query) -> Option<Checked<Found>> {
        let (session, who) = (self.tenure.session, &self.credentials);
        view.briefly(|view| Reader { view, session, who }.answer(query))
    }

    /// A large answer is made when it is the client's turn, so that none is kept while it waits.
    async fn answer_in_turn(
        &mut self,
        view: View,
        query: Query,
        expected_bytes: usize,
    ) -> Result<Checked<Found>, Hangup> {
        self.unpaced += TURN_TIME.max(BYTE_TIME * expected_bytes as u32);
        self.pace().await?;
        let (session, who) = (self.tenure.session, self.credentials.clone());
        let read = move |view: &View| match (Reader { view, session, who: &who }).answer(&query) {
            Ok(found @ Found::Multi(_)) if weight(&found) > MULTI_BYTES_MAX => None,
            answer => Some(answer),
        };
        let answer = self.query(view, read).await?.flatten();
        let answer = answer.unwrap_or(Err(Code::MarshallingError.into()));
        self.socket.account().check_room_for(answer.as_ref().map_or(0, weight))?;
        Ok(answer)
    }

    /// Runs a read that may take many rows. There is no answer if it takes too many.
    pub(super) async fn query<T: Send + 'static>(
        &mut self,
        view: View,
        read: impl Fn(&View) -> T + Send + Sync + 'static,
    ) -> Result<Option<T>, Hangup> {
        let door = self.door;
        door.host().mark("namespace.long_read");
        match self.meanwhile(door.handle.query(self.client(), view, read)).await? {
            Err(failure) if failure.kind == FailureKind::OverBudget => Ok(None),
            found => Ok(Some(found?)),
        }
    }
}
