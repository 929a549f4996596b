//! Calls the nodes' HTTP endpoints. Every call blocks.

use std::io::{BufRead, BufReader};
use std::time::Duration;

use anyhow::{anyhow, bail};
use serde::Serialize;
use serde::de::DeserializeOwned;
use stratum_tls::{Dialer, Pems};
use ureq::http::{Response, StatusCode};
use ureq::tls::{ClientCert, PemItem, PrivateKey, TlsConfig, parse_pem};
use ureq::{Agent, Body};

use crate::cluster_file::Target;

const CONNECT_WAIT: Duration = Duration::from_secs(1);
/// Reads answer within a second, so a node that takes longer is paused or cut off.
const GET_WAIT: Duration = Duration::from_secs(2);
/// A stream of lines ends after this long, so that none can hang its reader for good.
const STREAM_TIME_MAX: Duration = Duration::from_secs(60);

/// A refusal that asking again will not change.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadRequest(String);

/// Uses the first of its nodes that answers.
#[derive(Clone)]
pub struct AdminClient {
    addresses: Vec<String>,
    scheme: &'static str,
    agent: Agent,
}

impl AdminClient {
    pub fn new(addresses: Vec<String>, dialer: &Dialer) -> Self {
        let (mut scheme, mut config) = (
            "http",
            Agent::config_builder()
                .http_status_as_error(false)
                .proxy(None)
                .max_idle_connections(0)
                .timeout_connect(Some(CONNECT_WAIT)),
        );
        if let Some(credentials) = dialer.credentials() {
            (scheme, config) = ("https", config.tls_config(tls_config(&credentials.pems())));
        }
        Self { addresses, scheme, agent: config.build().into() }
    }

    pub fn of(target: &Target) -> anyhow::Result<Self> {
        Ok(Self::new(target.addresses(|node| Some(node.http))?, &target.dialer()?))
    }

    pub fn get<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        Ok(serde_json::from_str(&self.get_text(path)?)?)
    }

    pub fn get_text(&self, path: &str) -> anyhow::Result<String> {
        self.send(path, |url| {
            self.agent.get(url).config().timeout_global(Some(GET_WAIT)).build().call()
        })
    }

    /// The lines of JSON of a response that goes on, such as a watch's, as they come. The last is an
    /// error if the connection breaks, or once a minute has passed.
    pub fn get_lines<T: DeserializeOwned>(
        &self,
        path: &str,
    ) -> anyhow::Result<impl Iterator<Item = anyhow::Result<T>> + use<T>> {
        let body = self.open(path, |url| {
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
        Ok(serde_json::from_str(&self.send(path, |url| self.agent.post(url).send_json(body))?)?)
    }

    fn send(
        &self,
        path: &str,
        request: impl Fn(String) -> Result<Response<Body>, ureq::Error>,
    ) -> anyhow::Result<String> {
        read_text(self.open(path, request)?)
    }

    fn open(
        &self,
        path: &str,
        request: impl Fn(String) -> Result<Response<Body>, ureq::Error>,
    ) -> anyhow::Result<Body> {
        let mut failure = anyhow!("no node was named");
        for address in &self.addresses {
            match request(format!("{}://{address}{path}", self.scheme)) {
                Ok(response) if response.status().is_success() => return Ok(response.into_body()),
                Ok(response) if response.status() == StatusCode::BAD_REQUEST => {
                    bail!(BadRequest(read_text(response.into_body())?.trim().into()))
                }
                Ok(response) => bail!("{}", read_text(response.into_body())?.trim()),
                Err(error) => {
                    failure = anyhow!("no node answers; is the cluster up? ({address}: {error})")
                }
            }
        }
        Err(failure)
    }
}

fn read_text(mut body: Body) -> anyhow::Result<String> {
    Ok(body.with_config().limit(u64::MAX).read_to_string()?)
}

fn tls_config(pems: &Pems) -> TlsConfig {
    let certificates = |pem: &str| {
        let certificates = parse_pem(pem.as_bytes()).filter_map(|item| match item {
            Ok(PemItem::Certificate(certificate)) => Some(certificate),
            _ => None,
        });
        Vec::from_iter(certificates)
    };
    let key = PrivateKey::from_pem(pems.key.as_bytes()).ok();
    let own = key.map(|key| ClientCert::new_with_certs(&certificates(&pems.cert), key));
    TlsConfig::builder().root_certs(certificates(&pems.ca).into()).client_cert(own).build()
}
