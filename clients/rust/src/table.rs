//! Reading and writing one table.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use stratum_table_api::Lost;
use stratum_table_api::limits::WRITE_BYTES_MAX;
use stratum_table_api::pb::call::Request;
use stratum_table_api::pb::reply::Response;
use stratum_table_api::pb::{self, Code, Failure};

use crate::nodes::Node;
use crate::retry::{Effect, Retry};
use crate::routes::Routes;
use crate::{Client, Error, IntoBytes, Key, Mutation, Row, Value, Written};

const GETS_AT_ONCE: usize = 256;

/// Every read shows every write that was acknowledged before the read began.
#[derive(Clone)]
pub struct Table {
    pub(crate) client: Client,
    routes: Arc<Routes>,
    pub(crate) deadline: Duration,
    pub(crate) fence: Option<pb::Fence>,
}

/// Which of a partition's rows to read.
#[derive(Clone, Debug)]
#[must_use]
pub struct Scan(pb::ScanRequest);

impl Scan {
    /// All of them.
    pub fn of(partition: impl IntoBytes) -> Self {
        Self(pb::ScanRequest { partition: partition.into_bytes(), ..Default::default() })
    }

    /// Starts at this sort key.
    pub fn from(self, sort: impl IntoBytes) -> Self {
        Self(pb::ScanRequest { from: sort.into_bytes(), ..self.0 })
    }

    /// Stops before this sort key, unless it is empty.
    pub fn before(self, sort: impl IntoBytes) -> Self {
        Self(pb::ScanRequest { to: sort.into_bytes(), ..self.0 })
    }

    /// Gives the same rows, last first.
    pub fn backward(self) -> Self {
        Self(pb::ScanRequest { backward: true, ..self.0 })
    }

    /// The rest, given a page's `next`.
    pub fn after_page(self, next: Bytes) -> Self {
        if self.0.backward { self.before(next) } else { self.from(next) }
    }

    /// Puts at most so many rows in a page. The server has limits of its own.
    pub fn page_rows(self, limit: u32) -> Self {
        Self(pb::ScanRequest { limit, ..self.0 })
    }
}

/// Rows in order. Those of one partition's scan are all from one instant.
#[derive(Clone, Debug, PartialEq)]
pub struct Page {
    pub rows: Vec<Row>,
    /// If there may be more rows, where to go on for them.
    pub next: Option<Bytes>,
}

impl Table {
    pub(crate) fn new(client: Client, routes: Arc<Routes>) -> Self {
        Self { deadline: client.settings().deadline, client, routes, fence: None }
    }

    /// The same table, on which each call may take this long.
    pub fn within(&self, deadline: Duration) -> Self {
        Self { deadline, ..self.clone() }
    }

    /// The same table, for the holder of a lock. Its writes fail as [`Error::Fenced`] once any
    /// partition has had a write with a higher token for that lock. The first write with a token
    /// needs every shard of the table.
    pub fn fenced(&self, lock: impl Into<String>, token: u64) -> Self {
        let fence = pb::Fence { lock: lock.into(), token, is_shard_local: false };
        Self { fence: Some(fence), ..self.clone() }
    }

    /// The same, but a write is sure to shut lower tokens out only of its own partition. It needs no
    /// other shard.
    pub fn fenced_by_partition(&self, lock: impl Into<String>, token: u64) -> Self {
        let fence = pb::Fence { lock: lock.into(), token, is_shard_local: true };
        Self { fence: Some(fence), ..self.clone() }
    }

    pub async fn get(&self, key: impl Into<Key>) -> Result<Option<Row>, Error> {
        let Key { partition, sort } = key.into();
        let get = pb::GetRequest { table: self.name(), key: Some(pb::Key { partition, sort }) };
        match self.read(Request::Get(get)).await? {
            Response::Get(found) => Ok(found.row.map(Row::from_message)),
            _ => Err(Error::Refused(WRONG_KIND.into())),
        }
    }

    /// One result for each key, in order. They are not all from one instant.
    pub async fn get_many(
        &self,
        keys: impl IntoIterator<Item = impl Into<Key>>,
    ) -> Result<Vec<Option<Row>>, Error> {
        // Better than `BatchGet`: each goes straight to its shard, in a batch with the others.
        let keys: Vec<Key> = keys.into_iter().map(Into::into).collect();
        stream::iter(keys).map(|key| self.get(key)).buffered(GETS_AT_ONCE).try_collect().await
    }

