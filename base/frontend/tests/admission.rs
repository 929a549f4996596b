//! What a client can make a server hold, over real HTTP/2 and HTTP/1.1 on pipes in memory.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::Router;
use axum::body::Bytes;
use axum::extract::Request;
use axum::routing::post;
use futures::future::{pending, poll_fn, ready};
use futures::{FutureExt, StreamExt};
use h2::client::{ResponseFuture, SendRequest};
use h2::{RecvStream, SendStream};
use stratum_access::{Budget, ConnectionMemory, Entrance, Gate, Grant, MemoryLimits, Need, Right};
use stratum_frontend::{
    Caller, Closed, Lasting, Protocol, Requests, admit_lasting, requests_of, send_replies,
    send_reply, serve_grpc, serve_http, serve_tcp,
};
use stratum_host::{Connection, Handshake, Host, Listener, Task};
use stratum_types::Principal;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::sync::mpsc;
use tonic::{Code, Status};

const MB: usize = 1 << 20;
const CLIENT_BYTES: usize = 16 * MB;

struct Pipes(mpsc::UnboundedReceiver<(DuplexStream, Principal)>);

#[tonic::async_trait]
impl Listener for Pipes {
    async fn accept(&mut self) -> std::io::Result<(Handshake, String)> {
        let Some((pipe, principal)) = self.0.recv().await else { return pending().await };
        let pipe: Box<dyn Connection> = Box::new(pipe);
        Ok((ready(Ok((pipe, principal))).boxed(), "pipe:1".into()))
    }
}

/// The clients "greedy" and "modest" have a right to its database, and any other has none.
struct Server {
    budget: Budget,
    pipes: mpsc::UnboundedSender<(DuplexStream, Principal)>,
    _serving: Task,
    _folder: tempfile::TempDir,
}

impl Server {
    fn start<F>(serve: impl FnOnce(Host, Entrance) -> F) -> Self
    where
        F: Future<Output: Send> + Send + 'static,
    {
        Self::start_within(CLIENT_BYTES, serve)
    }

    fn start_within<F>(client_bytes: usize, serve: impl FnOnce(Host, Entrance) -> F) -> Self
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (_folder, gate) = (tempfile::tempdir().unwrap(), Gate::default());
        let host = stratum_host::real::host(_folder.path(), None).unwrap();
        let grant = Grant { right: Right::Read, on: "db".into(), name: None, prefix: "".into() };
        ["greedy", "modest"].into_iter().for_each(|it| gate.set(it, vec![grant.clone()]));
        gate.mark_filled();
        let budget = Budget::new(MemoryLimits { client_bytes, ..Default::default() });
        gate.set_budget(budget.clone());
        let (pipes, accepted) = mpsc::unbounded_channel();
        let mut entrance = Entrance::new(host.clone(), Box::new(Pipes(accepted)), gate);
        entrance.needs = |_| Some(Need::Database("db"));
        Self {
            budget,
            pipes,
            _serving: host.spawn(serve(host.clone(), entrance).map(drop)),
            _folder,
        }
    }

    fn grpc() -> Self {
        Self::grpc_within(CLIENT_BYTES)
    }

    fn grpc_within(client_bytes: usize) -> Self {
        Self::grpc_with(client_bytes, ConnectionMemory::default())
    }

    fn grpc_with(client_bytes: usize, memory: ConnectionMemory) -> Self {
        fn requests(request: Request) -> Requests {
            requests_of(&tonic::Request::from_http(request), 8 * MB)
        }
        async fn slow(request: Request) {
            let mut messages = requests(request);
            let _first = messages.next().await;
            pending().await
        }
        Self::start_within(client_bytes, |host, mut entrance| {
            entrance.connection_memory = memory;
            let echoing = host.clone();
            let echo = move |request| {
                ready(send_replies(
                    &echoing,
                    requests(request).boxed(),
                    Code::Unavailable,
                    |it, to| to.extend_from_slice(&it),
                ))
            };
            let lasting = |kind| {
                let host = host.clone();
                post(move |request: Request| {
                    let request = tonic::Request::from_http(request);
                    ready(match admit_lasting(&request, kind) {
                        Ok(()) => send_replies(
                            &host,
                            futures::stream::pending().boxed(),
                            Code::Unavailable,
                            |(), _| {},
                        ),
                        Err(refusal) => refusal.into_http(),
                    })
                })
            };
            let routes = Router::new()
                .route("/wait", lasting(Lasting::Wait))
                .route("/renew", lasting(Lasting::Renewal))
                .route("/echo", post(echo))
                .route("/deaf", post(|_: Request| pending::<()>()))
                .route("/slow", post(slow))
                .route("/large", post(|| ready(send_reply(vec![0u8; MB]))));
            serve_grpc(host, entrance, routes.into())
        })
    }

    fn pipe(&self, client: &str) -> DuplexStream {
        let (near, far) = tokio::io::duplex(64 << 10);
        self.pipes.send((far, Principal::Client(client.into()))).unwrap();
        near
    }

    async fn connect(&self, client: &str) -> Client {
        let (calls, connection) = h2::client::handshake(self.pipe(client)).await.unwrap();
        Client { calls, connection: tokio::spawn(connection) }
    }

    async fn until_holding(&self, is_met: impl Fn(usize) -> bool) {
        until(|| is_met(self.budget.bytes())).await;
    }
}

