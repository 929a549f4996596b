//! Expires what is no longer kept alive, such as a ZooKeeper session or an etcd lease.
//!
//! The log holds what is watched, who leads expiry, and each expiry. Renewals stay out of it: every
//! replica reports those of its frontends (`report.rs`) to the expiry leader (`expiry_leader.rs`).
//! That keeps the `deadlines`, on a `clock` that runs only while clients can be heard.

mod clock;
mod deadlines;
mod expiry_leader;
mod forwarding;
mod report;
mod reporters;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_host::Instant;
use stratum_stack::{
    Addressed, Applied, Context, Entry, FailureKind, Fault, Feature, Layer, LayerTxn, Position,
    Read, Roles, Rule, Tag, View,
};
use stratum_types::{NodeId, wire};
use tokio::sync::Notify;

use self::deadlines::Deadlines;
use self::expiry_leader::PendingReports;
use self::report::Renewals;
use self::reporters::Reporters;
pub use self::reporters::UNREPORTED_TIME_MAX;
use crate::time::Time;

const TERM: &[u8] = b"term";
/// Followed by a [`Key`]. The value is a [`Row`].
const WATCH: u8 = b'w';
/// Followed by an asker. The value is where all its watches were last started, or none if they are
/// suspended.
const ALL_STARTED: u8 = b'a';

/// What a database may [ask](Txn::ask). Each database has IDs of its own.
#[derive(Clone, Debug)]
pub enum KeepAlive {
    /// Applies `on_expiry`, once, if `timeout` passes with no renewal. For an ID that is watched
    /// already, this is itself a renewal.
    Start {
        id: u64,
        timeout: Duration,
        on_expiry: Addressed,
    },
    Stop {
        id: u64,
    },
    /// None of this database's watches expires until `RestartAll`. Both need format 4.
    SuspendAll,
    /// Each of this database's watches begins its whole timeout anew.
    RestartAll,
}

/// The asker and its ID.
type Key = (Tag, u64);
/// The asker, and a hash of what it calls one of its clients.
type Client = (Tag, u32);
/// The timeout, where the watch was last started, and what to do on expiry.
type Row = (Duration, Position, Addressed);

#[derive(Serialize, Deserialize)]
pub enum Header {
    /// Ends term `over` and makes `by` the expiry leader, once `support` nodes have each claimed
    /// so.
    Claim { over: u64, by: NodeId, support: usize },
    /// Void in a later term, and for a watch that was started again at `as_of` or after.
    Expire { term: u64, as_of: Position, keys: Vec<Key> },
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Term {
    number: u64,
    expiry_leader: Option<NodeId>,
    claimants: BTreeSet<NodeId>,
}

pub struct Liveness {
    context: Context<Self>,
    state: Mutex<State>,
    renewals: Mutex<Renewals>,
    pending_reports: PendingReports,
    /// There is something to watch or to report.
    needed: Notify,
}

/// What the keyspace says, and this node's own notes on it.
#[derive(Default)]
struct State {
    term: Term,
    /// When the term began, or its leader last answered a report.
    leader_heard: Instant,
    /// How often this replica has committed an entry and passed a barrier since.
    rounds_unheard: u32,
    deadlines: Deadlines,
    /// Past the last entry that changed `deadlines`. That runs ahead of the views while a batch is
    /// applied, so nobody may be told of it before their replica shows this position.
    changed_until: Position,
    /// The term that this replica found when it had caught up. It led that in an earlier incarnation,
    /// if at all.
    inherited_term: Option<u64>,
    /// How many terms it has lost since it has taken itself for the log's leader. More than one count only
    /// while most replicas are down.
    deposals: u32,
    reporters: Reporters,
}

impl State {
    fn hear_from_leader(&mut self, now: Instant) {
        (self.leader_heard, self.rounds_unheard) = (now, 0);
    }
}

impl Liveness {
    pub fn new(context: Context<Self>) -> Self {
        let (state, renewals, pending_reports, needed) = Default::default();
        Self { context, state, renewals, pending_reports, needed }
    }

    /// Says whether the claim has won.
    fn apply_claim(&self, txn: &mut LayerTxn, over: u64, by: NodeId, support: usize) -> bool {
        let state = &mut *self.state.lock();
        if state.term.number != over {
            return false;
        }
        state.term.claimants.insert(by);
        if state.term.claimants.len() >= support {
            state.term =
                Term { number: over + 1, expiry_leader: Some(by), claimants: BTreeSet::new() };
            state.hear_from_leader(self.context.host().now());
        }
        txn.put_value(TERM, &state.term);
        state.term.number > over
    }

