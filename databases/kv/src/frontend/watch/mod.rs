//! The Watch service: one stream, and its watchers.
//!
//! A watcher is a cursor in the history. While it is behind it reads the store, a `page` at a time,
//! and only as fast as its client takes them. Once it has caught up it lives on what the `hub`
//! posts. If that breaks off, it is behind again. So it misses nothing until it is compacted away,
//! and then it is told. At a gateway the hub has its events from one `follower` at the replica, and the
//! pages of `history` come from there too.
//!
//! Pages of history begin small, and double while there is more. All but the smallest are paced for
//! each client: thousands of streams would else outrun their sockets, and have their client
//! evicted. A stream yields often, so that it keeps within its client's share of the thread.

mod follower;
mod history;
mod hub;
mod key_orders;
mod pace;
mod page;
mod requests;
mod turns;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use futures::{StreamExt, stream};
use stratum_access::{Charge, Permit};
use stratum_host::Instant;
use stratum_serving::hub::{Mail, Mailbox};
use tonic::{Code, Status};

pub(super) use self::follower::Follower;
pub(super) use self::history::{AwaitNews, History, Start};
use self::hub::Notice;
pub(super) use self::hub::{Hub, Rules};
pub(super) use self::key_orders::KeyOrders;
pub(super) use self::pace::Pace;
use self::page::{Interest, bytes_of};
use super::{Frontend, Streaming, no_leader, overloaded};
use crate::history::Revision;
use crate::pb;

const MAILBOX_BYTES_MAX: usize = 4 << 20;
const PROGRESS_PAUSE: Duration = Duration::from_secs(5);
/// For a watcher that is behind and cannot go on: the replica is rebuilding, memory is short, or a
/// large deletion or an import is under way.
const STALL_PAUSE: Duration = Duration::from_millis(50);
const PAGE_BYTES_MIN: usize = 4 << 10;
/// Other tasks get a turn after this much work. A watcher's turn counts for `TURN_BYTES` at least.
const YIELD_BYTES: usize = 8 << 10;
const TURN_BYTES: usize = 128;

type WatchId = i64;
/// In an answer that is about no one watch.
const NO_WATCH: WatchId = -1;

struct Watcher {
    request: pb::WatchCreate,
    interest: Interest,
    /// It has been sent all that it wants before this. Unless it is behind, it has also been sent,
    /// or is about to be, all up to [`Stream::heard`].
    next: Revision,
    /// See [`Cursor`](history::Cursor).
    records_imported: Option<u64>,
    /// It has had no events since progress was last reported.
    is_quiet: bool,
    /// For its next page of history.
    page_bytes: usize,
    /// Since when its client has had no room for the revision that it needs next.
    no_room_since: Option<Instant>,
}

struct Stream {
    frontend: Arc<Frontend>,
    permit: Permit,
    requests: Streaming<pb::WatchRequest>,
    mailbox: Arc<Mailbox<Rules>>,
    watchers: BTreeMap<WatchId, Watcher>,
    watchers_charge: Charge,
    next_id: WatchId,
    behind: BTreeSet<WatchId>,
    /// The mailbox has been emptied up to this revision.
    heard: Revision,
    /// Whose turn is still to come in this round, with the events that were posted to each.
    turns: BTreeMap<WatchId, Vec<Notice>>,
    outbox: VecDeque<pb::WatchResponse>,
    /// It has been emptied into `turns`, and is kept because it pays for those events.
    mail: Option<Mail<Rules>>,
    /// For the pages in `outbox`.
    page_charge: Charge,
    answer_copies: usize,
    /// Since it last let other tasks run.
    work: usize,
    is_stalled: bool,
    /// This round has had events from the mailbox.
    has_had_news: bool,
    owes_progress: bool,
    progress_due: Instant,
}

impl Frontend {
    /// A client that `wants_leader` gives up when its node is cut off. Any other finds another.
    pub fn watch(
        self: Arc<Self>,
        requests: Streaming<pb::WatchRequest>,
        wants_leader: bool,
    ) -> Streaming<pb::WatchResponse> {
        self.watch_within(Permit::UNLIMITED, requests, wants_leader)
    }

    /// [`watch`](Self::watch), with a client's rights and at its expense.
    pub fn watch_within(
        self: Arc<Self>,
        permit: Permit,
        requests: Streaming<pb::WatchRequest>,
        wants_leader: bool,
    ) -> Streaming<pb::WatchResponse> {
        self.watch_in_copies(permit, requests, wants_leader, 1)
    }

    /// For a caller whose answers take `answer_copies` times their length before they are sent.
    pub(super) fn watch_in_copies(
        self: Arc<Self>,
        permit: Permit,
        requests: Streaming<pb::WatchRequest>,
        wants_leader: bool,
        answer_copies: usize,
    ) -> Streaming<pb::WatchResponse> {
        let mut cut_off = self.cut_offs();
        let stream = Stream {
            // A client that has no more to ask may still listen.
            requests: requests.chain(stream::pending()).boxed(),
            mailbox: self.hub.with(|_, all| all.open(permit.account(), MAILBOX_BYTES_MAX)),
            watchers: BTreeMap::new(),
            watchers_charge: permit.account().hold(0),
            next_id: 0,
            behind: BTreeSet::new(),
            heard: 0,
            turns: BTreeMap::new(),
            outbox: VecDeque::new(),
            mail: None,
            page_charge: permit.account().hold(0),
            answer_copies,
            work: 0,
            is_stalled: false,
            has_had_news: false,
            owes_progress: false,
            progress_due: self.host.now() + PROGRESS_PAUSE,
            frontend: self,
            permit,
        };
        let responses =
            stream::try_unfold(stream, |mut it| async { Ok(Some((it.respond().await?, it))) });
        let explain = move |status| resumable(status, wants_leader);
        let served = responses.take_until(async move { cut_off.changed().await });
        served.chain(stream::iter([Err(no_leader())])).map(move |it| it.map_err(explain)).boxed()
    }
}