async fn until(is_met: impl Fn() -> bool) {
    let waiting = async {
        while !is_met() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), waiting).await.expect("it never came true");
}

struct Client {
    calls: SendRequest<Bytes>,
    connection: tokio::task::JoinHandle<Result<(), h2::Error>>,
}

type Call = (ResponseFuture, SendStream<Bytes>);

fn grpc_request(path: &str) -> axum::http::request::Builder {
    Request::post(format!("http://node{path}")).header("content-type", "application/grpc")
}

impl Client {
    /// Begins a message of `length` bytes, and sends `sent` of them.
    async fn call(&mut self, path: &str, length: usize, sent: usize) -> Option<Call> {
        poll_fn(|context| self.calls.poll_ready(context)).await.ok()?;
        let request = grpc_request(path).body(()).unwrap();
        let (response, mut body) = self.calls.send_request(request, false).ok()?;
        let message = [&[0], &(length as u32).to_be_bytes()[..], &vec![0; sent]].concat();
        body.send_data(message.into(), false).ok()?;
        Some((response, body))
    }

    /// The call stays open.
    async fn echo(&mut self, length: usize) -> Result<(RecvStream, SendStream<Bytes>), Code> {
        let (response, body) = self.call("/echo", length, length).await.unwrap();
        let (mut replies, mut received) = (response.await.unwrap().into_body(), 0);
        while received < length {
            let Some(chunk) = replies.data().await else { return Err(code(replies).await) };
            let bytes = chunk.unwrap().len();
            replies.flow_control().release_capacity(bytes).unwrap();
            received += bytes;
        }
        Ok((replies, body))
    }
}

async fn code(mut replies: RecvStream) -> Code {
    Status::from_header_map(&replies.trailers().await.unwrap().unwrap()).unwrap().code()
}

#[tokio::test]
async fn a_large_message_is_refused_by_its_length_if_its_sender_has_no_rights() {
    let server = Server::grpc();
    let mut stranger = server.connect("stranger").await;
    let (response, _body) = stranger.call("/echo", MB, 0).await.unwrap();
    let refused =
        tokio::time::timeout(Duration::from_secs(30), code(response.await.unwrap().into_body()));
    assert_eq!(refused.await, Ok(Code::PermissionDenied));
    assert!(stranger.echo(100).await.is_ok());
}

#[tokio::test]
async fn unfinished_messages_spend_only_their_own_clients_budget() {
    let (server, mut unfinished) = (Server::grpc(), Vec::new());
    for _ in 0..20 {
        let mut greedy = server.connect("greedy").await;
        let call = greedy.call("/echo", MB, 1000).await;
        assert!(greedy.echo(100).await.is_ok());
        unfinished.push((greedy, call));
    }
    assert!((CLIENT_BYTES / 2..CLIENT_BYTES).contains(&server.budget.bytes()));
    assert_eq!(server.connect("greedy").await.echo(MB).await.err(), Some(Code::ResourceExhausted));
    assert!(server.connect("modest").await.echo(4 * MB).await.is_ok());
    unfinished.iter().for_each(|(greedy, _)| greedy.connection.abort());
    server.until_holding(|bytes| bytes == 0).await;
}

