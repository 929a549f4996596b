//! One module for each command.

pub(crate) mod access;
pub(crate) mod backup;
pub mod bench;
pub(crate) mod certs;
mod fencing_tokens;
pub(crate) mod import;
pub(crate) mod init;
pub(crate) mod instance;
pub(crate) mod layer;
pub(crate) mod log;
pub(crate) mod node;
pub(crate) mod ns;
pub(crate) mod quota;
pub(crate) mod recover;
pub(crate) mod resume;
mod retrying;
pub(crate) mod shard;
pub(crate) mod status;
pub(crate) mod table;
mod temporary;
pub(crate) mod top;
pub(crate) mod up;
pub(crate) mod upgrade;

use std::io;

use tokio::runtime::{Builder, Runtime};

/// `n1 n2 n3`, or `-` for none.
pub fn listed<T: ToString>(items: impl IntoIterator<Item = T>) -> String {
    let items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    if items.is_empty() { "-".into() } else { items.join(" ") }
}

/// A name that a user chose. Unless it is plain, it is in quotes, with its control characters escaped.
fn quoted(name: &str) -> String {
    let is_plain = name.chars().all(|it| it.is_ascii_alphanumeric() || "-_./:[]@".contains(it));
    if is_plain && !name.is_empty() { name.into() } else { format!("{name:?}") }
}

/// Lines of aligned cells. A heading that begins with `>` is that of a column of figures.
fn columns(headings: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    let titles = headings.iter().map(|it| it.trim_start_matches('>').to_uppercase()).collect();
    let rows = Vec::from_iter(std::iter::once(titles).chain(rows));
    let cell = |(index, text): (usize, &String)| {
        let width = rows.iter().map(|row| row[index].chars().count()).max().unwrap_or(0);
        match headings[index].starts_with('>') {
            true => format!("{text:>width$}  "),
            false => format!("{text:width$}  "),
        }
    };
    let lines = rows.iter().map(|row| String::from_iter(row.iter().enumerate().map(cell)));
    lines.map(|line| line.trim_end().to_owned() + "\n").collect()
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
