//! Whether a cluster of one may ever [grow](crate::growth).
//!
//! After a reboot, a first node that went back with its whole machine cannot be told from a cluster
//! of one that lost power. So a cluster of one gives up either growing or starting by itself, and
//! notes which before it is founded. Every copy of its disk then has that note.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use stratum_host::{Disk, Watermark};
use stratum_net::Peers;
use stratum_types::ClusterId;
use tokio::sync::watch;

use crate::member::Standing;

const PATH: &str = "growth-intent";

const FOUNDED_ALONE: &str = "it was founded as a cluster of one, without --may-grow; restore a \
    backup of it onto the nodes of a new cluster";
const UNDECLARED: &str = "an earlier release founded it as a cluster of one; run `stratum node \
    allow-growth` first, after which it waits for `stratum resume` at each reboot until it has grown";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Intent {
    StayAlone,
    Grow,
}

impl Intent {
    fn text(self) -> &'static [u8] {
        match self {
            Self::StayAlone => b"stays alone\n",
            Self::Grow => b"may grow\n",
        }
    }
}

/// It matters only while the cluster has one node.
pub struct GrowthIntent {
    peers: Peers,
    /// Otherwise its seeds name others, whom it must hear from at each start.
    is_own_only_seed: bool,
    /// There is none if an earlier release founded the cluster.
    noted: Mutex<Option<Intent>>,
    /// Held during a write of the note.
    noting: tokio::sync::Mutex<()>,
    has_led_since_boot: AtomicBool,
}

impl GrowthIntent {
    pub(crate) async fn load(peers: &Peers, is_own_only_seed: bool) -> io::Result<Arc<Self>> {
        let (disk, cluster) = (peers.host().disk(), peers.owner().cluster());
        let reading = move || {
            let note = disk.read_whole(Path::new(PATH))?;
            let cluster = cluster.filter(|_| is_own_only_seed);
            io::Result::Ok((note, cluster.and_then(|it| has_led(&*disk, it).get()).is_some()))
        };
        let (note, has_led) = peers.host().unblock(reading).await?;
        // To wait is safe, so a note that is damaged counts as leave to grow.
        let read =
            |note| if note == Intent::StayAlone.text() { Intent::StayAlone } else { Intent::Grow };
        Ok(Arc::new(Self {
            peers: peers.clone(),
            is_own_only_seed,
            noted: Mutex::new(note.map(read)),
            noting: tokio::sync::Mutex::default(),
            has_led_since_boot: AtomicBool::new(has_led),
        }))
    }

    /// Before the founding, or once for a cluster that an earlier release founded.
    pub async fn allow(&self) -> Result<(), String> {
        let _turn = self.noting.lock().await;
        let noted = *self.noted.lock();
        match noted {
            Some(Intent::Grow) => Ok(()),
            Some(Intent::StayAlone) if !self.is_blank() => Err(FOUNDED_ALONE.into()),
            _ => self.note(Intent::Grow).await,
        }
    }

    /// Before the founding of a cluster of one. It leaves any other cluster as it is.
    pub async fn forbid_unless_allowed(&self) -> Result<(), String> {
        let _turn = self.noting.lock().await;
        let is_open = self.is_blank() && self.noted.lock().is_none();
        if is_open { self.note(Intent::StayAlone).await } else { Ok(()) }
    }

    /// Says why a second node may not join.
    pub fn check_is_allowed(&self) -> Result<(), String> {
        match *self.noted.lock() {
            Some(Intent::StayAlone) => Err(FOUNDED_ALONE.into()),
            None if self.is_own_only_seed => Err(UNDECLARED.into()),
            _ => Ok(()),
        }
    }

    /// Whether the cluster may have grown without leaving a trace on this machine.
    pub(crate) fn may_have_grown_unseen(&self) -> bool {
        *self.noted.lock() == Some(Intent::Grow) && !self.has_led_since_boot.load(Relaxed)
    }

    /// From then until the reboot, a growth leaves its own watermark.
    pub(crate) async fn mark_once_leading(
        self: Arc<Self>,
        mut standing: watch::Receiver<Standing>,
    ) {
        let leads = standing.wait_for(|it| *it == Standing::Leading).await.is_ok();
        if let Some(cluster) =
            self.peers.owner().cluster().filter(|_| leads && self.is_own_only_seed)
        {
            self.has_led_since_boot.store(true, Relaxed);
            let disk = self.peers.host().disk();
            self.peers.host().unblock(move || has_led(&*disk, cluster).set(1)).await;
        }
    }

    fn is_blank(&self) -> bool {
        self.peers.owner().cluster().is_none()
    }

    async fn note(&self, intent: Intent) -> Result<(), String> {
        if self.is_own_only_seed {
            let disk = self.peers.host().disk();
            let writing = move || disk.replace_whole(Path::new(PATH), intent.text());
            let written = self.peers.host().unblock(writing).await;
            written.map_err(|why| format!("it cannot write `{PATH}` in its data folder: {why}"))?;
            *self.noted.lock() = Some(intent);
        }
        Ok(())
    }
}

/// The cluster's own ID names the watermark of its growth.
fn has_led(disk: &dyn Disk, cluster: ClusterId) -> Watermark {
    disk.watermark_of(!cluster.0)
}
