//! One module for each command.

pub mod access;
pub mod backup;
pub mod bench;
pub mod certs;
pub mod chaos;
pub mod init;
pub mod layer;
pub mod log;
pub mod node;
pub mod ns;
pub mod recover;
pub mod shard;
pub mod status;
pub mod table;
pub mod up;

/// `n1 n2 n3`, or `-` for none.
fn listed<T: ToString>(items: impl IntoIterator<Item = T>) -> String {
    let items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    if items.is_empty() { "-".into() } else { items.join(" ") }
}
