//! Lends checkpoints.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use stratum_host::Instant;
use stratum_net::Responder;
use stratum_stack::Context;
use stratum_store::Checkpoint;
use stratum_types::NodeId;
use tokio::sync::Notify;

use super::messages::{Borrow, LoanId, Manifest, ReadChunk};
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
}

impl Donor {
    pub fn new(context: Context<Snapshot>, settings: Settings) -> Arc<Self> {
        Arc::new(Self { context, settings, loans: Mutex::default(), lent: Notify::new() })
    }

    pub async fn serve(self: Arc<Self>) {
        let donor = self.clone();
        let _lending = self.context.peers().serve(move |receiver, borrow, responder| {
            let lending = donor.clone();
            let reply = async move { responder.reply(&lending.lend(receiver, borrow).await) };
            donor.context.host().spawn(reply).detach();
        });
        let donor = self.clone();
        let _reading = self.context.peers().serve(move |receiver, chunk, responder| {
            donor.read(receiver, chunk, responder);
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
        self.loans.lock().insert(receiver, Loan { id, checkpoint, last_used: host.now() });
        self.lent.notify_one();
        Ok(Manifest { loan: id, position, files })
    }

    fn read(&self, receiver: NodeId, chunk: ReadChunk, responder: Responder<ReadChunk>) {
        let host = self.context.host();
        let mut loans = self.loans.lock();
        let Some(loan) = loans.get_mut(&receiver).filter(|loan| loan.id == chunk.loan) else {
            return responder.reply(&Err("it no longer has that checkpoint".into()));
        };
        host.mark("snapshot.chunk_lent");
        loan.last_used = host.now();
        let checkpoint = loan.checkpoint.clone();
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
