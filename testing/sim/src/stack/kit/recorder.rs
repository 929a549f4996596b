//! What stands on each replica, and tells the run's checkers what that did.
//!
//! A layer carries each call's number through the log. An observer of the database then sees the
//! command that was really applied, whatever the layers between made of it, and timers' too.

use std::fmt::Debug;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use stratum_layers::batching::Batching;
use stratum_stack::testing::Observed;
use stratum_stack::{
    Applied, Attachment, Database, Entry, Fault, Layer, LayerTxn, Proposal, Roles, Stack, Tag, View,
};
use stratum_types::{LogId, NodeId};

use super::DATASET;
use super::journal::{Effect, Journal, Turn};
use super::placement::Placement;
use super::rows::Rows;
use super::watches::Watcher;
use crate::stack::history::CallId;

/// The checkers of one run.
#[derive(Default)]
pub struct Record {
    pub journal: Journal,
    pub placement: Placement,
    pub rows: Rows,
    pub watchers: Vec<Watcher>,
}

/// Attached to each command.
pub struct Witnessed(pub CallId);

impl Attachment for Witnessed {
    type Layer = Recorder;

    fn into_header(self) -> CallId {
        self.0
    }
}

pub struct Recorder(Arc<Shared>);

/// What one replica's layer and observer share.
struct Shared {
    record: Arc<Record>,
    database: Tag,
    replica: OnceLock<(NodeId, LogId)>,
    /// Whose command is on its way up.
    call: Mutex<Option<CallId>>,
    /// The first turn that this replica has not passed.
    next: Mutex<Turn>,
}

impl Recorder {
    /// Adds the database to a stack, with the layer and the observer.
    pub fn serve<D: Database<Command: Debug>>(
        stack: Stack,
        database: fn() -> D,
        record: Arc<Record>,
    ) -> Stack {
        let (replica, call, next) = Default::default();
        let shared = Arc::new(Shared { record, database: Tag::of(D::NAME), replica, call, next });
        // As low as it can see each command, so that the layers above have their usual neighbours.
        let stack = stack.layer_above(Batching::NAME, |context| {
            shared.replica.get_or_init(|| (context.me(), context.shard()));
            Self(shared.clone())
        });
        stack.serve_observed(database(), Box::new(move |it| shared.observe(database, it)))
    }

    /// Of all of a database's rows.
    pub fn digest_of(database: Tag, view: &View) -> u64 {
        let rows = view.everything_from(&database.bytes()).map(|row| row.expect("it is in memory"));
        let mut hasher = DefaultHasher::new();
        rows.take_while(|(key, _)| key.starts_with(&database.bytes()))
            .for_each(|row| row.hash(&mut hasher));
        hasher.finish()
    }
}

impl Shared {
    fn replica(&self) -> (NodeId, LogId) {
        *self.replica.get().expect("the layer was made before the replica started")
    }

    /// The replica has applied nothing more before `reached`.
    fn pass(&self, reached: Turn, next: Turn) {
        let ((node, shard), from) =
            (self.replica(), std::mem::replace(&mut *self.next.lock(), next));
        self.record.journal.passed(node, shard, from..reached);
    }

    fn observe<D: Database<Command: Debug>>(&self, database: fn() -> D, observed: &Observed<D>) {
        let (node, shard) = self.replica();
        let Record { journal, placement, rows, watchers } = &*self.record;
        let (turn, call) = (Turn(observed.position(), observed.index), self.call.lock().take());
        let (command, outcome) = (Bytes::copy_from_slice(observed.command), observed.outcome);
        let effect = Effect { call, command, outcome: outcome.clone(), writes: observed.writes() };
        self.pass(turn, Turn(turn.0, turn.1 + 1));
        if journal.applied(node, shard, turn, effect) && outcome.is_ok() {
            if D::SHARDING.is_sharded() {
                placement.check(&database(), observed, call.is_some());
            }
            rows.note(shard, turn, observed);
            watchers.iter().for_each(|watcher| watcher.note(shard, turn, observed));
        }
    }
}

impl Layer for Recorder {
    const NAME: &'static str = "recorder";
    type Header = CallId;

    fn wrap(&self, proposals: &mut Vec<Proposal>) {
        for proposal in proposals {
            if let Some(call) = proposal.detach::<Self>() {
                proposal.wrap::<Self>(&call);
            }
        }
    }

    fn apply(&self, txn: &mut LayerTxn, call: CallId, rest: Entry) -> Applied {
        *self.0.call.lock() = Some(call);
        let outcome = rest.apply(txn);
        *self.0.call.lock() = None;
        outcome
    }

    fn load(&self, view: &View) -> Result<(), Fault> {
        *self.0.next.lock() = Turn(view.position(), 0);
        self.played(view);
        Ok(())
    }

    fn roles(roles: &mut Roles<Self>) {
        roles.follows_apply(Self::played);
    }
}

/// Its roles.
impl Recorder {
    fn played(&self, view: &View) {
        let ((node, shard), journal) = (self.0.replica(), &self.0.record.journal);
        self.0.pass(Turn(view.position(), 0), Turn(view.position(), 0));
        journal.reached(node, shard, view.position(), Self::digest_of(self.0.database, view));
        journal.begins_at(shard, *view.ownership().hashes(DATASET).start());
    }
}
