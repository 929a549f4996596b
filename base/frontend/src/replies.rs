//! Replies, from a method to the socket. They are charged to the caller until they have been sent.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use axum::body::{Body, Bytes, HttpBody};
use axum::http::{HeaderMap, Response, header};
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use http_body_util::StreamBody;
use hyper::body::Frame;
use parking_lot::Mutex;
use prost::Message;
use stratum_access::{Account, Charge};
use stratum_host::Host;
use tonic::{Code, Status};

use crate::requests::PREFIX_BYTES;
use crate::unread::ended_if_unread;
use crate::{FIELD_BYTES, Requests};

/// Messages that are ready together share a frame, up to this size.
const FRAME_BYTES: usize = 32 << 10;

type Messages<T> = BoxStream<'static, Result<T, Status>>;

/// In a response's extensions: the body to send in place of the one that tonic makes.
#[derive(Clone)]
struct Streamed(Arc<Mutex<Option<Body>>>);

/// In a response's extensions: it may never end, so a connection that drains does not wait for it.
#[derive(Clone)]
pub(crate) struct Endless;

/// Appends a message to a frame.
pub type Encode<T> = fn(T, &mut Vec<u8>);

pub fn encode_protobuf<T: Message>(message: T, frame: &mut Vec<u8>) {
    frame.reserve(message.encoded_len());
    message.encode_raw(frame);
}

/// For a message that is encoded already, after room for gRPC's prefix. The first of a frame is not copied.
pub fn adopt_framed(message: Vec<u8>, frame: &mut Vec<u8>) {
    match frame.len() {
        PREFIX_BYTES => *frame = message,
        _ => frame.extend_from_slice(&message[PREFIX_BYTES..]),
    }
}

/// The response of a streaming method. If its client takes no replies for long, the stream is ended
/// with the code `if_unread`, which must be one after which that protocol's clients resume.
pub fn send_replies<T: Send + 'static>(
    host: &Host,
    messages: Messages<T>,
    if_unread: Code,
    encode: Encode<T>,
) -> Response<Body> {
    let mut response = response(ended_if_unread(host, Framer::new(messages, encode), if_unread));
    response.extensions_mut().insert(Endless);
    response
}

pub fn send_reply(message: impl Message + 'static) -> Response<Body> {
    let mut framer = Framer::new(stream::iter([Ok(message)]).boxed(), encode_protobuf);
    response(stream::poll_fn(move |context| framer.poll_frame(context)))
}

/// [`send_replies`], for a method of a generated server. The messages go past tonic, which would
/// keep a buffer the size of the largest for as long as the stream lasts.
pub fn stream_replies<T: Send + 'static, Declared: Send + 'static>(
    host: &Host,
    messages: Messages<T>,
    encode: Encode<T>,
) -> tonic::Response<Messages<Declared>> {
    let mut response = stream_answers(host, messages, encode);
    response.extensions_mut().insert(Endless);
    response
}

/// The same, for a stream that carries writes. A connection that [drains](stratum_access::Permit::drain)
/// waits for it, so it must then take no more, answer what it has taken, and end.
pub fn stream_answers<T: Send + 'static, Declared: Send + 'static>(
    host: &Host,
    messages: Messages<T>,
    encode: Encode<T>,
) -> tonic::Response<Messages<Declared>> {
    // To Stratum's own clients this code says that unanswered writes may have taken effect.
    let body = send_replies(host, messages, Code::DeadlineExceeded, encode).into_body();
    let mut response = tonic::Response::new(stream::empty().boxed());
    response.extensions_mut().insert(Streamed(Arc::new(Mutex::new(Some(body)))));
    response
}

pub(crate) fn with_streamed_replies(mut response: Response<tonic::body::Body>) -> Response<Body> {
    // Nothing charges for headers that wait to be sent, and a failure may quote a whole request.
    let is_long = response.headers().get(Status::GRPC_MESSAGE).is_some_and(|it| it.len() > 4096);
    if is_long && let Some(status) = Status::from_header_map(response.headers()) {
        return Status::new(status.code(), format!("{:.256}", status.message())).into_http();
    }
    let streamed = response.extensions_mut().remove().and_then(|Streamed(body)| body.lock().take());
    response.map(|body| streamed.unwrap_or_else(|| Body::new(body)))
}

fn response(frames: impl Stream<Item = Frame<Bytes>> + Send + 'static) -> Response<Body> {
    let mut response = Response::new(Body::new(StreamBody::new(frames.map(Ok::<_, Infallible>))));
    response.headers_mut().insert(header::CONTENT_TYPE, tonic::metadata::GRPC_CONTENT_TYPE);
    response
}

/// It keeps no message between polls, since only frames are charged for.
pub(crate) struct Framer<T> {
    /// There are none once the trailers are made.
    messages: Option<Messages<T>>,
    encode: Encode<T>,
    trailers: Option<HeaderMap>,
}

impl<T> Framer<T> {
    fn new(messages: Messages<T>, encode: Encode<T>) -> Self {
        Self { messages: Some(messages), encode, trailers: None }
    }

    /// Lets go of the messages. If they had ended, their own status stands.
    pub fn end(&mut self, status: Status) {
        if self.messages.take().is_some() {
            let _ = status.add_header(self.trailers.insert(HeaderMap::new()));
        }
    }

    pub fn poll_frame(&mut self, context: &mut Context) -> Poll<Option<Frame<Bytes>>> {
        let mut data = Vec::new();
        while data.len() < FRAME_BYTES
            && let Some(messages) = &mut self.messages
        {
            match messages.poll_next_unpin(context) {
                Poll::Pending if data.is_empty() => return Poll::Pending,
                Poll::Pending => break,
                Poll::Ready(Some(Ok(message))) => {
                    data.extend([0; PREFIX_BYTES]);
                    let start = data.len();
                    (self.encode)(message, &mut data);
                    let length = (data.len() - start) as u32;
                    data[start - size_of::<u32>()..start].copy_from_slice(&length.to_be_bytes());
                }
                Poll::Ready(end) => {
                    self.end(end.and_then(Result::err).unwrap_or_else(|| Status::ok("")));
                }
            }
        }
        Poll::Ready(match data.is_empty() {
            true => self.trailers.take().map(Frame::trailers),
            false => Some(Frame::data(data.into())),
        })
    }
}

struct Unsent<T> {
    bytes: Bytes,
    _charge: Charge,
    _held: T,
}

impl<T> AsRef<[u8]> for Unsent<T> {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Charges for each part of a body until the connection lets go of it, and keeps a clone of `held` as long.
/// It keeps the `requests` only until the last part is made: HTTP/2 lets go of a part under its own
/// lock, which dropping a request's body would take again.
pub(crate) fn charged_until_sent<T: Clone + Send + Unpin + 'static>(
    body: Body,
    account: Account,
    held: T,
    requests: Option<Requests>,
) -> Body {
    Body::new(Charged { body, account, held, _requests: requests })
}

/// Unlike a mapped body it tells its length, so that HTTP/1.1 need not send it in chunks.
struct Charged<T> {
    body: Body,
    account: Account,
    held: T,
    _requests: Option<Requests>,
}

impl<T: Clone + Send + Unpin + 'static> HttpBody for Charged<T> {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let polled = Pin::new(&mut self.body).poll_frame(context);
        let charge = |bytes: Bytes| {
            let charge = self.account.hold(bytes.len() + FIELD_BYTES);
            Bytes::from_owner(Unsent { bytes, _charge: charge, _held: self.held.clone() })
        };
        polled.map_ok(|frame| frame.map_data(charge))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> hyper::body::SizeHint {
        self.body.size_hint()
    }
}
