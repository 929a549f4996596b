//! Lends checkpoints.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use stratum_host::{Instant, Task};
use stratum_net::Responder;
use stratum_stack::Context;
use stratum_store::Checkpoint;
use stratum_types::NodeId;
use tokio::sync::Notify;

use super::messages::{Borrow, IsSound, LoanId, Manifest, ReadChunk};
use super::{Settings, Snapshot};

pub(super) struct Donor {
    context: Context<Snapshot>,
    settings: Settings,
    /// One for each receiver at most.
    loans: Mutex<BTreeMap<NodeId, Loan>>,
    lent: Notify,
}

struct Loan {
    id: LoanId,
    checkpoint: Arc<dyn Checkpoint>,
    last_used: Instant,
    /// The state is examined while the files travel, since each takes about as long.
    finding: Arc<OnceLock<Result<(), String>>>,
    _examining: Task,
}

impl Donor {
    pub fn new(context: Context<Snapshot>, settings: Settings) -> Arc<Self> {
        Arc::new(Self { context, settings, loans: Mutex::default(), lent: Notify::new() })
    }

    pub async fn serve(self: Arc<Self>) {
        let donor = self.clone();
        let _lending = self.context.peers().serve(move |receiver, borrow, responder| {
            let lending = donor.clone();
            let reply = async move {
                responder.reply(&tokio::select! {
                    biased;
                    () = lending.context.host().until_disk_hangs() => Err("its disk hangs".into()),
                    lent = lending.lend(receiver, borrow) => lent,
                });
            };
            donor.context.host().spawn(reply).detach();
        });
        let donor = self.clone();
        let _reading = self.context.peers().serve(move |receiver, chunk, responder| {
            donor.read(receiver, chunk, responder);
        });
        let donor = self.clone();
        let _vouching = self.context.peers().serve(move |receiver, IsSound(loan), responder| {
            let finding = donor.using(receiver, loan, |loan| loan.finding.get().cloned());
            responder.reply(&finding.and_then(Option::transpose).map(|found| found.is_some()));
        });
        self.recall_unused_loans().await;
    }

    async fn lend(&self, receiver: NodeId, Borrow(at_least): Borrow) -> Result<Manifest, String> {
        let (host, store) = (self.context.host(), self.context.store());
        let position = self.context.view().map_err(|why| why.message)?.position();
        if position < at_least {
            return Err("it is behind the trim point itself".into());
        }
        let checkpoint = host.unblock(move || store.checkpoint()).await;
        let checkpoint: Arc<dyn Checkpoint> = checkpoint.map_err(|error| error.to_string())?.into();
        // The store may be a run ahead of what this replica shows, or have been found damaged.
        self.context.barrier().await.map_err(|why| why.message)?;
        let files = checkpoint.files().into_iter().map(|file| (file.name, file.size)).collect();
        let id = LoanId(host.random());
        let finding = Arc::new(OnceLock::new());
        let (context, found) = (self.context.clone(), finding.clone());
        let _examining = host.spawn(async move { _ = found.set(context.examine().await) });
        let loan = Loan { id, checkpoint, last_used: host.now(), finding, _examining };
        self.loans.lock().insert(receiver, loan);
        self.lent.notify_one();
        Ok(Manifest { loan: id, position, files })
    }

    fn using<T>(
        &self,
        receiver: NodeId,
        id: LoanId,
        look: impl FnOnce(&Loan) -> T,
    ) -> Result<T, String> {
        let mut loans = self.loans.lock();
        let loan = loans.get_mut(&receiver).filter(|loan| loan.id == id);
        let loan = loan.ok_or("it no longer has that checkpoint")?;
        loan.last_used = self.context.host().now();
        Ok(look(loan))
    }

    fn read(&self, receiver: NodeId, chunk: ReadChunk, responder: Responder<ReadChunk>) {
        let host = self.context.host();
        let checkpoint = match self.using(receiver, chunk.loan, |loan| loan.checkpoint.clone()) {
            Ok(checkpoint) => checkpoint,
            Err(why) => return responder.reply(&Err(why)),
        };
        host.mark("snapshot.chunk_lent");
        let reading =
            host.unblock(move || checkpoint.read(&chunk.file, chunk.offset, chunk.length as usize));
        host.spawn(
            async move { responder.reply(&reading.await.map_err(|error| error.to_string())) },
        )
        .detach();
    }

    /// A checkpoint holds disk space, and its receiver may be done, or dead.
    async fn recall_unused_loans(&self) {
        let (host, patience) = (self.context.host(), self.settings.patience);
        loop {
            while self.loans.lock().is_empty() {
                self.lent.notified().await;
            }
            host.sleep(patience).await;
            self.loans.lock().retain(|_, loan| host.now() - loan.last_used < patience);
        }
    }
}