#[tokio::test]
async fn a_stream_that_has_carried_large_messages_holds_nothing_for_them() {
    let (server, mut open) = (Server::grpc(), Vec::new());
    let mut client = server.connect("modest").await;
    for _ in 0..30 {
        open.push(client.echo(MB).await.unwrap());
    }
    server.until_holding(|bytes| bytes < MB).await;
}

/// What waits in HTTP/2's windows, replies that are not read, and calls themselves.
#[tokio::test]
async fn what_cannot_be_refused_is_charged_and_costs_its_client_connections() {
    for (path, bytes, calls) in [("/deaf", MB, 6), ("/large", 0, 6), ("/deaf", 0, 300)] {
        let (server, mut greedy, mut open) = (Server::grpc(), Vec::new(), Vec::new());
        let mut modest = server.connect("greedy").await;
        for _ in 0..4 {
            let mut client = server.connect("greedy").await;
            for _ in 0..calls {
                open.push(client.call(path, bytes, bytes).await);
            }
            greedy.push(client);
        }
        until(|| greedy.iter().any(|client| client.connection.is_finished())).await;
        assert!(modest.echo(100).await.is_ok());
    }
}

#[tokio::test]
async fn a_clients_streams_take_turns_with_another_clients() {
    const STREAMS: usize = 300;
    static BEGUN: AtomicUsize = AtomicUsize::new(0);
    static POLLS: AtomicUsize = AtomicUsize::new(0);
    let spin = || async {
        BEGUN.fetch_add(1, Relaxed);
        while POLLS.fetch_add(1, Relaxed) < usize::MAX {
            stratum_host::yield_now().await;
        }
    };
    let count_ahead = || async {
        let before = POLLS.load(Relaxed);
        stratum_host::yield_now().await;
        (POLLS.load(Relaxed) - before).to_string()
    };
    let routes = Router::new().route("/spin", post(spin)).route("/ahead", post(count_ahead));
    let server = Server::start(|host, entrance| {
        let clients = stratum_host::real::on_loops(&host, "test", 1).for_clients();
        clients.run(serve_grpc(clients.clone(), entrance, routes.into()))
    });
    let (mut greedy, mut open) = (server.connect("greedy").await, Vec::new());
    for _ in 0..STREAMS {
        open.push(greedy.call("/spin", 0, 0).await);
    }
    until(|| BEGUN.load(Relaxed) == STREAMS).await;
    let (response, _body) = server.connect("modest").await.call("/ahead", 0, 0).await.unwrap();
    let ahead = response.await.unwrap().into_body().data().await.unwrap().unwrap();
    let ahead: usize = str::from_utf8(&ahead).unwrap().parse().unwrap();
    assert!(ahead < STREAMS / 2, "{ahead}");
}

#[tokio::test]
async fn an_http_body_is_refused_by_its_length_for_want_of_rights_or_of_room() {
    let routes = Router::new().route("/", post(|_: Bytes| ready(())));
    let server = Server::start(|host, entrance| serve_http(host, entrance, routes));
    let begin = async |client, length: usize| {
        let mut pipe = server.pipe(client);
        let head = format!("POST / HTTP/1.1\r\ncontent-length: {length}\r\n\r\n");
        pipe.write_all(head.as_bytes()).await.unwrap();
        pipe
    };
    let status = async |mut pipe: DuplexStream| {
        let mut line = [0; 12];
        tokio::time::timeout(Duration::from_secs(30), pipe.read_exact(&mut line))
            .await
            .unwrap()
            .unwrap();
        String::from_utf8(line[9..].into()).unwrap()
    };
    assert_eq!(status(begin("stranger", MB).await).await, "403");
    let _unfinished = begin("greedy", 5 * MB).await;
    server.until_holding(|bytes| bytes >= 5 * MB).await;
    assert_eq!(status(begin("greedy", 5 * MB).await).await, "429");
    let mut modest = begin("modest", MB).await;
    modest.write_all(&vec![0; MB]).await.unwrap();
    assert_eq!(status(modest).await, "200");
}