    pub async fn page(&self, scan: Scan) -> Result<Page, Error> {
        Ok(self.page_and_table_id(scan).await?.0)
    }

    async fn page_and_table_id(&self, Scan(scan): Scan) -> Result<(Page, u32), Error> {
        match self.read(Request::Scan(pb::ScanRequest { table: self.name(), ..scan })).await? {
            Response::Scan(page) => {
                Ok((Page { rows: rows(page.rows), next: page.next }, page.table_id))
            }
            _ => Err(Error::Refused(WRONG_KIND.into())),
        }
    }

    /// Every page's rows. Each page is from an instant of its own. It fails if the table is dropped
    /// meanwhile, even if another takes its name.
    pub fn scan(&self, scan: Scan) -> impl Stream<Item = Result<Row, Error>> {
        let pages = stream::try_unfold(Some((scan, None)), move |rest| async move {
            let Some((scan, first_id)) = rest else { return Ok(None) };
            let (Page { rows, next }, id) = self.page_and_table_id(scan.clone()).await?;
            if first_id.is_some_and(|first| first != id) {
                let why = "the table has been dropped and made again; scan it anew";
                return Err(Error::Invalid(why.into()));
            }
            Ok(Some((
                stream::iter(rows.into_iter().map(Ok)),
                next.map(|next| (scan.after_page(next), Some(id))),
            )))
        });
        pages.try_flatten()
    }

    /// Replaces a whole row, and returns its version.
    pub async fn put(
        &self,
        key: impl Into<Key>,
        columns: impl IntoIterator<Item = (impl Into<String>, impl Into<Value>)>,
    ) -> Result<u64, Error> {
        let Key { partition, sort } = key.into();
        Ok(self.write(partition, [Mutation::put(sort, columns)]).await?.version)
    }

    /// Sets some columns of a row, making it if need be, and returns its version.
    pub async fn update(
        &self,
        key: impl Into<Key>,
        columns: impl IntoIterator<Item = (impl Into<String>, impl Into<Value>)>,
    ) -> Result<u64, Error> {
        let Key { partition, sort } = key.into();
        Ok(self.write(partition, [Mutation::update(sort, columns)]).await?.version)
    }

    /// Adds to an integer column, and returns the sum. A missing row or column counts as zero.
    pub async fn add(&self, key: impl Into<Key>, column: &str, amount: i64) -> Result<i64, Error> {
        let Key { partition, sort } = key.into();
        let written = self.write(partition, [Mutation::add(sort, column, amount)]).await?;
        match written.rows.first().and_then(|row| row.columns.get(column)) {
            Some(&Value::Integer(sum)) => Ok(sum),
            _ => Err(Error::OutcomeUnknown(WRONG_KIND.into())),
        }
    }

    /// It is no error if there is no such row.
    pub async fn delete(&self, key: impl Into<Key>) -> Result<(), Error> {
        let Key { partition, sort } = key.into();
        self.write(partition, [Mutation::delete(sort)]).await.map(drop)
    }

    /// Makes all of the mutations or none. If this is dropped, the write may still take effect.
    pub async fn write(
        &self,
        partition: impl IntoBytes,
        mutations: impl IntoIterator<Item = Mutation>,
    ) -> Result<Written, Error> {
        let partition = partition.into_bytes();
        let mutations =
            mutations.into_iter().map(|it| it.into_message(partition.clone())).collect();
        let write =
            pb::WriteRequest { table: self.name(), id: None, mutations, fence: self.fence.clone() };
        match self.write_once(write.into_call()).await? {
            Response::Write(pb::WriteResponse { unmet: Some(unmet), .. }) => {
                Err(Error::ConditionFailed(Box::new(unmet.into())))
            }
            Response::Write(pb::WriteResponse { applied: false, .. }) => Err(Error::VersionDiffers),
            Response::Write(done) => Ok(Written { version: done.version, rows: rows(done.rows) }),
            _ => Err(Error::OutcomeUnknown(WRONG_KIND.into())),
        }
    }

    /// Which nodes serve which hashes, as some node now sees it. Calls find their own way.
    pub async fn routes(&self) -> Result<Vec<pb::Route>, Error> {
        self.routes.ask(&self.client).await
    }

    pub(crate) fn name(&self) -> String {
        self.routes.table.clone()
    }

    /// Begins a read that no route places.
    pub(crate) fn retry_anywhere(&self, deadline: Duration) -> Retry {
        self.routes.learn_nodes(&self.client);
        Retry::within(deadline, Effect::Reads)
    }

