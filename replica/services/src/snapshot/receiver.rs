//! Decides when this replica fetches a snapshot, and from whom.

use std::collections::VecDeque;
use std::time::Duration;

use stratum_stack::{Condition, Position, SnapshotCause, Status};
use stratum_types::NodeId;

use super::Snapshot;
use super::messages::{Borrow, NO_ROOM, NO_STORE};
use super::transfer::Reason;

pub(super) const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// Every replica of a split's new shard needs a snapshot for a moment, which is no cause for alarm.
const QUIET_WAIT: Duration = Duration::from_secs(2);
/// A donor must flush before it can lend, which may wait for its compactions.
pub(super) const BORROW_WAIT: Duration = Duration::from_secs(60);
/// How long a replica that has met damage looks for a donor before each new try of its own store.
pub(super) const OWN_STORE_PAUSE: Duration = Duration::from_secs(2);

const LAG_CHECK: Duration = Duration::from_secs(1);
/// A replica that plays fetches a snapshot if it lags by more than this at so many checks in a row, and
/// would by that trend need this much longer to catch up than the snapshot takes.
const LAG_TOLERATED: Duration = Duration::from_millis(700);
const LAG_CHECKS: u32 = 5;
const REPLAY_TIME_MAX: Duration = Duration::from_secs(30);
/// With its checks, the audit and its rounds, a snapshot takes so many times as long as the quickest copy.
const SNAPSHOT_PER_COPY: u64 = 3;
/// It must also have this fraction of its store's bytes to play. Files are copied only a few times as fast as
/// the log is played, and on machines that a flood has filled a copy ends further behind than it began.
const BACKLOG_STORE_SHARE: u64 = 4;
/// One that is slow for good is soon behind again. So after fetching for T, it waits 4T.
const REST_PER_FETCH: u32 = 4;
const REST_MIN: Duration = Duration::from_secs(30);

struct NoSnapshot {
    why: String,
    /// False only if no replica that answered has a store, and most are known to have none. The
    /// damage may be real, so silence is no reason to serve from this one again.
    may_have_donor: bool,
    lacks_room: bool,
}

impl Snapshot {
    pub(super) async fn fetch_whenever_needed(&self) {
        let mut status = self.context.status();
        let needs_snapshot = |now: &Status| now.needs_snapshot();
        let (host, mut rest) = (self.context.host(), Duration::ZERO);
        loop {
            let outrun_to = tokio::select! {
                biased;
                _ = status.wait_for(needs_snapshot) => None,
                position = self.until_outrun(rest) => Some(position),
            };
            let began = host.now();
            match outrun_to {
                None => tokio::select! {
                    biased;
                    () = self.rescue_at_last() => {}
                    _ = status.wait_for(|now| !needs_snapshot(now)) => {}
                },
                Some(position) => {
                    self.overtake(position).await;
                    rest = REST_MIN.max((host.now() - began) * REST_PER_FETCH);
                }
            }
        }
    }

    /// Waits until this replica plays, but does not gain on the log. Returns a position that a donor
    /// has passed unless it lags too.
    async fn until_outrun(&self, rest: Duration) -> Position {
        let (host, mut trend) = (self.context.host(), VecDeque::new());
        host.sleep(rest).await;
        loop {
            host.sleep(LAG_CHECK).await;
            let Some(applied) = self.applied().filter(|_| self.context.lag() > LAG_TOLERATED)
            else {
                trend.clear();
                continue;
            };
            let committed = self.context.log().committed().max(applied);
            let committed_lately = trend.back().map_or(committed, |&(_, committed, _)| committed);
            let played = self.context.bytes_played();
            trend.push_back((applied, committed, played));
            if trend.len() > LAG_CHECKS as usize
                && let Some((applied_before, committed_before, played_before)) = trend.pop_front()
                && applied_before < applied
            {
                let behind = committed - applied;
                let gain = (committed_before - applied_before).saturating_sub(behind);
                let store_bytes = self.context.store().size();
                let backlog_bytes = (played - played_before) / (applied - applied_before) * behind;
                let copy_seconds =
                    SNAPSHOT_PER_COPY * store_bytes / self.settings.bytes_per_second_max;
                let trends = (REPLAY_TIME_MAX + Duration::from_secs(copy_seconds))
                    .div_duration_f64(LAG_CHECKS * LAG_CHECK);
                if gain as f64 * trends < behind as f64
                    && backlog_bytes >= store_bytes / BACKLOG_STORE_SHARE
                {
                    return committed_lately.max(applied + 1);
                }
            }
        }
    }