#[tokio::test]
async fn a_client_that_holds_much_has_its_small_requests_left_in_the_socket_but_not_for_ever() {
    let (server, length) = (Server::grpc(), 30 << 10);
    let (mut client, mut calls) = (server.connect("greedy").await, Vec::new());
    while server.budget.bytes() <= CLIENT_BYTES / 4 {
        let before = server.budget.bytes();
        calls.push(client.call("/slow", length, length).await.unwrap());
        server.until_holding(|bytes| bytes > before + length).await;
    }
    let (before, began) = (server.budget.bytes(), std::time::Instant::now());
    for _ in 0..20 {
        calls.push(client.call("/slow", length, length).await.unwrap());
    }
    server.until_holding(|bytes| bytes >= before + 20 * 2 * length).await;
    assert!(began.elapsed() >= Duration::from_millis(300), "they were read with no pause");
}

#[tokio::test]
async fn calls_that_wait_leave_streams_for_renewals_and_both_leave_some_for_short_calls() {
    let (server, mut open) = (Server::grpc_within(160 * MB), Vec::new());
    let mut client = server.connect("modest").await;
    let mut admitted = async |path, open: &mut Vec<_>| {
        let before = open.len();
        loop {
            let (response, body) = client.call(path, 0, 0).await.unwrap();
            let response = response.await.unwrap();
            if let Some(refusal) = Status::from_header_map(response.headers()) {
                assert_eq!(refusal.code(), Code::ResourceExhausted);
                return open.len() - before;
            }
            open.push((response, body));
        }
    };
    let filling = async {
        assert_eq!(admitted("/wait", &mut open).await, 1024);
        assert_eq!(admitted("/renew", &mut open).await, 128);
        open.truncate(1023);
        while admitted("/wait", &mut open).await == 0 {}
    };
    tokio::time::timeout(Duration::from_secs(120), filling).await.expect("a call hangs");
    assert!(client.echo(100).await.is_ok());
}

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const UNKNOWN: u8 = 0xf0;
const END_HEADERS: u8 = 4;
const ACK: u8 = 1;
/// A header that HTTP/2 forbids, in HPACK.
const MALFORMED: &[u8] = b"\x00\x0aconnection\x01x";
/// A gRPC call of `/deaf`, in HPACK.
const DEAF: &[u8] = b"\x83\x86\x04\x05/deaf\x0f\x10\x10application/grpc";

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

impl Server {
    /// For HTTP/2 that no library would send.
    async fn connect_raw(&self, client: &str) -> DuplexStream {
        let mut pipe = self.pipe(client);
        pipe.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await.unwrap();
        pipe.write_all(&[0, ACK].map(|flags| frame(SETTINGS, flags, 0, &[])).concat())
            .await
            .unwrap();
        pipe
    }
}

#[tokio::test]
async fn a_byte_that_waits_is_copied_out_of_the_buffer_that_it_came_in() {
    let server = Server::grpc();
    let mut pipe = server.connect_raw("greedy").await;
    pipe.write_all(&frame(HEADERS, END_HEADERS, 1, DEAF)).await.unwrap();
    let sparse = [frame(DATA, 0, 1, &[0; 100]), frame(UNKNOWN, 0, 0, &[0; 8200])].concat();
    assert!(survives(&mut pipe, &sparse.repeat(4096)).await);
    // Only copies are charged, so this much shows that no frame is left in its buffer.
    assert!((409_600..MB / 2).contains(&server.budget.bytes()), "{}", server.budget.bytes());
}

#[tokio::test]
async fn a_call_that_takes_nothing_is_not_charged_for_what_passes_it() {
    let server = Server::grpc();
    let mut client = server.connect("modest").await;
    let _stalled = client.call("/deaf", 10, 10).await;
    for _ in 0..2 * CLIENT_BYTES / MB {
        drop(client.echo(MB).await.unwrap());
    }
    server.until_holding(|bytes| bytes < MB / 4).await;
}

#[tokio::test]
async fn unfinished_frames_and_headers_are_charged() {
    let mut short_of_a_byte = frame(UNKNOWN, 0, 0, &[0; 16_000]);
    short_of_a_byte.pop();
    // It begins a header whose value is longer than the frame.
    let long_header = [DEAF, b"\x00\x01x\x7f\xff\x7f", &[b'x'; 15_000]].concat();
    for unfinished in [short_of_a_byte, frame(HEADERS, 0, 1, &long_header)] {
        let (server, mut pipes) = (Server::grpc(), Vec::new());
        for _ in 0..100 {
            pipes.push(server.connect_raw("greedy").await);
            pipes.last_mut().unwrap().write_all(&unfinished).await.unwrap();
        }
        server.until_holding(|bytes| bytes >= 100 * 12_000).await;
    }
}

