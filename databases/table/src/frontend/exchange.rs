//! The calls of one stream, from arrival to reply. It has no task of its own: whoever wants the
//! replies polls it, so a client that stops reading stops its own work and nobody else's.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use stratum_access::{Charge, Permit};
use stratum_frontend::run_aside;
use stratum_stack::{ClientId, Dataset, Handle, View};
use stratum_table_api::partition_hash;
use stratum_table_api::pb::call::Request;
use stratum_table_api::pb::mutation::Change;
use stratum_table_api::pb::{Code, Failure};
use stratum_table_api::shallow::reply::Response;
use stratum_types::LogId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::forward::{Caller, Detour, client_elsewhere};
use super::outbox::{Outbox, Owed};
use super::reads::{Query, Read};
use super::ready::Ready;
use super::warming::Warmed;
use super::writes::{Misrouted, Prepared, Writes};
use super::{Frontend, checks, no_such_table, over_budget, patiently, rights, translate};
use crate::{Page, Table};

/// Their replies come whether or not the client is reading, and have to be kept.
const FORWARDED_READS_MAX: usize = 512;
/// A replica that is further behind its log is passed by, since every call would wait that long.
const LAG_MAX: Duration = Duration::from_millis(500);
const MUTATION_BYTES: usize = 512;
pub(super) const COLUMN_BYTES: usize = 128;

pub(super) struct Exchange {
    frontend: Arc<Frontend>,
    caller: Caller,
    permit: Permit,
    /// Let in since the last poll.
    arrived: Vec<Call>,
    waits: FuturesUnordered<BoxFuture<'static, Resumed>>,
    forwarded_reads: Arc<Semaphore>,
    ready: Ready,
    writes: Writes,
    pub outbox: Outbox,
}

struct Call {
    owed: Owed,
    request: Request,
}

/// What a wait ended with.
enum Resumed {
    Barrier(Handle<Table>, Vec<Read>, Result<View, Failure>),
    Warmed(Warmed),
    Scanned(Read, Result<Page, Failure>),
    Refresh(Vec<Call>, Result<(), Failure>),
    Forward(Owed, Response, Option<(Option<OwnedSemaphorePermit>, Charge)>),
    /// After a split, the replica that has taken a call's place over.
    ChildForRead(Read, Result<Handle<Table>, Failure>),
    ChildForWrite(Owed, Prepared, Result<Handle<Table>, Failure>),
}

/// Where one batch's calls for one shard go.
enum Destination {
    Here(Handle<Table>, Vec<Read>),
    Elsewhere(Detour),
    Nowhere,
}

impl Exchange {
    pub fn new(frontend: Arc<Frontend>, caller: Caller, permit: Permit) -> Self {
        Self {
            outbox: Outbox::new(frontend.clone(), permit.account().hold(0)),
            writes: Writes::charging(permit.account()),
            caller,
            permit,
            arrived: Vec::new(),
            waits: FuturesUnordered::new(),
            forwarded_reads: Arc::new(Semaphore::new(FORWARDED_READS_MAX)),
            ready: Ready::default(),
            frontend,
        }
    }

    /// False while there are reads that only wait for the client to take more replies, or very
    /// many that wait for the disk.
    pub fn wants_calls(&self) -> bool {
        self.ready.has_room()
    }

    /// Takes a call of `bytes` bytes, which will get exactly one reply.
    pub fn admit(&mut self, tag: u64, bytes: usize, request: Request) {
        self.admit_for(0, tag, bytes, request);
    }

    /// The same, for a call that names its `client`. Only a node is believed.
    pub fn admit_for(&mut self, client: u64, tag: u64, bytes: usize, request: Request) {
        let client = match (&request, self.caller) {
            (Request::Part(work), Caller::Node) => return self.admit_job(tag, bytes, work.clone()),
            (_, Caller::Node) => ClientId(client),
            (_, Caller::Client) => self.permit.account().client(),
        };
        match checks::request(&request).and_then(|()| rights::call(&self.permit, &request)) {
            Ok(()) => {
                let bytes = bytes + decoded_bytes(&request);
                let owed = self.outbox.owe(client, tag, bytes, request.is_write());
                self.arrived.extend(owed.map(|owed| Call { owed, request }));
            }
            Err(failure) => self.outbox.turn_away(tag, failure),
        }
    }

    fn admit_job(&mut self, tag: u64, bytes: usize, work: Bytes) {
        let Some(owed) = self.outbox.owe(ClientId::default(), tag, bytes, false) else { return };
        let across = self.frontend.across.clone();
        self.wait(async move {
            let response = across.serve(&work).await.map_or_else(Response::Failure, Response::Part);
            Resumed::Forward(owed, response, None)
        });
    }

