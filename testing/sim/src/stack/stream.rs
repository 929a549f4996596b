//! A client's stream of calls to one node. The serving path has a cheaper way for those, with
//! barriers and timers that they share, and it is the one that the table's frontend takes.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::task::Poll;

use stratum_serving::{Calls, Replies, Served};
use stratum_stack::{Answer, Attachments, Failure, FailureKind};
use stratum_table::{Command, Table};
use tokio::sync::{mpsc, oneshot};

use super::history::CallId;
use super::table::Get;

type Told<T> = oneshot::Sender<Result<T, Failure>>;

enum Request {
    Read(Get, Told<Option<CallId>>),
    Write(Command, Attachments, Told<Answer<Table>>),
}

/// It lasts until its node dies, or every clone is dropped.
#[derive(Clone)]
pub struct Stream(mpsc::UnboundedSender<Request>);

/// The calls that have no reply yet, by tag.
#[derive(Default)]
struct Waiting {
    last_tag: u64,
    reads: BTreeMap<u64, Told<Option<CallId>>>,
    writes: BTreeMap<u64, Told<Answer<Table>>>,
}

impl Stream {
    pub fn open(served: Served<Table>) -> Self {
        let ((sender, mut requests), host) = (mpsc::unbounded_channel(), served.host().clone());
        let (mut calls, mut waiting) = (served.calls(), Waiting::default());
        let serving = poll_fn(move |context| {
            while let Poll::Ready(request) = requests.poll_recv(context) {
                let Some(request) = request else { return Poll::Ready(()) };
                waiting.begin(&mut calls, request);
            }
            if !calls.advance(context, &mut waiting) {
                context.waker().wake_by_ref();
            }
            Poll::Pending
        });
        host.spawn(serving).detach();
        Self(sender)
    }

    pub fn is_open(&self) -> bool {
        !self.0.is_closed()
    }

    pub async fn read(self, get: Get) -> Result<Option<CallId>, Failure> {
        self.call(|told| Request::Read(get, told)).await
    }

    pub async fn write(
        self,
        command: Command,
        with: Attachments,
    ) -> Result<Answer<Table>, Failure> {
        self.call(|told| Request::Write(command, with, told)).await
    }

    async fn call<T>(self, request: impl FnOnce(Told<T>) -> Request) -> Result<T, Failure> {
        let (told, reply) = oneshot::channel();
        let _may_be_closed = self.0.send(request(told));
        reply.await.unwrap_or_else(|_| Err(FailureKind::OutcomeUnknown.because("the stream broke")))
    }
}

impl Waiting {
    fn begin(&mut self, calls: &mut Calls<Get>, request: Request) {
        self.last_tag += 1;
        let is_write = matches!(request, Request::Write(..));
        let owed = calls.admit(self.last_tag, 0, is_write).expect("the load is light");
        match request {
            Request::Read(get, told) => {
                self.reads.insert(self.last_tag, told);
                calls.read(owed, get);
            }
            Request::Write(command, attachments, told) => {
                self.writes.insert(self.last_tag, told);
                calls.propose(owed, command, attachments);
            }
        }
    }
}

fn tell<T>(waiting: &mut BTreeMap<u64, Told<T>>, tag: u64, reply: Result<T, Failure>) {
    let told = waiting.remove(&tag).expect("OneReply: a call was answered twice");
    let _may_have_gone = told.send(reply);
}

impl Replies for Waiting {
    type Query = Get;

    fn answer(&mut self, tag: u64, _: &Get, answer: Option<CallId>) {
        tell(&mut self.reads, tag, Ok(answer));
    }

    fn written(&mut self, tag: u64, answer: Answer<Table>) {
        tell(&mut self.writes, tag, Ok(answer));
    }

    fn fail(&mut self, tag: u64, failure: &Failure) {
        match self.reads.contains_key(&tag) {
            true => tell(&mut self.reads, tag, Err(failure.clone())),
            false => tell(&mut self.writes, tag, Err(failure.clone())),
        }
    }

    fn shed(&mut self, tag: u64) {
        self.fail(tag, &FailureKind::Overloaded.because("it was shed"));
    }

    fn waiting(&self) -> (usize, usize) {
        (0, 0)
    }
}
