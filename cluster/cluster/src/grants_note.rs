//! What a node keeps on its disk of the grants and the users, for when it starts while the MetaStore is down.
//!
//! It confirms a change only once it has noted it. So it borrows nothing older than what it has confirmed, and
//! knows whether administration takes a login. The note has no right, and no password.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_log::Version;
use stratum_types::wire;
use tokio::sync::watch;

use crate::Node;
use crate::access::Registers;
use crate::users::{self, USERS};

const FILE: &str = "grants";
const RETRY_PAUSE: Duration = Duration::from_secs(10);

/// By key.
pub(crate) type Versions = BTreeMap<String, Version>;

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct GrantsNote {
    pub versions: Versions,
    are_users_enabled: bool,
}

impl Node {
    /// Whether the users were enabled when this node last heard of them, in any process.
    pub async fn were_users_enabled(&self) -> bool {
        self.read_grants_note().await.are_users_enabled
    }

    pub(crate) async fn read_grants_note(&self) -> GrantsNote {
        wire::declare_stored::<GrantsNote>();
        let disk = self.host().disk();
        let note = match self.host().unblock(move || disk.read_whole(Path::new(FILE))).await {
            Ok(Some(bytes)) => wire::decode(&bytes).ok(),
            Ok(None) => Some(GrantsNote::default()),
            Err(_) => None,
        };
        note.unwrap_or(GrantsNote { versions: Versions::new(), are_users_enabled: true })
    }

    /// `noted` follows `known`. It does so even if the write fails, since the gate goes by the change.
    pub(crate) async fn keep_noting_grants(
        &self,
        mut known: watch::Receiver<Registers>,
        noted: &watch::Sender<Versions>,
    ) {
        let mut saved = self.read_grants_note().await;
        while known.changed().await.is_ok() {
            let note = {
                let all = known.borrow_and_update();
                let versions = all.iter().map(|(key, it)| (key.clone(), it.version)).collect();
                let are_users_enabled =
                    all.get(USERS).is_some_and(|it| users::decode(it).is_enabled);
                GrantsNote { versions, are_users_enabled }
            };
            let (disk, bytes) = (self.host().disk(), wire::encode(&note));
            let write = move || disk.replace_whole(Path::new(FILE), &bytes);
            let written = if note == saved { Ok(()) } else { self.host().unblock(write).await };
            noted.send_replace(note.versions.clone());
            match written {
                Ok(()) => saved = note,
                Err(why) => {
                    tracing::warn!("cannot write `{FILE}` in the data folder: {why}");
                    let _ = self.host().timeout(RETRY_PAUSE, known.changed()).await;
                    known.mark_changed();
                }
            }
        }
    }
}
