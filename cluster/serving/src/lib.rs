//! The one way from any frontend to any database, sharded or not, from any node.
//!
//! A frontend decodes a request, makes one call on a [`Served`], and encodes the reply.
//!
//! ```text
//! served     the handle, and whose calls it makes
//! directory  all that this crate needs of a node
//! lookup     finding datasets on the map, and refreshing it
//! propose    commands
//! read       queries; those whose rows are on the disk wait for `warming`
//! watch      a listing and then changes, from a cursor
//! hub        the subscriptions on one replica, for those and for protocols' own watches
//! job        what all calls are: work for a replica, which follows splits
//! forward    having another node do a job
//! ```

mod directory;
mod forward;
pub mod hub;
mod job;
mod limits;
mod lookup;
mod propose;
mod read;
mod served;
mod warming;
mod watch;

pub use directory::{Directory, Frontends, Hosts};
pub use limits::PATIENCE;
pub use propose::Proposing;
pub use read::Query;
pub use served::Served;
pub use watch::{Batch, Batches, Cause, Change, Scope, WatchOptions, Watchable};
