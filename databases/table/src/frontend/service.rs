//! The methods of `TableStore`.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use prost::Message;
use stratum_access::{Keys, Right};
use stratum_frontend::{
    Lasting, admit_lasting, adopt_framed, encode_protobuf, permit_of, stream_answers,
    stream_replies,
};
use stratum_layers::sessions::SessionId;
use stratum_serving::{Frontends, Kind};
use stratum_table_api::Batch;
use stratum_table_api::limits::WRITE_BYTES_MAX;
use stratum_table_api::pb::{self, call};
use stratum_table_api::shallow::table_store_server::TableStore;
use stratum_table_api::shallow::{self, reply};
use tonic::{Request, Response, Status, Streaming};

use super::exchange::{COLUMN_BYTES, Exchange};
use super::metering::Grouping;
use super::pipeline::Pipeline;
use super::{FIELD_TIME, Frontend, Tables, batch_get, checks, find, rights, translate};

pub(super) struct Service(pub Arc<Frontend>);

type Answer<T> = Result<Response<T>, Status>;

#[tonic::async_trait]
impl TableStore for Service {
    async fn create_table(
        &self,
        request: Request<pb::CreateTableRequest>,
    ) -> Answer<pb::CreateTableResponse> {
        rights::table(permit_of(&request), Right::Admin, &request.get_ref().table, Keys::All)?;
        let pb::CreateTableRequest { table, shards, if_revision } = request.get_ref();
        let tables = self.0.tables.by(permit_of(&request).account());
        let change = |tables: Tables| async move { tables.create_table(table, *shards).await };
        let (created, other_revision) = tables.change_at(table, *if_revision, change).await?;
        Ok(Response::new(pb::CreateTableResponse { created, other_revision }))
    }

    async fn open_session(
        &self,
        request: Request<pb::OpenSessionRequest>,
    ) -> Answer<pb::OpenSessionResponse> {
        let newest = self.0.served.newest_dataset();
        let client = permit_of(&request).account().client_name();
        let mut session = SessionId::issue_to(client, &self.0.host, &self.0.secret, newest)
            .issued_in(self.0.served.common_format(), &self.0.secret);
        if permit_of(&request).has_certificate() {
            session = session.bound_to(client, &self.0.secret);
        }
        Ok(Response::new(pb::OpenSessionResponse { session: session.to_bytes().into() }))
    }

    async fn routes(&self, request: Request<pb::RoutesRequest>) -> Answer<pb::RoutesResponse> {
        rights::table(permit_of(&request), Right::Read, &request.get_ref().table, Keys::Any)?;
        checks::table_name(&request.get_ref().table)?;
        let table = find(&self.0.served, &request.get_ref().table).await?;
        let routes = table.ranges.iter().map(|range| {
            let Frontends { readers, writers } = self.0.served.frontends_of_shard(range.shard);
            pb::Route { first_hash: range.first_hash, last_hash: range.last_hash, readers, writers }
        });
        let answer = request.get_ref().answer(routes.collect());
        let cluster = self.0.served.cluster().map(|it| it.to_string()).unwrap_or_default();
        Ok(Response::new(pb::RoutesResponse { cluster, ..answer }))
    }

    async fn get(&self, request: Request<pb::GetRequest>) -> Answer<shallow::GetResponse> {
        match self.call_alone(request.map(call::Request::Get)).await? {
            reply::Response::Get(response) => Ok(Response::new(response)),
            other => Err(failed(other)),
        }
    }

    async fn scan(&self, request: Request<pb::ScanRequest>) -> Answer<shallow::ScanResponse> {
        match self.call_alone(request.map(call::Request::Scan)).await? {
            reply::Response::Scan(response) => Ok(Response::new(response)),
            other => Err(failed(other)),
        }
    }

    async fn write(
        &self,
        request: Request<shallow::WriteRequest>,
    ) -> Answer<shallow::WriteResponse> {
        self.write_encoded(request, call::Request::Write).await
    }

