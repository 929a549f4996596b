//! The contract of a service.

use std::sync::Arc;

use crate::{Position, Roles, Rule};

/// Work that each replica does for itself, beside the stack, such as trimming the log. It has no
/// header, no keys and no place in the order, and cannot change what an entry does. So replicas
/// may differ in their services, and a build may add or drop one without an upgrade step.
#[allow(unused_variables)]
pub trait Service: Send + Sync + Sized + 'static {
    const NAME: &'static str;
    /// What else the stack must have. A stack that lacks it does not start.
    const RULES: &'static [Rule] = &[];

    /// Runs for as long as the replica does, and may be stopped at any await.
    fn run(self: Arc<Self>) -> impl Future<Output = ()> + Send + 'static;

    /// The replica is about to play on from a store at `position`: at the start, and after a
    /// snapshot.
    fn loaded(&self, position: Position) {}

    fn roles(roles: &mut Roles<Self>) {}
}
