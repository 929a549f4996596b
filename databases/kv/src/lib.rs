//! A key-value store with revisions, watches and leases, for unmodified etcd clients.
//!
//! From the bottom: [`pb`] is the wire format, `history` lays keys and their past out in the store,
//! [`machine`] reads and changes them, and the [`frontend`] serves that.
//!
//! The stack beneath needs two layers: time and liveness.

pub mod frontend;
mod history;
pub mod machine;
mod refusal;

pub use machine::Kv;
pub use refusal::Refusal;

pub mod pb {
    include!(concat!(env!("OUT_DIR"), "/etcd.rs"));

    /// A `FileDescriptorSet` of these messages, in which fields have etcd's names.
    pub const DESCRIPTORS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/etcd.descriptors"));
}
