//! Appends on one stream. An entry is sent once and never again, so none is in the log twice.

use std::collections::VecDeque;

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use stratum_log::AppendError;
use stratum_types::Position;
use tokio::sync::{mpsc, oneshot};
use tonic::{Status, Streaming};

use super::{Log, Stub};
use crate::pb::{self, Code, Failure, outcome};
use crate::{AppendRequest, BATCH_BYTES_MAX, BATCH_ENTRIES_MAX, UNTAKEN_KEY};

type Tell = oneshot::Sender<Result<Position, Failure>>;
type Queue = mpsc::Receiver<(Bytes, Tell)>;

pub struct Appender {
    queue: mpsc::Sender<(Bytes, Tell)>,
}

impl Log {
    pub fn appender(self) -> Appender {
        let (queue, queued) = mpsc::channel(BATCH_ENTRIES_MAX);
        tokio::spawn(run(self, queued));
        Appender { queue }
    }
}

impl Appender {
    /// Waits for room to queue the entry, and returns a future for its outcome. The entries that
    /// are acknowledged are in the log in the order in which they were queued.
    pub async fn append(
        &self,
        entry: Bytes,
    ) -> impl Future<Output = Result<Position, Failure>> + use<> {
        let (tell, outcome) = oneshot::channel();
        if let Err(refusal) = crate::failure::check_size(&entry) {
            let _ = tell.send(Err(refusal));
        } else {
            let _ = self.queue.send((entry, tell)).await;
        }
        async { outcome.await.unwrap_or_else(|_| Err(AppendError::OutcomeUnknown.into())) }
    }
}

async fn run(mut log: Log, mut queue: Queue) {
    // Connecting waits for an entry, so that an idle appender does not keep trying.
    while let Some(first) = queue.recv().await {
        let mut unsent = None;
        let opening = |mut stub: Stub, log| {
            let (requests, mut batches) = mpsc::channel(1);
            unsent = Some(requests);
            let naming = stream::iter([AppendRequest { log, entries: Vec::new() }]);
            let requests = naming.chain(stream::poll_fn(move |it| batches.poll_recv(it)));
            async move { stub.append(requests).await }
        };
        match log.call(opening).await {
            Ok(outcomes) => {
                let requests = unsent.expect("the call was made");
                carry(&mut log, first, &mut queue, requests, outcomes).await;
            }
            Err(failure) => {
                let queued = std::iter::from_fn(|| queue.try_recv().ok());
                fail([first].into_iter().chain(queued).map(|(_, tell)| tell), &failure);
            }
        }
    }
}

/// Uses one stream until it ends.
async fn carry(
    log: &mut Log,
    first: (Bytes, Tell),
    queue: &mut Queue,
    requests: mpsc::Sender<AppendRequest>,
    mut outcomes: Streaming<pb::Outcomes>,
) {
    let unanswered = Mutex::new(VecDeque::new());
    let sending = async {
        send(first, queue, requests, &unanswered).await;
        std::future::pending().await
    };
    let ending = tokio::select! {
        biased;
        ending = sending => ending,
        ending = receive(&mut outcomes, &unanswered) => ending,
    };
    let status = ending.err().unwrap_or_else(|| Status::unavailable("it ended the stream"));
    let is_untaken = status.metadata().contains_key(UNTAKEN_KEY);
    let code = if is_untaken { Code::Refused } else { Code::OutcomeUnknown };
    fail(unanswered.into_inner(), &code.because(log.leave(&status)));
}

/// Sends whatever is queued as one message, whenever the stream has room.
async fn send(
    first: (Bytes, Tell),
    queue: &mut Queue,
    requests: mpsc::Sender<AppendRequest>,
    unanswered: &Mutex<VecDeque<Tell>>,
) -> Option<()> {
    let mut next = first;
    loop {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        let queued = std::iter::from_fn(|| queue.try_recv().ok());
        for (entry, tell) in [next].into_iter().chain(queued) {
            bytes += entry.len();
            entries.push(entry);
            unanswered.lock().push_back(tell);
            if bytes >= BATCH_BYTES_MAX || entries.len() == BATCH_ENTRIES_MAX {
                break;
            }
        }
        requests.send(AppendRequest { log: String::new(), entries }).await.ok()?;
        next = queue.recv().await?;
    }
}

async fn receive(
    outcomes: &mut Streaming<pb::Outcomes>,
    unanswered: &Mutex<VecDeque<Tell>>,
) -> Result<(), Status> {
    while let Some(pb::Outcomes { outcomes }) = outcomes.message().await? {
        let mut unanswered = unanswered.lock();
        for pb::Outcome { result } in outcomes {
            let tell = unanswered.pop_front().ok_or_else(garbled)?;
            let _ = tell.send(match result.ok_or_else(garbled)? {
                outcome::Result::Position(position) => Ok(Position(position)),
                outcome::Result::Failure(failure) => Err(failure),
            });
        }
    }
    Ok(())
}

fn garbled() -> Status {
    Status::internal("its answers do not match the entries")
}

fn fail(tells: impl IntoIterator<Item = Tell>, failure: &Failure) {
    tells.into_iter().for_each(|tell| drop(tell.send(Err(failure.clone()))));
}
