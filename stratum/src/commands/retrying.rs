//! Calls that may be repeated, through whichever node answers.

use std::time::{Duration, Instant};

use anyhow::bail;
use serde::de::DeserializeOwned;
use ureq::http::StatusCode;

use crate::admin_client::AdminClient;
use crate::cluster_file::Target;

/// For one try. A node gives up sooner, unless it is paused or cut off.
const ANSWER_WAIT: Duration = Duration::from_secs(20);
/// It outlasts any failover.
const OUTAGE_MAX: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(50);

pub struct Retrying {
    admin: AdminClient,
    /// What the calls are for, as in "import".
    purpose: &'static str,
    /// Until a node has answered, the cluster may not exist, and is not waited for.
    has_answered: bool,
}

impl Retrying {
    pub fn of(target: &Target, purpose: &'static str) -> anyhow::Result<Self> {
        Ok(Self { admin: AdminClient::of(target)?, purpose, has_answered: false })
    }

    pub fn call<T: DeserializeOwned>(&mut self, path: &str, body: &[u8]) -> anyhow::Result<T> {
        let (began, mut tries) = (Instant::now(), 0);
        loop {
            tries += 1;
            let answer = self.admin.post_bytes_to_first(path, body, ANSWER_WAIT);
            self.has_answered |= answer.is_ok();
            let why = match answer {
                Ok((StatusCode::OK, json)) => return Ok(serde_json::from_str(&json)?),
                Ok((StatusCode::NOT_FOUND, _)) => bail!(
                    "some node runs a build that cannot {}; upgrade every node first",
                    self.purpose
                ),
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