#[tokio::test]
async fn a_client_with_no_grants_gets_few_connections() {
    let server = Server::grpc();
    let is_served = async |client| {
        let mut pipe = server.pipe(client);
        pipe.read_u8().await.is_ok().then_some(pipe)
    };
    let mut held = Vec::new();
    for (client, expected) in [("stranger", 64), ("modest", 200), ("root", 200)] {
        held.clear();
        for _ in 0..200 {
            held.extend(is_served(client).await);
        }
        assert_eq!(held.len(), expected, "{client}");
    }
    assert!(is_served("stranger").await.is_some(), "it has closed the others");
}

#[tokio::test]
async fn headers_that_hpack_remembers_are_charged_beyond_the_usual_few() {
    const END_STREAM: u8 = 1;
    let server = Server::grpc();
    let mut pipe = server.connect_raw("greedy").await;
    // It names `:path` by the static table, in full, and by the entry before.
    let paths: [&[u8]; 3] = [b"\x44\x02/x", b"\x40\x05:path\x02/x", b"\x7e\x02/x"];
    for (stream, path) in (1..200).step_by(2).zip(paths.iter().cycle()) {
        let head = frame(HEADERS, END_HEADERS | END_STREAM, stream, &[&DEAF[..2], path].concat());
        pipe.write_all(&[head, frame(UNKNOWN, 0, 0, &[0; 16_000])].concat()).await.unwrap();
        assert!(stream > 30 || server.budget.bytes() < MB / 4);
    }
    server.until_holding(|bytes| bytes >= 5 * MB / 2).await;
    // An ordinary header as large as the table, which empties it.
    let large = [&DEAF[..2], b"\x40\x01x\x7f\xe0\x1e", &[b'x'; 4063]].concat();
    pipe.write_all(&frame(HEADERS, END_HEADERS | END_STREAM, 201, &large)).await.unwrap();
    server.until_holding(|bytes| bytes < MB / 4).await;
}

/// It says one byte to each caller, and keeps the connection.
struct Greeter;

impl Protocol for Greeter {
    fn connections_max(&self) -> usize {
        128
    }

    fn is_open(&self) -> bool {
        true
    }

    async fn converse(&self, Caller { mut socket, greeted, .. }: Caller<'_>) {
        greeted();
        socket.output().push(0);
        let _ = poll_fn(|context| socket.poll_flush(context)).await;
        pending().await
    }

    fn note_closed(&self, _: Closed) {}
}

#[tokio::test]
async fn one_client_cannot_fill_a_port_that_has_a_limit_of_its_own() {
    let server = Server::start(|host, entrance| async move {
        serve_tcp(&host, entrance, Greeter.into(), &host.metrics().gauge("open", "")).await;
    });
    let mut held = Vec::new();
    for _ in 0..200 {
        let mut pipe = server.pipe("greedy");
        held.extend(pipe.read_u8().await.is_ok().then_some(pipe));
    }
    assert!(held.len() > 120 && server.pipe("modest").read_u8().await.is_ok(), "{}", held.len());
}

/// `h2` refuses each of these and goes on, with another idea of the streams or of HPACK's table.
#[tokio::test]
async fn frames_that_would_hide_what_follows_them_end_the_connection() {
    const PUSH_PROMISE: u8 = 5;
    const PRIORITY: u8 = 0x20;
    for hiding in [
        frame(HEADERS, END_HEADERS, (1 << 31) - 2, MALFORMED),
        frame(HEADERS, END_HEADERS | PRIORITY, 1, &[b"\0\0\0\x01\0", DEAF].concat()),
        frame(HEADERS, 0, 1, MALFORMED),
        frame(PUSH_PROMISE, END_HEADERS, 1, &[b"\0\0\0\x02", MALFORMED].concat()),
    ] {
        let server = Server::grpc();
        let mut pipe = server.connect_raw("greedy").await;
        let call = frame(HEADERS, END_HEADERS, 3, DEAF);
        pipe.write_all(&[&hiding[..], &call].concat()).await.unwrap();
        let sent = pipe.write_all(&frame(UNKNOWN, 0, 0, &[0; 8200]).repeat(100)).await;
        assert!(sent.is_err(), "it goes on after {hiding:?}");
    }
}

