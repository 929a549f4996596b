//! Calls the cluster for an import, through whichever node answers.

use std::marker::PhantomData;
use std::time::{Duration, Instant};

use anyhow::bail;
use serde::de::DeserializeOwned;
use stratum_import::{Importable, Page, Phase, Status, Step};
use stratum_types::wire;
use ureq::http::StatusCode;

use crate::admin_client::AdminClient;
use crate::cluster_file::Target;

/// For one try. A node gives up sooner, unless it is paused or cut off.
const ANSWER_WAIT: Duration = Duration::from_secs(20);
/// It outlasts any failover.
const OUTAGE_MAX: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(50);

pub struct Destination<D> {
    admin: AdminClient,
    /// Ends each URL, and names the instance unless that is the default.
    query: String,
    /// Until a node has answered, the cluster may not exist, and is not waited for.
    has_answered: bool,
    database: PhantomData<D>,
}

impl<D: Importable> Destination<D> {
    pub fn of(target: &Target, instance: Option<String>) -> anyhow::Result<Self> {
        let query = instance.map_or(String::new(), |name| format!("?instance={name}"));
        Ok(Self {
            admin: AdminClient::of(target)?,
            query,
            has_answered: false,
            database: PhantomData,
        })
    }

    /// Waits for an import that is opening or being discarded, since that ends by itself.
    pub fn status(&mut self) -> anyhow::Result<Status> {
        loop {
            let status: Status = self.call("status", &[])?;
            match status.progress.as_ref().and_then(|it| it.phase) {
                Some(Phase::Opening | Phase::Discarding) => std::thread::sleep(PAUSE),
                Some(Phase::Staging) | None => return Ok(status),
            }
        }
    }

    pub fn take(&mut self, step: &Step<D::Record>) -> anyhow::Result<Status> {
        self.call("step", &wire::encode(step))
    }

    pub fn read_back(&mut self, from: &[u8]) -> anyhow::Result<Page> {
        self.call("read-back", from)
    }

    fn call<T: DeserializeOwned>(&mut self, name: &str, body: &[u8]) -> anyhow::Result<T> {
        let (path, began) =
            (format!("/v1/import/{}/{name}{}", D::NAME, self.query), Instant::now());
        let mut tries = 0;
        loop {
            tries += 1;
            let answer = self.admin.post_bytes_to_first(&path, body, ANSWER_WAIT);
            self.has_answered |= answer.is_ok();
            let why = match answer {
                Ok((StatusCode::OK, json)) => return Ok(serde_json::from_str(&json)?),
                Ok((StatusCode::NOT_FOUND, _)) => {
                    bail!("some node runs a build that cannot import; upgrade every node first")
                }
                Ok((StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS, why)) => why,
                Ok((_, why)) => bail!("{}", why.trim()),
                Err(error) => format!("no node answers; is the cluster up? ({error:#})"),
            };
            if began.elapsed() > OUTAGE_MAX || (!self.has_answered && tries >= self.admin.nodes()) {
                bail!("{}", why.trim());
            }
            self.admin.turn_to_next();
            std::thread::sleep(PAUSE);
        }
    }
}
