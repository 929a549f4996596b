//! How word travels in a large cluster, where no node may talk to all the others.
//!
//! Nodes fall into `groups`. Changes to the map go down through one node of each group, which
//! relays its watches of the MetaStore. A `census` brings each node's `report` up the same way. So
//! with a thousand nodes, nobody has much more than thirty to talk to.

mod census;
mod groups;
mod report;

pub(crate) use self::census::Census;
pub(crate) use self::groups::{Group, relays_for, relays_in};
pub use self::report::{DiskHealth, FrontendHealth};
pub(crate) use self::report::{Playing, Report};
