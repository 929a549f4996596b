//! The contract of a layer.

use std::sync::Arc;

use stratum_host::Instant;
use stratum_types::Position;
use stratum_types::wire::Wire;

use crate::{Entry, Fault, Outcome, Proposal, Txn, View};

/// A small replicated state machine with a header and a keyspace of its own. It knows neither
/// its neighbours nor any database. It implements only the hooks that it needs.
#[allow(unused_variables)]
pub trait Layer: Send + Sync + Sized + 'static {
    /// Marks this layer's headers and keys, so it never changes.
    const NAME: &'static str;
    /// Whether it may be switched off. Then `wrap`, `is_current`, `barrier` and `run` are left out;
    /// the rest still see the entries that it wrapped before.
    const OPTIONAL: bool = false;
    /// Whether a shard has it on until it is switched. It never changes. A layer that is new to a
    /// running cluster starts off, so that no replica meets its header before it is upgraded.
    const STARTS_ON: bool = true;

    type Header: Wire;

    /// Keeps a replica that has just started from sending commands down, and says why. It is asked
    /// while some wait, until every layer agrees. Layers' own entries go all the same.
    fn check_ready(&self) -> Result<(), String> {
        Ok(())
    }

    /// Down: sees all that is waiting, in order, and may wrap, merge or answer any of it.
    fn wrap(&self, proposals: &mut Vec<Proposal>) {}

    /// Up: gets each entry that has this layer's header, and passes on `rest`, or does not.
    /// What it writes, passes on and returns must be deterministic, as for a database.
    ///
    /// It runs on an apply thread, at the same time as `wrap` and `run`. So it must not hold a lock
    /// that those take while it passes on `rest`, which may take long or never return.
    fn apply(&self, txn: &mut Txn, header: Self::Header, rest: Entry) -> Result<Outcome, Fault> {
        rest.apply(txn)
    }

    /// Takes what was [asked](Txn::ask) of this layer, at the end of an entry that left requests.
    /// The entry need not have passed through the layer: a timer below may have begun it.
    fn serve_asks(&self, txn: &mut Txn) -> Result<(), Fault> {
        Ok(())
    }

    /// Replaces whatever the layer keeps in memory: at the start, and after a snapshot.
    fn load(&self, view: &View) -> Result<(), Fault> {
        Ok(())
    }

    /// Writes out what it keeps in memory, at the end of each apply batch. Batches end at
    /// different places on different replicas, and the keyspace must not show where.
    fn save(&self, txn: &mut Txn) {}

    /// An apply batch is in the store, and `view` shows it.
    fn played(&self, view: &View) {}

    /// Makes its keyspace fit for a new shard that starts as a copy of this one. The writes go
    /// only to the copy.
    fn on_fork(&self, txn: &mut Txn) -> Result<(), Fault> {
        Ok(())
    }

    /// Keeps this replica from applying `position` until then, or until the layer nudges it.
    fn hold(&self, position: Position) -> Option<Instant> {
        None
    }

    /// Vouches that no replica has applied more than this one, so a read needs no barrier.
    fn is_current(&self) -> bool {
        false
    }

    /// A quicker way than the log's to a position past all that any replica had applied at the
    /// call.
    fn barrier(&self) -> impl Future<Output = Option<Position>> + Send {
        async { None }
    }

    /// Says why this replica's state should not be copied, if it should not. It may take long.
    fn examine(&self) -> impl Future<Output = Result<(), String>> + Send {
        async { Ok(()) }
    }

    /// The layer's own work on this node: timers, messages, proposals. It may be stopped anywhere.
    fn run(self: Arc<Self>) -> impl Future<Output = ()> + Send {
        async {}
    }
}
