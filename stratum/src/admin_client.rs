//! Calls the nodes' HTTP endpoints. Every call blocks.

use std::io::{BufRead, BufReader, ErrorKind};
use std::time::Duration;

use anyhow::{Context, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Serialize;
use serde::de::DeserializeOwned;
use stratum_tls::Dialer;
use ureq::http::{HeaderValue, Request, Response, StatusCode, header};
use ureq::middleware::MiddlewareNext;
use ureq::{Agent, Body, SendBody, Timeout};

use crate::cluster_file::Target;
use crate::node::tickets::TICKET_HEADER;

const CONNECT_WAIT: Duration = Duration::from_secs(1);
/// Reads answer within a second, so a node that takes longer is paused or cut off.
const GET_WAIT: Duration = Duration::from_secs(2);
/// A stream of lines ends after this long, so that none can hang its reader for good.
const STREAM_TIME_MAX: Duration = Duration::from_secs(60);
/// No ticket gets so high.
const NO_TICKET: u64 = u64::MAX;
/// How often a command is given while others keep coming first.
const TICKETS_MAX: u32 = 100;
/// The longest pause grows by this with each race that is lost.
const RACE_PAUSE: Duration = Duration::from_millis(20);

const IN_DOUBT: &str =
    "may have got the request and carried it out; see `stratum status` before you repeat it";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Effect {
    Reads,
    /// To do it twice is as good as once, though the second may be refused.
    Changes,
    ChangesEachTime,
}

/// A refusal that asking again will not change.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadRequest(String);

/// A refusal for want of a right.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Forbidden(String);

/// Uses the first of its nodes that answers.
#[derive(Clone)]
pub struct AdminClient {
    addresses: Vec<String>,
    scheme: &'static str,
    agent: Agent,
}

impl AdminClient {
    pub fn new(addresses: Vec<String>, dialer: &Dialer) -> Self {
        let config = Agent::config_builder()
            .http_status_as_error(false)
            .proxy(None)
            .max_idle_connections(0)
            .timeout_connect(Some(CONNECT_WAIT));
        let (scheme, agent) = match dialer.credentials() {
            Some(credentials) => {
                ("https", crate::https::agent(config.build(), credentials.clone()))
            }
            None => ("http", config.middleware(log_in).build().into()),
        };
        Self { addresses, scheme, agent }
    }

    pub fn of(target: &Target) -> anyhow::Result<Self> {
        Ok(Self::new(target.addresses(|node| Some(node.http))?, &target.dialer()?))
    }

    pub fn get<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        Ok(serde_json::from_str(&self.get_text(path)?)?)
    }

    pub fn get_text(&self, path: &str) -> anyhow::Result<String> {
        self.send(path, Effect::Reads, |url| {
            self.agent.get(url).config().timeout_global(Some(GET_WAIT)).build().call()
        })
    }

    /// The lines of JSON of a response that goes on, such as a watch's, as they come. The last is an
    /// error if the connection breaks, or once a minute has passed.
    pub fn get_lines<T: DeserializeOwned>(
        &self,
        path: &str,
    ) -> anyhow::Result<impl Iterator<Item = anyhow::Result<T>> + use<T>> {
        let body = self.open(path, Effect::Reads, |url| {
            self.agent.get(url).config().timeout_global(Some(STREAM_TIME_MAX)).build().call()
        })?;
        let lines = BufReader::new(body.into_reader()).lines();
        Ok(lines.scan(false, |has_failed, line| {
            let is_past_end = std::mem::replace(has_failed, line.is_err());
            (!is_past_end).then(|| Ok(serde_json::from_str(&line?)?))
        }))
    }

    /// Waits for as long as the node works on it.
    pub fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> anyhow::Result<T> {
        let request = |url: String| self.post_with_ticket(&url, body);
        Ok(serde_json::from_str(&self.send(path, Effect::Changes, request)?)?)
    }

    /// For what would be done twice if it were sent twice. No other node is asked once one may have it.
    pub fn post_once<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> anyhow::Result<T> {
        let request = |url: String| self.post_with_ticket(&url, body);
        Ok(serde_json::from_str(&self.send(path, Effect::ChangesEachTime, request)?)?)
    }

    /// A command that a later one could undo is refused until it brings the ticket that the refusal names.
    fn post_with_ticket(
        &self,
        url: &str,
        body: &impl Serialize,
    ) -> Result<Response<Body>, ureq::Error> {
        let post = |ticket: &HeaderValue| {
            self.agent.post(url).header(TICKET_HEADER, ticket).send_json(body)
        };
        let mut response = post(&NO_TICKET.into())?;
        for races in 0..TICKETS_MAX {
            let Some(ticket) = response.headers().get(TICKET_HEADER) else { break };
            response = post(ticket)?;
            if response.headers().contains_key(TICKET_HEADER) {
                std::thread::sleep((RACE_PAUSE * races).mul_f64(rand::random()));
                response = post(&NO_TICKET.into())?;
            }
        }
        Ok(response)
    }

    /// One try at one node, for a caller that [turns to the next](Self::turn_to_next) by itself.
    pub fn post_bytes_to_first(
        &self,
        path: &str,
        body: &[u8],
        wait: Duration,
    ) -> anyhow::Result<(StatusCode, String)> {
        let address = self.addresses.first().context("no node was named")?;
        let request = self.agent.post(format!("{}://{address}{path}", self.scheme));
        let response = request.config().timeout_global(Some(wait)).build().send(body);
        let response = response.with_context(|| address.clone())?;
        Ok((response.status(), read_text(response.into_body())?))
    }

    pub fn turn_to_next(&mut self) {
        let count = self.nodes().min(1);
        self.addresses.rotate_left(count);
    }

    pub fn nodes(&self) -> usize {
        self.addresses.len()
    }

    fn send(
        &self,
        path: &str,
        effect: Effect,
        request: impl Fn(String) -> Result<Response<Body>, ureq::Error>,
    ) -> anyhow::Result<String> {
        read_text(self.open(path, effect, request)?)
    }

    fn open(
        &self,
        path: &str,
        effect: Effect,
        request: impl Fn(String) -> Result<Response<Body>, ureq::Error>,
    ) -> anyhow::Result<Body> {
        let (mut failure, mut in_doubt) = ("no node was named".to_owned(), None);
        let mut is_forbidden = false;
        for (index, address) in self.addresses.iter().enumerate() {
            let has_others = index + 1 < self.addresses.len();
            if effect != Effect::Reads && has_others && self.is_frozen(address) {
                continue;
            }
            match request(format!("{}://{address}{path}", self.scheme)) {
                Ok(response) if response.status().is_success() => return Ok(response.into_body()),
                Ok(response)
                    if response.status() == StatusCode::BAD_REQUEST && in_doubt.is_none() =>
                {
                    bail!(BadRequest(read_text(response.into_body())?.trim().into()))
                }
                Ok(response) => {
                    let (status, said) = (response.status(), read_text(response.into_body()));
                    failure = said.map_or_else(|error| error.to_string(), |it| it.trim().into());
                    is_forbidden = status == StatusCode::FORBIDDEN;
                    if failure.is_empty() {
                        failure = format!("{address} says only {status}; is its build older?");
                    }
                    break;
                }
                Err(error) => {
                    if effect != Effect::Reads && may_have_arrived(&error) {
                        if effect == Effect::ChangesEachTime {
                            bail!("no answer came ({error}), but {address} {IN_DOUBT}");
                        }
                        in_doubt = Some(address);
                    }
                    failure = format!("no node answers; is the cluster up? ({address}: {error})");
                }
            }
        }
        // A refusal speaks only of its own attempt.
        match in_doubt {
            Some(address) => bail!("{failure}\nBut {address} gave no answer, and {IN_DOUBT}"),
            None if is_forbidden => bail!(Forbidden(failure)),
            None => bail!("{failure}"),
        }
    }

    /// A paused node's kernel still accepts connections. A change has no time limit, so it must not go there.
    fn is_frozen(&self, address: &str) -> bool {
        let probe = self.agent.head(format!("{}://{address}/", self.scheme));
        let answer = probe.config().timeout_global(Some(GET_WAIT)).build().call();
        matches!(answer, Err(ureq::Error::Timeout(_)))
    }
}

