//! Counts calls as etcd does, for the dashboards and alerts that were made for it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use axum::body::Body;
use http_body_util::BodyExt;
use stratum_host::{Counter, Gauge};
use tonic::{Code, Status};

use super::grpc::Answer;

const CODES: usize = Code::Unauthenticated as usize + 1;

/// Of one frontend, since it opened.
pub struct Traffic {
    methods: BTreeMap<&'static str, Arc<MethodCounts>>,
    pub bytes_received: Counter,
    pub bytes_sent: Counter,
    pub proposals_pending: Gauge,
    /// Those that the cluster did not decide in time, or did not take.
    pub proposals_failed: Counter,
}

#[derive(Default)]
pub struct MethodCounts {
    pub streams_requests: bool,
    pub streams_answers: bool,
    started: AtomicU64,
    ended: [AtomicU64; CODES],
}

/// A call counts as cancelled if this is dropped before it has a code.
pub(super) struct CountedCall(Arc<MethodCounts>, Code);

impl Default for Traffic {
    fn default() -> Self {
        let lines = include_str!("json_gateway/methods.txt").lines();
        let with_json = lines
            .filter(|it| !it.starts_with('#'))
            .filter_map(|line| Some((line.split_whitespace().nth(1)?, line.ends_with(" stream"))));
        let method = |(path, streams_answers): (&'static str, bool)| {
            let streams_requests = path.ends_with("/Watch") || path.ends_with("/LeaseKeepAlive");
            let counts = MethodCounts { streams_requests, streams_answers, ..Default::default() };
            (path, Arc::new(counts))
        };
        let all = with_json.chain([("/etcdserverpb.KV/RangeStream", true)]);
        let (bytes_received, bytes_sent, proposals_pending, proposals_failed) = Default::default();
        let methods = all.map(method).collect();
        Self { methods, bytes_received, bytes_sent, proposals_pending, proposals_failed }
    }
}

impl Traffic {
    /// By gRPC path.
    pub fn methods(&self) -> impl Iterator<Item = (&'static str, &MethodCounts)> {
        self.methods.iter().map(|(path, counts)| (*path, &**counts))
    }

    /// A method that is not served is not counted.
    pub(super) fn begin(&self, path: &str) -> Option<CountedCall> {
        let counts = self.methods.get(path)?;
        counts.started.fetch_add(1, Relaxed);
        Some(CountedCall(counts.clone(), Code::Cancelled))
    }

    /// A stream's call goes on until its last answer.
    pub(super) fn end(&self, call: Option<CountedCall>, answer: Answer) -> Answer {
        let Some(mut call) = call else { return answer };
        if answer.is_err() || !call.0.streams_answers {
            call.end(answer.as_ref().map_or_else(Status::code, |_| Code::Ok));
            return answer;
        }
        let sent = self.bytes_sent.clone();
        let counted = |body: Body| {
            Body::new(body.map_frame(move |frame| {
                sent.inc_by(frame.data_ref().map_or(0, |data| data.len() as u64));
                if let Some(status) = frame.trailers_ref().and_then(Status::from_header_map) {
                    call.end(status.code());
                }
                frame
            }))
        };
        Ok(answer?.map(counted))
    }

    pub(super) async fn proposing<T>(
        &self,
        proposal: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Status> {
        let _pending = Pending::new(&self.proposals_pending);
        let is_undecided = |why: &&Status| why.code() == Code::Unavailable;
        let outcome = proposal.await;
        self.proposals_failed.inc_by(outcome.as_ref().err().filter(is_undecided).is_some().into());
        outcome
    }
}

impl MethodCounts {
    pub fn started(&self) -> u64 {
        self.started.load(Relaxed)
    }

    pub fn ended(&self) -> impl Iterator<Item = (Code, u64)> {
        (0..).map(Code::from_i32).zip(self.ended.iter().map(|count| count.load(Relaxed)))
    }
}

impl CountedCall {
    fn end(&mut self, code: Code) {
        self.1 = code;
    }
}

impl Drop for CountedCall {
    fn drop(&mut self) {
        self.0.ended[self.1 as usize].fetch_add(1, Relaxed);
    }
}

struct Pending<'a>(&'a Gauge);

impl<'a> Pending<'a> {
    fn new(count: &'a Gauge) -> Self {
        count.inc();
        Self(count)
    }
}

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        self.0.dec();
    }
}