    pub(crate) fn is_named_as(&self, other: &Self) -> bool {
        self.routes.table == other.routes.table
    }

    pub(crate) async fn read(&self, request: Request) -> Result<Response, Error> {
        let mut retry = self.begin(&request, Effect::Reads)?;
        loop {
            match self.attempt(&request, &retry).await {
                Ok(response) => return Ok(response),
                Err((node, failure)) => retry.after(&self.client, node, failure).await?,
            }
        }
    }

    /// Every attempt has the same ID, unless the session expired before any can have had effect.
    pub(crate) async fn write_once(&self, mut request: Request) -> Result<Response, Error> {
        let mut retry = self.begin(&request, Effect::Changes)?;
        let mut number = self.client.begin_write(retry.deadline).await?;
        loop {
            match &mut request {
                Request::Write(write) | Request::ConditionalWrite(write) => {
                    write.id = Some(number.id())
                }
                Request::Transact(transaction) => {
                    transaction.id = Some(number.id());
                    // Only the first part's shard would know that an earlier attempt took effect.
                    transaction.may_reorder &= !retry.may_have_changed();
                }
                Request::Get(_) | Request::Scan(_) | Request::LookUp(_) => {}
            }
            let (node, failure) = match self.attempt(&request, &retry).await {
                Ok(response) => return Ok(response),
                Err(failed) => failed,
            };
            let has_expired = failure.code() == Code::SessionExpired;
            if has_expired {
                self.client.open_next_session_at(node.clone());
                number.expire_session();
            }
            retry.after(&self.client, node, failure).await?;
            if has_expired {
                number = self.client.begin_write(retry.deadline).await?;
            }
        }
    }

    /// For a write with an ID of the caller's own, which another process may have sent before.
    pub(crate) async fn write_as_numbered(&self, request: Request) -> Result<Response, Error> {
        let mut retry = self.begin(&request, Effect::Changes)?;
        loop {
            match self.attempt(&request, &retry).await {
                Ok(response) => return Ok(response),
                Err((_, failure)) if failure.code() == Code::SessionExpired => {
                    return Err(Error::OutcomeUnknown(failure.message));
                }
                Err((node, failure)) => retry.after(&self.client, node, failure).await?,
            }
        }
    }

    /// A huge request is refused here, since it would end a pipeline that other calls share.
    fn begin(&self, request: &Request, effect: Effect) -> Result<Retry, Error> {
        match request.encoded_len() {
            bytes @ ..=WRITE_BYTES_MAX => Ok(Retry::within(self.deadline, effect).sending(bytes)),
            bytes => Err(Error::Invalid(Failure::oversized(bytes).message)),
        }
    }

    async fn attempt(
        &self,
        request: &Request,
        retry: &Retry,
    ) -> Result<Response, (Arc<Node>, Failure)> {
        let node = self.routes.pick(&self.client, request, &retry.tried);
        let patience = retry.attempt_patience(self.client.settings().patience);
        let calling = node.link_for(request).call_with(request, patience);
        let failure = match calling.await {
            Ok(Response::Failure(failure)) => understood(failure),
            Ok(response) => {
                self.client.retry_budget().note_success();
                return Ok(response);
            }
            Err(Lost { may_have_arrived: true, why }) => Code::OutcomeUnknown.because(&*why),
            Err(Lost { may_have_arrived: false, why }) => Code::Refused.because(&*why),
        };
        Err((node, failure))
    }
}

fn understood(failure: Failure) -> Failure {
    match failure.code() {
        Code::Invalid if failure.message.contains(FOREIGN_SESSION) => {
            Code::SessionExpired.because(failure.message)
        }
        Code::Invalid if failure.message.starts_with(UNKNOWN_CALL) => {
            Code::Refused.because("the node is too old for this call; upgrade it")
        }
        _ => failure,
    }
}

/// What a cluster says of a session from before its secret was changed, or before it was restored.
const FOREIGN_SESSION: &str = "did not issue that session";
/// What a node says of a kind of call that came after its release.
const UNKNOWN_CALL: &str = "the call is empty";
pub(crate) const WRONG_KIND: &str =
    "a node's reply does not fit the request; check that it runs Stratum";

pub(crate) fn rows(messages: Vec<pb::Row>) -> Vec<Row> {
    messages.into_iter().map(Row::from_message).collect()
}
