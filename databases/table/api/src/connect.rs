//! Reaching a node's frontend.

use std::io;

use hyper_util::rt::TokioIo;
use stratum_tls::{Dialer, Stream};
use tokio::io::{AsyncRead, AsyncWrite};
use tonic::transport::{Channel, Endpoint};

use crate::limits::{CONNECTION_WINDOW, FRAME_BYTES_MAX, MESSAGE_BYTES_MAX, STREAM_WINDOW};
use crate::pb::table_store_client::TableStoreClient;

pub type Stub = TableStoreClient<Channel>;

/// Makes connections. A node's own must come from its own address.
pub trait Dial: Clone + Send + Sync + 'static {
    type Connection: AsyncRead + AsyncWrite + Send + Unpin + 'static;

    fn dial(&self, address: &str) -> impl Future<Output = io::Result<Self::Connection>> + Send;
}

impl Dial for Dialer {
    type Connection = Box<dyn Stream>;

    async fn dial(&self, address: &str) -> io::Result<Self::Connection> {
        Dialer::dial(self, address).await
    }
}

/// A client with a connection of its own to `host:port`, which it makes when it is first used.
pub fn stub(address: &str, dial: impl Dial) -> Stub {
    // The name only fills the `:authority` header, so one that is no URI is left to fail in `dial`.
    let endpoint = Endpoint::from_shared(format!("http://{address}"))
        .unwrap_or_else(|_| Endpoint::from_static("http://stratum"))
        .initial_stream_window_size(STREAM_WINDOW)
        .initial_connection_window_size(CONNECTION_WINDOW)
        .max_frame_size(FRAME_BYTES_MAX);
    let address = address.to_owned();
    let connector = tower::service_fn(move |_| {
        let (dial, address) = (dial.clone(), address.clone());
        async move { dial.dial(&address).await.map(TokioIo::new) }
    });
    Stub::new(endpoint.connect_with_connector_lazy(connector))
        .max_decoding_message_size(MESSAGE_BYTES_MAX)
}
