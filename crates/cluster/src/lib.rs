//! A node of the cluster, less its doors. It knows no database: the program passes them in.
//!
//! ```text
//! map        which nodes, shards and datasets there are; kept in the MetaStore
//! shard      the logs and replicas that the map puts on this node
//! fleet      how the map reaches a thousand nodes, and their reports come back
//! directory  the map as a door sees it
//! bare       logs with no stack on them, for clients to use by name
//! split      dividing a shard while it serves
//! access     clients' grants
//! admin      founding, status, and what an operator can do to a shard
//! ```

mod access;
mod admin;
mod bare;
mod directory;
mod fleet;
mod map;
mod node;
mod shard;
mod split;

pub use admin::{
    AdminError, Founding, Overview, Recovered, ReplicaStatus, ShardStatus, Verification,
};
pub use map::{NodeRecord, Purpose};
pub use node::{Node, OpenStore, Settings};
pub use shard::{LayerSettings, standard_layers};
