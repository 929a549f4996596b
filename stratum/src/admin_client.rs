//! Calls the nodes' HTTP endpoints. Every call blocks.

use std::time::Duration;

use anyhow::{anyhow, bail};
use serde::Serialize;
use serde::de::DeserializeOwned;
use stratum_tls::{Dialer, Pems};
use ureq::http::Response;
use ureq::tls::{ClientCert, PemItem, PrivateKey, TlsConfig, parse_pem};
use ureq::{Agent, Body};

use crate::cluster_file::Target;

const CONNECT_WAIT: Duration = Duration::from_secs(1);
/// Reads answer within a second, so a node that takes longer is paused or cut off.
const GET_WAIT: Duration = Duration::from_secs(2);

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
        let mut failure = anyhow!("no node was named");
        for address in &self.addresses {
            match request(format!("{}://{address}{path}", self.scheme)) {
                Ok(mut response) => {
                    let text =
                        response.body_mut().with_config().limit(u64::MAX).read_to_string()?;
                    if !response.status().is_success() {
                        bail!("{}", text.trim());
                    }
                    return Ok(text);
                }
                Err(error) => {
                    failure = anyhow!("no node answers; is the cluster up? ({address}: {error})")
                }
            }
        }
        Err(failure)
    }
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
