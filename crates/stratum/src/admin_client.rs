//! Calls the nodes' HTTP endpoints. Every call blocks.

use std::time::Duration;

use anyhow::{anyhow, bail};
use serde::Serialize;
use serde::de::DeserializeOwned;
use ureq::http::Response;
use ureq::{Agent, Body};

use crate::cluster_file::Target;

const CONNECT_WAIT: Duration = Duration::from_secs(1);
/// Reads answer within a second, so a node that takes longer is paused or cut off.
const GET_WAIT: Duration = Duration::from_secs(2);

/// Uses the first of its nodes that answers.
#[derive(Clone)]
pub struct AdminClient {
    addresses: Vec<String>,
    agent: Agent,
}

impl AdminClient {
    pub fn new(addresses: Vec<String>) -> Self {
        let config = Agent::config_builder()
            .http_status_as_error(false)
            .proxy(None)
            .max_idle_connections(0)
            .timeout_connect(Some(CONNECT_WAIT));
        Self { addresses, agent: config.build().into() }
    }

    pub fn of(target: &Target) -> anyhow::Result<Self> {
        Ok(Self::new(target.addresses(|node| Some(node.http))?))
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
            match request(format!("http://{address}{path}")) {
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
