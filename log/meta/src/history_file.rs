//! The file in which every node, member or not, keeps the [`History`] that it has adopted.

use std::io;
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_net::Peers;
use stratum_types::{DataStamp, History, wire};
use xxhash_rust::xxh3::xxh3_64;

/// Holds a [`SavedHistory`] and then its checksum. It is absent until the first recovery.
const PATH: &str = "history";
const RETRY_PAUSE: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct SavedHistory {
    stamp: DataStamp,
    history: History,
}

/// Has this node adopt what the file holds, and returns that. A damaged file counts as empty, and
/// the node then learns its history from the others.
pub async fn load(peers: &Peers) -> io::Result<History> {
    let disk = peers.host().disk();
    let Some(bytes) = peers.host().unblock(move || disk.read_whole(Path::new(PATH))).await? else {
        return Ok(History::default());
    };
    let is_sound = |&(body, sum): &(&[u8], &[u8; 8])| xxh3_64(body).to_be_bytes() == *sum;
    let Some((body, _)) = bytes.split_last_chunk().filter(is_sound) else {
        tracing::warn!("`{PATH}` in the data folder is damaged, and will be replaced");
        return Ok(History::default());
    };
    let unreadable = |why| io::Error::other(format!("`{PATH}` in the data folder: {why}"));
    let SavedHistory { stamp, history } = wire::decode(body).map_err(unreadable)?;
    peers.owner().check(PATH, stamp)?;
    let _ = peers.adopt_history(&history);
    Ok(history)
}

/// Writes the file whenever this node's history differs from what is `saved`.
pub async fn keep_saving(peers: Peers, mut saved: History) {
    let mut changes = peers.history_changes();
    while changes.wait_for(|history| *history != saved).await.is_ok() {
        let stamp = peers.owner().stamp().expect("a node joins before it adopts a history");
        let (history, disk) = (peers.history(), peers.host().disk());
        let body = wire::encode(&SavedHistory { stamp, history: history.clone() });
        let bytes = [&body[..], &xxh3_64(&body).to_be_bytes()].concat();
        match peers.host().unblock(move || disk.replace_whole(Path::new(PATH), &bytes)).await {
            Ok(()) => saved = history,
            Err(why) => {
                tracing::warn!("cannot write `{PATH}` in the data folder: {why}");
                peers.host().sleep(RETRY_PAUSE).await;
            }
        }
    }
}
