//! Bare logs over gRPC: the virtual log with no database on it, for clients to use by name.
//!
//! `log.proto` is the contract, and [`pb`] is made from it. The [`frontend`] serves it on a node,
//! and the [`client`] calls it.

mod append_request;
pub mod client;
mod failure;
pub mod frontend;

pub use append_request::{AppendRequest, BATCH_ENTRIES_MAX};

pub mod pb {
    include!(concat!(env!("OUT_DIR"), "/stratum.log.v1.rs"));
}

/// An entry crosses links and reaches disks whole, ahead of the databases' own. This bounds how
/// long they wait when one comes through every node at once.
pub const ENTRY_BYTES_MAX: usize = 2 << 20;
/// Well above the largest entry, so that one that is merely too large fails alone.
pub const MESSAGE_BYTES_MAX: usize = 16 << 20;
/// A batch of entries ends with the one that takes it to this size.
const BATCH_BYTES_MAX: usize = 1 << 20;
/// The metadata in which a node that does not host a log names those that do.
const HOSTS_KEY: &str = "stratum-hosts";
/// The metadata with which a node ends a stream of appends, if it has taken none of the unanswered.
const UNTAKEN_KEY: &str = "stratum-untaken";