    /// Does a turn's work, and says whether that was all that can be done now. If so, the task is
    /// woken when there is more.
    pub fn advance(&mut self, context: &mut Context) -> bool {
        let arrived = std::mem::take(&mut self.arrived);
        self.frontend.calls.inc_by(arrived.len() as u64);
        let strangers = self.dispatch(arrived);
        if !strangers.is_empty() {
            let frontend = self.frontend.clone();
            self.wait(
                async move { Resumed::Refresh(strangers, frontend.refresh_directory().await) },
            );
        }
        while !self.outbox.is_full()
            && let Poll::Ready(Some(resumed)) = self.waits.poll_next_unpin(context)
        {
            self.resume(resumed);
        }
        self.writes.collect(&self.frontend, &mut self.outbox, context);
        self.ready.answer(&mut self.outbox, self.frontend.host.now());
        self.outbox.account();
        if self.reroute() | self.warm() | self.scan_aside() {
            context.waker().wake_by_ref();
        }
        self.ready.is_empty() && !self.outbox.is_full()
    }

    /// Starts to read the rows that were not in memory, and says whether there were any.
    fn warm(&mut self) -> bool {
        let cold = std::mem::take(&mut self.ready.cold);
        let is_any = !cold.is_empty();
        for group in cold {
            self.frontend.cold_gets.inc_by(group.reads.len() as u64);
            let warming = self.frontend.warming.warm(&self.frontend.host, group);
            self.wait(async move { Resumed::Warmed(warming.await) });
        }
        is_any
    }

    /// Starts the scan that was too long for this thread, and says whether there was one.
    fn scan_aside(&mut self) -> bool {
        let Some((replica, view, read)) = self.ready.long_scan.take() else { return false };
        let (host, account) = (self.frontend.host.clone(), self.permit.account().clone());
        let scanning = read.scan_aside(replica, view);
        self.wait(async move {
            let own_host = host.clone();
            let scanning = async move { patiently(&own_host, scanning).await };
            let bytes_of = |page: &Result<Page, Failure>| page.as_ref().map_or(0, Page::bytes);
            let scanned = run_aside(&host, &account, scanning, bytes_of).await;
            let page = scanned.map_err(over_budget).and_then(|(page, _charge)| page);
            Resumed::Scanned(read, page)
        });
        true
    }

    /// Sends on the calls that a split has overtaken, and says whether there were any.
    fn reroute(&mut self) -> bool {
        if self.ready.misrouted.is_empty() && self.writes.misrouted.is_empty() {
            return false;
        }
        self.frontend.host.mark("table.rerouted");
        for (shard, read) in std::mem::take(&mut self.ready.misrouted) {
            let directory = self.frontend.directory.clone();
            self.wait(async move {
                let child = directory.child(shard, read.place()).await;
                Resumed::ChildForRead(read, child.map_err(translate))
            });
        }
        for Misrouted { owed, shard, place, write } in std::mem::take(&mut self.writes.misrouted) {
            let directory = self.frontend.directory.clone();
            self.wait(async move {
                let child = directory.child(shard, place).await;
                Resumed::ChildForWrite(owed, write, child.map_err(translate))
            });
        }
        true
    }

    /// Sends each call toward its shard, and returns those whose table is not known here.
    fn dispatch(&mut self, calls: Vec<Call>) -> Vec<Call> {
        let mut strangers = Vec::new();
        let mut destinations = BTreeMap::new();
        let mut last_found: Option<(String, Arc<Dataset>)> = None;
        for call in calls {
            let name = call.request.table();
            if last_found.as_ref().is_none_or(|(found, _)| found != name) {
                last_found =
                    self.frontend.directory.find(name).map(|table| (name.to_owned(), table));
            }
            let Some((_, table)) = &last_found else {
                strangers.push(call);
                continue;
            };
            let shard = table.shard_of(partition_hash(call.request.partition()));
            match destinations.entry(shard).or_insert_with(|| self.destination(shard)) {
                Destination::Here(replica, reads) => self.serve(call, table, replica, reads),
                Destination::Elsewhere(detour) => self.forward(call, detour),
                Destination::Nowhere => {
                    let why =
                        format!("a node's replica of {shard} is down or behind; retry shortly");
                    self.outbox.fail(call.owed, Code::Refused.because(why));
                }
            }
        }
        for destination in destinations.into_values() {
            if let Destination::Here(replica, reads) = destination {
                self.read(replica, reads);
            }
        }
        strangers
    }

    fn destination(&self, shard: LogId) -> Destination {
        let Frontend { directory, forwarder, .. } = &*self.frontend;
        match (directory.replica(shard).filter(is_fit), self.caller) {
            (Some(replica), _) => Destination::Here(replica, Vec::new()),
            (None, Caller::Client) => Destination::Elsewhere(
                forwarder.detour(directory.frontends(shard), directory.own_frontend()),
            ),
            (None, Caller::Node) => Destination::Nowhere,
        }
    }

    /// Proposes a write now, and adds a read to the shard's others.
    fn serve(
        &mut self,
        Call { owed, request }: Call,
        dataset: &Dataset,
        replica: &Handle<Table>,
        reads: &mut Vec<Read>,
    ) {
        let table = dataset.id;
        match request {
            Request::Get(get) => {
                reads.push(Read { owed, table, query: Query::Get(get.key.unwrap_or_default()) });
            }
            Request::Scan(scan) => reads.push(Read { owed, table, query: Query::Scan(scan) }),
            Request::Part(_) => self.outbox.fail(owed, checks::not_for_clients()),
            Request::Write(write) => match Prepared::new(&self.frontend, dataset, write) {
                Ok(write) => self.writes.propose(replica, owed, write, self.frontend.host.now()),
                Err(failure) => self.outbox.fail(owed, failure),
            },
        }
    }

