//! A node of the cluster, less its frontends. It knows no database: the program passes them in.
//!
//! ```text
//! map        which nodes, shards and datasets there are; kept in the MetaStore
//! shard      the logs and replicas that the map puts on this node
//! fleet      how the map reaches a thousand nodes, and their reports come back
//! directory  the map as a frontend sees it
//! placement  which nodes a shard should be on
//! controller moves shards there: repair, drains and balance
//! bare       logs with no stack on them, for clients to use by name
//! instances  several namespaces or key-value stores, each on a shard of its own
//! split      dividing a shard while it serves
//! stamps     whose data folder and stores these are
//! access     clients' grants
//! users      passwords and roles
//! usage      the busiest keys, tables and clients, and their quotas
//! admin      founding, status, and what an operator can do to a shard
//! recovery   going on without disks that will never return
//! backup     copies of it all outside the cluster, and founding a cluster on one
//! ```

mod access;
mod admin;
pub mod backup;
mod bare;
mod borrowed_grants;
mod controller;
mod directory;
mod drained_rights;
mod fleet;
mod format;
mod grants_note;
mod instances;
mod logical_time;
mod map;
mod node;
mod operations;
mod placement;
mod recovery;
mod register;
mod salts;
mod shard;
mod split;
mod stalls;
mod stamps;
mod usage;
mod users;
mod vetting;

pub use admin::{
    AdminError, Admission, Applicant, Founding, LevelFigures, Member, MemberState, NodeStatus,
    OperatorClock, Overview, ReplicaFigures, ReplicaStatus, Resumed, ShardStatus, SkipRequest,
    Subject, Ticketed, Verification, check_requested_floor,
};
pub use controller::ControllerSettings;
pub use fleet::{DiskHealth, FrontendHealth};
pub use instances::{InstanceChange, InstanceFrontend, InstanceStatus, NewInstance};
pub use map::{Event, Instance, Move, NodeLabels, NodeRecord, Purpose, Reason};
pub use node::{Node, Settings};
pub use placement::{Location, Placement};
pub use recovery::{Consent, Recovered};
pub use shard::{LayerSettings, ShardLoad, Stores, standard_layers};
pub use usage::{
    Gathered, HotKey, Quota, QuotaSubject, TOP_WINDOW, TRAFFIC_STEP, Tally, Top, TrafficPoint, Used,
};