    async fn conditional_write(
        &self,
        request: Request<shallow::WriteRequest>,
    ) -> Answer<shallow::WriteResponse> {
        self.write_encoded(request, call::Request::ConditionalWrite).await
    }

    async fn transact(
        &self,
        request: Request<shallow::WriteRequest>,
    ) -> Answer<shallow::TransactResponse> {
        let request = self.decode(request, checks::IN_TRANSACTION).await?;
        self.transact_decoded(request).await.map(Response::new)
    }

    async fn look_up(&self, request: Request<pb::LookUpRequest>) -> Answer<shallow::RowsPage> {
        match self.call_alone(request.map(call::Request::LookUp)).await? {
            reply::Response::LookUp(response) => Ok(Response::new(response)),
            other => Err(failed(other)),
        }
    }

    type PipelineStream = BoxStream<'static, Result<Batch, Status>>;

    async fn pipeline(&self, request: Request<Streaming<Batch>>) -> Answer<Self::PipelineStream> {
        let pipeline = Pipeline::new(self.0.clone(), request);
        Ok(stream_answers(&self.0.host, pipeline.into_replies().boxed(), adopt_framed))
    }

    async fn list_tables(
        &self,
        request: Request<pb::ListTablesRequest>,
    ) -> Answer<pb::ListTablesResponse> {
        let mut tables = self.tables_for(&request)?.list_tables().await?;
        tables.retain(|it| rights::may_read(permit_of(&request), it, Keys::Any));
        Ok(Response::new(pb::ListTablesResponse { tables }))
    }

    async fn describe_table(
        &self,
        request: Request<pb::DescribeTableRequest>,
    ) -> Answer<pb::DescribeTableResponse> {
        rights::table(permit_of(&request), Right::Read, &request.get_ref().table, Keys::Any)?;
        let pb::DescribeTableRequest { table } = request.get_ref();
        let mut described = self.tables_for(&request)?.describe_table(table).await?;
        if !rights::may_read(permit_of(&request), table, Keys::All) {
            for index in described.global_indexes.iter_mut().filter(|it| !it.obstacle.is_empty()) {
                index.obstacle =
                    "a row must be mended; ask one who may read the whole table".into();
            }
        }
        Ok(Response::new(described))
    }

    async fn drop_table(
        &self,
        request: Request<pb::DropTableRequest>,
    ) -> Answer<pb::DropTableResponse> {
        rights::table(permit_of(&request), Right::Admin, &request.get_ref().table, Keys::All)?;
        let pb::DropTableRequest { table, if_id } = request.get_ref();
        let (tables, action) = (self.tables_for(&request)?, format!("drop table {table}"));
        let dropping = tables.drop_table(table, *if_id).map_err(Status::from);
        let dropped = permit_of(&request).audited_if(action, dropping, |&it| it).await?;
        Ok(Response::new(pb::DropTableResponse { dropped }))
    }

    async fn create_index(
        &self,
        request: Request<pb::CreateIndexRequest>,
    ) -> Answer<pb::CreateIndexResponse> {
        rights::table(permit_of(&request), Right::Admin, &request.get_ref().table, Keys::All)?;
        let pb::CreateIndexRequest { table, column, if_revision } = request.get_ref();
        let tables = self.tables_for(&request)?;
        let change = |tables: Tables| async move { tables.create_index(table, column).await };
        let (created, other_revision) = tables.change_at(table, *if_revision, change).await?;
        Ok(Response::new(pb::CreateIndexResponse { created, other_revision }))
    }

    async fn drop_index(
        &self,
        request: Request<pb::DropIndexRequest>,
    ) -> Answer<pb::DropIndexResponse> {
        rights::table(permit_of(&request), Right::Admin, &request.get_ref().table, Keys::All)?;
        let pb::DropIndexRequest { table, column, if_revision } = request.get_ref();
        let tables = self.tables_for(&request)?;
        let change = |tables: Tables| async move { tables.drop_index(table, column).await };
        let dropping = tables.change_at(table, *if_revision, change).map_err(Status::from);
        let action = format!("drop index {column} of table {table}");
        let (dropped, other_revision) =
            permit_of(&request).audited_if(action, dropping, |it| it.0).await?;
        Ok(Response::new(pb::DropIndexResponse { dropped, other_revision }))
    }