    fn expire(
        &self,
        txn: &mut LayerTxn,
        key: Key,
        as_of: Position,
        entry: &Entry,
    ) -> Result<(), Fault> {
        if txn.has(Feature::ImportSuspendsExpiry)
            && let Some(started) = txn.get_value::<Option<Position>>(&all_started_key(key.0))?
            && started.is_none_or(|it| it >= as_of)
        {
            // Or else its expiry would be proposed again at once, for as long as it is suspended.
            self.state.lock().deadlines.renew(key, Duration::ZERO, self.context.host().now());
            return Ok(());
        }
        let row = txn.get_value::<Row>(&row_key(key))?;
        if let Some(row @ (timeout, _, on_expiry)) =
            row.as_ref().filter(|(_, started, _)| *started < as_of)
        {
            self.stop(txn, key);
            if entry.revive(on_expiry).apply(txn)?.is_err_and(|why| why.kind == FailureKind::Held) {
                // It expires after one more timeout, by when the transaction has most likely ended.
                txn.put_value(&row_key(key), row);
                self.state.lock().deadlines.start(key, *timeout, self.context.host().now());
            }
            // The command may have stopped a watch that is next in this same entry.
            self.serve_asks(txn)?;
        }
        Ok(())
    }

    fn stop(&self, txn: &mut LayerTxn, key: Key) {
        txn.delete(&row_key(key));
        let mut state = self.state.lock();
        state.deadlines.stop(key);
        state.changed_until = txn.position() + 1;
    }
}

fn row_key(key: Key) -> bytes::Bytes {
    wire::encode(&(WATCH, key))
}

fn all_started_key(asker: Tag) -> bytes::Bytes {
    wire::encode(&(ALL_STARTED, asker))
}

impl Layer for Liveness {
    const NAME: &'static str = "liveness";
    const RULES: &'static [Rule] = &[Time::STAMPS_ITS_ENTRIES];
    type Header = Header;

    /// The answer says whether the entry held.
    fn apply(&self, txn: &mut LayerTxn, header: Header, rest: Entry) -> Applied {
        let held = match header {
            Header::Claim { over, by, support } => self.apply_claim(txn, over, by, support),
            Header::Expire { term, .. } if term != self.state.lock().term.number => {
                self.context.host().mark("liveness.stale_expiry");
                false
            }
            Header::Expire { as_of, keys, .. } => {
                // Those that are left stay overdue, and come again in the next entry.
                for key in keys {
                    if !txn.is_entry_full() {
                        self.expire(txn, key, as_of, &rest)?;
                    }
                }
                true
            }
        };
        Ok(Ok(wire::encode(&held)))
    }

    fn load(&self, view: &View) -> Result<(), Fault> {
        let (term, now) = (view.get_value(TERM)?.unwrap_or_default(), self.context.host().now());
        let mut state =
            State { term, leader_heard: now, changed_until: view.position(), ..State::default() };
        for row in view.with_prefix(&[WATCH]) {
            let (key, row) = row?;
            state.deadlines.start(wire::decode(&key[1..])?, wire::decode::<Row>(&row)?.0, now);
        }
        *self.state.lock() = state;
        self.needed.notify_one();
        Ok(())
    }

    fn roles(roles: &mut Roles<Self>) {
        roles.takes_asks(Self::serve_asks).runs(Self::run);
    }
}

/// Its roles.
impl Liveness {
    fn serve_asks(&self, txn: &mut LayerTxn) -> Result<(), Fault> {
        for (asker, watch) in txn.take_asks() {
            match watch {
                KeepAlive::Stop { id } => self.stop(txn, (asker, id)),
                KeepAlive::SuspendAll => txn.put_value(&all_started_key(asker), &None::<Position>),
                KeepAlive::RestartAll => {
                    let position = txn.position();
                    txn.put_value(&all_started_key(asker), &Some(position));
                    let mut state = self.state.lock();
                    state.deadlines.renew_all_of(asker, self.context.host().now());
                    state.changed_until = position + 1;
                }
                KeepAlive::Start { id, timeout, on_expiry } => {
                    let row: Row = (timeout, txn.position(), on_expiry);
                    txn.put_value(&row_key((asker, id)), &row);
                    let mut state = self.state.lock();
                    state.deadlines.start((asker, id), timeout, self.context.host().now());
                    state.changed_until = txn.position() + 1;
                    self.needed.notify_one();
                }
            }
        }
        Ok(())
    }

    async fn run(self: Arc<Self>) {
        let _forwarding = self.forward();
        loop {
            self.needed.notified().await;
            tokio::select! {
                biased;
                () = self.report_while_needed() => {}
                () = self.stand_for_expiry_leader() => {}
            }
        }
    }
}
