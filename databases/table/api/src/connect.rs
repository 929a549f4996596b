//! Reaching a node's frontend.

use std::io;
use std::time::Duration;

use hyper_util::rt::TokioIo;
use stratum_tls::{Dialer, Stream};
use tokio::io::{AsyncRead, AsyncWrite};
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Channel, Endpoint};

use crate::ClusterName;
use crate::limits::{CONNECTION_WINDOW, FRAME_BYTES_MAX, MESSAGE_BYTES_MAX, STREAM_WINDOW};
use crate::pb::table_store_client::TableStoreClient;

pub type Stub = TableStoreClient<InterceptedService<Channel, ClusterName>>;

/// A firewall may forget a connection and tell nobody. One with a call under way is pinged after so
/// much silence, and is given up after as much again.
const SILENCE_MAX: Duration = Duration::from_secs(10);

/// Makes connections. A node's own must come from its own address.
pub trait Dial: Clone + Send + Sync + 'static {
    type Connection: AsyncRead + AsyncWrite + Send + Unpin + 'static;

    fn dial(&self, address: &str) -> impl Future<Output = io::Result<Self::Connection>> + Send;

    /// The cluster that the calls on those connections are for.
    fn cluster(&self) -> ClusterName {
        ClusterName::default()
    }

    /// Is told whenever a node turns a link away, even one that carries no call.
    fn note_failure(&self, _address: &str, _message: &str) {}
}

impl Dial for Dialer {
    type Connection = Box<dyn Stream>;

    async fn dial(&self, address: &str) -> io::Result<Self::Connection> {
        Dialer::dial(self, address).await
    }
}

/// A client with a connection of its own to `host:port`, which it makes when it is first used.
pub fn stub(address: &str, dial: impl Dial) -> Stub {
    stub_with_window(address, dial, CONNECTION_WINDOW)
}

/// For streams that may go unread. Each keeps a part of the connection's window, so that is the
/// widest that there is.
pub fn wide_stub(address: &str, dial: impl Dial) -> Stub {
    stub_with_window(address, dial, i32::MAX as u32)
}

fn stub_with_window(address: &str, dial: impl Dial, window_bytes: u32) -> Stub {
    // The name only fills the `:authority` header, so one that is no URI is left to fail in `dial`.
    let endpoint = Endpoint::from_shared(format!("http://{address}"))
        .unwrap_or_else(|_| Endpoint::from_static("http://stratum"))
        .connect_timeout(2 * SILENCE_MAX)
        .http2_keep_alive_interval(SILENCE_MAX)
        .keep_alive_timeout(SILENCE_MAX)
        .initial_stream_window_size(STREAM_WINDOW)
        .initial_connection_window_size(window_bytes)
        .max_frame_size(FRAME_BYTES_MAX);
    let (address, cluster) = (address.to_owned(), dial.cluster());
    let connector = tower::service_fn(move |_| {
        let (dial, address) = (dial.clone(), address.clone());
        async move { dial.dial(&address).await.map(TokioIo::new) }
    });
    TableStoreClient::with_interceptor(endpoint.connect_with_connector_lazy(connector), cluster)
        .max_decoding_message_size(MESSAGE_BYTES_MAX)
}