    async fn create_global_index(
        &self,
        request: Request<pb::CreateGlobalIndexRequest>,
    ) -> Answer<pb::CreateIndexResponse> {
        rights::table(permit_of(&request), Right::Admin, &request.get_ref().table, Keys::All)?;
        let pb::CreateGlobalIndexRequest { table, columns, unique, if_revision } =
            request.get_ref();
        let tables = self.tables_for(&request)?;
        let change =
            |it: Tables| async move { it.create_global_index(table, columns, *unique).await };
        let (created, other_revision) = tables.change_at(table, *if_revision, change).await?;
        Ok(Response::new(pb::CreateIndexResponse { created, other_revision }))
    }

    async fn drop_global_index(
        &self,
        request: Request<pb::DropGlobalIndexRequest>,
    ) -> Answer<pb::DropIndexResponse> {
        rights::table(permit_of(&request), Right::Admin, &request.get_ref().table, Keys::All)?;
        let pb::DropGlobalIndexRequest { table, columns, if_revision } = request.get_ref();
        let (tables, columns) = (self.tables_for(&request)?, &checks::global_columns(columns)?);
        let change = |tables: Tables| async move { tables.drop_global_index(table, columns).await };
        let dropping = tables.change_at(table, *if_revision, change).map_err(Status::from);
        let action = format!("drop global index {} of table {table}", columns.join(" "));
        let (dropped, other_revision) =
            permit_of(&request).audited_if(action, dropping, |it| it.0).await?;
        Ok(Response::new(pb::DropIndexResponse { dropped, other_revision }))
    }

    async fn configure_feed(
        &self,
        request: Request<pb::ConfigureFeedRequest>,
    ) -> Answer<pb::ConfigureFeedResponse> {
        rights::table(permit_of(&request), Right::Admin, &request.get_ref().table, Keys::All)?;
        let pb::ConfigureFeedRequest { table, retention_ms, if_revision } = request.get_ref();
        let tables = self.tables_for(&request)?;
        let change =
            |tables: Tables| async move { tables.configure_feed(table, *retention_ms).await };
        let ((), other_revision) = tables.change_at(table, *if_revision, change).await?;
        Ok(Response::new(pb::ConfigureFeedResponse { other_revision }))
    }

    async fn batch_get(
        &self,
        request: Request<pb::BatchGetRequest>,
    ) -> Answer<shallow::BatchGetResponse> {
        self.check_load()?;
        let permit = permit_of(&request).clone();
        Ok(Response::new(
            batch_get::answer(self.0.clone(), permit, request.into_inner(), Grouping::Together)
                .await?,
        ))
    }

    async fn scan_table(
        &self,
        request: Request<pb::ScanTableRequest>,
    ) -> Answer<shallow::RowsPage> {
        rights::table(permit_of(&request), Right::Read, &request.get_ref().table, Keys::All)?;
        Ok(Response::new(self.tables_for(&request)?.scan_table(request.get_ref()).await?))
    }

    async fn query_index(
        &self,
        request: Request<pb::QueryIndexRequest>,
    ) -> Answer<shallow::RowsPage> {
        rights::table(permit_of(&request), Right::Read, &request.get_ref().table, Keys::All)?;
        Ok(Response::new(self.tables_for(&request)?.query_index(request.get_ref()).await?))
    }

    type WatchStream = BoxStream<'static, Result<shallow::WatchResponse, Status>>;

    async fn watch(&self, request: Request<pb::WatchRequest>) -> Answer<Self::WatchStream> {
        admit_lasting(&request, Lasting::Wait)?;
        Ok(stream_replies(&self.0.host, self.changes(request).await?, encode_protobuf))
    }
}

