//! `append` and `follow`: entries as lines of text.

use std::io::{self, BufRead, BufWriter, Write};

use anyhow::ensure;
use bytes::Bytes;
use serde_json::json;
use stratum_types::Position;
use tokio::sync::mpsc;

use super::Args;

/// How many lines are read ahead, and how many may await their outcomes.
const LINES_AHEAD_MAX: usize = 4096;

impl Args {
    /// Prints a line for each entry. After a failure it sends no more, and waits for those sent.
    pub(super) async fn append(&self, log: &str, arguments: Vec<String>) -> anyhow::Result<()> {
        let (appender, mut entries) = (self.open(log)?.appender(), read_entries(arguments));
        let (sent, mut outcomes) = mpsc::channel(LINES_AHEAD_MAX);
        let sending = async move {
            while let Ok(room) = sent.reserve().await {
                let entry = tokio::select! {
                    biased;
                    () = sent.closed() => break,
                    entry = entries.recv() => entry,
                };
                let Some(entry) = entry else { break };
                room.send(appender.append(entry?).await);
            }
            anyhow::Ok(())
        };
        let printing = async {
            let mut first_failure = None;
            while let Some(outcome) = outcomes.recv().await {
                let outcome = outcome.await;
                let line = match (&outcome, self.json) {
                    (Ok(position), false) => position.to_string(),
                    (Ok(position), true) => json!({ "position": position }).to_string(),
                    (Err(failure), false) => failure.to_string(),
                    (Err(failure), true) => {
                        json!({ "failure": failure.code().as_str_name(), "message": failure.message })
                            .to_string()
                    }
                };
                writeln!(io::stdout(), "{line}")?;
                if let Err(failure) = outcome {
                    first_failure.get_or_insert(failure);
                    outcomes.close();
                }
            }
            first_failure.map_or(anyhow::Ok(()), |failure| Err(failure.into()))
        };
        let (sent, printed) = tokio::join!(sending, printing);
        printed.and(sent)
    }

    pub(super) async fn follow(
        &self,
        log: &str,
        from: Option<u64>,
        to_tail: bool,
    ) -> anyhow::Result<()> {
        let mut log = self.open(log)?;
        let kept = log.known_bounds().await?;
        let from = from.map_or(kept.start, Position);
        ensure!(from >= kept.start, "the log is trimmed; it now starts at {}", kept.start);
        let mut follower = log.follow(from..if to_tail { kept.end } else { Position::MAX });
        let mut out = BufWriter::new(io::stdout());
        while let Some((first, entries)) = follower.next().await? {
            for (position, entry) in (first.0..).zip(entries) {
                writeln!(out, "{}", self.describe_entry(position, &entry))?;
            }
            out.flush()?;
        }
        Ok(())
    }

    /// One line, whatever the entry holds.
    fn describe_entry(&self, position: u64, entry: &[u8]) -> String {
        match (str::from_utf8(entry), self.json) {
            (Ok(text), true) => json!({ "position": position, "text": text }).to_string(),
            (Err(_), true) => {
                json!({ "position": position, "hex": hex::encode(entry) }).to_string()
            }
            (Ok(text), false) if !text.contains(char::is_control) => format!("{position}\t{text}"),
            (_, false) => format!("{position}\t{}", entry.escape_ascii()),
        }
    }
}

/// The arguments, or else the lines of standard input. A thread reads them, since that blocks.
fn read_entries(arguments: Vec<String>) -> mpsc::Receiver<io::Result<Bytes>> {
    let (read, entries) = mpsc::channel(LINES_AHEAD_MAX);
    std::thread::spawn(move || {
        let pass_on = |entry: io::Result<Vec<u8>>| read.blocking_send(entry.map(Bytes::from)).ok();
        if arguments.is_empty() {
            io::stdin().lock().split(b'\n').try_for_each(pass_on)
        } else {
            arguments.into_iter().map(|argument| Ok(argument.into())).try_for_each(pass_on)
        }
    });
    entries
}
