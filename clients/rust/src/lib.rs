//! The Rust client of Stratum's table store.
//!
//! ```no_run
//! # async fn example() -> Result<(), stratum_client::Error> {
//! use stratum_client::{Client, Condition, Mutation};
//!
//! let client = Client::new(["127.0.0.1:7001", "127.0.0.1:7011"])?;
//! client.create_table("hosts", None).await?;
//! let hosts = client.table("hosts");
//!
//! let version = hosts.put(("rack-7", "web-1"), [("owner", "ada")]).await?;
//! let handover = Mutation::put("web-1", [("owner", "grace")]).if_version(version);
//! hosts.write("rack-7", [handover, Mutation::add("totals", "handovers", 1)]).await?;
//!
//! let debit = Mutation::add("totals", "spare", -1).only_if(Condition::at_least("spare", 1));
//! hosts.write("rack-7", [debit]).await?;
//!
//! if let Some(row) = hosts.get(("rack-7", "web-1")).await? {
//!     println!("{:?} at version {}", row.columns["owner"], row.version);
//! }
//! # Ok(())
//! # }
//! ```
//!
//! Share one [`Client`], and make many calls at once: those for the same node travel in batches.
//! Each call goes straight to a node with its shard, and is retried through other nodes until its
//! deadline. A write takes effect at most once, however often it is retried.
//!
//! [`Client::transact`] and [`Client::transaction`] read and write several partitions at one instant.
//!
//! [`Table::create_unique_index`] keeps a column's values unique, and [`Table::look_up_one`] finds a row by one.
//!
//! The holder of a lock should write through [`Table::fenced`], so that it cannot overwrite its
//! successor's rows after it has lost the lock.

mod admin;
mod client;
mod cluster;
mod condition;
mod draft;
mod error;
mod global;
mod mutation;
mod nodes;
mod pages;
mod retry;
mod retry_budget;
mod routes;
mod row;
mod session;
mod table;
mod transaction;
mod watch;

pub use admin::{Description, Index};
pub use client::{Client, Settings};
pub use condition::{Condition, Unmet};
pub use draft::Draft;
pub use error::Error;
pub use global::{GlobalIndex, LookUp};
pub use mutation::{Mutation, Written};
pub use pages::Query;
pub use row::{IntoBytes, Key, Row, Value};
pub use stratum_tls::{Dialer, Files};
pub use table::{Page, Scan, Table};
pub use transaction::{Committed, Transaction};
pub use watch::{Change, ChangeKind, Changes, Watch, Watcher};
