//! The one way from any frontend to any database, sharded or not, from any node.
//!
//! A frontend decodes a request, makes one call on a [`Served`], and encodes the reply.
//!
//! ```text
//! served     the handle, and whose calls it makes
//! directory  all that this crate needs of a node
//! lookup     finding datasets on the map, and refreshing it
//! propose    commands
//! dataset_wide  what every shard must hear before a command, such as a fencing token
//! transactions  commands for several partitions, which take effect together
//! read       queries
//! executor   running them in batches; those whose rows are on the disk wait for `warming`
//! pinned     the same for a frontend that is tied to one of this node's replicas
//! gateway    how nodes that have no replica serve the clients of such a frontend
//! calls      commands and queries for a stream of many, which wait in its `backlog`
//! admission  refusing calls while the threads or the memory are short
//! metering   sampling clients' calls, and holding them to their quotas
//! datasets   creating and listing them
//! configure  a dataset's settings on every shard, and dropping it
//! background which node does a dataset's work that no client asks for
//! read_all   a whole dataset in pages
//! fan_out    what those two stand on: a job for every hash of a dataset
//! watch      a listing and then changes, from a cursor
//! hub        the subscriptions on one replica, for those and for protocols' own watches
//! job        what all of those are: work for a replica, which follows splits
//! forward    having another node do a job
//! ```

mod admission;
mod background;
mod backlog;
mod calls;
mod configure;
mod counters;
mod dataset_wide;
mod datasets;
mod directory;
mod executor;
mod fan_out;
mod floors;
mod forward;
mod gateway;
pub mod hub;
mod job;
mod limits;
mod lookup;
mod metering;
mod pinned;
mod propose;
mod read;
mod read_all;
mod run_queue;
mod served;
pub mod testing;
mod transactions;
mod unfinished;
mod warming;
mod watch;

pub use backlog::{Backlog, Part, SortCalls};
pub use calls::{Calls, Owed, Replies, TurnNumber};
pub use configure::FromSettings;
pub use datasets::check_revision;
pub use directory::{Directory, Frontends, Hosts};
pub use fan_out::ShardQuery;
pub use gateway::{InstancePort, Share, stream};
pub use limits::{PATIENCE, over_budget};
pub use metering::{
    Allowance, CALL_UNIT_BYTES, Call, Collection, Demand, Effect, Limiter, Limits, Meter, Meters,
    Outcome, OverLimit, Rate, SAMPLED_KEY_BYTES_MAX, Sample, Ticket, Tickets,
};
pub use pinned::Pinned;
pub use propose::Proposing;
pub use read::{Query, last_hash_of_one_read};
pub use read_all::{
    CURSOR_EXTRA_BYTES_MAX, KeyRange, Listing, PAGE_BYTES_MAX, PAGE_ITEMS_MAX, Page, Stamp,
};
pub use run_queue::Kind;
pub use served::Served;
pub use transactions::{PARTS_MAX, Transacted, Transacting};
pub use watch::{Batch, Batches, Cause, Change, Scope, WatchOptions, Watchable};
