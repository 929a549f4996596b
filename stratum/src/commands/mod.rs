//! One module for each command.

pub(crate) mod access;
pub(crate) mod backup;
pub mod bench;
pub(crate) mod certs;
pub(crate) mod import;
pub(crate) mod init;
pub(crate) mod instance;
pub(crate) mod layer;
pub(crate) mod log;
pub(crate) mod node;
pub(crate) mod ns;
pub(crate) mod recover;
pub(crate) mod resume;
pub(crate) mod shard;
pub(crate) mod status;
pub(crate) mod table;
pub(crate) mod up;
pub(crate) mod upgrade;

use std::io;

use tokio::runtime::{Builder, Runtime};

/// `n1 n2 n3`, or `-` for none.
pub fn listed<T: ToString>(items: impl IntoIterator<Item = T>) -> String {
    let items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    if items.is_empty() { "-".into() } else { items.join(" ") }
}

/// For a command that does its work on the calling thread.
pub fn runtime() -> io::Result<Runtime> {
    Builder::new_current_thread().enable_all().build()
}

/// Asks on the terminal. `what` is as in "the table".
fn confirm_drop(what: &str, name: &str, contents: &str) -> anyhow::Result<()> {
    let agrees = confirm(&format!("Drop {what} {name:?} with all of its {contents}, for good?"))?;
    anyhow::ensure!(agrees, "{what} was not dropped");
    Ok(())
}

fn confirm(question: &str) -> io::Result<bool> {
    eprint!("{question} [y/N] ");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    Ok(["y", "yes"].iter().any(|yes| answer.trim().eq_ignore_ascii_case(yes)))
}

/// As when the output is piped into `head`.
fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == io::ErrorKind::BrokenPipe)
}
