//! The table store's gRPC protocol: what its frontend and its clients have in common.
//!
//! `table.proto` is the contract, and [`pb`] is made from it. A [`Link`] is the calling end of a
//! pipeline, for a client and for a node that forwards.

mod batch;
mod cluster_name;
mod codec;
mod connect;
mod failure;
pub mod fields;
pub mod json;
pub mod limits;
mod link;
mod routes;
pub mod shallow;

pub use batch::{Batch, BatchWriter};
pub use cluster_name::ClusterName;
pub use connect::{Dial, Stub, stub, wide_stub};
pub use link::{Link, Lost, Patience};

#[allow(clippy::doc_lazy_continuation)]
pub mod pb {
    include!(concat!(env!("OUT_DIR"), "/stratum.table.v1.rs"));
}

/// `table.proto` as a `FileDescriptorSet`, for reflection.
pub const DESCRIPTORS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));

/// The hash that places a partition in a [`pb::Route`].
pub fn partition_hash(partition: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(partition)
}

/// How many hashes the entries of one value in a global index are spread over.
pub const VALUE_HASHES: u64 = 1 << 16;

/// The first of those, for `Value` messages that are joined in the order of their columns.
pub fn value_hash(values: &[u8]) -> u64 {
    partition_hash(values) / VALUE_HASHES * VALUE_HASHES
}

impl pb::call::Request {
    pub fn table(&self) -> &str {
        match self {
            Self::Get(get) => &get.table,
            Self::Scan(scan) => &scan.table,
            Self::LookUp(look_up) => &look_up.table,
            Self::Write(write) | Self::ConditionalWrite(write) => &write.table,
            Self::Transact(transact) => transact.parts.first().map_or("", |first| &first.table),
        }
    }

    /// Empty if the request names none.
    pub fn partition(&self) -> &[u8] {
        let key = match self {
            Self::Get(get) => get.key.as_ref(),
            Self::Scan(scan) => return &scan.partition,
            Self::LookUp(_) => None,
            Self::Transact(it) => return it.parts.first().map_or(&[], pb::Part::partition),
            Self::Write(write) | Self::ConditionalWrite(write) => {
                write.mutations.first().and_then(|first| first.key.as_ref())
            }
        };
        key.map_or(&[], |key| &key.partition)
    }

    /// The hash whose [`pb::Route`] it should take.
    pub fn hash(&self) -> u64 {
        let Self::LookUp(look_up) = self else { return partition_hash(self.partition()) };
        value_hash(&Vec::from_iter(look_up.values.values().flat_map(prost::Message::encode_to_vec)))
    }

    pub fn is_write(&self) -> bool {
        !matches!(self, Self::Get(_) | Self::Scan(_) | Self::LookUp(_))
    }
}

impl pb::Part {
    /// That of its first key. Empty if it has none.
    pub fn partition(&self) -> &[u8] {
        let first = self.mutations.first().map_or(self.gets.first(), |it| it.key.as_ref());
        first.map_or(&[], |key| &key.partition)
    }

    pub fn has_changes(&self) -> bool {
        self.mutations.iter().any(|mutation| mutation.change.is_some())
    }
}

impl pb::WriteRequest {
    pub fn has_conditions(&self) -> bool {
        self.mutations.iter().any(|mutation| !mutation.conditions.is_empty())
    }

    /// The call that every node either makes in full or refuses.
    pub fn into_call(self) -> pb::call::Request {
        match self.has_conditions() {
            true => pb::call::Request::ConditionalWrite(self),
            false => pb::call::Request::Write(self),
        }
    }
}

impl pb::condition::Test {
    /// How people write each, over HTTP and on the command line. No sign begins a later one.
    pub const SIGNS: [(&str, Self); 9] = [
        ("==", Self::Equal),
        ("=", Self::Equal),
        ("!=", Self::NotEqual),
        ("<=", Self::AtMost),
        ("<", Self::Less),
        (">=", Self::AtLeast),
        (">", Self::Greater),
        ("absent", Self::Absent),
        ("present", Self::Present),
    ];
}