#[tokio::test]
async fn calls_that_began_beside_a_refused_one_are_not_charged_for_what_they_have_taken() {
    let server = Server::grpc();
    let mut client = server.connect("modest").await;
    let mut calls = Vec::new();
    for is_refused in [true, false, false, true, false, true] {
        let padding = "x".repeat(if is_refused { 17_000 } else { 1 });
        let request = grpc_request("/echo").header("padding", padding).body(());
        poll_fn(|context| client.calls.poll_ready(context)).await.unwrap();
        let call = client.calls.send_request(request.unwrap(), false).unwrap();
        calls.extend((!is_refused).then_some(call));
    }
    let message = [&[0], &(MB as u32).to_be_bytes()[..], &[0; MB]].concat();
    let mut open = Vec::new();
    for (response, mut body) in calls {
        let mut answers = response.await.unwrap().into_body();
        for _ in 0..CLIENT_BYTES / MB {
            body.send_data(message.clone().into(), false).unwrap();
            let mut received = 0;
            while received < message.len() {
                let chunk = answers.data().await.expect("it was refused").unwrap();
                answers.flow_control().release_capacity(chunk.len()).unwrap();
                received += chunk.len();
            }
        }
        open.push((answers, body));
    }
    server.until_holding(|bytes| bytes < MB).await;
}

#[tokio::test]
async fn connections_are_refused_for_their_memory_but_not_sixty_thousand_nor_a_newcomer() {
    const SCALE: usize = 100;
    let server = Server::grpc_with(
        CLIENT_BYTES,
        ConnectionMemory::new(stratum_access::CONNECTIONS_BYTES / SCALE),
    );
    let mut held = Vec::new();
    for _ in 0..100_000 / SCALE {
        let mut pipe = server.pipe("greedy");
        held.extend(pipe.read_u8().await.is_ok().then_some(pipe));
    }
    assert!((60_000..70_000).contains(&(held.len() * SCALE)), "{}", held.len());
    assert!(server.pipe("modest").read_u8().await.is_ok());
}

#[tokio::test]
async fn a_client_is_not_read_while_its_evicted_connections_still_hold_much() {
    let server = Server::grpc();
    let lingering = server.budget.open_account("greedy").hold(2 * CLIENT_BYTES);
    assert!(lingering.account().is_evicted());
    let mut greedy = server.connect("greedy").await;
    let mut answer = std::pin::pin!(greedy.echo(10));
    assert!(tokio::time::timeout(Duration::from_millis(300), &mut answer).await.is_err());
    assert!(server.connect("modest").await.echo(10).await.is_ok());
    drop(lingering);
    assert!(answer.await.is_ok());
}

#[tokio::test]
async fn an_overdrawn_clients_modest_connections_are_served_and_its_floods_are_not_read() {
    let server = Server::grpc();
    let _lingering = server.budget.open_account("greedy").hold(CLIENT_BYTES / 8 * 11);
    let before = server.budget.bytes();
    // Too few to be evicted, which would free them.
    let calls = (0..500).flat_map(|call| frame(HEADERS, END_HEADERS, 2 * call + 1, DEAF));
    let mut flooding = server.connect_raw("greedy").await;
    flooding.write_all(&Vec::from_iter(calls)).await.unwrap();
    let mut modest = server.connect("greedy").await;
    for _ in 0..20 {
        let answer = tokio::time::timeout(Duration::from_secs(30), modest.echo(2000));
        assert!(answer.await.expect("it is not read").is_ok());
    }
    let grown = server.budget.bytes() - before;
    assert!(grown < MB / 2, "{grown}");
}

#[tokio::test]
async fn an_overdrawn_clients_connection_that_had_many_calls_open_is_served_too() {
    let server = Server::grpc();
    let (mut steady, mut open) = (server.connect("greedy").await, Vec::new());
    for _ in 0..30 {
        open.push(steady.echo(10).await.unwrap());
    }
    server.until_holding(|bytes| bytes > 128 << 10).await;
    let _lingering = server.budget.open_account("greedy").hold(CLIENT_BYTES / 16 * 21);
    for _ in 0..20 {
        let answer = tokio::time::timeout(Duration::from_secs(30), steady.echo(2000));
        assert!(answer.await.expect("it is not read").is_ok());
    }
}

