//! Reads, and the watches that come with them.

use stratum_stack::{Abort, View};

use super::{Connection, ITEM_TIME};
use crate::door::hangup::Hangup;
use crate::door::hub::{Mode, Moment};
use crate::door::queries::{Reader, weight};
use crate::model::{Checked, Code};
use crate::protocol::Query;
use crate::protocol::reply::Found;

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
        if let Query::Multi(parts) = &query {
            self.unpaced += ITEM_TIME * parts.len() as u32;
        }
        self.until_fresh().await?;
        let (Moment { view, zxid }, answer) = if watch {
            self.read_and_watch(&query)?
        } else {
            let moment = self.door.hub.moment()?;
            let answer = self.answer_if_short(&moment.view, &query);
            (moment, answer)
        };
        let answer = match answer {
            Some(answer) => answer,
            None => Box::pin(self.answer_elsewhere(view, query)).await?,
        };
        match answer {
            Ok(found) => {
                if let Found::Multi(_) = found {
                    self.socket.account().check_room_for(weight(&found))?;
                }
                self.reply(xid, zxid, Ok(found))
            }
            Err(Abort::Rejected(code)) => self.reply(xid, zxid, Err::<(), _>(code)),
            Err(Abort::Fault(fault)) => Err(self.door.handle.report(fault).into()),
        }
    }

    fn read_and_watch(&self, query: &Query) -> Result<(Moment, Option<Checked<Found>>), Hangup> {
        self.door.hub.at_moment(|view, clients| {
            let answer = self.answer_if_short(view, query);
            match (query, &answer) {
                (Query::Exists(path), Some(Ok(_) | Err(Abort::Rejected(Code::NoNode))))
                | (Query::Data(path), Some(Ok(_))) => {
                    clients.watch(self.tenure, Mode::Data, path)?
                }
                (Query::Children { path, .. }, None | Some(Ok(_))) => {
                    clients.watch(self.tenure, Mode::Children, path)?;
                }
                _ => {}
            }
            Ok(answer)
        })
    }

    fn answer_if_short(&self, view: &View, query: &Query) -> Option<Checked<Found>> {
        let reader = Reader { view, session: self.tenure.session, who: &self.credentials };
        (!reader.is_long(query)).then(|| reader.answer(query))
    }

    async fn answer_elsewhere(
        &mut self,
        view: View,
        query: Query,
    ) -> Result<Checked<Found>, Hangup> {
        let (session, who) = (self.tenure.session, self.credentials.clone());
        self.read_elsewhere(move || Reader { view: &view, session, who: &who }.answer(&query)).await
    }

    /// Runs a read of many rows on another thread.
    pub(super) async fn read_elsewhere<T: Send + 'static>(
        &mut self,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Hangup> {
        let door = self.door;
        door.host().mark("namespace.long_read");
        self.meanwhile(async move {
            // The read keeps its turn until it ends, even if the client has gone.
            let turn = door.long_reads.clone().acquire_owned().await;
            door.host().unblock(move || (read(), drop(turn)).0).await
        })
        .await
    }
}
