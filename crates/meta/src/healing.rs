//! Brings a member back after a write to its disk has failed, once the disk works again.
//!
//! What its file holds is unknown then. So this is a restart in all but the process: a new seat
//! loads the file, and must pass the restart rule before it votes.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use stratum_host::DiskRetry;
use stratum_net::{Handler, Peers};
use tokio::sync::watch;

use crate::client::Watches;
use crate::member::{Seat, Standing};
use crate::view::Directory;
use crate::{Settings, inquest};

/// The seat in use, and what it takes to open another.
pub struct Seats {
    peers: Peers,
    settings: Settings,
    directory: Directory,
    watches: Arc<Watches>,
    standing: watch::Sender<Standing>,
    current: Mutex<Option<(Arc<Seat>, Vec<Handler>)>>,
}

impl Seats {
    pub async fn open(
        peers: Peers,
        settings: Settings,
        directory: Directory,
        watches: Arc<Watches>,
    ) -> io::Result<Arc<Self>> {
        let (standing, current) = (watch::Sender::new(Standing::Outside), Mutex::default());
        let seats = Arc::new(Self { peers, settings, directory, watches, standing, current });
        seats.open_next().await.map(|()| seats)
    }

    pub fn current(&self) -> Arc<Seat> {
        self.current.lock().as_ref().expect("`open` made the first").0.clone()
    }

    pub async fn keep_healing(self: Arc<Self>) {
        let (host, mut retry) = (self.peers.host(), DiskRetry::default());
        loop {
            self.current().until_disk_failed().await;
            loop {
                retry.until_writable(host).await;
                let Err(error) = self.open_next().await else { break };
                tracing::warn!("this MetaStore member cannot resume yet: {error}");
            }
            host.mark("meta.member_healed");
        }
    }

    async fn open_next(&self) -> io::Result<()> {
        let Self { peers, settings, directory, standing, .. } = self;
        let seat = Seat::open(peers.clone(), settings.clone(), directory.clone(), standing.clone())
            .await?;
        let mut handlers = seat.listen();
        handlers.push(inquest::testify(peers, seat.clone(), self.watches.clone()));
        let failed = self.current.lock().replace((seat, handlers));
        failed.iter().for_each(|(seat, _)| seat.close());
        Ok(())
    }
}
