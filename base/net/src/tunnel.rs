//! Byte streams between nodes, each on a connection of its own to the port for peers.
//!
//! A tunnel passes the same handshake as any other connection. Its dialler then sends one message,
//! which picks the handler, and must send nothing more until the handler has written something.

use std::io::{self, ErrorKind};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use stratum_host::Connection;
use stratum_types::{NodeId, wire};
use tokio::io::AsyncWriteExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::dial::dial;
use crate::distrust::WhileTrusted;
use crate::frame::{self, Reader, Route};
use crate::handshake::HANDSHAKE_TIME_MAX;
use crate::strand::Strand;
use crate::{Message, Peers};

/// Each takes one of the 28,000 ports that Linux lets an address dial from, and links need some too.
pub const TUNNELS_MAX: usize = 20_000;
const OPENING_BYTES_MAX: usize = 64 << 10;

type Handle = dyn Fn(NodeId, &[u8], Box<dyn Connection>, Option<usize>) + Send + Sync;

pub(crate) struct Tunnels {
    handlers: Mutex<foldhash::HashMap<Route, Weak<Handle>>>,
    outgoing: Arc<Semaphore>,
}

impl Default for Tunnels {
    fn default() -> Self {
        Self { handlers: Mutex::default(), outgoing: Arc::new(Semaphore::new(TUNNELS_MAX)) }
    }
}

/// Tunnels reach a handler for as long as this is kept, or until another takes its place.
#[must_use = "dropping a handler stops its tunnels"]
pub struct TunnelHandler {
    _handle: Arc<Handle>,
}

/// The dialler's end.
pub struct Tunnel {
    pub stream: Box<dyn Connection>,
    _counted: OwnedSemaphorePermit,
}

impl Peers {
    /// A node that has no handler for `opening`, or no files for clients, closes the tunnel at once.
    /// Releases before the third format have no tunnels, and must not be dialled.
    pub async fn open_tunnel<M: Message>(&self, to: NodeId, opening: &M) -> io::Result<Tunnel> {
        let counted = self.tunnels().outgoing.clone().try_acquire_owned();
        let _counted = counted.map_err(|_| ErrorKind::QuotaExceeded)?;
        let ((mut stream, _), mut buffer) = (dial(self, to, Strand::TUNNEL).await?, Vec::new());
        frame::write(&mut buffer, &(self.route::<M>(), opening));
        stream.write_all(&buffer).await?;
        Ok(Tunnel { stream, _counted })
    }

    /// Takes every tunnel that opens with an `M`. The handler runs on a control task, so it must only
    /// pass the stream on, and the [ration](stratum_host::Listener::ration) that it came under.
    pub fn on_tunnel<M: Message>(
        &self,
        handle: impl Fn(NodeId, M, Box<dyn Connection>, Option<usize>) + Send + Sync + 'static,
    ) -> TunnelHandler {
        let _handle: Arc<Handle> = Arc::new(move |from, opening, stream, ration| {
            if let Ok(opening) = wire::decode_message(opening) {
                handle(from, opening, stream, ration);
            }
        });
        let mut handlers = self.tunnels().handlers.lock();
        handlers.retain(|_, handle| handle.strong_count() > 0);
        handlers.insert(self.route::<M>(), Arc::downgrade(&_handle));
        TunnelHandler { _handle }
    }

    pub(crate) async fn accept_tunnel(
        &self,
        from: NodeId,
        mut stream: Box<dyn Connection>,
        ration: Option<usize>,
    ) -> Option<()> {
        let mut reader = Reader::default();
        let reading = reader.next(&mut stream, OPENING_BYTES_MAX);
        let frame = self.host().timeout(HANDSHAKE_TIME_MAX, reading).await.ok()?.ok()?;
        let (route, opening) = wire::decode_message_prefix::<Route>(&frame).ok()?;
        let handle = self.tunnels().handlers.lock().get(&route)?.upgrade()?;
        let stream = Box::new(WhileTrusted { peers: self.clone(), from, stream });
        (!self.distrust().turns_away(from)).then(|| handle(from, opening, stream, ration))
    }
}
