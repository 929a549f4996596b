//! Accepts connections, and hands each frame to its handler.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::{Buf, BytesMut};
use parking_lot::RwLock;
use stratum_host::{Connection, Handshake, Listener};
use stratum_types::NodeId;
use stratum_types::wire::{self, Malformed};

use crate::calls::CallId;
use crate::frame::{Envelope, FRAME_BYTES_MAX, Reader, Route};
use crate::handshake::{self, HANDSHAKE_TIME_MAX, Hello};
use crate::strand::Strand;
use crate::strangers::Origin;
use crate::{CallError, Message, Peers};

/// Accepting fails when the process is out of files; this lets some close.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

type Handle = dyn Fn(NodeId, Option<CallId>, &[u8]) -> Result<(), Malformed> + Send + Sync;

struct Listening {
    handle: Arc<Handle>,
    reaches_blank_nodes: bool,
    is_for_clients: bool,
}

#[derive(Clone, Default)]
pub(crate) struct Handlers(Arc<RwLock<foldhash::HashMap<Route, Listening>>>);

/// Messages reach a handler for as long as this is kept, or until another takes its place.
#[must_use = "dropping a handler stops its messages"]
pub struct Handler {
    handlers: Handlers,
    route: Route,
    handle: Weak<Handle>,
}

impl Handlers {
    pub fn add<M: Message>(&self, topic: u32, handle: Arc<Handle>) -> Handler {
        let (route, reaches_blank_nodes) = (Route::of::<M>(topic), M::REACHES_BLANK_NODES);
        let handler = Handler { handlers: self.clone(), route, handle: Arc::downgrade(&handle) };
        let listening =
            Listening { handle, reaches_blank_nodes, is_for_clients: M::IS_FOR_CLIENTS };
        let _replaced = self.0.write().insert(route, listening);
        handler
    }

    fn find(
        &self,
        route: Route,
        is_outsider: bool,
        turns_away: impl Fn() -> bool,
    ) -> Option<Arc<Handle>> {
        let handlers = self.0.read();
        let found = handlers.get(&route).filter(|it| it.reaches_blank_nodes || !is_outsider);
        found.filter(|it| !(it.is_for_clients && turns_away())).map(|it| it.handle.clone())
    }
}

impl Drop for Handler {
    fn drop(&mut self) {
        let mut handlers = self.handlers.0.write();
        let current = handlers.get(&self.route).map(|it| Arc::downgrade(&it.handle));
        if current.is_some_and(|current| current.ptr_eq(&self.handle)) {
            // The closure may own other handlers, whose drops take the lock.
            let _removed = handlers.remove(&self.route);
            drop(handlers);
        }
    }
}

/// A handler often holds its own [`Handler`], and a simulation ends many thousands of nodes.
struct DropHandlers(Handlers);

impl Drop for DropHandlers {
    fn drop(&mut self) {
        let _unlocked_first = std::mem::take(&mut *self.0.0.write());
    }
}

impl Peers {
    pub(crate) async fn accept_from(self, mut listener: Box<dyn Listener>) {
        let _when_the_node_ends = DropHandlers(self.handlers().clone());
        let _hearing = (self.hear_of_leaders(), self.hear_echoes());
        loop {
            match listener.accept().await {
                Ok((caller, from)) => {
                    let (takes_clients, ration) =
                        (listener.has_files_for_clients(), listener.ration());
                    let admitting = self.clone().admit(caller, from, takes_clients, ration);
                    self.host().spawn(admitting).detach();
                }
                Err(_) => self.host().sleep(ACCEPT_PAUSE).await,
            }
        }
    }

    async fn admit(
        self,
        arriving: Handshake,
        address: String,
        takes_clients: bool,
        ration: Option<usize>,
    ) {
        let admitting = async {
            let (mut stream, caller) = arriving.await?;
            handshake::admit(&mut stream, &caller, &self).await.map(|hello| (stream, hello))
        };
        match self.host().timeout(HANDSHAKE_TIME_MAX, admitting).await {
            Ok(Ok((stream, Hello { from, strand: Strand::TUNNEL, .. }))) => {
                // Tunnels carry clients, who must leave the last files to the links.
                if takes_clients {
                    self.accept_tunnel(from.node, stream, ration).await;
                }
            }
            Ok(Ok((stream, hello))) => {
                let (origin, Hello { from, strand, .. }) = (hello.origin(), hello);
                self.set_address(from.node, from.address);
                self.note_caller(from.node);
                let link = self.link(from.node);
                let reader = strand
                    .host(self.host())
                    .spawn(self.clone().read(stream, from.node, origin, strand));
                let _replaced = link.readers.lock()[strand.index()].replace(reader);
                // It may have just come back, and somebody may be waiting for that.
                link.ping();
            }
            Ok(Err(error)) if error.kind() == io::ErrorKind::InvalidData => {
                if self.is_new_complaint(&error) {
                    tracing::warn!("refused a connection from {address}: {error}");
                }
            }
            Ok(Err(_)) | Err(_) => {}
        }
    }

    async fn read(
        self,
        mut stream: Box<dyn Connection>,
        from: NodeId,
        mut origin: Origin,
        strand: Strand,
    ) {
        let (mut reader, link) = (Reader::default(), self.link(from));
        let complaint = loop {
            match reader.next(&mut stream, FRAME_BYTES_MAX).await {
                Ok(frame) => {
                    if strand.is_for_control() {
                        link.traffic.note_heard();
                    }
                    // Either end may have joined a cluster or adopted a history since the handshake.
                    if let Err(why) = self.check_origin(from, &origin) {
                        break why;
                    } else if let Err(error) = self.deliver(from, &mut origin, strand, frame) {
                        break error.to_string();
                    }
                }
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    break error.to_string();
                }
                Err(_) => return,
            }
        };
        tracing::warn!("closed a connection from {from}: {complaint}");
    }

    /// `origin` is what the sender has said of itself.
    pub(crate) fn deliver(
        &self,
        from: NodeId,
        origin: &mut Origin,
        strand: Strand,
        mut frame: BytesMut,
    ) -> Result<(), Malformed> {
        let (envelope, body) = wire::decode_message_prefix(&frame)?;
        let is_outsider = origin.cluster.is_some() && origin.cluster != self.owner().cluster();
        let turns_away = || self.distrust().turns_away(from);
        match envelope {
            Envelope::Joined(joined) => origin.cluster = Some(joined),
            Envelope::Adopted => origin.history = wire::decode_message(body)?,
            Envelope::Ping => self.hear_ping(&self.link(from)),
            Envelope::Pong => self.hear_pong(&self.link(from), wire::decode_message(body)?),
            Envelope::Message(route) => {
                if let Some(handle) = self.handlers().find(route, is_outsider, turns_away) {
                    handle(from, None, body)?;
                }
            }
            Envelope::Request(route, id) => {
                let link = self.link(from);
                link.callee.lock()[strand.index()].last_heard = Some(id);
                match self.handlers().find(route, is_outsider, turns_away) {
                    Some(handle) => handle(from, Some(id), body)?,
                    None => {
                        self.note_use(&link);
                        link.post(strand, Envelope::Unhandled(id), &());
                    }
                }
            }
            Envelope::Reply(id) => {
                frame.advance(frame.len() - body.len());
                self.calls().finish(id, Ok(frame));
            }
            Envelope::Unhandled(id) => self.calls().finish(id, Err(CallError::Unhandled(from))),
            Envelope::Unanswered(id) => self.calls().finish(id, Err(CallError::Unanswered(from))),
        }
        Ok(())
    }
}
