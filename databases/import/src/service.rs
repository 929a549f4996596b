//! What an importer calls, at any node.

use std::marker::PhantomData;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_serving::{Query, Served};
use stratum_stack::{Failure, FailureKind, Fault, View};
use stratum_types::wire;

use crate::{Importable, Phase, Progress, Step, Summary};

const PAGE_RECORDS_MAX: u64 = 4096;
const PAGE_BYTES: usize = 4 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// Of the import that is under way, or else of the last if that succeeded.
    pub progress: Option<Progress>,
    /// Why no import could begin, unless one is under way.
    pub obstacle: Option<String>,
    /// The node that answers adds this, unless it is of an earlier release.
    pub request_limit: Option<RequestLimit>,
}

/// How long a request the database's own clients may send.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestLimit {
    pub bytes: usize,
    /// What raises it.
    pub setting: String,
}

/// Some of the staged records, read back from their rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Page {
    pub summary: Summary,
    pub next: Option<Bytes>,
}

/// Every call is safe to repeat. The caller must have checked that it is an administrator's.
#[derive(Clone)]
pub struct Importer<D: Importable>(Served<D>);

impl<D: Importable> Importer<D> {
    /// Every node must call it as it starts.
    pub fn new(served: Served<D>) -> Self {
        Self(served.answering::<ReadStatus<D>>().answering::<ReadBack<D>>())
    }

    pub async fn status(&self) -> Result<Status, Failure> {
        self.0.read(ReadStatus(PhantomData)).await
    }

    /// Returns the status after the step.
    pub async fn take(&self, step: Step<D::Record>) -> Result<Status, Failure> {
        if let Step::Stage { records, .. } = &step {
            let mut needed = records.iter().filter_map(D::feature_for);
            if !needed.all(|feature| self.0.common_format().has(feature)) {
                let why = "some node runs a build that cannot read these records; upgrade it first";
                return Err(FailureKind::Invalid.because(why));
            }
        }
        if let Step::Publish { .. } = step {
            self.check_has_own_rows().await?;
        }
        let _never_rejected = self.0.propose(D::command_for(step)).await?;
        self.status().await
    }

    /// The empty cursor gives the first page. It is empty unless an import is staging.
    pub async fn read_back(&self, from: Bytes) -> Result<Page, Failure> {
        self.0.read(ReadBack(from, PhantomData)).await
    }

    async fn check_has_own_rows(&self) -> Result<(), Failure> {
        let staging = self.status().await?.progress.filter(|it| it.phase == Some(Phase::Staging));
        if staging.is_some_and(|it| !it.has_own_rows) {
            let why = "it began before the upgrade was over, so it could lose values; discard it, \
                       and import again";
            return Err(FailureKind::Invalid.because(why));
        }
        Ok(())
    }
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(bound = "")]
struct ReadStatus<D>(PhantomData<D>);

impl<D: Importable> Query for ReadStatus<D> {
    type Database = D;
    const NAME: &'static str = "import.status";
    type Answer = Status;

    fn read(&self, view: &View) -> Result<Status, Fault> {
        let progress = Progress::load(view)?;
        let is_under_way = progress.as_ref().is_some_and(|it| it.phase.is_some());
        let obstacle = if is_under_way { None } else { D::obstacle(view)? };
        Ok(Status { obstacle, progress, request_limit: None })
    }
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(bound = "")]
struct ReadBack<D>(Bytes, PhantomData<D>);

impl<D: Importable> Query for ReadBack<D> {
    type Database = D;
    const NAME: &'static str = "import.read_back";
    type Answer = Page;

    fn is_large(&self) -> bool {
        true
    }

    fn read(&self, view: &View) -> Result<Page, Fault> {
        let (mut page, mut bytes) = (Page::default(), 0);
        if Progress::load(view)?.is_none_or(|it| it.phase != Some(Phase::Staging)) {
            return Ok(page);
        }
        for row in D::staged(view, &self.0) {
            let (cursor, record) = row?;
            if page.summary.records == PAGE_RECORDS_MAX || bytes > PAGE_BYTES {
                return Ok(Page { next: Some(cursor), ..page });
            }
            bytes += wire::size(&record);
            page.summary.add(&record);
        }
        Ok(page)
    }
}
