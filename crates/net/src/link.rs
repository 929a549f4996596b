//! The way to one node: a bounded queue and a connection for each lane.
//!
//! A connection carries frames one way only, from the node that dialled it. Two nodes therefore
//! never have to agree on whose connection to keep.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use stratum_host::{Connection, Task};
use stratum_types::NodeId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::Notify;

use crate::frame::{self, Envelope, FRAME_BYTES_MAX, Reader};
use crate::handshake::{self, HANDSHAKE_TIME_MAX, Hello};
use crate::health::Vitals;
use crate::{Lane, Peers};

/// What a lane holds for a node that is not reading. Later frames are dropped.
const QUEUE_BYTES_MAX: usize = 16 << 20;
/// A buffer that grew past this for one burst is given back.
const SPARE_BYTES_MAX: usize = 4 << 20;
const REDIAL_PAUSE: Duration = Duration::from_millis(40);

pub(crate) struct Link {
    pub node: NodeId,
    pub vitals: Mutex<Vitals>,
    outboxes: [Outbox; 3],
    /// What reads the node's connections to us. A new one replaces one that may be half dead.
    pub readers: Mutex<[Option<Task>; 3]>,
}

#[derive(Default)]
struct Outbox {
    frames: Mutex<Vec<u8>>,
    filled: Notify,
    reset: Notify,
}

impl Link {
    pub fn open(peers: &Peers, node: NodeId) -> Arc<Self> {
        let link = Arc::new(Self {
            node,
            vitals: Mutex::default(),
            outboxes: Default::default(),
            readers: Mutex::default(),
        });
        for lane in Lane::ALL {
            peers.host().spawn(link.clone().carry(peers.clone(), lane)).detach();
        }
        link
    }

    /// Queues a frame, unless the queue is full.
    pub fn post(&self, lane: Lane, envelope: Envelope, body: &impl Serialize) -> bool {
        let outbox = &self.outboxes[lane as usize];
        let mut frames = outbox.frames.lock();
        let queued = frames.len();
        if queued >= QUEUE_BYTES_MAX {
            return false;
        }
        frame::write(&mut frames, &(envelope, body));
        if frames.len() - queued > FRAME_BYTES_MAX {
            tracing::error!(?envelope, "dropped a message that is too large for a frame");
            frames.truncate(queued);
            return false;
        }
        drop(frames);
        if queued == 0 {
            outbox.filled.notify_one();
        }
        true
    }

    /// Drops the connections. After a cut, a new one works sooner than TCP's backoff would allow.
    pub fn reset(&self) {
        self.outboxes.iter().for_each(|outbox| outbox.reset.notify_waiters());
    }

    async fn carry(self: Arc<Self>, peers: Peers, lane: Lane) {
        let outbox = &self.outboxes[lane as usize];
        if self.node == peers.me() {
            return outbox.loop_back(&peers, lane).await;
        }
        let mut last_complaint = String::new();
        loop {
            outbox.until_filled().await;
            let dialled = self.dial(&peers, lane).await;
            let failure = match dialled {
                Ok(stream) => {
                    outbox.pour_into(stream).await;
                    None
                }
                Err(error) => Some(error),
            };
            *outbox.frames.lock() = Vec::new();
            peers.calls().abandon(self.node, lane);
            let Some(error) = failure else {
                // If the node died, dialling again will say so at once.
                self.post(Lane::Control, Envelope::Ping, &());
                continue;
            };
            if error.kind() == io::ErrorKind::InvalidData && error.to_string() != last_complaint {
                last_complaint = error.to_string();
                tracing::warn!("cannot talk to {}: {error}", self.node);
            }
            if error.kind() == io::ErrorKind::ConnectionRefused {
                peers.found_gone(&self);
            }
            peers.host().sleep(peers.host().jitter(REDIAL_PAUSE)).await;
        }
    }

    async fn dial(&self, peers: &Peers, lane: Lane) -> io::Result<Box<dyn Connection>> {
        let address = peers.address(self.node).ok_or(io::ErrorKind::AddrNotAvailable)?;
        let hello = Hello { from: peers.identity().clone(), to: self.node, lane };
        let dialling = async {
            let mut stream = peers.host().network().connect(&address).await?;
            handshake::greet(&mut stream, &hello).await?;
            Ok(stream)
        };
        let dialled = peers.host().timeout(HANDSHAKE_TIME_MAX, dialling).await;
        dialled.unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()))
    }
}

impl Outbox {
    async fn until_filled(&self) {
        while self.frames.lock().is_empty() {
            self.filled.notified().await;
        }
    }

    /// Swaps everything that is queued for the emptied `batch`.
    async fn take(&self, batch: &mut Vec<u8>) {
        batch.clear();
        batch.shrink_to(SPARE_BYTES_MAX);
        self.until_filled().await;
        std::mem::swap(batch, &mut self.frames.lock());
    }

    /// Writes until the connection is closed, broken or reset.
    async fn pour_into(&self, stream: Box<dyn Connection>) {
        let (mut from_peer, mut to_peer) = tokio::io::split(stream);
        let writing = async {
            let mut batch = Vec::new();
            while to_peer.write_all(&batch).await.is_ok() {
                self.take(&mut batch).await;
            }
        };
        tokio::select! {
            biased;
            () = self.reset.notified() => {}
            _ = from_peer.read_u8() => {} // the peer never writes, so this is the close
            () = writing => {}
        }
    }

    /// Delivers what a node sends itself from a task, so that a sender may hold its own locks.
    async fn loop_back(&self, peers: &Peers, lane: Lane) {
        let (mut batch, mut reader) = (Vec::new(), Reader::default());
        loop {
            self.take(&mut batch).await;
            let mut frames = &batch[..];
            while let Ok(frame) = reader.next(&mut frames, FRAME_BYTES_MAX).await {
                peers.deliver(peers.me(), lane, frame).expect("a node can read its own messages");
            }
            stratum_host::yield_now().await;
        }
    }
}
