//! Reads, and the watches that come with them.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use stratum_access::SMALL_BYTES_MAX;
use stratum_host::Instant;
use stratum_stack::{Abort, BriefReader, FailureKind, HeldView, Slow, View};

use super::exchange::if_ready;
use super::{Connection, Deferred};
use crate::frontend::hangup::Hangup;
use crate::frontend::hub::Moment;
use crate::frontend::listings::Listings;
use crate::frontend::queries::{Reader, watch_set_by, weight};
use crate::model::acl::{Credentials, permission::READ};
use crate::model::{Checked, Code, SessionId, Zxid};
use crate::protocol::reply::{self, Found};
use crate::protocol::{Query, Request, looked_up};
use crate::tree::{Node, ephemerals};

/// What a read that is not brief is taken to answer, until that is known.
const LONG_READ_BYTES: usize = 512 << 10;
const READ_WAIT_MAX: Duration = Duration::from_secs(60);
/// About as many cache misses as a core can have under way.
const PREFETCHED_MAX: u64 = 16;
const WARMED_AHEAD_MAX: usize = 64;

type Looked = Result<Checked<Found>, Slow>;

/// A read that has been tried at `moment`, and may have proved cold, long or large.
pub(in crate::frontend) struct SlowRead {
    xid: i32,
    query: Query<'static>,
    watch: bool,
    moment: Moment,
    looked: Looked,
}

/// A read that another thread can answer.
struct Question {
    session: SessionId,
    who: Credentials,
    listings: Arc<Listings>,
    query: Query<'static>,
}

impl Question {
    fn answer(&self, view: &View) -> Checked<Found> {
        let Self { session, who, listings, query } = self;
        Reader { view, session: *session, who, listings }.answer(query)
    }
}

/// How a read on the connection's own thread treats rows that are not in the row cache.
#[derive(Clone, Copy)]
pub(in crate::frontend) enum Disk {
    Avoided,
    /// Another thread has just read them, so they are in some cache below it.
    Warmed,
}

impl Disk {
    pub fn read<T>(self, view: &View, read: impl FnOnce(&View) -> T) -> Result<T, Slow> {
        match self {
            Self::Avoided => BriefReader::new(view.clone()).read_at_once(read),
            Self::Warmed => view.briefly(read).ok_or(Slow::Long),
        }
    }
}

