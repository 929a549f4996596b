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
//! job        what both of those are: work for a replica, which follows splits
//! forward    having another node do a job
//! ```

mod directory;
mod forward;
mod job;
mod limits;
mod lookup;
mod propose;
mod read;
mod served;
mod warming;

pub use directory::{Directory, Frontends, Hosts};
pub use limits::PATIENCE;
pub use propose::Proposing;
pub use read::Query;
pub use served::Served;