    fn read(&mut self, replica: Handle<Table>, reads: Vec<Read>) {
        if reads.is_empty() {
            return;
        }
        if let Some(view) = replica.try_read() {
            return self.resume(Resumed::Barrier(replica, reads, Ok(view)));
        }
        let frontend = self.frontend.clone();
        self.wait(async move {
            let view = patiently(&frontend.host, replica.read()).await;
            Resumed::Barrier(replica, reads, view)
        });
    }

    fn forward(&mut self, Call { owed, request }: Call, detour: &Detour) {
        let client = client_elsewhere(self.frontend.directory.own_frontend(), owed.client);
        let (is_write, adds) = (request.is_write(), adds(&request));
        let sending = detour.send(Some(client), request);
        if adds {
            // In a task, so that the rows are charged even if this stream is not being polled.
            let account = self.permit.account().clone();
            let receiving = tokio::spawn(async move {
                let response = sending.await;
                (account.hold(response.encoded_len()), response)
            });
            return self.wait(async move {
                let stopping = || Code::OutcomeUnknown.because("the node is stopping; ask another");
                match receiving.await {
                    Ok((charge, reply)) => Resumed::Forward(owed, reply, Some((None, charge))),
                    Err(_) => Resumed::Forward(owed, Response::Failure(stopping()), None),
                }
            });
        }
        if is_write {
            return self.wait(async move { Resumed::Forward(owed, sending.await, None) });
        }
        let (room, account) = (self.forwarded_reads.clone(), self.permit.account().clone());
        self.wait(async move {
            let turn = room.acquire_owned().await.expect("it is never closed");
            // In a task, so that the reply is charged even if this stream is not being polled.
            let receiving = tokio::spawn(async move {
                let response = sending.await;
                account.try_hold(response.encoded_len()).map(|charge| (response, charge))
            });
            let failure = match receiving.await {
                Ok(Ok((reply, charge))) => {
                    return Resumed::Forward(owed, reply, Some((Some(turn), charge)));
                }
                Ok(Err(why)) => over_budget(why),
                Err(_) => Code::Refused.because("the node is stopping; ask another"),
            };
            Resumed::Forward(owed, Response::Failure(failure), None)
        });
    }

    fn wait(&mut self, work: impl Future<Output = Resumed> + Send + 'static) {
        // A turn has limits of its own. Under tokio's, every wait past the limit would be polled in
        // vain, in every turn.
        self.waits.push(Box::pin(tokio::task::unconstrained(work)));
    }

    fn resume(&mut self, resumed: Resumed) {
        match resumed {
            Resumed::Barrier(replica, reads, Ok(view)) => self.ready.add(replica, &view, reads),
            Resumed::Barrier(_, reads, Err(failure)) => {
                reads.into_iter().for_each(|read| self.outbox.fail(read.owed, failure.clone()));
            }
            Resumed::Warmed(warmed) => {
                self.ready.add_warmed(warmed, &mut self.outbox, self.frontend.host.now());
            }
            Resumed::Scanned(read, page) => {
                self.ready.awaits_long_scan = false;
                read.finish_scan(page, &mut self.outbox);
            }
            Resumed::Refresh(calls, Ok(())) => {
                for Call { owed, request } in self.dispatch(calls) {
                    self.outbox.fail(owed, no_such_table(request.table()));
                }
            }
            Resumed::Refresh(calls, Err(failure)) => {
                calls.into_iter().for_each(|call| self.outbox.fail(call.owed, failure.clone()));
            }
            Resumed::Forward(owed, response, _held) => self.outbox.reply(owed, &response),
            Resumed::ChildForRead(read, Ok(child)) => self.read(child, vec![read]),
            Resumed::ChildForWrite(owed, write, Ok(child)) => {
                self.writes.propose(&child, owed, write, self.frontend.host.now());
            }
            Resumed::ChildForRead(Read { owed, .. }, Err(failure))
            | Resumed::ChildForWrite(owed, _, Err(failure)) => self.outbox.fail(owed, failure),
        }
    }
}

/// Whether it is a write whose reply has rows.
fn adds(request: &Request) -> bool {
    let Request::Write(write) = request else { return false };
    write.mutations.iter().any(|mutation| matches!(mutation.change, Some(Change::Add(_))))
}

/// About what a request takes in memory besides its bytes: most for many small columns.
fn decoded_bytes(request: &Request) -> usize {
    let Request::Write(write) = request else { return 0 };
    write.mutations.len() * MUTATION_BYTES + checks::columns_named(write) * COLUMN_BYTES
}

/// The leader is never passed by: if it is behind, the shard is overloaded, and no other will help.
pub(super) fn is_fit(handle: &Handle<Table>) -> bool {
    let replica = handle.replica();
    let leads = || replica.members().leader == replica.node();
    handle.read_stale().is_ok() && (replica.lag() < LAG_MAX || leads())
}
