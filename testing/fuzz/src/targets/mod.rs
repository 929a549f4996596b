//! What is fuzzed.

mod clients;
mod files;
mod peers;
mod values;

use crate::Target;

pub const TARGETS: [Target; 11] = [
    values::WIRE,
    values::ENTRIES,
    peers::PORT,
    files::LOG,
    files::META_STORE,
    files::SNAPSHOT,
    clients::TABLE,
    clients::LOG,
    clients::ZOOKEEPER,
    clients::KV,
    clients::CERTIFICATE,
];
