//! `stratum ns watch`. Changes that come close together may be shown as one, but the last always
//! is, also when it came while the client was moving between nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Write, stdout};

use anyhow::bail;
use zookeeper_client::{AddWatchMode, Client, Error, EventType, SessionState};

use super::{at, descendants, parse_path, retrying};

#[derive(clap::Args)]
pub struct Args {
    /// It need not exist yet
    #[arg(value_parser = parse_path)]
    path: String,
    /// Watch everything below it too
    #[arg(short, long)]
    recursive: bool,
}

/// For each node that was last shown to exist, the zxid of that write.
type Shown = BTreeMap<String, i64>;

impl Args {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let mode = if self.recursive {
            AddWatchMode::PersistentRecursive
        } else {
            AddWatchMode::Persistent
        };
        let add_watch =
            async || retrying(|| client.watch(&self.path, mode)).await.map_err(at(&self.path));
        let mut watch = add_watch().await?;
        let mut shown = Shown::new();
        self.show_all(client, &mut shown).await?;
        loop {
            let event = watch.changed().await;
            match (event.event_type, event.session_state) {
                // A persistent watch says nothing of what happened between two connections, and
                // the library does not tell the new node of it.
                (EventType::Session, SessionState::SyncConnected) => {
                    watch = add_watch().await?;
                    self.show_all(client, &mut shown).await?;
                }
                (EventType::Session, state) if state.is_terminated() => {
                    bail!("the cluster has been out of reach for too long; watch again");
                }
                (EventType::Session | EventType::NodeChildrenChanged, _) => {}
                _ => show_if_changed(client, &event.path, &mut shown).await?,
            }
        }
    }

    async fn show_all(&self, client: &Client, shown: &mut Shown) -> anyhow::Result<()> {
        let mut paths: BTreeSet<_> = shown.keys().chain([&self.path]).cloned().collect();
        if self.recursive {
            match descendants(client, &self.path).await {
                Err(Error::NoNode) => {}
                below => paths.extend(below.map_err(at(&self.path))?),
            }
        }
        for path in paths {
            show_if_changed(client, &path, shown).await?;
        }
        Ok(())
    }
}

async fn show_if_changed(client: &Client, path: &str, shown: &mut Shown) -> anyhow::Result<()> {
    match retrying(|| client.get_data(path)).await {
        Ok((data, stat)) if shown.insert(path.into(), stat.mzxid) != Some(stat.mzxid) => {
            writeln!(stdout(), "{path} = {:?}", String::from_utf8_lossy(&data))?;
        }
        Err(Error::NoNode) if shown.remove(path).is_some() => writeln!(stdout(), "{path} deleted")?,
        Ok(_) | Err(Error::NoNode) => {}
        Err(error) => return Err(at(path)(error)),
    }
    Ok(())
}
