//! The background work. No commit ever waits for any of it.

mod preparation;
mod relocation;
mod removal;
mod rotation;
mod scrub;
mod walk;

use std::sync::Arc;

pub use preparation::Preparer;
pub use rotation::Rotation;
use stratum_host::Task;

use super::shared::Shared;

pub fn start(shared: &Arc<Shared>, preparer: Preparer) -> Vec<Task> {
    vec![
        shared.host.spawn(Rotation::new(shared.clone(), preparer).run()),
        shared.host.spawn(relocation::relocate(shared.clone())),
        shared.host.spawn(removal::remove_surplus(shared.clone())),
        shared.host.spawn(scrub::scrub(shared.clone())),
        shared.host.spawn(scrub::reread(shared.clone())),
    ]
}
