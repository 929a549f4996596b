//! One stream's replies that are ready to go.

use std::sync::{Arc, LazyLock};

use stratum_serving::Replies;
use stratum_stack::{Answer, View};
use stratum_table_api::pb::{Code, Failure};
use stratum_table_api::shallow::reply::Response;
use stratum_table_api::{Batch, BatchWriter};

use super::global::look_ups::LookUp;
use super::reads::{Found, Read};
use super::{Frontend, translate, writes};
use crate::Table;
use crate::state::features::LastFeatures;
use crate::state::global::entries::Entries;

/// It is short and encoded once, since a node may have to send millions a second.
static OVERLOADED: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut encoded = Vec::new();
    Response::Failure(Code::Overloaded.because("overloaded; back off")).encode(&mut encoded);
    encoded
});

pub(super) struct Outbox {
    frontend: Arc<Frontend>,
    batch: BatchWriter,
    /// What the batch holds. A shed call is not among the others.
    replies: usize,
    failures: u64,
    shed: u64,
    /// Those that need another read, with their tags and what the last one found.
    pub look_ups: Vec<(u64, Arc<LookUp>, Option<Entries>)>,
    /// From the first look-up on.
    pub features: Option<Box<LastFeatures>>,
}

impl Outbox {
    pub fn new(frontend: Arc<Frontend>) -> Self {
        Self {
            frontend,
            batch: BatchWriter::default(),
            replies: 0,
            failures: 0,
            shed: 0,
            look_ups: Vec::new(),
            features: None,
        }
    }

    pub fn refuse(&mut self, tag: u64, failure: Failure) {
        self.failures += 1;
        self.reply(tag, &Response::Failure(failure));
    }

    pub fn reply(&mut self, tag: u64, response: &Response) {
        response.encode(self.begin(tag, response.encoded_len()));
    }

    /// Begins a reply, to which the caller adds a response field of `length` bytes.
    pub fn begin(&mut self, tag: u64, length: usize) -> &mut Vec<u8> {
        self.replies += 1;
        self.batch.begin(tag, length)
    }

    pub fn is_empty(&self) -> bool {
        self.batch.bytes() == 0
    }

    pub fn take(&mut self) -> Option<Batch> {
        self.end_batch().take()
    }

    pub fn end_batch(&mut self) -> &mut BatchWriter {
        if self.failures + self.shed > 0 {
            self.frontend.failures.inc_by(self.failures + self.shed);
            self.frontend.shed.inc_by(self.shed);
        }
        (self.replies, self.failures, self.shed) = (0, 0, 0);
        &mut self.batch
    }
}

impl Replies for Outbox {
    type Query = Read;

    fn answer(&mut self, tag: u64, read: &Read, found: Found) {
        read.reply(tag, found, self);
    }

    fn answer_in_place(&mut self, tag: u64, read: &Read, view: &View) -> bool {
        read.reply_in_place(tag, view, self)
    }

    fn written(&mut self, tag: u64, answer: Answer<Table>) {
        writes::reply(tag, answer, self);
    }

    fn fail(&mut self, tag: u64, failure: &stratum_stack::Failure) {
        self.refuse(tag, translate(failure.clone()));
    }

    fn shed(&mut self, tag: u64) {
        self.shed += 1;
        self.batch.begin(tag, OVERLOADED.len()).extend_from_slice(&OVERLOADED);
    }

    fn waiting(&self) -> (usize, usize) {
        (self.replies, self.batch.bytes())
    }
}
