//! Who may read, write and administer what.
//!
//! A client has [`Grant`]s, which a node's [`Gate`] keeps. A frontend takes its connections from an
//! [`Entrance`], each with a [`Permit`], and asks that before it does anything for the caller.
//! Whatever no grant covers is refused. The permit also has the connection's [`Account`], to which
//! the frontend charges all that it holds for the caller, within the node's [`Budget`].
//! [`users`] adds passwords and roles to the same names.

mod audit;
mod budget;
mod connections;
mod entrance;
mod gate;
mod grant;
mod permit;
mod shutdown;
pub mod users;

pub use audit::AUDIT;
pub use budget::{Account, Budget, Charge, MemoryLimits, OverBudget, SMALL_BYTES_MAX};
pub use connections::{CONNECTIONS_BYTES, ConnectionMemory, ONE_CLIENT_CONNECTIONS};
pub use entrance::{Admission, Entrance};
pub use gate::Gate;
pub use grant::{CLUSTER, Grant, Keys, Resource, Right};
pub use permit::{Denied, Need, Needs, Permit};
pub use shutdown::{Shutdown, ShutdownGuard};
