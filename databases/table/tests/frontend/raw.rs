//! Requests and pipelines without the client, which would check, route and retry them.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use prost::Message;
use stratum_table_api::pb::call::Request;
use stratum_table_api::pb::reply::Response;
use stratum_table_api::pb::{self, Code, mutation, value::Kind};
use stratum_table_api::{Batch, BatchWriter, Stub};
use tokio::sync::mpsc;
use tonic::{Status, Streaming};

use crate::cluster::TABLE;

pub fn key(partition: &str, sort: &str) -> Option<pb::Key> {
    Some(pb::Key { partition: partition.to_owned().into(), sort: sort.to_owned().into() })
}

pub fn get(partition: &str, sort: &str) -> pb::GetRequest {
    pb::GetRequest { table: TABLE.into(), key: key(partition, sort) }
}

pub fn scan(partition: &str) -> pb::ScanRequest {
    let partition = partition.to_owned().into();
    pb::ScanRequest { table: TABLE.into(), partition, ..Default::default() }
}

/// Makes `value` the row's column `v`.
pub fn put(partition: &str, sort: &str, value: Kind) -> pb::Mutation {
    let columns = BTreeMap::from([("v".into(), pb::Value { kind: Some(value) })]);
    let change = Some(mutation::Change::Put(mutation::Put { columns, ..Default::default() }));
    pb::Mutation { key: key(partition, sort), change, ..Default::default() }
}

pub fn add(partition: &str, sort: &str, column: &str, amount: i64) -> pb::Mutation {
    let change = Some(mutation::Change::Add(mutation::Add { column: column.into(), amount }));
    pb::Mutation { key: key(partition, sort), change, ..Default::default() }
}

pub fn write(mutations: impl IntoIterator<Item = pb::Mutation>) -> pb::WriteRequest {
    pb::WriteRequest {
        table: TABLE.into(),
        id: None,
        mutations: Vec::from_iter(mutations),
        fence: None,
    }
}

pub fn blob(bytes: usize) -> Kind {
    Kind::Blob(vec![7; bytes].into())
}

pub async fn open_session(stub: &mut Stub) -> Bytes {
    stub.open_session(pb::OpenSessionRequest {}).await.unwrap().into_inner().session
}

pub fn numbered(
    write: pb::WriteRequest,
    session: &Bytes,
    request: u64,
    settled_below: u64,
) -> pb::WriteRequest {
    let id = pb::WriteId { session: session.clone(), request, settled_below, claim: false };
    pb::WriteRequest { id: Some(id), ..write }
}

pub fn code(response: &Response) -> Option<Code> {
    if let Response::Failure(failure) = response { Some(failure.code()) } else { None }
}

pub async fn unary(stub: &mut Stub, request: Request) -> Result<Response, Status> {
    Ok(match request {
        Request::Get(get) => Response::Get(stub.get(get).await?.into_inner()),
        Request::Scan(scan) => Response::Scan(stub.scan(scan).await?.into_inner()),
        Request::Write(write) => Response::Write(stub.write(write).await?.into_inner()),
        Request::Transact(it) => Response::Transact(stub.transact(it).await?.into_inner()),
        Request::LookUp(it) => Response::LookUp(stub.look_up(it).await?.into_inner()),
        Request::ConditionalWrite(write) => {
            Response::Write(stub.conditional_write(write).await?.into_inner())
        }
    })
}

pub struct Pipeline {
    calls: Option<mpsc::UnboundedSender<Batch>>,
    replies: Streaming<Batch>,
    unread: VecDeque<pb::Reply>,
}

impl Pipeline {
    pub async fn open(mut stub: Stub) -> Self {
        let (calls, mut queued) = mpsc::unbounded_channel();
        let queued = futures::stream::poll_fn(move |context| queued.poll_recv(context));
        let replies = stub.pipeline(queued).await.unwrap().into_inner();
        Self { calls: Some(calls), replies, unread: VecDeque::new() }
    }

    /// Sends one batch.
    pub fn send(&self, calls: impl IntoIterator<Item = (u64, Request)>) {
        let mut batch = BatchWriter::default();
        calls.into_iter().for_each(|(tag, request)| batch.call(tag, &request));
        self.send_batch(batch);
    }

    pub fn send_batch(&self, mut batch: BatchWriter) {
        self.calls.as_ref().unwrap().send(batch.take().unwrap()).unwrap();
    }

    pub fn end_calls(&mut self) {
        self.calls = None;
    }

    pub async fn try_next(&mut self) -> Result<Option<(u64, Response)>, Status> {
        if self.unread.is_empty() {
            let batch = self.replies.message().await?.into_iter().flatten();
            self.unread.extend(batch.map(|reply| pb::Reply::decode(reply.unwrap()).unwrap()));
        }
        Ok(self.unread.pop_front().map(|reply| (reply.tag, reply.response.unwrap())))
    }

    pub async fn next(&mut self) -> (u64, Response) {
        self.try_next().await.unwrap().unwrap()
    }

    pub async fn call(&mut self, request: Request) -> Response {
        self.send([(u64::MAX, request)]);
        let (tag, response) = self.next().await;
        assert_eq!(tag, u64::MAX);
        response
    }
}