impl Connection<'_> {
    /// Whether this replica has applied all that anyone had been told of when the request being
    /// served arrived.
    pub(super) fn is_fresh(&self) -> bool {
        self.calls.barriers.is_fresh(self.begun)
    }

    /// Begins to load the rows that the next requests name, so that their cache misses overlap.
    pub(super) fn prefetch(&mut self) {
        let count = (self.received - self.begun).min(PREFETCHED_MAX);
        self.calls.prefetched = self.begun + count;
        if count > 1
            && let Ok(view) = self.frontend.backend.handle.read_stale()
        {
            Node::prefetch(&view, self.socket.backlog().take(count as usize).filter_map(looked_up));
        }
    }

    /// Answers or parks a read that is fresh, if that takes no waiting.
    pub(super) fn try_read(
        &mut self,
        xid: i32,
        query: Query,
        watch: bool,
    ) -> Result<Option<Box<Deferred>>, Hangup> {
        if self.is_settled() {
            if let (Query::Data(path), false) = (&query, watch)
                && self.try_copy(xid, path)?
            {
                return Ok(None);
            }
            return self.try_answer(xid, query, watch);
        }
        if !watch && self.try_park(xid, &query)? {
            return Ok(None);
        }
        Ok(Some(Deferred::Request(xid, Request::Read { query: query.into_owned(), watch }).into()))
    }

    pub(super) async fn read(
        &mut self,
        xid: i32,
        query: Query<'static>,
        watch: bool,
    ) -> Result<(), Hangup> {
        self.until(|this| this.is_fresh() && this.is_settled()).await?;
        let (moment, looked) = self.look(&query, watch, Disk::Avoided, &[])?;
        self.finish_read(SlowRead { xid, query, watch, moment, looked }).await
    }

    /// Answers the commonest read straight from its row, if that is in memory, has the node's data,
    /// and is open to all.
    fn try_copy(&mut self, xid: i32, path: &str) -> Result<bool, Hangup> {
        let Moment { view, zxid, ending } = self.frontend.hub.moment()?;
        if !ending.is_empty() {
            return Ok(false);
        }
        self.notify_up_to(zxid)?;
        let output = self.socket.output();
        let before = output.len();
        let is_copied = Node::lend_if_plain(&view, path, |data, stat| {
            reply::reply(output, xid, zxid, Ok((data, stat)));
        });
        if is_copied {
            let bytes = output.len() - before;
            self.note_reply(zxid, bytes);
        }
        Ok(is_copied)
    }

    fn try_answer(
        &mut self,
        xid: i32,
        query: Query,
        watch: bool,
    ) -> Result<Option<Box<Deferred>>, Hangup> {
        match self.look(&query, watch, Disk::Avoided, &[])? {
            (moment, Ok(answer)) if bytes_of(&answer) <= SMALL_BYTES_MAX => {
                self.reply_to_read(xid, moment.zxid, answer).map(|()| None)
            }
            (moment, looked) => {
                let query = query.into_owned();
                Ok(Some(Deferred::Read(SlowRead { xid, query, watch, moment, looked }).into()))
            }
        }
    }

    pub(super) async fn finish_read(&mut self, read: SlowRead) -> Result<(), Hangup> {
        let SlowRead { xid, query, watch, moment, looked } = read;
        let (Moment { view, zxid, .. }, answer) = match looked {
            Err(Slow::Cold) => self.warm_and_look(moment, &query, watch).await?,
            looked => (moment, looked.ok()),
        };
        let bytes = answer.as_ref().map_or(LONG_READ_BYTES, bytes_of);
        let answer = match answer.filter(|_| bytes <= SMALL_BYTES_MAX) {
            Some(answer) => answer,
            None => {
                self.answer_in_turn(self.frontend.backend.handle.hold(view), query, bytes).await?
            }
        };
        self.reply_to_read(xid, zxid, answer)
    }

    fn reply_to_read(
        &mut self,
        xid: i32,
        zxid: Zxid,
        answer: Checked<Found>,
    ) -> Result<(), Hangup> {
        match answer {
            Ok(found) => self.reply(xid, zxid, Ok(found)),
            Err(Abort::Rejected(code)) => self.reply(xid, zxid, Err::<(), _>(code)),
            Err(Abort::Fault(fault)) => Err(self.frontend.backend.handle.report(fault).into()),
        }
    }

    pub(super) fn answer(&self, view: &View, query: &Query) -> Checked<Found> {
        let (who, listings) = (&self.credentials, &*self.calls.listings);
        Reader { view, session: self.epoch.session, who, listings }.answer(query)
    }

    /// Answers from the newest moment, if that is quick. A watch is set unless the read is cold.
    ///
    /// It counts as cold while a session is ending, unless that is known to have `cleared` the paths.
    fn look(
        &self,
        query: &Query,
        watch: bool,
        disk: Disk,
        cleared: &[SessionId],
    ) -> Result<(Moment, Looked), Hangup> {
        let read = |view: &View, ending: &[SessionId]| {
            ending.iter().all(|it| cleared.contains(it)).then_some(()).ok_or(Slow::Cold)?;
            disk.read(view, |view| self.answer(view, query))
        };
        if !watch {
            let moment = self.frontend.hub.moment()?;
            let answer = read(&moment.view, &moment.ending);
            return Ok((moment, answer));
        }
        self.frontend.hub.at_moment(|view, clients| {
            let answer = read(view, clients.ending);
            // The watch must be set at this moment, also if the answer is found later.
            let outcome = |path: &str| match &answer {
                Ok(answer) => outcome_of(answer),
                Err(_) => outcome_of(&Node::open(view, path, &self.credentials, READ)),
            };
            if !matches!(answer, Err(Slow::Cold))
                && let Some((mode, path)) = watch_set_by(query, outcome)
            {
                clients.watch(&self.mailbox, mode, path)?;
            }
            Ok(answer)
        })
    }

    /// The second look is at a new moment, since a watch can be set only at the newest.
    async fn warm_and_look(
        &mut self,
        cold: Moment,
        query: &Query<'static>,
        watch: bool,
    ) -> Result<(Moment, Option<Checked<Found>>), Hangup> {
        let question = self.question(query.clone());
        // Or else a backlog of cold reads would go to the other thread one at a time.
        let next = self.socket.backlog().take(WARMED_AHEAD_MAX).filter_map(looked_up);
        let next = Vec::from_iter(next.map(|path| String::from_utf8_lossy(path).into_owned()));
        let warm = move |view: &View| {
            drop(question.answer(view));
            next.iter().for_each(|path| drop(Node::load(view, path)));
        };
        let Moment { mut view, mut ending, .. } = cold;
        let deadline = self.frontend.host().now() + READ_WAIT_MAX;
        if !ending.is_empty() {
            drop(view);
            self.until_paths_are_cleared(query, &ending, deadline).await?;
            view = self.frontend.backend.handle.read_stale()?;
        }
        self.warm(view, warm).await?;
        loop {
            match self.look(query, watch, Disk::Warmed, &ending)? {
                (moment, Err(Slow::Cold)) => ending = moment.ending,
                (moment, answer) => return Ok((moment, answer.ok())),
            }
            self.until_paths_are_cleared(query, &ending, deadline).await?;
        }
    }

    /// Waits until these sessions, which have ended, own nothing that `query` could show.
    async fn until_paths_are_cleared(
        &mut self,
        query: &Query<'static>,
        ending: &[SessionId],
        deadline: Instant,
    ) -> Result<(), Hangup> {
        let pinned = self.calls.pinned.clone();
        let clearing = async {
            for &session in ending {
                for path in query.paths().into_iter().map(Arc::<str>::from) {
                    let is_clear = move |view: &View| {
                        Ok((!ephemerals::any_at_or_below(view, session, &path)?).then_some(()))
                    };
                    pinned.read_until(is_clear).await?;
                }
            }
            Ok(())
        };
        // The read has neither its moment nor its watch yet, so events need not wait for it.
        let host = self.frontend.host();
        let mut clearing = pin!(host.timeout(deadline - host.now(), clearing));
        let waiting = self.exchange_until(|this, context| {
            this.tell_news()?;
            Ok(if_ready(clearing.as_mut().poll(context)))
        });
        waiting.await?.map_err(|_| Hangup::Unavailable)?
    }

    fn question(&self, query: Query<'static>) -> Question {
        let (who, listings) = (self.credentials.clone(), self.calls.listings.clone());
        Question { session: self.epoch.session, who, listings, query }
    }

    pub(super) async fn warm(
        &mut self,
        view: View,
        read: impl Fn(&View) + Send + Sync + 'static,
    ) -> Result<(), Hangup> {
        let (pinned, view) = (self.calls.pinned.clone(), self.frontend.backend.handle.hold(view));
        self.frontend.host().mark("namespace.cold_read");
        self.await_read(pinned.warm(view, read)).await
    }

    /// Its pings are answered meanwhile, so the client would never leave a disk that hangs.
    async fn await_read<T>(&mut self, read: impl Future<Output = T>) -> Result<T, Hangup> {
        let host = self.frontend.host();
        self.meanwhile(host.timeout(READ_WAIT_MAX, read)).await?.map_err(|_| Hangup::Unavailable)
    }

    /// No answer is kept while it waits for its turn.
    async fn answer_in_turn(
        &mut self,
        view: HeldView,
        query: Query<'static>,
        expected_bytes: usize,
    ) -> Result<Checked<Found>, Hangup> {
        let (pinned, listings) = (self.calls.pinned.clone(), self.calls.listings.clone());
        self.meanwhile(pinned.pace_answer(expected_bytes)).await?;
        let mut scan = None;
        if let Query::Children { path, .. } = &query
            && let Some(node) = node_in_memory(&view, path)
        {
            let host = self.frontend.host();
            scan = self.meanwhile(listings.await_or_begin_scan(host, path, node)).await?;
        }
        if scan.is_none() {
            self.meanwhile(pinned.until_turn_to_send()).await?;
        }
        let question = self.question(query);
        let answer = self.query(view, move |view| question.answer(view), bytes_of).await?;
        if let (Some(scan), Some(Ok(Found::Children(names, _)))) = (scan, &answer) {
            scan.share(names);
        }
        Ok(answer.unwrap_or(Err(Code::MarshallingError.into())))
    }

    /// Runs a read that may take many rows. There is no answer if it takes too many. The answer is
    /// charged while it waits for this connection's turn, and must then be sent.
    pub(super) async fn query<T: Send + 'static>(
        &mut self,
        view: HeldView,
        read: impl Fn(&View) -> T + Send + Sync + 'static,
        bytes_of: fn(&T) -> usize,
    ) -> Result<Option<T>, Hangup> {
        let pinned = self.calls.pinned.clone();
        self.frontend.host().mark("namespace.long_read");
        match self.await_read(pinned.read_large(view, read, bytes_of)).await? {
            Err(failure) if failure.kind == FailureKind::OverBudget => Ok(None),
            Err(failure) if failure.kind == FailureKind::Overloaded => Err(Hangup::NoRoom),
            found => Ok(Some(found?)),
        }
    }
}

fn outcome_of<T>(answer: &Checked<T>) -> Result<(), Option<Code>> {
    match answer {
        Ok(_) => Ok(()),
        Err(Abort::Rejected(code)) => Err(Some(*code)),
        Err(Abort::Fault(_)) => Err(None),
    }
}

fn node_in_memory(view: &HeldView, path: &str) -> Option<Node> {
    Disk::Avoided.read(&view.view().ok()?, |view| Node::load(view, path)).ok()?.ok()?
}

fn bytes_of(answer: &Checked<Found>) -> usize {
    answer.as_ref().map_or(0, weight)
}