/// etcd's client resumes a stream's watches after UNAVAILABLE, unless it says "no leader", and
/// after INTERNAL. Any other code ends them all for good, so no passing trouble may have one.
pub(super) fn resumable(status: Status, wants_leader: bool) -> Status {
    match status.code() {
        Code::Unavailable if !wants_leader => {
            Status::unavailable("this node is cut off; try another")
        }
        Code::ResourceExhausted if status.message() == overloaded().message() => {
            Status::unavailable("this node is overloaded; try another")
        }
        _ => status,
    }
}

impl Stream {
    async fn respond(&mut self) -> Result<pb::WatchResponse, Status> {
        loop {
            if let Some(response) = self.outbox.pop_front() {
                // What is handed out is charged again as it is sent, and twice a page may not fit.
                let left = self
                    .page_charge
                    .bytes()
                    .saturating_sub(self.answer_copies * bytes_of(&response.events));
                self.page_charge.set(left);
                return Ok(response);
            }
            self.page_charge.set(0);
            self.work += TURN_BYTES;
            if self.work >= YIELD_BYTES {
                self.work = 0;
                stratum_host::yield_now().await;
            }
            match self.turns.pop_first() {
                Some((id, posted)) if posted.is_empty() => self.catch_up(id).await?,
                Some((id, posted)) => self.pass_on(id, posted)?,
                None if self.report_progress() => {}
                None => self.begin_round().await?,
            }
        }
    }

    async fn begin_round(&mut self) -> Result<(), Status> {
        self.mail = None;
        let host = &self.frontend.host;
        let pause = match std::mem::take(&mut self.is_stalled) {
            true => host.sleep(STALL_PAUSE),
            false if self.behind.is_empty() => host.sleep_until(self.progress_due),
            false => Box::pin(stratum_host::yield_now()),
        };
        let rests_until = self.has_had_news.then(|| self.frontend.watch_pace.book(host.now()));
        let news = async {
            OptionFuture::from(rests_until.flatten().map(|end| host.sleep_until(end))).await;
            self.mailbox.news().await;
        };
        let request = tokio::select! {
            biased;
            request = self.requests.next() => request,
            () = pause => None,
            () = news => None,
        };
        if let Some(request) = request {
            self.serve(request?).await?;
        }

        // From now on the mailbox gets the events after this revision.
        let (mut mail, revision) =
            self.frontend.hub.with(|rules, _| (self.mailbox.take_all(), rules.revision));
        for (id, event) in &mut mail {
            let at = event.revision();
            let is_news = self.watchers.get(&id).is_some_and(|it| at >= it.next) && at > self.heard;
            if is_news && !self.behind.contains(&id) {
                self.turns.entry(id).or_default().push(event);
            }
        }
        if let Some(whole) = mail.lapse() {
            self.frontend.host.mark("kv.watch_fell_behind");
            for (&id, watcher) in
                self.watchers.iter_mut().filter(|(id, _)| self.behind.insert(**id))
            {
                let first_posted = self.turns.get(&id).map(|it| it[0].revision());
                watcher.next = watcher.next.max(first_posted.unwrap_or(whole.max(self.heard) + 1));
            }
        }
        self.has_had_news = !self.turns.is_empty();
        (self.heard, self.mail) = (self.heard.max(revision), Some(mail));
        self.turns.extend(self.behind.iter().map(|&id| (id, Vec::new())));
        Ok(())
    }

    /// Says whether there was any to report. A client resumes from the revision that it is told, so
    /// no watcher may be short of it, or past it.
    fn report_progress(&mut self) -> bool {
        let (now, header) = (self.frontend.host.now(), self.frontend.header(self.heard));
        let progress = |watch_id| pb::WatchResponse { header, watch_id, ..Default::default() };
        let is_level =
            |id: &WatchId, it: &Watcher| !self.behind.contains(id) && it.next <= self.heard + 1;
        self.work += usize::from(self.owes_progress) * self.watchers.len() * TURN_BYTES / 16;
        if self.owes_progress && self.watchers.iter().all(|(id, it)| is_level(id, it)) {
            self.owes_progress = false;
            self.outbox.push_back(progress(NO_WATCH));
        }
        if now >= self.progress_due {
            self.progress_due = now + PROGRESS_PAUSE;
            for (id, watcher) in &mut self.watchers {
                let was_quiet = std::mem::replace(&mut watcher.is_quiet, true);
                if was_quiet && watcher.request.progress_notify && is_level(id, watcher) {
                    self.outbox.push_back(progress(*id));
                }
            }
        }
        !self.outbox.is_empty()
    }
}