impl Service {
    async fn write_encoded(
        &self,
        request: Request<shallow::WriteRequest>,
        as_call: fn(pb::WriteRequest) -> call::Request,
    ) -> Answer<shallow::WriteResponse> {
        let request = self.decode(request, checks::IN_WRITE).await?;
        self.write_decoded(request.map(as_call)).await.map(Response::new)
    }

    async fn decode<M: Message + Default>(
        &self,
        request: Request<shallow::WriteRequest>,
        nested: &[&[u32]],
    ) -> Result<Request<M>, Status> {
        let encoded = request.get_ref().0.clone();
        if encoded.len() > WRITE_BYTES_MAX {
            return Err(pb::Failure::oversized(encoded.len()).into());
        }
        let fields = checks::encoded_write(&encoded, nested)?;
        let served = self.0.served.by(permit_of(&request).account());
        served.pace(FIELD_TIME * fields as u32, 0).await;
        served.check_room_for(fields * COLUMN_BYTES).map_err(translate)?;
        let decoded = M::decode(encoded).map_err(|it| pb::Failure::malformed(&it))?;
        Ok(request.map(|_| decoded))
    }

    pub async fn transact_decoded(
        &self,
        request: Request<pb::TransactRequest>,
    ) -> Result<shallow::TransactResponse, Status> {
        match self.call_alone(request.map(call::Request::Transact)).await? {
            reply::Response::Transact(response) => Ok(response),
            other => Err(failed(other)),
        }
    }

    pub async fn write_decoded(
        &self,
        request: Request<call::Request>,
    ) -> Result<shallow::WriteResponse, Status> {
        match self.call_alone(request).await? {
            reply::Response::Write(response) => Ok(response),
            other => Err(failed(other)),
        }
    }

    pub async fn changes(
        &self,
        request: Request<pb::WatchRequest>,
    ) -> Result<BoxStream<'static, Result<shallow::WatchResponse, Status>>, Status> {
        let pb::WatchRequest { table, partition, .. } = request.get_ref();
        let keys = if partition.is_empty() { Keys::All } else { Keys::One(partition) };
        rights::table(permit_of(&request), Right::Read, table, keys)?;
        // Failures go in the stream, since OUT_OF_RANGE in a header is taken for tonic's own.
        let opened = self.tables_for(&request)?.watch(request.get_ref()).await;
        Ok(futures::stream::iter([opened]).try_flatten().err_into().boxed())
    }

    fn tables_for<T>(&self, request: &Request<T>) -> Result<Tables, pb::Failure> {
        self.check_load().map(|()| self.0.tables.by(permit_of(request).account()))
    }

    fn check_load(&self) -> Result<(), pb::Failure> {
        self.0.served.admit(Kind::LargeRead).map_err(translate)
    }

    /// A unary call is a pipeline of one, so that the two cannot come to differ.
    pub async fn call_alone(
        &self,
        request: Request<call::Request>,
    ) -> Result<reply::Response, Status> {
        let mut exchange = Exchange::new(self.0.clone(), permit_of(&request).clone());
        let request = request.into_inner();
        let is_read = !request.is_write();
        let is_scan = matches!(request, call::Request::Scan(_));
        let kind = if is_read { Kind::of_read(is_scan) } else { Kind::Write };
        if self.0.served.admit(kind).is_err() {
            exchange.shed(0);
        } else {
            exchange.admit(0, request.encoded_len(), request);
        }
        let mut replies = poll_fn(|context| {
            exchange.advance(context);
            exchange.outbox.take().map_or(Poll::Pending, Poll::Ready)
        })
        .await;
        if is_read {
            exchange.served().check_room_for(replies.bytes()).map_err(translate)?;
        }
        let reply = replies.next().and_then(|reply| shallow::Reply::decode(reply.ok()?).ok());
        reply.and_then(|reply| reply.response).ok_or_else(|| Status::internal("a garbled reply"))
    }
}

fn failed(response: reply::Response) -> Status {
    match response {
        reply::Response::Failure(failure) => failure.into(),
        _ => Status::internal("another node gave a reply of the wrong kind"),
    }
}
