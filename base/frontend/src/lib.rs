//! What the frontends of different databases have in common: servers that check a caller's rights
//! and memory budget before they buffer anything for it, and charge it for all that they hold.

mod aside;
mod backpressure;
mod counted_io;
mod draining;
mod fields;
mod framed;
mod frames;
mod gathered;
mod grpc;
mod handshake_queue;
mod header_table;
mod health;
mod http;
mod http2;
mod inbox;
mod lasting;
mod odd_authority;
mod opening;
mod replies;
mod requests;
mod shared_port;
mod tcp;
mod unread;
mod window;

pub use aside::run_aside;
pub use draining::stopping;
pub use fields::count_fields;
pub use framed::{Frame, FramedSocket};
pub use grpc::{permit_of, refuse, serve_grpc};
pub use handshake_queue::HandshakeQueue;
pub use health::Health;
pub use http::{Identify, serve_http};
pub use lasting::{Lasting, admit_lasting};
pub use replies::{
    Encode, adopt_framed, encode_protobuf, send_replies, send_reply, stream_answers, stream_replies,
};
pub use requests::{Requests, requests_of};
pub use shared_port::serve_grpc_and_http;
use stratum_access::Permit;
use stratum_host::Host;
pub use tcp::{Caller, Closed, Protocol, serve_tcp};

/// A request is charged this many times its length: as it came, and as a command or a copy.
pub const COPIES: usize = 2;
/// About what a header, or a decoded field of a message, takes besides its bytes.
const FIELD_BYTES: usize = 256;

fn head_bytes(head: &axum::http::request::Parts) -> usize {
    let headers = head.headers.iter().map(|(name, value)| name.as_str().len() + value.len() + 128);
    head.uri.path_and_query().map_or(0, |path| path.as_str().len()) + headers.sum::<usize>()
}

/// Ends when the connection must be closed, because it holds most of a budget that has overflowed.
pub async fn until_evicted(host: &Host, permit: &Permit) {
    tokio::select! {
        biased;
        () = permit.account().until_evicted() => {}
        () = permit.lasting_account().until_evicted() => {}
    }
    let help = "Connections closed because their client, or all clients, held too much memory";
    host.metrics().counter("client_evictions", help).inc();
}
