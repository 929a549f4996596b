//! Calls the cluster for an import, through whichever node answers.

use std::marker::PhantomData;
use std::time::Duration;

use serde::de::DeserializeOwned;
use stratum_import::{Importable, Page, Phase, Status, Step};
use stratum_types::wire;

use crate::cluster_file::Target;
use crate::commands::retrying::Retrying;

const PAUSE: Duration = Duration::from_millis(50);

pub struct Destination<D> {
    calls: Retrying,
    /// Ends each URL, and names the instance unless that is the default.
    query: String,
    database: PhantomData<D>,
}

impl<D: Importable> Destination<D> {
    pub fn of(target: &Target, instance: Option<String>) -> anyhow::Result<Self> {
        let query = instance.map_or(String::new(), |name| format!("?instance={name}"));
        Ok(Self { calls: Retrying::of(target, "import")?, query, database: PhantomData })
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
        self.calls.call(&format!("/v1/import/{}/{name}{}", D::NAME, self.query), body)
    }
}