#[tokio::test]
async fn idle_connections_whose_tables_have_grown_are_closed_when_they_take_too_much() {
    let server = Server::grpc_with(CLIENT_BYTES, ConnectionMemory::new(20 * MB));
    let (mut modest, mut greedy) = (server.connect("modest").await, Vec::new());
    for _ in 0..20 {
        // Each byte takes a slot, until its stream is reset.
        let mut sent = frame(HEADERS, END_HEADERS, 1, DEAF);
        sent.extend(frame(DATA, 0, 1, &[0]).repeat(5000));
        sent.extend(frame(3, 0, 1, &[0; 4]));
        greedy.push(server.connect_raw("greedy").await);
        greedy.last_mut().unwrap().write_all(&sent).await.unwrap();
    }
    let closing = greedy.iter_mut().map(async |pipe| pipe.read_to_end(&mut Vec::new()).await);
    let closed = futures::stream::FuturesUnordered::from_iter(closing).take(12).count();
    tokio::time::timeout(Duration::from_secs(30), closed).await.expect("they are all kept");
    assert!(modest.echo(10).await.is_ok());
}

const RST_STREAM: u8 = 3;
const PING: u8 = 6;
const CANCEL: [u8; 4] = [0, 0, 0, 8];

/// Sends the frames, and says whether the server still answers a ping after them.
async fn survives(pipe: &mut DuplexStream, frames: &[u8]) -> bool {
    let (mut from, mut to) = tokio::io::split(pipe);
    let sent = [frames, &frame(PING, 0, 0, &[0; 8])].concat();
    let answering = async {
        let mut head = [0; 9];
        while head[3] != PING {
            from.read_exact(&mut head).await?;
            let length = u32::from_be_bytes([0, head[0], head[1], head[2]]);
            from.read_exact(&mut vec![0; length as usize]).await?;
        }
        Ok(())
    };
    tokio::try_join!(to.write_all(&sent), answering).is_ok()
}

#[tokio::test]
async fn a_window_full_of_small_messages_leaves_the_connection_open() {
    let server = Server::grpc();
    let mut pipe = server.connect_raw("modest").await;
    let renewals = frame(DATA, 0, 1, &[0; 15]).repeat(100_000);
    assert!(survives(&mut pipe, &[frame(HEADERS, END_HEADERS, 1, DEAF), renewals].concat()).await);
    assert!((MB..2 * MB).contains(&server.budget.bytes()), "{}", server.budget.bytes());
}

#[tokio::test]
async fn calls_that_are_cancelled_at_once_leave_the_connection_open() {
    let server = Server::grpc();
    let cancelled =
        |id| [frame(HEADERS, END_HEADERS, id, DEAF), frame(RST_STREAM, 0, id, &CANCEL)].concat();
    let calls = Vec::from_iter((1..20_000).step_by(2).flat_map(cancelled));
    assert!(survives(&mut server.connect_raw("modest").await, &calls).await);
}

#[tokio::test]
async fn messages_that_come_after_their_calls_have_ended_leave_the_connection_open() {
    let server = Server::grpc();
    let mut pipe = server.connect_raw("modest").await;
    for stream in (1..8000).step_by(2) {
        let head = b"\x83\x86\x04\x02/x\x0f\x10\x10application/grpc";
        let not_served = frame(HEADERS, END_HEADERS, stream, head);
        assert!(survives(&mut pipe, &not_served).await);
        assert!(survives(&mut pipe, &frame(DATA, 0, stream, &[0; 15]).repeat(5)).await, "{stream}");
    }
}

#[tokio::test]
async fn a_client_that_takes_no_refusals_is_not_read_until_it_does() {
    let server = Server::grpc();
    let mut pipe = server.connect_raw("greedy").await;
    let malformed = |stream| frame(HEADERS, END_HEADERS, stream, MALFORMED);
    let calls = Vec::from_iter((1..200_000).step_by(2).flat_map(malformed));
    let mut unsent = &calls[..];
    let sending = tokio::time::timeout(Duration::from_secs(1), pipe.write_all_buf(&mut unsent));
    assert!(sending.await.is_err() && unsent.len() > calls.len() / 2);
    assert!(survives(&mut pipe, unsent).await);
}
