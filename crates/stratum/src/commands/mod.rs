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

use std::io;

use tokio::runtime::{Builder, Runtime};

/// `n1 n2 n3`, or `-` for none.
fn listed<T: ToString>(items: impl IntoIterator<Item = T>) -> String {
    let items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    if items.is_empty() { "-".into() } else { items.join(" ") }
}

/// For a command that does its work on the calling thread.
fn runtime() -> io::Result<Runtime> {
    Builder::new_current_thread().enable_all().build()
}

/// As when the output is piped into `head`.
fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == io::ErrorKind::BrokenPipe)
}