/// A cluster without TLS asks for a password once it has `etcdctl auth enable`.
fn log_in(
    mut request: Request<SendBody>,
    next: MiddlewareNext,
) -> Result<Response<Body>, ureq::Error> {
    if let Ok(login) = std::env::var("STRATUM_LOGIN") {
        let value = format!("Basic {}", BASE64_STANDARD.encode(login)).try_into();
        request.headers_mut().insert(header::AUTHORIZATION, value.expect("base64 fits a header"));
    }
    next.handle(request)
}

fn may_have_arrived(error: &ureq::Error) -> bool {
    match error {
        ureq::Error::Io(error) => error.kind() != ErrorKind::ConnectionRefused,
        ureq::Error::Timeout(stage) => !matches!(stage, Timeout::Resolve | Timeout::Connect),
        ureq::Error::HostNotFound | ureq::Error::ConnectionFailed => false,
        _ => true,
    }
}

fn read_text(mut body: Body) -> anyhow::Result<String> {
    Ok(body.with_config().limit(u64::MAX).read_to_string()?)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::TcpListener;

    use super::*;

    const DOWN: &str = "127.0.0.1:1";
    const DONE: &str = "HTTP/1.1 200 OK\r\ncontent-length: 1\r\n\r\n7";
    const REFUSED: &str = "HTTP/1.1 409 Conflict\r\ncontent-length: 7\r\n\r\nrefused";

    /// Takes each request, whose body is `{}`, says this, and hangs up.
    fn node(response: &'static str) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let mut request = BufReader::new(&stream);
                if request.fill_buf().unwrap().starts_with(b"POST") {
                    request.skip_until(b'}').unwrap();
                }
                stream.write_all(response.as_bytes()).unwrap();
            }
        });
        address
    }

    #[test]
    fn a_request_whose_answer_was_lost_is_neither_done_twice_nor_said_to_be_refused() {
        let admin = |first: &str, second| {
            AdminClient::new(vec![first.into(), node(second)], &Dialer::default())
        };
        let (mute, body) = (node(""), serde_json::json!({}));
        let told =
            |it: anyhow::Result<u8>| it.map_or_else(|it| it.to_string(), |it| it.to_string());

        assert_eq!(told(admin(DOWN, REFUSED).post("/", &body)), "refused");
        assert_eq!(told(admin(&mute, DONE).post("/", &body)), "7");
        assert!(told(admin(&mute, REFUSED).post("/", &body)).contains(IN_DOUBT));
        assert_eq!(told(admin(DOWN, DONE).post_once("/", &body)), "7");
        assert!(told(admin(&mute, DONE).post_once("/", &body)).contains(IN_DOUBT));
    }

    #[test]
    fn a_change_passes_over_a_node_that_accepts_and_never_answers() {
        let paused = TcpListener::bind("127.0.0.1:0").unwrap();
        let nodes = vec![paused.local_addr().unwrap().to_string(), node(DONE)];
        let admin = AdminClient::new(nodes, &Dialer::default());
        let (tell, told) = std::sync::mpsc::channel();
        std::thread::spawn(move || tell.send(admin.post_once::<u8>("/", &serde_json::json!({}))));
        assert_eq!(told.recv_timeout(10 * GET_WAIT).expect("it hangs").unwrap(), 7);
    }

    #[test]
    fn a_refusal_without_words_is_explained() {
        let unknown = node("HTTP/1.1 404 Not Found\r\ncontent-length: 0\r\n\r\n");
        let admin = AdminClient::new(vec![unknown], &Dialer::default());
        let why = admin.post::<u8>("/", &serde_json::json!({})).unwrap_err();
        assert!(why.to_string().ends_with("404 Not Found; is its build older?"), "{why}");
    }
}
