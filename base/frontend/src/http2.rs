//! The server's side of HTTP/2, on the `h2` crate: its settings, its pings, and sending a response.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::{Poll, ready};
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::http::Response;
use futures::FutureExt;
use h2::server::{Builder, Connection, SendResponse};
use h2::{Ping, PingPong, Reason, SendStream};
use stratum_host::Host;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::lasting::STREAMS_MAX;
use crate::window::{FRAME_BYTES_MAX, Window};

/// Wide enough that flow control costs no round trip between calls.
const STREAM_WINDOW: u32 = 2 << 20;
const CONNECTION_WINDOW: u32 = 4 * STREAM_WINDOW;
const HEADERS_BYTES_MAX: u32 = 16 << 10;
const PING_INTERVAL: Duration = Duration::from_secs(60);
/// Silence is counted in intervals, so that a pause of this process is not held against the client.
const SILENT_INTERVALS_MAX: u32 = 4;

/// By default `h2` closes a connection that has too many small frames, cancelled calls or refused
/// frames. Ordinary clients reach all three limits, and two of them count over a connection's whole
/// life. So they are off, and [`Window`] bounds the memory that they guard by reading more slowly.
pub(crate) async fn handshake<S: AsyncRead + AsyncWrite + Unpin>(
    stream: S,
) -> Result<Connection<S, Bytes>, h2::Error> {
    Builder::new()
        .initial_window_size(STREAM_WINDOW)
        .initial_connection_window_size(CONNECTION_WINDOW)
        .max_frame_size(FRAME_BYTES_MAX)
        .max_header_list_size(HEADERS_BYTES_MAX)
        .max_concurrent_streams(STREAMS_MAX)
        .data_frame_budget(usize::MAX)
        .max_pending_accept_reset_streams(usize::MAX)
        .max_local_error_reset_streams(None)
        .handshake(stream)
        .await
}

/// Returns when the client has vanished without closing: it sends nothing, though it is pinged.
pub(crate) async fn until_silent(host: &Host, pings: &mut PingPong, window: &Window) {
    let mut silent_intervals = 0;
    while silent_intervals < SILENT_INTERVALS_MAX {
        let before = window.read_bytes();
        host.sleep(PING_INTERVAL).await;
        silent_intervals = if window.read_bytes() == before { silent_intervals + 1 } else { 0 };
        // Sending fails until the last ping's answer has come and been taken.
        let _ = poll_fn(|context| pings.poll_pong(context)).now_or_never();
        let _ = pings.send_ping(Ping::opaque());
    }
}

/// Makes a response and sends it. It stops as soon as the client cancels, or the connection ends.
pub(crate) async fn respond(
    mut to: SendResponse<Bytes>,
    mut answering: impl Future<Output = Response<Body>> + Unpin,
) -> Option<()> {
    let answered = poll_fn(|context| match answering.poll_unpin(context) {
        Poll::Ready(response) => Poll::Ready(Some(response)),
        Poll::Pending => to.poll_reset(context).map(|_| None),
    });
    let (head, body) = answered.await?.into_parts();
    let (is_empty, mut body) = (body.is_end_stream(), pin!(body));
    let mut stream = to.send_response(Response::from_parts(head, ()), is_empty).ok()?;
    if is_empty { Some(()) } else { send_body(&mut stream, body.as_mut()).await }
}

async fn send_body(stream: &mut SendStream<Bytes>, mut body: Pin<&mut Body>) -> Option<()> {
    loop {
        let next = poll_fn(|context| match stream.poll_reset(context) {
            Poll::Ready(_) => Poll::Ready(None),
            Poll::Pending => body.as_mut().poll_frame(context).map(Some),
        });
        let Some(frame) = next.await? else { return stream.send_data(Bytes::new(), true).ok() };
        let frame = frame.inspect_err(|_| stream.send_reset(Reason::INTERNAL_ERROR)).ok()?;
        match frame.into_data() {
            Ok(data) => {
                until_writable(stream).await?;
                stream.send_data(data, false).ok()?;
            }
            Err(frame) => return stream.send_trailers(frame.into_trailers().ok()?).ok(),
        }
    }
}

/// Waits until the client's windows have room beyond what is queued, so that replies cannot pile up.
async fn until_writable(stream: &mut SendStream<Bytes>) -> Option<()> {
    stream.reserve_capacity(1);
    poll_fn(|context| {
        while stream.capacity() == 0 {
            let is_reset = stream.poll_reset(context).is_ready();
            if is_reset || !matches!(ready!(stream.poll_capacity(context)), Some(Ok(_))) {
                return Poll::Ready(None);
            }
        }
        Poll::Ready(Some(()))
    })
    .await
}