    fn applied(&self) -> Option<Position> {
        self.context.view().ok().map(|view| view.position())
    }

    /// Whether it has stopped only since the log no longer has its next entry.
    pub(super) fn is_behind_trim_point(&self) -> bool {
        let status = self.context.status();
        let status = status.borrow();
        matches!(status.condition(), Condition::NeedsSnapshot { cause: SnapshotCause::Trimmed, .. })
    }

    /// It plays on meanwhile, so nothing is lost if no donor is ahead of it. If the log is trimmed past it,
    /// this is the snapshot that it then needs.
    async fn overtake(&self, at_least: Position) {
        let shard = self.context.shard();
        tracing::info!(%shard, "the replica does not gain on its log, and looks for a snapshot");
        let catching_up = async {
            while self.applied().is_some() && self.context.lag() > LAG_TOLERATED / 2
                || self.is_behind_trim_point()
            {
                self.context.host().sleep(LAG_CHECK).await;
            }
        };
        tokio::select! {
            biased;
            fetched = self.fetch_from_any(Reason::Outrun, at_least) => {
                fetched.unwrap_or_else(|it| tracing::info!(%shard, "no snapshot: {}", it.why));
            }
            () = catching_up => {}
        }
    }

    async fn rescue_at_last(&self) {
        let (host, mut complaint) = (self.context.host(), String::new());
        let began = host.now();
        let mut own_store_due = began + OWN_STORE_PAUSE;
        while let Err(NoSnapshot { why, may_have_donor, lacks_room }) =
            self.fetch_from_any(Reason::NoStore, Position::ZERO).await
        {
            // A node that is cut off from its log could not serve anyway.
            if !may_have_donor && host.now() >= own_store_due && self.context.log().check().is_ok()
            {
                self.context.note_no_donor();
                own_store_due = host.now() + OWN_STORE_PAUSE;
            }
            self.context.set_lacks_room(lacks_room);
            if why != complaint && host.now() - began > QUIET_WAIT {
                tracing::warn!("no snapshot yet: {why}");
                complaint = why;
            }
            host.sleep(host.jitter(RETRY_PAUSE)).await;
        }
    }

    async fn fetch_from_any(&self, reason: Reason, at_least: Position) -> Result<(), NoSnapshot> {
        let (log, mut refusals, mut has_donor) = (self.context.log(), Vec::new(), false);
        let mut lacks_room = false;
        let mut awaited = log.members().replicas;
        let replicas = awaited.len();
        awaited.retain(|&node| node != self.context.me() && !log.is_given_up(node));
        for donor in self.donors() {
            if let Err(why) = log.check_store_may_go(donor).await {
                has_donor = true;
                refusals.push(why);
                continue;
            }
            let borrow = Borrow(log.trimmed().max(at_least), self.room_at_best(reason));
            let answer = self.context.peers().call(donor, &borrow, BORROW_WAIT).await;
            lacks_room |= matches!(&answer, Ok(Err(why)) if why == NO_ROOM);
            match &answer {
                Ok(Err(why)) if why.starts_with(NO_STORE) => awaited.retain(|&it| it != donor),
                answer => has_donor |= answer.is_ok(),
            }
            let result = match answer.unwrap_or_else(|error| Err(error.to_string())) {
                Ok(manifest) => self.fetch(donor, manifest, reason).await.inspect_err(|_| {
                    self.context.host().mark("snapshot.transfer_failed");
                }),
                Err(why) => Err(why),
            };
            match result {
                Ok(()) => return Ok(()),
                Err(why) => refusals.push(format!("{donor}: {why}")),
            }
        }
        refusals.sort();
        refusals.dedup();
        let why = format!("no other replica could give one ({})", refusals.join("; "));
        Err(NoSnapshot {
            why,
            may_have_donor: has_donor || awaited.len() * 2 >= replicas,
            lacks_room,
        })
    }

    /// In random order, but with the leader, which is the busiest, last. A replica that a move has
    /// dropped has none.
    fn donors(&self) -> Vec<NodeId> {
        let (context, members) = (&self.context, self.context.log().members());
        if !members.replicas.contains(&context.me()) {
            return Vec::new();
        }
        let mut donors = members.replicas;
        donors.retain(|&node| node != context.me() && !context.peers().health(node).is_down());
        donors.sort_by_cached_key(|&node| (node == members.leader, context.host().random()));
        donors
    }
}
