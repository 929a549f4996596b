//! Has a frontend hear the hello of a client that this node cannot relay, so that its session is renewed.
//!
//! The hello goes as a message, which takes neither a file nor a port.

use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_host::Connection;
use stratum_net::{Handler, Message, Peers};
use stratum_stack::Database;
use tokio::io::AsyncReadExt;

use super::relay::{EARLY_BYTES_MAX, RelayedClient};
use crate::gateway::{Arrival, Arrivals, Shared};

const HELLO_WAIT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct TurnedAway {
    client: RelayedClient,
    hello: Vec<u8>,
}

impl Message for TurnedAway {
    const NAME: &'static str = "serving.turned_away";
}

pub(in crate::gateway) fn take_hellos(peers: &Peers, frontend: Arrivals) -> Handler {
    peers.on(move |_, TurnedAway { client, hello }| {
        let stream = Box::new(tokio::io::join(io::Cursor::new(hello), tokio::io::sink()));
        let _ = frontend.send(Arrival::new(stream, client.principal, client.address, Some(0)));
    })
}

impl<D: Database> Shared<D> {
    pub(in crate::gateway) async fn pass_hello_on(
        &self,
        client: RelayedClient,
        stream: Box<dyn Connection>,
    ) {
        if let Ok(Ok(hello)) = self.host().timeout(HELLO_WAIT, first_frame(stream)).await
            && let Some(&replica) =
                self.replicas_in_order().iter().find(|&&it| !self.peers.health(it).is_down())
        {
            self.peers.send(replica, &TurnedAway { client, hello });
        }
    }
}

/// With its length, as a [`FramedSocket`](stratum_frontend::FramedSocket) reads it.
async fn first_frame(mut stream: Box<dyn Connection>) -> io::Result<Vec<u8>> {
    let length = stream.read_u32().await?;
    let mut frame = length.to_be_bytes().to_vec();
    stream.take(EARLY_BYTES_MAX.min(length.into())).read_to_end(&mut frame).await?;
    Ok(frame)
}

/// A four-letter word reads as a far greater length.
pub(in crate::gateway) fn is_hello(early: &[u8]) -> bool {
    early.first_chunk().is_some_and(|it| u64::from(u32::from_be_bytes(*it)) <= EARLY_BYTES_MAX)
}
